//! A team's own model: linearizability, where all that is known of the model is its `step`. See `docs/models/own.md`.
//!
//! Nothing says which write a reply came from, so a witness is closed in the widest sense. Every operation that it leaves
//! out may take effect at any time after its start, with any reply, or never, and the witness must still have no legal
//! order. Some models have exponentially many states under that freedom. An operation therefore leaves the witness only
//! if a search of limited size proves that it can, which may leave a witness too long but never one that is open.

mod problem;
mod search;
mod transitions;

use std::cell::{Cell, RefCell};

use history::own::{Datum, Settings};
use history::{Anomaly, Counts, GroupModel, KeyHistory, Model, Op, Outcome};
use model_file::ModelFile;
use rustc_hash::{FxHashMap, FxHashSet};

use self::problem::{Candidate, Problem, Step};
use self::search::{Found, STEP_WORK, Search, Strategy};
use self::transitions::{StateId, Transitions};
use crate::budget::{Budget, Exhausted};
use crate::diagnosis::Diagnosis;
use crate::group::GroupRules;
use crate::rules::{Decision, Effort, Rules, WitnessOp};
use crate::span::Scale;
use crate::{CheckResult, Limits, check_by};

/// The work of the first attempt to decide a key, and its growth from one attempt to the next.
const FIRST_WORK: u64 = 100_000 * STEP_WORK;
const FIRST_WORK_PER_OP: u64 = 200 * STEP_WORK;
const WORK_GROWTH: u64 = 8;
/// The work allowed to show that a witness can do without some operations, beyond a multiple of what refuting the whole
/// key took.
const SHRINKING_WORK: u64 = 100_000 * STEP_WORK;
/// A witness that is hard to refute loses no more writes once so many searches in a row were too large, or all the
/// searches together have done this much work, beyond a multiple of what refuting the whole key took.
const MAX_TOO_LARGE: u32 = 3;
const TOTAL_SHRINKING_WORK: u64 = 50 * SHRINKING_WORK;
const MAX_REPLIES_NAMED: usize = 5;

impl GroupRules for Settings {
    fn check(&self, history: KeyHistory, limits: &Limits) -> CheckResult {
        match ModelFile::open(*self) {
            Ok(_) => check_by::<OwnModel>(history, limits),
            Err(error) => CheckResult::Undecided { reason: error.to_string() },
        }
    }

    fn count(&self, ops: &[Op], counts: &mut Counts) {
        let mut last_replies = FxHashMap::default();
        // The order in which the operations arrive depends on how the record is read.
        let mut by_start = Vec::from_iter(ops);
        by_start.sort_unstable_by_key(|op| (op.earliest(), op.id));
        let reads =
            by_start.into_iter().filter_map(|op| op.call_of::<Settings>().zip(op.reply_of::<Settings>()));
        let changes = reads.filter(|&(call, reply)| {
            call.is_read && last_replies.insert(call, reply).is_some_and(|last| last != reply)
        });
        let changes = changes.count() as u64;
        if changes > 0 {
            counts.add(history::own::OBSERVED_CHANGES, changes);
        }
    }
}

struct OwnModel<'a> {
    settings: Settings,
    ops: &'a [Op],
    steps: Vec<Step>,
    /// By index in the history.
    is_write: Vec<bool>,
    transitions: RefCell<Box<Transitions>>,
    /// What refuting the whole key took, and what the searches since then have.
    deciding_work: Cell<u64>,
    shrinking_work: Cell<u64>,
    /// How many searches have run out of work since the witness last shrank.
    too_large: Cell<u32>,
    refutation: RefCell<Option<Refutation>>,
}

/// The last search that found no order.
struct Refutation {
    work: u64,
    /// How many were required.
    writes: usize,
    /// The operation that no order got past, and the states in which it was tried.
    culprit: Step,
    states: Vec<StateId>,
}

impl Refutation {
    /// Whether a witness with so few `writes` is more open than one that was already beyond the verifier's test of
    /// minimality.
    fn rules_out(&self, writes: usize) -> bool {
        self.work > SHRINKING_WORK / 10 && writes < self.writes
    }
}

impl OwnModel<'_> {
    /// What had begun when `front` ended, less the earlier reads. A read is far cheaper to leave out than a write, and
    /// shrinking would try them together.
    fn suspects(&self, problem: &Problem, front: u32, budget: Budget) -> Result<Vec<u32>, Exhausted> {
        let mut places_back = 1;
        loop {
            let first_read = front.saturating_sub(places_back);
            let is_suspect = |&(it, place): &(&Candidate, u32)| {
                it.step.span.start <= problem.deadline(front) && (!it.step.is_read || place >= first_read)
            };
            let suspects = problem.required.iter().zip(0..).filter(is_suspect).map(|(it, _)| it.step.index);
            let witness_ops: Vec<WitnessOp> = suspects.clone().map(WitnessOp::unchanged).collect();
            if first_read == 0 || self.refutes(&witness_ops, Effort::Quick, budget)? {
                return Ok(suspects.collect());
            }
            places_back = places_back.saturating_mul(8);
        }
    }

    fn search(
        &self,
        problem: &Problem,
        strategy: Strategy,
        max_work: u64,
        budget: Budget,
    ) -> Result<Found, Exhausted> {
        let mut transitions = self.transitions.borrow_mut();
        let mut search = Search::new(problem, &mut transitions, strategy);
        let (found, work) = (search.run(max_work, budget)?, search.work);
        self.shrinking_work.update(|total| total + work);
        if let Found::NoOrder { front, states } = &found {
            let culprit = problem.required[*front as usize].step;
            let writes = problem.required.iter().filter(|it| !it.step.is_read).count();
            self.refutation.replace(Some(Refutation { work, writes, culprit, states: states.clone() }));
        }
        // `close` reports the failure in place of this limit.
        if transitions.has_failed() { Err(Exhausted::Time) } else { Ok(found) }
    }
}

impl<'a> Rules<'a> for OwnModel<'a> {
    const BYTES_PER_OP: usize = 3 * size_of::<Step>() + size_of::<Candidate>() + 64;

    fn new(KeyHistory { model, ops, .. }: KeyHistory<'a>) -> OwnModel<'a> {
        let Model::Group(GroupModel::Own(settings)) = model else {
            unreachable!("only its settings choose it")
        };
        let file = ModelFile::open(settings).expect("the thread has kept it since `check` opened it");
        let (mut transitions, scale) = (Transitions::of(file), Scale::of(ops));
        let mut steps = Vec::with_capacity(ops.len());
        for (op, index) in ops.iter().zip(0..).filter(|(op, _)| op.outcome != Outcome::Failed) {
            let Some(call) = op.call_of::<Settings>().and_then(|call| transitions.call_id(call)) else {
                continue;
            };
            let reply = op.reply_of::<Settings>().map(|reply| transitions.reply_id(reply));
            steps.push(Step { index, span: scale.span(op), call, reply, is_read: transitions.is_read(call) });
        }
        let mut is_write = vec![false; ops.len()];
        steps.iter().for_each(|step| is_write[step.index as usize] = !step.is_read);
        let (deciding_work, shrinking_work, too_large, refutation) = Default::default();
        OwnModel {
            settings,
            ops,
            steps,
            is_write,
            transitions: transitions.into(),
            deciding_work,
            shrinking_work,
            too_large,
            refutation,
        }
    }

    fn close(self) -> Result<(), String> {
        self.transitions.into_inner().close().map_err(|error| error.to_string())
    }

    /// The exact search and the relaxed one take turns, since either may be far the shorter.
    fn decide(&self, budget: Budget) -> Result<Decision, Exhausted> {
        let problem = Problem::new(&self.steps, |_| true, budget)?;
        let mut max_work = FIRST_WORK + FIRST_WORK_PER_OP * self.steps.len() as u64;
        let mut may_relax = !problem.optional.is_empty();
        loop {
            let limit = if may_relax { max_work } else { u64::MAX };
            let mut found = self.search(&problem, Strategy::Find, limit, budget)?;
            if matches!(found, Found::OutOfWork) {
                match self.search(&problem, Strategy::RefuteRelaxed, max_work / 4, budget) {
                    Ok(Found::Order(_)) | Err(Exhausted::Memory) => may_relax = false,
                    relaxed => found = relaxed?,
                }
            }
            match found {
                Found::Order(order) => return Ok(Decision::Legal(order)),
                Found::NoOrder { front, .. } => {
                    let work = self.refutation.borrow().as_ref().map_or(0, |refutation| refutation.work);
                    self.deciding_work.set(work);
                    self.shrinking_work.set(0);
                    return self.suspects(&problem, front, budget).map(Decision::Illegal);
                }
                Found::OutOfWork => max_work = max_work.saturating_mul(WORK_GROWTH),
            }
        }
    }

    fn refutes(&self, witness_ops: &[WitnessOp], _: Effort, budget: Budget) -> Result<bool, Exhausted> {
        let too_large = self.too_large.get();
        let writes = witness_ops.iter().filter(|witness_op| self.is_write[witness_op.index as usize]).count();
        let is_spent = self.shrinking_work.get() > TOTAL_SHRINKING_WORK + 8 * self.deciding_work.get();
        if (is_spent || too_large >= MAX_TOO_LARGE)
            && self.refutation.borrow().as_ref().is_some_and(|last| last.rules_out(writes))
        {
            self.too_large.set(too_large.max(1));
            return Ok(false);
        }
        let shown: FxHashSet<u32> = witness_ops.iter().map(|witness_op| witness_op.index).collect();
        let problem = Problem::new(&self.steps, |step| shown.contains(&step.index), budget)?;
        for strategy in [Strategy::RefuteRelaxed, Strategy::Refute] {
            match self.search(&problem, strategy, SHRINKING_WORK + 2 * self.deciding_work.get(), budget)? {
                Found::NoOrder { .. } => {
                    self.too_large.set(0);
                    return Ok(true);
                }
                Found::OutOfWork if strategy == Strategy::Refute => self.too_large.set(too_large + 1),
                Found::Order(_) | Found::OutOfWork => {}
            }
        }
        Ok(false)
    }

    fn diagnose(&self, _: &[Op]) -> Diagnosis {
        let Refutation { culprit, states, .. } = self.refutation.take().expect("a witness has been refuted");
        let (mut transitions, op) = (self.transitions.borrow_mut(), &self.ops[culprit.index as usize]);
        let outcomes: Vec<u32> =
            states.into_iter().flat_map(|state| transitions.step(state, culprit.call)).collect();
        let mut allowed: Vec<&Datum> =
            outcomes.into_iter().map(|outcome| transitions.reply(transitions.outcome(outcome).1)).collect();
        allowed.sort_unstable_by_key(|reply| (reply.as_str().len(), reply.as_str()));
        allowed.dedup();
        let show = |reply: &Datum| history::GroupReply::from(reply.clone()).to_string();
        let instead = match allowed.len() {
            ..=MAX_REPLIES_NAMED => {
                format!(
                    " The reply could only be {}.",
                    Vec::from_iter(allowed.into_iter().map(show)).join(" or ")
                )
            }
            _ => String::new(),
        };
        let doubt = match self.too_large.get() > 0 {
            true => " Fewer operations may show the same, but the search for them was too large.",
            false => "",
        };
        let (file, name, id) = (&self.settings.written().file, op.call.name(), op.id);
        let reply = op.reply_of::<Settings>().map(show).unwrap_or_default();
        let explanation = format!(
            "The {name} ({id}) returned {reply}, which {file} allows in no order of these operations, whatever the key's \
             others did.{instead}{doubt}"
        );
        Diagnosis::new(Anomaly::IllegalReply, explanation)
    }
}
