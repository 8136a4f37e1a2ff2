//! What is no longer held against a store once an anomaly has been found, so that the search can go on to the next.
//!
//! A waiver takes away a reply, or part of one, and so can only make a history easier to satisfy. Each takes as little as
//! will do, apart from what the same anomaly would go on to cause: one lost write is not also many stale reads.

use history::{Anomaly, Call, Found, Model, Op, OpId, Outcome, Reply, Value, watch};
use rustc_hash::{FxHashMap, FxHashSet};

use super::replies::tidy;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Waiver {
    /// The operation is left out.
    All,
    /// Its outcome counts as unknown.
    Outcome,
    /// A `cas` counts as a write.
    Condition,
    Revisions,
    /// The values that its reply repeats, and the order of a poll's events.
    Untidiness,
}

#[derive(Default)]
pub(super) struct Waivers(FxHashMap<OpId, Vec<Waiver>>);

impl Waivers {
    pub fn has(&self, op: &Op) -> bool {
        self.0.contains_key(&op.id)
    }

    /// How many operations have a waiver.
    pub fn count(&self) -> usize {
        self.0.len()
    }

    /// What is left of `op`.
    pub fn apply(&self, op: Op) -> Option<Op> {
        self.0.get(&op.id).into_iter().flatten().try_fold(op, |op, waiver| match waiver {
            Waiver::All => None,
            Waiver::Outcome => Some(Op { outcome: Outcome::Unknown, revisions: None, ..op }),
            Waiver::Condition => verifier::as_write(&op).or(Some(op)),
            Waiver::Revisions => Some(Op { revisions: None, ..op }),
            Waiver::Untidiness => tidy(&op).or(Some(op)),
        })
    }

    /// Waives the anomaly that `witness` shows in `ops`. Returns false if there was nothing left to waive.
    pub fn add(&mut self, model: Model, kind: Anomaly, witness: &[Op], ops: &[Op]) -> bool {
        let waived = match model {
            Model::Register => of_register(kind, witness, ops),
            Model::Append => of_list(kind, witness, ops),
            Model::FifoQueue | Model::AtLeastOnceQueue => of_queue(kind, witness, ops),
            Model::Group(_) => of_group(kind, witness, ops),
        };
        let mut is_any_new = false;
        for (op, waiver) in waived {
            let waivers = self.0.entry(op.id).or_default();
            is_any_new |= !waivers.contains(&waiver);
            waivers.push(waiver);
        }
        is_any_new
    }
}

fn of_register<'a>(kind: Anomaly, witness: &'a [Op], ops: &'a [Op]) -> Vec<(&'a Op, Waiver)> {
    if kind.is_of_revisions() {
        return witness.iter().map(|op| (op, Waiver::Revisions)).collect();
    }
    let observes = |op: &&Op| op.reply().is_some_and(|reply| *reply != Reply::Done);
    let mut observers: Vec<&Op> = witness.iter().filter(observes).collect();
    // A register that went back to an old value keeps it until the next write.
    if let (Anomaly::LostWrite, Some(&culprit)) = (kind, observers.last()) {
        let writes = || ops.iter().filter(|op| matches!(op.reply(), Some(Reply::Done | Reply::Swapped)));
        let next = writes().filter(|op| culprit.precedes(op)).min_by_key(|op| op.latest());
        let lost = witness.iter().rfind(|op| op.precedes(culprit));
        let is_meanwhile = |op: &Op| {
            lost.is_none_or(|lost| !op.precedes(lost)) && next.is_none_or(|next| !next.precedes(op))
        };
        let agrees = |op: &Op| {
            checker::seen(op) == checker::seen(culprit) || op.reply() == Some(&Reply::Refused(Found::Untold))
        };
        observers.extend(ops.iter().filter(observes).filter(|op| is_meanwhile(op) && agrees(op)));
    }
    let waiver = |op: &Op| if op.reply() == Some(&Reply::Swapped) { Waiver::Condition } else { Waiver::All };
    observers.into_iter().map(|op| (op, waiver(op))).collect()
}

fn of_list<'a>(kind: Anomaly, witness: &'a [Op], ops: &'a [Op]) -> Vec<(&'a Op, Waiver)> {
    let reads = || witness.iter().filter(|op| op.call == Call::Read);
    let last: FxHashSet<&Value> = reads().next_back().map(checker::seen).unwrap_or_default().iter().collect();
    let is_lost = |op: &&Op| checker::written(op).is_some_and(|value| !last.contains(value));
    let lost: Vec<&Op> = witness.iter().filter(is_lost).filter(|_| kind == Anomaly::LostWrite).collect();
    if lost.is_empty() {
        return reads().map(|op| (op, Waiver::All)).collect();
    }
    // Every later read lacks the value, so it is the append that goes, with the few reads that saw it.
    let values: FxHashSet<&Value> = lost.iter().copied().filter_map(checker::written).collect();
    let saw_one = ops.iter().filter(|op| checker::seen(op).iter().any(|value| values.contains(value)));
    saw_one.map(|op| (op, Waiver::All)).chain(lost.into_iter().map(|op| (op, Waiver::Outcome))).collect()
}

/// A queue stays legal without any of its messages. A dequeue that returned a damaged one may have taken any.
fn of_queue<'a>(kind: Anomaly, witness: &'a [Op], ops: &'a [Op]) -> Vec<(&'a Op, Waiver)> {
    if kind == Anomaly::CorruptValue {
        return witness.iter().map(|op| (op, Waiver::Outcome)).collect();
    }
    let message = |op: &'a Op| checker::written(op).or(checker::seen(op).first());
    let messages: FxHashSet<&Value> = witness.iter().filter_map(message).collect();
    let naming_one = ops.iter().filter(|op| message(op).is_some_and(|value| messages.contains(value)));
    naming_one.chain(witness).map(|op| (op, Waiver::All)).collect()
}

fn of_group<'a>(kind: Anomaly, witness: &'a [Op], ops: &'a [Op]) -> Vec<(&'a Op, Waiver)> {
    if matches!(kind, Anomaly::Duplicate | Anomaly::Reordered)
        && let Some(untidy) = witness.iter().find(|op| tidy(op).is_some())
    {
        return vec![(untidy, Waiver::Untidiness)];
    }
    let observes = |op: &Op| matches!(&op.call, Call::Group(call) if call.observes());
    let has_observer = witness.iter().any(observes);
    let waived = witness.iter().filter(|op| op.is_ok() && (observes(op) || !has_observer));
    let misled = witness.iter().flat_map(|poll| polls_after_notice(poll, ops));
    waived.chain(misled).map(|op| (op, Waiver::Outcome)).collect()
}

/// A progress notice that is ahead of its events moves the watch, and they then seem to arrive out of order.
fn polls_after_notice<'a>(poll: &'a Op, ops: &'a [Op]) -> impl Iterator<Item = &'a Op> {
    let notice = match poll.reply_of::<watch::Settings>() {
        Some(watch::Reply::Batch(batch)) => batch.progress,
        _ => None,
    };
    ops.iter().filter(move |op| match (op.call_of::<watch::Settings>(), notice) {
        (Some(watch::Call::Poll(next)), Some(notice)) => {
            op.id.worker == poll.id.worker
                && op.id.seq > poll.id.seq
                && next.from.checked_sub(1) == Some(notice)
        }
        _ => false,
    })
}
