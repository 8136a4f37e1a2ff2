//! Tells a key that the store does not serve from one that was unlucky.
//!
//! An overloaded store fails a share of all requests, so of many keys some fail many times in a row. A key's failures
//! are therefore compared, by Fisher's exact test, with the outcomes of recent requests of the same kind. That baseline
//! leaves out the requests for keys that were already failing, so that a dead shard's retries don't excuse it.
//!
//! That test takes requests to be independent. So the key must also take a second one, in which the failures that it
//! [shared with other keys](crate::outages) count for little.
//!
//! Only the last `store.ready.heal` counts, so that at the end of the store's limit nothing dates from the fault.

use std::cell::Cell;
use std::collections::{BTreeMap, VecDeque};
use std::iter::repeat_n;
use std::ops::Range;
use std::time::Duration;

use tokio::time::Instant;

use crate::outages::{Gap, Slot, Timeline};

/// Failures that are less likely than this are not chance.
pub const SIGNIFICANCE: f64 = 1e-6;
/// The same for the second test. That sets aside most of a dead key's failures if most other keys are dead too.
const SIGNIFICANCE_WITH_OUTAGES: f64 = 1e-4;
/// The baseline forgets its outcomes in this many steps.
const BUCKETS: u32 = 8;
/// The timelines have this many slots in one window.
const SLOTS: u32 = 4096;
/// A test that reads a whole timeline is repeated only after this long.
pub const VERDICT_LIFETIME: Duration = Duration::from_millis(50);
/// After this many limits with no success, a store is dead however few requests were tried. The nemesis waits for two.
const MAX_SILENT_LIMITS: f64 = 1.75;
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
    /// When the first slot of the timelines began.
    origin: Instant,
    /// These have the retries too.
    timeline: Timeline,
    timelines_by_kind: BTreeMap<Kind, Timeline>,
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
pub struct Failures {
    /// Each from its issue to its outcome.
    latest: VecDeque<(Range<Instant>, Kind)>,
    /// When the first was issued, and its kind.
    onset: Option<(Instant, Kind)>,
    /// When outages were last tried as an explanation, and whether they were one.
    outage_test: Cell<Option<(Instant, bool)>>,
}

impl Failures {
    pub fn add(&mut self, kind: Kind, during: Range<Instant>) {
        self.onset.get_or_insert((during.start, kind));
        crate::written::push_within(&mut self.latest, (during, kind), MAX_FAILURES);
    }

    pub fn any_after(&self, time: Instant) -> bool {
        self.latest.back().is_some_and(|(during, _)| during.end > time)
    }

    pub fn last_kind(&self) -> Option<Kind> {
        self.latest.back().map(|&(_, kind)| kind)
    }

    /// The kind of each that ended `within` that time before `now`, and when it was issued.
    fn recent(&self, within: Duration, now: Instant) -> impl Iterator<Item = (Kind, Instant)> {
        let recent = self.latest.iter().rev().take_while(move |(during, _)| now - during.end <= within);
        recent.map(|(during, kind)| (*kind, during.start))
    }
}

impl Baseline {
    pub fn new(window: Duration) -> Baseline {
        let (buckets, timeline, timelines_by_kind) = Default::default();
        Baseline { window, buckets, last_success: None, origin: Instant::now(), timeline, timelines_by_kind }
    }

    /// Learns the outcome of any request, at the end of `during`. It `is_retry` if its key was already failing.
    pub fn add(&mut self, kind: Kind, is_ok: bool, is_retry: bool, during: Range<Instant>) {
        let (slot, now) = (self.slot(during.start), during.end);
        self.timeline.add(slot, is_ok, is_retry);
        self.timelines_by_kind.entry(kind).or_default().add(slot, is_ok, is_retry);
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

    pub fn has_successes(&self, now: Instant) -> bool {
        self.last_success.is_some_and(|at| now - at <= self.window)
    }

    /// Of all recent requests, even retries.
    pub fn failed_share(&self, now: Instant) -> f64 {
        self.timeline.failed_share(self.first_recent_slot(now))
    }

    /// For a driver with no recent success: whether at least `least_share` of its requests failed up to its last one, and
    /// so few have been tried in the last limit that all may have failed by chance.
    pub fn explains_silence(&self, least_share: f64, now: Instant) -> bool {
        let is_recent =
            self.last_success.is_some_and(|at| now - at <= self.window.mul_f64(MAX_SILENT_LIMITS));
        let Some(until) = self.timeline.last_success().filter(|_| is_recent) else { return false };
        let (ok, failed) =
            self.timeline.outcomes_but_for_one_outage(until.saturating_sub(SLOTS.into())..=until);
        let before = Outcomes { ok: ok.into(), failed: failed.into() };
        before.failed >= least_share * (before.ok + before.failed)
            && before.chance_of(self.timeline.failures_since(self.first_recent_slot(now))) >= SIGNIFICANCE
    }

    /// Whether a key that is served like the others may have had these `failures` by chance. A driver that has had no
    /// success at all is not served, whichever key shows it.
    pub fn explains(&self, failures: &Failures, now: Instant) -> bool {
        let mut counts = BTreeMap::new();
        failures.recent(self.window, now).for_each(|(kind, _)| *counts.entry(kind).or_default() += 1);
        let by_outages = || {
            let known = failures.outage_test.get().filter(|&(at, _)| now - at <= VERDICT_LIFETIME);
            let test = known.unwrap_or_else(|| {
                (now, self.chance_with_outages(failures, now) >= SIGNIFICANCE_WITH_OUTAGES)
            });
            failures.outage_test.set(Some(test));
            test.1
        };
        self.explains_counts(counts, now) || self.has_successes(now) && by_outages()
    }

    /// As [`explains`](Self::explains), for so many independent failures of each kind.
    pub fn explains_counts(&self, counts: impl IntoIterator<Item = (Kind, u32)>, now: Instant) -> bool {
        self.has_successes(now) && self.chance_of(counts, now) >= SIGNIFICANCE
    }

    /// Counts a failure as independent only if no other key began to fail between the successes on each side of it.
    fn chance_with_outages(&self, failures: &Failures, now: Instant) -> f64 {
        let mut recent: Vec<_> =
            failures.recent(self.window, now).map(|(kind, at)| (self.slot(at), kind)).collect();
        recent.sort_unstable();
        let onset = failures.onset.map(|(at, kind)| (self.slot(at), kind));
        let slots: Vec<Slot> = recent.iter().map(|&(slot, _)| slot).collect();
        let gaps = self.timeline.gaps(&slots, onset.map(|(slot, _)| slot));
        // A rare kind may have no other request during an outage of the whole store.
        let is_alone =
            gaps.iter().flat_map(|gap| repeat_n(gap.has_ended() && !gap.is_shared(), gap.failures));
        let mut by_kind = BTreeMap::<Kind, (Vec<Slot>, Vec<bool>)>::new();
        for (&(slot, kind), is_alone) in recent.iter().zip(is_alone) {
            by_kind.entry(kind).or_default().extend([(slot, is_alone)]);
        }
        let chance = |(kind, (slots, is_alone)): (Kind, (Vec<Slot>, Vec<bool>))| {
            let alike = self.timelines_by_kind.get(kind);
            let gaps = match alike.filter(|alike| alike.has_success_since(self.first_recent_slot(now))) {
                Some(alike) => alike.gaps(&slots, onset.filter(|it| it.1 == kind).map(|(slot, _)| slot)),
                None => self.timeline.gaps(&slots, onset.map(|(slot, _)| slot)),
            };
            let (mut is_alone, mut independent) = (is_alone.into_iter(), 0);
            let of_shared = |gap: &Gap| {
                let alone = is_alone.by_ref().take(gap.failures).filter(|&it| it && !gap.is_shared()).count();
                independent += alone as u32;
                gap.chance_of((gap.failures - alone) as u32)
            };
            gaps.iter().map(of_shared).product::<f64>() * self.chance_of([(kind, independent)], now)
        };
        by_kind.into_iter().map(chance).product()
    }

    fn slot(&self, time: Instant) -> Slot {
        ((time - self.origin).div_duration_f64(self.window) * f64::from(SLOTS)) as Slot
    }

    fn first_recent_slot(&self, now: Instant) -> Slot {
        self.slot(now).saturating_sub(SLOTS.into())
    }

    fn chance_of(&self, counts: impl IntoIterator<Item = (Kind, u32)>, now: Instant) -> f64 {
        let chance = |(kind, count): (Kind, u32)| {
            let alike = self.outcomes(|other| other == kind, now);
            // The driver's only key may be read-only, and a rare kind may have too few successes to compare with.
            match alike.ok > 0.0 && alike.failed > 0.0 {
                true => alike.chance_of(count),
                false => alike.chance_of(count).min(self.outcomes(|_| true, now).chance_of(count)),
            }
        };
        counts.into_iter().map(chance).product()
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
            (0..ok + failed).for_each(|nth| baseline.add(kind, nth < ok, false, now..now));
        }
        (0..1000).for_each(|_| baseline.add("write", false, true, now..now));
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
    fn failures_while_the_whole_store_fails_do_not_single_out_a_key() {
        let (mut baseline, mut failures, start) =
            (Baseline::new(WINDOW), Failures::default(), Instant::now());
        let mut is_failing = [false; 8];
        for tick in 0..800 {
            let (now, key) = (start + Duration::from_millis(5 * tick), tick as usize % 8);
            let is_ok = 5 * tick % 1500 < 120;
            if key == 0 && is_ok {
                continue;
            } else if key == 0 {
                failures.add("write", now..now);
            }
            baseline.add("write", is_ok, std::mem::replace(&mut is_failing[key], !is_ok), now..now);
        }
        assert!(baseline.explains(&failures, start + WINDOW));
    }

    /// Whether key 0 is blamed at some time after its first limit. Each of `keys` is asked in turn, `rate` a second in all,
    /// and a failure is known after `timeout` ms. `outcome` is given the time in ms and the key, or declines the request.
    fn is_blamed(
        keys: u64,
        rate: u64,
        timeout: u64,
        mut outcome: impl FnMut(u64, u64) -> Option<bool>,
    ) -> bool {
        let (mut baseline, mut failures, start) =
            (Baseline::new(WINDOW), Failures::default(), Instant::now());
        let request = |nth: u64| {
            let (issued, key) = (nth * 1000 / rate, nth % keys);
            outcome(issued, key).map(|is_ok| (issued + timeout * u64::from(!is_ok), issued, key, is_ok))
        };
        let mut requests: Vec<_> = (0..8 * rate).filter_map(request).collect();
        requests.sort_unstable();
        let mut is_failing = vec![false; keys as usize];
        requests.into_iter().any(|(ended, issued, key, is_ok)| {
            let [issued, now] = [issued, ended].map(|millis| start + Duration::from_millis(millis));
            baseline.add(
                "write",
                is_ok,
                std::mem::replace(&mut is_failing[key as usize], !is_ok),
                issued..now,
            );
            if key == 0 {
                failures.add("write", issued..now);
            }
            (4000..8000).contains(&ended) && !baseline.explains(&failures, now)
        })
    }

    #[test]
    fn a_key_that_misses_every_burst_of_service_is_not_blamed() {
        for (period, burst) in [(1500, 120), (1000, 500), (400, 50), (2000, 1500)] {
            for (keys, rate, timeout) in
                [(3, 200, 0), (8, 200, 0), (8, 200, 500), (8, 50, 900), (40, 1000, 1400)]
            {
                let outcome = |at, key| Some(at % period < burst).filter(|&is_ok| !(is_ok && key == 0));
                assert!(!is_blamed(keys, rate, timeout, outcome), "{period} {burst} {keys} {rate} {timeout}");
            }
        }
    }

    #[test]
    fn a_dead_key_is_blamed_at_a_low_rate_among_other_dead_keys_and_if_the_store_also_has_outages() {
        for timeout in [0, 500, 3000] {
            assert!(is_blamed(3, 10, timeout, |_, key| Some(key > 0)), "{timeout}");
            assert!(is_blamed(9, 50, timeout, |_, key| Some(key % 3 > 0)), "{timeout}");
            assert!(is_blamed(8, 200, timeout, |at, key| Some(key > 0 && at % 1000 < 500)), "{timeout}");
        }
    }

    #[test]
    fn failures_and_successes_during_the_fault_are_forgotten_by_the_end_of_the_limit() {
        let (mut baseline, mut failures, start) =
            (Baseline::new(WINDOW), Failures::default(), Instant::now());
        for _ in 0..100 {
            baseline.add("write", true, false, start..start);
            failures.add("write", start..start);
        }
        assert!(!baseline.explains(&failures, start));
        let later = start + WINDOW.mul_f64(1.01);
        for nth in 0..20 {
            baseline.add("write", nth < 2, false, later..later);
            failures.add("write", later..later);
        }
        assert!(baseline.explains(&failures, later));
    }
}
