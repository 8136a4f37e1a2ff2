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

/// The messages of one shard's queues. Times are in [`nanos`]. A checkpoint needs only the queues that are unread.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Messages {
    /// For each queue that has not been found empty since: its last acknowledgement, or start of an unknown enqueue.
    unread: FxHashMap<u64, i64>,
    #[serde(skip)]
    counts: Counts,
}

#[derive(Default)]
struct Counts {
    /// By queue and value: when each message was acknowledged that has been neither delivered nor missed.
    waiting: BTreeMap<(u64, i64), i64>,
    /// The deliveries whose enqueue may still arrive. Most are of messages that were never acknowledged.
    early: FxHashMap<(u64, i64), During>,
    /// Messages delivered so recently that an unknown dequeue which overlaps the delivery may still arrive.
    recent: Vec<Delivered>,
    /// The answers of "empty" that a delivery may still be found to overlap.
    emptied: Vec<(u64, During)>,
    unknown_dequeues: FxHashMap<u64, UnknownDequeues>,
    audited: u64,
    /// Acknowledged messages that are gone from their queues undelivered, as far as unknown dequeues account for them.
    excused: u64,
    queued: QueuedIntervals,
}

#[derive(Clone, Copy)]
struct During {
    began: i64,
    ended: i64,
}

struct Delivered {
    key: u64,
    acknowledged: i64,
    during: During,
}

struct UnknownDequeues {
    first_began: i64,
    /// How many have yet to excuse a message.
    unspent: u64,
}

/// When audited messages were certainly in their queues: from each key until its value. An interval that lies within
/// another is dropped, so the values ascend too, and few are kept.
#[derive(Default)]
struct QueuedIntervals(BTreeMap<Moment, Moment>);

impl Messages {
    /// A key's operations must come in the order of their starts.
    pub fn note(&mut self, key: u64, op: &Op) {
        let (counts, during) =
            (&mut self.counts, During { began: nanos(op.earliest()), ended: nanos(op.latest()) });
        match (&op.call, &op.outcome) {
            (_, Outcome::Failed) => {}
            (Call::Enqueue(Value::Int(value)), _) => {
                let last = self.unread.entry(key).or_insert(i64::MIN);
                *last = if op.is_ok() { during.ended } else { during.began }.max(*last);
                if op.is_ok() {
                    counts.acknowledged((key, *value), during.ended);
                }
            }
            (Call::Dequeue, Outcome::Unknown) => {
                let first = UnknownDequeues { first_began: during.began, unspent: 0 };
                counts.unknown_dequeues.entry(key).or_insert(first).unspent += 1;
            }
            (Call::Dequeue, Outcome::Ok { reply: Reply::Saw(Some(Value::Int(value))), .. }) => {
                counts.delivered((key, *value), during)
            }
            (Call::Dequeue, Outcome::Ok { reply: Reply::Saw(None), .. }) => {
                if self.unread.get(&key).is_some_and(|&last| last < during.began) {
                    self.unread.remove(&key);
                }
                counts.emptied.push((key, during));
            }
            _ => {}
        }
    }

    /// Assumes that every operation which began before `watermark` has been noted.
    pub fn advance(&mut self, watermark: Moment) {
        self.counts.advance(nanos(watermark));
    }

    /// The queues that have not been found empty since they last took a message, or may have.
    pub fn unread(&self) -> impl Iterator<Item = u64> {
        self.unread.keys().copied()
    }

    pub fn conclude(self, questions: &Questions, analysis: &mut Analysis) {
        let Counts { audited, excused, queued, .. } = self.counts;
        analysis.unread += self.unread.len() as u64;
        analysis.writes.audited += audited;
        analysis.writes.excused += excused;
        analysis.audited_through = questions.faults.iter().map(|&fault| queued.span(fault)).collect();
    }
}

impl Counts {
    fn acknowledged(&mut self, message: (u64, i64), acknowledged: i64) {
        match self.early.remove(&message) {
            Some(during) => self.recent.push(Delivered { key: message.0, acknowledged, during }),
            None => _ = self.waiting.insert(message, acknowledged),
        }
    }

    fn delivered(&mut self, message: (u64, i64), during: During) {
        match self.waiting.remove(&message) {
            Some(acknowledged) => self.recent.push(Delivered { key: message.0, acknowledged, during }),
            None => _ = self.early.insert(message, during),
        }
    }

    fn advance(&mut self, watermark: i64) {
        self.early.retain(|_, during| during.ended >= watermark);
        for Delivered { key, acknowledged, during } in
            self.recent.extract_if(.., |it| it.during.ended < watermark)
        {
            if self.unknown_dequeues.get(&key).is_none_or(|unknown| during.ended < unknown.first_began) {
                self.audited += 1;
                self.queued.add(Moment(acknowledged.into()), Moment(during.began.into()));
            }
        }
        let emptied = self.emptied.extract_if(.., |(_, during)| during.ended < watermark);
        // A queue's latest answer is the one that stays.
        for (key, during) in FxHashMap::from_iter(emptied) {
            let of_the_queue = (key, i64::MIN)..=(key, i64::MAX);
            let missed =
                self.waiting.extract_if(of_the_queue, |_, acknowledged| *acknowledged < during.began);
            let missed = missed.count() as u64;
            if let Some(UnknownDequeues { unspent, .. }) = self.unknown_dequeues.get_mut(&key) {
                self.excused += missed.min(*unspent);
                *unspent = unspent.saturating_sub(missed);
            }
        }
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
