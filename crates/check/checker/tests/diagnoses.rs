//! Each kind of violation in its plainest form: what it is called, which operations show it, and what the
//! reader is told.

use checker::{CheckResult, Limits, ToleratedAnomalies, check, diagnose_unfinished, tolerated_anomalies};
use history::{Anomaly, Call, Found, KeyHistory, Model, NodeId, Op, OpId, Outcome, Reply, Skew, Time, Value};

type Exchange = (Call, Option<Reply>);

fn write(value: i64) -> Exchange {
    (Call::Write(value.into()), Some(Reply::Done))
}

fn read(value: impl Into<Option<i64>>) -> Exchange {
    (Call::Read, Some(Reply::Saw(value.into().map(Value::Int))))
}

fn cas(expect: i64, value: i64, reply: Reply) -> Exchange {
    (Call::Cas { expect: Some(expect.into()), value: value.into() }, Some(reply))
}

fn append(value: i64) -> Exchange {
    (Call::Append(value.into()), Some(Reply::Done))
}

fn list(values: &[i64]) -> Exchange {
    (Call::Read, Some(Reply::List(values.iter().copied().map(Value::Int).collect())))
}

fn enqueue(value: i64) -> Exchange {
    (Call::Enqueue(value.into()), Some(Reply::Done))
}

fn dequeue(value: impl Into<Option<i64>>) -> Exchange {
    (Call::Dequeue, read(value).1)
}

fn unknown((call, _): Exchange) -> Exchange {
    (call, None)
}

/// One after another, 10 ns apart.
fn in_turn(exchanges: impl IntoIterator<Item = Exchange>) -> Vec<Op> {
    let op = |(seq, (call, reply)): (u64, Exchange)| {
        let at = Time(10 * seq as i64);
        let outcome = reply.map_or(Outcome::Unknown, |reply| Outcome::Ok { end: at, reply });
        Op {
            id: OpId { worker: 0, seq },
            call,
            start: at,
            outcome,
            skew: Skew(0),
            host: None,
            node: None,
            revisions: None,
        }
    };
    (0..).zip(exchanges).map(op).collect()
}

fn find(model: Model, ops: &[Op]) -> CheckResult {
    check(KeyHistory { model, drained: true, ops }, &Limits::default())
}

#[track_caller]
fn expect(model: Model, ops: &[Op], expected: Anomaly, shown: &[u64], words: &str) -> Vec<Op> {
    let CheckResult::Illegal { kind, explanation, witness } = find(model, ops) else {
        panic!("no violation")
    };
    assert_eq!((kind, &witness.iter().map(|op| op.id.seq).collect::<Vec<_>>()[..]), (expected, shown));
    assert!(explanation.contains(words), "{explanation}");
    witness
}

#[test]
fn a_stale_read_takes_three_operations() {
    let ops = in_turn([write(1), read(1), write(2), write(3), read(1), read(3)]);
    let words = "The read (worker 0 #4) saw 1, although the write of 2 (worker 0 #2) had replaced it, and was \
                 acknowledged before this began.";
    expect(Model::Register, &ops, Anomaly::StaleRead, &[0, 2, 4], words);
}

#[test]
fn a_write_is_lost_if_the_register_stays_back() {
    expect(Model::Register, &in_turn([write(1), read(None)]), Anomaly::LostWrite, &[0, 1], "never came back");
    let mut ops = in_turn([write(1), write(2), read(1), read(1)]);
    expect(Model::Register, &ops, Anomaly::LostWrite, &[0, 1, 2], "never came back");

    // But not if all that say so asked one node, which may only be behind.
    ops.iter_mut().zip([0, 0, 1, 1]).for_each(|(op, node)| op.node = Some(NodeId(node)));
    expect(Model::Register, &ops, Anomaly::StaleRead, &[0, 1, 2], "had replaced it");
}

#[test]
fn a_value_that_is_read_before_it_is_written_again_was_not_lost() {
    let ops = in_turn([write(1), write(2), read(1), read(2), read(1), write(2), read(2)]);
    let CheckResult::Illegal { kind, explanation, .. } = find(Model::Register, &ops) else { panic!() };
    assert_eq!((kind, explanation.contains("came back")), (Anomaly::StaleRead, false), "{explanation}");

    let ops = in_turn([write(1), write(2), read(1), read(1), write(2), read(2)]);
    expect(
        Model::Register,
        &ops,
        Anomaly::LostWrite,
        &[0, 1, 2],
        "came back only after it was written again",
    );
}

/// Every replica ends with the value that was acknowledged last, so the read of 1 may be the stale one.
#[test]
fn no_write_is_called_lost_unless_it_was_acknowledged_and_came_after_the_value_that_stayed() {
    let kind = |model, ops: &[Op]| match find(model, ops) {
        CheckResult::Illegal { kind, .. } => kind,
        other => panic!("{other:?}"),
    };
    let mut ops = in_turn([unknown(write(1)), write(2), read(2), read(1), read(2), read(2)]);
    assert_eq!(kind(Model::Register, &ops), Anomaly::StaleRead);
    ops.remove(2);
    ops[0].outcome = Outcome::Ok { end: Time(15), reply: Reply::Done };
    assert_eq!(kind(Model::Register, &ops), Anomaly::StaleRead);

    let mut ops = in_turn([write(1), (Call::Delete, Some(Reply::Done)), read(1), read(None), read(None)]);
    ops[0].outcome = Outcome::Ok { end: Time(15), reply: Reply::Done };
    assert_eq!(kind(Model::Register, &ops), Anomaly::StaleRead);
    assert_eq!(kind(Model::Register, &in_turn([unknown(write(1)), read(1), read(None)])), Anomaly::StaleRead);
    assert_eq!(
        kind(Model::Append, &in_turn([unknown(append(1)), list(&[1]), list(&[])])),
        Anomaly::StaleRead
    );

    // A read shows that the unknown write came first.
    let ops = in_turn([unknown(write(1)), read(1), write(2), read(1), read(1)]);
    assert_eq!(checker::reconsider(&ops[..4], &ops[4..], true).0, Anomaly::LostWrite);
}

#[test]
fn replicas_that_lag_together_have_not_lost_a_write() {
    let at = |nodes: [u16; 5]| {
        let mut ops = in_turn([write(1), write(2), read(1), read(1), write(3)]);
        ops.iter_mut().zip(nodes).for_each(|(op, node)| op.node = Some(NodeId(node)));
        ops
    };
    expect(Model::Register, &at([0, 0, 1, 2, 0]), Anomaly::StaleRead, &[0, 1, 2], "had replaced it");
    // The node that acknowledged the write no longer has it.
    expect(Model::Register, &at([0, 0, 1, 0, 0]), Anomaly::LostWrite, &[0, 1, 2], "never came back");
    // Nothing overwrote the write, and still no node ever returned it.
    expect(Model::Register, &at([0, 0, 1, 2, 0])[..4], Anomaly::LostWrite, &[0, 1, 2], "never came back");
}

#[test]
fn a_null_after_a_later_delete_does_not_show_a_loss() {
    let with = |between: Exchange| {
        let mut ops = in_turn([write(1), read(None), between, read(None), write(2)]);
        ops.iter_mut().zip([0, 1, 0, 0, 0]).for_each(|(op, node)| op.node = Some(NodeId(node)));
        ops
    };
    let delete = (Call::Delete, Some(Reply::Done));
    expect(Model::Register, &with(delete), Anomaly::StaleRead, &[0, 1], "had replaced it");
    expect(Model::Register, &with(read(None)), Anomaly::LostWrite, &[0, 1], "never came back");
}

#[test]
fn skew_excuses_exactly_what_it_covers() {
    let mut ops = in_turn([write(1), read(None)]);
    (ops[0].skew, ops[1].skew) = (Skew(4), Skew(6));
    assert_eq!(find(Model::Register, &ops), CheckResult::Legal { order: vec![1, 0] });
    ops[1].skew = Skew(5);
    expect(Model::Register, &ops, Anomaly::LostWrite, &[0, 1], "saw null");
}

#[test]
fn the_ends_of_time_keep_their_order() {
    let mut ops = in_turn([write(1), read(None)]);
    ops[0].start = Time(i64::MIN);
    ops[0].outcome = Outcome::Ok { end: Time(i64::MIN), reply: Reply::Done };
    ops[1].start = Time(i64::MAX);
    ops[1].outcome = Outcome::Ok { end: Time(i64::MAX), reply: Reply::Saw(None) };
    ops[0].skew = Skew(u64::MAX - 1);
    expect(Model::Register, &ops, Anomaly::LostWrite, &[0, 1], "saw null");
    ops[1].skew = Skew(1);
    assert_eq!(find(Model::Register, &ops), CheckResult::Legal { order: vec![1, 0] });
}

#[test]
fn a_chain_of_swaps_stays_out_of_the_witness() {
    let swaps = (0..1000).map(|value| cas(value, value + 1, Reply::Swapped));
    let ops = in_turn([write(0)].into_iter().chain(swaps).chain([read(500)]));
    let witness = expect(Model::Register, &ops, Anomaly::StaleRead, &[500, 501, 1001], "the write of 501");
    assert_eq!(witness[0].call, Call::Write(500.into()));
}

#[test]
fn values_from_nowhere() {
    expect(
        Model::Register,
        &in_turn([write(1), read(7)]),
        Anomaly::CorruptValue,
        &[1],
        "no client ever sent",
    );
    expect(Model::Register, &in_turn([read(1), write(1)]), Anomaly::FutureRead, &[0, 1], "finished before");
    let mut ops = in_turn([write(1), read(1)]);
    ops[0].outcome = Outcome::Failed;
    expect(Model::Register, &ops, Anomaly::AbortedRead, &[1], "the write of 1 (worker 0 #0) took no effect");
}

#[test]
fn swaps_that_should_not_have_and_should_have() {
    let ops = in_turn([write(1), write(2), cas(1, 3, Reply::Swapped)]);
    expect(Model::Register, &ops, Anomaly::LostUpdate, &[0, 1, 2], "succeeded, so it saw 1");
    let ops = in_turn([write(1), cas(1, 2, Reply::Refused(Found::Untold))]);
    expect(Model::Register, &ops, Anomaly::FalseRefusal, &[0, 1], "the key held 1");
}

#[test]
fn a_write_that_nobody_saw_excuses_one_refusal() {
    let refused = |value| cas(value, 0, Reply::Refused(Found::Untold));
    let mut ops = in_turn([unknown(write(9)), write(1), refused(1), write(2), refused(2)]);
    expect(Model::Register, &ops, Anomaly::FalseRefusal, &[1, 2, 3, 4], "was refused");
    ops.pop();
    assert_eq!(find(Model::Register, &ops), CheckResult::Legal { order: vec![1, 0, 2, 3] });
}

/// The only legal order is the delete, the pending swap, and then both refusals.
#[test]
fn a_write_may_have_to_go_early_to_be_swapped_away() {
    let from_null =
        |value: i64| (Call::Cas { expect: None, value: value.into() }, Some(Reply::Refused(Found::Untold)));
    let mut ops =
        in_turn([unknown(from_null(1)), (Call::Delete, Some(Reply::Done)), from_null(2), from_null(3)]);
    ops[1].outcome = Outcome::Ok { end: Time(25), reply: Reply::Done };
    assert_eq!(find(Model::Register, &ops), CheckResult::Legal { order: vec![1, 0, 2, 3] });
}

#[test]
fn lists() {
    let after_two =
        |reads: &[&[i64]]| in_turn([append(1), append(2)].into_iter().chain(reads.iter().map(|it| list(it))));
    expect(Model::Append, &after_two(&[&[1]]), Anomaly::LostWrite, &[0, 1, 2], "without 2");
    expect(Model::Append, &after_two(&[&[1], &[1, 2]]), Anomaly::StaleRead, &[0, 1, 2], "without 2");
    expect(Model::Append, &after_two(&[&[2, 1]]), Anomaly::Reordered, &[0, 1, 2], "ahead of the append of 1");
    expect(Model::Append, &after_two(&[&[1, 2, 1]]), Anomaly::Duplicate, &[0, 1, 2], "holds 1 twice");
}

#[test]
fn fifo_queues() {
    let after_two = |rest: &[Exchange]| in_turn([enqueue(1), enqueue(2)].into_iter().chain(rest.to_vec()));
    let queue = Model::FifoQueue;
    expect(queue, &after_two(&[dequeue(2)]), Anomaly::LostWrite, &[0, 1, 2], "never delivered");
    expect(
        queue,
        &after_two(&[dequeue(2), dequeue(1)]),
        Anomaly::Reordered,
        &[0, 1, 2],
        "still in the queue",
    );
    expect(queue, &after_two(&[dequeue(1), dequeue(1)]), Anomaly::Duplicate, &[0, 2, 3], "both delivered 1");
    expect(
        queue,
        &after_two(&[dequeue(1), dequeue(None), dequeue(2)]),
        Anomaly::FalseEmpty,
        &[1, 3],
        "empty",
    );
    assert_eq!(
        find(queue, &after_two(&[unknown(dequeue(None)), dequeue(2)])),
        CheckResult::Legal { order: vec![0, 1, 2, 3] }
    );
}

#[test]
fn nothing_is_called_lost_while_it_may_come_back() {
    let cases = [
        (Model::Register, in_turn([write(1), read(None)]), Anomaly::StaleRead),
        (Model::Append, in_turn([append(1), list(&[])]), Anomaly::StaleRead),
        (Model::FifoQueue, in_turn([enqueue(1), dequeue(None)]), Anomaly::FalseEmpty),
        (Model::FifoQueue, in_turn([enqueue(1), enqueue(2), dequeue(2)]), Anomaly::Reordered),
    ];
    for (model, ops, expected) in cases {
        let CheckResult::Illegal { kind: Anomaly::LostWrite, witness, .. } = find(model, &ops) else {
            panic!("{ops:?} is a loss if it is the whole history")
        };
        let (kind, explanation) = diagnose_unfinished(model, &witness).unwrap();
        assert_eq!((kind, explanation.ends_with("has not been seen.")), (expected, true), "{explanation}");
    }
}

#[test]
fn at_least_once_queues() {
    let mut ops =
        in_turn([enqueue(1), enqueue(2), dequeue(None), dequeue(2), dequeue(2), dequeue(2), dequeue(1)]);
    assert_eq!(find(Model::AtLeastOnceQueue, &ops), CheckResult::Legal { order: Vec::new() });
    assert_eq!(
        tolerated_anomalies(&ops),
        ToleratedAnomalies { duplicates: 2, reorderings: 1, early_nulls: 1 }
    );
    ops[6].outcome = Outcome::Unknown;
    expect(Model::AtLeastOnceQueue, &ops, Anomaly::LostWrite, &[0], "never delivered");
}

#[test]
fn an_append_is_lost_if_it_is_missing_after_the_last_read_that_saw_it() {
    for (later_reads, expected) in [(0, Anomaly::StaleRead), (2, Anomaly::LostWrite)] {
        let mut ops = in_turn([append(1), list(&[1]), list(&[]), list(&[]), list(&[])]);
        ops[1].outcome = Outcome::Ok { end: Time(25), reply: list(&[1]).1.unwrap() };
        ops.truncate(3 + later_reads);
        let CheckResult::Illegal { kind, .. } = find(Model::Append, &ops) else { panic!("it is legal") };
        assert_eq!(kind, expected, "{later_reads} later reads");
    }
}
