//! An incident of the tester costs a correct store only time, and hides no bug.
//!
//! These freezes last just long enough for heartbeats to expire. `bench/fleet/incident` makes long ones.

use std::thread::sleep;

use coordination::timeouts::HEARTBEAT_TTL;
use e2e::{Links, Outcome, Process, Run, Setup};
use nix::sys::signal::Signal;
use results::event_log::IncidentKind;
use verdict::Verdict;

use crate::roles::ONE_LOST_WRITE;

fn roles(run: &Run, kinds: &[&str]) -> Vec<Process> {
    run.processes().into_iter().filter(|process| kinds.contains(&process.command[1].as_str())).collect()
}

fn freeze_while(processes: &[Process], wait: impl FnOnce()) {
    processes.iter().for_each(|process| _ = process.try_signal(Signal::SIGSTOP));
    wait();
    processes.iter().for_each(|process| _ = process.try_signal(Signal::SIGCONT));
}

/// Each request for the time is lost twice and sent again, until the live view shows that the skew bound is too wide.
fn widen_the_skew(run: &Run) {
    let links = Links::of(run);
    let clocks = Vec::from_iter(roles(run, &["clock"]).iter().map(|clock| links.port(clock)));
    for port in links.dialled(&run.process("driver-0"), &clocks) {
        links.drop(&format!("tcp sport {port} tcp flags & psh == psh numgen inc mod 3 != 2"));
    }
    run.await_progress("incident: the skew bound");
    links.heal();
}

fn after_three_incidents(plan: &str) -> Outcome {
    let run = Setup::new(&format!("tester.skew_limit = '50ms'\n{plan}")).in_own_network().under_load();
    widen_the_skew(&run);
    // These can't be replaced, and their agent is awake to expire their heartbeats.
    freeze_while(&roles(&run, &["recorder", "clock"]), || run.await_progress("to answer again"));
    run.await_progress("stopped answering");
    let all = roles(&run, &["controller", "recorder", "clock", "driver", "nemesis", "checker"]);
    freeze_while(&[vec![run.agent(), run.command.clone()], all].concat(), || sleep(2 * HEARTBEAT_TTL));
    run.finish()
}

#[test]
fn as_root_a_correct_store_passes_after_wide_skew_and_freezes() {
    let outcome = after_three_incidents("workload.duration = '10s'\nfaults.kinds = ['kill', 'pause']");
    outcome.assert_pass();
    let (incidents, load) = (&outcome.result.incidents, &outcome.result.load);
    for kind in [IncidentKind::WideSkew, IncidentKind::Stall] {
        assert!(incidents.iter().any(|incident| incident.kind == kind), "{incidents:#?}");
    }
    assert!(load.uncounted_s > 3.0 && load.seconds - load.uncounted_s >= 10.0, "{load:#?}");
    assert!(outcome.result.clock.max_skew_ns > outcome.result.clock.limit_ns);
}

#[test]
fn as_root_a_lost_write_is_found_after_wide_skew_and_freezes() {
    let outcome = after_three_incidents(ONE_LOST_WRITE);
    outcome.assert_verdict(Verdict::Violation);
    assert!(outcome.verify());
}
