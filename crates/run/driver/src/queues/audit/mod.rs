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
//! A replica that has lost a message shows that only if it leads when the message is due. So each new leader is sent one
//! dequeue of every waiting queue, and some short *standing* queues wait for long. Those have messages of many ages at their
//! heads, and cursors that are neither at a start nor at an end.
//!
//! An at-least-once load has them too. There an unknown dequeue excuses nothing, but it may hide a message for as long as
//! any clock has been ahead, so only a queue without one can show a loss soon. Such a queue may also answer "empty" early.
//! So it goes back to step 2 for as long as it owes a message.

mod pool;
mod suspicions;

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use adapters::Key;
use history::{NodeId, OpId, Reply, Value};
use rand::Rng;
use rand::rngs::SmallRng;
use record::Answer;
use rustc_hash::FxHashMap;
use tokio::time::Instant;

pub use self::pool::{QueuePool, REST, released};
use self::suspicions::Suspicions;
use crate::engine::job::{Intent, Job};
use crate::engine::lanes::{Lanes, Permit};

/// The share of a load's operations that is offered to the audit queues.
const SHARE: f64 = 0.5;
/// Messages in each filling. A filling costs two extra operations, and an unknown dequeue casts doubt on all
/// that is left of it.
const LENGTH: u32 = 16;
/// One filling in 4 is at least twice as long, one in 16 four times, and so on up to this many doublings. Bugs of
/// segments, paging and spilling need a backlog.
const MAX_DOUBLINGS: u32 = 6;
/// A queue that is kept to the end gets [`LENGTH`] more messages after `n` times this, for each `n` up to
/// [`MAX_REFILLS`]. So it holds 200 after 10 s and 4,000 after an hour, and its final read stays short.
const REFILL_WAIT: Duration = Duration::from_millis(100);
const MAX_REFILLS: u32 = 255;
/// One queue in `n` waits for more than `n` times this. So most losses are seen within a second, and yet there are
/// about as many messages of every order of magnitude of age, for the bugs of snapshots and compaction.
const SHORTEST_WAIT: Duration = Duration::from_millis(200);
/// The most standing queues, which also take no more than one in 16 of the pool.
const MAX_STANDING: u64 = 40;
const STANDING_SHARE: f64 = 0.7;
/// One standing queue in `n` has over `n` times the least length, and so outlasts as many leaders.
const STANDING_LENGTHS: (f64, f64) = (3.0, 32.0);
const STANDING_WAIT: Duration = Duration::from_secs(30);
/// The share of the audit's operations that move a standing queue's cursor between two elections, so that each checkpoint has some.
const TRICKLE_SHARE: f64 = 0.08;
/// The most queues that one leader is sent a dequeue of.
const MAX_SAMPLED: usize = 64;

pub struct AuditQueues {
    pool: QueuePool,
    rng: SmallRng,
    share: f64,
    /// The queues that are being filled, are waiting or are being read.
    in_use: FxHashMap<Key, Queue>,
    /// The queues that have an operation to send.
    ready: VecDeque<Key>,
    /// The waiting queues, by the time at which each is to be read.
    waiting: BTreeSet<(Instant, u64)>,
    /// The first queue to be filled in each shard waits for the final reads, so that its messages are exposed to every
    /// later fault. These take no more than one in 16 of the pool.
    kept_to_the_end: Vec<Kept>,
    /// No queue is taken from the pool while this many are being filled or read.
    max_active: usize,
    standing: u64,
    /// The waiting queues that a new leader has yet to be sent a dequeue of.
    to_sample: VecDeque<(Key, NodeId)>,
    suspicions: Suspicions,
}

struct Kept {
    key: Key,
    shard: usize,
    refills: u32,
    /// When the next refill is due, unless one is under way or the queue is full.
    refill_at: Option<Instant>,
}

struct Queue {
    step: Step,
    is_standing: bool,
    /// When its wait ends.
    due: Instant,
    /// The last leader that was sent a dequeue during the wait, and when its shard last had a new one.
    sampled: Option<NodeId>,
    elected: Option<Instant>,
    /// When a dequeue last ended with an unknown outcome.
    unknown_dequeue: Option<Instant>,
    /// The acknowledged messages that have not been delivered, if the queue may deliver them after answering "empty".
    owed: VecDeque<i64>,
    /// How often it has answered so.
    early_answers: u32,
}

#[derive(Clone, Copy)]
enum Step {
    Fill {
        missing: u32,
    },
    FindNode,
    Read {
        from: NodeId,
    },
    /// One dequeue, after which the wait goes on.
    Sample,
}

impl AuditQueues {
    pub fn new(pool: QueuePool, workers: usize, rng: SmallRng) -> AuditQueues {
        let (in_use, ready, waiting, kept_to_the_end, standing, to_sample, suspicions) = Default::default();
        let max_active = workers.div_ceil(2);
        AuditQueues {
            pool,
            rng,
            share: SHARE,
            in_use,
            ready,
            waiting,
            kept_to_the_end,
            max_active,
            standing,
            to_sample,
            suspicions,
        }
    }

    /// Whether every turn is the audit's, since the shared queues could hide a loss.
    pub fn take_every_turn(&mut self, takes_every_turn: bool) {
        self.share = if takes_every_turn { 1.0 } else { SHARE };
    }

    /// The load's next operation, if it is the audit's turn and it has one. The load began `elapsed` ago.
    pub fn next(&mut self, lanes: &mut Lanes, now: Instant, elapsed: Duration) -> Option<Job> {
        if let Some(job) = self.next_sample(lanes, now) {
            return Some(job);
        }
        if self.pool.is_empty() || !crate::reseeding::current(&mut self.rng).random_bool(self.share) {
            return None;
        }
        if self.rng.random_bool(TRICKLE_SHARE) {
            self.sample_one();
        }
        while let Some(&(due, key)) = self.waiting.first()
            && due <= now
        {
            self.waiting.pop_first();
            self.ready.push_back(Key(key));
        }
        for kept in
            self.kept_to_the_end.iter_mut().filter(|kept| kept.refill_at.is_some_and(|due| due <= now))
        {
            (kept.refills, kept.refill_at) = (kept.refills + 1, None);
            self.in_use.get_mut(&kept.key).expect("it stays in use").step = Step::Fill { missing: LENGTH };
            self.ready.push_back(kept.key);
        }
        self.next_of_ready(lanes, now).or_else(|| {
            self.take_from_pool(elapsed, now)?;
            self.next_of_ready(lanes, now)
        })
    }

    /// Has a new `leader` sent a dequeue of each waiting queue that `is_led` by it.
    pub fn sample_at(&mut self, leader: NodeId, is_led: impl Fn(Key) -> bool, now: Instant) {
        self.to_sample.retain(|&(key, _)| !is_led(key));
        for key in
            self.waiting.iter().rev().map(|&(_, key)| Key(key)).filter(|&key| is_led(key)).take(MAX_SAMPLED)
        {
            let queue = self.in_use.get_mut(&key).expect("a waiting queue is in use");
            if queue.sampled != Some(leader) {
                queue.elected = Some(now);
                self.to_sample.push_back((key, leader));
            }
        }
    }

    pub fn suspects_a_loss(&self, now: Instant) -> bool {
        self.suspicions.is_any_fresh(now)
    }

    pub fn has(&self, key: Key) -> bool {
        self.in_use.contains_key(&key)
    }

    /// Handles the answer to one of the audit's jobs.
    pub fn settle(&mut self, job: &Job, id: OpId, answer: &Answer, now: Instant) {
        let key = job.key;
        let queue = self.in_use.get_mut(&key).expect("a queue with a job in flight is in use");
        let oldest = queue.owed.front().copied();
        match answer {
            Answer::Ok(Reply::Done) if self.pool.redelivers => queue.owed.push_back(id.value()),
            Answer::Ok(Reply::Saw(Some(Value::Int(value)))) => {
                queue.owed.iter().position(|owed| owed == value).map(|place| queue.owed.remove(place));
                self.suspicions.delivered(*value);
            }
            Answer::Unknown if job.intent == Intent::Dequeue => queue.unknown_dequeue = Some(now),
            _ => {}
        }
        let skipped = oldest.filter(|oldest| {
            matches!(answer, Answer::Ok(Reply::Saw(_))) && queue.owed.front() == Some(oldest)
        });
        // Many stores hide a delivered message only until their next leader.
        if let Some(value) =
            skipped.filter(|_| queue.unknown_dequeue.is_none_or(|at| Some(at) < queue.elected))
        {
            self.suspicions.skipped(value, queue.unknown_dequeue.is_some(), now);
        }
        match (queue.step, answer) {
            (Step::Fill { missing: 1 }, Answer::Ok(_)) => {
                queue.step = Step::FindNode;
                self.wait(key, job.permit.lane.shard, now);
            }
            (Step::Fill { missing }, Answer::Ok(_)) => {
                queue.step = Step::Fill { missing: missing - 1 };
                self.ready.push_back(key);
            }
            (Step::Read { .. } | Step::Sample, Answer::Ok(Reply::Saw(None))) if !queue.owed.is_empty() => {
                (queue.step, queue.early_answers) = (Step::FindNode, queue.early_answers + 1);
                queue.due = now + SHORTEST_WAIT * queue.early_answers;
                self.waiting.insert((queue.due, key.0));
            }
            (Step::Read { .. } | Step::Sample, Answer::Ok(Reply::Saw(None))) => {
                self.pool.put_back(key, queue.unknown_dequeue.is_some(), now);
                self.standing -= u64::from(queue.is_standing);
                self.in_use.remove(&key);
            }
            (Step::Sample, _) if skipped.is_none() => {
                queue.step = Step::FindNode;
                self.waiting.insert((queue.due, key.0));
            }
            (Step::Sample, _) | (Step::FindNode | Step::Read { .. }, Answer::Ok(_)) => {
                queue.step = Step::Read { from: job.permit.lane.node };
                // The sooner a dequeue follows an answer, the less likely it is that a fault comes between them.
                self.ready.push_front(key);
            }
            (Step::Read { .. }, Answer::Failed | Answer::Unknown) => {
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
            Step::Fill { .. } | Step::FindNode | Step::Sample => {
                (Intent::Enqueue, lanes.any(key, Intent::Enqueue, now))
            }
            Step::Read { from } => (Intent::Dequeue, lanes.only(from, key, Intent::Dequeue, now)),
        };
        let Some(permit) = permit else {
            if intent == Intent::Dequeue {
                *step = Step::FindNode;
            }
            self.ready.push_back(key);
            return None;
        };
        Some(job(key, intent, permit))
    }

    fn sample_one(&mut self) -> Option<()> {
        let &(_, key) = self.waiting.iter().nth_back(self.rng.random_range(0..=self.standing as usize))?;
        let leader = self.in_use.get(&Key(key)).filter(|queue| queue.is_standing)?.sampled?;
        self.to_sample.push_back((Key(key), leader));
        Some(())
    }

    /// A leader whose lane is not healthy is passed over, since that lane's recovery reports it again.
    fn next_sample(&mut self, lanes: &mut Lanes, now: Instant) -> Option<Job> {
        while let Some((key, leader)) = self.to_sample.pop_front() {
            if let Some(queue) =
                self.in_use.get_mut(&key).filter(|queue| self.waiting.contains(&(queue.due, key.0)))
                && let Some(permit) = lanes.healthy_at(leader, key, Intent::Dequeue, now)
            {
                self.waiting.remove(&(queue.due, key.0));
                (queue.step, queue.sampled) = (Step::Sample, Some(leader));
                return Some(job(key, Intent::Dequeue, permit));
            }
        }
        None
    }

    fn take_from_pool(&mut self, elapsed: Duration, now: Instant) -> Option<()> {
        let active = self.in_use.len() - self.waiting.len() - self.kept_to_the_end.len();
        let key = (active < self.max_active).then(|| self.pool.take(elapsed, now))??;
        let may_stand =
            !self.kept_to_the_end.is_empty() && self.standing < MAX_STANDING.min(self.pool.size / 16);
        let is_standing = may_stand && self.rng.random_bool(STANDING_SHARE);
        let missing = match is_standing {
            true => (STANDING_LENGTHS.0 / self.rng.random::<f64>()).min(STANDING_LENGTHS.1) as u32,
            false => LENGTH << (self.rng.random::<u32>().trailing_zeros() / 2).min(MAX_DOUBLINGS),
        };
        self.standing += u64::from(is_standing);
        let (step, (sampled, elected, unknown_dequeue, owed, early_answers)) =
            (Step::Fill { missing }, Default::default());
        self.in_use.insert(
            key,
            Queue { step, is_standing, due: now, sampled, elected, unknown_dequeue, owed, early_answers },
        );
        self.ready.push_front(key);
        Some(())
    }

    fn wait(&mut self, key: Key, shard: usize, now: Instant) {
        let has_room = (self.kept_to_the_end.len() as u64) < (self.pool.size / 16).max(1);
        if has_room && self.kept_to_the_end.iter().all(|kept| kept.shard != shard) {
            self.kept_to_the_end.push(Kept { key, shard, refills: 0, refill_at: None });
        }
        if let Some(kept) = self.kept_to_the_end.iter_mut().find(|kept| kept.key == key) {
            kept.refill_at = (kept.refills < MAX_REFILLS).then(|| now + REFILL_WAIT * (kept.refills + 1));
        } else {
            let queue = self.in_use.get_mut(&key).expect("a queue that has just been filled is in use");
            let wait = SHORTEST_WAIT.div_f64(self.rng.random_range(1e-6..=1.0));
            queue.due = now + if queue.is_standing { STANDING_WAIT } else { wait };
            self.waiting.insert((queue.due, key.0));
        }
    }
}

fn job(key: Key, intent: Intent, permit: Permit) -> Job {
    Job { key, intent, permit, is_final: false, at_home: false, chases: false, can_wait: false }
}

#[cfg(test)]
mod tests;
