//! Confirming a pass: replay the order, one operation at a time.

use fixedbitset::FixedBitSet;
use history::{KeyHistory, Model, Moment, Op, Outcome, Value};

use crate::state::State;
use crate::{Rejection, delivery};

/// Proof that the verifier found one key's history legal.
#[derive(Debug, PartialEq, Eq)]
pub struct Certified(());

/// Confirms that `order`, which indexes `history.ops`, is legal: it holds every `ok` operation once,
/// any `unknown` ones that took effect and no `failed` one, and respects real time and the model.
/// For an at-least-once queue the order is empty.
pub fn confirm_order(history: KeyHistory, order: &[u32]) -> Result<Certified, Rejection> {
    match Replay::new(history.model) {
        Some(replay) => Ok(replay.piece(history.ops, order)?.finish()),
        None if !order.is_empty() => Err(Rejection::Ordered),
        None => match delivery::culprits(history).next() {
            Some(op) => Err(Rejection::Unaccounted(op.id)),
            None => Ok(Certified(())),
        },
    }
}

/// An order, replayed so far. It holds no operations, so a long history can pass through it in pieces.
/// Each step consumes it, so that it can't be used after a rejection.
#[derive(Clone, Debug)]
pub struct Replay {
    state: State,
    /// The latest start of anything placed. What ended before this can't be placed any more.
    floor: Moment,
}

impl Replay {
    /// `None` for an at-least-once queue, which has no order.
    pub fn new(model: Model) -> Option<Replay> {
        Some(Replay { state: State::initial(model)?, floor: Moment::DAWN })
    }

    /// Makes `op` the next to take effect.
    #[inline]
    pub fn place(mut self, op: &Op) -> Result<Replay, Rejection> {
        if matches!(op.outcome, Outcome::Failed) {
            return Err(Rejection::Failed(op.id));
        }
        if op.latest() < self.floor {
            return Err(Rejection::TooLate(op.id));
        }
        if !self.state.apply(op) {
            return Err(Rejection::Disallowed(op.id));
        }
        self.floor = self.floor.max(op.earliest());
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
        match placed.zeroes().map(|index| &ops[index]).find(|op| op.is_ok()) {
            Some(op) => Err(Rejection::Omitted(op.id)),
            None => Ok(self),
        }
    }

    /// What the key now holds, the oldest value first.
    pub fn contents(&self) -> Vec<Value> {
        match &self.state {
            State::Register(held) => held.iter().cloned().collect(),
            State::List(values) => values.clone(),
            State::Queue(values) => values.iter().cloned().collect(),
        }
    }

    /// Ends the replay. The caller vouches that each of the key's operations was offered just once.
    pub fn finish(self) -> Certified {
        Certified(())
    }
}
