//! The creations and deletions that a report proves, although it may not give their revisions.
//!
//! A write that timed out has no revision in the file. But if a key is present at one revision and absent at a later one,
//! it was deleted between them, and a watch over those revisions owes that event. The same holds for a creation.

use std::collections::{BTreeMap, BTreeSet};

use super::Store;
use super::request::{Answer, Request, Step};

/// For each key, whether it was present at each revision at which the report shows that.
#[derive(Default)]
pub(super) struct Presence<'a>(BTreeMap<&'a str, BTreeMap<u64, bool>>);

/// A key was created or deleted at some revision from `first` to `last`.
pub(super) struct Transition<'a> {
    pub key: &'a str,
    pub first: u64,
    pub last: u64,
    pub is_creation: bool,
}

impl<'a> Presence<'a> {
    pub fn add(&mut self, key: &'a str, revision: u64, is_present: bool) {
        // A new store is empty, and at revision 1.
        self.0.entry(key).or_insert_with(|| BTreeMap::from([(1, false)])).insert(revision, is_present);
    }

    pub fn add_request(&mut self, request: &'a Request, store: &Store<'a>) {
        let (Answer::Ok { revision, .. } | Answer::Past { revision, .. }) = request.answer else { return };
        let before = revision.saturating_sub(request.changes_a_key().into());
        for condition in request.held_conditions() {
            if let Some(expected) = condition.revision {
                self.add(&condition.key, before, expected > 0);
            }
        }
        // A step sees the earlier steps of its transaction, so it shows the state either before it or after it.
        let mut changed = BTreeSet::new();
        for step in &request.steps {
            let seen_at = |key: &str| if changed.contains(key) { revision } else { before };
            match step {
                Step::Put { key, .. } => {
                    self.add(key, revision, true);
                    changed.insert(key.as_str());
                }
                Step::Delete { key, was_absent } => {
                    self.add(key, seen_at(key), !was_absent);
                    self.add(key, revision, false);
                    changed.insert(key.as_str());
                }
                Step::Range { start, end, found, is_cut_short } => {
                    for key in store.absent(start, end, found, *is_cut_short) {
                        self.add(key, seen_at(key), false);
                    }
                    for found in found {
                        self.add(&found.key, found.revision, true);
                        self.add(&found.key, seen_at(&found.key), true);
                    }
                }
                Step::Revoke { .. } | Step::Impossible { .. } => {}
            }
        }
    }

    /// Those that no acknowledged write explains. `written` has the keys of each such write by its revision, and no other
    /// change can have that revision.
    pub fn unacknowledged(&self, written: &BTreeMap<u64, Vec<&str>>) -> Vec<Transition<'a>> {
        let mut transitions = Vec::new();
        for (&key, states) in &self.0 {
            for ((&earlier, was), (&later, &is)) in states.iter().zip(states.iter().skip(1)) {
                if *was == is || written.get(&later).is_some_and(|keys| keys.contains(&key)) {
                    continue;
                }
                let is_free = |revision: &u64| !written.contains_key(revision);
                let first = (earlier + 1..=later).find(is_free).unwrap_or(earlier + 1);
                let last = (earlier + 1..=later).rfind(is_free).unwrap_or(later);
                transitions.push(Transition { key, first, last, is_creation: is });
            }
        }
        transitions
    }
}
