//! Audit queues: FIFO queues in which no unknown dequeue can explain a lost message.
//!
//! A dequeue with an unknown outcome may take a message at any later time, so each one can explain one loss
//! from its queue for the rest of the run. Every fault leaves dozens on the plan's own queues. So half of a
//! FIFO load goes to short-lived queues that one driver has to itself, each with at most one operation in
//! flight:
//!
//! 1. It is filled with [`LENGTH`] messages, or now and then with many times as many.
//! 2. It waits, so that faults meet its messages and no dequeue.
//! 3. It is sent one more message, until a node acknowledges it. That shows a node that is serving this queue now.
//! 4. It is read from that node until it is empty. Any other answer sends it back to step 3.
//!
//! Then it is filled again, unless one of its dequeues ended unknown, in which case an unused queue replaces
//! it. Nothing here knows of the faults, so it works however they are scheduled. Nor is it trusted: the
//! checker decides from the record whether a loss can be explained.
//!
//! An at-least-once load has them too. There an unknown dequeue excuses nothing, but it may hide a message for as long as
//! any clock has been ahead, so only a queue without one can show a loss soon. Such a queue may also answer "empty" early.
//! So it goes back to step 2 for as long as it owes a message.

mod emptying;
mod pool;

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use adapters::Key;
use history::{NodeId, OpId, Reply, Value};
use rand::Rng;
use rand::rngs::SmallRng;
use record::Answer;
use rustc_hash::FxHashMap;
use tokio::time::Instant;

pub use self::emptying::Emptying;
pub use self::pool::QueuePool;
use crate::job::{Intent, Job};
use crate::lanes::Lanes;

/// The share of a load's operations that is offered to the audit queues.
const SHARE: f64 = 0.5;
/// Messages in each filling. A filling costs two extra operations, and an unknown dequeue casts doubt on all
/// that is left of it.
const LENGTH: u32 = 16;
/// One filling in 4 is at least twice as long, one in 16 four times, and so on up to this many doublings. Bugs of
/// segments, paging and spilling need a backlog.
const MAX_DOUBLINGS: u32 = 6;
/// The queue that is kept to the end gets [`LENGTH`] more messages after `n` times this, for each `n` up to
/// [`MAX_REFILLS`]. So it holds 200 after 10 s and 4,000 after an hour, and its final read stays short.
const REFILL_WAIT: Duration = Duration::from_millis(100);
const MAX_REFILLS: u32 = 255;
/// One queue in `n` waits for more than `n` times this. So most losses are seen within a second, and yet there are
/// about as many messages of every order of magnitude of age, for the bugs of snapshots and compaction.
const SHORTEST_WAIT: Duration = Duration::from_millis(200);

pub struct AuditQueues {
    pool: QueuePool,
    rng: SmallRng,
    /// The queues that are being filled, are waiting or are being read.
    in_use: FxHashMap<Key, Queue>,
    /// The queues that have an operation to send.
    ready: VecDeque<Key>,
    /// The waiting queues, by the time at which each is to be read.
    waiting: BTreeSet<(Instant, u64)>,
    /// The first queue to be filled waits for the final reads, so that its messages are exposed to every
    /// later fault.
    kept_to_the_end: Option<Kept>,
    /// No queue is taken from the pool while this many are being filled or read.
    max_active: usize,
}

struct Kept {
    key: Key,
    refills: u32,
    /// When the next refill is due, unless one is under way or the queue is full.
    refill_at: Option<Instant>,
}

struct Queue {
    step: Step,
    has_unknown_dequeue: bool,
    /// The acknowledged messages that have not been delivered, if the queue may deliver them after answering "empty".
    owed: VecDeque<i64>,
    /// How often it has answered so.
    early_answers: u32,
}

#[derive(Clone, Copy)]
enum Step {
    Fill { missing: u32 },
    FindNode,
    Read { from: NodeId },
}

impl AuditQueues {
    pub fn new(pool: QueuePool, workers: usize, rng: SmallRng) -> AuditQueues {
        let (in_use, ready, waiting, kept_to_the_end) = Default::default();
        AuditQueues { pool, rng, in_use, ready, waiting, kept_to_the_end, max_active: workers.div_ceil(2) }
    }

    /// The load's next operation, if it is the audit's turn and it has one. The load began `elapsed` ago.
    pub fn next(&mut self, lanes: &mut Lanes, now: Instant, elapsed: Duration) -> Option<Job> {
        if self.pool.is_empty() || !self.rng.random_bool(SHARE) {
            return None;
        }
        while let Some(&(due, key)) = self.waiting.first()
            && due <= now
        {
            self.waiting.pop_first();
            self.ready.push_back(Key(key));
        }
        if let Some(kept) = &mut self.kept_to_the_end
            && kept.refill_at.take_if(|due| *due <= now).is_some()
        {
            kept.refills += 1;
            self.in_use.get_mut(&kept.key).expect("it stays in use").step = Step::Fill { missing: LENGTH };
            self.ready.push_back(kept.key);
        }
        self.next_of_ready(lanes, now).or_else(|| {
            self.take_from_pool(elapsed)?;
            self.next_of_ready(lanes, now)
        })
    }

    pub fn has(&self, key: Key) -> bool {
        self.in_use.contains_key(&key)
    }

    /// Handles the answer to one of the audit's jobs.
    pub fn settle(&mut self, job: &Job, id: OpId, answer: &Answer, now: Instant) {
        let key = job.key;
        let queue = self.in_use.get_mut(&key).expect("a queue with a job in flight is in use");
        match answer {
            Answer::Ok(Reply::Done) if self.pool.redelivers => queue.owed.push_back(id.value()),
            Answer::Ok(Reply::Saw(Some(Value::Int(value)))) => {
                queue.owed.iter().position(|owed| owed == value).map(|place| queue.owed.remove(place));
            }
            _ => {}
        }
        match (queue.step, answer) {
            (Step::Fill { missing: 1 }, Answer::Ok(_)) => {
                queue.step = Step::FindNode;
                self.wait(key, now);
            }
            (Step::Fill { missing }, Answer::Ok(_)) => {
                queue.step = Step::Fill { missing: missing - 1 };
                self.ready.push_back(key);
            }
            (Step::Read { .. }, Answer::Ok(Reply::Saw(None))) if !queue.owed.is_empty() => {
                (queue.step, queue.early_answers) = (Step::FindNode, queue.early_answers + 1);
                self.waiting.insert((now + SHORTEST_WAIT * queue.early_answers, key.0));
            }
            (Step::Read { .. }, Answer::Ok(Reply::Saw(None))) => {
                if !queue.has_unknown_dequeue {
                    self.pool.put_back(key);
                }
                self.in_use.remove(&key);
            }
            (Step::FindNode | Step::Read { .. }, Answer::Ok(_)) => {
                queue.step = Step::Read { from: job.permit.lane.node };
                // The sooner a dequeue follows an answer, the less likely it is that a fault comes between them.
                self.ready.push_front(key);
            }
            (Step::Read { .. }, Answer::Failed | Answer::Unknown) => {
                queue.has_unknown_dequeue |= *answer == Answer::Unknown;
                queue.step = Step::FindNode;
                self.ready.push_back(key);
            }
            (Step::Fill { .. } | Step::FindNode, Answer::Failed | Answer::Unknown) => {
                self.ready.push_back(key)
            }
        }
    }

    /// A queue whose operation no node can take goes to the back, so that it does not hold up other shards.
    fn next_of_ready(&mut self, lanes: &mut Lanes, now: Instant) -> Option<Job> {
        let key = self.ready.pop_front()?;
        let step = &mut self.in_use.get_mut(&key).expect("a ready queue is in use").step;
        let (intent, permit) = match *step {
            Step::Fill { .. } | Step::FindNode => (Intent::Enqueue, lanes.any(key, Intent::Enqueue, now)),
            Step::Read { from } => (Intent::Dequeue, lanes.only(from, key, Intent::Dequeue, now)),
        };
        let Some(permit) = permit else {
            if intent == Intent::Dequeue {
                *step = Step::FindNode;
            }
            self.ready.push_back(key);
            return None;
        };
        Some(Job { key, intent, permit, is_final: false, at_home: false, chases: false, can_wait: false })
    }

    fn take_from_pool(&mut self, elapsed: Duration) -> Option<()> {
        let active = self.in_use.len() - self.waiting.len() - usize::from(self.kept_to_the_end.is_some());
        let key = (active < self.max_active).then(|| self.pool.take(elapsed))??;
        let missing = LENGTH << (self.rng.random::<u32>().trailing_zeros() / 2).min(MAX_DOUBLINGS);
        self.in_use.insert(
            key,
            Queue {
                step: Step::Fill { missing },
                has_unknown_dequeue: false,
                owed: VecDeque::new(),
                early_answers: 0,
            },
        );
        self.ready.push_front(key);
        Some(())
    }

    fn wait(&mut self, key: Key, now: Instant) {
        let kept = self.kept_to_the_end.get_or_insert(Kept { key, refills: 0, refill_at: None });
        if kept.key == key {
            kept.refill_at = (kept.refills < MAX_REFILLS).then(|| now + REFILL_WAIT * (kept.refills + 1));
        } else {
            let wait = SHORTEST_WAIT.div_f64(self.rng.random_range(1e-6..=1.0));
            self.waiting.insert((now + wait, key.0));
        }
    }
}

#[cfg(test)]
mod tests;
