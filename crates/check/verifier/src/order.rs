//! Confirming a pass: replay the order, one operation at a time.

use fixedbitset::FixedBitSet;
use history::{KeyHistory, Model, Op, OpId, OpSetDigest, Outcome, Time, Value};
use serde::{Deserialize, Serialize};

use crate::state::State;
use crate::{Rejection, confirm_revisions, group, state};

/// Proof that the verifier found one key's history legal.
#[derive(Debug, PartialEq, Eq)]
pub struct Certified(pub(crate) OpSetDigest);

impl Certified {
    /// The digest of the operations that were certified. A [`Replay`] can't know what it was never given, so whoever
    /// relies on one must compare this with the record's digest.
    pub fn op_set_digest(&self) -> OpSetDigest {
        self.0
    }

    /// Joins two parts of an at-least-once queue, each of which is legal by itself.
    pub fn and(mut self, other: Certified) -> Certified {
        self.0 += other.0;
        self
    }
}

/// Confirms that `order`, which indexes `history.ops`, is legal: it holds every `ok` operation once,
/// any `unknown` ones that took effect and no `failed` one, and respects real time and the model.
/// For an at-least-once queue the order is empty, and a group model says what its own means.
pub fn confirm_order(history: KeyHistory, order: &[u32]) -> Result<Certified, Rejection> {
    let whole = || Certified(history.ops.iter().map(|op| OpSetDigest::of(op.id)).sum());
    if let Model::Group(model) = &history.model {
        return group::rules(model).confirm_certificate(history, order).map(|()| whole());
    }
    match Replay::new(history.model) {
        Some(replay) => {
            let replay = replay.piece(history.ops, order)?;
            confirm_revisions(history.ops).map(|()| replay.finish())
        }
        None if !order.is_empty() => Err(Rejection::Ordered),
        None => match state::delivery_violations(history).next() {
            Some(op) => Err(Rejection::Unaccounted(op.id)),
            None => Ok(whole()),
        },
    }
}

/// An order, replayed so far. It holds no operations, so a long history can pass through it in pieces.
/// It does not look at revisions, which are for [`confirm_revisions`]. Each step consumes it, so that it can't be used after a rejection.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Replay {
    pub(crate) state: State,
    /// The latest start of anything placed. What ended before this can't be placed any more.
    pub(crate) floor: Time,
    /// The digest of all operations that were placed or left out. A replay that is read from a checkpoint began with a state
    /// that nothing verified, so it counts an operation that no record has, and can be part of no pass unless it is [unsealed](crate::Sealer).
    #[serde(skip, default = "unverified")]
    pub(crate) op_set_digest: OpSetDigest,
}

fn unverified() -> OpSetDigest {
    OpSetDigest::of(OpId { worker: -1, seq: 0 })
}

impl Replay {
    /// `None` for an at-least-once queue, which has no order.
    pub fn new(model: Model) -> Option<Replay> {
        Some(Replay {
            state: State::initial(model)?,
            floor: Time(i64::MIN),
            op_set_digest: OpSetDigest::default(),
        })
    }

    /// As [`new`](Self::new), except that a list is kept as a digest, which each read is compared with.
    pub fn with_lists_as_digests(model: Model) -> Option<Replay> {
        Replay::new(model).map(|replay| match replay.state {
            State::List(_) => Replay { state: State::ListDigest(Box::default()), ..replay },
            _ => replay,
        })
    }

    /// Makes `op` the next to take effect.
    #[inline(always)]
    pub fn place(mut self, op: &Op) -> Result<Replay, Rejection> {
        if matches!(op.outcome, Outcome::Failed) {
            return Err(Rejection::Failed(op.id));
        }
        if op.latest() < self.floor.exact() {
            return Err(Rejection::TooLate(op.id));
        }
        if !self.state.apply(op) {
            return Err(Rejection::Disallowed(op.id));
        }
        // No start is beyond the last time there is, and no end is before the first.
        self.floor = Time(self.floor.exact().max(op.earliest()).0 as i64);
        self.op_set_digest += OpSetDigest::of(op.id);
        Ok(self)
    }

    /// Records that `op` never took effect. Rejects an operation that was acknowledged.
    #[inline]
    pub fn leave_out(mut self, op: &Op) -> Result<Replay, Rejection> {
        if op.is_ok() {
            return Err(Rejection::Omitted(op.id));
        }
        self.op_set_digest += OpSetDigest::of(op.id);
        Ok(self)
    }

    /// Places `ops` in `order`, which must hold each `ok` one, and none twice.
    pub fn piece(mut self, ops: &[Op], order: &[u32]) -> Result<Replay, Rejection> {
        let mut placed = FixedBitSet::with_capacity(ops.len());
        for &index in order {
            let op = ops.get(index as usize).ok_or(Rejection::OutOfRange(index))?;
            if placed.put(index as usize) {
                return Err(Rejection::Repeated(op.id));
            }
            self = self.place(op)?;
        }
        placed.zeroes().map(|index| &ops[index]).try_fold(self, Replay::leave_out)
    }

    /// What the key now holds, the oldest value first. A digest can't say, so for one this is what the longest read
    /// among `later_ops` claims, unchecked.
    pub fn contents(&self, later_ops: &[Op]) -> Vec<Value> {
        match &self.state {
            State::ListDigest(digest) => {
                let longest = later_ops.iter().map(state::seen).max_by_key(|list| list.len());
                longest.unwrap_or_default().iter().take(digest.length).cloned().collect()
            }
            State::Register(held) => held.iter().cloned().collect(),
            State::List(values) => values.to_vec(),
            State::Queue(values) => values.iter().cloned().collect(),
        }
    }

    pub fn finish(self) -> Certified {
        Certified(self.op_set_digest)
    }
}
