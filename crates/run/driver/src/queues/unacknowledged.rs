//! The deliveries that are left unacknowledged on purpose, to see the queue deliver them again.

use std::collections::BTreeSet;
use std::sync::Arc;

use adapters::Key;
use parking_lot::Mutex;
use rustc_hash::FxHashSet;

/// A shared set of values. The drain adds to it, and the worker that receives such a value does not
/// acknowledge it.
#[derive(Clone, Default)]
pub struct Unacknowledged(Arc<Mutex<Values>>);

#[derive(Default)]
struct Values {
    requested: FxHashSet<i64>,
    left: FxHashSet<i64>,
    /// Those of `left` that have not been delivered again, each after its queue.
    hidden: BTreeSet<(u64, i64)>,
    /// The queues in which a dequeue with an unknown outcome, or of another driver, may have hidden a message.
    lost: FxHashSet<Key>,
}

impl Unacknowledged {
    pub fn request(&self, value: i64) {
        self.0.lock().requested.insert(value);
    }

    /// Takes back a request, unless its delivery has already been left unacknowledged.
    pub fn withdraw(&self, value: i64) {
        self.0.lock().requested.remove(&value);
    }

    /// Whether this delivery is to be left unacknowledged.
    pub fn claim(&self, key: Key, value: i64) -> bool {
        let Values { requested, left, hidden, .. } = &mut *self.0.lock();
        let is_left = requested.remove(&value) && left.insert(value);
        if is_left {
            hidden.insert((key.0, value));
        } else {
            hidden.remove(&(key.0, value));
        }
        is_left
    }

    pub fn note_lost_delivery(&self, queue: Key) {
        self.0.lock().lost.insert(queue);
    }

    /// Whether the `queue` may hold a message that it has delivered, and has yet to deliver again.
    pub fn may_be_hidden_in(&self, queue: Key) -> bool {
        let Values { hidden, lost, .. } = &*self.0.lock();
        lost.contains(&queue) || hidden.range((queue.0, i64::MIN)..=(queue.0, i64::MAX)).next().is_some()
    }

    /// Whether a delivery of this value was left unacknowledged.
    pub fn contains(&self, value: i64) -> bool {
        self.0.lock().left.contains(&value)
    }
}
