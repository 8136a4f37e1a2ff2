//! What the store has recently served, so that the nemesis can wait until all of it serves again.
//!
//! This only sets the pace. Whether the store served in time is decided from the record.

use std::collections::BTreeMap;
use std::time::Duration;

use adapters::{Adapter, Key};
use history::{Call, NodeId, Service, Time};
use record::Answer;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::availability::waits::{Kind, Waits};
use crate::engine::lanes::{Lanes, Permit};

/// When the latest operations that succeeded were issued.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecentSuccesses<T = Time> {
    /// A read or a dequeue.
    pub read: Option<T>,
    /// A new value that the store acknowledged.
    pub write: Option<T>,
    /// The same for each shard, the busiest first, as the nemesis numbers them.
    pub shard_writes: Vec<Option<T>>,
    /// The adapter's number for the busiest shard.
    #[serde(skip)]
    busiest_shard: usize,
    /// Any operation that a client can't answer alone, for each node that the adapter says is part of a shard.
    pub nodes: BTreeMap<NodeId, Option<T>>,
    /// The key that has waited longest for a write to succeed, and since when.
    pub unserved_key: Option<(u64, T)>,
    /// The same for a read or a dequeue.
    pub unreadable_key: Option<(u64, T)>,
    /// For each shard that has such keys, since when the oldest has waited.
    pub shard_waits: BTreeMap<usize, T>,
    /// When the driver was last frozen, or unable to send.
    pub last_stall: Option<T>,
    /// When this snapshot was taken.
    pub as_of: Option<T>,
    /// The latest operation, whatever its outcome.
    issued: Option<T>,
    /// Whether nothing has succeeded for so long that the clients themselves may be broken.
    #[serde(skip)]
    pub(crate) needs_new_clients: bool,
}

impl<T> Default for RecentSuccesses<T> {
    fn default() -> Self {
        RecentSuccesses {
            read: None,
            write: None,
            shard_writes: Vec::new(),
            busiest_shard: 0,
            nodes: BTreeMap::new(),
            unserved_key: None,
            unreadable_key: None,
            shard_waits: BTreeMap::new(),
            last_stall: None,
            as_of: None,
            issued: None,
            needs_new_clients: false,
        }
    }
}

impl RecentSuccesses<Instant> {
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
        if write && permit.lane.shard < self.shard_writes.len() {
            let shard = self.rank(permit.lane.shard);
            self.shard_writes[shard] = issued.max(self.shard_writes[shard]);
        }
    }

    /// The nodes and the shards of these `lanes` should serve now.
    pub(crate) fn expect(&mut self, lanes: &Lanes) {
        if self.shard_writes.len() != lanes.shard_count() {
            (self.shard_writes, self.busiest_shard) =
                (vec![None; lanes.shard_count()], lanes.shard_of(Key(0)));
        }
        let nodes = lanes.members();
        if !self.nodes.keys().eq(nodes) {
            self.nodes = nodes.iter().map(|&node| (node, self.nodes.get(&node).copied().flatten())).collect();
        }
    }

    /// Whether operations have failed since the last success, and that was over `time` ago.
    pub(crate) fn has_failed_for(&self, time: Duration) -> bool {
        let success = self.nodes.values().flatten().max();
        self.issued.as_ref() > success && success.is_none_or(|success| success.elapsed() > time)
    }

    pub(crate) fn snapshot(&self, waits: &Waits, adapter: &dyn Adapter) -> RecentSuccesses<Instant> {
        let now = Instant::now();
        let oldest = |kind| waits.oldest(kind, now).map(|(key, since)| (key.0, since));
        let (unserved_key, unreadable_key) = (oldest(Kind::Write), oldest(Kind::Read));
        let mut shard_waits = BTreeMap::new();
        for (key, since) in waits.lagging(now).filter(|_| self.shard_writes.len() > 1) {
            shard_waits.entry(self.rank(adapter.shard_of(key, self.shard_writes.len()))).or_insert(since);
        }
        RecentSuccesses {
            as_of: Some(now),
            unserved_key,
            unreadable_key,
            shard_waits,
            last_stall: waits.last_stall(),
            ..self.clone()
        }
    }

    /// The nemesis's number for the adapter's `shard`.
    fn rank(&self, shard: usize) -> usize {
        (shard + self.shard_writes.len() - self.busiest_shard) % self.shard_writes.len()
    }

    /// Converts the times to the run's timeline.
    pub(crate) fn placed(&self, place: impl Fn(Instant) -> Time + Copy) -> RecentSuccesses {
        let waiting = |key: Option<(u64, Instant)>| key.map(|(key, since)| (key, place(since)));
        RecentSuccesses {
            read: self.read.map(place),
            write: self.write.map(place),
            shard_writes: self.shard_writes.iter().map(|latest| latest.map(place)).collect(),
            busiest_shard: self.busiest_shard,
            nodes: self.nodes.iter().map(|(&node, latest)| (node, latest.map(place))).collect(),
            unserved_key: waiting(self.unserved_key),
            unreadable_key: waiting(self.unreadable_key),
            shard_waits: self.shard_waits.iter().map(|(&shard, &since)| (shard, place(since))).collect(),
            last_stall: self.last_stall.map(place),
            as_of: self.as_of.map(place),
            issued: self.issued.map(place),
            needs_new_clients: self.needs_new_clients,
        }
    }
}
