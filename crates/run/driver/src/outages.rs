//! Sets each failure of a key against the requests that were issued at about the same time.
//!
//! A store may fail every request for a while, and a key that is retried meanwhile fails dozens of times for one cause.
//! So time is cut into *gaps*, each of which ends with a success. If no other key began to fail in a gap, the key's
//! failures there are its own. Otherwise they show only that the success which ended the gap went to another key.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

/// The oldest slots beyond this many are forgotten.
const MAX_SLOTS: usize = 1 << 16;

/// Numbers a span of time, within which requests have no order.
pub type Slot = u64;

/// The outcomes of requests, by when they were issued. A timeout is known long after the successes that followed it.
#[derive(Default)]
pub struct Timeline(BTreeMap<Slot, Tally>);

#[derive(Clone, Copy, Default)]
struct Tally {
    ok: u32,
    failed: u32,
    /// Those failures whose keys were not already failing.
    onsets: u32,
}

/// The slots after one with a success, up to and including the next, for a key that failed in them.
pub struct Gap {
    /// How many times the key failed.
    pub failures: usize,
    /// Of the other keys' requests.
    others: Tally,
}

impl Timeline {
    pub fn add(&mut self, issued: Slot, is_ok: bool, is_retry: bool) {
        let tally = self.0.entry(issued).or_default();
        tally.ok += u32::from(is_ok);
        tally.failed += u32::from(!is_ok);
        tally.onsets += u32::from(!is_ok && !is_retry);
        if self.0.len() > MAX_SLOTS {
            self.0.pop_first();
        }
    }

    pub fn has_success_since(&self, from: Slot) -> bool {
        self.0.range(from..).any(|(_, tally)| tally.ok > 0)
    }

    pub fn last_success(&self) -> Option<Slot> {
        self.0.iter().rfind(|(_, tally)| tally.ok > 0).map(|(&slot, _)| slot)
    }

    /// The share of the requests issued since then that failed.
    pub fn failed_share(&self, from: Slot) -> f64 {
        let (ok, failed) =
            self.0.range(from..).fold((0, 0), |sum, (_, it)| (sum.0 + it.ok, sum.1 + it.failed));
        f64::from(failed) / f64::from((ok + failed).max(1))
    }

    /// The successes and the failures in these `slots`, less the longest run of failures, which may be due to a fault.
    pub fn outcomes_but_for_one_outage(&self, slots: RangeInclusive<Slot>) -> (u32, u32) {
        let (mut ok, mut failed, mut run, mut longest) = (0, 0, 0, 0);
        for (_, tally) in self.0.range(slots) {
            (ok, failed, run) = (ok + tally.ok, failed + tally.failed, run + tally.failed);
            longest = run.max(longest);
            run = if tally.ok > 0 { 0 } else { run };
        }
        (ok, failed - longest)
    }

    pub fn failures_since(&self, from: Slot) -> u32 {
        self.0.range(from..).map(|(_, tally)| tally.failed).sum()
    }

    /// The gaps that hold a key's sorted `failures`, in order. `onset` is its first failure ever.
    pub fn gaps(&self, mut failures: &[Slot], onset: Option<Slot>) -> Vec<Gap> {
        let mut gaps = Vec::new();
        while let Some(&first) = failures.first() {
            let is_success = |(_, tally): &(&Slot, &Tally)| tally.ok > 0;
            let before = self.0.range(..first).rfind(is_success);
            let after = self.0.range(first..).find(is_success);
            // A failure in the slot of the earlier success may have followed it.
            let slots = before.map_or(0, |(&slot, _)| slot)..=after.map_or(Slot::MAX, |(&slot, _)| slot);
            let count = failures.partition_point(|slot| slot <= slots.end());
            let (failed, onsets) = self
                .0
                .range(slots.clone())
                .fold((0, 0), |sum, (_, it)| (sum.0 + it.failed, sum.1 + it.onsets));
            let earlier = before.map_or(0, |(_, tally)| tally.failed);
            let others = Tally {
                ok: after.map_or(0, |(_, tally)| tally.ok),
                failed: (failed - earlier).saturating_sub(count as u32),
                onsets: onsets.saturating_sub(onset.is_some_and(|at| slots.contains(&at)).into()),
            };
            gaps.push(Gap { failures: count, others });
            failures = &failures[count..];
        }
        gaps
    }
}

impl Gap {
    pub fn has_ended(&self) -> bool {
        self.others.ok > 0
    }

    /// Whether another key began to fail too.
    pub fn is_shared(&self) -> bool {
        self.others.onsets > 0
    }

    /// That the gap's successes all went to other keys, if this one had so many `failures`. The key counts for at most
    /// half of the gap's requests, since retries follow each other quickly while a store refuses them.
    pub fn chance_of(&self, failures: u32) -> f64 {
        let Tally { ok, failed, .. } = self.others;
        (1..=failures.min(ok + failed))
            .map(|nth| f64::from(failed + nth) / f64::from(ok + failed + nth))
            .product()
    }
}
