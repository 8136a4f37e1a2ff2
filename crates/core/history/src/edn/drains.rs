//! Whether a Jepsen history drained its queues, so that a message which was never delivered is lost.

use rustc_hash::FxHashMap;

use crate::Time;

#[derive(Default)]
pub(super) struct Drains {
    invoked: u64,
    acknowledged: u64,
    /// For each queue with an acknowledged enqueue that no drain has followed, when the last one ended.
    undrained: FxHashMap<String, Time>,
}

impl Drains {
    pub fn begin(&mut self) {
        self.invoked += 1;
    }

    pub fn enqueued(&mut self, queue: &str, end: Time) {
        self.undrained.insert(queue.to_owned(), end);
    }

    /// A drain that began at `start` was acknowledged.
    pub fn drained(&mut self, queue: &str, start: Time) {
        self.acknowledged += 1;
        if self.undrained.get(queue).is_some_and(|end| end.0 < start.0) {
            self.undrained.remove(queue);
        }
    }

    pub fn are_complete(&self) -> bool {
        self.invoked > 0 && self.acknowledged == self.invoked && self.undrained.is_empty()
    }
}
