use history::OpId;

use history::Call;

use super::*;

const MS: i64 = 1_000_000;

fn span(from_ms: i64, until_ms: i64) -> Interval {
    Interval { from: Time(from_ms * MS), until: Time(until_ms * MS) }
}

/// A delete on n1, which failed if it has no end.
fn delete(start_ms: i64, end_ms: Option<i64>) -> Op {
    let outcome =
        end_ms.map_or(Outcome::Failed, |end| Outcome::Ok { end: Time(end * MS), reply: Reply::Done });
    let (id, start) = (OpId { worker: 0, seq: 0 }, Time(start_ms * MS));
    Op {
        id,
        call: Call::Delete,
        start,
        outcome,
        skew: Skew(1),
        host: None,
        node: Some(NodeId(0)),
        revisions: None,
    }
}

/// As if each operation were in a share of its own.
fn coverage(ops: &[Op], questions: &CoverageQuestions) -> Coverage {
    let mut all = Coverage::default();
    for op in ops {
        let mut outcomes = Outcomes::default();
        outcomes.note(op);
        all.merge(outcomes.conclude(questions));
    }
    all
}

#[test]
fn only_fault_free_attempts_are_counted() {
    let questions =
        CoverageQuestions { fault_free: vec![span(0, 300), span(9000, 9300)], ..Default::default() };
    let ops = [delete(100, Some(101)), delete(400, Some(401)), delete(500, None), delete(9100, None)];
    assert_eq!(coverage(&ops, &questions).fault_free["delete"], Attempts { total: 2, ok: 1 });
}

#[test]
fn an_answer_is_from_a_stopped_node_only_if_the_whole_operation_lies_within_the_stop() {
    let is_answered = |node, op: Op| {
        let questions =
            CoverageQuestions { stops: vec![(NodeId(node), span(1000, 20_000))], ..Default::default() };
        !coverage(&[op], &questions).answered_stops.is_empty()
    };
    assert!(is_answered(0, delete(1100, Some(1101))));
    assert!(is_answered(0, delete(1100, Some(6000))));
    assert!(!is_answered(0, Op { skew: Skew(0), ..delete(1100, Some(1101)) }));
    assert!(!is_answered(1, delete(1100, Some(1101))));
    assert!(!is_answered(0, delete(1100, None)));
    assert!(!is_answered(0, delete(999, Some(1101))));
    assert!(!is_answered(0, delete(19_900, Some(20_001))));
    assert!(!is_answered(0, delete(1100, Some(20_001))));
    assert!(!is_answered(0, Op { skew: Skew(200 * MS as u64), ..delete(1100, Some(1101)) }));
}
