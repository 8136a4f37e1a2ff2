//! What became of the messages of FIFO queues, and which of them could not have been lost unseen.
//!
//! An unknown dequeue excuses one loss from its queue, at any later time. So a legal history says little about losses
//! unless some messages were *audited*: acknowledged, and then delivered before their queue had any unknown dequeue.
//! Had the store lost one of those, the key would have had no legal order.

use std::collections::BTreeMap;

use history::{Call, Interval, Moment, Op, Outcome, Reply, Value};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use verdict::{Analysis, Questions};

use crate::streaming::nanos;

/// The messages of one shard's queues.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Messages {
    /// Messages of which only the enqueue or only the delivery has been read, by queue and value.
    unmatched: FxHashMap<(u64, i64), Half>,
    /// Messages delivered so recently that an unknown dequeue which overlaps the delivery may still arrive.
    recent: Vec<Delivered>,
    unknown_dequeues: FxHashMap<u64, UnknownDequeues>,
    /// For each queue that has not been found empty since: its last acknowledgement, or start of an unknown enqueue.
    unread: FxHashMap<u64, Moment>,
    audited: u64,
    queued: QueuedIntervals,
}

/// Times are in [`nanos`], since a night's backlog is millions of messages.
#[derive(Clone, Copy, Serialize, Deserialize)]
enum Half {
    /// `i64::MAX` if the enqueue's outcome is unknown.
    Enqueue {
        acknowledged: i64,
    },
    Delivery {
        began: i64,
        ended: i64,
    },
}

#[derive(Serialize, Deserialize)]
struct Delivered {
    key: u64,
    acknowledged: Moment,
    began: Moment,
    ended: Moment,
}

#[derive(Serialize, Deserialize)]
struct UnknownDequeues {
    first_began: Moment,
    count: u64,
}

/// When audited messages were certainly in their queues: from each key until its value. An interval that lies within
/// another is dropped, so the values ascend too, and few are kept.
#[derive(Default, Serialize, Deserialize)]
struct QueuedIntervals(BTreeMap<Moment, Moment>);

impl Messages {
    /// A key's operations must come in the order of their starts.
    pub fn note(&mut self, key: u64, op: &Op) {
        match (&op.call, &op.outcome) {
            (_, Outcome::Failed) => {}
            (Call::Enqueue(Value::Int(value)), _) => {
                let last = self.unread.entry(key).or_insert(Moment::BEGINNING);
                *last = if op.is_ok() { op.latest() } else { op.earliest() }.max(*last);
                self.pair(key, *value, Half::Enqueue { acknowledged: nanos(op.latest()) });
            }
            (Call::Dequeue, Outcome::Unknown) => {
                let first = UnknownDequeues { first_began: op.earliest(), count: 0 };
                self.unknown_dequeues.entry(key).or_insert(first).count += 1;
            }
            (Call::Dequeue, Outcome::Ok { reply: Reply::Saw(Some(Value::Int(value))), .. }) => {
                self.pair(
                    key,
                    *value,
                    Half::Delivery { began: nanos(op.earliest()), ended: nanos(op.latest()) },
                );
            }
            (Call::Dequeue, Outcome::Ok { reply: Reply::Saw(None), .. })
                if self.unread.get(&key).is_some_and(|&last| last < op.earliest()) =>
            {
                self.unread.remove(&key);
            }
            _ => {}
        }
    }

    /// Assumes that every operation which began before `watermark` has been noted.
    pub fn advance(&mut self, watermark: Moment) {
        for message in self.recent.extract_if(.., |message| message.ended < watermark) {
            let unknown = self.unknown_dequeues.get(&message.key);
            if unknown.is_none_or(|unknown| message.ended < unknown.first_began) {
                self.audited += 1;
                self.queued.add(message.acknowledged, message.began);
            }
        }
    }

    /// The queues that have not been found empty since they last took a message, or may have.
    pub fn unread(&self) -> impl Iterator<Item = u64> {
        self.unread.keys().copied()
    }

    pub fn conclude(self, questions: &Questions, analysis: &mut Analysis) {
        analysis.unread += self.unread.len() as u64;
        analysis.writes.audited += self.audited;
        analysis.writes.excused += self.excused();
        analysis.audited_through = questions.faults.iter().map(|&fault| self.queued.span(fault)).collect();
    }

    fn pair(&mut self, key: u64, value: i64, half: Half) {
        let Some(other) = self.unmatched.remove(&(key, value)) else {
            self.unmatched.insert((key, value), half);
            return;
        };
        if let (Half::Enqueue { acknowledged }, Half::Delivery { began, ended })
        | (Half::Delivery { began, ended }, Half::Enqueue { acknowledged }) = (half, other)
            && acknowledged < i64::MAX
        {
            let [acknowledged, began, ended] = [acknowledged, began, ended].map(|at| Moment(at.into()));
            self.recent.push(Delivered { key, acknowledged, began, ended });
        }
    }

    /// Acknowledged messages that are gone from their queues undelivered, as far as unknown dequeues account for them.
    fn excused(&self) -> u64 {
        let mut missing = FxHashMap::<u64, u64>::default();
        for (&(key, _), half) in &self.unmatched {
            if matches!(half, Half::Enqueue { acknowledged } if *acknowledged < i64::MAX)
                && !self.unread.contains_key(&key)
            {
                *missing.entry(key).or_default() += 1;
            }
        }
        let excuses = |key| self.unknown_dequeues.get(&key).map_or(0, |unknown| unknown.count);
        missing.into_iter().map(|(key, missing)| missing.min(excuses(key))).sum()
    }
}

impl QueuedIntervals {
    fn add(&mut self, from: Moment, until: Moment) {
        if from >= until || self.covers(from, until) {
            return;
        }
        while let Some((&within, _)) = self.0.range(from..).next().filter(|(_, end)| **end <= until) {
            self.0.remove(&within);
        }
        self.0.insert(from, until);
    }

    /// Whether one message was in its queue for the whole of `interval`.
    fn span(&self, interval: Interval) -> bool {
        self.covers(interval.from.exact(), interval.until.exact())
    }

    fn covers(&self, from: Moment, until: Moment) -> bool {
        self.0.range(..=from).next_back().is_some_and(|(_, &end)| end >= until)
    }
}

#[cfg(test)]
mod tests;
