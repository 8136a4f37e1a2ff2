use history::{Call, NodeId, OpId, Outcome, Reply, Skew};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::*;

const MS: i64 = 1_000_000;
const N1: Obligation = Obligation::Node(NodeId(0));

fn span(from_ms: i64, until_ms: i64) -> Interval {
    Interval { from: Time(from_ms * MS), until: Time(until_ms * MS) }
}

/// A read on n1, which failed if it has no end.
fn read(start_ms: i64, end_ms: Option<i64>) -> Op {
    let ok = |end| Outcome::Ok { end: Time(end * MS), reply: Reply::Saw(None) };
    Op {
        id: OpId { worker: 0, seq: 0 },
        call: Call::Read,
        start: Time(start_ms * MS),
        outcome: end_ms.map_or(Outcome::Failed, ok),
        skew: Skew(1),
        host: None,
        node: Some(NodeId(0)),
        revisions: None,
    }
}

fn times() -> ServiceTimes {
    ServiceTimes::new(Duration::from_secs(1), Classifier::of(&Default::default()))
}

fn answer<'a>(ops: impl IntoIterator<Item = &'a Op>, waits: &[Interval]) -> ServiceAnswers {
    let mut times = times();
    ops.into_iter().for_each(|op| times.note(op, false));
    times.answer(waits)
}

fn random_reads(rng: &mut StdRng) -> Vec<Op> {
    let (successes, slowest) = (rng.random::<f64>().powi(3), [10, 500, 30_000][rng.random_range(0..3)]);
    let mut draw = |_| {
        let start = rng.random_range(-10_000..40_000);
        read(start, rng.random_bool(successes).then(|| start + rng.random_range(0..slowest)))
    };
    (0..200).map(&mut draw).collect()
}

#[test]
fn the_first_success_is_the_earliest_answer_to_a_request_of_the_wait() {
    let mut rng = StdRng::seed_from_u64(1);
    for _ in 0..2000 {
        let (ops, from) = (random_reads(&mut rng), rng.random_range(-10_000..30_000));
        let wait = span(from, from + rng.random_range(0..20_000));
        let found = answer(&ops, &[wait]).waits[0].remove(&N1).unwrap_or_default();
        let within =
            || ops.iter().filter(|op| (tick(wait.from)..=tick(wait.until)).contains(&tick(op.start)));
        let at_edge = |op: &&Op| tick(op.start) == tick(wait.from);
        let first = within().filter(|op| !at_edge(op)).filter_map(Op::end).map(tick).min();
        assert_eq!(
            found.edge_success,
            within().filter(at_edge).filter_map(Op::end).map(tick).min().map(time)
        );
        assert_eq!(found.first_success, first.map(time));
        let sent = within().filter(|op| !at_edge(op)).map(|op| tick(op.start));
        let sent =
            std::collections::BTreeSet::from_iter(sent.filter(|&sent| first.is_none_or(|it| sent < it)));
        assert_eq!(found.attempts, Vec::from_iter(sent.into_iter().map(time)));
    }
}

#[test]
fn the_answers_do_not_depend_on_how_the_record_is_divided() {
    let mut rng = StdRng::seed_from_u64(2);
    for _ in 0..500 {
        let (ops, shares) = (random_reads(&mut rng), rng.random_range(2..8));
        let waits = Vec::from_iter((-10..40).map(|second| span(second * 1000, second * 1000 + 9000)));
        let mut merged = ServiceAnswers::default();
        (0..shares).for_each(|share| merged.merge(answer(ops.iter().skip(share).step_by(shares), &waits)));
        assert_eq!(merged, answer(&ops, &waits));
    }
}

#[test]
fn a_success_that_a_lost_driver_never_timed_may_lie_in_any_wait_that_it_overlaps() {
    let mut times = times();
    times.note(&read(1000, Some(2000)), true);
    times.note(&read(3000, None), true);
    let answers = times.answer(&[span(1500, 1600), span(2500, 3500)]);
    assert_eq!(answers.waits[0][&N1], Wait { edge_success: Some(Time(1500 * MS)), ..Wait::default() });
    assert!(answers.waits[1].is_empty());
}
