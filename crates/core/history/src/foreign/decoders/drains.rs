//! Whether a Jepsen history drained its queues, so that a message which was never delivered is lost.

use std::collections::BTreeMap;

use rustc_hash::FxHashMap;

use crate::{Time, Value};

#[derive(Default)]
pub(super) struct Drains(FxHashMap<String, Queue>);

#[derive(Default)]
struct Queue {
    invoked: u64,
    acknowledged: u64,
    /// When the last acknowledged enqueue ended, if no drain has followed it.
    undrained: Option<Time>,
    /// The latest start of an acknowledged drain.
    last_drain: Option<i64>,
    /// Whether each acknowledged or delivered message was delivered.
    messages: FxHashMap<Value, bool>,
}

impl Drains {
    pub fn begin(&mut self, queue: &str) {
        self.of(queue).invoked += 1;
    }

    pub fn enqueued(&mut self, queue: &str, message: &Value, end: Time) {
        let queue = self.of(queue);
        queue.undrained = Some(end);
        queue.messages.entry(message.clone()).or_default();
    }

    pub fn delivered(&mut self, queue: &str, message: &Value) {
        self.of(queue).messages.insert(message.clone(), true);
    }

    /// A drain that began at `start` was acknowledged.
    pub fn drained(&mut self, queue: &str, start: Time) {
        let queue = self.of(queue);
        queue.acknowledged += 1;
        queue.last_drain = queue.last_drain.max(Some(start.0));
        queue.undrained.take_if(|end| end.0 < start.0);
    }

    pub fn are_complete(&self) -> bool {
        !self.0.is_empty() && self.0.values().all(Queue::is_drained)
    }

    /// A drain that was not acknowledged may have taken any message.
    pub fn last_drains(self) -> BTreeMap<String, Time> {
        let acknowledged = self.0.into_iter().filter(|(_, queue)| queue.acknowledged == queue.invoked);
        acknowledged.filter_map(|(name, queue)| Some((name, Time(queue.last_drain?)))).collect()
    }

    fn of(&mut self, queue: &str) -> &mut Queue {
        self.0.entry(queue.to_owned()).or_default()
    }
}

impl Queue {
    /// A drain that failed matters only if a message is missing, which that drain may have taken.
    fn is_drained(&self) -> bool {
        let took_nothing = || self.messages.values().all(|&is_delivered| is_delivered);
        self.acknowledged > 0
            && self.undrained.is_none()
            && (self.acknowledged == self.invoked || took_nothing())
    }
}
