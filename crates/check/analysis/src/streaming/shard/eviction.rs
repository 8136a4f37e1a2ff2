//! Keeps a shard's keys within its memory, by moving those that were used least recently to disk.
//!
//! A list is retired once it is full, so a night uses tens of millions, and each must be read again after the last heal.
//! A key is in one place at a time, and is recalled before any use. Registers usually all fit, and then none of this runs.

use std::io::{self, Write};
use std::ops::{Bound, ControlFlow};

use serde::{Deserialize, Serialize};
use verifier::{Seal, Sealer};

use super::Shard;
use crate::streaming::follow::OwnPart;
use crate::streaming::keys::Key;
use crate::streaming::{DiskMap, Scratch};

/// One in so many of the keys are evicted at a time.
const EVICTED_SHARE: usize = 8;
/// The most keys that are read from disk at a time, when all of them are wanted.
const PAGE: usize = 1 << 14;

pub(super) struct EvictedKeys {
    on_disk: DiskMap<u64, Evicted>,
    sealer: Sealer,
    /// For the keys in memory, in bytes.
    budget: usize,
}

/// All that a shard knows of one key, but for its pending operations.
#[derive(Serialize, Deserialize)]
struct Evicted {
    key: Key,
    seal: Option<Seal>,
    own_part: OwnPart,
    revisions: Option<Box<[u8]>>,
}

impl EvictedKeys {
    /// The disk's cache and the pending operations have the other quarter of the memory.
    pub fn new(scratch: &Scratch) -> EvictedKeys {
        EvictedKeys {
            on_disk: DiskMap::new(scratch),
            sealer: Sealer::default(),
            budget: scratch.memory() / 4 * 3,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.on_disk.is_empty()
    }

    /// The first keys from the one numbered `from` that are wanted, up to `limit` of them.
    pub fn find(&self, from: u64, limit: usize, is_wanted: impl Fn(&Key) -> bool) -> io::Result<Vec<u64>> {
        let mut found = Vec::new();
        self.on_disk.scan(from.., |number, evicted| {
            found.extend(is_wanted(&evicted.key).then_some(number));
            if found.len() < limit { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
        })?;
        Ok(found)
    }
}

impl<W: Write> Shard<W> {
    /// Brings those of the keys that are on disk into memory, where they stay until [`keep_to_budget`](Self::keep_to_budget).
    pub(super) fn recall(&mut self, numbers: impl Iterator<Item = u64>) -> io::Result<()> {
        let absent = numbers.filter(|&number| !self.keys.has(number));
        for (number, evicted) in self.evicted.on_disk.remove_all(absent)? {
            self.reinstate(number, evicted);
        }
        Ok(())
    }

    pub(super) fn keep_to_budget(&mut self) -> io::Result<()> {
        while self.keys.footprint() + self.shared.footprint() + self.revisions.footprint()
            > self.evicted.budget
        {
            for numbers in self.keys.least_recently_used(EVICTED_SHARE).chunks(PAGE) {
                let evicted = Vec::from_iter(numbers.iter().map(|&number| (number, self.evict(number))));
                self.evicted.on_disk.extend(evicted)?;
            }
        }
        self.shared.pending.keep_to_budget()
    }

    /// Recalls the keys on disk that are wanted, some at a time, and has `visit` work on them.
    pub(super) fn visit_evicted(
        &mut self,
        is_wanted: impl Fn(&Key) -> bool,
        mut visit: impl FnMut(&mut Self, u64) -> io::Result<()>,
    ) -> io::Result<()> {
        let mut from = Some(0);
        while let Some(first) = from {
            let numbers = self.evicted.find(first, PAGE, &is_wanted)?;
            from = numbers.last().and_then(|last| last.checked_add(1));
            self.recall(numbers.iter().copied())?;
            numbers.into_iter().try_for_each(|number| visit(self, number))?;
            self.keep_to_budget()?;
        }
        Ok(())
    }

    /// Has `visit` look at every key, and forgets them all.
    pub(super) fn drain_keys(&mut self, mut visit: impl FnMut(&mut Self, u64, &Key)) -> io::Result<()> {
        let in_memory = self.keys.take();
        in_memory.iter().for_each(|(number, key)| visit(self, number, key));
        let mut after = Bound::Unbounded;
        loop {
            let page = self.evicted.on_disk.range((after, Bound::Unbounded), PAGE)?;
            let Some(&(last, _)) = page.last() else { return Ok(()) };
            after = Bound::Excluded(last);
            for (number, evicted) in page {
                self.reinstate(number, evicted);
                let key = self.keys.remove(number);
                visit(self, number, &key);
                drop((self.shared.remove(number), self.revisions.remove(number)));
            }
        }
    }

    fn evict(&mut self, number: u64) -> Evicted {
        let key = self.keys.remove(number);
        let seal = key.order.as_ref().map(|order| order.seal(&self.evicted.sealer));
        Evicted { key, seal, own_part: self.shared.remove(number), revisions: self.revisions.remove(number) }
    }

    fn reinstate(&mut self, number: u64, Evicted { mut key, seal, own_part, revisions }: Evicted) {
        if let Some((order, seal)) = key.order.as_mut().zip(seal) {
            order.unseal(&self.evicted.sealer, seal);
        }
        self.keys.insert(number, key);
        self.shared.insert(number, own_part);
        self.revisions.insert(number, revisions);
    }
}
