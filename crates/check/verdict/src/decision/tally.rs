//! The count of passed, violated and unknown keys.
//!
//! A store can violate millions of keys, and only some of them are listed with a witness. So the tally also keeps, for
//! all of them, the little that the rules need: which keys have which kinds, and when the witnesses of each kind ended.

use std::collections::BTreeMap;

use history::{Anomaly, Op, OpSetDigest, Time};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use verifier::{Certified, Confirmed};

use super::{KeySet, Listing, Violation};

/// More than a plan may have.
const MAX_QUEUES: usize = 1 << 15;
/// The text of the undecided keys that are listed.
const MAX_UNDECIDED_BYTES: usize = 4 << 20;

/// How many keys there are, and how they fared. The three parts add up to the total.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct KeyCounts {
    pub total: u64,
    pub passed: u64,
    pub violated: u64,
    pub unknown: u64,
}

/// A key that was not decided.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct UnknownKey {
    pub key: String,
    pub reason: String,
}

/// The keys decided so far. Each thread or process keeps a tally, and the tallies are merged at the end.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Tally {
    pub(super) operations: u64,
    pub(super) ok_operations: u64,
    pub(super) passed: u64,
    certified: OpSetDigest,
    /// Each has at least one key.
    kinds: BTreeMap<Anomaly, OfKind>,
    /// For the lowest keys that lost a write, which in a run of queues are all, [`Violation::first_end_of_loss`].
    lost_messages: BTreeMap<u64, i64>,
    /// The violated keys that are known to have no anomaly of any other kind.
    pub(super) searched: u64,
    /// Their operations, less those that their anomalies involve.
    pub(super) searched_operations: u64,
    /// Its limit is also that of the unchecked keys that are listed.
    pub(super) listing: Listing,
    pub(super) undecided: Vec<UnknownKey>,
    undecided_bytes: usize,
    /// The undecided keys that have both a witness and a legal order.
    contradicted: KeySet,
    unchecked: u64,
    pub(super) some_unchecked: Vec<UnknownKey>,
}

/// The violations of one kind, listed or not.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct OfKind {
    /// The keys that are counted under this kind, and those that have it besides another.
    first: KeySet,
    further: KeySet,
    /// The keys whose violation of this kind holds under any clock.
    certain: KeySet,
    /// The ends of the earliest witness and of the latest. A witness that is left out ends last of all.
    earliest: i64,
    latest: i64,
}

impl Default for OfKind {
    fn default() -> OfKind {
        let (first, further, certain) = Default::default();
        OfKind { first, further, certain, earliest: i64::MAX, latest: i64::MIN }
    }
}

impl Tally {
    pub const DEFAULT_LIMIT: usize = Listing::DEFAULT_LIMIT;

    /// An empty tally that will list up to `limit` violations, and at least one of each kind.
    pub fn listing(limit: usize) -> Tally {
        Tally { listing: Listing::of_at_most(limit), ..Tally::default() }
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
        self.enter(violation, |kind| &mut kind.first);
    }

    /// Counts an anomaly of another kind, of a key that is already violated.
    pub fn violate_again(&mut self, _proof: Confirmed, violation: Violation) {
        self.enter(violation, |kind| &mut kind.further);
    }

    fn enter(&mut self, violation: Violation, keys: fn(&mut OfKind) -> &mut KeySet) {
        let kind = self.kinds.entry(violation.kind).or_default();
        keys(kind).insert(&violation.key);
        let end = violation.witness_end().map_or(i64::MAX, |end| end.0);
        (kind.earliest, kind.latest) = (kind.earliest.min(end), kind.latest.max(end));
        if violation.holds_under_any_clock() {
            kind.certain.insert(&violation.key);
        }
        if let Some((key, end)) = record::key_number(&violation.key).zip(violation.first_end_of_loss()) {
            self.note_loss(key, end.0);
        }
        self.listing.add(violation);
    }

    fn note_loss(&mut self, key: u64, end: i64) {
        if self.lost_messages.insert(key, end).is_none() && self.lost_messages.len() > MAX_QUEUES {
            self.lost_messages.pop_last();
        }
    }

    /// Notes that every kind of anomaly of one violated key has been counted, and that so many of its operations are in none.
    pub fn count_as_searched(&mut self, legal_operations: u64) {
        self.searched += 1;
        self.searched_operations += legal_operations;
    }

    /// Counts a violation that the verifier confirmed earlier in the run, unless its key already counts as violated.
    /// Returns false if the key must have had a legal order, which can be told only if the tally `is_whole`.
    pub(crate) fn restore(&mut self, violation: &Violation, is_whole: bool) -> bool {
        if self.is_violated(&violation.key) {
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
        self.enter(violation.clone(), |kind| &mut kind.first);
        true
    }

    /// A key that was tried and not decided.
    pub fn give_up(&mut self, key: UnknownKey) {
        self.undecided_bytes += size_of::<UnknownKey>() + key.key.len() + key.reason.len();
        match self.undecided_bytes <= MAX_UNDECIDED_BYTES {
            true => self.undecided.push(key),
            false => self.unchecked += 1,
        }
    }

    /// A key for which the verifier has confirmed both a witness and a legal order. No later witness can decide it.
    pub fn contradict(&mut self, key: &str) {
        let reason = "a bug in Faultline: the key has both a witness and a legal order".into();
        self.give_up(UnknownKey { key: key.to_owned(), reason });
        self.contradicted.insert(key);
    }

    /// A key that is unknown because there was no point in trying, as all are after a gap.
    pub fn skip(&mut self, key: UnknownKey) {
        self.unchecked += 1;
        extend_to(self.listing.limit(), &mut self.some_unchecked, [key]);
    }

    /// Turns every violated key into an unknown one, since something other than the store may be to blame.
    pub fn withdraw_violations(&mut self, reason: &str) {
        for kind in Vec::from_iter(self.kinds()) {
            self.withdraw_except(kind, &KeySet::default(), reason);
        }
        (self.searched, self.searched_operations) = (0, 0);
    }

    /// As [`withdraw_violations`](Self::withdraw_violations), for one kind only, and not for the `spared` keys.
    pub fn withdraw(&mut self, kind: Anomaly, spared: &[String], reason: &str) {
        self.withdraw_except(kind, &spared.iter().collect(), reason);
    }

    pub(crate) fn withdraw_except(&mut self, kind: Anomaly, spared: &KeySet, reason: &str) {
        let Some(OfKind { first: mut withdrawn, further, mut certain, earliest, latest }) =
            self.kinds.remove(&kind)
        else {
            return;
        };
        let kept = withdrawn.take_shared(spared);
        self.listing.retain(|violation| violation.kind != kind || kept.contains(&violation.key));
        if kind == Anomaly::LostWrite {
            self.lost_messages.retain(|&key, _| kept.contains(&record::key_name(key)));
        }
        // A key that may have had this kind too has not been searched to any conclusion.
        self.searched = self.searched.saturating_sub(further.len());
        // A key with an anomaly of another kind is still violated, and counts under that.
        for other in self.kinds.values_mut() {
            let still_violated = other.further.take_shared(&withdrawn);
            withdrawn.take_shared(&still_violated);
            other.first.merge(still_violated);
        }
        if !kept.is_empty() {
            let certain = certain.take_shared(&kept);
            self.kinds
                .insert(kind, OfKind { first: kept, further: KeySet::default(), certain, earliest, latest });
        }
        self.unchecked += withdrawn.len();
        let unknown = withdrawn.iter().map(|key| UnknownKey { key, reason: reason.to_owned() });
        extend_to(self.listing.limit(), &mut self.some_unchecked, unknown);
    }

    /// Adds a tally of other keys.
    pub fn merge(&mut self, other: Tally) {
        self.operations += other.operations;
        self.ok_operations += other.ok_operations;
        self.passed += other.passed;
        self.certified += other.certified;
        for (kind, more) in other.kinds {
            let kind = self.kinds.entry(kind).or_default();
            kind.first.merge(more.first);
            kind.further.merge(more.further);
            kind.certain.merge(more.certain);
            (kind.earliest, kind.latest) = (kind.earliest.min(more.earliest), kind.latest.max(more.latest));
        }
        other.lost_messages.into_iter().for_each(|(key, end)| self.note_loss(key, end));
        self.searched += other.searched;
        self.searched_operations += other.searched_operations;
        self.listing.merge(other.listing);
        other.undecided.into_iter().for_each(|key| self.give_up(key));
        self.contradicted.merge(other.contradicted);
        self.unchecked += other.unchecked;
        extend_to(self.listing.limit(), &mut self.some_unchecked, other.some_unchecked);
    }

    pub fn operations(&self) -> u64 {
        self.operations
    }

    /// The operations of the keys that passed, as the verifier saw them.
    pub fn certified(&self) -> OpSetDigest {
        self.certified
    }

    pub fn keys(&self) -> KeyCounts {
        let violated = self.kinds.values().map(|kind| kind.first.len()).sum();
        let unknown = self.undecided.len() as u64 + self.unchecked;
        KeyCounts { total: self.passed + violated + unknown, passed: self.passed, violated, unknown }
    }

    pub(crate) fn kinds(&self) -> impl Iterator<Item = Anomaly> {
        self.kinds.keys().copied()
    }

    /// How many keys have each kind of violation, as their first or as a further one.
    pub(super) fn violated_by_kind(&self) -> BTreeMap<Anomaly, u64> {
        self.kinds.iter().map(|(&kind, keys)| (kind, keys.first.len() + keys.further.len())).collect()
    }

    pub(crate) fn is_violated(&self, key: &str) -> bool {
        self.kinds.values().any(|kind| kind.first.contains(key))
    }

    /// The keys with a violation that [holds under any clock](Violation::holds_under_any_clock).
    pub(crate) fn certain(&self) -> KeySet {
        let mut all = KeySet::default();
        self.kinds.values().for_each(|kind| all.merge(kind.certain.clone()));
        all
    }

    /// At least so many witnesses of a `kind` ended before `time`. It is exact if none did, or all.
    pub(crate) fn witnesses_before(&self, kind: Anomaly, time: Time) -> u64 {
        let Some(all) = self.kinds.get(&kind).filter(|all| all.earliest < time.0) else { return 0 };
        let is_early =
            |it: &&Violation| it.kind == kind && it.witness_end().is_some_and(|end| end.0 < time.0);
        match all.latest < time.0 {
            true => all.first.len() + all.further.len(),
            false => self.violations().iter().filter(is_early).count().max(1) as u64,
        }
    }

    /// [`Violation::first_end_of_loss`], of a queue that has lost a message.
    pub(crate) fn first_end_of_loss(&self, queue: u64) -> Option<Time> {
        self.lost_messages.get(&queue).copied().map(Time)
    }

    /// Some of the violations, and one of each kind at least.
    pub fn violations(&self) -> &[Violation] {
        self.listing.as_slice()
    }

    /// Drops the violations that the result will have no room for.
    pub fn trim(&mut self) {
        self.listing.trim();
    }

    /// The operation objects of the listed witnesses, so that their source can fill them out.
    pub fn witnesses_mut(&mut self) -> impl Iterator<Item = &mut serde_json::Value> {
        self.trim();
        self.listing.iter_mut().flat_map(|violation| &mut violation.witness)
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
