//! The log's checker and verifier against a search for a log that explains the history.
//!
//! The two agree exactly, except where the only fault is part of a transaction whose outcome is unknown. The search
//! finds a violation whenever no offset is left for the other part, and rule 10 only when polls have covered them
//! all.

mod brute_force;
mod cases;
mod examples;

use std::collections::BTreeMap;

use checker::{CheckResult, Limits};
use history::log::Settings;
use history::{Anomaly, ClockJump, ClockJumps, KeyHistory, Op, Time};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;

use self::brute_force::{Unknown, is_legal};
use crate::TIME_LIMIT;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Agreement {
    Legal,
    Illegal(Anomaly),
    /// Only the search finds that an unknown transaction was not atomic.
    BeyondRule10,
}

#[test]
fn logs() {
    let check_and_verify = |seed| {
        let (settings, ops) = cases::case(seed);
        check_and_verify(settings, &ops)
            .unwrap_or_else(|why| panic!("seed {seed}: {why}\nwith {settings:?} in\n{}", show(&ops)))
    };
    let mut seen: BTreeMap<Agreement, u64> = BTreeMap::new();
    let agreements: Vec<Agreement> = crate::seeds().into_par_iter().map(check_and_verify).collect();
    agreements.iter().for_each(|&agreement| *seen.entry(agreement).or_default() += 1);
    println!("logs: {} cases, {seen:?}", agreements.len());
    assert!(seen[&Agreement::Legal] > agreements.len() as u64 / 5, "too few cases are legal");
    assert_eq!(
        seen.keys().filter(|it| matches!(it, Agreement::Illegal(_))).count(),
        11,
        "an anomaly is untested"
    );
}

/// A pass must hold by the whole retention, and a violation by none of it.
#[test]
fn logs_whose_retention_is_spanned_by_jumps() {
    let has_retention = |(settings, _): &(Settings, _)| settings.retention.is_some_and(|it| !it.is_zero());
    let mut undecided = 0;
    for (whole, ops) in crate::seeds().map(cases::case).filter(has_retention) {
        let none = Settings { retention: Some(std::time::Duration::from_nanos(1)), ..whole };
        let model = Settings { jumps_span_retention: true, ..whole }.into();
        let history = KeyHistory { model, drained: true, ops: &ops };
        let is_certified = verifier::confirm_order(history, &[]).is_ok();
        let agrees = match checker::check(history, &Limits::default()) {
            CheckResult::Legal { .. } => is_certified && is_legal(whole, &ops, Unknown::Divisible),
            CheckResult::Illegal { witness, .. } => {
                verifier::confirm_witness(history, &witness, TIME_LIMIT).is_ok()
                    && !is_legal(none, &ops, Unknown::Atomic)
            }
            CheckResult::Undecided { .. } => {
                undecided += 1;
                let is_confirmed = verifier::confirm_witness(history, &ops, TIME_LIMIT).is_ok();
                !is_certified && !is_confirmed && is_legal(none, &ops, Unknown::Divisible)
            }
        };
        assert!(agrees, "{whole:?}\n{}", show(&ops));
    }
    assert!(undecided > 0);
}

#[test]
fn logs_whose_clocks_jumped_at_known_times() {
    let mut random = ChaCha8Rng::seed_from_u64(0);
    let mut jump = || {
        let from = random.random_range(-20..120);
        let until = Time(from + random.random_range(0..30));
        ClockJump { from: Time(from), until, by: random.random_range(-150..150) }
    };
    let lists: Vec<_> =
        (0..200).map(|list| ClockJumps::new((0..=list % 3).map(|_| jump()).collect())).collect();
    let (mut excused, mut not_excused) = (0, 0);
    for ((settings, ops), &clock_jumps) in crate::seeds().map(cases::case).zip(lists.iter().cycle()) {
        let steady = Settings { retention: Some(std::time::Duration::from_nanos(150)), ..settings };
        let [with_jumps, without, unretained] = [
            Settings { clock_jumps, ..steady },
            steady,
            Settings { jumps_span_retention: true, ..steady }.for_witnesses(),
        ]
        .map(|settings| {
            check_and_verify(settings, &ops)
                .unwrap_or_else(|why| panic!("{why}\nwith {settings:?} in\n{}", show(&ops)))
        })
        .map(|agreement| agreement == Agreement::Legal);
        excused += u32::from(with_jumps && !without);
        not_excused += u32::from(!with_jumps && unretained);
    }
    assert!(excused > 0 && not_excused > 0, "{excused} excused, {not_excused} not");
}

#[test]
fn each_broken_rule_of_a_log_has_a_minimal_witness() {
    for (settings, ops) in crate::seeds().map(cases::case) {
        let history = KeyHistory { model: settings.into(), drained: true, ops: &ops };
        let violations = checker::each_broken_rule(settings, &ops);
        assert_eq!(violations.is_empty(), verifier::confirm_order(history, &[]).is_ok(), "{}", show(&ops));
        let is_corrupt = violations
            .iter()
            .any(|it| matches!(it, CheckResult::Illegal { kind: Anomaly::CorruptValue, .. }));
        for violation in violations {
            let witness = match violation {
                CheckResult::Illegal { witness, .. } => witness,
                // What a corrupt fetch skipped has no minimal witness.
                CheckResult::Undecided { .. } if is_corrupt => continue,
                _ => panic!("{violation:?}"),
            };
            let confirmed = verifier::confirm_witness(history, &witness, TIME_LIMIT);
            let needless =
                confirmed.and_then(|_| verifier::needless_operation(history, &witness, TIME_LIMIT));
            assert_eq!(needless, Ok(None), "{}\nin\n{}", show(&witness), show(&ops));
        }
    }
}

fn check_and_verify(settings: Settings, ops: &[Op]) -> Result<Agreement, String> {
    let history = KeyHistory { model: settings.into(), drained: true, ops };
    let confirm = |witness: &[Op]| verifier::confirm_witness(history, witness, TIME_LIMIT);
    match checker::check(history, &Limits::default()) {
        CheckResult::Legal { order } if is_legal(settings, ops, Unknown::Divisible) => {
            verifier::confirm_order(history, &order).map_err(|why| format!("certificate refused: {why}"))?;
            if (0..ops.len()).any(|first| confirm(&ops[first..]).is_ok() || confirm(&ops[..=first]).is_ok()) {
                return Err("the verifier accepted a forged witness".into());
            }
            Ok(if is_legal(settings, ops, Unknown::Atomic) {
                Agreement::Legal
            } else {
                Agreement::BeyondRule10
            })
        }
        CheckResult::Illegal { kind, witness, .. } if !is_legal(settings, ops, Unknown::Atomic) => {
            confirm(&witness).map_err(|why| format!("witness refused: {why}\n{}", show(&witness)))?;
            if verifier::confirm_order(history, &[]).is_ok() {
                return Err("the verifier accepted a forged certificate".into());
            }
            let without = |spare: usize| [&witness[..spare], &witness[spare + 1..]].concat();
            match (0..witness.len()).find(|&spare| confirm(&without(spare)).is_ok()) {
                Some(spare) => {
                    Err(format!("the witness does not need {}\n{}", witness[spare].id, show(&witness)))
                }
                None => Ok(Agreement::Illegal(kind)),
            }
        }
        check_result => Err(format!("brute force disagrees with {check_result:?}")),
    }
}

fn show(ops: &[Op]) -> String {
    ops.iter()
        .map(|op| format!("{} {:?} {:?} {:?} {:?}\n", op.id, op.call, op.start, op.skew, op.outcome))
        .collect()
}
