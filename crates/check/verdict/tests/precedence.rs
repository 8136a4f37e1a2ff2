//! Which verdict follows from what, and that the counts stay exact.

use std::time::Duration;

use history::{Anomaly, Call, KeyHistory, Model, Op, OpId, Outcome, Reply, Skew, Time};
use serde_json::json;
use verdict::{KeyCounts, Reason, RunVerdict, Tally, UnknownKey, Verdict, Violation};

fn read(outcome: Outcome) -> Op {
    let id = OpId { worker: 0, seq: 0 };
    Op {
        id,
        call: Call::Read,
        start: Time(0),
        outcome,
        skew: Skew(0),
        host: None,
        node: None,
        revisions: None,
    }
}

fn saw(value: Option<i64>) -> Op {
    read(Outcome::Ok { end: Time(1), reply: Reply::Saw(value.map(Into::into)) })
}

fn unknown(key: &str) -> UnknownKey {
    UnknownKey { key: key.to_owned(), reason: "no time".to_owned() }
}

/// A tally with one key for each letter: passed, stale, lost, given up, skipped (`x`) or all failed.
fn tally(limit: usize, keys: &str) -> Tally {
    let mut tally = Tally::listing(limit);
    for (index, fate) in keys.char_indices() {
        let key = format!("{fate}{}-{}", 9 - index, keys.len());
        let ops = [match fate {
            's' | 'l' => saw(Some(1)),
            'f' => read(Outcome::Failed),
            _ => saw(None),
        }];
        let history = KeyHistory { model: Model::Register, drained: false, ops: &ops };
        tally.count(&ops);
        match fate {
            'p' => tally.pass(verifier::confirm_order(history, &[0]).unwrap()),
            'f' => tally.pass(verifier::confirm_order(history, &[]).unwrap()),
            'g' => tally.give_up(unknown(&key)),
            'x' => tally.skip(unknown(&key)),
            _ => {
                let proof = verifier::confirm_witness(history, &ops, Duration::MAX).unwrap();
                let kind = if fate == 's' { Anomaly::StaleRead } else { Anomaly::LostWrite };
                tally.violate(proof, Violation::new(key, kind, String::new(), vec![json!(1)]));
            }
        }
    }
    tally
}

#[test]
fn the_most_severe_reason_is_the_verdict_and_the_headline_names_them_all() {
    let (gap, fault) = (Reason::incomplete("a gap"), Reason::shortfall("a fault"));
    let cases = [
        ("pf", vec![], 0, "pass"),
        ("", vec![], 5, "invalid"),
        ("f", vec![], 5, "invalid"),
        ("pg", vec![], 3, "unknown"),
        ("px", vec![], 3, "unknown"),
        ("p", vec![Reason::unknown("a checker died")], 3, "unknown"),
        ("pg", vec![fault.clone(), fault.clone()], 5, "invalid, and some keys unknown"),
        ("ps", vec![fault.clone()], 1, "violation, and invalid"),
        ("p", vec![gap.clone()], 4, "incomplete"),
        ("s", vec![fault, gap], 4, "incomplete, and a violation before the gap, and invalid"),
    ];
    for (keys, reasons, exit, headline) in cases {
        let run_verdict = RunVerdict::reach(tally(10, keys), reasons);
        assert_eq!((run_verdict.verdict().exit_code(), run_verdict.headline()), (exit, headline), "{keys}");
        assert_eq!(run_verdict.reasons().is_empty(), exit == 0);
    }
}

#[test]
fn operations_with_no_key_judged_are_no_pass() {
    let mut tally = Tally::default();
    tally.count(&[saw(None)]);
    assert_eq!(RunVerdict::reach(tally, vec![]).verdict(), Verdict::Unknown);
}

#[test]
fn a_merged_tally_counts_everything_and_lists_up_to_its_limit() {
    let mut merged = tally(3, "ppssgxx");
    merged.merge(tally(3, "pppsssggxx"));
    merged.merge(tally(3, "l"));
    merged.witnesses_mut().for_each(|object| *object = json!(2));
    assert_eq!((merged.operations(), merged.violations().len()), (18, 3));

    let run_verdict = RunVerdict::reach(merged, vec![]);
    assert_eq!(run_verdict.keys(), KeyCounts { total: 18, passed: 5, violated: 6, unknown: 7 });
    assert_eq!(run_verdict.operations(), 18);
    let violated: Vec<_> =
        run_verdict.violations().iter().map(|violation| (&*violation.key, &violation.witness[0])).collect();
    assert_eq!(violated, [("l9-1", &json!(2)), ("s4-10", &json!(2)), ("s5-10", &json!(2))]);
    let unknown: Vec<_> = run_verdict.unknown_keys().iter().map(|unknown| &*unknown.key).collect();
    assert_eq!(unknown, ["g2-10", "g3-10", "g5-7", "x1-10", "x3-7", "x4-7"]);
    let whys: Vec<_> = run_verdict.reasons().iter().map(|reason| &*reason.why).collect();
    assert_eq!(
        whys,
        ["1 key lost an acknowledged write; 5 keys served a stale read", "7 keys could not be decided"]
    );
}

#[test]
fn one_success_in_any_part_is_enough_to_have_tested() {
    for (first, second) in [("f", "p"), ("p", "f"), ("p", "p")] {
        let mut merged = tally(1, first);
        merged.merge(tally(1, second));
        assert_eq!(RunVerdict::reach(merged, vec![]).verdict(), Verdict::Pass);
    }
}

#[test]
fn every_field_is_present_in_a_pass() {
    let mut run_verdict = RunVerdict::reach(tally(1, "p"), vec![]);
    run_verdict.note("no faults");
    assert_eq!(run_verdict.notes(), ["no faults"]);
    let keys = json!({"total": 1, "passed": 1, "violated": 0, "unknown": 0});
    let expected = json!({"verdict": "pass", "headline": "pass", "reasons": [], "operations": 1, "certified_operations": 1, "keys": keys,
        "violations": [], "violated_by_kind": {}, "unknown_keys": [], "notes": ["no faults"]});
    assert_eq!(json!(run_verdict), expected);
}

#[test]
fn a_key_stays_violated_if_only_the_first_of_its_anomalies_is_withdrawn() {
    let (mut tally, ops) = (tally(10, "l"), [saw(Some(1))]);
    let history = KeyHistory { model: Model::Register, drained: false, ops: &ops };
    let proof = verifier::confirm_witness(history, &ops, Duration::from_secs(60)).unwrap();
    tally.violate_again(proof, Violation { kind: Anomaly::CorruptValue, ..tally.violations()[0].clone() });
    tally.withdraw(Anomaly::LostWrite, &[], "the host may have lost it");
    let run = RunVerdict::reach(tally, Vec::new());
    assert_eq!(run.keys(), KeyCounts { total: 1, passed: 0, violated: 1, unknown: 0 });
    assert_eq!((run.headline(), run.violated_by_kind()), ("violation", &[(Anomaly::CorruptValue, 1)].into()));
}
