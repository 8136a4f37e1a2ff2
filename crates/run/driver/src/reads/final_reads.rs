//! Reading each of a list of keys from each of its replicas, as fast as the store allows.
//!
//! A key's replicas are asked one after another, and only the last read is recorded as final. So a final read
//! in the record shows that all the others were answered, whichever driver or controller was lost meanwhile.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use adapters::Key;
use history::{NodeId, OpId};
use plan::{Plan, Serves};
use record::Answer;
use rustc_hash::FxHashMap;
use tokio::time::Instant;

use crate::availability::limit_clock::LimitClock;
use crate::backlog::Backlog;
use crate::engine::job::{Intent, Job, Source};
use crate::engine::lanes::Lanes;

/// How many keys that no node can take are passed over before the rest wait for the next turn.
const LOOK_AHEAD: usize = 64;
/// However overloaded a node is, it may have so many reads in flight.
const MIN_WINDOW: f64 = 2.0;
/// What each answer adds to the window. It is quicker than TCP's, so that a store which ignores a few requests is not slowed.
const WINDOW_GROWTH: f64 = 0.25;

pub struct FinalReads {
    intent: Intent,
    waiting: Backlog<Reading>,
    in_flight: FxHashMap<Key, Reading>,
    /// Nodes that are no longer asked.
    silent: BTreeSet<NodeId>,
    /// When each node was first asked since the last answer that [counts](Self::answered) for it.
    unanswered_since: FxHashMap<NodeId, Instant>,
    windows: FxHashMap<NodeId, Window>,
    serves: Serves,
    timeout: Duration,
    limit_clock: Arc<LimitClock>,
}

/// Limits the reads in flight at one node, as TCP's congestion window does. A node goes on serving the reads that have
/// timed out, so an overloaded one would otherwise never answer another in time.
#[derive(Default)]
struct Window {
    in_flight: u32,
    /// `None` until a read has had no answer.
    size: Option<f64>,
    has_answered: bool,
}

impl Window {
    fn has_room(&self) -> bool {
        self.size.is_none_or(|size| f64::from(self.in_flight) < size)
    }

    fn settle(&mut self, answer: &Answer) {
        self.size = match answer {
            Answer::Ok(_) => self.size.map(|size| size + WINDOW_GROWTH),
            Answer::Unknown => Some(MIN_WINDOW.max(self.size.unwrap_or(self.in_flight.into()) / 2.0)),
            Answer::Failed => self.size,
        };
        self.in_flight -= 1;
        self.has_answered |= matches!(answer, Answer::Ok(_));
    }
}

/// One key that still has replicas to ask.
struct Reading {
    key: Key,
    /// The replicas still to ask, in order.
    unasked: VecDeque<NodeId>,
    /// How many more must answer. If `unasked` has fewer, the key gets no final read.
    needed: usize,
    has_failed: bool,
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
        let serves = plan.serves();
        let reading = |(index, key): (usize, Key)| {
            let mut unasked: VecDeque<NodeId> = lanes.nodes_of(key).iter().copied().collect();
            unasked.rotate_left(index % unasked.len());
            let needed = if serves == Serves::All { unasked.len() } else { 1 };
            Reading { key, unasked, needed, has_failed: false }
        };
        FinalReads {
            intent: Intent::read_of(plan.workload.model).expect("queues are drained instead"),
            waiting: lanes.by_shard(keys.into_iter().map(Key)).into_iter().enumerate().map(reading).collect(),
            in_flight: FxHashMap::default(),
            silent,
            unanswered_since: FxHashMap::default(),
            windows: FxHashMap::default(),
            serves,
            timeout,
            limit_clock,
        }
    }

    pub fn into_silent(self) -> BTreeSet<NodeId> {
        self.silent
    }

    fn put_back(&mut self, reading: Reading) {
        let is_retry = reading.has_failed;
        self.waiting.push(reading, is_retry);
    }

    /// Records an answer. If only the leader serves, its answer counts for the other nodes too.
    fn answered(&mut self, node: NodeId) {
        match self.serves {
            Serves::All => drop(self.unanswered_since.remove(&node)),
            Serves::Leader => self.unanswered_since.clear(),
        }
    }
}

impl Source for FinalReads {
    fn next(&mut self, lanes: &mut Lanes, now: Instant) -> Option<Job> {
        let mut passed_over = 0;
        while passed_over < self.waiting.len().min(LOOK_AHEAD) {
            let mut reading = self.waiting.pop()?;
            reading.unasked.retain(|node| !self.silent.contains(node));
            let (key, intent) = (reading.key, self.intent);
            let mut with_room =
                reading.unasked.iter().filter(|node| self.windows.get(node).is_none_or(Window::has_room));
            if let Some(permit) = with_room.find_map(|&node| lanes.only(node, key, intent, now)) {
                let is_final = reading.needed == 1;
                self.unanswered_since.entry(permit.lane.node).or_insert(now);
                self.windows.entry(permit.lane.node).or_default().in_flight += 1;
                self.in_flight.insert(key, reading);
                return Some(Job {
                    key,
                    intent,
                    permit,
                    is_final,
                    at_home: false,
                    chases: false,
                    can_wait: false,
                });
            }
            if !reading.unasked.is_empty() {
                self.put_back(reading);
                passed_over += 1;
            }
        }
        None
    }

    fn settle(&mut self, job: &Job, _: OpId, answer: &Answer, now: Instant) {
        let node = job.permit.lane.node;
        let mut reading = self.in_flight.remove(&job.key).expect("a key has one read in flight");
        self.windows.entry(node).or_default().settle(answer);
        reading.unasked.retain(|&other| other != node);
        if let Answer::Ok(_) = answer {
            reading.needed -= 1;
            self.answered(node);
        } else {
            reading.unasked.push_back(node);
            reading.has_failed = true;
            // A node that answers now and then would hardly ever be silent for a slowed limit.
            let has_run_out = |&since: &Instant| match self.windows[&node].has_answered {
                true => now - since > self.timeout,
                false => self.limit_clock.has_run_out(self.timeout, since, now),
            };
            if self.unanswered_since.get(&node).is_some_and(has_run_out) {
                self.silent.insert(node);
            }
        }
        if reading.needed > 0 {
            self.put_back(reading);
        }
    }

    fn is_over(&self, _: Instant) -> bool {
        self.waiting.is_empty() && self.in_flight.is_empty()
    }
}
