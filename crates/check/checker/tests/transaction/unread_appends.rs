//! Snapshot isolation where nobody read the appends, so that the order of each key's writers must be searched for.

use std::collections::BTreeMap;

use checker::CheckResult;
use history::transaction::{Call, Isolation, Reply, Step, StepResult};
use history::{Op, OpId, Outcome, Skew, Time};
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;

use crate::{brute_force, cases, check, show};

const LEVELS: [Isolation; 2] = [Isolation::SnapshotIsolation, Isolation::StrongSnapshotIsolation];

/// Adds a transaction that finds some keys empty, and then appends to others.
fn push(ops: &mut Vec<Op>, empty: &[i64], appended: &[i64], (start, end): (i64, i64)) {
    let id = OpId { worker: ops.len() as i64, seq: 0 };
    let reads = empty.iter().map(|&key| (Step::Read { key: key.into() }, StepResult::List(Vec::new())));
    let append =
        |&key: &i64| (Step::Append { key: key.into(), value: id.worker.into() }, StepResult::Written);
    let (steps, results) = reads.chain(appended.iter().map(append)).unzip();
    let outcome = Outcome::Ok { end: Time(end), reply: Reply { refused: false, results }.into() };
    let (call, start) = (Call::Txn { steps }.into(), Time(start));
    ops.push(Op { id, call, start, outcome, skew: Skew(0), host: None, node: None, revisions: None });
}

/// Each copy is a write skew, and two transactions that end before it and must commit after it.
#[test]
fn independent_wrong_guesses_do_not_multiply() {
    let mut ops = Vec::new();
    for copy in 0..200 {
        let [x, w, a, b, c, d] = std::array::from_fn(|key| 6 * copy + key as i64);
        push(&mut ops, &[], &[x, a], (0, 10));
        push(&mut ops, &[a, c], &[x, b], (0, 20));
        push(&mut ops, &[d, b], &[w, c], (0, 20));
        push(&mut ops, &[], &[w, d], (0, 10));
    }
    for isolation in LEVELS {
        let check_result = check(isolation, &ops);
        assert!(matches!(check_result, CheckResult::Legal { .. }), "{check_result:?}");
    }
}

/// Each transaction reads and writes different keys, so that no order of two writers is known beforehand.
fn generate(seed: u64, transactions: usize, keys: i64) -> Vec<Op> {
    let (rng, mut ops) = (&mut ChaCha8Rng::seed_from_u64(seed), Vec::new());
    let mut keys: Vec<i64> = (0..keys).collect();
    for _ in 0..transactions {
        keys.shuffle(rng);
        let (appended, rest) = keys.split_at(rng.random_range(1..=2));
        let span = (rng.random_range(0..12), rng.random_range(0..30));
        push(&mut ops, &rest[..rng.random_range(0..=2)], appended, (span.0, span.0 + span.1));
    }
    ops
}

#[test]
fn short_histories_agree_with_brute_force() {
    for isolation in LEVELS {
        let verdict = |seed| {
            let ops = generate(seed, 3 + seed as usize % 3, 4 + seed as i64 % 4);
            match (check(isolation, &ops), brute_force::is_legal(isolation, &ops)) {
                (CheckResult::Legal { .. }, true) => "legal",
                (CheckResult::Illegal { kind, .. }, false) => kind.name(),
                wrong => panic!("seed {seed}, {isolation}: {wrong:?}\n{}", show(&ops)),
            }
        };
        let mut counts: BTreeMap<&str, u64> = BTreeMap::new();
        for verdict in (0..cases() / 4).into_par_iter().map(verdict).collect::<Vec<_>>() {
            *counts.entry(verdict).or_default() += 1;
        }
        println!("{isolation}: {counts:?}");
        assert!(counts["legal"] > cases() / 40 && counts["G-SIa"] > cases() / 100, "{counts:?}");
        assert_eq!(counts.contains_key("G-SIa-realtime"), isolation.respects_real_time());
    }
}

/// These are beyond brute force, so the verifier's own search is the second opinion.
#[test]
fn longer_histories_are_decided() {
    (0..cases() / 10).into_par_iter().for_each(|seed| {
        let transactions = 8 + seed as usize % 100;
        let ops = generate(seed, transactions, transactions as i64 * (1 + seed as i64 % 3) / 2);
        for isolation in LEVELS {
            let check_result = check(isolation, &ops);
            assert!(!matches!(check_result, CheckResult::Undecided { .. }), "seed {seed}: {check_result:?}");
        }
    });
}

/// 6,000 appends to key 0 within one long transaction, which puts them all in one component.
fn hot_key() -> Vec<Op> {
    let mut ops = Vec::new();
    (0..6000).for_each(|index| push(&mut ops, &[1], &[0], (100 + 2 * index, 101 + 2 * index)));
    push(&mut ops, &[0], &[1, 2], (50, 1_000_000));
    push(&mut ops, &[], &[2], (1_000_001, 1_000_002));
    ops
}

#[test]
fn a_wrong_guess_elsewhere_does_not_send_a_hot_key_to_the_search() {
    let mut ops = hot_key();
    let [x, w, a, b, c, d] = std::array::from_fn(|key| 10 + key as i64);
    push(&mut ops, &[], &[x, a], (0, 10));
    push(&mut ops, &[a, c], &[x, b], (0, 20));
    push(&mut ops, &[d, b], &[w, c], (0, 20));
    push(&mut ops, &[], &[w, d], (0, 10));
    let check_result = check(Isolation::SnapshotIsolation, &ops);
    assert!(matches!(check_result, CheckResult::Legal { .. }), "{check_result:?}");
}
