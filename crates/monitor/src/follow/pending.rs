//! Operations with an unknown outcome, which may yet take effect, however long ago they began.
//!
//! Most never do, so they are kept out of every window until something needs them. A write is called in
//! by the first read of its value. The rest leave no mark of their own, and are offered only to a window
//! that has no order without them.

use history::{Call, Op, Value};
use rustc_hash::FxHashMap;

#[derive(Default)]
pub(crate) struct Pending {
    /// Each with its key. Boxed, so that the table's spare room is small.
    writes: FxHashMap<Value, (u64, Box<Op>)>,
    /// Deletes and dequeues, by key, the oldest first.
    removals: FxHashMap<u64, Vec<Op>>,
}

impl Pending {
    pub fn add(&mut self, key: u64, op: &Op) {
        match (checker::written(op), &op.call) {
            (Some(value), _) => drop(self.writes.insert(value.clone(), (key, Box::new(op.clone())))),
            (None, Call::Delete | Call::Dequeue) => self.removals.entry(key).or_default().push(op.clone()),
            (None, _) => {}
        }
    }

    pub fn write_of(&self, key: u64, value: &Value) -> Option<&Op> {
        self.writes.get(value).filter(|(owner, _)| *owner == key).map(|(_, op)| &**op)
    }

    /// This looks through every key's.
    pub fn writes(&self, key: u64) -> impl Iterator<Item = &Op> {
        self.writes.values().filter(move |(owner, _)| *owner == key).map(|(_, op)| &**op)
    }

    pub fn removals(&self, key: u64) -> &[Op] {
        self.removals.get(&key).map_or(&[], Vec::as_slice)
    }

    /// Gives an operation up to an order. It can be spent only once.
    pub fn spend(&mut self, key: u64, op: &Op) -> Option<Op> {
        if let Some(value) = checker::written(op) {
            return self.writes.remove(value).filter(|(owner, _)| *owner == key).map(|(_, op)| *op);
        }
        let removals = self.removals.get_mut(&key)?;
        let index = removals.iter().position(|removal| removal.id == op.id)?;
        Some(removals.remove(index))
    }
}
