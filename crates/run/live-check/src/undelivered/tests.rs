use history::{OpId, Skew};

use super::*;

const KEY: u64 = 7;

fn ms(millis: i64) -> Time {
    Time(millis * 1_000_000)
}

/// Lasts for 1 ms.
fn timed(at: i64, call: Call, reply: Option<Reply>) -> Timed {
    let outcome = reply.map_or(Outcome::Unknown, |reply| Outcome::Ok { end: ms(at + 1), reply });
    let (id, start, skew) = (OpId { worker: 0, seq: 0 }, ms(at), Skew(0));
    let op = Op { id, call, start, outcome, skew, host: None, node: None, revisions: None };
    Timed { key: KEY, op, is_final: false, orphan: false, is_late: false, margin: Default::default() }
}

fn enqueue(at: i64, value: i64) -> Timed {
    timed(at, Call::Enqueue(value.into()), Some(Reply::Done))
}

fn deliver(at: i64, value: i64) -> Timed {
    timed(at, Call::Dequeue, Some(Reply::Saw(Some(value.into()))))
}

fn empty(at: i64) -> Timed {
    timed(at, Call::Dequeue, Some(Reply::Saw(None)))
}

fn after(ops: &[Timed]) -> UndeliveredMessages {
    let mut messages = UndeliveredMessages::new(Duration::from_secs(2));
    messages.note(ops.iter(), ms(100_000).exact());
    messages
}

#[test]
fn only_acknowledged_messages_are_missed_whichever_operation_is_read_first() {
    let mut messages = UndeliveredMessages::new(Duration::ZERO);
    let first = [enqueue(0, 1), deliver(0, 1), deliver(0, 1), deliver(0, 2), enqueue(0, 3)];
    messages.note(first.iter(), ms(0).exact());
    messages.note([enqueue(0, 2), timed(0, Call::Enqueue(4.into()), None)].iter(), ms(20).exact());
    assert_eq!(messages.by_queue(), [(KEY, 1)].into());
    assert!(messages.early.is_empty());
}

#[test]
fn a_message_is_overdue_once_it_is_skipped_and_not_while_it_only_waits() {
    let is_overdue = |last| !after(&[enqueue(0, 1), enqueue(100, 2), last]).overdue().is_empty();
    assert!(is_overdue(empty(9000)) && is_overdue(deliver(9000, 2)));
    assert!(!is_overdue(deliver(9000, 1)) && !is_overdue(empty(0)));
}

#[test]
fn a_store_that_has_been_late_before_gets_longer() {
    let is_overdue = |last| {
        let ops = [enqueue(0, 1), empty(100), deliver(4100, 1), enqueue(5000, 2), empty(6000), empty(last)];
        !after(&ops).overdue().is_empty()
    };
    assert!(!is_overdue(11_900) && is_overdue(12_100));
}

#[test]
fn an_unknown_dequeue_gets_its_redelivery() {
    let overdue =
        |last| after(&[timed(0, Call::Dequeue, None), enqueue(50, 1), empty(100), empty(last)]).overdue();
    assert_eq!((overdue(3000), overdue(3200)), (vec![], vec![KEY]));
}
