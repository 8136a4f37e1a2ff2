//! Tells a key that the store does not serve from one that was unlucky.
//!
//! An overloaded store fails a share of all requests, so of many keys some fail many times in a row. A key's failures
//! are therefore compared, by Fisher's exact test, with the outcomes of recent requests of the same kind. That baseline
//! leaves out the requests for keys that were already failing, so that a dead shard's retries don't excuse it.
//!
//! Only the last `store.ready.heal` counts, so that at the end of the store's limit nothing dates from the fault.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tokio::time::Instant;

/// Failures that are less likely than this are not chance.
const SIGNIFICANCE: f64 = 1e-6;
/// The baseline forgets its outcomes in this many steps.
const BUCKETS: u32 = 8;
/// How many of a key's failures are kept.
const MAX_FAILURES: usize = 1024;
/// While an overdue key's failures may be chance, each is followed by a retry, at least this long after the last.
/// If most shards are down, it takes hundreds to show that this key is in one of them.
pub const UNLUCKY_GAP: Duration = Duration::from_millis(10);

/// See [`history::Call::kind`].
pub type Kind = &'static str;

/// The outcomes of a driver's recent requests.
pub struct Baseline {
    window: Duration,
    /// The oldest first.
    buckets: VecDeque<Bucket>,
    /// Of any request, even a retry.
    last_success: Option<Instant>,
}

struct Bucket {
    began: Instant,
    outcomes: Vec<(Kind, Outcomes)>,
}

#[derive(Clone, Copy, Default)]
struct Outcomes {
    ok: f64,
    failed: f64,
}

impl Outcomes {
    /// That so many more requests all fail.
    fn chance_of(self, failures: u32) -> f64 {
        let Outcomes { ok, failed } = self;
        (1..=failures).map(f64::from).map(|nth| (failed + nth) / (ok + failed + nth + 1.0)).product()
    }
}

/// The failed requests of one key since its last success.
#[derive(Default)]
pub struct Failures(VecDeque<(Instant, Kind)>);

impl Failures {
    pub fn add(&mut self, kind: Kind, now: Instant) {
        crate::written::push_within(&mut self.0, (now, kind), MAX_FAILURES);
    }

    pub fn any_after(&self, time: Instant) -> bool {
        self.0.back().is_some_and(|&(at, _)| at > time)
    }

    pub fn last_kind(&self) -> Option<Kind> {
        self.0.back().map(|&(_, kind)| kind)
    }
}

impl Baseline {
    pub fn new(window: Duration) -> Baseline {
        Baseline { window, buckets: VecDeque::new(), last_success: None }
    }

    /// Learns the outcome of any request. It `is_retry` if its key was already failing.
    pub fn add(&mut self, kind: Kind, is_ok: bool, is_retry: bool, now: Instant) {
        if is_ok {
            self.last_success = Some(now);
        }
        if is_retry {
            return;
        }
        if self.buckets.back().is_none_or(|last| now - last.began > self.window / BUCKETS) {
            self.buckets.retain(|bucket| now - bucket.began <= self.window);
            self.buckets.push_back(Bucket { began: now, outcomes: Vec::new() });
        }
        let outcomes = &mut self.buckets.back_mut().expect("one was added").outcomes;
        let index = outcomes.iter().position(|(known, _)| *known == kind).unwrap_or_else(|| {
            outcomes.push((kind, Outcomes::default()));
            outcomes.len() - 1
        });
        let Outcomes { ok, failed } = &mut outcomes[index].1;
        *if is_ok { ok } else { failed } += 1.0;
    }

    /// Whether a key that is served like the others may have had these `failures` by chance.
    pub fn explains(&self, failures: &Failures, now: Instant) -> bool {
        let mut counts = BTreeMap::new();
        for (_, kind) in failures.0.iter().rev().take_while(|(at, _)| now - *at <= self.window) {
            *counts.entry(*kind).or_default() += 1;
        }
        self.explains_counts(counts, now)
    }

    /// As [`explains`](Self::explains), for so many failures of each kind. A driver that has had no success at all
    /// is not served, whichever key shows it.
    pub fn explains_counts(&self, counts: impl IntoIterator<Item = (Kind, u32)>, now: Instant) -> bool {
        let chance = |(kind, count): (Kind, u32)| {
            let alike = self.outcomes(|other| other == kind, now);
            // The driver's only key may be read-only, and a rare kind may have too few successes to compare with.
            match alike.ok > 0.0 && alike.failed > 0.0 {
                true => alike.chance_of(count),
                false => alike.chance_of(count).min(self.outcomes(|_| true, now).chance_of(count)),
            }
        };
        self.last_success.is_some_and(|at| now - at <= self.window)
            && counts.into_iter().map(chance).product::<f64>() >= SIGNIFICANCE
    }

    fn outcomes(&self, counts: impl Fn(Kind) -> bool, now: Instant) -> Outcomes {
        let recent = self.buckets.iter().filter(|bucket| now - bucket.began <= self.window);
        let counted = recent.flat_map(|bucket| &bucket.outcomes).filter(|(kind, _)| counts(kind));
        counted.fold(Outcomes::default(), |sum, (_, each)| Outcomes {
            ok: sum.ok + each.ok,
            failed: sum.failed + each.failed,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const WINDOW: Duration = Duration::from_secs(4);

    /// How many failed writes are too many for chance, after these successes and failures of each kind.
    fn needed(others: &[(Kind, u32, u32)]) -> Option<u32> {
        let (mut baseline, now) = (Baseline::new(WINDOW), Instant::now());
        for &(kind, ok, failed) in others {
            (0..ok + failed).for_each(|nth| baseline.add(kind, nth < ok, false, now));
        }
        (0..1000).for_each(|_| baseline.add("write", false, true, now));
        (0..1000).find(|&count| !baseline.explains_counts([("write", count)], now))
    }

    #[test]
    fn the_more_other_requests_fail_the_more_failures_a_key_needs() {
        let of_200 = |failed| needed(&[("write", 200 - failed, failed), ("read", 1000, 0)]);
        assert_eq!([0, 25, 100, 180].map(of_200), [3, 8, 22, 178].map(Some));
    }

    #[test]
    fn a_drivers_only_key_is_compared_with_its_other_requests() {
        assert_eq!(needed(&[("write", 0, 1), ("read", 100, 0)]), Some(5));
        assert_eq!(needed(&[("write", 0, 100), ("read", 5, 95)]), None);
        assert_eq!(needed(&[("write", 0, 1)]), Some(0));
    }

    #[test]
    fn a_rare_kind_that_fails_for_no_other_key_is_compared_with_all_requests() {
        assert_eq!(needed(&[("write", 4, 0), ("read", 200, 0)]), Some(3));
        assert_eq!(needed(&[("write", 200, 0), ("read", 20, 180)]), Some(3));
        assert_eq!(needed(&[("write", 4, 36), ("read", 200, 0)]), Some(579));
    }

    /// The store refuses every request but for 120 ms in each 1.5 s. Of 8 keys, key 0 is never asked then.
    #[test]
    fn known_bug_d_340_failures_while_the_whole_store_fails_do_not_single_out_a_key() {
        let (mut baseline, mut failures, start) =
            (Baseline::new(WINDOW), Failures::default(), Instant::now());
        let mut is_failing = [false; 8];
        for tick in 0..800 {
            let (now, key) = (start + Duration::from_millis(5 * tick), tick as usize % 8);
            let is_ok = 5 * tick % 1500 < 120;
            if key == 0 && is_ok {
                continue;
            } else if key == 0 {
                failures.add("write", now);
            }
            baseline.add("write", is_ok, std::mem::replace(&mut is_failing[key], !is_ok), now);
        }
        assert!(baseline.explains(&failures, start + WINDOW));
    }

    #[test]
    fn failures_and_successes_during_the_fault_are_forgotten_by_the_end_of_the_limit() {
        let (mut baseline, mut failures, start) =
            (Baseline::new(WINDOW), Failures::default(), Instant::now());
        for _ in 0..100 {
            baseline.add("write", true, false, start);
            failures.add("write", start);
        }
        assert!(!baseline.explains(&failures, start));
        let later = start + WINDOW.mul_f64(1.01);
        for nth in 0..20 {
            baseline.add("write", nth < 2, false, later);
            failures.add("write", later);
        }
        assert!(baseline.explains(&failures, later));
    }
}
