//! Has the verifier cut a confirmed witness down, and explains what is left.
//!
//! The checker's witness is nearly always minimal already. The verifier has the last word because it is the verifier that
//! checks a result folder afterwards.

use std::time::Duration;

use checker::{CheckResult, Limits};
use history::{Anomaly, KeyHistory, Op, OpId, Outcome};
use rustc_hash::FxHashSet;

/// An explanation is not worth a larger search.
const MEMORY_TO_EXPLAIN: usize = 32 << 20;
const UNEXPLAINED: &str =
    "No order of these operations gives their replies, whatever the key's other operations did.";

/// The anomaly, the explanation and the operations that are left, if the verifier finds any of a confirmed `witness` to be
/// needless. `kind` is the anomaly of the whole witness.
pub(crate) fn cut_down(
    history: KeyHistory,
    kind: Anomaly,
    witness: &[Op],
    limit: Duration,
) -> Option<(Anomaly, String, Vec<Op>)> {
    let needed = Some(verifier::minimize(history, witness, limit)).filter(|it| it.len() < witness.len())?;
    verifier::confirm_witness(history, &needed, limit).ok()?;
    let diagnosis = match history.model.group() {
        Some(_) => diagnose_group(history, kind, &needed, limit),
        None if kind.is_of_revisions() => None,
        None => checker::diagnose(history.model, &needed, history.ops, history.drained),
    };
    let (kind, explanation) = diagnosis.unwrap_or_else(|| (kind, UNEXPLAINED.to_owned()));
    Some((kind, explanation, needed))
}

/// Checks the group again with no reply but those of the `witness`. `None` unless that arrives at the same operations.
fn diagnose_group(
    history: KeyHistory,
    before: Anomaly,
    witness: &[Op],
    time: Duration,
) -> Option<(Anomaly, String)> {
    let shown: FxHashSet<OpId> = witness.iter().map(|op| op.id).collect();
    let relax = |op: &Op| match op.is_ok() && !shown.contains(&op.id) {
        true => Op { outcome: Outcome::Unknown, ..op.clone() },
        false => op.clone(),
    };
    let ops: Vec<Op> = history.ops.iter().map(relax).collect();
    let limits = Limits { time, memory: MEMORY_TO_EXPLAIN + 2 * size_of_val(&ops[..]) };
    let CheckResult::Illegal { kind, explanation, witness: found } =
        checker::check(KeyHistory { ops: &ops, ..history }, &limits)
    else {
        return None;
    };
    // Only the later reads, whose replies were withheld, tell a stale read from a lost write.
    let is_missing_write = |kind| matches!(kind, Anomaly::StaleRead | Anomaly::LostWrite);
    let kind = if is_missing_write(kind) && is_missing_write(before) { before } else { kind };
    (found == witness).then_some((kind, explanation))
}
