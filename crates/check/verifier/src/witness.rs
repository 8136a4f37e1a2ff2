//! Confirming a violation: the witness is the history's own, and nothing left out could excuse it.

use std::time::Duration;

use history::{Call, KeyHistory, Op, Outcome, Reply, TimeLimit, Value};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::state::{State, seen, written};
use crate::{Rejection, group, list, queue, revisions, search, state};

/// Proof that the verifier found one key's history illegal.
#[derive(Debug, PartialEq, Eq)]
pub struct Confirmed(());

/// Confirms that `witness` is copied from `history`, illegal and closed, or gives up after `limit`.
/// Whether it is also minimal makes no difference to what it proves. [`crate::needless_operation`] checks that.
pub fn confirm_witness(history: KeyHistory, witness: &[Op], limit: Duration) -> Result<Confirmed, Rejection> {
    confirm(history, witness, limit, true)
}

/// As [`confirm_witness`]. Unless `counts_revisions`, a register's witness must be illegal by its values.
pub(crate) fn confirm(
    history: KeyHistory,
    witness: &[Op],
    limit: Duration,
    counts_revisions: bool,
) -> Result<Confirmed, Rejection> {
    let left_out = left_out(history.ops, witness)?;
    if let Some(model) = history.model.group() {
        return group::rules(&model).confirm_witness(history, witness, limit).map(|()| Confirmed(()));
    }
    if counts_revisions && revisions::check(witness, history.ops).is_err() {
        return Ok(Confirmed(()));
    }
    require_writes(witness, &left_out)?;

    let deadline = TimeLimit::after(limit);
    let legal_with = |start: &State, extra| search::is_legal(start.clone(), witness, extra, deadline);
    let (legal, open) = match State::initial(history.model) {
        Some(start @ State::Register(_)) => {
            let changes = || left_out.iter().copied().filter(|op| changes_register(op));
            // A write can do all that a `cas` can, and there is no chain of conditions to follow. Only
            // if that would excuse the witness do the conditions matter.
            let open = legal_with(&start, changes().map(|op| as_write(op).unwrap_or(op.clone())).collect())?
                && legal_with(&start, changes().cloned().collect())?;
            (open && legal_with(&start, Vec::new())?, open)
        }
        Some(State::Queue(_)) if queue::Queue::of(history.ops).refutes(witness) => (false, false),
        Some(start @ State::Queue(_)) => {
            let open = legal_with(&start, touching(witness, &left_out))?;
            (open && legal_with(&start, Vec::new())?, open)
        }
        Some(State::List(_) | State::ListDigest(_)) => {
            // The witness holds the only append of each value that it saw, and no other can help it.
            list::require_unique(history.ops)?;
            (list::is_legal(witness), false)
        }
        None => {
            let shown: FxHashSet<_> = witness.iter().map(|op| op.id).collect();
            (!state::delivery_violations(history).any(|op| shown.contains(&op.id)), false)
        }
    };
    match (legal, open) {
        (true, _) => Err(Rejection::Legal),
        (false, true) => Err(Rejection::Open),
        (false, false) => Ok(Confirmed(())),
    }
}

/// The operations that the witness does not show and that may have taken effect, provided that those
/// which it does show are unchanged.
fn left_out<'a>(ops: &'a [Op], witness: &[Op]) -> Result<Vec<&'a Op>, Rejection> {
    let mut unmatched = FxHashMap::default();
    if let Some(op) = witness.iter().find(|op| unmatched.insert(op.id, *op).is_some()) {
        return Err(Rejection::Repeated(op.id));
    }
    let mut rest = Vec::new();
    for op in ops {
        match unmatched.remove(&op.id) {
            Some(shown) if shown == op || Some(shown) == as_write(op).as_ref() => {}
            Some(_) => return Err(Rejection::Altered(op.id)),
            None if op.outcome == Outcome::Failed => {}
            None => rest.push(op),
        }
    }
    unmatched.into_keys().min().map_or(Ok(rest), |id| Err(Rejection::Altered(id)))
}

/// A `cas` that swapped, or may have, without its condition.
pub fn as_write(op: &Op) -> Option<Op> {
    let Call::Cas { value, .. } = &op.call else { return None };
    let outcome = match op.outcome {
        Outcome::Ok { end, reply: Reply::Swapped } => Outcome::Ok { end, reply: Reply::Done },
        Outcome::Unknown => Outcome::Unknown,
        Outcome::Ok { .. } | Outcome::Failed => return None,
    };
    Some(Op { call: Call::Write(value.clone()), outcome, revisions: op.revisions.clone(), ..*op })
}

/// Any history looks broken without the write that a read saw.
fn require_writes(witness: &[Op], left_out: &[&Op]) -> Result<(), Rejection> {
    let mut unwritten: FxHashSet<&Value> = witness.iter().flat_map(seen).collect();
    for value in witness.iter().filter_map(written) {
        unwritten.remove(value);
    }
    match left_out.iter().filter_map(|op| written(op)).find(|value| unwritten.contains(value)) {
        Some(value) => Err(Rejection::Unwritten(value.clone())),
        None => Ok(()),
    }
}

/// An operation that changes nothing can't make any other legal.
fn changes_register(op: &Op) -> bool {
    op.call == Call::Delete || written(op).is_some()
}

/// What could put the witness's values into a queue, or take them out. Any other value can be struck
/// from a legal order, along with the dequeue that took it, and the order stays legal.
fn touching(witness: &[Op], left_out: &[&Op]) -> Vec<Op> {
    fn values(op: &Op) -> impl Iterator<Item = &Value> {
        seen(op).iter().chain(written(op))
    }
    let shown: FxHashSet<&Value> = witness.iter().flat_map(values).collect();
    let touches = |op: &Op| search::is_blind_dequeue(op) || values(op).any(|value| shown.contains(value));
    left_out.iter().copied().filter(|op| touches(op)).cloned().collect()
}
