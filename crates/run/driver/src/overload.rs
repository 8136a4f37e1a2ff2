//! Tells a store that serves no write, no read or nothing on one node from one that is overloaded.
//!
//! An overloaded store may fail all of the few writes that a driver gets to try. So each kind of request, and each node,
//! takes the [test of chance](crate::chance) in the place of a key.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use history::{Call, NodeId};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::chance::{Baseline, Failures, Kind, VERDICT_LIFETIME};
use crate::lanes::{LaneId, Permit};

/// A store that fails less than this share of the requests is not overloaded. It may still answer every write with an
/// abort, and so serve none.
const OVERLOAD_SHARE: f64 = 0.1;

/// How one driver's requests have fared in the last `store.ready.heal`. If none has succeeded, only the time before
/// can show an overload, and the fields for kinds and nodes are false or empty.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Availability {
    pub has_successes: bool,
    /// Whether so many have failed that overload may explain what has not been served.
    pub may_be_overloaded: bool,
    /// Whether that is so, and over half have failed. Only then may a limit with no success at all have been chance.
    #[serde(default)]
    pub fails_most: bool,
    /// Whether some kind of write has failed too often for chance since it last succeeded.
    pub fails_writes: bool,
    pub fails_reads: bool,
    /// The nodes of which that is true.
    pub failing_nodes: BTreeSet<NodeId>,
}

pub struct OverloadTest {
    kinds: Scopes<Kind>,
    nodes: Scopes<NodeId>,
    latest: Option<(Instant, Availability)>,
}

struct Scopes<S> {
    /// Has only two kinds: reads and writes.
    baseline: Baseline,
    /// With whether the requests observe, since a node may be read-only.
    failing: BTreeMap<(S, bool), Failures>,
}

impl<S: Copy + Ord> Scopes<S> {
    fn new(limit: Duration) -> Self {
        Scopes { baseline: Baseline::new(limit), failing: BTreeMap::new() }
    }

    fn settled(&mut self, scope: S, permit: Permit, is_ok: bool, now: Instant) {
        let Permit { lane: LaneId { observes, .. }, granted, .. } = permit;
        let (scope, kind) = ((scope, observes), if observes { "read" } else { "write" });
        self.baseline.add(kind, is_ok, self.failing.contains_key(&scope), granted..now);
        match is_ok {
            true => drop(self.failing.remove(&scope)),
            false => self.failing.entry(scope).or_default().add(kind, granted..now),
        }
    }

    fn down(&self, now: Instant) -> Vec<(S, bool)> {
        let down = self.failing.iter().filter(|(_, failures)| !self.baseline.explains(failures, now));
        down.map(|(&scope, _)| scope).collect()
    }
}

impl OverloadTest {
    pub fn new(limit: Duration) -> OverloadTest {
        OverloadTest { kinds: Scopes::new(limit), nodes: Scopes::new(limit), latest: None }
    }

    pub fn settled(&mut self, permit: Permit, call: &Call, is_ok: bool, now: Instant) {
        if !(is_ok && call.is_buffered()) {
            self.kinds.settled(call.kind(), permit, is_ok, now);
            self.nodes.settled(permit.lane.node, permit, is_ok, now);
        }
    }

    pub fn availability(&mut self, now: Instant) -> Availability {
        let has_successes = self.kinds.baseline.has_successes(now);
        self.latest.take_if(|(at, it)| now - *at > VERDICT_LIFETIME || it.has_successes != has_successes);
        let (_, latest) = self.latest.get_or_insert_with(|| {
            if !has_successes {
                let may_be_overloaded = self.kinds.baseline.explains_silence(OVERLOAD_SHARE, now);
                return (
                    now,
                    Availability {
                        may_be_overloaded,
                        fails_most: may_be_overloaded,
                        ..Availability::default()
                    },
                );
            }
            let (kinds, failed_share) = (self.kinds.down(now), self.kinds.baseline.failed_share(now));
            let availability = Availability {
                has_successes: true,
                may_be_overloaded: failed_share >= OVERLOAD_SHARE,
                fails_most: failed_share > 0.5,
                fails_writes: kinds.iter().any(|&(_, observes)| !observes),
                fails_reads: kinds.iter().any(|&(_, observes)| observes),
                failing_nodes: self.nodes.down(now).into_iter().map(|(node, _)| node).collect(),
            };
            (now, availability)
        });
        latest.clone()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// After 4 s with 100 requests a second to 3 nodes, of which one in `writes_apart` is a write.
    fn after(writes_apart: u32, is_ok: impl Fn(u32, LaneId) -> bool) -> Availability {
        let limit = Duration::from_secs(4);
        let (mut test, start) = (OverloadTest::new(limit), Instant::now());
        for nth in 0..400 {
            let lane = LaneId { node: NodeId(nth as u16 % 3), observes: nth % writes_apart > 0, shard: 0 };
            let (granted, call) =
                (start + limit * nth / 400, if lane.observes { Call::Read } else { Call::Delete });
            test.settled(Permit { lane, granted, is_probe: false }, &call, is_ok(nth, lane), granted);
        }
        test.availability(start + limit)
    }

    fn overloaded() -> Availability {
        Availability { has_successes: true, may_be_overloaded: true, ..Availability::default() }
    }

    #[test]
    fn a_dozen_failed_writes_may_be_chance_only_if_most_reads_fail_too() {
        assert_eq!(
            after(34, |nth, lane| lane.observes && nth % 7 == 0),
            Availability { fails_most: true, ..overloaded() }
        );
        let is_rare = Availability { may_be_overloaded: false, fails_writes: true, ..overloaded() };
        assert_eq!(Availability { failing_nodes: [].into(), ..after(34, |_, lane| lane.observes) }, is_rare);
    }

    #[test]
    fn no_reads_or_no_answers_of_one_node_are_not_chance_although_other_requests_fail_too() {
        let unreadable = after(2, |nth, lane| !lane.observes && nth % 5 > 0);
        assert_eq!((unreadable.fails_reads, unreadable.fails_writes), (true, false));
        let dead = after(2, |nth, lane| lane.node != NodeId(1) && nth % 5 > 0);
        assert_eq!(dead, Availability { failing_nodes: [NodeId(1)].into(), ..overloaded() });
    }

    /// A starved driver sends 5 requests a second. A tenth of them succeeded, until the last limit.
    #[test]
    fn a_few_failures_with_no_success_may_be_overload_if_most_failed_before() {
        let limit = Duration::from_secs(4);
        let (mut test, start) = (OverloadTest::new(limit), Instant::now());
        let lane = LaneId { node: NodeId(0), observes: false, shard: 0 };
        for nth in 0..120 {
            let granted = start + limit * nth / 20;
            test.settled(
                Permit { lane, granted, is_probe: false },
                &Call::Delete,
                nth < 100 && nth % 10 == 0,
                granted,
            );
        }
        assert!(test.availability(start + limit * 6).may_be_overloaded);
    }

    /// Whether the store may be overloaded, so many `limits` after the last of 5 in which it served as `is_ok` says. The
    /// driver sends 20 requests in each of those, and then `rate` in each limit, which all fail.
    fn is_excused(is_ok: impl Fn(u32) -> bool, rate: u32, limits: f64) -> bool {
        let limit = Duration::from_secs(4);
        let (mut test, start) = (OverloadTest::new(limit), Instant::now());
        let lane = LaneId { node: NodeId(0), observes: false, shard: 0 };
        let (last, now) = (start + limit * 5, start + limit.mul_f64(5.0 + limits));
        let before = (0..=100).map(|nth| (start + limit * nth / 20, is_ok(nth)));
        let after = (1..).map(|nth| (last + limit * nth / rate, false)).take_while(|it| it.0 <= now);
        for (granted, is_ok) in before.chain(after) {
            test.settled(Permit { lane, granted, is_probe: false }, &Call::Delete, is_ok, granted);
        }
        test.availability(now).may_be_overloaded
    }

    #[test]
    fn a_silent_store_is_blamed_after_many_tries_or_a_longer_time_or_if_it_failed_only_in_one_outage() {
        let overloaded = |nth| nth % 5 == 0;
        assert!(is_excused(overloaded, 20, 1.1));
        assert!(!is_excused(overloaded, 2000, 1.1));
        assert!(!is_excused(overloaded, 1, 1.8));
        assert!(!is_excused(|_| true, 1, 1.1));
        assert!(!is_excused(|nth| !(82..100).contains(&nth), 1, 1.1));
    }

    #[test]
    fn a_store_that_fails_nothing_or_everything_is_not_overloaded() {
        assert_eq!(after(2, |_, _| true), Availability { has_successes: true, ..Availability::default() });
        assert_eq!(after(2, |_, _| false), Availability::default());
    }
}
