//! A sweep asks each node of each queue until it answers that the queue is empty.
//!
//! A queue's sweep is *clean* if none of its dequeues delivered anything or had an unknown outcome. Where only the leader
//! serves, a question that one node does not answer goes to the next.
//!
//! Concurrent dequeues may take messages in any order. So a FIFO audit queue gets one at a time, and its nodes take turns.

use std::collections::VecDeque;
use std::ops::Range;

use adapters::Key;
use history::{NodeId, OpId, Reply, Value, count};
use plan::{Plan, Serves};
use record::Answer;
use rustc_hash::{FxHashMap, FxHashSet};
use tokio::time::Instant;

use super::windows::Windows;
use super::{Limit, NotDrained};
use crate::engine::job::{Intent, Job, Source};
use crate::engine::lanes::Lanes;
use crate::progress::Scoreboard;

/// A full queue gets more concurrent dequeues, up to this many pending.
const MAX_PENDING_DEQUEUES: usize = 64;
/// How many answers of "empty" one sweep needs of a queue that has given that answer while it held a message.
const EMPTY_ANSWERS: usize = 24;

/// What all the sweeps of one drain have seen.
pub struct Deliveries {
    counts: FxHashMap<i64, u32>,
    /// The fillers' values. Their delivery is not progress, since the drain sends them for as long as it
    /// waits.
    fillers: FxHashSet<i64>,
    /// The canaries and markers, the first of which are sent once every queue has answered "empty".
    probes: FxHashSet<i64>,
    /// The queues that have delivered a message of the load after answering "empty".
    answered_empty_early: FxHashSet<Key>,
    /// How many messages have been delivered that are neither probes nor fillers.
    of_the_load: u64,
    serves: Serves,
    is_fifo: bool,
    /// The queues that get one dequeue at a time.
    serial: Range<u64>,
    /// Where only the leader serves, the nodes whose last dequeue of a queue did not succeed.
    followers: FxHashSet<(Key, NodeId)>,
    last_progress: Instant,
    /// The number of dequeues with an unknown outcome, by queue.
    unknown: FxHashMap<Key, u64>,
    /// That number at each message's first delivery, unless it was 0.
    unknown_before: FxHashMap<i64, u64>,
}

impl Deliveries {
    pub fn new(plan: &Plan) -> Deliveries {
        let (counts, fillers, probes, answered_empty_early, unknown, unknown_before) = Default::default();
        let is_fifo = plan.workload.model.properties().needs_audit;
        Deliveries {
            counts,
            fillers,
            probes,
            answered_empty_early,
            of_the_load: 0,
            serves: plan.serves(),
            is_fifo,
            serial: if is_fifo { plan.audit_keys() } else { 0..0 },
            followers: FxHashSet::default(),
            last_progress: Instant::now(),
            unknown,
            unknown_before,
        }
    }

    pub fn count(&self, value: i64) -> u32 {
        self.counts.get(&value).copied().unwrap_or(0)
    }

    /// When a message was last delivered for the first time. A store that repeats itself makes no progress.
    pub fn last_progress(&self) -> Instant {
        self.last_progress
    }

    pub fn of_the_load(&self) -> u64 {
        self.of_the_load
    }

    pub fn had_unknown_dequeue(&self) -> bool {
        !self.unknown.is_empty()
    }

    pub fn distrust_empty_answers(&mut self, key: Key) {
        self.answered_empty_early.insert(key);
    }

    pub fn expect_filler(&mut self, value: i64) {
        self.fillers.insert(value);
    }

    /// No more of those fillers will be sent, and the next probes wait behind them, so their delivery is now progress.
    pub fn close_fillers(&mut self) {
        self.probes.extend(self.fillers.drain());
    }

    pub fn expect_probe(&mut self, value: i64) {
        self.probes.insert(value);
    }

    /// Whether no dequeue of its queue has had an unknown outcome since the first delivery of this value.
    pub fn follows_unknown_dequeues(&self, key: Key, value: i64) -> bool {
        self.unknown_before.get(&value) == self.unknown.get(&key)
    }

    /// Records a delivery, and returns whether it was progress.
    fn add(&mut self, key: Key, value: i64, now: Instant) -> bool {
        let count = self.counts.entry(value).or_default();
        *count += 1;
        if *count > 1 {
            return false;
        }
        self.unknown_before.extend(self.unknown.get(&key).map(|&unknown| (value, unknown)));
        let is_progress = !self.fillers.contains(&value);
        if is_progress {
            self.last_progress = now;
            if !self.probes.contains(&value) {
                self.of_the_load += 1;
                self.answered_empty_early.extend((!self.probes.is_empty()).then_some(key));
            }
        }
        is_progress
    }
}

pub struct Sweep<'a> {
    to_ask: &'a mut Windows,
    queues: FxHashMap<Key, Queue>,
    unclean: FxHashSet<Key>,
    deliveries: &'a mut Deliveries,
    /// When the sweep began, or last got one of the answers of "empty" that it needs.
    last_empty: Instant,
    limit: &'a Limit,
    /// Where to show what the drain is waiting for.
    display: (Scoreboard, String),
}

struct Queue {
    /// The nodes that hold the queue and are not down.
    nodes: Vec<NodeId>,
    /// How many more answers of "empty" this sweep needs.
    unanswered: usize,
    /// If the queue gets one dequeue at a time, the nodes that wait for their turn.
    next_nodes: VecDeque<NodeId>,
    /// Whether a dequeue has failed in this sweep.
    has_failed: bool,
}

impl<'a> Sweep<'a> {
    pub fn new(
        keys: &[Key],
        lanes: &Lanes,
        down: &[NodeId],
        deliveries: &'a mut Deliveries,
        to_ask: &'a mut Windows,
        limit: &'a Limit,
        display: (Scoreboard, String),
    ) -> Result<Sweep<'a>, NotDrained> {
        let mut queues = FxHashMap::default();
        to_ask.clear();
        for key in lanes.by_shard(keys.iter().copied()) {
            let nodes: Vec<_> =
                lanes.nodes_of(key).iter().copied().filter(|node| !down.contains(node)).collect();
            let Some(&first) = nodes.first() else {
                return Err(NotDrained(format!("every node that holds {key} is down")));
            };
            let mut serving = nodes.clone();
            serving.retain(|&node| !deliveries.followers.contains(&(key, node)));
            serving.extend(serving.is_empty().then_some(first));
            let least = if deliveries.answered_empty_early.contains(&key) { EMPTY_ANSWERS } else { 0 };
            let unanswered = serving.len().max(least);
            let mut next_nodes: VecDeque<_> = serving.into_iter().cycle().take(unanswered).collect();
            // A follower that does not serve is asked only after an answer of "empty", since its unknown answer would
            // excuse a loss.
            let server =
                lanes.server_of(key).filter(|_| deliveries.is_fifo && deliveries.serves == Serves::Leader);
            let at_once = if server.is_none() && !deliveries.serial.contains(&key.0) {
                unanswered
            } else {
                // The first node delivers every message, so each node is the first for some queues.
                let first = next_nodes.iter().position(|&node| Some(node) == server);
                next_nodes.rotate_left(first.unwrap_or(key.0 as usize % unanswered));
                1
            };
            next_nodes.drain(..at_once).for_each(|node| to_ask.push(key, node, false));
            queues.insert(key, Queue { nodes, unanswered, next_nodes, has_failed: false });
        }
        let (unclean, last_empty) = (FxHashSet::default(), Instant::now());
        Ok(Sweep { to_ask, queues, unclean, deliveries, last_empty, limit, display })
    }

    /// The queues whose sweep was not clean. Fails if the sweep gave up.
    pub fn into_unclean(self) -> Result<Vec<Key>, NotDrained> {
        let Some((key, node)) = self.to_ask.unsent() else { return Ok(Vec::from_iter(self.unclean)) };
        let failed = match self.deliveries.serves {
            Serves::All => format!("{node} did not answer"),
            Serves::Leader => "no node answered".to_owned(),
        };
        Err(NotDrained(format!("{failed} that {key} is empty within {:?}", self.limit.length)))
    }
}

impl Source for Sweep<'_> {
    fn next(&mut self, lanes: &mut Lanes, now: Instant) -> Option<Job> {
        let (key, permit) = self.to_ask.send(|key, node| {
            let permit = lanes.unless_failing(node, key, Intent::Dequeue, now);
            permit
                .map(|permit| (key, permit))
                .ok_or_else(|| self.queues[&key].has_failed || self.unclean.contains(&key))
        })?;
        Some(Job {
            key,
            intent: Intent::Dequeue,
            permit,
            is_final: true,
            at_home: false,
            chases: false,
            can_wait: false,
        })
    }

    fn depth(&self, node: NodeId) -> usize {
        self.to_ask.depth(node)
    }

    fn settle(&mut self, job: &Job, _: OpId, answer: &Answer, now: Instant) {
        let (key, mut node) = (job.key, job.permit.lane.node);
        self.to_ask.settle(node, now - job.permit.granted, answer);
        let queue = self.queues.get_mut(&key).expect("a sweep asks only about its queues");
        queue.has_failed |= !matches!(answer, Answer::Ok(_));
        if let Answer::Ok(_) = answer {
            self.deliveries.followers.remove(&(key, node));
        } else if self.deliveries.serves == Serves::Leader {
            self.deliveries.followers.insert((key, node));
            let place = queue.nodes.iter().position(|&other| other == node).unwrap_or(0);
            node = queue.nodes[(place + 1) % queue.nodes.len()];
        }
        if *answer == Answer::Ok(Reply::Saw(None)) {
            queue.unanswered -= 1;
            self.last_empty = now;
            if let Some(next) = queue.next_nodes.pop_front() {
                self.to_ask.push(key, next, queue.has_failed);
            }
            return;
        }
        // The other nodes may still show a loss.
        if !matches!(answer, Answer::Ok(_))
            && let Some(next) = queue.next_nodes.pop_front()
        {
            queue.next_nodes.push_back(std::mem::replace(&mut node, next));
        }
        // An audit queue may need thousands of dequeues, one after another, so none may wait behind all the other queues.
        // Nor may a retry wait behind thousands of audit queues, since the store's limit runs from its failure.
        match !queue.has_failed && self.deliveries.serial.contains(&key.0) {
            true => self.to_ask.push_front(key, node),
            false => self.to_ask.push(key, node, queue.has_failed),
        }
        if *answer != Answer::Failed {
            self.unclean.insert(key);
        }
        if *answer == Answer::Unknown {
            *self.deliveries.unknown.entry(key).or_default() += 1;
        }
        if let Answer::Ok(Reply::Saw(Some(Value::Int(value)))) = answer
            && self.deliveries.add(key, *value, now)
            && !self.deliveries.serial.contains(&key.0)
        {
            // A queue that mostly answers "empty" would otherwise end each sweep after a message or two.
            let least = if self.deliveries.answered_empty_early.contains(&key) { EMPTY_ANSWERS } else { 0 };
            let has_room = self.to_ask.waiting() < MAX_PENDING_DEQUEUES;
            let more = least.saturating_sub(queue.unanswered).max(has_room.into());
            queue.unanswered += more;
            (0..more).for_each(|_| self.to_ask.push(key, node, queue.has_failed));
        }
    }

    fn tick(&mut self, _: &Lanes, _: Instant) {
        let (scoreboard, waiting) = &self.display;
        scoreboard.set_waiting(Some(match self.deliveries.of_the_load {
            0 => waiting.clone(),
            drained => format!("{waiting}; {} drained so far", count(drained, "message")),
        }));
    }

    fn is_over(&self, now: Instant) -> bool {
        self.to_ask.is_idle()
            || self.limit.has_run_out(self.deliveries.last_progress.max(self.last_empty), now)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_filler_is_progress_only_once_no_more_of_its_kind_can_follow() {
        let text = "store = { nodes = 1, port = 1, command = ['none'], adapter.kind = 'refstore' }
            workload.model = 'at-least-once-queue'";
        let plan = Plan::parse(text, "test.toml".as_ref(), &Default::default()).unwrap();
        let mut deliveries = Deliveries::new(&plan);
        (1..=2).for_each(|value| deliveries.expect_filler(value));
        assert!(!deliveries.add(Key(0), 1, Instant::now()));
        deliveries.close_fillers();
        assert!(deliveries.add(Key(0), 2, Instant::now()));
        assert_eq!(deliveries.of_the_load(), 0);
    }
}
