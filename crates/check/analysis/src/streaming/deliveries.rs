//! The deliveries of at-least-once queues that no enqueue can explain.
//!
//! Such a queue has no order that could get stuck, so this names the queues that are worth a recheck during the run. That
//! only makes a violation known sooner, since each queue is checked whole at the end. So no checkpoint holds any of it.

use history::{Call, Moment, Op, Outcome, Value};
use rustc_hash::{FxHashMap, FxHashSet};

/// An outage refuses every enqueue, so only the latest are remembered: from this many to twice as many.
const REFUSALS_KEPT: usize = 1 << 16;

#[derive(Default)]
pub(crate) struct UnexplainedDeliveries {
    /// The queue and the value of each failed enqueue: the latest, and those before them.
    refused: [FxHashSet<(u64, i64)>; 2],
    /// By queue, the end of its first unexplained delivery.
    waiting: FxHashMap<u64, Moment>,
    reported: FxHashSet<u64>,
}

impl UnexplainedDeliveries {
    pub fn note(&mut self, key: u64, op: &Op) {
        if let (&Call::Enqueue(Value::Int(value)), Outcome::Failed) = (&op.call, &op.outcome) {
            if self.refused[0].len() == REFUSALS_KEPT {
                self.refused[1] = std::mem::take(&mut self.refused[0]);
            }
            self.refused[0].insert((key, value));
        }
        let is_unexplained = |value: &Value| match *value {
            Value::Int(value) => self.refused.iter().any(|refused| refused.contains(&(key, value))),
            // The driver records each payload as its integer.
            Value::Text(_) => true,
        };
        if checker::seen(op).iter().any(is_unexplained) && !self.reported.contains(&key) {
            self.waiting.entry(key).or_insert(op.latest());
        }
    }

    /// The queues with such a delivery that ended before `watermark`. Each is returned once.
    pub fn take_before(&mut self, watermark: Moment) -> Vec<u64> {
        let keys = Vec::from_iter(self.waiting.extract_if(|_, end| *end < watermark).map(|(key, _)| key));
        self.reported.extend(&keys);
        keys
    }
}
