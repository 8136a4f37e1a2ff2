//! Rereads the keys that a fault put at risk, at the affected node, as soon as that node answers again.
//!
//! A store loses the last writes before a fault, and a node that restarts or catches up may corrupt keys of
//! any age. Either shows only while that replica is the one that answers, which may be for a few hundred
//! milliseconds. The driver has no link to the nemesis, and needs none: its own [lanes](crate::engine::lanes::Change)
//! see each fault sooner.
//!
//! - When a lane stops answering, the writes that were acknowledged around then become *at risk*.
//! - When one answers again, its node is asked for those. Then it gets a *sweep*: a sample of the keys that earlier
//!   faults put at risk, and of keys of all ages.
//! - A new leader's sweep comes first and is longer, since in many stores a follower only passes reads on. It also has
//!   every key that was written in the last seconds, since a restart or a snapshot may have skipped just one of those.
//!
//! These reads are sent ahead of the plan's rate, unless it limits the latency. They take the place of the operations that an unavailable store could
//! not be sent, or else of later ordinary reads. Under frequent faults they would take a third of a heavy load, so they have
//! a budget. Once that is spent, a leader's sweep ends with the last of the recent writes.

#[cfg(test)]
mod tests;

use std::collections::VecDeque;
use std::time::Duration;

use adapters::Key;
use history::NodeId;
use rand::Rng;
use rand::rngs::SmallRng;
use rustc_hash::{FxHashMap, FxHashSet};
use tokio::time::Instant;

use crate::bounded::push_within;
use crate::engine::lanes::Replica;
use crate::generate::write_history::{WriteHistory, by_age};

/// How many writes are at risk on either side of a lane's last answer, since the fault came soon after that.
const AT_RISK_EITHER_SIDE: usize = 16;
/// How many of the newest keys at risk every node that recovers is asked for.
const AT_EVERY_NODE: usize = 8;
/// How many writes with no acknowledgement are at risk after a disruption. One may appear and vanish again.
const UNACKNOWLEDGED: usize = 4;
const MAX_AT_RISK: usize = 1024;
/// A sweep draws keys until one belongs to its shard, up to this many times.
const MAX_DRAWS_A_READ: usize = 16;
/// A node's lanes recover together, and one set of reads serves for all that do so within this time.
const TOGETHER: Duration = Duration::from_millis(30);
const ONE_ELECTION: Duration = Duration::from_millis(250);
/// The reads may be this far ahead of the driver's rate, within these numbers. Those of leaders may be half as far again.
const MAX_LEAD: (Duration, usize, usize) = (Duration::from_millis(500), 128, 2048);

/// Each second adds this share of the driver's rate to the budget, and at least so many reads.
const BUDGET_A_SECOND: (f64, f64) = (0.125, 1000.0);
/// So many reads may be saved up, or owed.
const MAX_BUDGET: f64 = 8192.0;

/// How far back a leader's sweep has every write.
const RECENT: Duration = Duration::from_secs(3);

/// A read that is due.
#[derive(Clone, Copy)]
pub struct Reread {
    pub key: Key,
    pub node: NodeId,
    /// If set, the read is wanted only if the key is of this shard.
    pub shard: Option<usize>,
}

struct Sweep {
    replica: Replica,
    /// How many keys are still to be drawn.
    left: usize,
    /// The keys at risk that a leader has yet to be asked for, and then those of the recent writes. The next is last.
    at_risk: Vec<Key>,
    recent: Option<Vec<Key>>,
}

/// A token bucket of reads.
struct Budget {
    reads: f64,
    per_second: f64,
    updated: Option<Instant>,
}

impl Budget {
    fn refill(&mut self, now: Instant) {
        let passed = now - self.updated.replace(now).unwrap_or(now);
        self.reads = (self.reads + self.per_second * passed.as_secs_f64()).clamp(-MAX_BUDGET, MAX_BUDGET);
    }
}

pub struct Rereads {
    rng: SmallRng,
    /// The keys at risk, the newest last.
    at_risk: VecDeque<Key>,
    /// How many of the newest have not been asked for yet.
    unasked: usize,
    /// When the newest was acknowledged.
    at_risk_until: Option<Instant>,
    unacknowledged_wanted: usize,
    urgent: VecDeque<Reread>,
    /// The pending sweeps of leaders, and of other replicas.
    sweeps: [VecDeque<Sweep>; 2],
    recovered: FxHashMap<NodeId, Instant>,
    /// By shard, the last leader whose sweep was not refused, and when it was last reported.
    elected: FxHashMap<usize, (NodeId, Instant)>,
    /// How many keys have been put at risk in all, and had been when each replica was last asked for them as a leader.
    put_at_risk: usize,
    asked_as_leader: FxHashMap<(NodeId, usize), usize>,
    /// How many ordinary reads are still to be left out.
    lead: usize,
    max_lead: usize,
    budget: Budget,
    in_flight: Vec<(Key, Instant)>,
    max_in_flight: usize,
}

impl Rereads {
    pub fn new(rate: Option<f64>, workers: usize, rng: SmallRng) -> Rereads {
        let (time, least, most) = MAX_LEAD;
        Rereads {
            rng,
            at_risk: VecDeque::new(),
            unasked: 0,
            at_risk_until: None,
            unacknowledged_wanted: 0,
            urgent: VecDeque::new(),
            sweeps: Default::default(),
            recovered: FxHashMap::default(),
            elected: FxHashMap::default(),
            put_at_risk: 0,
            asked_as_leader: FxHashMap::default(),
            lead: 0,
            max_lead: rate.map_or(most, |rate| (rate * time.as_secs_f64()) as usize).clamp(least, most),
            budget: Budget {
                reads: MAX_BUDGET,
                per_second: (BUDGET_A_SECOND.0 * rate.unwrap_or(0.0)).max(BUDGET_A_SECOND.1),
                updated: None,
            },
            in_flight: Vec::new(),
            max_in_flight: workers.div_ceil(3).min(128),
        }
    }

    pub fn max_in_flight(&self) -> usize {
        self.max_in_flight
    }

    /// Records that a lane has answered nothing that was sent after `since`. Returns the keys newly at risk.
    pub fn disrupted(&mut self, since: Instant, written: &WriteHistory) -> Vec<Key> {
        let fresh = written.newest_first().take_while(|&(_, at)| Some(at) > self.at_risk_until);
        let later = fresh.clone().take_while(|&(_, at)| at > since).count();
        let skipped = later.saturating_sub(AT_RISK_EITHER_SIDE);
        let mut writes: Vec<_> = fresh.skip(skipped).take(later - skipped + AT_RISK_EITHER_SIDE).collect();
        if let Some(&(_, newest)) = writes.first() {
            (self.at_risk_until, self.unacknowledged_wanted) = (Some(newest), UNACKNOWLEDGED);
        }
        writes.reverse();
        writes.iter().for_each(|&(key, _)| self.put_at_risk(key));
        writes.into_iter().map(|(key, _)| key).collect()
    }

    /// Records a write that failed, or whose outcome is unknown.
    pub fn unacknowledged(&mut self, key: Key) {
        if self.unacknowledged_wanted > 0 {
            self.unacknowledged_wanted -= 1;
            self.put_at_risk(key);
        }
    }

    /// Records that a replica of one of `shards` shards answers again, or has become a leader.
    pub fn recovered(&mut self, replica: Replica, shards: usize, now: Instant) {
        let Replica { node, shard, leads } = replica;
        // A survey and each of two lanes report one election.
        let earlier = leads.then(|| self.elected.insert(shard, (node, now))).flatten();
        if earlier.is_some_and(|(leader, at)| leader == node && now - at < ONE_ELECTION) {
            return;
        }
        for sweeps in &mut self.sweeps {
            let is_outdated =
                |other: Replica| other.shard == shard && (other.node == node || other.leads && leads);
            sweeps.retain(|sweep| !is_outdated(sweep.replica));
        }
        let mut sweep = Sweep { replica, left: self.max_lead / 2, at_risk: Vec::new(), recent: None };
        if leads {
            // As a follower it may only have passed those reads on.
            let asked = self.asked_as_leader.insert((node, shard), self.put_at_risk).unwrap_or(0);
            let unasked = self.at_risk.iter().rev().take(self.put_at_risk - asked);
            let step = unasked.len().div_ceil(self.max_lead / 3).max(1);
            sweep.at_risk.extend(unasked.step_by(step).rev());
            sweep.left = self.max_lead * shards.min(MAX_DRAWS_A_READ);
        }
        self.sweeps[usize::from(!leads)].push_front(sweep);
        if self.recovered.get(&node).is_some_and(|&at| now - at < TOGETHER) {
            return;
        }
        self.recovered.insert(node, now);
        let count =
            std::mem::take(&mut self.unasked).max(AT_EVERY_NODE + UNACKNOWLEDGED).min(self.at_risk.len());
        for &key in self.at_risk.range(self.at_risk.len() - count..) {
            self.urgent.push_front(Reread { key, node, shard: None });
        }
        self.urgent.truncate(self.max_lead / 2 * shards.min(MAX_DRAWS_A_READ));
    }

    /// Offers `send` the reads that are due until it accepts one. A refused read is dropped, since its lane
    /// gets new ones when it recovers.
    pub fn next<T>(
        &mut self,
        written: &WriteHistory,
        now: Instant,
        mut send: impl FnMut(Reread) -> Option<T>,
    ) -> Option<T> {
        self.budget.refill(now);
        while self.lead < self.max_lead * 3 / 2 && self.in_flight.len() < self.max_in_flight {
            // Half of the lead is kept for the keys that the next fault puts at risk.
            let read = (self.next_of_a_sweep(0, written))
                .or_else(|| self.urgent.pop_front_if(|_| self.lead < self.max_lead))
                .or_else(|| (self.lead < self.max_lead / 2).then(|| self.next_of_a_sweep(1, written))?)?;
            if let Some(sent) = send(read) {
                self.lead += 1;
                self.budget.reads -= 1.0;
                self.in_flight.push((read.key, now));
                return Some(sent);
            }
        }
        None
    }

    /// Records that a read of `shard` was refused, so that the next report of its leader begins a new sweep.
    pub fn refused(&mut self, node: NodeId, shard: usize) {
        self.elected.retain(|other, (leader, _)| (*other, *leader) != (shard, node));
    }

    /// Records that so many of the load's operations were never sent.
    pub fn left_out(&mut self, operations: u64) {
        self.lead = self.lead.saturating_sub(operations as usize);
    }

    /// Records the end of a read of `key` that began at `issued`.
    pub fn settled(&mut self, key: Key, issued: Instant) {
        if let Some(index) = self.in_flight.iter().position(|&read| read == (key, issued)) {
            self.in_flight.swap_remove(index);
        }
    }

    /// Whether to leave out an ordinary read, to make up for one of these.
    pub fn replaces_a_read(&mut self) -> bool {
        self.lead.checked_sub(1).inspect(|&lead| self.lead = lead).is_some()
    }

    /// The sweeps of this `rank` take turns.
    fn next_of_a_sweep(&mut self, rank: usize, written: &WriteHistory) -> Option<Reread> {
        let mut sweep = self.sweeps[rank].pop_front()?;
        let Replica { node, shard, leads } = sweep.replica;
        let recent = sweep.recent.get_or_insert_with(|| match leads {
            true => Vec::from_iter(recent_keys(written, &sweep.at_risk)).into_iter().rev().collect(),
            false => Vec::new(),
        });
        if leads && self.budget.reads <= 0.0 && sweep.at_risk.is_empty() && recent.is_empty() {
            return None;
        }
        let key = (sweep.at_risk.pop())
            .or_else(|| recent.pop_if(|_| self.rng.random_ratio(3, 4)))
            .or_else(|| self.rng.random_ratio(1, 4).then(|| by_age(&self.at_risk, &mut self.rng))?)
            .or_else(|| written.sample(&mut self.rng))?;
        sweep.left -= 1;
        self.sweeps[rank].extend((sweep.left > 0).then_some(sweep));
        Some(Reread { key, node, shard: Some(shard) })
    }

    fn put_at_risk(&mut self, key: Key) {
        push_within(&mut self.at_risk, key, MAX_AT_RISK);
        self.unasked += 1;
        self.put_at_risk += 1;
    }
}

/// The keys of the last seconds in which there were writes, each once, the newest first.
fn recent_keys(written: &WriteHistory, except: &[Key]) -> impl Iterator<Item = Key> {
    let newest = written.newest_first().next().map(|(_, at)| at);
    let mut seen = FxHashSet::from_iter(except.iter().copied());
    let recent = written.newest_first().take_while(move |&(_, at)| Some(at + RECENT) > newest);
    recent.map(|(key, _)| key).filter(move |&key| seen.insert(key))
}
