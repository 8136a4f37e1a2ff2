//! The `watch` model. The rules are numbered as in `docs/models/watch.md`.
//!
//! The history names every revision, so the certificate is not needed. One function applies the rules to some *shown*
//! operations, and looks in the whole history only to see whether an event has an update. So whatever it finds in a
//! witness, it would find in the whole history, and no operation that is left out can excuse it.

use std::collections::BTreeMap;
use std::ops::Range;

use history::watch::{Batch, Call, Event, Key, Keys, Poll, Reply, Revision, Settings, Update};
use history::{Moment, OpId, Value};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::Rejection;
use crate::typed::{BrokenRule, Rules, Typed, require};

type WatchOp<'a> = Typed<'a, Call, Reply>;

impl Rules<Call, Reply> for Settings {
    fn confirm_certificate(&self, ops: &[WatchOp], _: &[u32]) -> Result<(), Rejection> {
        let whole = Updates::new(ops)?;
        Ok(check(ops, &whole, &whole)?)
    }

    fn confirm_witness(&self, ops: &[WatchOp], witness: &[WatchOp]) -> Result<(), Rejection> {
        match check(witness, &Updates::new(witness)?, &Updates::new(ops)?) {
            Ok(()) => Err(Rejection::Legal),
            Err(_) => Ok(()),
        }
    }
}

/// Finds the update that an event names.
#[derive(Default)]
struct Updates<'a> {
    by_value: FxHashMap<&'a Value, (&'a WatchOp<'a>, &'a Update)>,
    by_deleted_key: FxHashMap<Key, (&'a WatchOp<'a>, &'a Update)>,
}

/// The updates that are placed.
#[derive(Default)]
struct Table<'a> {
    revisions: FxHashMap<OpId, Revision>,
    entries: BTreeMap<Revision, Entry<'a>>,
}

struct Entry<'a> {
    op: &'a WatchOp<'a>,
    update: &'a Update,
    /// The least `hi` of the operations that place it.
    placed: Moment,
}

fn check(ops: &[WatchOp], shown: &Updates, whole: &Updates) -> Result<(), BrokenRule> {
    let (mut table, mut polls, mut watches) = (Table::default(), Vec::new(), Vec::new());
    for op in ops {
        match (op.call, op.reply) {
            (Call::Update(update), Some(Reply::Revision(revision))) => {
                table.place((op, update), *revision, op)?
            }
            (Call::Watch { .. }, Some(Reply::Revision(revision))) => watches.push((op, *revision)),
            (Call::Poll(poll), Some(Reply::Batch(batch))) => {
                check_response(op, poll, batch)?;
                let mut shown_events = 0;
                for event in &batch.events {
                    match shown.find(event) {
                        Some(update) => {
                            require(!update.0.has_failed() && !op.precedes(update.0), 2, op)?;
                            table.place(update, event.revision, op)?;
                            shown_events += 1;
                        }
                        None => require(whole.find(event).is_some(), 1, op)?,
                    }
                }
                polls.push((op, poll, batch, shown_events));
            }
            _ => {}
        }
    }

    let (mut last_begun, mut last_begun_up_to) = (Moment::BEGINNING, BTreeMap::new());
    for (revision, entry) in &table.entries {
        require(last_begun <= entry.placed, 7, entry.op)?;
        last_begun = last_begun.max(entry.op.earliest());
        last_begun_up_to.insert(*revision, last_begun);
    }
    for &(op, revision) in &watches {
        let last_begun = last_begun_up_to.range(..=revision).next_back();
        require(last_begun.is_none_or(|(_, begun)| *begun <= op.latest()), 7, op)?;
    }
    for op in ops {
        if let (Call::Read { keys }, Some(Reply::Entries(entries))) = (op.call, op.reply) {
            let deleted =
                check_read(op, *keys, entries, &table, shown, whole)?.into_iter().map(|key| (key, None));
            for (key, value) in entries.iter().map(|(key, value)| (*key, Some(value.clone()))).chain(deleted)
            {
                let event = Event { revision: 0, key, value };
                let Some((unknown, update)) = shown.find(&event).filter(|(it, _)| !it.is_ok()) else {
                    continue;
                };
                let Some(possible) = table.revisions_left_for(unknown, op, &watches) else { continue };
                for key in self::keys(update) {
                    let of_key = polls.iter().filter(|(_, poll, ..)| poll.keys.contains(key));
                    let mut covers =
                        Vec::from_iter(of_key.filter_map(|(_, poll, batch, _)| cover(poll, batch)));
                    covers.sort_unstable();
                    let uncovered = covers.iter().fold(possible.start, |next, &(first, last)| {
                        if first <= next { next.max(last.saturating_add(1)) } else { next }
                    });
                    require(uncovered < possible.end, 10, op)?;
                }
            }
        }
    }
    // By the rules so far, a poll's events are distinct and each is one that it owes, so counting them is enough.
    polls
        .into_iter()
        .try_for_each(|(op, poll, batch, events)| require(table.owed(poll, batch) == events, 8, op))
}

/// Rule 9. Replays the placed updates up to the newest that the read shows, and compares each key with the result.
/// Returns the keys that had changed by then, and are absent.
fn check_read(
    op: &WatchOp,
    asked: Keys,
    entries: &[(Key, Value)],
    table: &Table,
    shown: &Updates,
    whole: &Updates,
) -> Result<Vec<Key>, BrokenRule> {
    require(are_distinct(entries.iter().map(|entry| entry.0)), 9, op)?;
    let is_possible = |update: &WatchOp| !update.has_failed() && !op.precedes(update);
    let mut revisions = FxHashMap::default();
    for (key, value) in entries {
        let event = Event { revision: 0, key: *key, value: Some(value.clone()) };
        let (update, _) = whole.find(&event).ok_or(BrokenRule(9, op.id))?;
        require(asked.contains(*key) && (shown.find(&event).is_none() || is_possible(update)), 9, op)?;
        revisions.insert(*key, table.revisions.get(&update.id));
    }
    let Some(&reached) = revisions.values().copied().flatten().max() else { return Ok(Vec::new()) };
    let mut last_changed = FxHashMap::default();
    for (revision, entry) in table.entries.range(..=reached) {
        last_changed.extend(keys(entry.update).filter(|key| asked.contains(*key)).map(|key| (key, revision)));
    }
    for (&key, &changed) in &last_changed {
        let delete = whole.by_deleted_key.get(&key).filter(|(delete, _)| is_possible(delete));
        let held = revisions.get(&key).copied().or(delete.map(|(delete, _)| table.revisions.get(&delete.id)));
        // An update that is not placed may be at any revision.
        require(held.is_some_and(|placed| placed.is_none_or(|placed| placed >= changed)), 9, op)?;
    }
    Ok(last_changed.into_keys().filter(|key| !revisions.contains_key(key)).collect())
}

/// Rules 3 to 5, which concern one poll alone.
fn check_response(op: &WatchOp, poll: &Poll, batch: &Batch) -> Result<(), BrokenRule> {
    let Batch { events, progress, .. } = batch;
    require(events.iter().all(|event| poll.keys.contains(event.key)), 3, op)?;
    require(events.is_sorted_by_key(|event| event.revision), 4, op)?;
    require(poll.from_now || events.iter().all(|event| event.revision >= poll.from), 4, op)?;
    for of_one_revision in events.chunk_by(|one, next| one.revision == next.revision) {
        require(are_distinct(of_one_revision.iter().map(|event| event.key)), 4, op)?;
    }
    let reached = events.iter().map(|event| event.revision).fold(poll.from.saturating_sub(1), Ord::max);
    require(progress.is_none_or(|progress| progress >= reached), 5, op)
}

/// The first and the last revision that a poll covers.
fn cover(poll: &Poll, batch: &Batch) -> Option<(Revision, Revision)> {
    let first = batch.events.first().map_or(poll.from, |event| event.revision.min(poll.from));
    Some((first, batch.events.last().map(|event| event.revision).max(batch.progress)?))
}

fn are_distinct(mut keys: impl Iterator<Item = Key> + Clone) -> bool {
    let mut seen = FxHashSet::default();
    keys.clone().is_sorted_by(|one, next| one < next) || keys.all(|key| seen.insert(key))
}

fn keys(update: &Update) -> impl Iterator<Item = Key> + Clone {
    update.puts.iter().chain(&update.deletes).copied()
}

impl<'a> Updates<'a> {
    fn new(ops: &'a [WatchOp]) -> Result<Updates<'a>, Rejection> {
        let mut updates = Updates::default();
        for op in ops {
            let Call::Update(update) = op.call else { continue };
            let is_named_by_its_events = updates.by_value.insert(&update.value, (op, update)).is_none()
                && update
                    .deletes
                    .iter()
                    .all(|key| updates.by_deleted_key.insert(*key, (op, update)).is_none());
            if !(is_named_by_its_events && keys(update).next().is_some() && are_distinct(keys(update))) {
                return Err(Rejection::Malformed(op.id));
            }
        }
        Ok(updates)
    }

    fn find(&self, event: &Event) -> Option<(&'a WatchOp<'a>, &'a Update)> {
        match &event.value {
            Some(value) => {
                self.by_value.get(value).filter(|(_, update)| update.puts.contains(&event.key)).copied()
            }
            None => self.by_deleted_key.get(&event.key).copied(),
        }
    }
}

impl<'a> Table<'a> {
    /// Rule 6.
    fn place(
        &mut self,
        (op, update): (&'a WatchOp, &'a Update),
        revision: Revision,
        by: &WatchOp,
    ) -> Result<(), BrokenRule> {
        let entry = self.entries.entry(revision).or_insert(Entry { op, update, placed: Moment::NEVER });
        entry.placed = entry.placed.min(by.latest());
        require(entry.op.id == op.id && *self.revisions.entry(op.id).or_insert(revision) == revision, 6, by)
    }

    /// Rule 10. The revisions that an `update` which `read` showed can have, if they end and it is placed at none of them.
    fn revisions_left_for(
        &self,
        update: &WatchOp,
        read: &WatchOp,
        watches: &[(&WatchOp, Revision)],
    ) -> Option<Range<Revision>> {
        let (&end, _) = self.entries.iter().find(|(_, entry)| read.precedes(entry.op))?;
        let placed =
            self.entries.iter().filter(|(_, entry)| entry.placed < update.earliest()).map(|(at, _)| *at);
        let watched = watches.iter().filter(|(watch, _)| watch.precedes(update)).map(|(_, at)| *at);
        let start = placed.chain(watched).max().unwrap_or(0).saturating_add(1);
        self.revisions.get(&update.id).is_none_or(|&at| at > end).then_some(start..end)
    }

    /// How many events there are for a poll's keys, at the revisions that it covers.
    fn owed(&self, poll: &Poll, batch: &Batch) -> usize {
        let Some((first, last)) = cover(poll, batch) else { return 0 };
        let covered = self.entries.range(first..).take_while(|(revision, _)| **revision <= last);
        covered.flat_map(|(_, entry)| keys(entry.update)).filter(|key| poll.keys.contains(*key)).count()
    }
}

#[cfg(test)]
mod tests;
