//! What the store has recently served, so that the nemesis can wait until all of it serves again.
//!
//! This only sets the pace. Whether the store served in time is decided from the record.

use std::collections::BTreeMap;
use std::time::Duration;

use adapters::{Adapter, Key};
use history::{Call, NodeId, Time};
use plan::Plan;
use record::Answer;
use results::obligations::{Classifier, Obligation, after_each_heal};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::availability::shard_keys::ShardKeys;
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
    /// Any operation that a client can't answer alone, for each node that the adapter says is part of a shard with keys.
    pub nodes: BTreeMap<NodeId, Option<T>>,
    /// The same for each class of request that the plan owes, and for each shard if keys are in several.
    pub owed: BTreeMap<Obligation, Option<T>>,
    /// For each node and class, when a request was issued that has failed: the first since the success before it.
    pub first_failures: BTreeMap<Obligation, T>,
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
            owed: BTreeMap::new(),
            first_failures: BTreeMap::new(),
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
    pub(crate) fn of(plan: &Plan) -> Self {
        let classes =
            after_each_heal(&plan.workload).into_iter().filter(|it| matches!(it, Obligation::Class(_)));
        RecentSuccesses { owed: classes.map(|class| (class, None)).collect(), ..Self::default() }
    }

    /// The verdict does not count a call that `is_final` as service, so such a call must not end a recovery window.
    pub(crate) fn settled(
        &mut self,
        classifier: &Classifier,
        permit: Permit,
        call: &Call,
        is_final: bool,
        answer: &Answer,
    ) {
        let issued = Some(permit.granted);
        self.issued = self.issued.max(issued);
        let reply = match answer {
            _ if is_final => return,
            Answer::Ok(reply) => reply,
            Answer::Failed | Answer::Unknown => return self.note_failure(classifier, permit, call),
        };
        self.needs_new_clients &= call.is_buffered();
        let note =
            |latest: Option<&mut Option<Instant>>| latest.into_iter().for_each(|it| *it = issued.max(*it));
        classifier.each(call, Some(reply), Some(permit.lane.node), |obligation| match obligation {
            Obligation::Reads => note(Some(&mut self.read)),
            Obligation::Node(node) => note(self.nodes.get_mut(&node)),
            Obligation::Class(_) | Obligation::Shard(_) => note(self.owed.get_mut(&obligation)),
            Obligation::Writes => {
                note(Some(&mut self.write));
                note(self.owed.get_mut(&Obligation::Shard(permit.lane.shard as u16)));
                let rank =
                    (permit.lane.shard < self.shard_writes.len()).then(|| self.rank(permit.lane.shard));
                note(rank.map(|rank| &mut self.shard_writes[rank]));
            }
        });
    }

    fn note_failure(&mut self, classifier: &Classifier, Permit { lane, granted, .. }: Permit, call: &Call) {
        classifier.each(call, None, Some(lane.node), |obligation| {
            let success = match obligation {
                Obligation::Node(node) => self.nodes.get(&node),
                _ => self.owed.get(&obligation),
            };
            if let Some(&success) = success.filter(|&&success| success < Some(granted)) {
                let first = self.first_failures.entry(obligation).or_insert(granted);
                *first = if success < Some(*first) { granted.min(*first) } else { granted };
            }
        });
    }

    /// The shards of these `lanes` that hold `keys` should serve now, and so should their nodes.
    pub(crate) fn expect(&mut self, lanes: &Lanes, keys: &ShardKeys) {
        let (shards, count) = (keys.reachable(), keys.reachable().count());
        if self.shard_writes.len() != lanes.shard_count() {
            (self.shard_writes, self.busiest_shard) =
                (vec![None; lanes.shard_count()], lanes.shard_of(Key(0)));
            self.owed.retain(|obligation, _| !matches!(obligation, Obligation::Shard(_)));
            // With one shard, any write is a write to it.
            self.owed
                .extend(shards.clone().filter(|_| count > 1).map(|it| (Obligation::Shard(it as u16), None)));
        }
        let has_keys = |node: &&NodeId| {
            count == lanes.shard_count()
                || shards.clone().any(|shard| lanes.replicas_of(shard).contains(node))
        };
        let nodes = lanes.members().iter().filter(has_keys);
        if !self.nodes.keys().eq(nodes.clone()) {
            self.nodes = nodes.map(|&node| (node, self.nodes.get(&node).copied().flatten())).collect();
        }
    }

    /// Each node, class and shard, with its latest success.
    pub(crate) fn obligations(&self) -> impl Iterator<Item = (Obligation, Option<Instant>)> {
        let nodes = self.nodes.iter().map(|(&node, &latest)| (Obligation::Node(node), latest));
        nodes.chain(self.owed.iter().map(|(&obligation, &latest)| (obligation, latest)))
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
            owed: self.owed.iter().map(|(&obligation, latest)| (obligation, latest.map(place))).collect(),
            first_failures: self
                .first_failures
                .iter()
                .map(|(&failed, &first)| (failed, place(first)))
                .collect(),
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
