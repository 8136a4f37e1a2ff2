//! The definition in `docs/models/transaction.md`, as a search of every sequence of begins and commits.

use std::collections::{BTreeMap, HashSet};
use std::rc::Rc;

use history::transaction::{Isolation, Reply, Settings, Step, StepResult};
use history::{Op, Outcome, Value};

type State = BTreeMap<Value, Vec<Value>>;

#[derive(Clone, PartialEq, Eq, Hash)]
enum Phase {
    Waiting,
    /// With the state at its begin, and what it will write.
    Running(Rc<State>, Rc<State>),
    Done,
}

pub fn is_legal(isolation: Isolation, ops: &[Op]) -> bool {
    if isolation == Isolation::ReadCommitted {
        return crate::read_committed::is_legal(ops);
    }
    let phase = |op: &Op| if op.outcome == Outcome::Failed { Phase::Done } else { Phase::Waiting };
    search(
        isolation,
        ops,
        &mut ops.iter().map(phase).collect::<Vec<_>>(),
        &Rc::default(),
        &mut HashSet::new(),
    )
}

fn search(
    isolation: Isolation,
    ops: &[Op],
    phases: &mut [Phase],
    state: &Rc<State>,
    tried: &mut HashSet<(Vec<Phase>, Rc<State>)>,
) -> bool {
    if !tried.insert((phases.to_vec(), state.clone())) {
        return false;
    }
    if ops
        .iter()
        .zip(&*phases)
        .all(|(op, phase)| *phase == Phase::Done || (!op.is_ok() && *phase == Phase::Waiting))
    {
        return true;
    }
    let may_begin =
        isolation.allows_overlap() || !phases.iter().any(|phase| matches!(phase, Phase::Running(..)));
    (0..ops.len()).any(|index| {
        let is_early = || {
            ops.iter()
                .zip(&*phases)
                .any(|(other, phase)| *phase != Phase::Done && must_precede(isolation, other, &ops[index]))
        };
        let (next, state) = match &phases[index] {
            Phase::Waiting if may_begin && !is_early() => {
                let Some(writes) = run(&ops[index], state) else { return false };
                (Phase::Running(state.clone(), writes.into()), state.clone())
            }
            // Values are unique, so a key that has been written never looks unchanged.
            Phase::Running(snapshot, writes)
                if writes.keys().all(|key| snapshot.get(key) == state.get(key)) =>
            {
                (Phase::Done, Rc::new(State::clone(state).into_iter().chain(State::clone(writes)).collect()))
            }
            _ => return false,
        };
        let before = std::mem::replace(&mut phases[index], next);
        let is_legal = search(isolation, ops, phases, &state, tried);
        phases[index] = before;
        is_legal
    })
}

fn must_precede(isolation: Isolation, first: &Op, second: &Op) -> bool {
    let is_in_session = first.is_ok() && first.id.worker == second.id.worker && first.id.seq < second.id.seq;
    isolation.respects_real_time() && first.precedes(second) || isolation.respects_sessions() && is_in_session
}

/// The new lists of the keys that it writes. `None` if it would not get its recorded results from `snapshot`.
fn run(op: &Op, snapshot: &State) -> Option<State> {
    let steps = op.call_of::<Settings>().unwrap().steps();
    let held = |state: &State, key: &Value| state.get(key).cloned().unwrap_or_default();
    let refused = steps.iter().any(
        |step| matches!(step, Step::Cas { key, expect, .. } if held(snapshot, key) != expect.as_slice()),
    );
    let (mut state, mut writes, mut results) = (snapshot.clone(), State::new(), Vec::new());
    for step in steps {
        results.push(match step {
            Step::Read { key } => StepResult::List(held(&state, key)),
            Step::Cas { key, .. } if refused => StepResult::List(held(&state, key)),
            Step::Range { from, to } => {
                let entries = (*from..*to).map(|key| (key, held(&state, &key.into())));
                StepResult::Entries(entries.filter(|(_, list)| !list.is_empty()).collect())
            }
            Step::Cas { key, value, .. } | Step::Append { key, value } | Step::Write { key, value } => {
                let mut list =
                    if matches!(step, Step::Append { .. }) { held(&state, key) } else { Vec::new() };
                list.push(value.clone());
                state.insert(key.clone(), list.clone());
                writes.insert(key.clone(), list);
                StepResult::Written
            }
        });
    }
    let matches = match op.reply_of::<Settings>() {
        Some(recorded) => in_canonical_form(recorded.clone()) == Reply { refused, results },
        None => !refused,
    };
    matches.then_some(writes)
}

fn in_canonical_form(mut reply: Reply) -> Reply {
    for result in &mut reply.results {
        if let StepResult::Entries(entries) = result {
            entries.retain(|(_, list)| !list.is_empty());
            entries.sort();
        }
    }
    reply
}
