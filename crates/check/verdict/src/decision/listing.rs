//! The violations that a result shows with their witnesses.
//!
//! A witness takes from 3 kB to many megabytes, and every later process parses the whole list. So the list is bounded by
//! bytes. It has the earliest violation of each kind whatever its size, and then the earliest others that there is room for,
//! since those are the least likely to be the effect of another, or of a host's failure. The choice does not depend on the order
//! in which threads and checkers find them. No rule may depend on it either: rules read the [`Tally`](super::Tally).

use std::collections::BTreeSet;

use history::Anomaly;
use serde::{Deserialize, Serialize};

use super::Violation;

/// The memory of a list. A process has up to five copies while it writes or reads a result.
const MAX_BYTES: usize = 32 << 20;

/// When a witness ended, and its key and kind, by which violations compete for a place.
type Rank = (i64, String, Anomaly);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Listing {
    limit: usize,
    /// In order of arrival, so a key's further violations come after its first.
    violations: Vec<Violation>,
    bytes: usize,
    /// The first rank that there has been no room for.
    cutoff: Option<Rank>,
}

impl Default for Listing {
    fn default() -> Listing {
        Listing::of_at_most(Listing::DEFAULT_LIMIT)
    }
}

impl Listing {
    pub const DEFAULT_LIMIT: usize = 10_000;

    /// Whoever asks for more than the default number gets them, whatever their size.
    pub(super) fn of_at_most(limit: usize) -> Listing {
        Listing { limit, violations: Vec::new(), bytes: 0, cutoff: None }
    }

    pub(super) fn limit(&self) -> usize {
        self.limit
    }

    fn max_bytes(&self) -> usize {
        if self.limit > Listing::DEFAULT_LIMIT { usize::MAX } else { MAX_BYTES }
    }

    /// The list may grow to twice its limits before it is trimmed, so that trimming costs little for each violation.
    pub fn add(&mut self, violation: Violation) {
        self.bytes += violation.footprint();
        self.violations.push(violation);
        if self.violations.len() / 2 > self.limit || self.bytes / 2 > self.max_bytes() {
            self.trim();
        }
    }

    pub(super) fn merge(&mut self, other: Listing) {
        self.cutoff = self.cutoff.take().into_iter().chain(other.cutoff).min();
        other.violations.into_iter().for_each(|violation| self.add(violation));
    }

    pub(super) fn retain(&mut self, keep: impl FnMut(&Violation) -> bool) {
        self.violations.retain(keep);
        self.bytes = self.violations.iter().map(Violation::footprint).sum();
    }

    pub(super) fn trim(&mut self) {
        let rank = |it: &Violation| (it.witness_end().map_or(i64::MAX, |end| end.0), it.key.clone(), it.kind);
        let mut ranked = Vec::from_iter(self.violations.iter().map(rank).zip(0..));
        ranked.sort_unstable();
        let (mut is_kept, mut sorts) = (vec![false; ranked.len()], BTreeSet::new());
        for &(_, index) in &ranked {
            // A kind keeps a witness even if those that rest on the clocks are withdrawn.
            let violation: &Violation = &self.violations[index];
            is_kept[index] = sorts.insert((violation.kind, violation.holds_under_any_clock()));
        }
        ranked.retain(|&(_, index)| !is_kept[index]);
        let mut bytes = 0;
        for (place, (rank, index)) in (sorts.len()..).zip(ranked) {
            bytes += self.violations[index].footprint();
            if self.cutoff.as_ref().is_some_and(|cutoff| *cutoff <= rank) {
                break;
            }
            if place >= self.limit || bytes > self.max_bytes() {
                self.cutoff = Some(rank);
                break;
            }
            is_kept[index] = true;
        }
        let mut is_kept = is_kept.into_iter();
        self.retain(|_| is_kept.next() == Some(true));
    }

    pub(super) fn as_slice(&self) -> &[Violation] {
        &self.violations
    }

    pub(super) fn iter_mut(&mut self) -> impl Iterator<Item = &mut Violation> {
        self.violations.iter_mut()
    }

    pub fn into_vec(mut self) -> Vec<Violation> {
        self.trim();
        self.violations
    }
}
