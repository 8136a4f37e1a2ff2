//! The common promises: sets, scans, counters, banks, unique ids, and registers that converge or expire.
//!
//! Each of these models is one function, [`Promise::judge`], which finds a legal order or a [`Flaw`]. The same function
//! judges a witness: the operations outside it are passed without their replies, and may then take effect or not. So
//! minimizing and explaining a violation need no code in any model. Only `scan` differs, since it is the register
//! checker applied to each name.

mod blind_writes;
mod scan;
mod set;
mod sums;
mod unique_ids;

use std::fmt;
use std::ops::Deref;

use history::{Anomaly, Counts, InvalidReason, KeyHistory, Listed, Model, Moment, Op, Outcome};

pub use self::blind_writes::ttl::first_expiry;
use crate::budget::{Budget, Exhausted};
use crate::diagnosis::{Diagnosis, Named};
use crate::group::{Coverage, GroupRules};
use crate::rules::{Decision, Effort, Rules, WitnessOp};
use crate::{CheckResult, Limits, check_by};

/// A flaw that names more operations than this has already left out those that its own rule can spare.
const MAX_SUSPECTS_TO_MINIMIZE: usize = 64;
/// An operation stays in the witness if it takes more to show that it is needless. The violation is proved either way.
const MAX_BYTES_TO_MINIMIZE: usize = 32 << 20;

/// Implemented by a model's settings.
pub(crate) trait Promise: Listed {
    /// Returns the certificate of `ops`. With [`Effort::Quick`] it may miss a flaw that is hard to find.
    fn judge(&self, ops: &[Typed<Self>], effort: Effort, budget: Budget) -> Result<Vec<u32>, Stop>;

    /// Weaker settings that a violation must break, if there are any, and why a history between the two is undecided.
    fn weakened(&self) -> Option<(Model, &'static str)> {
        None
    }

    /// Why a run whose keys are all legal may still have broken the promise.
    fn doubt(&self, _counts: &Counts) -> Option<String> {
        None
    }

    /// See [`GroupRules`] for these two.
    fn measure(&self, _ops: &[Typed<Self>], _counts: &mut Counts) {}

    fn allowed_staleness(&self, _counts: &Counts) -> Option<String> {
        None
    }
}

/// An operation, with its call and its reply in its model's own types.
pub(crate) struct Typed<'a, M: Listed> {
    at: Indexed<'a>,
    call: &'a M::Call,
    /// Present if the operation must take effect, and with this reply.
    reply: Option<&'a M::Reply>,
}

/// An operation and its place in the history. It is shown as a noun.
#[derive(Clone, Copy)]
pub(crate) struct Indexed<'a> {
    index: u32,
    op: &'a Op,
}

pub(crate) enum Stop {
    Flaw(Flaw),
    Exhausted(Exhausted),
}

/// Why some operations are illegal.
pub(crate) struct Flaw {
    kind: Anomaly,
    /// A sentence, which begins with an operation.
    explanation: String,
    suspects: Suspects,
}

enum Suspects {
    These(Vec<u32>),
    /// The operations that had begun by then, and probably only the last of them.
    BegunBy(Moment),
}

fn flaw<T>(kind: Anomaly, suspects: &[Indexed], explanation: String) -> Result<T, Stop> {
    let suspects = Suspects::These(suspects.iter().map(|op| op.index).collect());
    Err(Stop::Flaw(Flaw { kind, explanation, suspects }))
}

/// Requires a `write` of the `value` that `read` saw to be able to come first, and returns it.
fn source_of<'a>(
    value: impl fmt::Display,
    write: Option<Indexed<'a>>,
    read: Indexed,
) -> Result<Indexed<'a>, Stop> {
    let (kind, why) = match write {
        None => (Anomaly::CorruptValue, "which no client ever sent to this key".to_owned()),
        Some(write) if write.is_failed() => {
            (Anomaly::AbortedRead, format!("although the store had said that {write} took no effect"))
        }
        Some(write) if read.precedes(&write) => {
            (Anomaly::FutureRead, format!("and finished before {write} began"))
        }
        Some(write) => return Ok(write),
    };
    flaw(kind, &[read], format!("{read} saw {value}, {why}."))
}

/// What is missing is lost if the key's last read lacks it too.
fn lost_or_stale<M: Listed>(ops: &[Typed<M>], lacks: impl Fn(&Op, &M::Reply) -> bool) -> Anomaly {
    let reads = ops.iter().filter(|op| M::observes(op.call));
    let last =
        reads.filter_map(|read| Some((read.op, read.reply_of::<M>()?))).max_by_key(|(op, _)| op.earliest());
    if last.is_some_and(|(op, reply)| lacks(op, reply)) { Anomaly::LostWrite } else { Anomaly::StaleRead }
}

impl<P: Promise> GroupRules for P {
    fn check(&self, history: KeyHistory, limits: &Limits) -> CheckResult {
        match (check_by::<Key<P>>(history, limits), self.weakened()) {
            (CheckResult::Illegal { explanation, .. }, Some((model, why))) => {
                match check_by::<Key<P>>(KeyHistory { model, ..history }, limits) {
                    CheckResult::Legal { .. } => {
                        CheckResult::Undecided { reason: format!("{why}. {explanation}") }
                    }
                    check_result => check_result,
                }
            }
            (check_result, _) => check_result,
        }
    }

    fn count(&self, ops: &[Op], counts: &mut Counts) {
        self.measure(&typed(ops, |_| true), counts);
    }

    fn invalid_reasons(&self, coverage: &Coverage) -> Vec<InvalidReason> {
        Vec::from_iter(self.doubt(coverage.counts).filter(|_| coverage.is_run).map(InvalidReason::suspicion))
    }

    fn allowed_staleness(&self, counts: &Counts) -> Option<String> {
        Promise::allowed_staleness(self, counts)
    }
}

fn typed<M: Listed>(ops: &[Op], is_shown: impl Fn(Indexed) -> bool) -> Vec<Typed<'_, M>> {
    let typed = (0..).zip(ops).filter_map(|(index, op)| {
        let at = Indexed { index, op };
        Some(Typed { at, call: op.call_of::<M>()?, reply: op.reply_of::<M>().filter(|_| is_shown(at)) })
    });
    typed.collect()
}

struct Key<'a, P> {
    promise: P,
    ops: &'a [Op],
}

impl<P: Promise> Key<'_, P> {
    fn flaw_in(&self, shown: &[u32], effort: Effort, budget: Budget) -> Result<Option<Flaw>, Exhausted> {
        let mut is_shown = vec![false; self.ops.len()];
        shown.iter().for_each(|&index| is_shown[index as usize] = true);
        match self.promise.judge(&typed(self.ops, |op| is_shown[op.index as usize]), effort, budget) {
            Ok(_) => Ok(None),
            Err(Stop::Flaw(flaw)) => Ok(Some(flaw)),
            Err(Stop::Exhausted(limit)) => Err(limit),
        }
    }

    /// The last 2, 4, 8 or more of the operations that had begun by then, as soon as they are illegal by themselves.
    fn last_suspects(&self, moment: Moment, budget: Budget) -> Result<Vec<u32>, Exhausted> {
        let begun = (0..).zip(self.ops).filter(|(_, op)| op.is_ok() && op.earliest() <= moment);
        let mut begun: Vec<u32> = begun.map(|(index, _)| index).collect();
        begun.sort_by_key(|&index| std::cmp::Reverse(self.ops[index as usize].latest()));
        let mut count = 2;
        while count < begun.len() && self.flaw_in(&begun[..count], Effort::Quick, budget)?.is_none() {
            count *= 2;
        }
        begun.truncate(count);
        Ok(begun)
    }
}

impl<'a, P: Promise> Rules<'a> for Key<'a, P> {
    const BYTES_PER_OP: usize = 256;

    fn new(history: KeyHistory<'a>) -> Self {
        Key { promise: P::of(history.model).expect("only its settings choose it"), ops: history.ops }
    }

    fn decide(&self, budget: Budget) -> Result<Decision, Exhausted> {
        match self.promise.judge(&typed(self.ops, |_| true), Effort::Exact, budget) {
            Ok(order) => Ok(Decision::Legal(order)),
            Err(Stop::Exhausted(limit)) => Err(limit),
            Err(Stop::Flaw(flaw)) => Ok(Decision::Illegal(match flaw.suspects {
                Suspects::These(suspects) => suspects,
                Suspects::BegunBy(moment) => self.last_suspects(moment, budget)?,
            })),
        }
    }

    fn refutes(&self, witness_ops: &[WitnessOp], effort: Effort, budget: Budget) -> Result<bool, Exhausted> {
        let shown: Vec<u32> = witness_ops.iter().map(|op| op.index).collect();
        match self.flaw_in(&shown, effort, budget.at_most(MAX_BYTES_TO_MINIMIZE)) {
            Err(Exhausted::Memory) => Ok(false),
            flaw => Ok(flaw?.is_some()),
        }
    }

    fn minimal_witness(&self, suspects: &[u32]) -> Option<Vec<u32>> {
        (suspects.len() > MAX_SUSPECTS_TO_MINIMIZE).then_some(())?;
        match self.flaw_in(suspects, Effort::Quick, Budget::new(&Limits::default())).ok()??.suspects {
            Suspects::These(needed) => Some(needed).filter(|needed| needed.len() == suspects.len()),
            Suspects::BegunBy(_) => None,
        }
    }

    fn diagnose(&self, witness: &[Op]) -> Diagnosis {
        let ids: rustc_hash::FxHashSet<_> = witness.iter().map(|op| op.id).collect();
        let ops = typed(self.ops, |op| ids.contains(&op.id));
        match self.promise.judge(&ops, Effort::Exact, Budget::new(&Limits::default())) {
            Err(Stop::Flaw(flaw)) => flaw.into(),
            _ => Diagnosis::new(
                Anomaly::IllegalReply,
                "No order of these operations gives their replies.".into(),
            ),
        }
    }
}

impl<M: Listed> Typed<'_, M> {
    /// By when the operation has certainly taken effect.
    fn deadline(&self) -> Moment {
        if self.reply.is_some() { self.latest() } else { Moment::NEVER }
    }
}

impl Indexed<'_> {
    fn is_failed(&self) -> bool {
        self.outcome == Outcome::Failed
    }
}

impl<'a, M: Listed> Deref for Typed<'a, M> {
    type Target = Indexed<'a>;

    fn deref(&self) -> &Indexed<'a> {
        &self.at
    }
}

impl Deref for Indexed<'_> {
    type Target = Op;

    fn deref(&self) -> &Op {
        self.op
    }
}

impl fmt::Display for Indexed<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        Named(self.op).fmt(f)
    }
}

impl From<Flaw> for Diagnosis {
    fn from(flaw: Flaw) -> Diagnosis {
        Diagnosis::new(flaw.kind, flaw.explanation.replacen("the", "The", 1))
    }
}

impl From<Exhausted> for Stop {
    fn from(limit: Exhausted) -> Stop {
        Stop::Exhausted(limit)
    }
}
