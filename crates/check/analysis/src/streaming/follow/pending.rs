//! Operations with an unknown outcome, which may yet take effect, however long ago they began.
//!
//! Most never do, so they are kept out of every window until something needs them. A write is added to a window by
//! the first read of its value. Deletes and dequeues leave no value to identify them, and are added only to a window
//! that has no order without them.
//!
//! A night leaves tens of millions, so only the latest are in memory. The rest are on disk, where they are looked for only
//! if a window has no order.

use std::collections::hash_map::Entry;
use std::collections::{BTreeSet, VecDeque};
use std::io;
use std::ops::Bound;

use history::{Call, Op, Value};
use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};

use crate::streaming::{DiskKey, DiskMap, Scratch, checkpoint, nanos};

/// The operations in memory take this part of a check's memory, at about so many bytes each.
const MEMORY_SHARE: usize = 8;
const BYTES_EACH: usize = 128;
/// How many operations are read from disk at a time, when all of them are wanted.
const PAGE: usize = 1 << 14;

pub(crate) struct Pending {
    /// By the value written, which in a run is an integer.
    writes: FxHashMap<i64, Packed>,
    /// Deletes and dequeues, by key, the oldest first. No list is empty.
    removals: FxHashMap<u64, VecDeque<Op>>,
    removal_count: usize,
    max_in_memory: usize,
    /// By key and value.
    old_writes: DiskMap<(u64, i64), Op>,
    /// By [`place_of_removal`].
    old_removals: DiskMap<(u64, i64, i64), Op>,
    /// Whether the next two are kept. Few stores need them, so they are made when a refusal first does.
    is_ranked: bool,
    ranks: BTreeSet<Rank>,
    old_ranks: DiskMap<Rank, ()>,
    /// Whether this was restored from a checkpoint that left old operations out.
    pub lacks_old: bool,
    /// The values of writes that are known to be seen at some time. Those explain a refusal only as a last resort.
    pub reserved: FxHashSet<Value>,
    /// Whether each window uses as few deletes as it can, which takes more searches.
    pub spares_deletes: bool,
}

/// Orders the writes as refusals use them: by key, whether it is reserved, [`Kind`], start and value.
type Rank = (u64, bool, u8, i64, i64);

#[derive(Clone, Copy)]
pub(super) enum Kind {
    /// The oldest come first, since they could have taken effect at the most times.
    Plain,
    /// The newest come first, since the values that older ones expect are gone.
    Swap,
}

/// Packing takes a write to a third of its size.
#[derive(Serialize, Deserialize)]
struct Packed {
    key: u64,
    began: i64,
    op: Box<[u8]>,
}

impl Pending {
    pub fn new(scratch: &Scratch) -> Pending {
        Pending {
            writes: FxHashMap::default(),
            removals: FxHashMap::default(),
            removal_count: 0,
            max_in_memory: scratch.memory() / MEMORY_SHARE / BYTES_EACH,
            old_writes: DiskMap::new(scratch),
            old_removals: DiskMap::new(scratch),
            is_ranked: false,
            ranks: BTreeSet::new(),
            old_ranks: DiskMap::new(scratch),
            lacks_old: false,
            reserved: FxHashSet::default(),
            spares_deletes: false,
        }
    }

    pub fn save(&self, out: &mut Vec<u8>) {
        let leaves_out = self.lacks_old || self.has_old_writes() || !self.old_removals.is_empty();
        checkpoint::put(out, &(&self.writes, &self.removals, self.removal_count, leaves_out));
    }

    pub fn restore(&mut self, bytes: &mut &[u8]) -> checkpoint::Result<()> {
        (self.writes, self.removals, self.removal_count, self.lacks_old) = checkpoint::take(bytes)?;
        Ok(())
    }

    /// Keeps `op` if an order could have a use for it, and tells whether it did.
    pub fn add(&mut self, key: u64, op: &Op) -> bool {
        match (checker::written(op), &op.call) {
            (Some(&Value::Int(value)), _) => match self.writes.entry(value) {
                Entry::Vacant(entry) => {
                    entry.insert(Packed::new(key, op));
                    self.ranks.extend(self.is_ranked.then(|| rank(&self.reserved, key, value, op)));
                }
                Entry::Occupied(_) => return false,
            },
            (None, Call::Delete | Call::Dequeue) => {
                // Most keys have one, and a vector's first allocation would be for four.
                self.removals.entry(key).or_insert_with(|| VecDeque::with_capacity(1)).push_back(op.clone());
                self.removal_count += 1;
            }
            _ => return false,
        }
        true
    }

    /// Moves the older half of the operations in memory to disk, if there are too many.
    pub fn keep_to_budget(&mut self) -> io::Result<()> {
        if self.writes.len() + self.removal_count <= self.max_in_memory {
            return Ok(());
        }
        let removals = self.removals.values().flatten().map(|op| nanos(op.earliest()));
        let mut starts = Vec::from_iter(self.writes.values().map(|write| write.began).chain(removals));
        let middle = starts.len() / 2;
        let median = *starts.select_nth_unstable(middle).1;

        let mut writes = Vec::from_iter(self.writes.extract_if(|_, write| write.began <= median));
        writes.sort_unstable_by_key(|(value, write)| (write.key, *value));
        self.old_writes.extend(writes.iter().map(|(value, write)| ((write.key, *value), write.unpack())))?;
        let ranks = self.ranks.extract_if(.., |(.., value)| !self.writes.contains_key(value));
        self.old_ranks.extend(ranks.map(|rank| (rank, ())))?;

        let mut removals = Vec::new();
        self.removals.retain(|&key, ops| {
            let old = std::iter::from_fn(|| ops.pop_front_if(|op| nanos(op.earliest()) <= median));
            removals.extend(old.map(|op| (place_of_removal(key, &op), op)));
            !ops.is_empty()
        });
        removals.sort_unstable_by_key(|(place, _)| *place);
        self.removal_count -= removals.len();
        self.old_removals.extend(removals)
    }

    pub fn has_old_writes(&self) -> bool {
        !self.old_writes.is_empty()
    }

    /// The pending write of `value`, if it is in memory.
    pub fn recent_write_of(&self, key: u64, value: &Value) -> Option<Op> {
        let Value::Int(value) = value else { return None };
        self.writes.get(value).filter(|write| write.key == key).map(Packed::unpack)
    }

    pub fn write_of(&self, key: u64, value: &Value) -> io::Result<Option<Op>> {
        match (self.recent_write_of(key, value), value) {
            (None, &Value::Int(value)) => self.old_writes.get((key, value)),
            (recent, _) => Ok(recent),
        }
    }

    /// The first `limit` of one `kind` among the pending writes of `key` that are reserved, or among those that are not.
    pub(super) fn writes(
        &mut self,
        key: u64,
        reserved: bool,
        kind: Kind,
        limit: usize,
    ) -> io::Result<Vec<Op>> {
        if !self.is_ranked {
            self.rank_all()?;
        }
        let wanted =
            (key, reserved, kind as u8, i64::MIN, i64::MIN)..=(key, reserved, kind as u8, i64::MAX, i64::MAX);
        let mut ranks = Vec::from_iter(self.ranks.range(wanted.clone()).take(limit).copied());
        ranks.extend(self.old_ranks.range(wanted, limit)?.into_iter().map(|(rank, ())| rank));
        ranks.sort_unstable();
        let write = |&(.., value): &Rank| self.write_of(key, &Value::Int(value)).transpose();
        ranks.iter().take(limit).filter_map(write).collect()
    }

    fn rank_all(&mut self) -> io::Result<()> {
        let Pending { writes, old_writes, ranks, old_ranks, reserved, .. } = self;
        ranks.extend(writes.iter().map(|(&value, write)| rank(reserved, write.key, value, &write.unpack())));
        each_page(old_writes, |place| place, &mut |page| {
            old_ranks.extend(page.iter().map(|&((key, value), ref op)| (rank(reserved, key, value, op), ())))
        })?;
        self.is_ranked = true;
        Ok(())
    }

    /// Up to `limit` of the pending deletes or dequeues of `key`, the oldest first.
    pub fn removals(&self, key: u64, limit: usize) -> io::Result<Vec<Op>> {
        let old = self.old_removals.range((key, i64::MIN, i64::MIN)..=(key, i64::MAX, i64::MAX), limit)?;
        let recent = self.removals.get(&key).into_iter().flatten().cloned();
        Ok(old.into_iter().map(|(_, op)| op).chain(recent).take(limit).collect())
    }

    /// Removes an operation so that it can be placed in an order, which can happen only once.
    pub fn take(&mut self, key: u64, op: &Op) -> io::Result<Option<Op>> {
        if let Some(&Value::Int(value)) = checker::written(op) {
            let rank = self.is_ranked.then(|| rank(&self.reserved, key, value, op));
            self.old_ranks.remove_all(rank.filter(|rank| !self.ranks.remove(rank)))?;
            return match self.writes.remove(&value) {
                Some(write) => Ok((write.key == key).then(|| write.unpack())),
                None => self.old_writes.remove((key, value)),
            };
        }
        if let Entry::Occupied(mut removals) = self.removals.entry(key)
            && let Some(index) = removals.get().iter().position(|removal| removal.id == op.id)
        {
            let removal = removals.get_mut().remove(index);
            if removals.get().is_empty() {
                removals.remove();
            }
            self.removal_count -= 1;
            return Ok(removal);
        }
        self.old_removals.remove(place_of_removal(key, op))
    }

    /// Visits the operations that were never placed, each with its key, some at a time.
    pub fn into_remaining(self, mut visit: impl FnMut(&[(u64, Op)]) -> io::Result<()>) -> io::Result<()> {
        let removals =
            self.removals.into_iter().flat_map(|(key, ops)| ops.into_iter().map(move |op| (key, op)));
        let mut recent = self.writes.into_values().map(|write| (write.key, write.unpack())).chain(removals);
        while let page @ [_, ..] = &Vec::from_iter(recent.by_ref().take(PAGE))[..] {
            visit(page)?;
        }
        each_page(&self.old_writes, |(key, _)| key, &mut visit)?;
        each_page(&self.old_removals, |(key, ..)| key, &mut visit)
    }
}

fn each_page<K: DiskKey, T>(
    map: &DiskMap<K, Op>,
    key_of: impl Fn(K) -> T,
    visit: &mut impl FnMut(&[(T, Op)]) -> io::Result<()>,
) -> io::Result<()> {
    let mut after = Bound::Unbounded;
    loop {
        let page = map.range((after, Bound::Unbounded), PAGE)?;
        let Some(&(last, _)) = page.last() else { return Ok(()) };
        after = Bound::Excluded(last);
        visit(&Vec::from_iter(page.into_iter().map(|(place, op)| (key_of(place), op))))?;
    }
}

fn rank(reserved: &FxHashSet<Value>, key: u64, value: i64, write: &Op) -> Rank {
    let (kind, place) = match write.call {
        Call::Cas { .. } => (Kind::Swap, !nanos(write.earliest())),
        _ => (Kind::Plain, nanos(write.earliest())),
    };
    (key, reserved.contains(&Value::Int(value)), kind as u8, place, value)
}

/// Orders a key's removals by their starts.
fn place_of_removal(key: u64, op: &Op) -> (u64, i64, i64) {
    (key, nanos(op.earliest()), op.id.value())
}

impl Packed {
    fn new(key: u64, op: &Op) -> Packed {
        // A copy, since a vector that is shrunk in place fragments the heap.
        let bytes = postcard::to_stdvec(op).expect("any operation can be packed")[..].into();
        Packed { key, began: nanos(op.earliest()), op: bytes }
    }

    fn unpack(&self) -> Op {
        postcard::from_bytes(&self.op).expect("it was packed from an operation")
    }
}

#[cfg(test)]
mod tests {
    use std::cmp::Reverse;

    use history::{OpId, Outcome, Skew, Time};
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;
    use crate::streaming::disk_map::ENTRIES_READ;

    /// About 30 writes fit in memory, and some are on disk before the first is asked for.
    #[test]
    fn the_writes_for_a_refusal_are_found_without_a_scan_of_all() {
        let (mut pending, mut all) =
            (Pending::new(&Scratch::new(&std::env::temp_dir(), 32 << 10)), Vec::new());
        pending.reserved = (0..2000).step_by(5).map(Value::Int).collect();
        let mut rng = SmallRng::seed_from_u64(1);
        for seq in 0..2000 {
            let (key, value, is_swap) = (rng.random_range(0..3), Value::Int(seq), rng.random::<bool>());
            let call = if is_swap { Call::Cas { expect: None, value } } else { Call::Write(value) };
            let (id, start, outcome) = (OpId { worker: 0, seq: seq as u64 }, Time(seq), Outcome::Unknown);
            let op = Op { id, call, start, outcome, skew: Skew(0), host: None, node: None, revisions: None };
            assert!(pending.add(key, &op));
            all.push(((key, seq % 5 == 0, is_swap), op));
            pending.keep_to_budget().unwrap();
            if seq % 3 == 0 {
                let ((key, ..), op) = all.remove(rng.random_range(0..all.len()));
                assert_eq!(pending.take(key, &op).unwrap(), Some(op));
            }
            if seq > 200 {
                let (reserved, kind) = (rng.random(), if is_swap { Kind::Swap } else { Kind::Plain });
                let alike = all.iter().filter(|(class, _)| *class == (key, reserved, is_swap));
                let mut expected = Vec::from_iter(alike.map(|(_, op)| op.clone()));
                expected.sort_by_key(|op| is_swap.then_some(Reverse(op.id)));
                expected.truncate(10);
                ENTRIES_READ.set(0);
                assert_eq!(pending.writes(key, reserved, kind, 10).unwrap(), expected);
                assert!(seq == 201 || ENTRIES_READ.get() <= 20, "{} were read", ENTRIES_READ.get());
                assert_eq!(pending.ranks.len() as u64 + pending.old_ranks.len(), all.len() as u64);
            }
        }
    }
}
