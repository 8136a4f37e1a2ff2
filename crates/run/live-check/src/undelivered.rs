//! The acknowledged messages of at-least-once queues that have not been delivered, so that a drain can look for them.
//!
//! A queue has *skipped* a message if it has answered "empty", or delivered a later message, while it owed that one.
//! That is legal, and some stores do it all the time. So a message is *overdue* only once it has been skipped for well
//! over the longest time after which this store has ever delivered one. Each needless alarm thus makes the next rarer.
//!
//! This only decides when a drain begins, and for how long it goes on. Whether a message was lost is for the checker and
//! the verifier.

#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, HashMap, HashSet, VecDeque};
use std::time::Duration;

use history::{Call, Interval, Moment, Op, Outcome, Reply, Time, Value};
use record::Timed;
use serde::{Deserialize, Serialize};

/// The enqueues of one queue that begin within 2^26 ns, or 67 ms, share one [`Batch`], since a backlog may have millions.
const BATCH_BITS: u32 = 26;
/// A message is overdue after this many times the longest delay so far.
const MARGIN: f64 = 1.5;

/// A queue and a value.
type Message = (u64, i64);

#[derive(Serialize, Deserialize)]
pub struct UndeliveredMessages {
    /// With the number of each one's batch.
    waiting: HashMap<Message, i64>,
    /// Deliveries whose enqueue may still arrive, and in order of arrival when each ended.
    early: HashSet<Message>,
    early_ends: VecDeque<(Moment, Message)>,
    queues: HashMap<u64, Queue>,
    /// The longest time from a message's first skip to its delivery: in queues that had no unknown dequeue, and in others.
    longest_delays: [Duration; 2],
    watermark: Moment,
}

#[derive(Default, Serialize, Deserialize)]
struct Queue {
    operations: u32,
    batches: BTreeMap<i64, Batch>,
    /// No batch before this one is waiting for its first skip.
    first_unskipped: Option<i64>,
    /// The end of the last dequeue that skipped the oldest batch.
    last_skip: Option<Time>,
    /// The start of the last dequeue with an unknown outcome, unless the queue has rested since.
    unknown_dequeue: Option<Time>,
}

#[derive(Serialize, Deserialize)]
struct Batch {
    messages: u64,
    enqueued: Interval,
    first_skip: Option<Time>,
}

impl UndeliveredMessages {
    /// An unknown dequeue may hide a message for the `redelivery` time.
    pub fn new(redelivery: Duration) -> UndeliveredMessages {
        let (waiting, early, early_ends, queues) = Default::default();
        let (longest_delays, watermark) = ([Duration::ZERO, redelivery], Moment::BEGINNING);
        UndeliveredMessages { waiting, early, early_ends, queues, longest_delays, watermark }
    }

    /// `ops` may be in any order. They are those that began between the last watermark and this one.
    pub fn note<'a>(&mut self, ops: impl Iterator<Item = &'a Timed>, watermark: Moment) {
        let mut ops = Vec::from_iter(ops);
        ops.sort_by_key(|timed| timed.op.earliest());
        for Timed { key, op, .. } in ops {
            let queue = self.queues.entry(*key).or_default();
            queue.operations = queue.operations.saturating_add(1);
            match op.call {
                Call::Enqueue(Value::Int(value)) if op.is_owed() && !self.early.contains(&(*key, value)) => {
                    self.waiting.insert((*key, value), queue.enqueued(span(op)));
                }
                Call::Dequeue => self.note_dequeue(*key, op),
                _ => {}
            }
        }
        while let Some((_, message)) = self.early_ends.pop_front_if(|(end, _)| *end < watermark) {
            self.early.remove(&message);
        }
        self.watermark = watermark;
    }

    /// How many each queue lacks, if it lacks any.
    pub fn by_queue(&self) -> BTreeMap<u64, u64> {
        let owing = self.queues.iter().filter(|(_, queue)| !queue.batches.is_empty());
        owing.map(|(&key, queue)| (key, queue.batches.values().map(|batch| batch.messages).sum())).collect()
    }

    /// Every waiting message, with its queue.
    pub fn messages(&self) -> impl Iterator<Item = (u64, Value)> {
        self.waiting.keys().map(|&(queue, value)| (queue, Value::Int(value)))
    }

    pub fn operations(&self, key: u64) -> u32 {
        self.queues.get(&key).map_or(0, |queue| queue.operations)
    }

    /// The queues whose oldest message is overdue.
    pub fn overdue(&self) -> Vec<u64> {
        let if_overdue = |(&key, queue): (&u64, &Queue)| {
            let first_skip = queue.batches.values().next()?.first_skip?;
            let allowed = self.longest_delays[usize::from(queue.unknown_dequeue.is_some())].mul_f64(MARGIN);
            // A dequeue that overlapped the skip may have delivered the message.
            (first_skip.exact() < self.watermark && queue.last_skip?.since(first_skip) >= allowed)
                .then_some(key)
        };
        self.queues.iter().filter_map(if_overdue).collect()
    }

    fn note_dequeue(&mut self, key: u64, op: &Op) {
        let (queue, during) = (self.queues.entry(key).or_default(), span(op));
        queue.unknown_dequeue =
            (op.outcome == Outcome::Unknown).then_some(op.start).or(queue.unknown_dequeue);
        match op.reply() {
            Some(Reply::Saw(None)) => queue.skip(during.from, during.until),
            Some(&Reply::Saw(Some(Value::Int(value)))) => match self.waiting.remove(&(key, value)) {
                Some(batch) => {
                    let longest = &mut self.longest_delays[usize::from(queue.unknown_dequeue.is_some())];
                    *longest = queue.delivered(batch, during).max(*longest);
                }
                None if self.early.insert((key, value)) => {
                    self.early_ends.push_back((op.latest(), (key, value)))
                }
                None => {}
            },
            _ => {}
        }
    }
}

impl Queue {
    /// Returns the number of the message's batch.
    fn enqueued(&mut self, during: Interval) -> i64 {
        self.unknown_dequeue
            .take_if(|began| self.batches.is_empty() && during.from.since(*began) >= driver::QUEUE_REST);
        let number = during.from.0 >> BATCH_BITS;
        let new = Batch { messages: 0, enqueued: during, first_skip: None };
        let batch = self.batches.entry(number).or_insert(new);
        (batch.messages, batch.first_skip) = (batch.messages + 1, None);
        batch.enqueued.until.0 = batch.enqueued.until.0.max(during.until.0);
        self.first_unskipped = self.first_unskipped.min(Some(number));
        number
    }

    /// Returns for how long the message had been skipped.
    fn delivered(&mut self, number: i64, during: Interval) -> Duration {
        let batch = self.batches.get_mut(&number).expect("a waiting message is in a batch");
        batch.messages -= 1;
        let (enqueued, first_skip) = (batch.enqueued, batch.first_skip);
        if batch.messages == 0 {
            self.batches.remove(&number);
        }
        self.skip(enqueued.from, during.until);
        first_skip.map_or(Duration::ZERO, |first_skip| during.from.since(first_skip))
    }

    /// Records a dequeue that `ended` without any of the messages that were `acknowledged_by` then.
    fn skip(&mut self, acknowledged_by: Time, ended: Time) {
        let is_skipped = |batch: &Batch| batch.enqueued.until.0 < acknowledged_by.0;
        if self.batches.values().next().is_some_and(is_skipped) {
            self.last_skip = Some(ended);
        }
        let unskipped = self.batches.range_mut(self.first_unskipped.unwrap_or(i64::MIN)..);
        for (number, batch) in unskipped.take_while(|(_, batch)| is_skipped(batch)) {
            batch.first_skip.get_or_insert(ended);
            self.first_unskipped = Some(number + 1);
        }
    }
}

/// Widened by the skew bound. An operation with no end is taken to end as it starts.
fn span(op: &Op) -> Interval {
    let (start, end) = (op.start.0, op.end().unwrap_or(op.start).0);
    Interval {
        from: Time(start.saturating_sub_unsigned(op.skew.0)),
        until: Time(end.saturating_add_unsigned(op.skew.0)),
    }
}
