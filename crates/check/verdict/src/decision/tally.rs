//! The count of passed, violated and unknown keys.

use std::collections::BTreeMap;

use history::{Anomaly, Op, OpSetDigest};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use verifier::{Certified, Confirmed};

/// How many keys there are, and how they fared. The three parts add up to the total.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct KeyCounts {
    pub total: u64,
    pub passed: u64,
    pub violated: u64,
    pub unknown: u64,
}

/// A key whose history is illegal, and the proof.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct Violation {
    pub key: String,
    pub kind: Anomaly,
    pub explanation: String,
    /// Operation objects, as in the history.
    pub witness: Vec<serde_json::Value>,
    /// Whether a checker confirmed the witness under causal bounds, after a clock had broken the drift limit. Such a
    /// violation stands even if the record is lost.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub under_causal_bounds: bool,
}

impl Violation {
    /// A violation under the skew bounds that were measured.
    pub fn new(
        key: String,
        kind: Anomaly,
        explanation: String,
        witness: Vec<serde_json::Value>,
    ) -> Violation {
        Violation { key, kind, explanation, witness, under_causal_bounds: false }
    }
}

/// A key that was not decided.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct UnknownKey {
    pub key: String,
    pub reason: String,
}

/// The keys decided so far. Each thread or process keeps a tally, and the tallies are merged at the end.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Tally {
    /// How many violations, and how many unchecked keys, are listed. The counts go on beyond it.
    limit: usize,
    pub(super) operations: u64,
    pub(super) ok_operations: u64,
    pub(super) passed: u64,
    certified: OpSetDigest,
    pub(super) violated: BTreeMap<Anomaly, u64>,
    /// How many violated keys have each kind of anomaly besides the one that they are counted under.
    #[serde(default)]
    pub(super) further: BTreeMap<Anomaly, u64>,
    /// The violated keys that are known to have no anomaly of any other kind.
    #[serde(default)]
    pub(super) searched: u64,
    /// Their operations, less those that their anomalies involve.
    #[serde(default)]
    pub(super) searched_operations: u64,
    /// A key's further violations come after its first.
    pub(super) violations: Vec<Violation>,
    pub(super) undecided: Vec<UnknownKey>,
    /// The undecided keys that have both a witness and a legal order.
    #[serde(default)]
    contradicted: Vec<String>,
    unchecked: u64,
    pub(super) some_unchecked: Vec<UnknownKey>,
}

impl Default for Tally {
    fn default() -> Tally {
        Tally::listing(Tally::DEFAULT_LIMIT)
    }
}

impl Tally {
    pub const DEFAULT_LIMIT: usize = 10_000;

    /// An empty tally that will list up to `limit` violations.
    pub fn listing(limit: usize) -> Tally {
        Tally {
            limit,
            operations: 0,
            ok_operations: 0,
            passed: 0,
            certified: OpSetDigest::default(),
            violated: BTreeMap::new(),
            further: BTreeMap::new(),
            searched: 0,
            searched_operations: 0,
            violations: Vec::new(),
            undecided: Vec::new(),
            contradicted: Vec::new(),
            unchecked: 0,
            some_unchecked: Vec::new(),
        }
    }

    /// Counts operations, whatever becomes of their key.
    pub fn count(&mut self, ops: &[Op]) {
        self.operations += ops.len() as u64;
        self.ok_operations += ops.iter().filter(|op| op.is_ok()).count() as u64;
    }

    pub fn pass(&mut self, proof: Certified) {
        self.passed += 1;
        self.certified += proof.op_set_digest();
    }

    pub fn violate(&mut self, _proof: Confirmed, violation: Violation) {
        *self.violated.entry(violation.kind).or_default() += 1;
        extend_to(self.limit, &mut self.violations, [violation]);
    }

    /// Counts an anomaly of another kind, of a key that is already violated.
    pub fn violate_again(&mut self, _proof: Confirmed, violation: Violation) {
        *self.further.entry(violation.kind).or_default() += 1;
        extend_to(self.limit, &mut self.violations, [violation]);
    }

    /// Notes that every kind of anomaly of one violated key has been counted, and that so many of its operations are in none.
    pub fn count_as_searched(&mut self, legal_operations: u64) {
        self.searched += 1;
        self.searched_operations += legal_operations;
    }

    /// Counts a violation that the verifier confirmed earlier in the run, unless its key already counts as violated.
    /// Returns false if the key must have had a legal order, which can be told only if the tally `is_whole`.
    pub(crate) fn restore(&mut self, violation: &Violation, is_whole: bool) -> bool {
        let is_listed = self.violations.iter().any(|listed| listed.key == violation.key);
        if is_listed || self.violations.len() >= self.limit {
            return true;
        }
        if self.contradicted.contains(&violation.key) {
            return false;
        }
        let place = |unknown: &[UnknownKey]| unknown.iter().position(|unknown| unknown.key == violation.key);
        if let Some(place) = place(&self.undecided) {
            self.undecided.remove(place);
        } else if let Some(place) = place(&self.some_unchecked) {
            self.some_unchecked.remove(place);
            self.unchecked -= 1;
        } else if self.unchecked > self.some_unchecked.len() as u64 {
            self.unchecked -= 1;
        } else if is_whole {
            return false;
        }
        *self.violated.entry(violation.kind).or_default() += 1;
        self.violations.push(violation.clone());
        true
    }

    /// A key that was tried and not decided. Every one is listed.
    pub fn give_up(&mut self, key: UnknownKey) {
        self.undecided.push(key);
    }

    /// A key for which the verifier has confirmed both a witness and a legal order. No later witness can decide it.
    pub fn contradict(&mut self, key: &str) {
        let reason = "a bug in Faultline: the key has both a witness and a legal order".into();
        self.give_up(UnknownKey { key: key.to_owned(), reason });
        self.contradicted.push(key.to_owned());
    }

    /// A key that is unknown because there was no point in trying, as all are after a gap.
    pub fn skip(&mut self, key: UnknownKey) {
        self.unchecked += 1;
        extend_to(self.limit, &mut self.some_unchecked, [key]);
    }

    /// Turns every violated key into an unknown one, since something other than the store may be to blame.
    pub fn withdraw_violations(&mut self, reason: &str) {
        self.unchecked += std::mem::take(&mut self.violated).values().sum::<u64>();
        (self.further, self.searched, self.searched_operations) = Default::default();
        let unknown = |violation: Violation| UnknownKey { key: violation.key, reason: reason.to_owned() };
        let (withdrawn, _) = split_first_and_further(std::mem::take(&mut self.violations));
        extend_to(self.limit, &mut self.some_unchecked, withdrawn.into_iter().map(unknown));
    }

    /// As [`withdraw_violations`](Self::withdraw_violations), for one kind only, and not for the `spared` keys.
    pub fn withdraw(&mut self, kind: Anomaly, spared: &[String], reason: &str) {
        let unknown = |violation: Violation| UnknownKey { key: violation.key, reason: reason.to_owned() };
        let (mut first, mut further) = split_first_and_further(std::mem::take(&mut self.violations));
        let mut withdrawn: Vec<_> = first
            .extract_if(.., |violation| violation.kind == kind && !spared.contains(&violation.key))
            .collect();
        let kept = first.iter().filter(|violation| violation.kind == kind).count() as u64;
        self.unchecked += self.violated.remove(&kind).unwrap_or(0).saturating_sub(kept);
        self.violated.extend((kept > 0).then_some((kind, kept)));
        // A key that may have had this kind too has not been searched to any conclusion.
        self.searched = self.searched.saturating_sub(self.further.remove(&kind).unwrap_or(0));
        further.retain(|violation| violation.kind != kind);
        // A key with an anomaly of another kind is still violated, and counts under that.
        withdrawn.retain(|violation| {
            let Some(next) = further.iter().find(|next| next.key == violation.key) else { return true };
            self.further.entry(next.kind).and_modify(|keys| *keys -= 1);
            *self.violated.entry(next.kind).or_default() += 1;
            self.unchecked -= 1;
            false
        });
        self.further.retain(|_, keys| *keys > 0);
        self.violations = [first, further].concat();
        extend_to(self.limit, &mut self.some_unchecked, withdrawn.into_iter().map(unknown));
    }

    /// Adds a tally of other keys.
    pub fn merge(&mut self, other: Tally) {
        self.operations += other.operations;
        self.ok_operations += other.ok_operations;
        self.passed += other.passed;
        self.certified += other.certified;
        for (kind, keys) in other.violated {
            *self.violated.entry(kind).or_default() += keys;
        }
        for (kind, keys) in other.further {
            *self.further.entry(kind).or_default() += keys;
        }
        self.searched += other.searched;
        self.searched_operations += other.searched_operations;
        extend_to(self.limit, &mut self.violations, other.violations);
        self.undecided.extend(other.undecided);
        self.contradicted.extend(other.contradicted);
        self.unchecked += other.unchecked;
        extend_to(self.limit, &mut self.some_unchecked, other.some_unchecked);
    }

    pub fn operations(&self) -> u64 {
        self.operations
    }

    /// The operations of the keys that passed, as the verifier saw them.
    pub fn certified(&self) -> OpSetDigest {
        self.certified
    }

    pub fn keys(&self) -> KeyCounts {
        let violated = self.violated.values().sum();
        let unknown = self.undecided.len() as u64 + self.unchecked;
        KeyCounts { total: self.passed + violated + unknown, passed: self.passed, violated, unknown }
    }

    pub fn violations(&self) -> &[Violation] {
        &self.violations
    }

    /// The operation objects of the listed witnesses, so that their source can fill them out.
    pub fn witnesses_mut(&mut self) -> impl Iterator<Item = &mut serde_json::Value> {
        self.violations.iter_mut().flat_map(|violation| &mut violation.witness)
    }
}

/// Each key's first violation, and those of other kinds.
pub(super) fn split_first_and_further(violations: Vec<Violation>) -> (Vec<Violation>, Vec<Violation>) {
    let mut first_kinds = BTreeMap::new();
    violations.into_iter().partition(|it| *first_kinds.entry(it.key.clone()).or_insert(it.kind) == it.kind)
}

fn extend_to<T>(limit: usize, list: &mut Vec<T>, more: impl IntoIterator<Item = T>) {
    list.extend(more.into_iter().take(limit.saturating_sub(list.len())));
}
