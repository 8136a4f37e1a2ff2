//! A violated key is searched for anomalies of other kinds, and a long one for its first.

mod hidden;

use std::collections::BTreeSet;

use history::{GroupModel, lock, log, transaction, watch, weak_reads};
use synthetic::Flaw;
use verdict::RunVerdict;

use super::*;

/// The kinds that are reported for the key, which must have been searched to its end.
#[track_caller]
fn kinds(model: Model, ops: &[Op]) -> BTreeSet<&'static str> {
    let (kinds, is_searched) = search(model, ops);
    assert!(is_searched, "the search stopped after {kinds:?}");
    kinds
}

/// The kinds that are reported for the key, and whether it counts as searched to its end. Each witness must be minimal.
#[track_caller]
fn search(model: Model, ops: &[Op]) -> (BTreeSet<&'static str>, bool) {
    let mut ops = ops.to_vec();
    ops.sort_by_key(Op::earliest);
    let watermarks: Vec<i128> = ops.iter().step_by(50).map(|op| op.earliest().0).collect();
    let record = InMemory(ops);
    let run_verdict = RunVerdict::reach(record.check(model, &watermarks).tally, Vec::new());
    assert_eq!((run_verdict.keys().violated, run_verdict.violations().len()), (1, 1), "{run_verdict:?}");
    let (header, history) =
        (Header { model, hosts: None }, KeyHistory { model, drained: true, ops: &record.0 });
    for violation in run_verdict.all_violations() {
        let parse = |object| jsonl::parse_object(&header, object).unwrap().1;
        let witness: Vec<Op> = violation.witness.iter().map(parse).collect();
        verifier::confirm_witness(history, &witness, TIME_LIMIT).unwrap();
        assert_eq!(verifier::needless_operation(history, &witness, TIME_LIMIT), Ok(None), "{violation:?}");
    }
    assert_eq!(run_verdict.violated_by_kind().len(), run_verdict.all_violations().count());
    let kinds = run_verdict.violated_by_kind().keys().map(|kind| kind.name());
    (kinds.collect(), run_verdict.unsearched_keys() == 0)
}

#[test]
fn a_searched_key_counts_as_checked_but_for_its_wrong_replies() {
    for (length, checked) in [(2000, 1999), (8, 7)] {
        let mut ops = Recipe { seed: 1, ..Recipe::new(Model::Register, 2000) }.generate();
        ops.sort_by_key(Op::earliest);
        ops.truncate(length);
        let read = ops.iter_mut().rfind(|op| op.is_ok() && op.call == history::Call::Read).unwrap();
        read.outcome = history::Outcome::Ok {
            end: read.end().unwrap(),
            reply: history::Reply::Saw(Some("junk".into())),
        };
        let tally = InMemory(ops).check(Model::Register, &[]).tally;
        assert_eq!(RunVerdict::reach(tally, Vec::new()).checked_operations(), checked);
    }
}

/// The naive way to find both anomalies is to check a history that has only one, and then one that has only the other.
fn two_flaws_are_reported_as_each_is_alone(model: Model, length: usize, seeds: u64, flaws: &[Flaw]) {
    for seed in 0..seeds {
        let legal = Recipe { seed, failed: 0.02, found: 1.0, ..Recipe::new(model, length) }.generate();
        let with = |early: Option<Flaw>, late: Option<Flaw>| {
            let mut ops = legal.clone();
            late.into_iter().for_each(|flaw| flaw.plant(model, &mut ops));
            let rest = ops.split_off(length / 2);
            early.into_iter().for_each(|flaw| flaw.plant(model, &mut ops));
            kinds(model, &[ops, rest].concat())
        };
        for (&early, &late) in flaws.iter().zip(flaws.iter().cycle().skip(1 + seed as usize)) {
            let alone = [with(Some(early), None), with(None, Some(late))];
            assert!(
                alone.iter().all(|kinds| kinds.len() == 1),
                "seed {seed}, {early:?}, {late:?}: {alone:?}"
            );
            assert_eq!(
                with(Some(early), Some(late)),
                &alone[0] | &alone[1],
                "seed {seed}, {early:?}, {late:?}"
            );
        }
    }
}

#[test]
fn a_register_is_reported_for_each_of_two_flaws_however_long_it_is() {
    for (length, seeds) in [(300, 20), (3000, 8), (12_000, 4)] {
        let flaws = [Flaw::Stale, Flaw::Corrupt, Flaw::Future];
        two_flaws_are_reported_as_each_is_alone(Model::Register, length, seeds, &flaws);
    }
}

#[test]
fn lists_and_queues_are_reported_for_each_of_two_flaws() {
    two_flaws_are_reported_as_each_is_alone(
        Model::Append,
        200,
        12,
        &[Flaw::Stale, Flaw::Corrupt, Flaw::Duplicate],
    );
    two_flaws_are_reported_as_each_is_alone(
        Model::FifoQueue,
        400,
        12,
        &[Flaw::Reordered, Flaw::Corrupt, Flaw::Lost],
    );
}

#[test]
fn a_damaged_message_is_no_loss_and_hides_none() {
    let damaged = |lost: &[i64]| {
        let InMemory(mut ops) = deliveries(lost);
        Flaw::Corrupt.plant(Model::AtLeastOnceQueue, &mut ops);
        kinds(Model::AtLeastOnceQueue, &ops)
    };
    assert_eq!(damaged(&[]), ["corrupt-value"].into());
    assert_eq!(damaged(&[7]), ["corrupt-value", "lost-write"].into());
}

/// Each write has the value of its place, and `read` gives what is read after it.
fn writes_and_reads(length: i64, read: impl Fn(i64) -> Option<i64>) -> Vec<Op> {
    let step = |seq: i64| match seq % 4 {
        0 => (Call::Write(seq.into()), Some(Reply::Done)),
        _ => (Call::Read, Some(Reply::Saw(read(seq).map(Value::Int)))),
    };
    InMemory::in_turn((0..length).map(step)).0
}

#[test]
fn a_thousand_stale_reads_are_one_kind_and_hide_no_lost_write() {
    for length in [4400, 20_000] {
        let stale =
            |seq: i64| Some(seq / 4 * 4 - if seq % 4 == 2 && (4..4004).contains(&seq) { 4 } else { 0 });
        assert_eq!(kinds(Model::Register, &writes_and_reads(length, stale)), ["stale-read"].into());
        let then_lost = |seq: i64| if seq > length - 4 { Some(8) } else { stale(seq) };
        assert_eq!(
            kinds(Model::Register, &writes_and_reads(length, then_lost)),
            ["lost-write", "stale-read"].into()
        );
    }
}

#[test]
fn a_long_register_is_violated_by_a_pending_write_that_comes_back_much_later() {
    let mut ops = writes_and_reads(30_000, |seq| Some(if seq == 25_001 { 100 } else { seq / 4 * 4 }));
    ops[100].outcome = Outcome::Unknown;
    assert_eq!(kinds(Model::Register, &ops), ["stale-read"].into());
}

#[test]
fn a_long_register_is_violated_by_a_false_refusal() {
    let mut ops = writes_and_reads(30_000, |seq| Some(seq / 4 * 4));
    let refused = Call::Cas { expect: Some(25_000.into()), value: 25_003.into() };
    ops[25_003] = op(25_003, refused, 250_030, 250_031, Some(Reply::Refused(Found::Untold)));
    assert_eq!(kinds(Model::Register, &ops), ["false-refusal"].into());
}

/// Each return to `null` takes an unknown delete, and there is one return too many.
#[test]
fn a_long_register_is_violated_by_more_returns_to_null_than_deletes() {
    let mut ops = writes_and_reads(30_000, |seq| (seq % 5000 != 4003).then_some(seq / 4 * 4));
    for seq in [1, 5, 9, 13, 17] {
        ops[seq] = op(seq as i64, Call::Delete, 10 * seq as i64, 0, None);
    }
    assert_eq!(kinds(Model::Register, &ops).len(), 1);

    ops[21] = op(21, Call::Delete, 210, 0, None);
    InMemory(ops).assert_passes(Model::Register, &[]);
}

#[test]
fn a_long_register_is_violated_by_more_refusals_than_unknown_writes() {
    let mut ops = writes_and_reads(30_000, |seq| Some(seq / 4 * 4));
    for seq in [1, 5] {
        ops[seq as usize] = op(seq, Call::Write(seq.into()), 10 * seq, 0, None);
    }
    for seq in [5003, 15_003, 25_003] {
        InMemory(ops.clone()).assert_passes(Model::Register, &[]);
        let refused = Call::Cas { expect: Some((seq - 3).into()), value: seq.into() };
        ops[seq as usize] = op(seq, refused, 10 * seq, 10 * seq + 1, Some(Reply::Refused(Found::Untold)));
    }
    assert_eq!(kinds(Model::Register, &ops), ["false-refusal"].into());
}

/// A legal history with no unknown delete to spare, and the same with one delete fewer. The check of the whole key says
/// how many that is.
fn with_just_enough_deletes(seed: u64) -> [Vec<Op>; 2] {
    let model = Model::Register;
    let mix = Mix { read: 50, write: 30, cas: [0, 15][seed as usize % 2], delete: 3 };
    let found = [1.0, 0.0][seed as usize / 2 % 2];
    let mut ops = Recipe { seed, mix, found, ..Recipe::new(model, 12_000) }.generate();
    let start = ops[0].start;
    for delete in ops.iter_mut().filter(|op| op.call == Call::Delete).step_by(12) {
        (delete.start, delete.outcome) = (start, Outcome::Unknown);
    }
    ops.sort_by_key(Op::earliest);
    loop {
        let legal = ops.clone();
        ops.remove(ops.iter().position(|op| !op.is_ok()).unwrap());
        match KeyVerdict::on(KeyHistory { model, drained: true, ops: &ops }, &checker::Limits::default()) {
            KeyVerdict::Passed { .. } => {}
            KeyVerdict::Violated { .. } => return [legal, ops],
            KeyVerdict::Unknown { reason } => panic!("seed {seed}: {reason}"),
        }
    }
}

#[test]
fn a_long_register_that_lacks_one_unknown_delete_is_violated() {
    for seed in 0..6 {
        let [_, illegal] = with_just_enough_deletes(seed);
        search(Model::Register, &illegal);
    }
}

#[test]
fn a_long_register_with_no_unknown_delete_to_spare_passes() {
    for seed in 0..6 {
        let [legal, _] = with_just_enough_deletes(seed);
        InMemory(legal).assert_passes(Model::Register, &[]);
    }
}

fn group(model: Model, steps: &[[&str; 3]]) -> BTreeSet<&'static str> {
    kinds(model, &group_ops(model, steps))
}

/// One operation after another, each given as its `f`, its `args` and its `reply`.
fn group_ops(model: Model, steps: &[[&str; 3]]) -> Vec<Op> {
    let group: GroupModel = model.group().unwrap();
    let step = |[f, args, reply]: &[&str; 3]| {
        let call = group.parse_call(f, serde_json::from_str(args).unwrap()).unwrap();
        let reply = call.parse_reply(serde_json::from_str(reply).unwrap()).unwrap();
        (Call::Group(call.into()), Some(Reply::Group(reply.into())))
    };
    InMemory::in_turn(steps.iter().map(step)).0
}

#[test]
fn a_log_is_reported_for_each_rule_that_it_breaks() {
    let steps = [
        ["send", r#"{"messages": [[0, 1], [0, 2], [1, 3]]}"#, r#"{"sent": {"offsets": [0, 1, 0]}}"#],
        ["poll", r#"{"partition": 1, "from": 0}"#, r#"{"polled": {"messages": [[0, 99]]}}"#],
        ["poll", r#"{"partition": 0, "from": 0, "final": true}"#, r#"{"polled": {"messages": [[1, 2]]}}"#],
    ];
    assert_eq!(group(log::Settings::default().into(), &steps[..2]), ["corrupt-value"].into());
    assert_eq!(group(log::Settings::default().into(), &steps), ["corrupt-value", "lost-write"].into());
}

#[test]
fn the_other_group_models_are_reported_for_a_second_anomaly() {
    let lock = [
        ["acquire", "null", r#"{"granted": {"token": 2}}"#],
        ["release", r#"{"token": 2}"#, r#""done""#],
        ["acquire", "null", r#"{"granted": {"token": 1}}"#],
        ["read", "null", r#"{"resource": 9}"#],
    ];
    let weak_reads = [
        ["cas", r#"{"session": 0, "expect": null, "value": 1}"#, r#""written""#],
        ["cas", r#"{"session": 0, "expect": null, "value": 2}"#, r#""written""#],
        ["read", r#"{"session": 0}"#, r#"{"value": 9}"#],
    ];
    let watch = [
        ["update", r#"{"value": 1, "puts": [0], "deletes": []}"#, r#"{"revision": 5}"#],
        ["update", r#"{"value": 2, "puts": [0], "deletes": []}"#, r#"{"revision": 5}"#],
        ["read", r#"{"keys": [0, 1]}"#, r#"{"entries": [[0, 9]]}"#],
    ];
    let twice = r#"{"results": [{"list": [1, 1]}]}"#;
    let transaction = [
        ["txn", r#"{"steps": [{"append": {"key": 0, "value": 1}}]}"#, r#"{"results": ["written"]}"#],
        ["txn", r#"{"steps": [{"read": {"key": 0}}]}"#, twice],
        ["txn", r#"{"steps": [{"read": {"key": 0}}]}"#, r#"{"results": [{"list": [9]}]}"#],
    ];
    let registers = weak_reads::Settings { data: weak_reads::Data::Register, ..Default::default() };
    for (model, steps, first) in [
        (lock::Settings::default().into(), &lock[..], "token-order"),
        (registers.into(), &weak_reads, "lost-update"),
        (watch::Settings::default().into(), &watch, "revision-conflict"),
        (transaction::Settings::default().into(), &transaction, "duplicate"),
    ] {
        assert_eq!(group(model, &steps[..steps.len() - 1]), [first].into());
        assert_eq!(group(model, steps), [first, "corrupt-value"].into());
    }
}
