//! The part of a key's history that the checker is given while the key is still in use.

use std::io;

use history::{Call, Found, KeyHistory, Model, Moment, Op, OpId, Outcome, Reply, Skew, Time, Value};
use rustc_hash::FxHashSet;

use super::pending::{Kind, Pending};

/// A small history that is legal if the key's real one is.
pub(super) struct Window {
    pub ops: Vec<Op>,
    /// The origin of each of `ops`.
    pub origins: Vec<Origin>,
    /// Whatever the window does not show in full began at or after this.
    pub horizon: Moment,
    added_pending: FxHashSet<OpId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Origin {
    /// A synthetic write that restores the key's state at the last cut.
    Past,
    /// The open operation at this index.
    Open(usize),
    /// An open operation that ends after the watermark, and so can't be placed yet.
    Unsettled,
    Pending,
}

/// The part of `op` that can be checked against only the operations that began before `watermark`. An operation that
/// ends later may have seen a value that those can't explain, so it keeps its effect and loses its reply.
pub(crate) fn known_before(watermark: Moment, op: &Op) -> Option<Op> {
    if op.earliest() >= watermark {
        return None;
    }
    if !op.is_ok() || op.latest() < watermark { Some(op.clone()) } else { effect_only(op) }
}

/// `op` without what it observed.
pub(crate) fn effect_only(op: &Op) -> Option<Op> {
    match (&op.call, op.reply()) {
        (Call::Read, _) | (_, Some(Reply::Refused(_) | Reply::Saw(None))) => None,
        (Call::Dequeue | Call::Group(_), _) => Some(Op { outcome: Outcome::Unknown, ..op.clone() }),
        _ => verifier::as_write(op).or_else(|| Some(op.clone())),
    }
}

/// The values that must have been written for `op` to have done what it did, or may have.
pub(crate) fn needs(op: &Op) -> &[Value] {
    match (&op.call, &op.outcome) {
        (Call::Cas { expect, .. }, Outcome::Unknown) => expect.as_slice(),
        _ => checker::seen(op),
    }
}

/// Whether `op` is a swap that was refused, and did not say what it found.
pub(super) fn is_silent_refusal(op: &Op) -> bool {
    op.reply() == Some(&Reply::Refused(Found::Untold))
}

impl Window {
    /// The window of the `open` operations and the recent pending writes that they saw.
    pub fn new(key: u64, open: &[Op], pending: &Pending, watermark: Moment) -> Window {
        let (ops, origins) = (Vec::with_capacity(open.len() + 1), Vec::with_capacity(open.len() + 1));
        let mut window = Window { ops, origins, horizon: watermark, added_pending: FxHashSet::default() };
        for (index, op) in open.iter().enumerate() {
            if op.latest() < watermark {
                window.push(op.clone(), Origin::Open(index));
            } else {
                window.horizon = window.horizon.min(op.earliest());
                effect_only(op).into_iter().for_each(|op| window.push(op, Origin::Unsettled));
            }
        }
        // A pending swap that is added may need another write, so the loop also visits what it adds.
        let (mut next, mut latest) = (0, None);
        while let Some(op) = window.ops.get(next) {
            // Most operations saw the write just before them, which saves a lookup in a large table.
            let unexplained = needs(op).iter().filter(|&value| latest.as_ref() != Some(value));
            let writes: Vec<Op> =
                unexplained.filter_map(|value| pending.recent_write_of(key, value)).collect();
            latest = checker::written(op).cloned().or(latest);
            window.add_pending(writes);
            next += 1;
        }
        window
    }

    /// Adds the pending writes, of any age, of the values that nothing in the window wrote. Returns whether there were any.
    pub fn add_old_writes(&mut self, key: u64, pending: &Pending) -> io::Result<bool> {
        let mut known: FxHashSet<Value> = self.ops.iter().filter_map(checker::written).cloned().collect();
        let (before, mut next) = (self.ops.len(), 0);
        while let Some(op) = self.ops.get(next) {
            let unexplained = needs(op).iter().filter(|&value| known.insert(value.clone()));
            let writes = unexplained.filter_map(|value| pending.write_of(key, value).transpose());
            self.add_pending(writes.collect::<io::Result<Vec<Op>>>()?);
            next += 1;
        }
        Ok(self.ops.len() > before)
    }

    /// Adds as many pending operations as could have taken effect unobserved: to empty a register, to take from a
    /// queue, or to make a swap fail. Returns whether there were any.
    pub fn widen(&mut self, key: u64, pending: &mut Pending, takes_reserved: bool) -> io::Result<bool> {
        let before = self.ops.len();
        let refusals = self.ops.iter().filter(|op| is_silent_refusal(op)).count();
        if refusals > 0 {
            self.add_pending(pending.writes(key, takes_reserved, Kind::Plain, refusals)?);
            let mut written: FxHashSet<Value> =
                self.ops.iter().filter_map(checker::written).cloned().collect();
            for swap in pending.writes(key, takes_reserved, Kind::Swap, before)?.into_iter().rev() {
                if needs(&swap).iter().all(|value| written.contains(value)) {
                    written.extend(checker::written(&swap).cloned());
                    self.add_pending([swap]);
                }
            }
        }
        let may_need_removal = |op: &&Op| {
            matches!(op.call, Call::Enqueue(_) | Call::Cas { expect: None, .. })
                || matches!(op.reply(), Some(Reply::Saw(None) | Reply::Refused(Found::Null | Found::Untold)))
        };
        self.add_pending(pending.removals(key, self.ops.iter().filter(may_need_removal).count())?);
        Ok(self.ops.len() > before)
    }

    /// The window with one pending delete fewer than `order` uses, if that uses any. The oldest are kept.
    pub fn with_fewer_deletes(&self, order: &[u32]) -> Option<Window> {
        let is_pending_delete =
            |at: usize| self.origins[at] == Origin::Pending && self.ops[at].call == Call::Delete;
        let kept = order.iter().filter(|&&at| is_pending_delete(at as usize)).count().checked_sub(1)?;
        let spare: FxHashSet<usize> =
            (0..self.ops.len()).filter(|&at| is_pending_delete(at)).skip(kept).collect();
        let rest = (0..self.ops.len()).filter(|at| !spare.contains(at));
        let (ops, origins) = rest.map(|at| (self.ops[at].clone(), self.origins[at])).unzip();
        Some(Window { ops, origins, horizon: self.horizon, added_pending: self.added_pending.clone() })
    }

    /// Puts writes of `contents` before everything else, in place of any that were there.
    pub fn start_from(&mut self, model: Model, contents: Vec<Value>) {
        let mut origins = self.origins.iter();
        self.ops.retain(|_| origins.next() != Some(&Origin::Past));
        self.origins.retain(|origin| *origin != Origin::Past);

        let dawn = self.ops.iter().map(|op| op.earliest().0).min().unwrap_or(0) as i64;
        for (age, value) in (1..).zip(contents.into_iter().rev()) {
            let call = match model {
                Model::Register => Call::Write(value),
                Model::Append => Call::Append(value),
                Model::FifoQueue | Model::AtLeastOnceQueue => Call::Enqueue(value),
                Model::Group(_) => unreachable!("key groups are checked whole"),
            };
            let (id, at) = (OpId { worker: -1, seq: age as u64 }, Time(dawn.saturating_sub(age)));
            let outcome = Outcome::Ok { end: at, reply: Reply::Done };
            self.push(
                Op { id, call, start: at, outcome, skew: Skew(0), host: None, node: None, revisions: None },
                Origin::Past,
            );
        }
    }

    pub fn history(&self, model: Model) -> KeyHistory<'_> {
        KeyHistory { model, drained: false, ops: &self.ops }
    }

    /// The operations that really happened.
    pub fn into_real(self) -> Vec<Op> {
        let real = self.ops.into_iter().zip(self.origins).filter(|(_, origin)| *origin != Origin::Past);
        real.map(|(op, _)| op).collect()
    }

    fn add_pending(&mut self, ops: impl IntoIterator<Item = Op>) {
        for op in ops {
            if self.added_pending.insert(op.id) {
                self.push(op, Origin::Pending);
            }
        }
    }

    fn push(&mut self, op: Op, origin: Origin) {
        self.ops.push(op);
        self.origins.push(origin);
    }
}
