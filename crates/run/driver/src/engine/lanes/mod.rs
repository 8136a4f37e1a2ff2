//! Routes requests to nodes, and limits how many workers an unresponsive node may occupy.
//!
//! Two needs conflict. A frozen node would occupy every worker within a fraction of a second, so requests
//! must avoid it. Yet a stale read is served by just such a node, to a request that was sent after the others
//! had moved on, so requests must keep reaching it.
//!
//! So each *lane* has a circuit breaker. A lane is one node's reads, or its writes, of one shard, because a
//! partitioned node may hang on writes while it answers reads, and a node may be leaderless in only one
//! shard. A lane that stops answering gets only *probes*: ordinary operations, spread evenly in time, that
//! occupy at most half the workers and are a small share of a heavy load. One answer makes the lane healthy again.
//!
//! The requests that a node is sent before its silence counts can be many, if the driver has a backlog. So there is
//! also a limit on all of a node's requests, which applies while other nodes are answering.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use adapters::{Adapter, Key, Shard};
use history::NodeId;
use parking_lot::Mutex;
use plan::Workload;
use rand::Rng;
use rand::rngs::SmallRng;
use rustc_hash::FxHashMap;
use tokio::time::Instant;

use crate::bounded::push_within;
use crate::engine::job::Intent;

/// A lane is suspect once it has been silent for the timeout divided by this.
const SUSPECT_DIVISOR: u32 = 20;
/// With a short timeout, a healthy node is often silent for that long. So a lane also gets so many times the usual wait for
/// an answer, up to a third of the timeout and to [`MAX_ALLOWANCE`].
const USUAL_WAITS: u32 = 5;
const MAX_ALLOWANCE: Duration = Duration::from_millis(50);
/// The usual wait is a moving average over about so many answers.
const AVERAGED_ANSWERS: f64 = 1000.0;
/// The interval between probes of a lane that fails at once, and so occupies no worker.
const RETRY: Duration = Duration::from_millis(25);
/// The same interval for reads. A node that has just started, or just been elected, may be stale for only a
/// few milliseconds.
const READ_RETRY: Duration = Duration::from_millis(4);
/// A lane may have one such read in flight for every this many workers, since each waits for a commit of the
/// record.
const WORKERS_A_QUICK_READ: u32 = 25;
/// The probes of silent lanes take this share of a driver's rate. The requests that a lane holds when it falls silent add
/// about one in a hundred.
const PROBE_SHARE: f64 = 0.04;
/// However small that share is, they may occupy so many workers.
const MIN_SILENT_PROBES: u32 = 32;
/// While other nodes answer, a node must leave them one in this many workers.
const RESERVE_DIVISOR: u32 = 8;
/// The most keys that are sorted [by shard](Lanes::by_shard) together. With 2,048 the final reads were slower. With a whole
/// night's queues, a long one in the last shard would not be begun until the end.
const KEYS_SORTED_AT_ONCE: usize = 20_000;
/// Only the load takes the changes, so in other phases the oldest are dropped.
const MAX_CHANGES: usize = 256;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct LaneId {
    pub node: NodeId,
    pub observes: bool,
    pub shard: usize,
}

/// Permission to send one request down a lane. It must be returned to [`Lanes::release`].
#[derive(Clone, Copy, Debug)]
pub struct Permit {
    pub lane: LaneId,
    pub granted: Instant,
    pub is_probe: bool,
}

/// A change in a lane's health, which is how a driver observes faults.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Change {
    /// A lane of this node has answered nothing that was sent since this time.
    Disrupted(NodeId, Instant),
    /// One of this replica's lanes answers again, or it is new, or it has become its shard's leader.
    Recovered(Replica),
    /// The node is no longer a replica of the shard.
    Left { node: NodeId, shard: usize },
}

/// One node's copy of one shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Replica {
    pub node: NodeId,
    pub shard: usize,
    /// Whether this node leads the shard, according to the latest survey.
    pub leads: bool,
}

pub struct Lanes {
    adapter: Arc<dyn Adapter>,
    shards: Vec<Shard>,
    /// The nodes of all the shards, in order.
    members: Vec<NodeId>,
    /// The nodes that an incident has left out of the final reads. The next survey takes them out of their shards.
    pub lost: Arc<Mutex<BTreeSet<NodeId>>>,
    lanes: FxHashMap<LaneId, Lane>,
    rng: SmallRng,
    leader_share: f64,
    timeout: Duration,
    usual_wait_s: f64,
    max_silence: Duration,
    probes: u32,
    max_probes: u32,
    /// How many of those the silent lanes have together.
    silent_probes: u32,
    /// The interval between probes of one lane, chosen so that the silent lanes use up `silent_probes`.
    probe_gap: Duration,
    quick_reads: u32,
    in_flight_by_node: FxHashMap<NodeId, u32>,
    max_per_node: u32,
    last_to_answer: Option<NodeId>,
    changes: VecDeque<Change>,
    /// The first lane that has refused a permit since this was [taken](Self::take_refusal).
    refusal: Option<LaneId>,
    /// How many requests a lane gets in its first silence, before its probes are spread out.
    pub min_held_requests: u32,
}

struct Lane {
    /// When the permits that are still out were granted, the oldest first.
    in_flight: VecDeque<Instant>,
    /// How many of those are [queued](Lanes::queue) in the driver.
    queued: usize,
    /// When a queued request last left while the node owed this lane no answer.
    owes_since: Instant,
    /// When the last permit was granted or, for a probe, when it was due.
    last_granted: Instant,
    /// When the lane last answered, or was sent a request after being idle.
    last_healthy: Instant,
    failing: bool,
    /// Whether the lane's last failure came at once, and not by a timeout.
    refuses: bool,
    /// Whether the lane's last change was a disruption.
    is_disrupted: bool,
    /// Whether its next probe need not wait for its turn.
    is_hurried: bool,
}

impl Lane {
    fn new(now: Instant) -> Lane {
        Lane {
            in_flight: VecDeque::new(),
            queued: 0,
            owes_since: now,
            last_granted: now,
            last_healthy: now,
            failing: false,
            refuses: false,
            is_disrupted: false,
            is_hurried: false,
        }
    }

    fn is_suspect(&self, now: Instant, max_silence: Duration) -> bool {
        self.failing || self.is_silent(now, max_silence)
    }

    fn is_silent(&self, now: Instant, max_silence: Duration) -> bool {
        // A failing lane is in no doubt, and its queued probes count against their share.
        let (unsent, since) = match self.failing {
            true => (0, self.last_healthy),
            false => (self.queued, self.last_healthy.max(self.owes_since)),
        };
        self.in_flight.len() > unsent && now - since > max_silence
    }
}

impl Lanes {
    pub fn new(
        adapter: Arc<dyn Adapter>,
        whole: Shard,
        workload: &Workload,
        workers: u32,
        rng: SmallRng,
    ) -> Self {
        Lanes {
            adapter,
            members: whole.nodes.clone(),
            lost: Arc::default(),
            shards: vec![whole],
            lanes: FxHashMap::default(),
            rng,
            leader_share: workload.leader_share,
            timeout: workload.timeout,
            usual_wait_s: 0.0,
            max_silence: workload.timeout / SUSPECT_DIVISOR,
            probes: 0,
            max_probes: workers.div_ceil(2),
            silent_probes: workers.div_ceil(2),
            probe_gap: RETRY,
            quick_reads: workers.div_ceil(WORKERS_A_QUICK_READ).min(4),
            in_flight_by_node: FxHashMap::default(),
            max_per_node: workers - workers / RESERVE_DIVISOR,
            last_to_answer: None,
            changes: VecDeque::new(),
            refusal: None,
            min_held_requests: 0,
        }
    }

    /// For a driver that is offered so many operations a second.
    pub fn limit_probes(&mut self, rate: f64) {
        let share = (PROBE_SHARE * rate * self.timeout.as_secs_f64()) as u32;
        self.silent_probes = share.max(MIN_SILENT_PROBES).min(self.max_probes);
    }

    /// `shards` is empty if the survey failed, as it may for want of those nodes.
    fn without_lost_nodes(&self, mut shards: Vec<Shard>) -> Vec<Shard> {
        let lost = self.lost.lock();
        if shards.is_empty() && !lost.is_empty() {
            shards.clone_from(&self.shards);
        }
        for shard in shards.iter_mut().filter(|shard| shard.nodes.iter().any(|node| !lost.contains(node))) {
            shard.nodes.retain(|node| !lost.contains(node));
            shard.leader.take_if(|leader| lost.contains(leader));
        }
        shards
    }

    /// Updates the shards from a survey, unless that would leave some key without a node.
    pub fn learn(&mut self, shards: Vec<Shard>) {
        let shards = self.without_lost_nodes(shards);
        if !shards.is_empty() && shards.iter().all(|shard| !shard.nodes.is_empty()) {
            for (shard, (old, new)) in self.shards.iter().zip(&shards).enumerate() {
                if self.shards.len() == shards.len() {
                    let left = old.nodes.iter().filter(|node| !new.nodes.contains(node));
                    let joined = new.nodes.iter().filter(|node| !old.nodes.contains(node));
                    let joined = joined.map(|&node| Change::Recovered(Replica { node, shard, leads: false }));
                    for change in left.map(|&node| Change::Left { node, shard }).chain(joined) {
                        push_within(&mut self.changes, change, MAX_CHANGES);
                    }
                }
                if let Some(node) = new.leader.filter(|_| new.leader != old.leader) {
                    hurry(&mut self.lanes, shard);
                    push_within(
                        &mut self.changes,
                        Change::Recovered(Replica { node, shard, leads: true }),
                        MAX_CHANGES,
                    );
                }
            }
            let members: BTreeSet<_> = shards.iter().flat_map(|shard| &shard.nodes).copied().collect();
            (self.shards, self.members) = (shards, members.into_iter().collect());
        }
    }

    /// Notes the lanes that have become suspect, and shares the probes out among those that are silent.
    pub fn review(&mut self, now: Instant) {
        let allowance = (USUAL_WAITS * Duration::from_secs_f64(self.usual_wait_s)).min(MAX_ALLOWANCE);
        self.max_silence = allowance.clamp(self.timeout / SUSPECT_DIVISOR, self.timeout / 3);
        let mut silent = 0;
        for (id, lane) in self.lanes.iter_mut().filter(|(_, lane)| lane.is_suspect(now, self.max_silence)) {
            silent += u32::from(lane.is_silent(now, self.max_silence));
            if is_replica(&self.shards, *id) && !std::mem::replace(&mut lane.is_disrupted, true) {
                push_within(&mut self.changes, Change::Disrupted(id.node, lane.last_healthy), MAX_CHANGES);
            }
        }
        self.probe_gap = self.timeout * silent.max(1) / self.silent_probes;
    }

    pub fn take_change(&mut self) -> Option<Change> {
        self.changes.pop_front()
    }

    /// Whether the permit's node is not answering reads, or not answering writes, of that shard.
    pub fn is_in_doubt(&self, permit: Permit) -> bool {
        permit.is_probe
            || self
                .lanes
                .get(&LaneId { observes: false, ..permit.lane })
                .is_some_and(|lane| lane.is_disrupted)
    }

    /// How long a lane may be silent before it is suspect.
    pub fn max_silence(&self) -> Duration {
        self.max_silence
    }

    pub fn shard_count(&self) -> usize {
        self.shards.len()
    }

    pub fn members(&self) -> &[NodeId] {
        &self.members
    }

    /// Empty if the store has no such `shard`.
    pub fn replicas_of(&self, shard: usize) -> &[NodeId] {
        self.shards.get(shard).map_or(&[], |shard| &shard.nodes)
    }

    pub fn nodes_of(&self, key: Key) -> &[NodeId] {
        &self.shards[self.shard_of(key)].nodes
    }

    pub fn leader_of(&self, key: Key) -> Option<NodeId> {
        self.shards[self.shard_of(key)].leader
    }

    /// The key's leader or, if the adapter names none, the node that last answered a read of its shard.
    pub fn server_of(&self, key: Key) -> Option<NodeId> {
        let shard = self.shard_of(key);
        let answered_at = |&node: &NodeId| {
            let lane = self.lanes.get(&LaneId { node, observes: true, shard })?;
            (!lane.failing).then_some((lane.last_healthy, node))
        };
        self.leader_of(key).or_else(|| Some(self.nodes_of(key).iter().filter_map(answered_at).max()?.1))
    }

    /// The key's leader, for `leader_share` of the draws.
    pub fn draw_leader(&mut self, key: Key) -> Option<NodeId> {
        self.leader_of(key).filter(|_| self.rng.random_bool(self.leader_share))
    }

    /// A permit for any node that serves the key and can take the request.
    pub fn any(&mut self, key: Key, intent: Intent, now: Instant) -> Option<Permit> {
        let shard = self.shard_of(key);
        if let Some(leader) = self.draw_leader(key)
            && let Some(permit) = self.only(leader, key, intent, now)
        {
            return Some(permit);
        }
        let first = self.rng.random_range(0..self.shards[shard].nodes.len());
        self.in_turn(shard, first, intent, now, |_| true)
    }

    /// As [`any`](Self::any), for a request that must not take the place of a probe.
    pub fn healthy(&mut self, key: Key, intent: Intent, now: Instant) -> Option<Permit> {
        let (shard, max_silence) = (self.shard_of(key), self.max_silence);
        let first = self.rng.random_range(0..self.shards[shard].nodes.len());
        self.in_turn(shard, first, intent, now, |lane| !lane.is_suspect(now, max_silence))
    }

    /// As [`healthy`](Self::healthy), to `node` if it is one of those that serve the key.
    pub fn healthy_at(&mut self, node: NodeId, key: Key, intent: Intent, now: Instant) -> Option<Permit> {
        let id = LaneId { node, observes: intent.observes(), shard: self.shard_of(key) };
        (self.is_replica(id) && self.is_healthy(node, key, intent, now)).then(|| self.grant(id, now))?
    }

    pub fn is_healthy(&self, node: NodeId, key: Key, intent: Intent, now: Instant) -> bool {
        let id = LaneId { node, observes: intent.observes(), shard: self.shard_of(key) };
        !self.lanes.get(&id).is_some_and(|lane| lane.is_suspect(now, self.max_silence))
    }

    /// Whether the lane's node holds its shard.
    pub fn is_replica(&self, lane: LaneId) -> bool {
        is_replica(&self.shards, lane)
    }

    /// Tries each of a shard's lanes that `suits`, from the node at `first`.
    fn in_turn(
        &mut self,
        shard: usize,
        first: usize,
        intent: Intent,
        now: Instant,
        suits: impl Fn(&Lane) -> bool,
    ) -> Option<Permit> {
        let nodes = self.shards[shard].nodes.len();
        (first..first + nodes).find_map(|index| {
            let id =
                LaneId { node: self.shards[shard].nodes[index % nodes], observes: intent.observes(), shard };
            if self.lanes.get(&id).is_none_or(&suits) { self.grant(id, now) } else { None }
        })
    }

    /// A permit for this node only, if it can take the request.
    pub fn only(&mut self, node: NodeId, key: Key, intent: Intent, now: Instant) -> Option<Permit> {
        self.grant(LaneId { node, observes: intent.observes(), shard: self.shard_of(key) }, now)
    }

    /// As [`only`](Self::only), for a source that limits each node's requests itself. A lane that is only slow gets them all.
    pub fn unless_failing(&mut self, node: NodeId, key: Key, intent: Intent, now: Instant) -> Option<Permit> {
        let id = LaneId { node, observes: intent.observes(), shard: self.shard_of(key) };
        match self.lanes.get(&id).is_some_and(|lane| !lane.failing && lane.is_silent(now, self.max_silence)) {
            true => (!self.is_full(node)).then(|| self.regardless(Some(node), key, intent, now)),
            false => self.grant(id, now),
        }
    }

    /// A permit whatever the lanes' health, while the load is paused. Unless a `node` is given, the nodes take turns,
    /// and one that hangs is passed over.
    pub fn regardless(&mut self, node: Option<NodeId>, key: Key, intent: Intent, now: Instant) -> Permit {
        let (shard, observes) = (self.shard_of(key), intent.observes());
        let load = |&node: &NodeId| {
            let lane = self.lanes.get(&LaneId { node, observes, shard });
            lane.map(|lane| (lane.in_flight.len(), lane.last_granted))
        };
        let idlest = || self.shards[shard].nodes.iter().copied().min_by_key(load);
        let id = LaneId { node: node.or_else(idlest).expect("every shard has a node"), observes, shard };
        let lane = self.lanes.entry(id).or_insert_with(|| Lane::new(now));
        lane.last_granted = now;
        lane.in_flight.push_back(now);
        *self.in_flight_by_node.entry(id.node).or_default() += 1;
        Permit { lane: id, granted: now, is_probe: false }
    }

    /// How many permits are out.
    pub fn in_flight(&self) -> usize {
        self.in_flight_by_node.values().sum::<u32>() as usize
    }

    /// The permit's request waits for the record or for a worker until it [departs](Self::depart). That time is no silence of
    /// the node's, or each slow commit would look like a fault, and bring probes and rereads.
    pub fn queue(&mut self, permit: Permit) {
        self.lanes.get_mut(&permit.lane).expect("a lane that granted a permit is kept").queued += 1;
    }

    pub fn depart(&mut self, permit: Permit, now: Instant) {
        let lane = self.lanes.get_mut(&permit.lane).expect("a lane that granted a permit is kept");
        if lane.in_flight.len() == lane.queued {
            lane.owes_since = now;
        }
        lane.queued -= 1;
    }

    /// Takes back a permit whose request will be sent later, if it can be [renewed](Self::renew) then.
    pub fn put_off(&mut self, permit: Permit) {
        self.probes -= u32::from(permit.is_probe);
        let lane = self.lanes.get_mut(&permit.lane).expect("a lane that granted a permit is kept");
        let index = lane.in_flight.iter().position(|&granted| granted == permit.granted);
        lane.in_flight.remove(index.expect("a permit is returned once"));
        *self.in_flight_by_node.entry(permit.lane.node).or_default() -= 1;
    }

    /// A new permit for the same lane, unless its node has fallen silent or holds too many workers.
    pub fn renew(&mut self, Permit { lane: id, .. }: Permit, now: Instant) -> Option<Permit> {
        let is_full = self.is_full(id.node);
        let lane = self.lanes.get_mut(&id).expect("a lane that granted a permit is kept");
        if !lane.in_flight.is_empty() && (is_full || lane.is_silent(now, self.max_silence)) {
            return None;
        }
        if lane.in_flight.is_empty() && !lane.failing {
            lane.last_healthy = now;
        }
        lane.in_flight.push_back(now);
        *self.in_flight_by_node.entry(id.node).or_default() += 1;
        Some(Permit { lane: id, granted: now, is_probe: false })
    }

    fn is_full(&self, node: NodeId) -> bool {
        self.in_flight_by_node.get(&node).is_some_and(|&in_flight| in_flight >= self.max_per_node)
            && self.last_to_answer.is_some_and(|last| last != node)
    }

    /// Returns whether this request and the one before it both failed at once.
    pub fn release(&mut self, permit: Permit, answered: bool, now: Instant) -> bool {
        self.put_off(permit);
        let lane = self.lanes.get_mut(&permit.lane).expect("a lane that granted a permit is kept");
        if answered {
            self.usual_wait_s +=
                ((now - permit.granted).as_secs_f64() - self.usual_wait_s) / AVERAGED_ANSWERS;
            self.last_to_answer = Some(permit.lane.node);
            let has_hung = lane.is_disrupted && !lane.refuses;
            (lane.failing, lane.refuses, lane.last_healthy) = (false, false, now);
            if std::mem::take(&mut lane.is_disrupted) {
                let LaneId { node, shard, .. } = permit.lane;
                let leads = self.shards.get(shard).is_some_and(|shard| shard.leader == Some(node));
                push_within(
                    &mut self.changes,
                    Change::Recovered(Replica { node, shard, leads }),
                    MAX_CHANGES,
                );
            }
            if has_hung {
                hurry(&mut self.lanes, permit.lane.shard);
            }
        } else if permit.granted >= lane.last_healthy {
            // Otherwise the lane has answered since, and this failure is out of date.
            let had_refused = lane.refuses;
            (lane.failing, lane.refuses) = (true, now - permit.granted < self.timeout / SUSPECT_DIVISOR);
            return had_refused && lane.refuses;
        }
        false
    }

    pub fn shard_of(&self, key: Key) -> usize {
        self.adapter.shard_of(key, self.shards.len())
    }

    /// The keys of one shard after another's. Requests in that order share packets and the store's rounds of consensus, which
    /// cost far more than a request does. Each driver has other keys, and so is likely to begin at another shard.
    pub fn by_shard(&self, keys: impl Iterator<Item = Key>) -> Vec<Key> {
        let (mut keys, shards) = (Vec::from_iter(keys), self.shards.len());
        let first = keys.first().map_or(0, |&key| self.shard_of(key));
        for batch in keys.chunks_mut(KEYS_SORTED_AT_ONCE) {
            batch.sort_by_cached_key(|&key| (self.shard_of(key) + shards - first) % shards);
        }
        keys
    }

    /// Call it before and after asking for a permit, to learn whether the first choice was refused.
    pub fn take_refusal(&mut self) -> Option<LaneId> {
        self.refusal.take()
    }

    fn grant(&mut self, id: LaneId, now: Instant) -> Option<Permit> {
        let permit = self.try_to_grant(id, now);
        if permit.is_none() {
            self.refusal.get_or_insert(id);
        }
        permit
    }

    fn try_to_grant(&mut self, id: LaneId, now: Instant) -> Option<Permit> {
        let is_full = self.is_full(id.node);
        let lane = self.lanes.entry(id).or_insert_with(|| Lane::new(now));
        let at_node = self.in_flight_by_node.entry(id.node).or_default();
        // An idle lane is exempt, so that writes which hang don't shut out the reads that the node would answer.
        if is_full && !lane.in_flight.is_empty() {
            return None;
        }
        let is_probe = lane.is_suspect(now, self.max_silence);
        if is_probe {
            let gap = match lane.in_flight.len() as u32 {
                _ if lane.is_hurried => Duration::ZERO,
                reads if id.observes && lane.refuses && reads < self.quick_reads => READ_RETRY,
                0 => RETRY,
                held if held < self.min_held_requests && !lane.failing => RETRY,
                _ => self.probe_gap,
            };
            if self.probes == self.max_probes || now - lane.last_granted < gap {
                return None;
            }
            self.probes += 1;
            // A probe waits for an operation to be drawn for its lane, and the next makes up that time.
            let lateness = now - lane.last_granted - gap;
            lane.last_granted = now - lateness.min(gap);
        } else {
            lane.last_granted = now;
            if lane.in_flight.is_empty() {
                lane.last_healthy = now;
            }
        }
        lane.is_hurried = false;
        lane.in_flight.push_back(now);
        *at_node += 1;
        Some(Permit { lane: id, granted: now, is_probe })
    }
}

/// During an election all of a shard's lanes may hang, and each gets only a few probes a second. At a sign that the
/// election is over, each gets one at once.
fn hurry(lanes: &mut FxHashMap<LaneId, Lane>, shard: usize) {
    for (_, lane) in lanes.iter_mut().filter(|(id, _)| id.shard == shard) {
        lane.is_hurried = lane.is_disrupted;
    }
}

fn is_replica(shards: &[Shard], lane: LaneId) -> bool {
    shards.get(lane.shard).is_some_and(|shard| shard.nodes.contains(&lane.node))
}

#[cfg(test)]
mod tests;
