//! An incident of the tester costs a correct store only time, and hides no bug.
//!
//! These freezes last just long enough for heartbeats to expire. `bench/fleet/incident` makes long ones.

use std::thread::sleep;

use coordination::timeouts::HEARTBEAT_TTL;
use e2e::{Outcome, Process, Run, Setup};
use nix::sys::signal::Signal;
use results::event_log::IncidentKind;
use verdict::Verdict;

use crate::roles::ONE_LOST_WRITE;

const CORRECT: &str = "workload.duration = '8s'\nfaults.kinds = ['kill', 'pause']";

fn roles(run: &Run, kinds: &[&str]) -> Vec<Process> {
    run.processes().into_iter().filter(|process| kinds.contains(&process.command[1].as_str())).collect()
}

fn freeze(processes: &[Process]) {
    processes.iter().for_each(|process| process.signal(Signal::SIGSTOP));
    sleep(2 * HEARTBEAT_TTL);
    processes.iter().for_each(|process| _ = process.try_signal(Signal::SIGCONT));
}

/// First the roles that can't be replaced, with their agent awake to expire their heartbeats. Then the whole tester.
fn frozen_twice(plan: &str) -> Outcome {
    let run = Setup::new(plan).under_load();
    freeze(&roles(&run, &["recorder", "clock"]));
    run.await_progress("incident: ");
    let all = roles(&run, &["controller", "recorder", "clock", "driver", "nemesis", "checker"]);
    freeze(&[vec![run.agent(), run.command.clone()], all].concat());
    run.finish()
}

fn assert_made_up(outcome: &Outcome, kind: IncidentKind) {
    let (incidents, load) = (&outcome.result.incidents, &outcome.result.load);
    assert!(incidents.iter().any(|incident| incident.kind == kind), "{incidents:#?}");
    assert!(load.uncounted_s > 0.0 && load.seconds - load.uncounted_s >= 8.0, "{load:#?}");
}

#[test]
fn a_correct_store_passes_after_freezes() {
    let outcome = frozen_twice(CORRECT);
    outcome.assert_pass();
    assert_made_up(&outcome, IncidentKind::Stall);
}

#[test]
fn a_lost_write_is_found_after_freezes() {
    let outcome = frozen_twice(ONE_LOST_WRITE);
    outcome.assert_verdict(Verdict::Violation);
    assert!(outcome.verify());
}

/// The tester's own packets are delayed until the live view shows that the skew bound is over its limit.
fn with_a_slow_link(plan: &str) -> Outcome {
    let run = Setup::new(&format!("tester.skew_limit = '50ms'\n{plan}")).in_own_network().under_load();
    run.command.in_network("tc qdisc add dev lo root netem delay 80ms");
    run.await_progress("incident: the skew bound");
    run.command.in_network("tc qdisc del dev lo root");
    run.finish()
}

#[test]
fn as_root_a_correct_store_passes_although_the_skew_was_wide_for_a_while() {
    let outcome = with_a_slow_link(CORRECT);
    outcome.assert_pass();
    assert_made_up(&outcome, IncidentKind::WideSkew);
    assert!(outcome.result.clock.max_skew_ns > outcome.result.clock.limit_ns);
}

#[test]
fn as_root_a_lost_write_is_found_although_the_skew_was_wide_for_a_while() {
    with_a_slow_link(ONE_LOST_WRITE).assert_verdict(Verdict::Violation);
}
