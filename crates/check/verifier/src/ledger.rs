//! Confirms a run's at-least-once queues as their operations are read, by the rules of [`confirm_order`](crate::confirm_order).
//!
//! Each delivery needs an enqueue that did not fail, and that began before the delivery ended. In a drained queue, each
//! acknowledged enqueue needs a delivery. A message is held in memory only until it is delivered. For its later
//! deliveries, an [`Enqueues`] remembers it for good.

use std::io;

use history::{Call, Moment, Op, OpSetDigest, Outcome, Reply, Time, Value};
use rustc_hash::FxHashMap;

use crate::Certified;

/// How much of the damaged messages is kept, for all queues together.
const MAX_DAMAGED_BYTES: usize = 16 << 20;

/// A set of messages, each a queue and a value. It is trusted as memory is, so it must fail if its storage is damaged.
pub trait Enqueues {
    fn add(&mut self, queue: u64, value: i64) -> io::Result<()>;
    fn contains(&self, queue: u64, value: i64) -> io::Result<bool>;
}

impl Enqueues for record::EnqueueLog {
    fn add(&mut self, queue: u64, value: i64) -> io::Result<()> {
        self.add(queue, value)
    }

    fn contains(&self, queue: u64, value: i64) -> io::Result<bool> {
        self.contains(queue, value)
    }
}

pub struct Ledger<E> {
    /// The messages whose enqueue did not fail, and began before `old_until`.
    old: E,
    old_until: Moment,
    /// The other such messages, with the start of the enqueue.
    recent: FxHashMap<(u64, i64), Moment>,
    /// The acknowledged messages that have not been delivered, with the start and the end of the enqueue.
    owed: FxHashMap<(u64, i64), (i64, i64)>,
    /// The deliveries that have yet to be matched, with their ends.
    unmatched: Vec<(u64, Value, Moment)>,
    queues: FxHashMap<u64, Account>,
    damaged_bytes: usize,
}

#[derive(Default)]
struct Account {
    op_set_digest: OpSetDigest,
    operations: u32,
    /// The messages that keep the queue from being certified.
    unexplained: Vec<Value>,
    is_undecided: bool,
}

/// What a [`Ledger`] found of one queue.
pub struct Balance {
    pub queue: u64,
    pub operations: u32,
    pub proof: Result<Certified, Discrepancy>,
}

/// Why a queue is not certified. That proves no violation, which needs a witness.
#[derive(Debug, PartialEq, Eq)]
pub enum Discrepancy {
    /// These were delivered and never enqueued, or were lost. The queue's other messages are legal.
    Messages(Vec<Value>),
    /// The queue has an operation that no run sends to one, a delivery that came long after its watermark, or
    /// damaged messages that there was no room for.
    Undecided,
}

impl<E: Enqueues> Ledger<E> {
    /// `old` must be empty.
    pub fn new(old: E) -> Ledger<E> {
        let (recent, owed, unmatched, queues) = Default::default();
        Ledger { old, old_until: Moment::BEGINNING, recent, owed, unmatched, queues, damaged_bytes: 0 }
    }

    /// Operations may come in any order between two calls of [`advance`](Self::advance).
    pub fn add(&mut self, queue: u64, op: &Op) {
        let account = self.queues.entry(queue).or_default();
        account.op_set_digest += OpSetDigest::of(op.id);
        account.operations = account.operations.saturating_add(1);
        match (&op.call, op.reply()) {
            _ if op.outcome == Outcome::Failed => {}
            (&Call::Enqueue(Value::Int(value)), None | Some(Reply::Done | Reply::Unowed)) => {
                self.recent.insert((queue, value), op.earliest());
                if let Some(end) = op.end().filter(|_| op.is_owed()) {
                    // Rounding a start up can only keep a delivery from being matched.
                    let start = op.earliest().0.max(i64::MIN.into()) as i64;
                    self.owed.insert((queue, value), (start, end.0));
                }
            }
            (Call::Dequeue, Some(Reply::Saw(Some(value)))) => {
                self.unmatched.push((queue, value.clone(), op.latest()))
            }
            (Call::Dequeue, None | Some(Reply::Saw(None))) => {}
            _ => account.is_undecided = true,
        }
    }

    /// Takes it that every operation which began before `watermark` has been added. If that is untrue, a legal queue may
    /// go uncertified. Returns the deliveries that have now turned out to have no enqueue.
    pub fn advance(&mut self, watermark: Moment) -> io::Result<Vec<(u64, Value)>> {
        let mut unexplained = Vec::new();
        for (queue, value, ended) in std::mem::take(&mut self.unmatched) {
            if self.is_matched(queue, &value, ended)? {
                continue;
            }
            if ended < watermark {
                let account = self.queues.entry(queue).or_default();
                let bytes = if let Value::Text(text) = &value { text.len() } else { 0 };
                if self.damaged_bytes + bytes <= MAX_DAMAGED_BYTES {
                    self.damaged_bytes += bytes;
                    account.unexplained.push(value.clone());
                } else {
                    account.is_undecided = true;
                }
                unexplained.push((queue, value));
            } else {
                self.unmatched.push((queue, value, ended));
            }
        }
        // A delivery that is unmatched, or is yet to come, ends at the watermark or later.
        for ((queue, value), began) in self.recent.extract_if(|_, began| *began < watermark) {
            self.old.add(queue, value)?;
            self.old_until = self.old_until.max(began);
        }
        Ok(unexplained)
    }

    /// Every queue that has had an operation.
    pub fn queues(&self) -> impl Iterator<Item = u64> {
        self.queues.keys().copied()
    }

    pub fn operations(&self, queue: u64) -> u32 {
        self.queues.get(&queue).map_or(0, |account| account.operations)
    }

    /// After the last operation. `is_due` tells whether a drain of a queue followed an enqueue that ended at that time.
    pub fn finish(mut self, is_due: impl Fn(u64, Time) -> bool) -> io::Result<impl Iterator<Item = Balance>> {
        self.advance(Moment::NEVER)?;
        let lost = self.owed.into_iter().filter(|&((queue, _), (_, end))| is_due(queue, Time(end)));
        let lost = lost.map(|((queue, value), _)| (queue, Value::Int(value)));
        for (queue, value) in lost.chain(self.unmatched.into_iter().map(|(queue, value, _)| (queue, value))) {
            self.queues.entry(queue).or_default().unexplained.push(value);
        }
        Ok(self.queues.into_iter().map(|(queue, account)| {
            let proof = match account {
                Account { is_undecided: true, .. } => Err(Discrepancy::Undecided),
                Account { unexplained, .. } if !unexplained.is_empty() => {
                    Err(Discrepancy::Messages(unexplained))
                }
                Account { op_set_digest, .. } => Ok(Certified(op_set_digest)),
            };
            Balance { queue, operations: account.operations, proof }
        }))
    }

    fn is_matched(&mut self, queue: u64, value: &Value, ended: Moment) -> io::Result<bool> {
        let &Value::Int(value) = value else { return Ok(false) };
        let owed_since = self.owed.remove(&(queue, value)).map(|(start, _)| Moment(start.into()));
        if let Some(began) = owed_since.or_else(|| self.recent.get(&(queue, value)).copied()) {
            return Ok(began <= ended);
        }
        let is_old = self.old.contains(queue, value)?;
        self.queues.entry(queue).or_default().is_undecided |= is_old && ended < self.old_until;
        Ok(is_old)
    }
}
