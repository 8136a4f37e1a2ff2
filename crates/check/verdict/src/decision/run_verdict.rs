//! The part of a result that every check and every run has.

use std::collections::{BTreeMap, BTreeSet};

use history::{Anomaly, Model, count};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use super::tally::split_first_and_further;
use crate::{KeyCounts, Reason, Tally, UnknownKey, Verdict, Violation};

/// A verdict and its evidence. It can be computed by `reach` or read from a file, but not constructed.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct RunVerdict {
    verdict: Verdict,
    /// One line that names every verdict that applies.
    headline: String,
    /// Every reason why the verdict is not a pass, the most severe first.
    reasons: Vec<Reason>,
    /// Every operation in the history, whatever its outcome.
    operations: u64,
    /// The operations of the keys that passed.
    #[serde(default)]
    certified_operations: u64,
    keys: KeyCounts,
    /// One violation for each violated key, up to a limit.
    violations: Vec<Violation>,
    /// The violated keys' anomalies of other kinds, one of each. They are sought only if the plan lists a known violation.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    further_violations: Vec<Violation>,
    /// The violated keys that were searched to their end for anomalies of other kinds.
    #[serde(default, skip_serializing_if = "is_zero")]
    searched_keys: u64,
    /// The operations of those keys, less those that their anomalies involve.
    #[serde(default, skip_serializing_if = "is_zero")]
    searched_operations: u64,
    /// How many keys have each kind of violation, listed or not.
    #[serde(default)]
    violated_by_kind: BTreeMap<Anomaly, u64>,
    unknown_keys: Vec<UnknownKey>,
    /// What the verdict does not cover.
    notes: Vec<String>,
}

impl RunVerdict {
    /// Computes the verdict from the tally of all keys and the caller's `reasons` against a pass.
    pub fn reach(tally: Tally, mut reasons: Vec<Reason>) -> RunVerdict {
        reasons.extend(reasons_in(&tally));
        reasons.sort_by_key(|reason| reason.verdict);

        let (keys, certified_operations) = (tally.keys(), tally.certified().count());
        let violated_by_kind = tally.violated_by_kind();
        let mut violations = tally.listing.into_vec();
        violations.sort_by(|a, b| a.key.cmp(&b.key));
        let (violations, further_violations) = split_first_and_further(violations);
        let mut unknown_keys = [tally.undecided, tally.some_unchecked].concat();
        unknown_keys.sort_by(|a, b| a.key.cmp(&b.key));
        RunVerdict {
            verdict: reasons.first().map_or(Verdict::Pass, |reason| reason.verdict),
            headline: headline(&reasons),
            reasons,
            operations: tally.operations,
            certified_operations,
            keys,
            violations,
            further_violations,
            searched_keys: tally.searched,
            searched_operations: tally.searched_operations,
            violated_by_kind,
            unknown_keys,
            notes: Vec::new(),
        }
    }

    /// Rewords the headline of a violation if the run `was_stopped` at it, and is invalid only for shortfalls, since
    /// "and invalid" would suggest that the violation is in doubt. The reasons are unchanged.
    pub(crate) fn stopped_early(mut self, was_stopped: bool) -> RunVerdict {
        let (invalid, others): (Vec<_>, Vec<_>) =
            self.reasons.iter().cloned().partition(|reason| reason.verdict == Verdict::Invalid);
        if self.verdict == Verdict::Violation && was_stopped && invalid.iter().all(Reason::is_shortfall) {
            self.headline = format!("{}, in a run that stopped early", headline(&others));
        }
        self
    }

    /// Adds to the headline of a pass the consistency level that `model` asks for, if the model has several, and
    /// notes what any verdict under it takes on trust.
    pub fn at_level_of(mut self, model: Model) -> RunVerdict {
        self.notes.extend(model.group().and_then(|model| model.assumption()));
        self.qualified_by(level_of(model))
    }

    /// Writes the headline of a pass again, for a run of several segments whose rate has this `limit`.
    pub(crate) fn requalified_by(mut self, model: Model, limit: Option<String>) -> RunVerdict {
        if self.verdict == Verdict::Pass {
            self.headline = headline(&[]);
        }
        self.qualified_by(level_of(model)).qualified_by(limit)
    }

    /// Adds to the headline of a pass something that limits what it proves.
    pub(crate) fn qualified_by(mut self, limit: Option<String>) -> RunVerdict {
        if let (Verdict::Pass, Some(limit)) = (self.verdict, limit) {
            self.headline = format!("{}, {limit}", self.headline);
        }
        self
    }

    pub(crate) fn mark_simulated(&mut self) {
        self.headline += " (simulated)";
    }

    /// Adds `more` reasons against a pass.
    pub(crate) fn add_reasons(&mut self, more: Vec<Reason>) {
        if !more.is_empty() {
            self.reasons.splice(..0, more);
            self.reasons.sort_by_key(|reason| reason.verdict);
            (self.verdict, self.headline) = (self.reasons[0].verdict, headline(&self.reasons));
        }
    }

    /// Adds the keys of an `earlier` segment, each under the name that `rename` gives it, but none of its reasons.
    pub(crate) fn add_keys_of(&mut self, mut earlier: RunVerdict, rename: impl Fn(&str) -> String) {
        for violation in earlier.violations.iter_mut().chain(&mut earlier.further_violations) {
            violation.key = rename(&violation.key);
            for key in violation.witness.iter_mut().filter_map(|op| op.get_mut("key")) {
                *key = violation.key.clone().into();
            }
        }
        earlier.unknown_keys.iter_mut().for_each(|unknown| unknown.key = rename(&unknown.key));
        self.operations += earlier.operations;
        self.certified_operations += earlier.certified_operations;
        self.searched_keys += earlier.searched_keys;
        self.searched_operations += earlier.searched_operations;
        self.keys.total += earlier.keys.total;
        self.keys.passed += earlier.keys.passed;
        self.keys.violated += earlier.keys.violated;
        self.keys.unknown += earlier.keys.unknown;
        self.violations.splice(..0, earlier.violations);
        self.further_violations.splice(..0, earlier.further_violations);
        self.unknown_keys.splice(..0, earlier.unknown_keys);
        for (kind, keys) in earlier.violated_by_kind {
            *self.violated_by_kind.entry(kind).or_default() += keys;
        }
    }

    /// Says what the verdict does not cover.
    pub fn note(&mut self, note: impl Into<String>) {
        self.notes.push(note.into());
    }

    /// Shortens the list of violations, and drops the only one of a kind last. The verdict and the counts stay.
    pub fn list_at_most(&mut self, violations: usize) {
        let kinds = BTreeSet::from_iter(self.violations.iter().map(|it| it.kind)).len();
        let (mut others, mut seen) = (0..violations.saturating_sub(kinds), BTreeSet::new());
        self.violations.retain(|it| seen.insert(it.kind) || others.next().is_some());
        self.violations.truncate(violations);
    }

    pub fn verdict(&self) -> Verdict {
        self.verdict
    }

    pub fn headline(&self) -> &str {
        &self.headline
    }

    pub fn reasons(&self) -> &[Reason] {
        &self.reasons
    }

    /// Whether there are reasons against a pass, and more testing could make up for all of them.
    pub fn has_only_shortfalls(&self) -> bool {
        !self.reasons.is_empty() && self.reasons.iter().all(Reason::is_shortfall)
    }

    pub fn operations(&self) -> u64 {
        self.operations
    }

    pub fn certified_operations(&self) -> u64 {
        self.certified_operations
    }

    pub fn keys(&self) -> KeyCounts {
        self.keys
    }

    /// What was checked and how the keys fared, in one line.
    pub fn totals(&self) -> String {
        let KeyCounts { total, passed, violated, unknown } = self.keys;
        let (operations, keys) = (count(self.operations, "operation"), count(total, "key"));
        format!("{operations} on {keys}: {passed} passed, {violated} violated, {unknown} unknown")
    }

    pub fn violations(&self) -> &[Violation] {
        &self.violations
    }

    /// Each key's first violation, and then the further ones.
    pub fn all_violations(&self) -> impl Iterator<Item = &Violation> {
        self.violations.iter().chain(&self.further_violations)
    }

    /// The first violations of up to `keys` keys, and then one of each kind that is not among them.
    pub fn sample(&self, keys: usize) -> impl Iterator<Item = &Violation> {
        let (first, mut kinds) = (keys.min(self.violations.len()), BTreeSet::new());
        let is_shown = move |(index, it): &(usize, &Violation)| kinds.insert(it.kind) || *index < first;
        self.all_violations().enumerate().filter(is_shown).map(|(_, violation)| violation)
    }

    /// The operations of the keys that passed, and those that the search of the violated keys found legal.
    pub fn checked_operations(&self) -> u64 {
        self.certified_operations + self.searched_operations
    }

    /// The violated keys that may have an anomaly of a kind that is not counted.
    pub fn unsearched_keys(&self) -> u64 {
        self.keys.violated.saturating_sub(self.searched_keys)
    }

    pub fn violated_by_kind(&self) -> &BTreeMap<Anomaly, u64> {
        &self.violated_by_kind
    }

    pub fn unknown_keys(&self) -> &[UnknownKey] {
        &self.unknown_keys
    }

    pub fn notes(&self) -> &[String] {
        &self.notes
    }
}

fn level_of(model: Model) -> Option<String> {
    model.group().and_then(|model| model.level()).map(|level| format!("with {level}"))
}

fn is_zero(number: &u64) -> bool {
    *number == 0
}

fn reasons_in(tally: &Tally) -> Vec<Reason> {
    let mut reasons = Vec::new();
    let by_kind = tally.violated_by_kind();
    if !by_kind.is_empty() {
        let deeds =
            by_kind.into_iter().map(|(kind, keys)| format!("{} {}", count(keys, "key"), kind.phrase()));
        reasons.push(Reason {
            verdict: Verdict::Violation,
            class: None,
            why: deeds.collect::<Vec<_>>().join("; "),
        });
    }
    let keys = tally.keys();
    if tally.ok_operations == 0 {
        reasons.push(Reason::shortfall("no operation succeeded, so nothing was tested"));
    } else if keys.total == 0 {
        reasons.push(Reason::unknown("there are operations, and no key was checked"));
    }
    if keys.unknown > 0 {
        reasons.push(Reason::unknown(format!("{} could not be decided", count(keys.unknown, "key"))));
    }
    reasons
}

/// `reasons` are sorted with the most severe first.
fn headline(reasons: &[Reason]) -> String {
    let mut verdicts: Vec<Verdict> = reasons.iter().map(|reason| reason.verdict).collect();
    verdicts.dedup();
    let Some((first, rest)) = verdicts.split_first() else { return Verdict::Pass.to_string() };
    rest.iter().fold(first.to_string(), |headline, verdict| match verdict {
        Verdict::Violation => format!("{headline}, and a violation before the gap"),
        Verdict::StoreFailure => format!("{headline}, and a store failure"),
        Verdict::Unknown => format!("{headline}, and some keys unknown"),
        other => format!("{headline}, and {other}"),
    })
}
