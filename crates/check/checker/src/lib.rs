//! Finds a legal order for the operations of one key, or a minimal witness that there is none.
//!
//! The problem is NP-complete in general and easy for the histories that a tester chooses to make, so
//! every model goes cheapest first: *construct* the one order that is worth trying, *refute* an easier
//! history, and *search* only for what is left. None of it is trusted. Each [`CheckResult`] carries its own
//! evidence, for the verifier to confirm.
//!
//! A model is one implementation of `Rules`. Limits (`budget`), clock skew (`span`) and the cutting of a
//! violation down to a witness (`witness`) are the same for all of them. There is no I/O here, and no
//! state that outlives a call but a cache of the steps of a team's own model.

mod append;
mod at_least_once;
mod budget;
mod diagnosis;
mod fifo;
mod group;
mod lock;
mod log;
mod own;
mod promises;
mod register;
mod revisions;
mod rules;
mod span;
mod staleness;
pub mod transaction;
mod unobserved;
mod values;
mod watch;
mod weak_reads;
mod witness;

use history::{Anomaly, KeyHistory, Model, Op};

use self::budget::{Budget, Exhausted};
use self::diagnosis::Diagnosis;
use self::rules::{Decision, Rules};

pub use at_least_once::{ToleratedAnomalies, tolerated_anomalies};
pub use budget::Limits;
pub use diagnosis::LOSS_UNDECIDED;
pub use group::{Coverage, allowed_staleness, count, invalid_reasons, lost_writes};
pub use log::each_broken_rule;
pub use promises::first_expiry;
pub use revisions::check_revisions;
pub use unobserved::unobserved_writes;
pub use values::{offered, seen, written};

/// What the checker claims about one key. It counts only once the verifier has confirmed it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum CheckResult {
    /// Indexes into the history: every `ok` operation once, no `failed` one, and the `unknown` ones
    /// that took effect. Empty for an at-least-once queue, which promises no order. A group model
    /// defines its own certificate, which may be empty or name an operation twice.
    Legal { order: Vec<u32> },
    /// The witness is illegal, closed and minimal, and is sorted by start.
    Illegal { kind: Anomaly, explanation: String, witness: Vec<Op> },
    /// A limit was reached.
    Undecided { reason: String },
}

/// Decides one key. Lists and queues must not be given the same value twice.
pub fn check(history: KeyHistory, limits: &Limits) -> CheckResult {
    match check_values(history, limits) {
        // A wrong value says more than the wrong revision that comes with it.
        illegal @ CheckResult::Illegal { .. } => illegal,
        check_result => check_revisions(history.ops).unwrap_or(check_result),
    }
}

/// Like [`check`], but ignores the revisions that the store returned.
pub fn check_values(history: KeyHistory, limits: &Limits) -> CheckResult {
    match history.model {
        Model::Register => check_by::<register::Register>(history, limits),
        Model::Append => check_by::<append::List>(history, limits),
        Model::FifoQueue => check_by::<fifo::Queue>(history, limits),
        Model::AtLeastOnceQueue => check_by::<at_least_once::Deliveries>(history, limits),
        Model::Group(model) => group::rules(&model).check(history, limits),
    }
}

/// Why [`find_order`] found none.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum NoOrder {
    Illegal,
    /// A limit was reached, or the model has no order.
    Undecided,
}

/// The order that [`check_values`] finds for a register, a list or a FIFO queue. This seeks no witness, which can take far longer.
pub fn find_order(history: KeyHistory, limits: &Limits) -> Result<Vec<u32>, NoOrder> {
    fn decide<'a, R: Rules<'a>>(history: KeyHistory<'a>, limits: &Limits) -> Result<Decision, Exhausted> {
        let budget = Budget::new(limits).admit(history.ops.len(), R::BYTES_PER_OP)?;
        R::new(history).decide(budget)
    }
    let decision = match history.model {
        Model::Register => decide::<register::Register>(history, limits),
        Model::Append => decide::<append::List>(history, limits),
        Model::FifoQueue => decide::<fifo::Queue>(history, limits),
        Model::AtLeastOnceQueue | Model::Group(_) => return Err(NoOrder::Undecided),
    };
    match decision {
        Ok(Decision::Legal(order)) => Ok(order),
        Ok(Decision::Illegal(_)) => Err(NoOrder::Illegal),
        Err(_) => Err(NoOrder::Undecided),
    }
}

/// Diagnoses a register's violation again, from its witness and the `later_ops` that overlapped or followed the
/// witness's last operation. Unless `is_whole`, more operations may have followed.
pub fn reconsider(witness: &[Op], later_ops: &[Op], is_whole: bool) -> (Anomaly, String) {
    let Diagnosis { kind, explanation } =
        register::diagnose(witness, &[witness, later_ops].concat(), is_whole);
    (kind, explanation)
}

/// Diagnoses a lost write again for a key that has had no final read or drain, where the write may yet come back.
/// `None` for an at-least-once queue, which without a drain has no such witness.
pub fn diagnose_unfinished(model: Model, witness: &[Op]) -> Option<(Anomaly, String)> {
    diagnose(model, witness, witness, false)
}

/// Names the anomaly of a minimal witness of a register's values, a list or a FIFO queue. Unless `is_whole`, the key may
/// have gone on beyond the end of `history`.
pub fn diagnose(model: Model, witness: &[Op], history: &[Op], is_whole: bool) -> Option<(Anomaly, String)> {
    let Diagnosis { kind, explanation } = match model {
        Model::Register => register::diagnose(witness, history, is_whole),
        Model::Append => append::diagnose(witness, history, is_whole),
        Model::FifoQueue => fifo::diagnose(witness, history, is_whole),
        Model::AtLeastOnceQueue | Model::Group(_) => return None,
    };
    Some((kind, explanation))
}

fn check_by<'a, R: Rules<'a>>(history: KeyHistory<'a>, limits: &Limits) -> CheckResult {
    let undecided = |limit: Exhausted, task| CheckResult::Undecided { reason: limit.describe(limits, task) };

    let budget = match Budget::new(limits).admit(history.ops.len(), R::BYTES_PER_OP) {
        Ok(budget) => budget,
        Err(limit) => return undecided(limit, "before it began: the key has too many operations"),
    };
    let rules = R::new(history);
    let result = match rules.decide(budget) {
        Ok(Decision::Legal(order)) => CheckResult::Legal { order },
        Ok(Decision::Illegal(suspects)) => match witness::shrink(&rules, history.ops, suspects, budget) {
            Ok(witness) => {
                let Diagnosis { kind, explanation } = rules.diagnose(&witness);
                CheckResult::Illegal { kind, explanation, witness }
            }
            Err(limit) => undecided(limit, "while cutting a likely violation down to a minimal witness"),
        },
        Err(limit) => undecided(limit, "while searching for a legal order"),
    };
    rules.close().map_or_else(|reason| CheckResult::Undecided { reason }, |()| result)
}
