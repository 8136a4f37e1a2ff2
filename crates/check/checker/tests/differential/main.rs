//! Compares the checker with brute force, on histories small enough for brute force.
//!
//! Plausible pruning rules are often wrong, and a wrong one shows within a few operations. For a longer run:
//! `CASES=2500000 cargo test --release -p checker --test differential`. That is for each model, and a failure names
//! the seed that repeats it.

mod brute_force;
mod cases;
mod log;
mod revisions;
mod weak_reads;

use std::time::Duration;

use checker::{CheckResult, Limits};
use history::{Call, KeyHistory, Model, Op, Outcome, Reply};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;

use self::brute_force::{is_closed, is_legal};

const TIME_LIMIT: Duration = Duration::from_secs(600);

fn seeds() -> std::ops::Range<u64> {
    0..std::env::var("CASES").map_or(20_000, |cases| cases.parse().expect("CASES is a number"))
}

#[test]
fn registers() {
    agree(Model::Register);
}

#[test]
fn lists() {
    agree(Model::Append);
}

#[test]
fn fifo_queues() {
    agree(Model::FifoQueue);
}

#[test]
fn at_least_once_queues() {
    agree(Model::AtLeastOnceQueue);
}

fn agree(model: Model) {
    let illegal = seeds().into_par_iter().filter(|&seed| {
        let (ops, drained) = (cases::any(model, seed), seed % 4 != 0);
        let legal = check_and_verify(KeyHistory { model, drained, ops: &ops });
        !legal.unwrap_or_else(|complaint| {
            panic!("seed {seed}: {complaint}\nin the history\n{}", cases::show(&ops))
        })
    });
    let (illegal, total) = (illegal.count() as u64, seeds().end);
    println!("{model:?}: {total} cases, {illegal} illegal");
    assert!(
        (total / 5..total * 4 / 5).contains(&illegal),
        "{illegal} of {total} is too lopsided to test much"
    );
}

/// Whether the history is legal, provided that the checker is right and can prove it.
fn check_and_verify(history: KeyHistory) -> Result<bool, String> {
    let legal = is_legal(history, history.ops, &[]);
    match checker::check(history, &Limits { time: TIME_LIMIT, ..Limits::default() }) {
        CheckResult::Legal { order } if legal => {
            verifier::confirm_order(history, &order).map_err(|why| format!("{why}: {order:?}"))?;
        }
        CheckResult::Illegal { witness, .. } if !legal => {
            let confirmed =
                verifier::confirm_witness(history, &witness, TIME_LIMIT).map_err(|why| why.to_string());
            examine(history, &witness)
                .and(confirmed)
                .map_err(|why| format!("{why}:\n{}", cases::show(&witness)))?;
            let needless = verifier::needless_operation(history, &witness, TIME_LIMIT);
            assert_eq!(needless, Ok(None), "{}", cases::show(&witness));
        }
        check_result => {
            return Err(format!("brute force says legal = {legal}, and the checker {check_result:?}"));
        }
    }
    Ok(legal)
}

fn examine(history: KeyHistory, witness: &[Op]) -> Result<(), String> {
    let holds = |witness: &[Op]| !is_legal(history, witness, &[]) && is_closed(history, witness);
    if !holds(witness) {
        return Err("the witness is not both illegal and closed".into());
    }
    for (position, op) in witness.iter().enumerate() {
        let mut other = witness.to_vec();
        if let Some(write) = as_write(op) {
            other[position] = write;
            if holds(&other) {
                return Err(format!("the witness does not need the condition of {}", op.id));
            }
        }
        other.remove(position);
        if holds(&other) {
            return Err(format!("the witness does not need {}", op.id));
        }
    }
    Ok(())
}

fn as_write(op: &Op) -> Option<Op> {
    let Call::Cas { value, .. } = &op.call else { return None };
    let outcome = match op.outcome {
        Outcome::Ok { end, reply: Reply::Swapped } => Outcome::Ok { end, reply: Reply::Done },
        Outcome::Unknown => Outcome::Unknown,
        _ => return None,
    };
    Some(Op { call: Call::Write(value.clone()), outcome, ..op.clone() })
}

/// Shrinking has two steps: to make an operation optional, and to show a `cas` as a write. Any number of
/// them must leave a legal history legal, or a witness could prove a violation that never was.
#[test]
fn no_shrinking_step_makes_a_legal_history_illegal() {
    let spoilt_by_deletion = seeds().into_par_iter().filter(|&seed| {
        let model =
            [Model::Register, Model::Append, Model::FifoQueue, Model::AtLeastOnceQueue][seed as usize % 4];
        let ops = cases::legal(model, seed);
        let history = KeyHistory { model, drained: true, ops: &ops };
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let (mut shown, mut optional) = (ops.clone(), Vec::new());
        while !shown.is_empty() {
            let position = random.random_range(0..shown.len());
            match as_write(&shown[position]).filter(|_| random.random()) {
                Some(write) => shown[position] = write,
                None => optional.push(ops[shown.remove(position).id.seq as usize].clone()),
            }
            assert!(is_legal(history, &shown, &optional), "seed {seed} shrank to\n{}", cases::show(&shown));
        }
        !is_legal(history, &ops[1..], &[])
    });
    assert!(
        spoilt_by_deletion.count() > 0,
        "plain deletion is unsound, and this test should be able to tell"
    );
}
