//! Replaying a run's orders in step with its record, so that no key's history is held whole.
//!
//! Checkers write their orders by time, as drivers do the record. So an operation is held only from when the
//! record yields it until an order places it. A first pass over the evidence notes which operations any order
//! names, at one bit each, so that the others are not held at all. That pass also finds the keys that have a
//! witness or whose order begins again, which are left to be confirmed whole.

mod pages;
mod revisions;

use std::collections::VecDeque;
use std::path::{Path, PathBuf};

use anyhow::Context;
use history::evidence::{Evidence, Key, Name, Reader};
use history::{Moment, Op};
use rustc_hash::{FxHashMap, FxHashSet};
use verifier::{Rejection, Replay};

use self::pages::{Names, Pages};
use self::revisions::Windows;
use crate::audit::Objection;
use crate::parts::Part;

/// How many operations arrive between two visits to the evidence files.
const OPS_BETWEEN_REPLAYS: u64 = 4096;
/// How many operations arrive between two confirmations of revisions.
const OPS_BETWEEN_SWEEPS: u64 = 1 << 16;

pub struct Orders {
    files: Vec<OrderFile>,
    keys: Keys,
    /// The keys that are not replayed here.
    excluded: FxHashSet<Key>,
    /// Operations that an order names, and that the record has yet to yield.
    expected: Names,
    /// Operations that the record has yielded and an order has yet to place, with their keys.
    held: FxHashMap<Name, (u64, Op)>,
    revisions: Windows,
    arrived: u64,
}

/// An evidence file, and what is left of the entry that is being replayed.
struct OrderFile {
    entries: Reader,
    part: Part,
    key: u64,
    order: VecDeque<Name>,
}

struct Keys {
    /// The state in which each key begins.
    initial: Replay,
    progress: Pages<Progress>,
    rejected: FxHashMap<u64, Objection>,
}

#[derive(Default)]
struct Progress {
    /// Present only from the key's first operation to its last, since a list's state is as long as the list.
    replay: Option<Replay>,
    unplaced: u64,
    has_order: bool,
    has_operations: bool,
}

impl Orders {
    /// Makes the first pass over the evidence. The keys in `excluded` will not be replayed, whatever it holds. Those of other parts
    /// are ignored, and their operations must not be added.
    pub fn new(
        initial: Replay,
        dir: &Path,
        paths: &[PathBuf],
        part: Part,
        excluded: FxHashSet<Key>,
    ) -> anyhow::Result<Orders> {
        let keys = Keys { initial, progress: Pages::default(), rejected: FxHashMap::default() };
        let (files, expected, held, revisions) = Default::default();
        let mut orders = Orders { files, keys, excluded, expected, held, revisions, arrived: 0 };
        for path in paths {
            for entry in Reader::open(dir, path)? {
                match entry.with_context(|| path.display().to_string())? {
                    (key, _) if !part.has(&key) => {}
                    (Key::Numbered(key), Evidence::Order(order)) => {
                        let progress = orders.keys.progress.entry(key);
                        progress.has_order = true;
                        progress.unplaced += order.len() as u64;
                        order.into_iter().for_each(|name| orders.expected.insert(name));
                    }
                    (key, _) => drop(orders.excluded.insert(key)),
                }
            }
            orders.files.push(OrderFile {
                entries: Reader::open(dir, path)?,
                part,
                key: 0,
                order: VecDeque::new(),
            });
        }
        Ok(orders)
    }

    pub fn excluded(&self) -> &FxHashSet<Key> {
        &self.excluded
    }

    /// Takes the record's next operation, and returns it if its key is excluded.
    pub fn add(&mut self, key: u64, op: Op, watermark: Moment) -> anyhow::Result<Option<Op>> {
        self.arrived += 1;
        if self.arrived.is_multiple_of(OPS_BETWEEN_REPLAYS) {
            self.replay()?;
        }
        if self.arrived.is_multiple_of(OPS_BETWEEN_SWEEPS) {
            self.revisions
                .sweep(watermark)
                .into_iter()
                .for_each(|(key, why)| self.keys.reject(key, why.into()));
        }
        let is_named = self.expected.remove(op.id.into());
        if self.excluded.contains(&Key::Numbered(key)) {
            return Ok(Some(op));
        }
        if op.is_ok() && op.revisions.is_some() {
            self.revisions.add(key, op.clone());
        }
        if !is_named {
            self.keys.leave_out(key, &op);
        } else {
            self.held.insert(op.id.into(), (key, op));
        }
        Ok(None)
    }

    /// Follows each file until it names an operation that is still expected.
    fn replay(&mut self) -> anyhow::Result<()> {
        for file in &mut self.files {
            while let Some(name) = file.peek(&self.excluded)? {
                match self.held.remove(&name) {
                    Some((key, op)) if key == file.key => self.keys.place(key, &op),
                    None if self.expected.contains(name) => break,
                    of_another_key => {
                        self.keys.reject(file.key, Objection::NotAvailable(name));
                        self.held.extend(of_another_key.map(|held| (name, held)));
                    }
                }
                file.order.pop_front();
            }
        }
        Ok(())
    }

    /// After the record's last operation: how many keys have a legal order, and why each of the others has none.
    pub fn finish(mut self) -> anyhow::Result<(u64, Vec<(u64, Objection)>)> {
        self.expected = Names::default();
        self.replay()?;
        self.revisions
            .sweep(Moment::NEVER)
            .into_iter()
            .for_each(|(key, why)| self.keys.reject(key, why.into()));
        self.held.values().for_each(|(key, op)| self.keys.leave_out(*key, op));

        let Keys { progress, mut rejected, .. } = self.keys;
        let mut passed = 0;
        for (key, progress) in progress.iter().filter(|(_, progress)| progress.has_order) {
            if self.excluded.contains(&Key::Numbered(key)) || rejected.contains_key(&key) {
                continue;
            }
            if progress.has_operations {
                passed += 1;
            } else {
                rejected.insert(key, Objection::NoOperations);
            }
        }
        let mut rejected: Vec<_> = rejected.into_iter().collect();
        rejected.sort_by_key(|(key, _)| *key);
        Ok((passed, rejected))
    }
}

impl OrderFile {
    /// The next operation of any order that is replayed.
    fn peek(&mut self, excluded: &FxHashSet<Key>) -> anyhow::Result<Option<Name>> {
        while self.order.is_empty() {
            match self.entries.next().transpose()? {
                Some((Key::Numbered(key), Evidence::Order(order)))
                    if self.part.has(&key.into()) && !excluded.contains(&key.into()) =>
                {
                    (self.key, self.order) = (key, order.into());
                }
                Some(_) => {}
                None => break,
            }
        }
        Ok(self.order.front().copied())
    }
}

impl Keys {
    fn place(&mut self, key: u64, op: &Op) {
        let progress = self.progress.entry(key);
        progress.has_operations = true;
        progress.unplaced = progress.unplaced.saturating_sub(1);
        // The state is missing before the first operation, and after a rejection, which is final.
        match progress.replay.take().unwrap_or_else(|| self.initial.clone()).place(op) {
            Ok(replay) => progress.replay = (progress.unplaced > 0).then_some(replay),
            Err(why) => self.reject(key, why.into()),
        }
    }

    fn leave_out(&mut self, key: u64, op: &Op) {
        let progress = self.progress.entry(key);
        progress.has_operations = true;
        if !progress.has_order {
            self.reject(key, Objection::NoEvidence);
        } else if op.is_ok() {
            self.reject(key, Rejection::Omitted(op.id).into());
        }
    }

    fn reject(&mut self, key: u64, why: Objection) {
        self.rejected.entry(key).or_insert(why);
    }
}

#[cfg(test)]
mod tests;
