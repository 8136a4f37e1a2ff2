//! Rule 9: a read of keys holds every update up to the newest that it shows.
//!
//! Only this shows the loss of an update whose events the store has compacted.

use std::ops::ControlFlow::Continue;

use history::watch::{Call, Event, Key, Keys, Reply, Settings};
use history::{Anomaly, Op, Outcome, Value};
use rustc_hash::FxHashMap;

use super::rules::{Checked, Revisions, Rules, violation};
use super::updates::{as_update, edits};
use crate::budget::Exhausted;
use crate::log::table::Entry;

/// Each placed update's entry.
type Places<'a> = FxHashMap<u32, &'a Entry<u32>>;

impl Rules<'_> {
    pub(super) fn check_reads(&self, subset: &[u32], revisions: &Revisions) -> Result<Checked, Exhausted> {
        let places: Places = revisions.entries.iter().map(|entry| (entry.value, entry)).collect();
        for &index in subset {
            let Some((keys, entries)) = as_read(self.op(index)) else { continue };
            self.budget.check_time()?;
            let check = || {
                let shown = self.sources(index, keys, entries, subset)?;
                for (delete, proof) in self.check_state(index, keys, &shown, revisions, &places)? {
                    self.check_shown_update(delete, index, &proof, subset, revisions)?;
                }
                shown
                    .into_values()
                    .try_for_each(|update| self.check_shown_update(update, index, &[], subset, revisions))
            };
            let checked = check();
            if checked.is_break() {
                return Ok(checked);
            }
        }
        Ok(Continue(()))
    }

    /// The update that each key shows, if the keys break none of the rules of an event.
    fn sources(
        &self,
        read: u32,
        keys: Keys,
        entries: &[(Key, Value)],
        subset: &[u32],
    ) -> Checked<FxHashMap<Key, u32>> {
        let mut shown = FxHashMap::default();
        for (key, value) in entries {
            let broken = |kind, witness: &[u32], why: &str| {
                violation(
                    kind,
                    witness,
                    format!("The {} returned {value} for key {key}, {why}.", self.name(read)),
                )
            };
            let event = Event { revision: 0, key: *key, value: Some(value.clone()) };
            let Some(update) = self.updates.source_of(&event) else {
                return broken(Anomaly::CorruptValue, &[read], "which no client sent");
            };
            let is_known = subset.binary_search(&update).is_ok();
            if !keys.contains(*key) {
                return broken(Anomaly::UnrequestedEvent, &[read], "which it did not ask for");
            } else if shown.insert(*key, update).is_some() {
                return broken(Anomaly::Duplicate, &[read], "which it had returned already");
            } else if is_known && self.op(update).outcome == Outcome::Failed {
                return broken(Anomaly::AbortedRead, &[read, update], "whose update had failed");
            } else if is_known && self.op(read).precedes(self.op(update)) {
                return broken(Anomaly::FutureRead, &[read, update], "whose update began only afterwards");
            }
        }
        Continue(shown)
    }

    /// Returns each delete that the read shows, with the operations that prove its key to have had a value.
    fn check_state(
        &self,
        read: u32,
        keys: Keys,
        shown: &FxHashMap<Key, u32>,
        revisions: &Revisions,
        places: &Places,
    ) -> Checked<Vec<(u32, [u32; 4])>> {
        let mut deletes = Vec::new();
        let placed = shown.values().filter_map(|update| places.get(update));
        let Some(newest) = placed.max_by_key(|entry| entry.offset) else { return Continue(deletes) };
        for due in revisions.within(0..=newest.offset) {
            let edits = as_update(self.op(due.value)).into_iter().flat_map(edits);
            for (key, _) in edits.filter(|(key, _)| keys.contains(*key)) {
                // An absent key shows its delete, or else the state before any update.
                let source = shown.get(&key).copied().or_else(|| self.delete_seen_by(read, key));
                let older = match source.map(|source| places.get(&source)) {
                    None => None,
                    Some(Some(entry)) if entry.offset < due.offset => Some(entry),
                    Some(_) => {
                        let delete =
                            source.filter(|&source| source != due.value && !shown.contains_key(&key));
                        deletes.extend(
                            delete.map(|delete| (delete, [newest.value, newest.op, due.value, due.op])),
                        );
                        continue;
                    }
                };
                let entries = [Some(newest), Some(&due), older].into_iter().flatten();
                let witness: Vec<u32> =
                    entries.flat_map(|entry| [entry.value, entry.op]).chain([read]).collect();
                let explanation = format!(
                    "{} The {} showed the store at revision {} or later, without that update's change to key {key}.",
                    self.placement(due),
                    self.name(read),
                    newest.offset,
                );
                return violation(Anomaly::LostWrite, &witness, explanation);
            }
        }
        Continue(deletes)
    }

    /// The delete of `key` in the whole history, if it can have taken effect before the read.
    fn delete_seen_by(&self, read: u32, key: Key) -> Option<u32> {
        let delete = self.updates.source_of(&Event { revision: 0, key, value: None })?;
        let op = self.op(delete);
        (op.outcome != Outcome::Failed && !self.op(read).precedes(op)).then_some(delete)
    }
}

/// A read that was `ok`.
fn as_read(op: &Op) -> Option<(Keys, &[(Key, Value)])> {
    match (op.call_of::<Settings>()?, op.reply_of::<Settings>()?) {
        (&Call::Read { keys }, Reply::Entries(entries)) => Some((keys, entries)),
        _ => None,
    }
}
