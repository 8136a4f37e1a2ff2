//! The acknowledged messages of at-least-once queues that have not been delivered, so that a drain can look for them.
//!
//! This only decides for how long the drain goes on. Whether a message was lost is for the checker and the verifier.

use std::collections::{BTreeMap, HashSet, VecDeque};

use history::{Call, Moment, Reply, Value};
use record::Timed;

/// A queue and a value.
type Message = (u64, i64);

#[derive(Default)]
pub struct UndeliveredMessages {
    waiting: HashSet<Message>,
    /// Deliveries whose enqueue may still arrive, and in order of arrival when each ended.
    early: HashSet<Message>,
    early_ends: VecDeque<(Moment, Message)>,
}

impl UndeliveredMessages {
    /// `ops` may be in any order. Every operation that began before `watermark` has now been noted.
    pub fn note(&mut self, ops: &[Timed], watermark: Moment) {
        for Timed { key, op, .. } in ops {
            match (&op.call, op.reply()) {
                (&Call::Enqueue(Value::Int(value)), Some(_)) if !self.early.contains(&(*key, value)) => {
                    self.waiting.insert((*key, value));
                }
                (Call::Dequeue, Some(&Reply::Saw(Some(Value::Int(value))))) => {
                    let message = (*key, value);
                    if !self.waiting.remove(&message) && self.early.insert(message) {
                        self.early_ends.push_back((op.latest(), message));
                    }
                }
                _ => {}
            }
        }
        while let Some((_, message)) = self.early_ends.pop_front_if(|(end, _)| *end < watermark) {
            self.early.remove(&message);
        }
    }

    /// How many each queue lacks, if it lacks any.
    pub fn by_queue(&self) -> BTreeMap<u64, u64> {
        let mut counts = BTreeMap::new();
        self.waiting.iter().for_each(|&(key, _)| *counts.entry(key).or_default() += 1);
        counts
    }
}

#[cfg(test)]
mod tests {
    use history::{Op, OpId, Outcome, Skew, Time};

    use super::*;

    fn timed(call: Call, reply: Option<Reply>) -> Timed {
        let outcome = reply.map_or(Outcome::Unknown, |reply| Outcome::Ok { end: Time(10), reply });
        let (id, start, skew) = (OpId { worker: 0, seq: 0 }, Time(0), Skew(0));
        let op = Op { id, call, start, outcome, skew, host: None, node: None, revisions: None };
        Timed { key: 7, op, is_final: false, orphan: false, is_late: false, margin: Default::default() }
    }

    #[test]
    fn only_acknowledged_messages_are_missed_whichever_operation_is_read_first() {
        let enqueue = |value: i64| timed(Call::Enqueue(value.into()), Some(Reply::Done));
        let deliver = |value: i64| timed(Call::Dequeue, Some(Reply::Saw(Some(value.into()))));
        let mut messages = UndeliveredMessages::default();
        messages.note(&[enqueue(1), deliver(1), deliver(1), deliver(2), enqueue(3)], Time(0).exact());
        messages.note(&[enqueue(2), timed(Call::Enqueue(4.into()), None)], Time(20).exact());
        assert_eq!(messages.by_queue(), [(7, 1)].into());
        assert!(messages.early.is_empty());
    }
}
