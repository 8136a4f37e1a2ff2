//! When to send a request for an [`Obligation`] that the load has not met.
//!
//! The load meets most obligations within milliseconds of a heal. But it may draw a class seldom, and a group model's few
//! groups leave some shards and nodes idle. So the nemesis lists what no driver has met, and each driver then asks for
//! that, beyond the plan's rate. A driver also asks for whatever it has not seen succeed for a quarter of the store's limit,
//! so that a nemesis which is being replaced does not use that limit up.
//!
//! This does no I/O and concludes nothing. Each engine turns an obligation into requests of its model.

#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use adapters::Key;
use history::{Call, Class};
use plan::{Plan, Serves};
use record::Answer;
use results::obligations::{Classifier, Obligation};
use tokio::time::Instant;

use crate::availability::shard_keys::ShardKeys;
use crate::availability::successes::RecentSuccesses;
use crate::bounded::push_within;
use crate::engine::context::WorkerContext;
use crate::engine::lanes::{Lanes, Permit};

/// The pause after the first request for an obligation. It doubles up to the second, or to a 32nd of the store's limit.
const GAPS: (Duration, Duration) = (Duration::from_millis(50), Duration::from_millis(400));
/// A success that is this recent may not have reached the nemesis yet.
const REPORT_LAG: Duration = Duration::from_millis(150);
/// How many failed writes have their sizes remembered. Fewer keys than this are retried at a time.
const MAX_FAILED_WRITES: usize = 128;

pub struct OwedRequests {
    classifier: Classifier,
    /// `store.ready.heal`.
    limit: Duration,
    every_node_serves: bool,
    /// When the load began.
    began: Option<Instant>,
    asked: BTreeMap<Obligation, Asked>,
    due: VecDeque<Due>,
    /// What the nemesis last asked for, which goes first.
    wanted: Vec<Obligation>,
    /// The latest writes that did not succeed, each with the class of its largest value.
    failed_writes: VecDeque<(Key, Class)>,
}

/// An obligation to send a request for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Due {
    pub obligation: Obligation,
    /// How many requests for it have been sent since its last success.
    pub earlier: u32,
}

#[derive(Clone, Copy)]
struct Asked {
    last: Instant,
    times: u32,
}

impl OwedRequests {
    pub fn new(plan: &Plan) -> OwedRequests {
        OwedRequests {
            classifier: Classifier::of(&plan.workload),
            limit: plan.store.ready.heal,
            every_node_serves: plan.serves() == Serves::All,
            began: None,
            asked: BTreeMap::new(),
            due: VecDeque::new(),
            wanted: Vec::new(),
            failed_writes: VecDeque::new(),
        }
    }

    /// The nemesis is waiting for the `wanted` obligations. It repeats the list for as long as it waits.
    pub fn want(&mut self, wanted: &[Obligation], successes: &RecentSuccesses<Instant>, now: Instant) {
        self.wanted = wanted.to_vec();
        let all = successes.obligations().chain([(Obligation::Writes, successes.write)]);
        for (obligation, success) in all.filter(|(it, _)| wanted.contains(it)) {
            if success.is_none_or(|success| now - success > REPORT_LAG) {
                let longest = GAPS.1.min(self.limit / 32);
                self.ask(obligation, success, |times| (GAPS.0 * (1 << times.min(8)) / 2).min(longest), now);
            }
        }
    }

    /// Call it many times a second during the load. A store that takes no writes at all is left to the load.
    pub fn tick(&mut self, successes: &RecentSuccesses<Instant>, now: Instant) {
        let (began, limit) = (*self.began.get_or_insert(now), self.limit);
        let is_stale = |success: Option<Instant>| now - success.unwrap_or(began) > limit / 4;
        if is_stale(successes.write) {
            return;
        }
        for (obligation, success) in successes.obligations().filter(|(_, success)| is_stale(*success)) {
            if self.every_node_serves || !matches!(obligation, Obligation::Node(_)) {
                self.ask(obligation, success, |_| limit / 8, now);
            }
        }
    }

    pub fn count_due(&self) -> usize {
        self.due.len()
    }

    #[inline]
    pub fn take_due(&mut self) -> Option<Due> {
        let first_wanted = self.due.iter().position(|due| self.wanted.contains(&due.obligation));
        self.due.remove(first_wanted.unwrap_or(0))
    }

    /// The request that was sent for `due` could not meet it, so another follows at once.
    pub fn repeat(&mut self, due: Due) {
        if !self.is_due(due.obligation) {
            self.due.push_back(due);
        }
    }

    /// Remembers the size of a `call` that did not succeed. A retry with a smaller value would hide that it was refused.
    pub fn note_failure(&mut self, key: Key, call: &Call) {
        if let Some(size) = self.classifier.largest_size(call) {
            self.failed_writes.retain(|(failed, _)| *failed != key);
            push_within(&mut self.failed_writes, (key, size), MAX_FAILED_WRITES);
        }
    }

    /// The class of sizes that a retry of this key's write must have, if the plan has several.
    pub fn size_of_retry(&self, key: Key) -> Option<Class> {
        self.failed_writes.iter().find(|(failed, _)| *failed == key).map(|&(_, size)| size)
    }

    /// `gap` gives the pause that follows so many requests.
    fn ask(
        &mut self,
        obligation: Obligation,
        success: Option<Instant>,
        gap: impl Fn(u32) -> Duration,
        now: Instant,
    ) {
        let asked =
            self.asked.get(&obligation).filter(|asked| success.is_none_or(|success| success < asked.last));
        if asked.is_none_or(|asked| now - asked.last >= gap(asked.times)) && !self.is_due(obligation) {
            let earlier = asked.map_or(0, |asked| asked.times);
            self.asked.insert(obligation, Asked { last: now, times: earlier.saturating_add(1) });
            self.due.push_back(Due { obligation, earlier });
        }
    }

    fn is_due(&self, obligation: Obligation) -> bool {
        self.due.iter().any(|due| due.obligation == obligation)
    }
}

impl WorkerContext {
    /// Notes which obligations a call has met, or else what its retry must keep.
    pub fn note_service(&self, permit: Permit, key: Key, call: &Call, is_final: bool, answer: &Answer) {
        self.served.lock().settled(&self.classifier, permit, call, is_final, answer);
        if !matches!(answer, Answer::Ok(_)) {
            self.owed.lock().note_failure(key, call);
        }
    }

    /// Call it at each tick. While the load is offered, obligations that have long had no success come due.
    pub fn expect_service(&self, lanes: &Lanes, keys: &ShardKeys, is_offered: bool) {
        let mut served = self.served.lock();
        served.expect(lanes, keys);
        self.waits
            .lock()
            .release_former_replicas(|node, key| lanes.nodes_of(key).contains(&node), Instant::now());
        if is_offered {
            self.owed.lock().tick(&served, Instant::now());
        }
    }
}
