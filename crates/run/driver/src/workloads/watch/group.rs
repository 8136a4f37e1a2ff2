//! What a driver knows of one group, and the updates and starting points that it draws from that.

use std::collections::BTreeMap;
use std::time::Duration;

use history::Value;
use history::watch::{Batch, Key, Keys, Revision, Update};
use rand::Rng;
use rand::seq::{IndexedRandom, index};
use tokio::time::Instant;

/// The keys of each group.
pub const KEYS: Key = ALL_KEYS.1;
pub const ALL_KEYS: Keys = Keys::WHOLE_GROUP;
const MAX_KEYS_IN_UPDATE: usize = 5;
/// How far beyond the latest known revision a watch of the future may begin.
const MAX_REVISIONS_AHEAD: Revision = 500;
/// An update that no watch has delivered after this long gets a watch of its own, before a compaction removes it.
const OVERDUE_AFTER: Duration = Duration::from_millis(250);

#[derive(Default)]
pub struct Group {
    keys: [KeyState; KEYS as usize],
    /// The revisions of the acknowledged updates, in the order of their replies.
    revisions: Vec<Revision>,
    latest: Revision,
    /// By revision: when an update will be overdue, or `None` once it has been delivered.
    deliveries: BTreeMap<Revision, Option<Instant>>,
}

/// A key is deleted once at most, and only when it is known to exist, so a delete's event names its update.
#[derive(Clone, Copy, Default, PartialEq)]
enum KeyState {
    #[default]
    MayBeAbsent,
    Deletable,
    DeleteSent,
}

impl Group {
    /// Draws an update. Half of the updates change one key, and a key that can be deleted is deleted one time
    /// in six.
    pub fn draw_update(&mut self, value: Value, rng: &mut impl Rng) -> Update {
        let count = if rng.random() { 1 } else { rng.random_range(2..=MAX_KEYS_IN_UPDATE) };
        let mut update = Update { value, puts: Vec::new(), deletes: Vec::new() };
        for key in index::sample(rng, KEYS.into(), count) {
            if self.keys[key] == KeyState::Deletable && rng.random_ratio(1, 6) {
                self.keys[key] = KeyState::DeleteSent;
                update.deletes.push(key as Key);
            } else {
                update.puts.push(key as Key);
            }
        }
        update
    }

    /// An update of several keys, which puts `key`. If it `deletes`, it also deletes a key that can be, or else puts one
    /// that the next such update can delete.
    pub fn owed_update(&mut self, value: Value, key: Key, deletes: bool) -> Update {
        let mut update = Update { value, puts: vec![key], deletes: Vec::new() };
        let other_in =
            |state| (0..KEYS).find(|&other| other != key && self.keys[usize::from(other)] == state);
        match other_in(KeyState::Deletable).filter(|_| deletes) {
            Some(other) => {
                self.keys[usize::from(other)] = KeyState::DeleteSent;
                update.deletes.push(other);
            }
            None => update.puts.push(other_in(KeyState::MayBeAbsent).unwrap_or((key + 1) % KEYS)),
        }
        update
    }

    /// Whether some key has yet to be deleted, besides the one that an update puts.
    pub fn has_keys_to_delete(&self) -> bool {
        self.keys.iter().filter(|&&state| state != KeyState::DeleteSent).count() > 1
    }

    pub fn acknowledge(&mut self, puts: &[Key], revision: Revision) {
        for &key in puts {
            let state = &mut self.keys[usize::from(key)];
            if *state == KeyState::MayBeAbsent {
                *state = KeyState::Deletable;
            }
        }
        self.revisions.push(revision);
        self.latest = self.latest.max(revision);
        self.deliveries.entry(revision).or_insert(Some(Instant::now() + OVERDUE_AFTER));
    }

    pub fn note_delivery(&mut self, batch: &Batch) {
        self.deliveries.extend(batch.events.iter().map(|event| (event.revision, None)));
        self.deliveries.range_mut(..batch.compacted.unwrap_or(0)).for_each(|(_, due)| *due = None);
    }

    /// The oldest overdue revision. The caller must watch from there, so nothing is overdue for a while.
    pub fn take_overdue(&mut self) -> Option<Revision> {
        let now = Instant::now();
        let (&oldest, _) = self.deliveries.iter().find(|(_, due)| due.is_some_and(|due| due <= now))?;
        self.deliveries
            .range_mut(oldest..)
            .filter_map(|(_, due)| due.as_mut())
            .for_each(|due| *due = now + OVERDUE_AFTER);
        Some(oldest)
    }

    /// The oldest acknowledged update that no watch has delivered or found compacted.
    pub fn oldest_undelivered(&self) -> Option<Revision> {
        self.deliveries.iter().find(|(_, due)| due.is_some()).map(|(&revision, _)| revision)
    }

    pub fn latest(&self) -> Revision {
        self.latest
    }

    pub fn draw_old_revision(&self, rng: &mut impl Rng) -> Option<Revision> {
        self.revisions.choose(rng).copied()
    }

    /// Where a new watch begins: now, at the start of the group, at any update, or in the future.
    pub fn draw_start(&self, rng: &mut impl Rng) -> Option<Revision> {
        match rng.random_range(0..8) {
            0 | 1 => None,
            2 | 3 => self.revisions.first().copied(),
            4..=6 => self.draw_old_revision(rng),
            _ => self
                .revisions
                .last()
                .map(|last| last.saturating_add(rng.random_range(1..=MAX_REVISIONS_AHEAD))),
        }
    }
}

/// The whole group, one key, or any range.
pub fn draw_keys(rng: &mut impl Rng) -> Keys {
    let first = rng.random_range(0..KEYS);
    match rng.random_range(0..8) {
        0 => Keys(first, first + 1),
        1 | 2 => Keys(first, rng.random_range(first + 1..=KEYS)),
        _ => ALL_KEYS,
    }
}
