//! What judging availability takes for a night on 15 nodes, with a fault every 3 s.
//!
//! The memory depends on the run's length and its nodes, and not on its operations or keys, so each node is asked only
//! once in each tick. This file has one test, because the allocator counts for the whole process.

use std::path::Path;
use std::time::{Duration, Instant, SystemTime};

use analysis::streaming::Traffic;
use history::{Call, Interval, NodeId, Op, OpId, Outcome, Reply, Skew, Time};
use peak_alloc::PeakAlloc;
use plan::{Overrides, Plan};
use record::{Margin, Timed};
use results::event_log::{LoggedEvent, RunEvent, ServiceEvent};
use verdict::{Availability, CheckConfig, Facts, Load, availability, questions};

#[global_allocator]
static ALLOCATOR: PeakAlloc = PeakAlloc;

const PLAN: &str = r#"
store = { nodes = 15, port = 1, command = ["store"], adapter = { kind = "refstore" }, serves = "all" }
workload = { duration = "6h", mix = { read = 1, write = 1 } }
"#;
const MS: i64 = 1_000_000;
const NIGHT_MS: i64 = 6 * 3_600_000;
const EPISODE_MS: i64 = 3000;
const MAX_MIB: usize = 128;

#[test]
fn a_night_is_judged_in_bounded_memory() {
    let plan = Plan::parse(PLAN, Path::new("plan.toml"), &Overrides::default()).unwrap();
    let mut facts = Facts::new("0123456789ab".into(), plan, SystemTime::UNIX_EPOCH, 1);
    facts.load = Some(Load { start: Time(0), end: Some(Time(NIGHT_MS * MS)) });
    for began in (0..NIGHT_MS).step_by(EPISODE_MS as usize) {
        let ready = ServiceEvent::Readiness { is_ready: true, detail: String::new() };
        let events = [ServiceEvent::Disturbed, ServiceEvent::Healed, ready, ServiceEvent::Sampled];
        for (at, event) in (1..).map(|step| Time((began + step * 500) * MS)).zip(events) {
            let (during, event) = (Interval { from: at, until: at }, RunEvent::Service(event));
            facts.log.push(LoggedEvent { source: "nemesis-0".into(), during, event });
        }
    }

    let mut traffic = Traffic::new(&CheckConfig::of(&facts.plan));
    for start in (0..NIGHT_MS).step_by(33).map(|ms| Time(ms * MS)) {
        traffic.note(&Vec::from_iter((0..15).map(|node| success(start, NodeId(node)))));
    }
    let (began, waits) = (Instant::now(), questions(&facts).waits);
    let answers = traffic.service(&waits);
    assert_eq!(availability(&facts, &answers), Availability::default());

    let (took, mib) = (began.elapsed(), ALLOCATOR.peak_usage() >> 20);
    let json_mib = serde_json::to_vec(&answers).unwrap().len() >> 20;
    println!("{} waits were judged in {took:.1?}, in {mib} MiB, and are {json_mib} MiB of JSON", waits.len());
    assert!(waits.len() as i64 > 2 * NIGHT_MS / EPISODE_MS && mib <= MAX_MIB, "{mib} MiB");
}

fn success(start: Time, node: NodeId) -> Timed {
    let (call, reply) =
        if node.0 == 0 { (Call::Read, Reply::Saw(None)) } else { (Call::Write(1.into()), Reply::Done) };
    let (id, outcome) =
        (OpId { worker: 0, seq: 0 }, Outcome::Ok { end: start + Duration::from_millis(1), reply });
    let op = Op { id, call, start, outcome, skew: Skew(1), host: None, node: Some(node), revisions: None };
    Timed { key: 0, op, is_final: false, orphan: false, is_late: false, margin: Margin::None }
}
