//! Groups with blind writes, which are made from groups with appends by showing only the end of each list.

use checker::CheckResult;
use history::transaction::{Call, Isolation, Settings, Step, StepResult};
use history::{KeyHistory, Op, Outcome, Value};
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;
use synthetic::transaction::Recipe;

use crate::{TIME_LIMIT, agree_on, cases, check, show, small_case};

pub fn blind(mut ops: Vec<Op>) -> Vec<Op> {
    let keep_last = |list: &mut Vec<Value>| *list = Vec::from_iter(list.pop());
    for op in &mut ops {
        let write = |step: Step| {
            if let Step::Append { key, value } = step { Step::Write { key, value } } else { step }
        };
        op.call = Call::Txn {
            steps: op.call_of::<Settings>().unwrap().steps().iter().cloned().map(write).collect(),
        }
        .into();
        let (Some(end), Some(mut reply)) = (op.end(), op.reply_of::<Settings>().cloned()) else { continue };
        for result in &mut reply.results {
            match result {
                StepResult::Written => {}
                StepResult::List(list) => keep_last(list),
                StepResult::Entries(entries) => entries.iter_mut().for_each(|(_, list)| keep_last(list)),
            }
        }
        op.outcome = Outcome::Ok { end, reply: reply.into() };
    }
    ops
}

/// The verifier must also confirm no witness of a legal group, and no certificate of an illegal one.
pub fn agree_and_refuse_forgeries(isolation: Isolation, case: impl Fn(u64) -> Vec<Op> + Sync) {
    agree_on(isolation, &case);
    (0..cases() / 4).into_par_iter().for_each(|seed| {
        let (ops, rng) = (case(seed), &mut ChaCha8Rng::seed_from_u64(seed));
        let history = KeyHistory {
            model: Settings { isolation, ..Settings::default() }.into(),
            drained: false,
            ops: &ops,
        };
        let is_legal = matches!(check(isolation, &ops), CheckResult::Legal { .. });
        for _ in 0..16 {
            let mut forged = Vec::from_iter((0..ops.len() as u32).filter(|_| rng.random_ratio(7, 8)));
            let witness = Vec::from_iter(forged.iter().map(|&index| ops[index as usize].clone()));
            forged.shuffle(rng);
            assert!(
                is_legal || verifier::confirm_order(history, &forged).is_err(),
                "{isolation} {forged:?}\n{}",
                show(&ops)
            );
            assert!(
                !is_legal || verifier::confirm_witness(history, &witness, TIME_LIMIT).is_err(),
                "{isolation} {forged:?}\n{}",
                show(&ops)
            );
        }
    });
}

#[test]
fn blind_writes_agree_with_brute_force() {
    let sessions = [Isolation::StrongSessionSerializable, Isolation::StrongSessionSnapshotIsolation];
    for isolation in Isolation::ALL.into_iter().chain(sessions) {
        agree_and_refuse_forgeries(isolation, |seed| blind(small_case(seed, false)));
    }
}

#[test]
fn large_groups_with_blind_writes_are_decided() {
    (0..cases() / 50).into_par_iter().for_each(|seed| {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let recipe = Recipe {
            isolation: *Isolation::ALL.choose(rng).unwrap(),
            is_conditional: false,
            keys: rng.random_range(2..100),
            max_latency: rng.random_range(1..30) * 1_000_000,
            error_rate: *[0.0, 0.01].choose(rng).unwrap(),
            ..Recipe::default()
        };
        match check(recipe.isolation, &blind(recipe.generate(rng))) {
            CheckResult::Legal { .. } => {}
            CheckResult::Illegal { .. } if recipe.error_rate > 0.0 => {}
            check_result => panic!("seed {seed}, {recipe:?}: {check_result:?}"),
        }
    });
}
