//! Certificates and witnesses against the definition, which tries every sequence of begins and commits.

use std::collections::BTreeMap;

use history::transaction::{Isolation, StepResult};
use rand::Rng;
use rand::seq::IndexedRandom;

use super::*;
use crate::case::{Case, Ending, seeds};

type State = BTreeMap<Value, Vec<Value>>;

const KEYS: i64 = 2;

/// The reply that `steps` get on `state`, and the state after them.
fn run(steps: &[Step], state: &State) -> (Reply, State) {
    let list = |state: &State, key: &Value| state.get(key).cloned().unwrap_or_default();
    let fails =
        |step: &Step| matches!(step, Step::Cas { key, expect, .. } if list(state, key) != expect.as_slice());
    let (refused, mut state, mut results) = (steps.iter().any(fails), state.clone(), Vec::new());
    for step in steps {
        results.push(match step {
            Step::Read { key } => StepResult::List(list(&state, key)),
            Step::Range { from, to } => StepResult::Entries(
                (*from..*to).filter_map(|key| Some((key, state.get(&key.into())?.clone()))).collect(),
            ),
            Step::Cas { key, .. } if refused => StepResult::List(list(&state, key)),
            Step::Cas { key, value, .. } | Step::Write { key, value } => {
                state.insert(key.clone(), vec![value.clone()]);
                StepResult::Written
            }
            Step::Append { key, value } => {
                state.entry(key.clone()).or_default().push(value.clone());
                StepResult::Written
            }
        });
    }
    (Reply { refused, results }, state)
}

fn is_legal_sequence(isolation: Isolation, ops: &[Transaction], sequence: &[u32]) -> bool {
    let places =
        |index: usize| (0..sequence.len()).filter(|&at| sequence[at] as usize == index).collect::<Vec<_>>();
    let places: Vec<Vec<usize>> = (0..ops.len()).map(places).collect();
    let most = if isolation.allows_overlap() { 2 } else { 1 };
    let mut states = vec![State::new()];
    for (at, &index) in sequence.iter().enumerate() {
        let (op, own) = (&ops[index as usize], &places[index as usize]);
        let is_early =
            |(other, places): (&Transaction, &Vec<usize>)| other.precedes(op) && places.last() > own.first();
        let (reply, after) = run(op.call.steps(), &states[own[0]]);
        let is_right = op.reply.map_or(!reply.refused && !op.has_failed(), |recorded| *recorded == reply);
        if !is_right
            || own.len() > most
            || (isolation.respects_real_time() && ops.iter().zip(&places).any(is_early))
        {
            return false;
        }
        let mut state = states[at].clone();
        if own.last() == Some(&at) && !reply.refused {
            for (key, _) in op.call.steps().iter().filter_map(Step::written) {
                if states[at].get(key) != states[own[0]].get(key) {
                    return false;
                }
                state.insert(key.clone(), after[key].clone());
            }
        }
        states.push(state);
    }
    ops.iter().zip(&places).all(|(op, places)| !op.is_ok() || !places.is_empty())
}

/// Calls `visit` with every extension of `sequence` that lists each of `count` transactions at most `most` times.
fn each_sequence(sequence: &mut Vec<u32>, count: u32, most: usize, visit: &mut impl FnMut(&[u32])) {
    visit(sequence);
    for index in 0..count {
        if sequence.iter().filter(|&&listed| listed == index).count() < most {
            sequence.push(index);
            each_sequence(sequence, count, most, visit);
            sequence.pop();
        }
    }
}

/// Transactions that run on the latest state or an earlier one, with an occasional wrong result or outcome.
fn generate(count: i64, rng: &mut impl Rng) -> Case<Call, Reply> {
    let (mut case, mut states, appends, mut last_value) = (Case::new(), vec![State::new()], rng.random(), 0);
    for now in 0..count {
        let snapshot = if rng.random() { states.last() } else { states.choose(rng) }.unwrap();
        let mut steps: Vec<Step> = Vec::new();
        for _ in 0..rng.random_range(1..=3) {
            let key = Value::Int(rng.random_range(0..KEYS));
            last_value += 1;
            let value = Value::Int(last_value);
            steps.push(match rng.random_range(0..5) {
                0 => Step::Range { from: rng.random_range(0..KEYS), to: rng.random_range(0..=KEYS) },
                1 | 2 if appends => Step::Append { key, value },
                1 | 2 if writes_to(&key, &steps).is_empty() => {
                    let basis = if rng.random_bool(0.8) { snapshot } else { &states[0] };
                    Step::Cas { expect: basis.get(&key).map(|list| list[0].clone()), key, value }
                }
                _ => Step::Read { key },
            });
        }
        let (mut reply, after) = run(&steps, snapshot);
        let mut state = states.last().unwrap().clone();
        let written = steps.iter().filter_map(Step::written);
        state.extend(written.filter_map(|(key, _)| Some((key.clone(), after.get(key)?.clone()))));
        states.push(state);

        let any_value = Value::Int(rng.random_range(1..=last_value + 1));
        match (rng.random_range(0..24), reply.results.last_mut().unwrap()) {
            (0, StepResult::List(list)) => list.push(any_value),
            (1, StepResult::List(list)) => drop(list.pop()),
            (2, StepResult::List(list)) => list.reverse(),
            (0, StepResult::Entries(entries)) => entries.push((KEYS - 1, vec![any_value])),
            (1, StepResult::Entries(entries)) => drop(entries.pop()),
            _ => {}
        }
        match rng.random_range(0..12) {
            0 => case.push(4 * now, Call::Txn { steps }, Ending::Failed),
            outcome => case.push_around(4 * now, Call::Txn { steps }, (outcome > 2).then_some(reply), rng),
        }
    }
    case
}

#[test]
fn evidence_is_accepted_exactly_when_the_definition_allows_it() {
    let (mut legal, mut illegal) = (0, 0);
    for mut rng in seeds(1500) {
        for isolation in Isolation::ALL {
            let (settings, count) =
                (Settings { isolation, ..Settings::default() }, 4 - u32::from(isolation.allows_overlap()));
            let case = generate(count.into(), &mut rng);
            let (ops, mut is_legal) = (case.typed(), false);
            each_sequence(
                &mut Vec::new(),
                count,
                1 + usize::from(isolation.allows_overlap()),
                &mut |sequence| {
                    let expected = is_legal_sequence(isolation, &ops, sequence);
                    assert_eq!(
                        case.is_certified(&settings, sequence),
                        expected,
                        "{isolation} {sequence:?} {case:#?}"
                    );
                    is_legal |= expected;
                },
            );
            let has_witness =
                (0..1 << count).any(|subset| case.is_witness(&settings, |index| subset >> index & 1 == 1));
            assert_ne!(has_witness, is_legal, "{isolation} {case:#?}");
            legal += u32::from(is_legal);
            illegal += u32::from(has_witness);
        }
    }
    assert!(legal > 1000 && illegal > 1000, "{legal} legal, {illegal} illegal");
}

#[test]
fn only_a_snapshot_level_may_list_a_transaction_twice() {
    let case =
        Case::new().then(Call::Txn { steps: Vec::new() }, Reply { refused: false, results: Vec::new() });
    for isolation in Isolation::ALL {
        let is_certified =
            |sequence| case.is_certified(&Settings { isolation, ..Settings::default() }, sequence);
        assert_eq!(is_certified(&[0, 0]), isolation.allows_overlap());
        assert!(is_certified(&[0]) && !is_certified(&[0, 0, 0]) && !is_certified(&[0, 1]));
    }
}
