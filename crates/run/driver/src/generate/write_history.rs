//! The keys that a driver has written, for choosing which to read again.

use std::collections::VecDeque;

use adapters::Key;
use rand::Rng;
use tokio::time::Instant;

use crate::bounded::push_within;

/// How many writes back the log reaches.
const DEPTH: usize = 1 << 14;
/// How many keys the sample of the whole run holds.
const RESERVOIR: usize = 1 << 13;

#[derive(Default)]
pub struct WriteHistory {
    /// The recent writes' keys and acknowledgement times, the newest last.
    log: VecDeque<(Key, Instant)>,
    /// A uniform sample of all the `distinct` keys.
    reservoir: Vec<Key>,
    distinct: usize,
    /// The recent deletes' keys, the newest last. They are few among the writes, and have bugs of their own.
    deleted: VecDeque<Key>,
}

impl WriteHistory {
    /// `is_new` says that the key has not been written before, as far as the caller remembers.
    pub fn push(&mut self, key: Key, is_new: bool, now: Instant, rng: &mut impl Rng) {
        push_within(&mut self.log, (key, now), DEPTH);
        if is_new {
            self.distinct += 1;
            if self.reservoir.len() < RESERVOIR {
                self.reservoir.push(key);
            } else if let Some(slot) = self.reservoir.get_mut(rng.random_range(0..self.distinct)) {
                *slot = key;
            }
        }
    }

    pub fn note_delete(&mut self, key: Key) {
        push_within(&mut self.deleted, key, DEPTH);
    }

    pub fn newest_first(&self) -> impl Iterator<Item = (Key, Instant)> + Clone {
        self.log.iter().rev().copied()
    }

    /// A recent write's key, a recent delete's, or any key, however long ago or often it was written.
    pub fn sample(&self, rng: &mut impl Rng) -> Option<Key> {
        let recent = match rng.random_range(0..4) {
            0 => by_age(&self.log, rng).map(|(key, _)| key),
            1 => by_age(&self.deleted, rng),
            _ => None,
        };
        recent.or_else(|| self.reservoir.get(rng.random_range(0..self.reservoir.len().max(1))).copied())
    }
}

/// One of `items`, of which the newest is last. Each order of magnitude of age is as likely as any other.
pub fn by_age<T: Copy>(items: &VecDeque<T>, rng: &mut impl Rng) -> Option<T> {
    let age = (items.len() as f64).powf(rng.random()) as usize;
    items.iter().nth_back(age).copied()
}
