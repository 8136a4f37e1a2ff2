use history::{Call, NodeId, OpId, Outcome, Reply};
use results::event_log::{IncidentKind, LoadEvent, RunEvent, ServiceEvent, SuspensionCause};
use serde_json::json;

use super::*;

const MS: i64 = 1_000_000;

/// 20 s of load, with n2 paused from 5 s to 6 s. Every 10 ms each node is sent a read, a write and a delete, unless `change`
/// returns false. Returns what the run lacks.
fn lack(events: &[(i64, RunEvent)], change: impl Fn(i64, &mut Op) -> bool) -> Option<String> {
    let text = "store = { nodes = 2, port = 1, command = ['db'], adapter.kind = 'refstore' }
        workload = { duration = '20s', rate = 600, mix = { read = 1, write = 1, delete = 1 } }";
    let plan = Plan::parse(text, Path::new("plan.toml"), &Default::default()).unwrap();
    let fault = json!({ "fault": { "pause": [1] }, "begun": 5000 * MS, "window": { "from": 5000 * MS, "until": 6000 * MS } });
    let episode = json!({ "turn": 0, "name": "pause", "began": 5000 * MS, "faults": [fault], "ending": { "Recovered": 6000 * MS } });
    let journal = Journal { episodes: vec![serde_json::from_value(episode).unwrap()], ..Journal::default() };
    let logged = |(ms, event): &(i64, RunEvent)| LoggedEvent {
        source: "test".into(),
        during: Interval { from: Time(ms * MS), until: Time((ms + 1000) * MS) },
        event: event.clone(),
    };
    let log = Vec::from_iter(
        [&(6000, RunEvent::Service(ServiceEvent::Healed))].into_iter().chain(events).map(logged),
    );
    let load = Interval { from: Time(0), until: Time(20_000 * MS) };
    let mut coverage = Coverage::new(Periods::of(&plan, load, &journal, &log), plan, journal);
    let calls =
        [(Call::Read, Reply::Saw(None)), (Call::Write(1.into()), Reply::Done), (Call::Delete, Reply::Done)];
    for (ms, node) in (0..20_000).step_by(10).flat_map(|ms| [(ms, 0), (ms, 1)]) {
        for (call, reply) in calls.clone() {
            let (id, start, node) = (OpId { worker: 0, seq: 0 }, Time(ms * MS), Some(NodeId(node)));
            let outcome = Outcome::Ok { end: start, reply };
            let mut op = Op { id, call, start, outcome, skew: Skew(1), host: None, node, revisions: None };
            if change(ms, &mut op) {
                let margin = Default::default();
                coverage.note(&Timed { key: 0, op, is_final: false, orphan: false, is_late: false, margin });
            }
        }
    }
    let checks = [Coverage::unmet_obligation, Coverage::skew, Coverage::rare_successes, Coverage::light_load];
    checks.into_iter().find_map(|check| check(&coverage))
}

fn failing(fails: impl Fn(i64, &Op) -> bool) -> impl Fn(i64, &mut Op) -> bool {
    move |ms, op| {
        if fails(ms, op) {
            op.outcome = Outcome::Failed;
        }
        true
    }
}

#[test]
fn each_class_and_each_node_must_succeed_after_the_heal() {
    assert_eq!(lack(&[], |_, _| true), None);
    let deletes_from = |from| lack(&[], failing(move |ms, op| ms >= from && op.call == Call::Delete));
    assert_eq!(deletes_from(5900).unwrap(), "no delete succeeded after pause of n2");
    assert_eq!(deletes_from(6100), None);
    let without_n2 = |ms, op: &mut Op| ms < 5000 || op.node != Some(NodeId(1));
    assert_eq!(lack(&[], without_n2).unwrap(), "no operation succeeded on n2 after pause of n2");
    let left = RunEvent::Service(ServiceEvent::Members { nodes: [NodeId(0)].into(), shards: 0 });
    assert_eq!(lack(&[(5500, left)], without_n2), None);
}

#[test]
fn named_shards_must_take_writes_after_the_heal() {
    let members = || (100, RunEvent::Service(ServiceEvent::Members { nodes: [NodeId(0)].into(), shards: 2 }));
    let written = |ms| (ms, RunEvent::Service(ServiceEvent::ShardsWritten { shards: 2 }));
    assert_eq!(lack(&[members(), written(6100)], |_, _| true), None);
    assert!(lack(&[members(), written(200)], |_, _| true).unwrap().starts_with("not every shard"));
}

#[test]
fn failures_count_against_the_share_unless_an_incident_may_explain_them() {
    let mostly = || failing(|ms, op| op.call == Call::Read && (7000..20_000).contains(&ms) || ms < 4000);
    assert!(lack(&[], mostly()).unwrap().contains("store.min_success"));
    let stall = |second: i64| (second * 1000, RunEvent::incident(IncidentKind::Stall, ""));
    assert_eq!(lack(&Vec::from_iter((7..20).map(stall)), mostly()), None);
}

#[test]
fn a_fifth_of_the_rate_is_too_little_and_a_third_is_enough() {
    assert!(lack(&[], |ms, _| ms % 50 == 0).unwrap().contains("workload.min_rate"));
    assert_eq!(lack(&[], |ms, _| ms % 30 == 0), None);
}

#[test]
fn a_wide_skew_needs_an_incident_at_that_time() {
    let widen = |ms, op: &mut Op| {
        op.skew = if ms == 15_000 { Skew(500 * MS as u64) } else { op.skew };
        true
    };
    let incident = |ms| [(ms, RunEvent::incident(IncidentKind::WideSkew, ""))];
    assert_eq!(lack(&incident(14_500), widen), None);
    assert!(lack(&incident(2000), widen).unwrap().contains("tester.skew_limit"));
}

#[test]
fn the_requests_of_a_suspension_are_no_load() {
    let resumed = LoadEvent::Resumed { cause: SuspensionCause::EarlyDrain, is_complete: true };
    let drain = Vec::from_iter((8..18).map(|second| (second * 1000, RunEvent::Load(resumed))));
    let mostly_drained = |ms, _: &mut Op| (9000..17_000).contains(&ms) || ms % 100 == 0;
    assert_eq!(lack(&[], mostly_drained), None);
    assert!(lack(&drain, mostly_drained).unwrap().contains("workload.min_rate"));
}
