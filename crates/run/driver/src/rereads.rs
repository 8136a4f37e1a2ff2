//! Rereads the keys that a fault put at risk, at the affected node, as soon as that node answers again.
//!
//! A store loses the last writes before a fault, and a node that restarts or catches up may corrupt keys of
//! any age. Either shows only while that replica is the one that answers, which may be for a few hundred
//! milliseconds. The driver has no link to the nemesis, and needs none: its own [lanes](crate::lanes::Change)
//! see each fault sooner.
//!
//! - When a lane stops answering, the writes that were acknowledged around then become *at risk*.
//! - When one answers again, or its node becomes a leader, the node is asked for those. Then it gets a *sweep*: a
//!   sample of the keys that earlier faults put at risk, and of keys of all ages. A leader's sweep comes first and is
//!   longer, since in many stores a follower only passes reads on.
//!
//! These reads are sent ahead of the plan's rate, and ordinary reads are skipped afterwards to compensate.

#[cfg(test)]
mod tests;

use std::collections::VecDeque;
use std::time::Duration;

use adapters::Key;
use history::NodeId;
use rand::Rng;
use rand::rngs::SmallRng;
use rustc_hash::FxHashMap;
use tokio::time::Instant;

use crate::lanes::Replica;
use crate::written::{Written, by_age, push_within};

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
/// The reads may be this far ahead of the driver's rate, within these numbers.
const MAX_LEAD: (Duration, usize, usize) = (Duration::from_millis(500), 128, 2048);

/// A read that is due.
#[derive(Clone, Copy)]
pub struct Reread {
    pub key: Key,
    pub node: NodeId,
    /// If set, the read is wanted only if the key is of this shard.
    pub shard: Option<usize>,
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
    /// The pending sweeps of leaders, and of other replicas, each with the number of keys still to be drawn.
    sweeps: [VecDeque<(Replica, usize)>; 2],
    recovered: FxHashMap<NodeId, Instant>,
    /// How many keys have been put at risk in all, and had been when each replica was last asked for them as a leader.
    put_at_risk: usize,
    asked_as_leader: FxHashMap<(NodeId, usize), usize>,
    /// How many ordinary reads are still to be left out.
    lead: usize,
    max_lead: usize,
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
            put_at_risk: 0,
            asked_as_leader: FxHashMap::default(),
            lead: 0,
            max_lead: rate.map_or(most, |rate| (rate * time.as_secs_f64()) as usize).clamp(least, most),
            in_flight: Vec::new(),
            max_in_flight: workers.div_ceil(3).min(128),
        }
    }

    /// Records that a lane has answered nothing that was sent after `since`. Returns the keys newly at risk.
    pub fn disrupted(&mut self, since: Instant, written: &Written) -> Vec<Key> {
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
        for sweeps in &mut self.sweeps {
            sweeps.retain(|(other, _)| (other.node, other.shard) != (node, shard));
        }
        let draws = if leads { self.max_lead * shards.min(MAX_DRAWS_A_READ) } else { self.max_lead / 2 };
        self.sweeps[usize::from(!leads)].push_front((replica, draws));
        if leads {
            // As a follower it may only have passed those reads on.
            let asked = self.asked_as_leader.insert((node, shard), self.put_at_risk).unwrap_or(0);
            let unasked = self.at_risk.iter().rev().take(self.put_at_risk - asked);
            let step = unasked.len().div_ceil(self.max_lead / 3).max(1);
            for &key in unasked.step_by(step).rev() {
                self.urgent.push_front(Reread { key, node, shard: Some(shard) });
            }
            self.urgent.truncate(MAX_AT_RISK);
        }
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
        written: &Written,
        now: Instant,
        mut send: impl FnMut(Reread) -> Option<T>,
    ) -> Option<T> {
        while self.lead < self.max_lead && self.in_flight.len() < self.max_in_flight {
            let read = self.urgent.pop_front().or_else(|| self.next_of_a_sweep(written))?;
            if let Some(sent) = send(read) {
                self.lead += 1;
                self.in_flight.push((read.key, now));
                return Some(sent);
            }
        }
        None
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

    /// An eighth of the lead is kept for the keys that the next fault puts at risk, and half for those and for leaders.
    fn next_of_a_sweep(&mut self, written: &Written) -> Option<Reread> {
        let limits = [self.max_lead * 7 / 8, self.max_lead / 2];
        let has_a_turn =
            |(sweeps, limit): &(&mut VecDeque<_>, usize)| !sweeps.is_empty() && self.lead < *limit;
        let (sweeps, _) = self.sweeps.iter_mut().zip(limits).find(has_a_turn)?;
        let (replica, left) = sweeps.pop_front()?;
        sweeps.extend((left > 1).then_some((replica, left - 1)));
        let at_risk = self.rng.random_ratio(1, 4).then(|| by_age(&self.at_risk, &mut self.rng)).flatten();
        let key = at_risk.or_else(|| written.sample(&mut self.rng))?;
        Some(Reread { key, node: replica.node, shard: Some(replica.shard) })
    }

    fn put_at_risk(&mut self, key: Key) {
        push_within(&mut self.at_risk, key, MAX_AT_RISK);
        self.unasked += 1;
        self.put_at_risk += 1;
    }
}
