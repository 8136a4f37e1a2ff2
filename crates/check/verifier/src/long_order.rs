//! Replays the order of one long key while its operations are read.
//!
//! They come roughly in order of time, so an `ok` one is held only briefly. Those that never took effect are held to the end.

use std::iter::Peekable;

use history::evidence::Name;
use history::{Moment, Op};
use rustc_hash::FxHashMap;
use verifier::{Rejection, Replay, confirm_revisions, forget_revisions};

use crate::audit::Objection;

/// How many operations arrive between two confirmations of revisions.
const BATCH: usize = 4096;

/// The first start in each batch of a key's operations.
#[derive(Default)]
pub struct Watermarks {
    first_starts: Vec<Moment>,
    added: usize,
}

impl Watermarks {
    pub fn add(&mut self, op: &Op) {
        self.first_starts.resize(self.added / BATCH + 1, Moment::NEVER);
        let first = &mut self.first_starts[self.added / BATCH];
        *first = op.earliest().min(*first);
        self.added += 1;
    }

    pub fn is_empty(&self) -> bool {
        self.added == 0
    }

    /// No operation of this batch or a later one began before this.
    fn of(&self, batch: usize) -> Moment {
        self.first_starts[batch..].iter().copied().min().unwrap_or(Moment::NEVER)
    }
}

pub struct LongOrder<I: Iterator> {
    replay: Replay,
    unplaced: Peekable<I>,
    held: FxHashMap<Name, Op>,
    watermarks: Watermarks,
    arrived: usize,
    /// The operations whose revisions a later one may contradict.
    recent: Vec<Op>,
}

impl<'a, I: Iterator<Item = &'a Name>> LongOrder<I> {
    /// The `watermarks` are of the operations that will be added, in the same order.
    pub fn new(initial: Replay, order: I, watermarks: Watermarks) -> Self {
        let (held, arrived, recent) = Default::default();
        LongOrder { replay: initial, unplaced: order.peekable(), held, watermarks, arrived, recent }
    }

    pub fn add(mut self, op: &Op) -> Result<Self, Objection> {
        if self.arrived.is_multiple_of(BATCH) && !self.recent.is_empty() {
            confirm_revisions(&self.recent)?;
            forget_revisions(&mut self.recent, self.watermarks.of(self.arrived / BATCH));
        }
        self.arrived += 1;
        self.recent.extend((op.is_ok() && op.revisions.is_some()).then(|| op.clone()));
        if self.held.insert(op.id.into(), op.clone()).is_some() {
            return Err(Rejection::Repeated(op.id).into());
        }
        while let Some(next) = self.unplaced.peek().and_then(|name| self.held.remove(name)) {
            self.replay = self.replay.place(&next)?;
            self.unplaced.next();
        }
        Ok(self)
    }

    pub fn finish(mut self) -> Result<(), Objection> {
        if let Some(&name) = self.unplaced.next() {
            return Err(Objection::NotAvailable(name));
        }
        self.held.values().try_fold(self.replay, Replay::leave_out)?;
        Ok(confirm_revisions(&self.recent)?)
    }
}

#[cfg(test)]
mod tests {
    use history::{Call, Model, OpId, Outcome, Reply, Revisions, Skew, Time};

    use super::*;

    /// Writes that follow one another, of which the first arrives last if it `is_late`.
    fn is_confirmed(revision: impl Fn(u64) -> u64, is_late: bool) -> bool {
        let write = |seq: u64| Op {
            id: OpId { worker: 0, seq },
            call: Call::Write((seq as i64).into()),
            start: Time(2 * seq as i64),
            outcome: Outcome::Ok { end: Time(2 * seq as i64 + 1), reply: Reply::Done },
            skew: Skew(0),
            host: None,
            node: None,
            revisions: Some(Revisions { key: Some(revision(seq)), store: None }.into()),
        };
        let mut ops: Vec<Op> = (0..3 * BATCH as u64).map(write).collect();
        let (order, mut watermarks): (Vec<Name>, _) =
            (ops.iter().map(|op| op.id.into()).collect(), Watermarks::default());
        ops.rotate_left(is_late.into());
        ops.iter().for_each(|op| watermarks.add(op));
        let replay = LongOrder::new(Replay::new(Model::Register).unwrap(), order.iter(), watermarks);
        ops.iter().try_fold(replay, LongOrder::add).and_then(LongOrder::finish).is_ok()
    }

    #[test]
    fn a_wrong_revision_is_found_in_any_batch() {
        assert!(is_confirmed(|seq| seq + 1, false) && is_confirmed(|seq| seq + 1, true));
        for wrong in [1, BATCH, 3 * BATCH - 1] {
            assert!(!is_confirmed(|seq| if seq == wrong as u64 { seq } else { seq + 1 }, false), "{wrong}");
        }
        assert!(!is_confirmed(|seq| if seq == 0 { 2 } else { seq + 1 }, true));
    }
}
