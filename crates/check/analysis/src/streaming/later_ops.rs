//! What a register went on to do after it became a suspect.
//!
//! A stale read and a lost write have the same witness, and differ only in whether the newer value comes back. A
//! witness that is found during a run comes too early to tell which. The key's next few operations nearly always
//! tell, since they either see that value or overwrite it, and on a cold key they reach to its final read.

use history::{Moment, Op, Outcome};
use rustc_hash::FxHashMap;

use crate::streaming::Scratch;
use crate::streaming::follow::StuckWindow;

const MAX_OPERATIONS: usize = 24;
/// The operations take at most this part of a check's memory. Violations on further keys are left undecided between the two
/// kinds, unless their whole histories are read.
const MEMORY_SHARE: usize = 4;

pub(crate) struct LaterOpsByKey {
    keys: FxHashMap<u64, LaterOps>,
    /// In bytes.
    room: usize,
}

#[derive(Default)]
pub(crate) struct LaterOps {
    pub ops: Vec<Op>,
    /// Whether `ops` has every operation that followed.
    pub is_whole: bool,
}

impl LaterOpsByKey {
    pub fn new(scratch: &Scratch) -> LaterOpsByKey {
        LaterOpsByKey { keys: FxHashMap::default(), room: scratch.memory() / MEMORY_SHARE }
    }

    /// Starts tracking `key`, with the end of the window and those of the key's latest `arrivals` that lay beyond it.
    pub fn open<'a>(
        &mut self,
        key: u64,
        stuck_window: &'a StuckWindow,
        arrivals: impl Iterator<Item = &'a Op>,
    ) {
        if let Some(room) = self.room.checked_sub(MAX_OPERATIONS * size_of::<Op>()) {
            self.room = room;
            let is_beyond = |op: &&Op| {
                op.earliest() >= stuck_window.watermark
                    || (op.is_ok() && op.latest() >= stuck_window.watermark)
            };
            let is_at_the_end =
                |op: &&Op| (stuck_window.witness_began..stuck_window.watermark).contains(&op.latest());
            self.keys.insert(key, LaterOps { ops: Vec::new(), is_whole: true });
            self.extend(
                key,
                stuck_window.window.iter().filter(is_at_the_end).chain(arrivals.filter(is_beyond)),
            );
        }
    }

    pub fn extend<'a>(&mut self, key: u64, ops: impl Iterator<Item = &'a Op>) {
        let Some(later_ops) = self.keys.get_mut(&key) else { return };
        for op in ops.filter(|op| op.outcome != Outcome::Failed) {
            let payload = op.footprint() - size_of::<Op>();
            later_ops.is_whole &= later_ops.ops.len() < MAX_OPERATIONS && payload <= self.room;
            if !later_ops.is_whole {
                return;
            }
            self.room -= payload;
            later_ops.ops.push(op.clone());
        }
    }

    /// Removes and returns the later operations of `key`, in a record that was read as far as `watermark`.
    pub fn take(&mut self, key: u64, watermark: Moment) -> LaterOps {
        let LaterOps { ops, is_whole } = self.keys.remove(&key).unwrap_or_default();
        LaterOps { ops, is_whole: is_whole && watermark == Moment::NEVER }
    }
}
