//! Certificates and witnesses against the definition, which tries every sequence of writes.

use rand::Rng;
use rand::seq::IndexedRandom;

use super::*;
use crate::case::{Case, Ending, seeds};

const OPS: usize = 5;

fn is_refused(op: &WeakOp) -> bool {
    matches!(op.reply, Some(Reply::Refused | Reply::Found(_)))
}

/// Operations that are not `shown` are removed, or taken as unknown if they are writes.
fn is_legal_sequence(settings: &Settings, ops: &[WeakOp], shown: u32, sequence: &[u32]) -> bool {
    let is_ok = |index: usize| ops[index].is_ok() && shown >> index & 1 == 1;
    let precedes = |one: usize, other: &u32| is_ok(one) && ops[one].precedes(&ops[*other as usize]);
    let mut states = vec![Vec::new()];
    for (at, &index) in sequence.iter().enumerate() {
        let op = &ops[index as usize];
        let state = match op.call {
            Call::Cas { expect, value, .. } if states[at] == expect.as_slice() => vec![value.clone()],
            Call::Append { value, .. } => [&states[at][..], std::slice::from_ref(value)].concat(),
            _ => return false,
        };
        let is_late = sequence[..at].iter().any(|earlier| precedes(index as usize, earlier));
        if op.has_failed() || is_refused(op) || is_late {
            return false;
        }
        states.push(state);
    }
    let version = |index: usize| match seen(&ops[index]) {
        Some(list) => states.iter().position(|state| state == list),
        None => sequence.iter().position(|&listed| listed as usize == index).map(|at| at + 1),
    };
    let counted = || (0..ops.len()).filter(|&index| is_ok(index) && !is_refused(&ops[index]));
    let is_explained = |index: usize| {
        let is_earlier =
            |other: &usize| *other < index && ops[*other].call.session() == ops[index].call.session();
        (0..states.len()).any(|compared| {
            states[compared].first() != expected(&ops[index])
                && seen(&ops[index]).is_none_or(|found| found == states[compared])
                && !sequence[..compared].iter().any(|write| precedes(index, write))
                && (settings.level == Level::Stale
                    || counted().filter(is_earlier).all(|other| version(other) <= Some(compared)))
        })
    };
    let mut refusals = (0..ops.len()).filter(|&index| is_ok(index) && is_refused(&ops[index]));
    if !refusals.all(is_explained) {
        return false;
    }
    counted().all(|index| {
        let is_newer = |other: usize| {
            other < index
                && ops[other].call.session() == ops[index].call.session()
                && version(other) > version(index)
        };
        version(index).is_some_and(|version| !sequence[..version].iter().any(|write| precedes(index, write)))
            && !(settings.level == Level::Session && seen(&ops[index]).is_some() && counted().any(is_newer))
    })
}

/// Every sequence of distinct operations that begins with `prefix`.
fn sequences(prefix: Vec<u32>) -> Vec<Vec<u32>> {
    let unused = (0..OPS as u32).filter(|index| !prefix.contains(index));
    let longer: Vec<_> = unused.flat_map(|index| sequences([&prefix[..], &[index]].concat())).collect();
    [vec![prefix], longer].concat()
}

/// Operations that see the latest state, an earlier one, or now and then one that is wrong.
fn generate(data: Data, rng: &mut impl Rng) -> Case<Call, Reply> {
    let (mut case, mut states) = (Case::new(), vec![Vec::<Value>::new()]);
    for index in 0..OPS as i64 {
        let mut state =
            if rng.random_bool(0.7) { states.last() } else { states.choose(rng) }.unwrap().clone();
        if rng.random_bool(0.05) {
            state.push(Value::Int(rng.random_range(0..OPS as i64)));
        }
        let (session, value, last) = (rng.random_range(0..2), Value::Int(index), state.last().cloned());
        let (call, reply) = match (data, rng.random_range(0..10)) {
            (Data::Register, 0..4) => (Call::Read { session }, Reply::Value(last)),
            (Data::List, 0..4) => (Call::ReadList { session }, Reply::List(state.clone())),
            (Data::Register, 5) => {
                let expect = states.choose(rng).unwrap().last().cloned();
                (Call::Cas { session, expect, value }, Reply::Found(last))
            }
            (Data::Register, 4) => (Call::Cas { session, expect: last, value }, Reply::Refused),
            (Data::Register, _) => (Call::Cas { session, expect: last, value }, Reply::Written),
            (Data::List, _) => (Call::Append { session, value }, Reply::Written),
        };
        if matches!(call, Call::Cas { .. } | Call::Append { .. }) {
            states.push([state, vec![Value::Int(index)]].concat());
        }
        let now = if rng.random_bool(0.1) { rng.random_range(0..15) } else { 3 * index };
        match rng.random_range(0..12) {
            0 => case.push(now, call, Ending::Failed),
            outcome => case.push_around(now, call, (outcome > 2).then_some(reply), rng),
        }
    }
    case
}

#[test]
fn evidence_is_accepted_exactly_when_the_definition_allows_it() {
    let (sequences, everything) = (sequences(Vec::new()), (1 << OPS) - 1);
    let (mut certificates, mut witnesses) = (0, 0);
    for mut rng in seeds(2000) {
        let level = *[Level::Stale, Level::Session].choose(&mut rng).unwrap();
        let data = *[Data::Register, Data::List].choose(&mut rng).unwrap();
        let (settings, case) = (Settings { level, data, ..Settings::default() }, generate(data, &mut rng));
        let ops = case.typed();
        for sequence in &sequences {
            let expected = is_legal_sequence(&settings, &ops, everything, sequence);
            assert_eq!(case.is_certified(&settings, sequence), expected, "{level} {sequence:?} {case:#?}");
            assert!(
                sequence.is_empty()
                    || !case.is_certified(&settings, &[&sequence[..], &sequence[..1]].concat())
            );
            certificates += u32::from(expected);
        }
        for shown in [everything, rng.random_range(0..everything), rng.random_range(0..everything)] {
            let expected =
                !sequences.iter().any(|sequence| is_legal_sequence(&settings, &ops, shown, sequence));
            assert_eq!(
                case.is_witness(&settings, |index| shown >> index & 1 == 1),
                expected,
                "{shown:b} {case:#?}"
            );
            witnesses += u32::from(expected);
        }
    }
    assert!(certificates > 1000 && witnesses > 1000, "{certificates} certificates, {witnesses} witnesses");
}
