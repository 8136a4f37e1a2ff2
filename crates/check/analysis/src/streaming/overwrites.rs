//! Counts a register's acknowledged writes whose loss could not have been detected.
//!
//! The counts are kept for each key. Where the incremental check of a key stops depends on how the record was batched, so
//! what it had counted by then is dropped, and the key is counted again from its whole history.

use history::{Call, Op, Reply, Value};
use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};
use verdict::Writes;

/// What a legal order has shown so far. It is packed so that a key's whole state fits in a cache line.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
#[repr(C, packed)]
pub(crate) struct Overwrites {
    unobserved: u32,
    /// Whether the last operation was an acknowledged write, which no read has therefore seen.
    follows_a_write: bool,
    holds_acknowledged: bool,
}

impl Overwrites {
    pub fn of_order<'a>(order: impl Iterator<Item = &'a Op>) -> Writes {
        let mut overwrites = Overwrites::default();
        let excused = order.map(|op| u64::from(overwrites.note(op))).sum();
        overwrites.writes(excused)
    }

    /// Without an order, a write is unobserved if nothing saw its value and another write began after it had ended.
    pub fn of_violated(ops: &[Op]) -> Writes {
        let seen: FxHashSet<&Value> = ops.iter().flat_map(checker::seen).collect();
        let last = ops.iter().filter(|op| is_acknowledged_write(op)).max_by_key(|op| op.earliest());
        let overwritten = ops.iter().filter(|op| last.is_some_and(|last| op.precedes(last)));
        let unobserved =
            overwritten.filter_map(checker::written).filter(|value| !seen.contains(value)).count();
        Writes { unobserved: unobserved as u64, ..Writes::default() }
    }

    /// Takes the next operation of the order. Returns whether it is an unknown write that excuses the loss of a value.
    #[inline(always)]
    pub fn note(&mut self, op: &Op) -> bool {
        let (wrote, overwrites) =
            (is_acknowledged_write(op), matches!(op.call, Call::Write(_) | Call::Delete));
        self.unobserved += u32::from(self.follows_a_write && overwrites);
        let excuses = self.holds_acknowledged && overwrites && !op.is_ok();
        if overwrites || (matches!(op.call, Call::Cas { .. }) && (wrote || !op.is_ok())) {
            self.holds_acknowledged = wrote && !matches!(op.call, Call::Delete);
        }
        self.follows_a_write = wrote;
        excuses
    }

    pub fn writes(self, excused: u64) -> Writes {
        Writes { unobserved: self.unobserved.into(), excused, ..Writes::default() }
    }
}

fn is_acknowledged_write(op: &Op) -> bool {
    matches!(op.reply(), Some(Reply::Done | Reply::Swapped))
}
