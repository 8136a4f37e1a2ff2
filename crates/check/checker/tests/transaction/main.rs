//! Compares the transaction checker with brute force and the verifier, at every level.
//!
//! For a million cases at each level with each kind of write: `CASES=1000000 cargo test --release -p checker --test
//! transaction -- --nocapture`.

mod anomalies;
mod blind_writes;
mod brute_force;
mod read_committed;
mod unread_appends;

use std::collections::BTreeMap;
use std::time::Duration;

use checker::{CheckResult, Limits};
use history::transaction::{Isolation, Settings, Step, StepResult};
use history::{KeyHistory, Op, Outcome, Value};
use rand::seq::{IndexedMutRandom, IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;
use synthetic::transaction::Recipe;

const TIME_LIMIT: Duration = Duration::from_secs(600);

fn cases() -> u64 {
    std::env::var("CASES").map_or(10_000, |cases| cases.parse().expect("CASES is a number"))
}

/// The checker's result, which the verifier has confirmed.
fn check(isolation: Isolation, ops: &[Op]) -> CheckResult {
    let history =
        KeyHistory { model: Settings { isolation, ..Settings::default() }.into(), drained: false, ops };
    let check_result = checker::check(history, &Limits { time: TIME_LIMIT, ..Limits::default() });
    let confirmed = match &check_result {
        CheckResult::Legal { order } => verifier::confirm_order(history, order).map(drop),
        CheckResult::Illegal { witness, .. } => {
            let needless = verifier::needless_operation(history, witness, TIME_LIMIT);
            assert_eq!(needless, Ok(None), "{isolation}: {check_result:?}\n{}", show(ops));
            verifier::confirm_witness(history, witness, TIME_LIMIT).map(drop)
        }
        CheckResult::Undecided { .. } => Ok(()),
    };
    confirmed.unwrap_or_else(|why| {
        panic!("{isolation}: the verifier rejects {check_result:?}: {why}\n{}", show(ops))
    });
    check_result
}

fn show(ops: &[Op]) -> String {
    let line = |op: &Op| {
        format!("{} {:?}..{:?} {:?} {:?}\n", op.id, op.earliest(), op.latest(), op.call, op.outcome)
    };
    ops.iter().map(line).collect()
}

#[test]
fn appends_agree_with_brute_force() {
    Isolation::ALL.into_iter().for_each(|isolation| agree(isolation, false));
}

#[test]
fn conditional_writes_agree_with_brute_force() {
    Isolation::ALL.into_iter().for_each(|isolation| agree(isolation, true));
}

#[test]
fn sessions_agree_with_brute_force() {
    for isolation in [Isolation::StrongSessionSerializable, Isolation::StrongSessionSnapshotIsolation] {
        [false, true].into_iter().for_each(|is_conditional| agree(isolation, is_conditional));
    }
}

fn agree(isolation: Isolation, is_conditional: bool) {
    agree_on(isolation, |seed| small_case(seed, is_conditional));
}

fn agree_on(isolation: Isolation, case: impl Fn(u64) -> Vec<Op> + Sync) {
    let verdict = |seed| {
        let mut ops = case(seed);
        if isolation.respects_sessions() {
            let rng = &mut ChaCha8Rng::seed_from_u64(seed);
            ops.iter_mut().for_each(|op| op.id.worker = rng.random_range(0..2));
        }
        let is_legal = brute_force::is_legal(isolation, &ops);
        match check(isolation, &ops) {
            CheckResult::Legal { .. } if is_legal => "legal",
            CheckResult::Illegal { kind, .. } if !is_legal => kind.name(),
            check_result => panic!(
                "seed {seed}, {isolation}: legal is {is_legal}, and the checker says {check_result:?}\n{}",
                show(&ops)
            ),
        }
    };
    let mut counts: BTreeMap<&str, u64> = BTreeMap::new();
    for verdict in (0..cases()).into_par_iter().map(verdict).collect::<Vec<_>>() {
        *counts.entry(verdict).or_default() += 1;
    }
    println!("{isolation}: {counts:?}");
    assert!(
        (cases() / 5..cases() * 9 / 10).contains(&counts["legal"]),
        "the cases are too lopsided to test much"
    );
}

fn small_case(seed: u64, is_conditional: bool) -> Vec<Op> {
    let rng = &mut ChaCha8Rng::seed_from_u64(seed);
    let recipe = Recipe {
        isolation: *Isolation::ALL.choose(rng).unwrap(),
        is_conditional,
        transactions: rng.random_range(2..=6),
        keys: rng.random_range(1..=4),
        max_steps: rng.random_range(2..=4),
        interval: 10,
        max_latency: rng.random_range(5..60),
        max_skew: rng.random_range(0..5),
        unknown: 0.15,
        failed: 0.05,
        error_rate: *[0.0, 0.3, 0.6, 0.9].choose(rng).unwrap(),
        has_final_read: rng.random(),
    };
    let mut ops = recipe.generate(rng);
    if rng.random_ratio(1, 3) {
        damage_a_read(&mut ops, rng);
    }
    ops.shuffle(rng);
    ops
}

/// Adds, removes or moves a value or a key in one result.
fn damage_a_read(ops: &mut [Op], rng: &mut impl Rng) {
    let steps = ops.iter().flat_map(|op| op.call_of::<Settings>().unwrap().steps());
    let values: Vec<Value> =
        steps.filter_map(Step::written).map(|(_, value)| value.clone()).chain([0.into()]).collect();
    let op = ops.choose_mut(rng).unwrap();
    let (Some(end), Some(mut reply)) = (op.end(), op.reply_of::<Settings>().cloned()) else { return };
    let list = match reply.results.choose_mut(rng).unwrap() {
        StepResult::Written => return,
        StepResult::List(list) => list,
        StepResult::Entries(entries) => {
            if entries.is_empty() || rng.random_ratio(1, 4) {
                entries.push((rng.random_range(0..4), vec![values.choose(rng).unwrap().clone(); 1]));
                entries.shuffle(rng);
                op.outcome = Outcome::Ok { end, reply: reply.into() };
                return;
            }
            &mut entries.choose_mut(rng).unwrap().1
        }
    };
    match rng.random_range(0..4) {
        0 => list.shuffle(rng),
        1 if !list.is_empty() => drop(list.remove(rng.random_range(0..list.len()))),
        2 => *list = vec![values.choose(rng).unwrap().clone()],
        _ => list.insert(rng.random_range(0..=list.len()), values.choose(rng).unwrap().clone()),
    }
    op.outcome = Outcome::Ok { end, reply: reply.into() };
}

/// Brute force can't reach these sizes, so the store's level is the expected verdict, and the verifier confirms it.
#[test]
fn large_groups_are_decided() {
    (0..cases() / 10).into_par_iter().for_each(|seed| {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let recipe = Recipe {
            isolation: *Isolation::ALL.choose(rng).unwrap(),
            is_conditional: rng.random(),
            keys: rng.random_range(2..100),
            max_latency: rng.random_range(1..30) * 1_000_000,
            error_rate: *[0.0, 0.01].choose(rng).unwrap(),
            has_final_read: rng.random(),
            ..Recipe::default()
        };
        match check(recipe.isolation, &recipe.generate(rng)) {
            CheckResult::Legal { .. } => {}
            CheckResult::Illegal { .. } if recipe.error_rate > 0.0 => {}
            check_result => panic!("seed {seed}, {recipe:?}: {check_result:?}"),
        }
    });
}
