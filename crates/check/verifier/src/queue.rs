//! A FIFO queue that lost more messages than its unknown dequeues can have taken, which is too many to search.
//!
//! When a dequeue takes effect, every message that was enqueued before the one it delivers has left the queue, and if
//! it finds none, so has every message enqueued before it began. A message that no reply names can only have left by an
//! unknown dequeue, one for each, that began before that dequeue ended.

use history::{Call, Op, Value};
use rustc_hash::FxHashSet;

use crate::search::is_blind_dequeue;
use crate::state::{seen, written};

/// Whether the witness's one dequeue passes more undelivered messages than the `history` has unknown dequeues for.
pub(crate) fn passes_too_many(history: &[Op], witness: &[Op]) -> bool {
    let mut dequeues = witness.iter().filter(|op| op.call == Call::Dequeue && op.is_ok());
    let (Some(dequeue), None) = (dequeues.next(), dequeues.next()) else { return false };
    let passer = match seen(dequeue) {
        [] => dequeue,
        delivered => {
            let mut enqueues = history.iter().filter(|op| written(op) == delivered.first());
            let (Some(enqueue), None) = (enqueues.next(), enqueues.next()) else { return false };
            enqueue
        }
    };
    let delivered: FxHashSet<&Value> = history.iter().flat_map(seen).collect();
    let is_passed =
        |op: &&Op| op.precedes(passer) && written(op).is_some_and(|value| !delivered.contains(value));
    let excuses = history.iter().filter(|op| is_blind_dequeue(op) && !dequeue.precedes(op));
    witness.iter().filter(is_passed).count() > excuses.count()
}
