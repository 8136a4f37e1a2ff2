//! One key's `ok` operations that have not been placed.
//!
//! A register's last for a round. But an append stays open until its list is next read, and an enqueue and all that
//! follows it until its message is delivered, which on millions of cold keys is hours. So those are packed. Checking
//! a long backlog again in every round would take quadratic time, so that waits until the backlog has grown.

use history::{Model, Moment, Op, Reply};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

/// Up to this many open operations are checked again whenever another arrives.
const SHORT: usize = 64;
/// More than nearly any operation takes when it is packed.
const PACKED_BYTES: usize = 48;
/// What an entry of the map takes, with its share of the empty ones and the allocator's overhead.
const BYTES_AN_ENTRY: usize = 96;

#[derive(Serialize, Deserialize)]
pub(crate) enum OpenOps {
    Loose(Vec<Op>),
    Packed {
        bytes: Vec<u8>,
        count: u32,
        /// How many there were when they were last checked.
        checked: u32,
    },
}

/// The open operations of each key that has any.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct OpenOpsByKey {
    by_key: FxHashMap<u64, OpenOps>,
    footprint: usize,
}

impl OpenOpsByKey {
    pub fn get(&self, key: u64) -> Option<&OpenOps> {
        self.by_key.get(&key)
    }

    pub fn keys(&self) -> impl Iterator<Item = u64> {
        self.by_key.keys().copied()
    }

    /// The key must have none.
    pub fn insert(&mut self, key: u64, open: OpenOps) {
        self.footprint += open.footprint();
        self.by_key.insert(key, open);
    }

    pub fn remove(&mut self, key: u64) -> Option<OpenOps> {
        self.by_key.remove(&key).inspect(|open| self.footprint -= open.footprint())
    }

    /// About how many bytes they take.
    pub fn footprint(&self) -> usize {
        self.footprint
    }
}

impl OpenOps {
    fn footprint(&self) -> usize {
        let heap = match self {
            OpenOps::Loose(ops) => size_of_val(&ops[..]),
            OpenOps::Packed { bytes, .. } => bytes.len(),
        };
        heap + BYTES_AN_ENTRY
    }

    /// Keeps `ops`, which have just been checked as far as `watermark`.
    pub fn new(model: Model, ops: Vec<Op>, watermark: Moment) -> OpenOps {
        let loose = OpenOps::Loose(ops);
        if model.properties().overwrites || (loose.len() <= SHORT && loose.is_waiting(watermark)) {
            return loose;
        }
        let ops = loose.into_ops();
        let mut bytes = Vec::with_capacity(ops.len() * PACKED_BYTES);
        ops.iter().for_each(|op| pack(op, &mut bytes));
        // A copy, since a vector that is shrunk in place fragments the heap.
        OpenOps::Packed { bytes: bytes[..].into(), count: ops.len() as u32, checked: ops.len() as u32 }
    }

    pub fn len(&self) -> usize {
        match self {
            OpenOps::Loose(ops) => ops.len(),
            OpenOps::Packed { count, .. } => *count as usize,
        }
    }

    /// Whether the operations should be checked again at a later watermark, even if no other arrives.
    pub fn is_waiting(&self, watermark: Moment) -> bool {
        matches!(self, OpenOps::Loose(ops) if ops.iter().any(|op| op.latest() >= watermark))
    }

    /// Whether some of the operations may not have been checked up to the present watermark.
    pub fn is_behind(&self) -> bool {
        matches!(self, OpenOps::Packed { .. }) && self.len() > SHORT
    }

    /// Adds `arrivals` unchecked, if they are few beside the backlog, and tells whether it did.
    pub fn defer<'a>(&mut self, arrivals: impl Iterator<Item = &'a Op> + Clone) -> bool {
        // A queue that is found empty has either no backlog left or a violation, and may never be used again.
        let is_long = self.is_behind() && arrivals.clone().all(|op| op.reply() != Some(&Reply::Saw(None)));
        let OpenOps::Packed { bytes, count, checked } = self else { return false };
        let total = count.saturating_add(arrivals.clone().count() as u32);
        let is_deferred = is_long && total - *checked < *checked / 4;
        if is_deferred {
            let mut more = Vec::new();
            arrivals.for_each(|op| pack(op, &mut more));
            if bytes.capacity() - bytes.len() < more.len() {
                bytes.reserve_exact(more.len() + bytes.len() / 8);
            }
            bytes.append(&mut more);
            *count = total;
        }
        is_deferred
    }

    pub fn into_ops(self) -> Vec<Op> {
        match self {
            OpenOps::Loose(ops) => ops,
            OpenOps::Packed { bytes, count, .. } => {
                let mut rest = &bytes[..];
                let unpack = |_| {
                    let op;
                    (op, rest) = postcard::take_from_bytes(rest).expect("it was packed from an operation");
                    op
                };
                (0..count).map(unpack).collect()
            }
        }
    }
}

fn pack(op: &Op, bytes: &mut Vec<u8>) {
    *bytes = postcard::to_extend(op, std::mem::take(bytes)).expect("any operation can be packed");
}

#[cfg(test)]
mod tests {
    use history::{Call, OpId, Outcome, Skew, Time};

    use super::*;

    fn op(call: Call, reply: Reply) -> Op {
        let (id, outcome) = (OpId { worker: 0, seq: 0 }, Outcome::Ok { end: Time(1), reply });
        Op { id, call, start: Time(0), outcome, skew: Skew(0), host: None, node: None, revisions: None }
    }

    #[test]
    fn a_long_queue_is_checked_as_soon_as_it_is_found_empty() {
        let enqueues = (0..1000).map(|value| op(Call::Enqueue(value.into()), Reply::Done)).collect();
        let mut open = OpenOps::new(Model::FifoQueue, enqueues, Time(2).exact());
        assert!(open.defer([op(Call::Dequeue, Reply::Saw(Some(0.into())))].iter()));
        assert!(!open.defer([op(Call::Dequeue, Reply::Saw(None))].iter()));
    }
}
