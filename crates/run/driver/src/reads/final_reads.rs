//! Reading each of a list of keys from each of its replicas, as fast as the store allows.
//!
//! A key's replicas are asked one after another, and only the last read is recorded as final. So a final read
//! in the record shows that all the others were answered, whichever driver or controller was lost meanwhile.
//!
//! Each node goes at its own pace. The one that owes the most answers gets the next workers, so a slow node is busy from the
//! start, and the others work beside it. They go in *bursts* of one node's reads of one shard, which share packets and the
//! store's rounds of consensus. Those cost far more than a read does.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use adapters::Key;
use history::{NodeId, OpId};
use plan::{Plan, Serves};
use record::Answer;
use rustc_hash::FxHashMap;
use tokio::time::Instant;

use super::window::Window;
use crate::availability::limit_clock::LimitClock;
use crate::engine::final_timeouts::shortest_final_timeout;
use crate::engine::job::{Intent, Job, Source};
use crate::engine::lanes::{Lanes, Permit};

/// How many retries that no node can take are passed over before the rest wait for the next turn.
const LOOK_AHEAD: usize = 64;
/// A burst takes up to one in so many of the driver's workers.
const BURST_DIVISOR: usize = 4;
/// A node that holds one in so many of them gets more only if no other can take one.
const SHARE_DIVISOR: usize = 2;

pub struct FinalReads {
    intent: Intent,
    /// The keys that wait for their next read, and have had none fail. No list is empty.
    waiting: BTreeMap<Stage, VecDeque<Key>>,
    /// The others. The store's limit runs from a read's first failure, so these get every other turn.
    retries: VecDeque<Reading>,
    is_retry_next: bool,
    in_flight: FxHashMap<Key, Reading>,
    burst: Option<Burst>,
    nodes: BTreeMap<NodeId, Node>,
    /// Nodes that are no longer asked.
    silent: BTreeSet<NodeId>,
    workers: usize,
    serves: Serves,
    timeout: Duration,
    limit_clock: Arc<LimitClock>,
}

/// How far a key has got. Those that are nearest to their final read come first.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
struct Stage {
    /// How many more replicas must answer. If `unasked` has fewer, the key gets no final read.
    needed: usize,
    shard: usize,
    /// The replicas still to ask, with any that has failed last.
    unasked: Vec<NodeId>,
}

struct Reading {
    key: Key,
    stage: Stage,
    has_failed: bool,
}

struct Burst {
    node: NodeId,
    stage: Stage,
    left: usize,
}

#[derive(Clone)]
struct Node {
    /// How many of its keys it has not answered for.
    owed: usize,
    window: Window,
    has_answered: bool,
    /// When it was first asked since the last answer that [counts](FinalReads::answered) for it.
    unanswered_since: Option<Instant>,
}

impl Node {
    fn has_room(&self) -> bool {
        self.window.in_flight() < self.owed && self.window.has_room()
    }

    fn settle(&mut self, took: Duration, answer: &Answer) {
        self.window.settle(took, answer);
        if let Answer::Ok(_) = answer {
            (self.owed, self.has_answered) = (self.owed - 1, true);
        }
    }
}

impl FinalReads {
    /// Goes on without the nodes that are `silent`, and without any that answers nothing for that
    /// `timeout`, since the others may still show a lost write.
    pub fn new(
        keys: Vec<u64>,
        silent: BTreeSet<NodeId>,
        timeout: Duration,
        limit_clock: Arc<LimitClock>,
        plan: &Plan,
        lanes: &Lanes,
    ) -> FinalReads {
        let (serves, mut by_shard) = (plan.serves(), BTreeMap::<usize, VecDeque<Key>>::new());
        keys.into_iter()
            .map(Key)
            .for_each(|key| by_shard.entry(lanes.shard_of(key)).or_default().push_back(key));
        let workers = plan.workload.workers.div_ceil(plan.role_counts().drivers) as usize;
        let window = Window::new(workers, shortest_final_timeout(plan));
        let unasked_node = Node { owed: 0, window, has_answered: false, unanswered_since: None };
        let (mut nodes, mut waiting) = (BTreeMap::<NodeId, Node>::new(), BTreeMap::new());
        for (shard, keys) in by_shard {
            let unasked = Vec::from_iter(BTreeSet::from_iter(lanes.replicas_of(shard).iter().copied()));
            unasked
                .iter()
                .for_each(|&node| nodes.entry(node).or_insert(unasked_node.clone()).owed += keys.len());
            let needed = if serves == Serves::All { unasked.len() } else { 1 };
            waiting.insert(Stage { needed, shard, unasked }, keys);
        }
        let mut reads = FinalReads {
            intent: Intent::read_of(plan.workload.model).expect("queues are drained instead"),
            waiting,
            retries: VecDeque::new(),
            is_retry_next: false,
            in_flight: FxHashMap::default(),
            burst: None,
            nodes,
            silent,
            workers,
            serves,
            timeout,
            limit_clock,
        };
        reads.leave_out_silent_nodes();
        reads
    }

    pub fn into_silent(self) -> BTreeSet<NodeId> {
        self.silent
    }

    fn leave_out_silent_nodes(&mut self) {
        let retries = std::mem::take(&mut self.retries);
        for (stage, keys) in std::mem::take(&mut self.waiting) {
            keys.into_iter()
                .for_each(|key| self.put_back(Reading { key, stage: stage.clone(), has_failed: false }));
        }
        retries.into_iter().for_each(|reading| self.put_back(reading));
    }

    /// Drops a key that needs no more reads, or has no replica left to ask.
    fn put_back(&mut self, mut reading: Reading) {
        reading.stage.unasked.retain(|node| !self.silent.contains(node));
        match reading {
            _ if reading.stage.needed == 0 || reading.stage.unasked.is_empty() => {}
            Reading { has_failed: true, .. } => self.retries.push_back(reading),
            Reading { key, stage, .. } => self.waiting.entry(stage).or_default().push_back(key),
        }
    }

    /// Records an answer. If only the leader serves, its answer counts for the other nodes too.
    fn answered(&mut self, node: NodeId) {
        match self.serves {
            Serves::All => self.node(node).unanswered_since = None,
            Serves::Leader => self.nodes.values_mut().for_each(|node| node.unanswered_since = None),
        }
    }

    fn node(&mut self, node: NodeId) -> &mut Node {
        self.nodes.get_mut(&node).expect("every replica is listed")
    }

    fn permit(&self, node: NodeId, key: Key, lanes: &mut Lanes, now: Instant) -> Option<Permit> {
        self.nodes[&node].has_room().then(|| lanes.unless_failing(node, key, self.intent, now))?
    }

    fn next_retry(&mut self, lanes: &mut Lanes, now: Instant) -> Option<(Reading, Permit)> {
        for _ in 0..self.retries.len().min(LOOK_AHEAD) {
            let reading = self.retries.pop_front()?;
            match reading.stage.unasked.iter().find_map(|&node| self.permit(node, reading.key, lanes, now)) {
                Some(permit) => return Some((reading, permit)),
                None => self.retries.push_back(reading),
            }
        }
        None
    }

    fn next_of_a_burst(&mut self, lanes: &mut Lanes, now: Instant) -> Option<(Reading, Permit)> {
        let continued = self.burst.take().filter(|burst| burst.left > 0).and_then(|burst| {
            let permit = self.permit(burst.node, self.waiting.get(&burst.stage)?[0], lanes, now)?;
            Some((burst, permit))
        });
        let (mut burst, permit) = continued.or_else(|| self.begin_burst(lanes, now))?;
        let (stage, keys) = (burst.stage.clone(), self.waiting.get_mut(&burst.stage)?);
        let key = keys.pop_front()?;
        if keys.is_empty() {
            self.waiting.remove(&stage);
        }
        burst.left -= 1;
        self.burst = Some(burst);
        Some((Reading { key, stage, has_failed: false }, permit))
    }

    fn begin_burst(&self, lanes: &mut Lanes, now: Instant) -> Option<(Burst, Permit)> {
        let (share, left) = (self.workers.div_ceil(SHARE_DIVISOR), self.workers.div_ceil(BURST_DIVISOR));
        let mut nodes = Vec::from_iter(self.nodes.iter().filter(|(_, node)| node.has_room()));
        nodes.sort_by_key(|(_, node)| (node.window.in_flight() >= share, Reverse(node.owed)));
        nodes.into_iter().find_map(|(&node, _)| {
            let mut stages = self.waiting.iter().filter(|(stage, _)| stage.unasked.contains(&node));
            stages.find_map(|(stage, keys)| {
                let permit = self.permit(node, keys[0], lanes, now)?;
                Some((Burst { node, stage: stage.clone(), left }, permit))
            })
        })
    }

    fn has_been_silent(&self, node: NodeId, now: Instant) -> bool {
        let Node { has_answered, unanswered_since, .. } = self.nodes[&node];
        // A node that answers now and then would hardly ever be silent for a slowed limit.
        unanswered_since.is_some_and(|since| match has_answered {
            true => now - since > self.timeout,
            false => self.limit_clock.has_run_out(self.timeout, since, now),
        })
    }
}

impl Source for FinalReads {
    fn next(&mut self, lanes: &mut Lanes, now: Instant) -> Option<Job> {
        self.is_retry_next = !self.is_retry_next;
        let (reading, permit) = match self.is_retry_next {
            true => self.next_retry(lanes, now).or_else(|| self.next_of_a_burst(lanes, now)),
            false => self.next_of_a_burst(lanes, now).or_else(|| self.next_retry(lanes, now)),
        }?;
        let node = self.node(permit.lane.node);
        node.unanswered_since.get_or_insert(now);
        node.window.send();
        let (key, intent, is_final) = (reading.key, self.intent, reading.stage.needed == 1);
        self.in_flight.insert(key, reading);
        Some(Job { key, intent, permit, is_final, at_home: false, chases: false, can_wait: false })
    }

    fn depth(&self, node: NodeId) -> usize {
        self.nodes[&node].window.in_flight()
    }

    fn settle(&mut self, job: &Job, _: OpId, answer: &Answer, now: Instant) {
        let node = job.permit.lane.node;
        let mut reading = self.in_flight.remove(&job.key).expect("a key has one read in flight");
        self.node(node).settle(now - job.permit.granted, answer);
        reading.stage.unasked.retain(|&other| other != node);
        if let Answer::Ok(_) = answer {
            reading.stage.needed -= 1;
            self.answered(node);
        } else {
            reading.stage.unasked.push(node);
            reading.has_failed = true;
            if self.has_been_silent(node, now) && self.silent.insert(node) {
                self.leave_out_silent_nodes();
            }
        }
        self.put_back(reading);
    }

    fn is_over(&self, _: Instant) -> bool {
        self.waiting.is_empty() && self.retries.is_empty() && self.in_flight.is_empty()
    }
}
