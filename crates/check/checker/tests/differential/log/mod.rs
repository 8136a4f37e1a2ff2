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
use history::{Anomaly, KeyHistory, Op};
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

fn check_and_verify(settings: history::log::Settings, ops: &[Op]) -> Result<Agreement, String> {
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
