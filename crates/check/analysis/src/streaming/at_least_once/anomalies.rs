//! Counts what at-least-once queues are allowed to do, as [`checker::tolerated_anomalies`] does for a whole history.
//!
//! A delivery or an answer of "empty" *overtakes* the messages that were acknowledged before it could have been due, and
//! that are still waiting when it ends. It counts only once one of those is delivered, since a lost message was not
//! overtaken. Until then it is a *claim* on the last of them.

use std::collections::{BTreeMap, BTreeSet};

use history::{Call, Moment, Op, Outcome, Reply, Value};
use rustc_hash::FxHashMap;
use verdict::ToleratedAnomalies;

use crate::streaming::nanos;

/// An enqueue with an unknown outcome is forgotten after from this many to twice as many others. Its first delivery then
/// counts as a duplicate.
const UNKNOWN_ENQUEUES_KEPT: usize = 1 << 19;

/// A queue and a value.
type Message = (u64, i64);

/// Times are in [`nanos`].
#[derive(Default)]
pub(super) struct Anomalies {
    pub counted: ToleratedAnomalies,
    /// The acknowledged messages that have not been delivered, with the start and the end of the enqueue.
    waiting: FxHashMap<Message, (i64, i64)>,
    /// The starts of the undelivered enqueues with an unknown outcome: the latest, and those before them.
    unknown: [FxHashMap<Message, i64>; 2],
    /// The queues that have a waiting message or an open answer.
    queues: FxHashMap<u64, Queue>,
    /// The queues that have an open answer.
    unsettled: BTreeSet<u64>,
}

#[derive(Default)]
struct Queue {
    /// The waiting messages, by the end of the enqueue and by value.
    waiting: BTreeSet<(i64, i64)>,
    /// By the end of an enqueue: what has overtaken it, and every waiting message before it.
    claims: BTreeMap<i64, ToleratedAnomalies>,
    /// The answers during which another dequeue may yet be found to have begun.
    open: Vec<Answer>,
}

struct Answer {
    /// `None` for "empty".
    value: Option<i64>,
    /// The answer may overtake what was acknowledged before this. `None` until its message's enqueue is known.
    since: Option<i64>,
    ended: i64,
}

impl Anomalies {
    /// `ops` must be in the order of their starts, and follow the queue's earlier ones.
    pub fn note<'a>(&mut self, key: u64, ops: impl Iterator<Item = &'a Op>) {
        let mut queue = self.queues.remove(&key).unwrap_or_default();
        for op in ops {
            let (began, ended) = (nanos(op.earliest()), nanos(op.latest()));
            queue.settle_before(began, &mut self.counted);
            match (&op.call, op.reply()) {
                (&Call::Enqueue(Value::Int(value)), _) if op.outcome != Outcome::Failed => {
                    self.enqueued(&mut queue, (key, value), began, op.is_owed().then_some(ended))
                }
                (_, Some(&Reply::Saw(Some(Value::Int(value))))) => {
                    self.delivered(&mut queue, (key, value), ended)
                }
                (_, Some(Reply::Saw(None))) if !queue.waiting.is_empty() => {
                    queue.open.push(Answer { value: None, since: Some(began), ended })
                }
                _ => {}
            }
        }
        self.keep(key, queue);
    }

    /// Every operation that began before `watermark` must have been noted.
    pub fn advance(&mut self, watermark: Moment) {
        for key in std::mem::take(&mut self.unsettled) {
            let mut queue = self.queues.remove(&key).unwrap_or_default();
            queue.settle_before(nanos(watermark), &mut self.counted);
            self.keep(key, queue);
        }
    }

    /// The acknowledged messages that have not been delivered.
    pub fn undelivered(&self) -> impl Iterator<Item = Message> {
        self.waiting.keys().copied()
    }

    /// Whether the queue has yet to deliver a message that was acknowledged before that `time`.
    pub fn owes_from_before(&self, key: u64, time: i64) -> bool {
        self.queues.get(&key).and_then(|queue| queue.waiting.first()).is_some_and(|(ended, _)| *ended < time)
    }

    fn keep(&mut self, key: u64, queue: Queue) {
        self.unsettled.extend((!queue.open.is_empty()).then_some(key));
        self.queues.extend((!queue.open.is_empty() || !queue.waiting.is_empty()).then_some((key, queue)));
    }

    fn enqueued(&mut self, queue: &mut Queue, message: Message, began: i64, acknowledged: Option<i64>) {
        if let Some(delivery) = queue.open.iter_mut().find(|answer| answer.value == Some(message.1)) {
            delivery.since = Some(began);
        } else if let Some(acknowledged) = acknowledged {
            self.waiting.insert(message, (began, acknowledged));
            queue.waiting.insert((acknowledged, message.1));
        } else {
            if self.unknown[0].len() == UNKNOWN_ENQUEUES_KEPT {
                self.unknown[1] = std::mem::take(&mut self.unknown[0]);
            }
            self.unknown[0].insert(message, began);
        }
    }

    fn delivered(&mut self, queue: &mut Queue, message: Message, ended: i64) {
        let value = Some(message.1);
        if let Some((began, acknowledged)) = self.waiting.remove(&message) {
            queue.waiting.remove(&(acknowledged, message.1));
            while let Some(claim) = queue.claims.last_entry().filter(|claim| *claim.key() >= acknowledged) {
                self.counted += claim.remove();
            }
            queue.open.push(Answer { value, since: Some(began), ended });
        } else if let Some(other) = queue.open.iter_mut().find(|answer| answer.value == value) {
            other.ended = other.ended.min(ended);
            self.counted.duplicates += 1;
        } else {
            let since = self.unknown.iter_mut().find_map(|unknown| unknown.remove(&message));
            queue.open.push(Answer { value, since, ended });
        }
    }
}

impl Queue {
    /// Decides the answers that ended before `now`, by when every dequeue that overlaps them has been noted.
    fn settle_before(&mut self, now: i64, counted: &mut ToleratedAnomalies) {
        for Answer { value, since, .. } in self.open.extract_if(.., |answer| answer.ended < now) {
            let Some(since) = since else {
                counted.duplicates += 1;
                continue;
            };
            if let Some(&(last, _)) = self.waiting.range(..(since, i64::MIN)).next_back() {
                let claim = self.claims.entry(last).or_default();
                *if value.is_some() { &mut claim.reorderings } else { &mut claim.early_nulls } += 1;
            }
        }
    }
}
