//! Histories that the checker, the verifier and the brute force once all judged wrongly.

use std::time::Duration;

use history::log::{Call, Commit, Offset, Partition, Poll, Reply, Send, Settings, Transaction};
use history::{Anomaly, Op, OpId, Outcome, Skew, Time};

use super::{Agreement, check_and_verify};

/// A call, and its reply unless the outcome is unknown.
type Step = (Call, Option<Reply>);

fn send(partition: Partition, value: i64, offset: Offset) -> Step {
    let send = Send { messages: vec![(partition, value.into())], transaction: None };
    (Call::Send(send), Some(Reply::Sent { offsets: vec![offset] }))
}

/// Sends 1 and 2 to these partitions.
fn unknown_send(partitions: [Partition; 2], transaction: Option<Transaction>) -> Step {
    let messages = vec![(partitions[0], 1.into()), (partitions[1], 2.into())];
    (Call::Send(Send { messages, transaction }), None)
}

fn poll(partition: Partition, messages: &[(Offset, i64)]) -> Step {
    let messages = messages.iter().map(|&(offset, value)| (offset, value.into())).collect();
    (Call::Poll(Poll { partition, from: 0, replica: None, is_final: true }), Some(Reply::Polled { messages }))
}

/// Each step follows the last by 10 ns.
fn judge(retention: Option<u64>, idempotent: bool, steps: &[Step]) -> Agreement {
    let op = |(seq, (call, reply)): (u64, &Step)| {
        let start = Time(10 * seq as i64);
        let ok = |reply: Reply| Outcome::Ok { end: Time(start.0 + 1), reply: reply.into() };
        let (id, outcome) = (OpId { worker: 0, seq }, reply.clone().map_or(Outcome::Unknown, ok));
        Op {
            id,
            call: call.clone().into(),
            start,
            outcome,
            skew: Skew(0),
            host: None,
            node: None,
            revisions: None,
        }
    };
    let settings =
        Settings { retention: retention.map(Duration::from_nanos), idempotent, ..Settings::default() };
    check_and_verify(settings, &(0..).zip(steps).map(op).collect::<Vec<_>>()).unwrap()
}

#[test]
fn the_rest_of_a_transaction_may_be_neither_late_nor_expired_early() {
    let with = |last: &[(Offset, i64)]| {
        [unknown_send([0, 1], Some(Transaction::default())), poll(0, &[(0, 1)]), send(1, 9, 1), poll(1, last)]
    };
    let fractured = Agreement::Illegal(Anomaly::FracturedTransaction);
    assert_eq!(judge(None, true, &with(&[(0, 2), (1, 9)])), Agreement::Legal);
    assert_eq!(judge(None, true, &with(&[(1, 9), (2, 2)])), fractured);
    assert_eq!(judge(Some(1000), true, &with(&[(1, 9)])), fractured);
    assert_eq!(judge(Some(20), true, &with(&[(1, 9)])), Agreement::Legal);
}

#[test]
fn a_message_may_expire_during_a_poll() {
    let steps = [send(0, 1, 0), send(0, 2, 1), send(0, 3, 2), poll(0, &[(0, 1), (2, 3)])];
    assert_eq!(judge(Some(15), true, &steps), Agreement::Legal);
    for retention in [None, Some(0), Some(25)] {
        assert_eq!(judge(retention, true, &steps), Agreement::Illegal(Anomaly::LostWrite), "{retention:?}");
    }
}

#[test]
fn an_idempotent_producers_unknown_batch_is_stored_in_order() {
    let steps = [unknown_send([0, 0], None), poll(0, &[(0, 2), (1, 1)])];
    assert_eq!(judge(None, true, &steps), Agreement::Illegal(Anomaly::Reordered));
    assert_eq!(judge(None, false, &steps), Agreement::Legal);
}

#[test]
fn a_message_that_only_an_earlier_final_poll_returned_is_lost() {
    let steps = [send(0, 1, 0), poll(0, &[(0, 1)]), send(0, 2, 1), poll(0, &[(1, 2)])];
    assert_eq!(judge(None, true, &steps), Agreement::Illegal(Anomaly::LostWrite));
}

#[test]
fn a_commit_that_timed_out_and_was_read_cannot_replace_a_later_one() {
    let commit = |offset, reply| (Call::Commit(Commit { group: 0, offsets: vec![(0, offset)] }), reply);
    let read =
        |is_final| (Call::Committed { group: 0, is_final }, Some(Reply::Committed { offsets: vec![(0, 1)] }));
    let after = |earlier: &[Step]| {
        judge(None, true, &[earlier, &[commit(2, Some(Reply::Done)), read(true)]].concat())
    };
    assert_eq!(after(&[commit(1, None)]), Agreement::Legal);
    assert_eq!(after(&[commit(1, None), read(false)]), Agreement::Illegal(Anomaly::LostCommit));
    assert_eq!(after(&[commit(1, None), read(false), commit(1, None)]), Agreement::Legal);
}
