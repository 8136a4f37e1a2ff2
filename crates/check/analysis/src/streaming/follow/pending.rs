//! Operations with an unknown outcome, which may yet take effect, however long ago they began.
//!
//! Most never do, so they are kept out of every window until something needs them. A write is added to a window by
//! the first read of its value. Deletes and dequeues leave no value to identify them, and are added only to a window
//! that has no order without them.

use std::collections::hash_map::Entry;

use history::{Call, Op, Value};
use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Pending {
    /// By the value written, which in a run is an integer.
    writes: FxHashMap<i64, Packed>,
    /// Deletes and dequeues, by key, the oldest first.
    removals: FxHashMap<u64, Vec<Op>>,
    /// The values of writes that are known to be seen at some time. Those explain a refusal only as a last resort.
    pub reserved: FxHashSet<Value>,
    /// Whether each window uses as few deletes as it can, which takes more searches.
    pub spares_deletes: bool,
}

/// A night leaves millions of writes pending, and packing takes each to a third of its size.
#[derive(Serialize, Deserialize)]
struct Packed {
    key: u64,
    op: Box<[u8]>,
}

impl Pending {
    /// Keeps `op` if an order could have a use for it, and tells whether it did.
    pub fn add(&mut self, key: u64, op: &Op) -> bool {
        match (checker::written(op), &op.call) {
            (Some(&Value::Int(value)), _) => match self.writes.entry(value) {
                Entry::Vacant(entry) => drop(entry.insert(Packed::new(key, op))),
                Entry::Occupied(_) => return false,
            },
            (None, Call::Delete | Call::Dequeue) => self.removals.entry(key).or_default().push(op.clone()),
            _ => return false,
        }
        true
    }

    pub fn write_of(&self, key: u64, value: &Value) -> Option<Op> {
        let Value::Int(value) = value else { return None };
        self.writes.get(value).filter(|write| write.key == key).map(Packed::unpack)
    }

    /// The pending writes of `key` that are reserved, or those that are not. This scans those of every key.
    pub fn writes(&self, key: u64, reserved: bool) -> impl Iterator<Item = Op> {
        let is_wanted = move |&(&value, write): &(&i64, &Packed)| {
            write.key == key && self.reserved.contains(&Value::Int(value)) == reserved
        };
        self.writes.iter().filter(is_wanted).map(|(_, write)| write.unpack())
    }

    pub fn removals(&self, key: u64) -> &[Op] {
        self.removals.get(&key).map_or(&[], Vec::as_slice)
    }

    /// Removes an operation so that it can be placed in an order, which can happen only once.
    pub fn take(&mut self, key: u64, op: &Op) -> Option<Op> {
        if let Some(Value::Int(value)) = checker::written(op) {
            return self.writes.remove(value).filter(|write| write.key == key).map(|write| write.unpack());
        }
        let removals = self.removals.get_mut(&key)?;
        let index = removals.iter().position(|removal| removal.id == op.id)?;
        Some(removals.remove(index))
    }

    /// The operations that were never placed, each with its key.
    pub fn into_remaining(self) -> impl Iterator<Item = (u64, Op)> {
        let removals =
            self.removals.into_iter().flat_map(|(key, ops)| ops.into_iter().map(move |op| (key, op)));
        self.writes.into_values().map(|write| (write.key, write.unpack())).chain(removals)
    }
}

impl Packed {
    fn new(key: u64, op: &Op) -> Packed {
        // A copy, since a vector that is shrunk in place fragments the heap.
        Packed { key, op: postcard::to_stdvec(op).expect("any operation can be packed")[..].into() }
    }

    fn unpack(&self) -> Op {
        postcard::from_bytes(&self.op).expect("it was packed from an operation")
    }
}
