//! A team's own model. `docs/models/own.md` says what is legal.
//!
//! The verifier runs the same file as the checker, and so trusts it. Every step that it relies on is audited.

mod search;
mod steps;

use std::collections::BTreeMap;
use std::time::Duration;

use fixedbitset::FixedBitSet;
use history::own::{Call, Datum, Settings};
use history::{KeyHistory, Moment, Op, OpId, Outcome, TimeLimit};
use model_file::ModelError;
use rustc_hash::FxHashSet;

use self::search::{Helpers, STEP_WORK, Search, Shown};
use self::steps::Steps;
use crate::group::GroupRules;
use crate::minimal::Effort;
use crate::{MEMORY, Rejection};

/// The work of a first search, and the unit of [`Effort`] for one part of a witness.
const FIRST_WORK: u64 = 5_000 * STEP_WORK;
const WORK_GROWTH: u64 = 4;
/// With `choose`, an order may leave the key in any of several states.
const MAX_STATES: usize = 100_000;

impl GroupRules for Settings {
    fn confirm_certificate(&self, history: KeyHistory, order: &[u32]) -> Result<(), Rejection> {
        Steps::with(*self, |steps| replay(steps, history.ops, order))
    }

    fn confirm_witness(&self, history: KeyHistory, witness: &[Op], limit: Duration) -> Result<(), Rejection> {
        let deadline = TimeLimit::after(limit);
        Steps::with(*self, |steps| {
            let mut max_work = FIRST_WORK;
            loop {
                match is_legal(steps, history.ops, witness, max_work, deadline)? {
                    Some(false) => return Ok(()),
                    Some(true) => break,
                    None => max_work = max_work.saturating_mul(WORK_GROWTH),
                }
            }
            let is_legal_alone = is_legal(steps, witness, witness, u64::MAX, deadline)? == Some(true);
            Err(if is_legal_alone { Rejection::Legal } else { Rejection::Open })
        })
    }

    fn is_refuted_by_part(
        &self,
        history: KeyHistory,
        part: &[Op],
        effort: Effort,
        limit: Duration,
    ) -> Result<bool, Rejection> {
        let deadline = TimeLimit::after(limit);
        Steps::with(*self, |steps| {
            Ok(is_legal(steps, history.ops, part, FIRST_WORK * u64::from(effort.0), deadline)? == Some(false))
        })
    }
}

impl From<ModelError> for Rejection {
    fn from(error: ModelError) -> Rejection {
        Rejection::BrokenModel(error.to_string())
    }
}

fn call_and_reply(op: &Op) -> Result<(&Call, Option<&Datum>), Rejection> {
    let (call, reply) = (op.call_of::<Settings>(), op.reply_of::<Settings>());
    Ok((call.filter(|_| reply.is_some() == op.is_ok()).ok_or(Rejection::Malformed(op.id))?, reply))
}

fn replay(steps: &mut Steps, ops: &[Op], order: &[u32]) -> Result<(), Rejection> {
    let (mut placed, mut floor) = (FixedBitSet::with_capacity(ops.len()), Moment::BEGINNING);
    let (mut states, mut next) = (vec![Steps::INITIAL], Vec::new());
    for &index in order {
        let op = ops.get(index as usize).ok_or(Rejection::OutOfRange(index))?;
        if placed.put(index as usize) {
            return Err(Rejection::Repeated(op.id));
        }
        if op.outcome == Outcome::Failed {
            return Err(Rejection::Failed(op.id));
        }
        if op.latest() < floor {
            return Err(Rejection::TooLate(op.id));
        }
        floor = floor.max(op.earliest());
        let (call, reply) = call_and_reply(op)?;
        let call = steps.know(call)?;
        for state in states.drain(..) {
            let outcomes = steps.outcomes(state, &call)?;
            let fitting = outcomes.iter().filter(|(_, given)| reply.is_none_or(|reply| reply == given));
            next.extend(fitting.map(|&(state, _)| state));
            if next.len() > MAX_STATES || steps.bytes > MEMORY {
                return Err(Rejection::TooHard);
            }
        }
        next.sort_unstable();
        next.dedup();
        if next.is_empty() {
            return Err(Rejection::Disallowed(op.id));
        }
        std::mem::swap(&mut states, &mut next);
    }
    placed
        .zeroes()
        .map(|index| &ops[index])
        .find(|op| op.is_ok())
        .map_or(Ok(()), |op| Err(Rejection::Omitted(op.id)))
}

/// Whether the witness's `ok` operations have a legal order, with any help from the rest of `ops`. `None` if neither the
/// relaxed search nor the exact one can tell within `max_work`.
fn is_legal(
    steps: &mut Steps,
    ops: &[Op],
    witness: &[Op],
    max_work: u64,
    deadline: TimeLimit,
) -> Result<Option<bool>, Rejection> {
    let ids: FxHashSet<OpId> = witness.iter().map(|op| op.id).collect();
    let (mut shown, mut helpers) = (Vec::new(), BTreeMap::new());
    for op in ops.iter().filter(|op| op.outcome != Outcome::Failed) {
        let (call, reply) = call_and_reply(op)?;
        let call = steps.know(call)?;
        match reply.filter(|_| ids.contains(&op.id)) {
            Some(reply) => shown.push(Shown { call, reply, earliest: op.earliest(), latest: op.latest() }),
            None if call.prepared.is_read => {}
            None => helpers
                .entry(call.number)
                .or_insert(Helpers { call, starts: Vec::new() })
                .starts
                .push(op.earliest()),
        }
    }
    shown.sort_by_key(|op| op.latest);
    let mut helpers: Vec<Helpers> = helpers.into_values().collect();
    helpers.iter_mut().for_each(|helpers| helpers.starts.sort_unstable());

    let exact = Search { shown: &shown, helpers: &helpers, is_relaxed: false, max_work, deadline };
    match (Search { is_relaxed: true, ..exact }).is_legal(steps) {
        Ok(Some(false)) => Ok(Some(false)),
        Ok(_) | Err(Rejection::TooHard) => exact.is_legal(steps),
        Err(other) => Err(other),
    }
}
