//! What the store has recently served, so that the nemesis can wait until all of it serves again.

use std::collections::BTreeMap;
use std::time::Duration;

use adapters::Key;
use history::{Call, NodeId, Service, Time};
use plan::Plan;
use record::Answer;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::lanes::{Lanes, Permit};
use crate::overload::Availability;

/// When the latest operations that succeeded were issued.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Served<T = Time> {
    /// A read or a dequeue.
    pub read: Option<T>,
    /// A new value that the store acknowledged.
    pub write: Option<T>,
    /// Any operation that a client can't answer alone, for each node that the adapter says is part of a shard.
    pub nodes: BTreeMap<NodeId, Option<T>>,
    /// The key that has waited longest for a write to succeed, and since when.
    pub unserved_key: Option<(u64, T)>,
    /// The same for a read or a dequeue.
    pub unreadable_key: Option<(u64, T)>,
    /// Those of the two whose failures [may be chance](crate::chance).
    pub unlucky_keys: Vec<(u64, T)>,
    /// The group that has had no success for longest since a call that is not retried hung, and when that was issued.
    #[serde(default = "Option::default")]
    pub hung_key: Option<(u64, T)>,
    pub availability: Availability,
    pub tries: Vec<Tries<T>>,
    /// Those of the lanes that a write of the unserved key can take, or a read of the unreadable one.
    #[serde(default = "Vec::new")]
    pub key_tries: Vec<(u64, Tries<T>)>,
    /// When this snapshot was taken.
    pub as_of: Option<T>,
    /// The latest operation, whatever its outcome.
    issued: Option<T>,
    /// When a node last accepted a bare connection, which is tried only while nothing succeeds.
    pub(crate) connected: Option<T>,
    /// Whether a waiting key is omitted because the driver has not been sending.
    pub is_stalled: bool,
    /// Whether nothing has succeeded for so long that the clients themselves may be broken.
    #[serde(skip)]
    pub(crate) needs_new_clients: bool,
}

/// The latest reads, or the latest other requests, that were sent to one node, whatever their outcomes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tries<T = Time> {
    pub node: NodeId,
    pub observes: bool,
    pub issued: Vec<T>,
    /// Whether one has long been outstanding, which keeps the driver from sending many more.
    pub hangs: bool,
}

/// The key that has waited longest.
#[derive(Clone, Copy)]
pub(crate) struct Waiting {
    pub key: Key,
    pub since: Instant,
    pub may_be_chance: bool,
}

impl<T> Default for Served<T> {
    fn default() -> Self {
        Served {
            read: None,
            write: None,
            nodes: BTreeMap::new(),
            unserved_key: None,
            unreadable_key: None,
            unlucky_keys: Vec::new(),
            hung_key: None,
            availability: Availability::default(),
            tries: Vec::new(),
            key_tries: Vec::new(),
            connected: None,
            as_of: None,
            issued: None,
            is_stalled: false,
            needs_new_clients: false,
        }
    }
}

impl Served<Instant> {
    /// The verdict does not count a call that `is_final` as service, so such a call must not end a recovery window.
    pub(crate) fn settled(&mut self, permit: Permit, call: &Call, is_final: bool, answer: &Answer) {
        let issued = Some(permit.granted);
        self.issued = self.issued.max(issued);
        let (Answer::Ok(reply), false) = (answer, is_final) else { return };
        self.needs_new_clients &= call.is_buffered();
        if let Some(latest) = self.nodes.get_mut(&permit.lane.node).filter(|_| !call.is_buffered()) {
            *latest = issued.max(*latest);
        }
        let Service { read, write } = call.service(reply);
        self.read = self.read.max(issued.filter(|_| read));
        self.write = self.write.max(issued.filter(|_| write));
    }

    /// `limit` is `store.ready.heal`.
    pub(crate) fn expect(
        &mut self,
        lanes: &Lanes,
        unserved_key: Option<Waiting>,
        unreadable_key: Option<Waiting>,
        availability: Availability,
        limit: Duration,
        now: Instant,
    ) {
        (self.availability, self.tries) = (availability, lanes.tries(limit, now));
        self.key_tries.clear();
        for (waiting, observes) in [(unserved_key, false), (unreadable_key, true)] {
            let Some(Waiting { key, .. }) = waiting else { continue };
            self.key_tries
                .extend(lanes.tries_for(key, observes, limit, now).into_iter().map(|it| (key.0, it)));
        }
        let nodes = lanes.members();
        if !self.nodes.keys().eq(nodes) {
            self.nodes = nodes.iter().map(|&node| (node, self.nodes.get(&node).copied().flatten())).collect();
        }
        let brief = |Waiting { key, since, .. }| (key.0, since);
        (self.unserved_key, self.unreadable_key) = (unserved_key.map(brief), unreadable_key.map(brief));
        let keys = unserved_key.into_iter().chain(unreadable_key);
        self.unlucky_keys = keys.filter(|key| key.may_be_chance).map(brief).collect();
    }

    /// The nodes to connect to, if a key is waiting and this driver has not heard from any node for `silence`.
    pub(crate) fn nodes_to_reach(&self, silence: Duration) -> Vec<NodeId> {
        let is_needed =
            self.unserved_key.or(self.unreadable_key).is_some() && !self.has_heard_within(silence);
        self.nodes.keys().copied().filter(|_| is_needed).collect()
    }

    /// Whether operations have failed since the last success, and that was over `time` ago.
    pub(crate) fn has_failed_for(&self, time: Duration) -> bool {
        let success = self.nodes.values().flatten().max();
        self.issued.as_ref() > success && success.is_none_or(|success| success.elapsed() > time)
    }

    fn has_heard_within(&self, time: Duration) -> bool {
        self.nodes.values().flatten().chain(&self.connected).any(|heard| heard.elapsed() <= time)
    }

    pub(crate) fn snapshot(&self) -> Served<Instant> {
        Served { as_of: Some(Instant::now()), ..self.clone() }
    }

    /// Converts the times to the run's timeline, on which it is `now`. The waiting keys are omitted if the driver has
    /// not heard from any node for the [`cut_off_time`], and so may be stalled or unable to reach the store.
    /// The nemesis takes an omitted key as served, so a
    /// shorter stall, which also makes this snapshot old, must not omit it.
    pub(crate) fn placed(&self, now: Time, plan: &Plan) -> Served {
        let cut_off = cut_off_time(plan);
        let instant = Instant::now();
        let place = |then: Instant| Time(now.0 - (instant - then).as_nanos() as i64);
        let is_issuing = self.issued.is_some_and(|issued| instant - issued <= cut_off);
        let is_trusted = is_issuing && self.has_heard_within(cut_off);
        let waiting =
            |key: Option<(u64, Instant)>| key.filter(|_| is_trusted).map(|(key, since)| (key, place(since)));
        let place_tries = |&Tries { node, observes, ref issued, hangs }: &Tries<Instant>| Tries {
            node,
            observes,
            issued: issued.iter().copied().map(place).collect(),
            hangs,
        };
        Served {
            read: self.read.map(place),
            write: self.write.map(place),
            nodes: self.nodes.iter().map(|(&node, latest)| (node, latest.map(place))).collect(),
            unserved_key: waiting(self.unserved_key),
            unreadable_key: waiting(self.unreadable_key),
            unlucky_keys: self.unlucky_keys.iter().filter_map(|&key| waiting(Some(key))).collect(),
            hung_key: waiting(self.hung_key),
            availability: self.availability.clone(),
            tries: self.tries.iter().map(place_tries).collect(),
            key_tries: self.key_tries.iter().map(|(key, tries)| (*key, place_tries(tries))).collect(),
            connected: self.connected.map(place),
            as_of: self.as_of.map(place),
            issued: self.issued.map(place),
            is_stalled: !is_issuing && self.unserved_key.or(self.unreadable_key).is_some(),
            needs_new_clients: self.needs_new_clients,
        }
    }
}

/// A driver that has not heard from any node for this long may be cut off from the store.
pub(crate) fn cut_off_time(plan: &Plan) -> Duration {
    plan.longest_lull().max(plan.store.ready.heal / 2)
}

#[cfg(test)]
mod tests {
    use std::path::Path;

    use super::*;

    #[test]
    fn a_brief_stall_does_not_make_a_waiting_key_look_served() {
        let text = "[store]\nnodes = 1\nport = 1\ncommand = ['store']\nadapter.kind = 'refstore'\nready.heal = '60s'";
        let plan = Plan::parse(text, Path::new("plan.toml"), &Default::default()).unwrap();
        let is_reported_after = |seconds| {
            let then = Instant::now() - Duration::from_secs(seconds);
            let (nodes, unserved_key) = ([(NodeId(0), Some(then))].into(), Some((7, then)));
            let served = Served { nodes, unserved_key, issued: Some(then), ..Served::default() };
            served.placed(Time(0), &plan).unserved_key.is_some()
        };
        assert_eq!([0, 3, 31].map(is_reported_after), [true, true, false]);
    }
}
