//! No result of the checker counts unless it is verified, and a gap makes every key that it could affect unknown.

use std::time::Duration;

use analysis::KeyVerdict;
use analysis::batch::{BatchContext, KeyBatch, Limits};
use checker::CheckResult;
use history::{Anomaly, Call, Header, KeyHistory, Model, Moment, Op, OpId, Outcome, Reply, Skew, Time};
use verdict::KeyCounts;

/// Writes 1 and then 2, and then reads `seen`, ending at 5.
fn reading(seen: i64) -> Vec<Op> {
    let steps = [
        (Call::Write(1.into()), Reply::Done),
        (Call::Write(2.into()), Reply::Done),
        (Call::Read, Reply::Saw(Some(seen.into()))),
    ];
    let op = |((call, reply), seq): (_, i64)| Op {
        id: OpId { worker: 0, seq: seq as u64 },
        call,
        start: Time(2 * seq),
        outcome: Outcome::Ok { end: Time(2 * seq + 1), reply },
        skew: Skew(0),
        host: None,
        node: None,
        revisions: None,
    };
    steps.into_iter().zip(0..).map(op).collect()
}

fn assert_unknown(ops: &[Op], check: impl FnOnce() -> CheckResult, why: &str) {
    let key_verdict =
        KeyVerdict::verify(KeyHistory { model: Model::Register, drained: false, ops }, Duration::MAX, check);
    assert!(
        matches!(&key_verdict, KeyVerdict::Unknown { reason } if reason.contains(why)),
        "{key_verdict:?}"
    );
}

#[test]
fn a_checker_that_is_wrong_or_panics_makes_the_key_unknown() {
    assert_unknown(&reading(1), || CheckResult::Legal { order: vec![0, 2, 1] }, "the verifier rejects");
    let witness = reading(2);
    let accusation = CheckResult::Illegal { kind: Anomaly::StaleRead, explanation: String::new(), witness };
    assert_unknown(&reading(2), || accusation, "the witness is legal");
    assert_unknown(&reading(2), || panic!("out of bounds"), "panic");
}

/// Of 3,000 keys, every tenth serves a stale read.
fn check(limits: Limits, gap: Option<Moment>) -> (KeyCounts, usize) {
    let mut key_batch = KeyBatch::new(limits);
    for step in 0..3 {
        for key in 0..3000 {
            key_batch.add(&key.to_string(), &reading(if key % 10 == 0 { 1 } else { 2 })[step]).unwrap();
        }
    }
    let header = Header { model: Model::Register, hosts: None };
    let tally = key_batch
        .check(BatchContext {
            header: &header,
            drained: false,
            ambiguous_keys: &Default::default(),
            last_drains: &Default::default(),
            gap,
            evidence: None,
            progress: &drop,
        })
        .unwrap()
        .tally;
    assert_eq!(tally.operations(), 9000);
    (tally.keys(), tally.violations().len())
}

#[test]
fn the_answer_does_not_depend_on_memory_and_the_list_stops_at_its_limit() {
    let keys = KeyCounts { total: 3000, passed: 2700, violated: 300, unknown: 0 };
    assert_eq!(check(Limits::default(), None), (keys, 300));
    assert_eq!(check(Limits { memory: 0, violations: 7, ..Limits::default() }, None), (keys, 7));
}

#[test]
fn after_a_gap_nothing_passes_and_only_an_earlier_witness_stands() {
    let keys = |violated| KeyCounts { total: 3000, passed: 0, violated, unknown: 3000 - violated };
    assert_eq!(check(Limits::default(), Some(Moment::BEGINNING)).0, keys(0));
    assert_eq!(check(Limits::default(), Some(Moment(5))).0, keys(0));
    assert_eq!(check(Limits::default(), Some(Moment(6))).0, keys(300));
}

/// The kind, the explanation and the sequence numbers of what is reported, if the checker's witness is the whole history.
fn reported(model: Model, kind: Anomaly, ops: &[Op]) -> (Anomaly, String, Vec<u64>) {
    let claim =
        || CheckResult::Illegal { kind, explanation: "every operation".into(), witness: ops.to_vec() };
    match KeyVerdict::verify(KeyHistory { model, drained: true, ops }, Duration::MAX, claim) {
        KeyVerdict::Violated { kind, explanation, witness, .. } => {
            (kind, explanation, witness.iter().map(|op| op.id.seq).collect())
        }
        other => panic!("{other:?}"),
    }
}

fn in_turn(steps: impl IntoIterator<Item = (Call, Reply)>) -> Vec<Op> {
    let op = |((call, reply), seq): (_, i64)| Op {
        id: OpId { worker: 0, seq: seq as u64 },
        call,
        start: Time(2 * seq),
        outcome: Outcome::Ok { end: Time(2 * seq + 1), reply },
        ..reading(0).remove(0)
    };
    steps.into_iter().zip(0..).map(op).collect()
}

#[test]
fn a_witness_with_operations_to_spare_is_cut_down_and_explained_again() {
    let (kind, explanation, witness) = reported(Model::Register, Anomaly::StaleRead, &reading(9));
    assert_eq!((kind, witness), (Anomaly::CorruptValue, vec![2]), "{explanation}");
}

/// The read is within the bounds that the adds allow, and only a search shows that it is illegal by itself.
#[test]
fn a_counter_of_over_16_operations_has_a_minimal_witness() {
    use history::counter::{Call, Reply, Settings};
    let adds = (0..40).map(|_| (Call::Add { amount: 2 }.into(), Reply::Done.into()));
    let ops = in_turn(adds.chain([(Call::Read.into(), Reply::Count(7).into())]));
    let model = Settings::default().into();
    let (_, explanation, witness) = reported(model, Anomaly::LostWrite, &ops);
    assert_eq!(witness, [40], "{explanation}");
    assert!(explanation.contains("worker 0 #40"), "{explanation}");

    // These four adds put the read out of range, so the bounds alone need them all.
    let history = KeyHistory { model, drained: true, ops: &ops };
    let needless = verifier::needless_operation(history, &ops[36..], Duration::MAX);
    assert_eq!(needless, Ok(Some(ops[36].id)));
}
