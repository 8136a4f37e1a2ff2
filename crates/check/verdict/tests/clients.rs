//! What the tester's own clients failed to do is neither a pass nor the store's fault.

use std::path::Path;
use std::time::{Duration, SystemTime};

use history::{Interval, NodeId, Time};
use plan::{Fault, Overrides, Plan};
use results::event_log::{Arrival, LoggedEvent, ReplyEvent, RunEvent, ServiceEvent};
use results::journal::{Ending, Episode, Injection};
use results::{DriverProgress, StoreFailure, StoreFailureKind};
use verdict::{Analysis, CheckConfig, Facts, Load, RunResult, Verdict, conclude, questions};

const PLAN: &str = r#"
store = { nodes = 1, port = 1, command = ["store"], adapter = { kind = "refstore" } }
workload = { rate = 1000, duration = "100s" }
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

fn log(facts: &mut Facts, during: Interval, event: ReplyEvent) {
    facts.log.push(LoggedEvent { source: "driver-0".into(), during, event: RunEvent::Reply(event) });
}

fn result(change: impl FnOnce(&mut Facts)) -> RunResult {
    let plan = Plan::parse(PLAN, Path::new("plan.toml"), &Overrides::default()).unwrap();
    let mut facts = Facts::new("0123456789ab".into(), plan, SystemTime::UNIX_EPOCH, 1);
    facts.hosts.checked("m1", &[NodeId(0)], Some(at(1000)));
    facts.load = Some(Load { start: at(0), end: Some(at(100)) });
    change(&mut facts);
    conclude(&facts, None, &Analysis::none(&CheckConfig::of(&facts.plan), &questions(&facts)))
}

#[test]
fn the_tester_may_leave_a_fifth_of_the_load_unsent_and_no_more() {
    for (missed, is_too_much) in [(19_000, false), (21_000, true)] {
        let mut progress = DriverProgress::default();
        progress.counts.missed = missed;
        let result = result(|facts| facts.drivers.push(("driver-0".into(), progress)));
        let reasons = result.run_verdict.reasons();
        assert_eq!(reasons.iter().any(|reason| reason.why.contains("unsent by its own fault")), is_too_much);
    }
}

/// `driver-0` hangs and is lost, so it never reports what it missed. `driver-1` keeps the record from being silent.
#[test]
fn the_share_of_a_slot_whose_driver_was_lost_counts_as_unsent() {
    for (seconds_without, is_too_much) in [(44, false), (46, true)] {
        let offered = [("driver-0", 10), ("driver-1", 100), ("driver-2", 90 - seconds_without)];
        let driver = |(name, seconds): (&str, u64)| {
            let mut progress = DriverProgress::default();
            progress.counts.offered = 500 * seconds;
            (name.to_owned(), progress)
        };
        let result = result(|facts| facts.drivers.extend(offered.map(driver)));
        let reasons = result.run_verdict.reasons();
        assert_eq!(reasons.iter().any(|reason| reason.why.contains("unsent by its own fault")), is_too_much);
    }
}

#[test]
fn a_missed_recovery_is_the_stores_only_if_the_clients_worked_through_the_second_half_of_the_wait() {
    for (from, until, is_the_stores) in [(10, 22, true), (10, 45, false), (49, 49, false), (51, 60, true)] {
        let result = result(|facts| {
            let waited = Interval { from: at(20), until: at(50) };
            let failure = StoreFailure::new(StoreFailureKind::NoRecovery, [NodeId(0)], waited, "n1 is down");
            miss(facts, failure);
            let during = Interval { from: at(from), until: at(until) };
            log(facts, during, ReplyEvent::ClientFailed { detail: "the adapter's program hung".into() });
        });
        assert_eq!(!result.store_failures.is_empty(), is_the_stores, "{from} to {until}");
    }
}

/// The program answers for every other key, so it is never silent.
#[test]
fn a_missed_recovery_is_not_the_stores_if_a_client_hung_in_one_operation_through_the_wait() {
    for (from, until, is_the_stores) in [(20, 27, false), (5, 16, true), (25, 36, true)] {
        let result = result(|facts| {
            let waited = Interval { from: at(20), until: at(24) };
            let failure = StoreFailure::new(StoreFailureKind::NoRecovery, [], waited, "no write of k1");
            miss(facts, failure);
            let during = Interval { from: at(from), until: at(until) };
            log(facts, during, ReplyEvent::Unanswered { detail: "no answer".into(), node: Some(NodeId(0)) });
        });
        assert_eq!(!result.store_failures.is_empty(), is_the_stores, "{from} to {until}");
    }
}

/// The operation is sent to n1 at 20 s, times out at 21 s, and is still unanswered at 32 s. Each pause has its node's index.
#[test]
fn an_operation_that_is_never_answered_rules_out_a_pass_unless_one_fault_at_its_node_spans_half_of_its_wait()
{
    let pause = |&(node, from, until): &(u16, u64, u64)| Injection {
        begun: Some(at(from)),
        window: Some(Interval { from: at(from), until: at(until) }),
        ..Injection::intended(Fault::Pause([NodeId(node)].into()), Default::default())
    };
    for (episodes, is_explained) in [
        (vec![], false),
        (vec![vec![(0, 19, 27)]], true),
        (vec![vec![(0, 19, 23)]], false),
        (vec![vec![(0, 24, 40)]], false),
        (vec![vec![(0, 19, 23)], vec![(0, 24, 40)]], false),
        (vec![vec![(2, 19, 40)]], false),
        (vec![vec![(0, 19, 23), (2, 19, 40)]], false),
        (vec![vec![(2, 19, 40), (0, 24, 40)]], false),
    ] {
        let result = result(|facts| {
            facts.journal.episodes.extend(episodes.iter().map(|pauses| Episode {
                began: at(pauses[0].1),
                faults: pauses.iter().map(pause).collect(),
                ending: pauses.last().map(|last| Ending::Recovered(at(last.2))),
                ..Episode::default()
            }));
            let during = Interval { from: at(20), until: at(32) };
            log(facts, during, ReplyEvent::Unanswered { detail: "no answer".into(), node: Some(NodeId(0)) });
        });
        let reasons = result.run_verdict.reasons();
        assert_eq!(
            !reasons.iter().any(|reason| reason.why.contains("no answer")),
            is_explained,
            "{episodes:?}"
        );
    }
}

#[test]
fn a_value_that_no_outcome_holds_rules_out_a_pass_unless_its_write_was_found() {
    let value = record::UnrecordedValue { group: 7, value: 5, key: None };
    for (when, never_sent, reason) in [
        (Arrival::AfterTimeout, Some(vec![]), None),
        (Arrival::AfterTimeout, Some(vec![value]), Some("came after the timeout held 5 from k7")),
        (Arrival::BeforeFailure, Some(vec![value]), Some("a call that failed had read 5 from k7")),
        (Arrival::BeforeFailure, None, Some("5 from k7, and its write can't be looked for")),
    ] {
        let plan = Plan::parse(PLAN, Path::new("plan.toml"), &Overrides::default()).unwrap();
        let mut facts = Facts::new("0123456789ab".into(), plan, SystemTime::UNIX_EPOCH, 1);
        let event = ReplyEvent::Received { when, group: 7, values: vec![(5, None)] };
        log(&mut facts, Interval { from: at(1), until: at(1) }, event);
        assert_eq!(verdict::unrecorded_values(&facts), [value].into());
        let mut analysis = Analysis::none(&CheckConfig::of(&facts.plan), &questions(&facts));
        analysis.never_sent = never_sent.map(|values| values.into_iter().collect());
        let result = conclude(&facts, None, &analysis);
        let found = result.run_verdict.reasons().iter().find(|it| it.why.contains("k7"));
        assert_eq!(found.is_some(), reason.is_some(), "{found:?}");
        assert!(found.zip(reason).is_none_or(|(found, words)| found.why.contains(words)), "{found:?}");
    }
}

/// Without the coordination store, a run that lost its whole record looks as if its load had never begun.
#[test]
fn a_run_with_no_manifest_is_incomplete_unless_it_is_known_to_have_issued_nothing() {
    for (ended_before_load, verdict) in [(true, Verdict::Invalid), (false, Verdict::Incomplete)] {
        let result = result(|facts| (facts.load, facts.ended_before_load) = (None, ended_before_load));
        assert_eq!(result.run_verdict.verdict(), verdict);
    }
}
