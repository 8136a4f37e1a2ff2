//! One key's `ok` operations that have not been placed, and when they are next searched.
//!
//! Most last for a round. But all that follows the start of a slow request stays open until that request ends, an append
//! until its list is next read, and an enqueue and all that follows it until its message is delivered, which on millions of
//! cold keys is hours. To search such a window at every arrival would take quadratic time. So a long one is searched only
//! when it has doubled, or when a search can be expected to empty it, and each operation is searched two or three times.

use history::{Call, Model, Moment, Op, Reply};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::streaming::nanos;

/// Up to this many open operations are searched again in every round that tells more about them.
const SHORT: u32 = 64;
/// A search needs memory. So between two, a window grows by at most one operation for so many bytes of the key's limit, or by
/// a quarter if that is more.
const BYTES_AN_ARRIVAL: usize = 8 << 10;
/// After a search, a long window waits so long for each of its operations, which is several times what the search took.
const REST_NS: i64 = 10_000;
/// More than nearly any operation takes when it is packed.
const PACKED_BYTES: usize = 48;
/// What an entry of the map takes, with its share of the empty ones and the allocator's overhead.
const BYTES_AN_ENTRY: usize = 112;
const NOT_DUE: i64 = i64::MAX;

#[derive(Serialize, Deserialize)]
pub(crate) struct OpenOps {
    held: Held,
    count: u32,
    /// How many the last search left.
    searched: u32,
    /// The latest end of any of them, in [`nanos`].
    last_end: i64,
    /// They are searched once the watermark has passed this, however few arrive.
    due: i64,
    /// Whether any has a reply that no search has checked.
    is_behind: bool,
}

#[derive(Serialize, Deserialize)]
enum Held {
    Loose(Vec<Op>),
    /// For those that may stay for long.
    Packed(Vec<u8>),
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

impl Default for OpenOps {
    fn default() -> OpenOps {
        let held = Held::Packed(Vec::new());
        OpenOps { held, count: 0, searched: 0, last_end: i64::MIN, due: NOT_DUE, is_behind: false }
    }
}

impl OpenOps {
    /// A long window that waits for the watermark is not counted. It is needed in every round, so moving it to disk would
    /// free nothing, and the load's rate and timeout bound it.
    fn footprint(&self) -> usize {
        let heap = match &self.held {
            _ if self.is_waiting() && self.searched > SHORT => 0,
            Held::Loose(ops) => size_of_val(&ops[..]),
            Held::Packed(bytes) => bytes.len(),
        };
        heap + BYTES_AN_ENTRY
    }

    /// Keeps `ops`, which a search as far as `watermark` has just left. That search's window had this `horizon`.
    pub fn new(model: Model, ops: Vec<Op>, horizon: Moment, watermark: Moment) -> OpenOps {
        let count = ops.len() as u32;
        let mut open = OpenOps { count, searched: count, ..OpenOps::default() };
        open.note_ends(ops.iter());
        open.is_behind = ops.iter().any(|op| op.latest() >= watermark && is_urgent(op, true));
        open.schedule(ops.iter().filter(|op| op.latest() >= horizon));
        if count > SHORT {
            open.due =
                open.due.max(nanos(watermark).saturating_add(i64::from(count) * REST_NS).min(NOT_DUE - 1));
        }
        open.held = if model.properties().overwrites || open.is_waiting() {
            Held::Loose(ops)
        } else {
            let mut bytes = Vec::with_capacity(ops.len() * PACKED_BYTES);
            ops.iter().for_each(|op| pack(op, &mut bytes));
            // A copy, since a vector that is shrunk in place fragments the heap.
            Held::Packed(bytes[..].into())
        };
        open
    }

    #[cfg(test)]
    pub fn len(&self) -> usize {
        self.count as usize
    }

    /// Whether the operations should be looked at again at a later watermark, even if no other arrives.
    pub fn is_waiting(&self) -> bool {
        self.due != NOT_DUE
    }

    /// Whether some of the operations may not have been checked up to the present watermark.
    pub fn is_behind(&self) -> bool {
        self.is_behind
    }

    /// Adds `arrivals` with no search, unless one is due at `watermark`, and tells whether it did. A search may take `memory`.
    pub fn defer<'a>(
        &mut self,
        arrivals: impl Iterator<Item = &'a Op> + Clone,
        watermark: Moment,
        memory: usize,
    ) -> bool {
        let is_short = self.searched <= SHORT;
        self.is_behind |= arrivals.clone().any(|op| is_urgent(op, true));
        self.note_ends(arrivals.clone());
        self.schedule(arrivals.clone());
        let count = self.count.saturating_add(arrivals.clone().count() as u32);
        let room = u32::try_from(memory / BYTES_AN_ARRIVAL).unwrap_or(u32::MAX);
        let has_grown = count - self.searched >= room.clamp(self.searched / 4, self.searched);
        if self.due < nanos(watermark) || self.is_waiting() && is_short || self.is_behind && has_grown {
            return false;
        }
        self.count = count;
        match &mut self.held {
            Held::Loose(ops) => ops.extend(arrivals.cloned()),
            Held::Packed(bytes) => {
                let mut more = Vec::with_capacity(arrivals.clone().count() * PACKED_BYTES);
                arrivals.for_each(|op| pack(op, &mut more));
                if bytes.capacity() - bytes.len() < more.len() {
                    bytes.reserve_exact(more.len() + bytes.len() / 8);
                }
                bytes.append(&mut more);
            }
        }
        true
    }

    fn note_ends<'a>(&mut self, ops: impl Iterator<Item = &'a Op>) {
        self.last_end = ops.map(|op| nanos(op.latest())).fold(self.last_end, i64::max);
    }

    /// If any of the `news` is urgent, a search is due once all that is open now has ended.
    fn schedule<'a>(&mut self, mut news: impl Iterator<Item = &'a Op>) {
        if !self.is_waiting() && news.any(|op| is_urgent(op, self.searched <= SHORT)) {
            self.due = self.last_end.min(NOT_DUE - 1);
        }
    }

    pub fn into_ops(self) -> Vec<Op> {
        match self.held {
            Held::Loose(ops) => ops,
            Held::Packed(bytes) => {
                let mut rest = &bytes[..];
                let unpack = |_| {
                    let op;
                    (op, rest) = postcard::take_from_bytes(rest).expect("it was packed from an operation");
                    op
                };
                (0..self.count).map(unpack).collect()
            }
        }
    }
}

/// Whether `op` is worth a search by itself. An append or an enqueue can neither be illegal nor make anything final. A
/// delivery makes little of a long backlog final. But a queue that is found empty has either no backlog left or a
/// violation, and may never be used again.
fn is_urgent(op: &Op, in_a_short_window: bool) -> bool {
    match op.call {
        Call::Append(_) | Call::Enqueue(_) => false,
        Call::Dequeue => in_a_short_window || op.reply() == Some(&Reply::Saw(None)),
        _ => true,
    }
}

fn pack(op: &Op, bytes: &mut Vec<u8>) {
    *bytes = postcard::to_extend(op, std::mem::take(bytes)).expect("any operation can be packed");
}

#[cfg(test)]
mod tests {
    use history::{OpId, Outcome, Skew, Time};

    use super::*;

    fn op(call: Call, reply: Reply) -> Op {
        let (id, outcome) = (OpId { worker: 0, seq: 0 }, Outcome::Ok { end: Time(1), reply });
        Op { id, call, start: Time(0), outcome, skew: Skew(0), host: None, node: None, revisions: None }
    }

    #[test]
    fn a_long_queue_is_checked_as_soon_as_it_is_found_empty() {
        let enqueues = (0..1000).map(|value| op(Call::Enqueue(value.into()), Reply::Done)).collect();
        let now = Time(2).exact();
        let mut open = OpenOps::new(Model::FifoQueue, enqueues, now, now);
        assert!(open.defer([op(Call::Dequeue, Reply::Saw(Some(0.into())))].iter(), now, 1 << 30));
        assert!(!open.defer([op(Call::Dequeue, Reply::Saw(None))].iter(), now, 1 << 30));
    }
}
