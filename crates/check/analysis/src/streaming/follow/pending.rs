//! Operations with an unknown outcome, which may yet take effect, however long ago they began.
//!
//! Most never do, so they are kept out of every window until something needs them. A write is added to a window by
//! the first read of its value. Deletes and dequeues leave no value to identify them, and are added only to a window
//! that has no order without them.
//!
//! A night leaves tens of millions, so only the latest are in memory. The rest are on disk, where they are looked for only
//! if a window has no order.

use std::collections::hash_map::Entry;
use std::io;
use std::ops::{Bound, ControlFlow};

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
    removals: FxHashMap<u64, Vec<Op>>,
    removal_count: usize,
    max_in_memory: usize,
    /// By key and value.
    old_writes: DiskMap<(u64, i64), Op>,
    /// By [`place_of_removal`].
    old_removals: DiskMap<(u64, i64, i64), Op>,
    /// Whether this was restored from a checkpoint that left old operations out.
    pub lacks_old: bool,
    /// The values of writes that are known to be seen at some time. Those explain a refusal only as a last resort.
    pub reserved: FxHashSet<Value>,
    /// Whether each window uses as few deletes as it can, which takes more searches.
    pub spares_deletes: bool,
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
                Entry::Vacant(entry) => drop(entry.insert(Packed::new(key, op))),
                Entry::Occupied(_) => return false,
            },
            (None, Call::Delete | Call::Dequeue) => {
                // Most keys have one, and a vector's first allocation would be for four.
                self.removals.entry(key).or_insert_with(|| Vec::with_capacity(1)).push(op.clone());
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

        let mut removals = Vec::new();
        self.removals.retain(|&key, ops| {
            let old = ops.extract_if(.., |op| nanos(op.earliest()) <= median);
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

    /// Up to `limit` of the pending writes of `key` that are reserved, or of those that are not: plain writes before
    /// swaps, and the oldest first. This scans the recent writes of every key.
    pub fn writes(&self, key: u64, reserved: bool, limit: usize) -> io::Result<Vec<Op>> {
        let is_wanted = |value: i64| self.reserved.contains(&Value::Int(value)) == reserved;
        let keep_the_first = |writes: &mut Vec<Op>| {
            writes.sort_by_key(|op| (matches!(op.call, Call::Cas { .. }), op.earliest()));
            writes.truncate(limit);
        };
        let recent = self.writes.iter().filter(|(value, write)| write.key == key && is_wanted(**value));
        let mut writes = Vec::from_iter(recent.map(|(_, write)| write.unpack()));
        self.old_writes.scan((key, i64::MIN)..=(key, i64::MAX), |(_, value), op| {
            writes.extend(is_wanted(value).then_some(op));
            if writes.len() > 2 * limit {
                keep_the_first(&mut writes);
            }
            ControlFlow::Continue(())
        })?;
        keep_the_first(&mut writes);
        Ok(writes)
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
            return Ok(Some(removal));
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

fn each_page<K: DiskKey>(
    map: &DiskMap<K, Op>,
    key_of: impl Fn(K) -> u64,
    visit: &mut impl FnMut(&[(u64, Op)]) -> io::Result<()>,
) -> io::Result<()> {
    let mut after = Bound::Unbounded;
    loop {
        let page = map.range((after, Bound::Unbounded), PAGE)?;
        let Some(&(last, _)) = page.last() else { return Ok(()) };
        after = Bound::Excluded(last);
        visit(&Vec::from_iter(page.into_iter().map(|(place, op)| (key_of(place), op))))?;
    }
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
