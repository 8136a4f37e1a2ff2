//! An unhealthy host withdraws the violations and failures that it could have caused, and no others.

use std::path::Path;
use std::time::{Duration, SystemTime};

use analysis::KeyVerdict;
use history::{Call, Header, Interval, KeyHistory, Model, NodeId, Op, OpId, Outcome, Reply, Skew, Time};
use plan::{FaultKind, Overrides, Plan};
use results::event_log::{LoggedEvent, ProcessEvent, RunEvent, ServiceEvent};
use results::health::{Cause, Problem};
use results::{DeviationKind, Exit, ExitStatus, OutsideSignal, StoreFailure, StoreFailureKind, StoreProcess};
use serde_json::json;
use verdict::attribution::migrate;
use verdict::{Analysis, CheckConfig, Facts, HostProblem, RunResult, Verdict, conclude, questions};

const PLAN: &str = r#"
store = { nodes = 2, port = 1, command = ["store"], adapter = { kind = "refstore" }, ready = { heal = "30s" } }
"#;

/// Makes `failure` the conclusion on the run's availability.
fn miss(facts: &mut Facts, failure: StoreFailure) {
    let during = failure.during;
    let event = RunEvent::Service(ServiceEvent::JudgedLive { missed: vec![failure], inconclusive: None });
    facts.log.push(LoggedEvent { source: "migration".into(), during, event });
}

fn at(seconds: u64) -> Time {
    Time(0) + Duration::from_secs(seconds)
}

/// m1 and m2 have a node each, and m3 has none. All were checked after 1,000 s.
fn healthy() -> Facts {
    let plan = Plan::parse(PLAN, Path::new("plan.toml"), &Overrides::default()).unwrap();
    let mut facts = Facts::new("0123456789ab".into(), plan, SystemTime::UNIX_EPOCH, 3);
    for (machine, nodes) in [("m1", &[NodeId(0)][..]), ("m2", &[NodeId(1)]), ("m3", &[])] {
        facts.hosts.checked(machine, nodes, Some(at(1000)));
    }
    facts
}

fn unhealthy(machine: &str, cause: Cause, from: u64) -> Facts {
    let mut facts = healthy();
    let problem = Problem::new(cause, "details");
    facts.hosts.record(machine, HostProblem { problem, after: Some(at(from)), until: Some(at(from + 3)) });
    facts
}

fn first_invalid(result: &RunResult) -> &str {
    &result.run_verdict.reasons().iter().find(|reason| reason.verdict == Verdict::Invalid).unwrap().why
}

/// `status` is a signal's name or a code.
fn exit(status: &str) -> Exit {
    Exit::new(0, status.parse().map_or(ExitStatus::Signal(status.into()), ExitStatus::Code))
}

fn log(facts: &mut Facts, when: u64, event: ProcessEvent) {
    let during = Interval { from: at(when), until: at(when + 1) };
    facts.log.push(LoggedEvent { source: "nemesis".into(), during, event: RunEvent::Process(event) });
}

fn log_exit(facts: &mut Facts, node: u16, when: u64, exit: Exit) {
    let (node, exit) = (NodeId(node), Exit { id: when, ..exit });
    log(facts, when, ProcessEvent::Exited { node, exit, full_disk_unnoticed: false, roles: None });
}

fn judged(facts: &Facts) -> RunResult {
    conclude(facts, None, &Analysis::none(&CheckConfig::of(&facts.plan), &questions(facts)))
}

fn crash_of_n1(mut facts: Facts, when: u64) -> RunResult {
    log_exit(&mut facts, 0, when, exit("SIGABRT"));
    judged(&facts)
}

/// A write at 100 s, which a read at 200 s does not see.
fn lost_write(facts: &Facts) -> RunResult {
    let op = |seq, call, reply, start| {
        let (id, outcome) = (OpId { worker: 0, seq }, Outcome::Ok { end: at(start + 1), reply });
        Op { id, call, start: at(start), outcome, skew: Skew(0), host: None, node: None, revisions: None }
    };
    let ops = [op(0, Call::Write(1.into()), Reply::Done, 100), op(1, Call::Read, Reply::Saw(None), 200)];
    let mut analysis = Analysis::none(&CheckConfig::of(&facts.plan), &questions(facts));
    let key_verdict =
        KeyVerdict::on(KeyHistory { model: Model::Register, drained: false, ops: &ops }, &Default::default());
    key_verdict.enter(&mut analysis.tally, &Header::of_run(Model::Register, 0), "k0");
    conclude(facts, None, &analysis)
}

#[test]
fn a_crash_is_the_stores_unless_a_host_could_have_caused_it() {
    for (facts, is_the_stores, case) in [
        (healthy(), true, "healthy"),
        (unhealthy("m1", Cause::OomKill, 500), false, "its own host"),
        (unhealthy("m2", Cause::DiskError, 500), false, "another node's host"),
        (unhealthy("m3", Cause::DiskFull, 500), true, "a host with no node"),
        (unhealthy("m1", Cause::DiskFull, 502), true, "after the crash"),
        (unhealthy("m1", Cause::DiskFull, 10), false, "damage that lasts"),
        (unhealthy("m1", Cause::Log, 10), false, "a log that lacks lines"),
        (unhealthy("m1", Cause::Network, 480), false, "an outage just before"),
        (unhealthy("m1", Cause::Network, 10), true, "an outage long before"),
        (unhealthy("m1", Cause::BriefOutage, 499), true, "an outage that only delayed messages"),
        (unhealthy("m1", Cause::Deviation, 10), false, "a deadline that may be an hour late"),
    ] {
        let result = crash_of_n1(facts, 500);
        let is_accused =
            result.run_verdict.reasons().iter().any(|reason| reason.verdict == Verdict::StoreFailure);
        assert_eq!((is_accused, !result.store_failures.is_empty()), (is_the_stores, is_the_stores), "{case}");
        assert!(is_the_stores || first_invalid(&result).starts_with("machine m"), "{case}");
    }
}

#[test]
fn a_crash_on_a_host_of_unknown_health_is_not_the_stores() {
    let result = crash_of_n1(healthy(), 2000);
    assert_eq!(result.store_failures, []);
    assert!(first_invalid(&result).starts_with("machine m1 stopped reporting its health"));
    assert_eq!(crash_of_n1(Facts { hosts: Default::default(), ..healthy() }, 500).store_failures, []);
}

#[test]
fn a_lost_write_is_the_stores_unless_a_host_may_have_dropped_it() {
    for (facts, is_the_stores, case) in [
        (healthy(), true, "healthy"),
        (unhealthy("m2", Cause::DiskError, 150), false, "between the write and the read"),
        (unhealthy("m2", Cause::DiskFull, 50), false, "before both"),
        (unhealthy("m2", Cause::DiskError, 202), true, "after both"),
        (unhealthy("m3", Cause::DiskError, 150), true, "a host with no node"),
        (unhealthy("m2", Cause::OomKill, 150), true, "a kill drops nothing"),
        (unhealthy("m2", Cause::NodeDiskFull, 150), true, "the store was told of its own full disk"),
    ] {
        let result = lost_write(&facts);
        let (keys, violated) = (result.run_verdict.keys(), u64::from(is_the_stores));
        assert_eq!((keys.violated, keys.unknown), (violated, 1 - violated), "{case}");
        assert_eq!(result.run_verdict.violations().len() as u64, violated, "{case}");
        assert!(is_the_stores || first_invalid(&result).starts_with("machine m2 had"), "{case}");
    }
}

#[test]
fn a_server_that_could_not_be_watched_rules_out_a_pass_and_excuses_nothing() {
    let facts = || unhealthy("m1", Cause::HiddenServer, 10);
    let result = lost_write(&facts());
    assert_eq!(result.run_verdict.keys().violated, 1);
    let says_hidden = |result: &RunResult| {
        let mut reasons = result.run_verdict.reasons().iter();
        reasons.any(|it| it.verdict == Verdict::Invalid && it.why.contains("may have hidden a crash"))
    };
    assert!(says_hidden(&result) && !says_hidden(&lost_write(&healthy())));
    assert_eq!(crash_of_n1(facts(), 100).store_failures.len(), 1);
}

#[test]
fn a_lost_write_is_not_the_stores_after_the_sandbox_departed_from_linux() {
    let result = lost_write(&unhealthy("m2", Cause::Deviation, 50));
    assert_eq!(result.run_verdict.keys().violated, 0);
    assert!(first_invalid(&result).contains("to behaviour that Linux rules out"));
    assert_eq!(lost_write(&unhealthy("m2", Cause::Deviation, 202)).run_verdict.keys().violated, 1);
}

#[test]
fn nothing_is_lost_in_a_drain_that_lacked_a_node_because_of_its_host() {
    for (mut facts, violated) in [(healthy(), 1), (unhealthy("m1", Cause::Network, 150), 0)] {
        let waited = Interval { from: at(150), until: at(180) };
        let failure = StoreFailure::new(StoreFailureKind::NoRecovery, [NodeId(0)], waited, "n1 is down");
        miss(&mut facts, failure);
        facts.drained_without = vec![NodeId(0)];
        assert_eq!(lost_write(&facts).run_verdict.keys().violated, violated);
    }
}

fn exit_of_n1(mut facts: Facts, exit: Exit) -> RunResult {
    log_exit(&mut facts, 0, 500, exit);
    judged(&facts)
}

#[test]
fn a_signal_that_the_host_may_have_sent_is_no_store_failure() {
    for status in ["SIGKILL", "SIGTERM", "137"] {
        let result = exit_of_n1(healthy(), exit(status));
        assert_eq!(result.store_failures, []);
        assert!(first_invalid(&result).contains("may have sent the signal"), "{status}");
    }
    for exit in [exit("SIGABRT"), exit("1"), Exit::new(0, ExitStatus::OverMemory { limit_bytes: 100 << 20 })]
    {
        assert_eq!(exit_of_n1(healthy(), exit.clone()).store_failures.len(), 1, "{exit:?}");
    }
}

#[test]
fn a_doubtful_exit_after_a_hosts_sigterm_or_an_unknown_status_is_neither_a_pass_nor_a_store_failure() {
    for (exit, why) in [
        (
            Exit { outside_signal: OutsideSignal::Seen, was_memory_tight: true, ..exit("0") },
            "may have sent the signal",
        ),
        (Exit { outside_signal: OutsideSignal::Seen, ..exit("2") }, "may have sent the signal"),
        (Exit::new(0, ExitStatus::Unknown), "could not be traced"),
    ] {
        let result = exit_of_n1(healthy(), exit.clone());
        assert_eq!(result.store_failures, []);
        assert!(first_invalid(&result).contains(why), "{exit:?}");
    }
}

#[test]
fn a_crash_that_the_tester_may_have_caused_is_no_store_failure() {
    let mut facts = healthy();
    let plan = format!("{PLAN}faults.kinds = ['pause']");
    facts.plan = Plan::parse(&plan, Path::new("plan.toml"), &Overrides::default()).unwrap();
    log_exit(&mut facts, 0, 150, Exit { deviation: Some(DeviationKind::EarlyTimer), ..exit("SIGABRT") });
    // The plan has no kills, so the store need not keep its data through that crash.
    assert_eq!(lost_write(&facts).run_verdict.keys().violated, 0);
    let result = crash_of_n1(facts, 500);
    assert!(
        first_invalid(&result)
            .starts_with(&format!("{}, so this is not attributed", DeviationKind::EarlyTimer))
    );
    assert_eq!(Vec::from_iter(result.store_failures.iter().map(|it| it.during.from.0)), [at(500).0]);
}

#[test]
fn known_failures_do_not_excuse_those_that_were_left_out() {
    for left_out in [0, 20] {
        let mut facts = healthy();
        (0..left_out)
            .for_each(|when| log(&mut facts, when, ProcessEvent::ExitsForgotten { node: NodeId(0) }));
        let result = exit_of_n1(facts, exit("SIGABRT"));
        let is_unknown = result.run_verdict.reasons().iter().any(|reason| reason.verdict == Verdict::Unknown);
        assert_eq!(is_unknown, left_out > 0);
    }
}

#[test]
fn a_write_that_a_restart_of_too_many_nodes_may_have_lost_is_not_the_stores() {
    for (when, violated) in [(150, 0), (300, 1)] {
        let mut facts = healthy();
        let kill = json!({"at": at(when), "nodes": ["n1"], "what": "n1 was killed"});
        facts.log = migrate(&json!({"journal": {"excess_kill": kill}})).unwrap();
        assert_eq!(lost_write(&facts).run_verdict.keys().violated, violated, "{when}");
    }
}

/// A store that keeps its data in memory is correct under a plan that never kills it.
#[test]
fn a_write_that_a_kill_from_the_host_may_have_lost_is_the_stores_only_if_the_plan_kills() {
    for (kind, status, when, violated) in [
        (FaultKind::Pause, "SIGKILL", 150, 0),
        (FaultKind::Pause, "SIGKILL", 300, 1),
        (FaultKind::Pause, "SIGABRT", 150, 1),
        (FaultKind::Kill, "SIGKILL", 150, 1),
    ] {
        let mut facts = healthy();
        let plan = format!("{PLAN}faults.kinds = ['{kind}']");
        facts.plan = Plan::parse(&plan, Path::new("plan.toml"), &Overrides::default()).unwrap();
        log_exit(&mut facts, 0, when, exit(status));
        assert_eq!(lost_write(&facts).run_verdict.keys().violated, violated, "{kind} {status} {when}");
    }
}

/// A follower may rightly abort if the primary has lost what it held in memory.
#[test]
fn in_an_old_run_a_crash_after_a_kill_that_the_plan_does_not_cover_is_not_the_stores() {
    let restart = "the restart after a disk fault killed n2";
    for (kind, host_kill, excess_kill, is_the_stores) in [
        (FaultKind::Pause, Some(150), None, false),
        (FaultKind::Pause, Some(502), None, true),
        (FaultKind::Kill, Some(150), None, true),
        (FaultKind::Kill, Some(150), Some((150, "n2 was killed")), false),
        (FaultKind::Kill, None, Some((150, "n2 died in an outage")), false),
        (FaultKind::Kill, Some(150), Some((502, "n2 was killed")), true),
        (FaultKind::Kill, None, Some((150, restart)), true),
        (FaultKind::Kill, Some(100), Some((150, restart)), true),
        (FaultKind::Kill, Some(200), Some((150, restart)), false),
    ] {
        let mut facts = healthy();
        let plan = format!("{PLAN}faults.kinds = ['{kind}']");
        facts.plan = Plan::parse(&plan, Path::new("plan.toml"), &Overrides::default()).unwrap();
        let crashes = Vec::from_iter(host_kill.map(|when| {
            let (during, why) = (Interval { from: at(when), until: at(when + 1) }, "n2 crashed with SIGKILL");
            json!({"failure": {"kind": "crash", "nodes": ["n2"], "during": during, "evidence": why}, "exit": 1})
        }));
        let kill = excess_kill.map(|(when, what)| json!({"at": at(when), "nodes": ["n2"], "what": what}));
        facts.log = migrate(&json!({"journal": {"failures": crashes, "excess_kill": kill}})).unwrap();
        let (result, case) = (crash_of_n1(facts, 500), format!("{kind} {host_kill:?} {excess_kill:?}"));
        assert_eq!(result.store_failures.len(), usize::from(is_the_stores), "{case}");
        let is_withdrawn = |why: &str| why.ends_with("not attributed to the store: n1 crashed with SIGABRT");
        assert!(
            is_the_stores || result.run_verdict.reasons().iter().any(|it| is_withdrawn(&it.why)),
            "{case}"
        );
    }
}

/// The store is started again after such an exit, and then has only the rest of its limit of 30 s.
#[test]
fn a_missed_recovery_is_not_the_stores_if_its_host_stopped_a_node_within_the_last_limit() {
    let stopped = Exit { process: StoreProcess::Server, outside_signal: OutsideSignal::Seen, ..exit("0") };
    for (exit, when, is_the_stores) in [
        (exit("SIGKILL"), 503, false),
        (exit("SIGTERM"), 529, false),
        (stopped.clone(), 503, false),
        (exit("SIGKILL"), 498, true),
        (exit("SIGKILL"), 531, true),
        (stopped, 498, true),
        (exit("SIGABRT"), 503, true),
        (exit("7"), 503, true),
    ] {
        let mut facts = healthy();
        let plan = format!("{PLAN}faults.kinds = ['kill']");
        facts.plan = Plan::parse(&plan, Path::new("plan.toml"), &Overrides::default()).unwrap();
        facts.plan.store.expected_exits.push(plan::ExpectedExit { code: Some(7), ..Default::default() });
        let failure = |kind, from, until, evidence| {
            let during = Interval { from: at(from), until: at(until) };
            StoreFailure::new(kind, [NodeId(1)], during, evidence)
        };
        log_exit(&mut facts, 1, when, exit.clone());
        miss(&mut facts, failure(StoreFailureKind::NoRecovery, 500, 530, "not ready"));
        let result =
            conclude(&facts, None, &Analysis::none(&CheckConfig::of(&facts.plan), &questions(&facts)));
        let is_blamed = result.store_failures.iter().any(|it| it.kind == StoreFailureKind::NoRecovery);
        let is_withdrawn = result.run_verdict.reasons().iter().any(|it| it.why.ends_with("store: not ready"));
        assert_eq!((is_blamed, is_withdrawn), (is_the_stores, !is_the_stores), "{exit:?} at {when}");
    }
}
