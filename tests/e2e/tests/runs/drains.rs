//! A drain outlives the controller that asked for it, and may take far longer than any other request.

use std::fs;
use std::thread::sleep;
use std::time::Duration;

use e2e::{Process, Run, Setup, repository};
use nix::sys::signal::Signal;

const PLAN: &str = r#"
    workload.model = "at-least-once-queue"
    tester.final_reads_timeout = "10m"
"#;

/// The drain lasts for as long as the store turns its driver away. To the new controller that is over ten
/// minutes.
#[test]
fn as_root_a_new_controller_waits_for_the_drain_that_the_last_one_asked_for() {
    let run = Setup::new(PLAN).preloading(&repository("tests/e2e/tests/runs/leap.c")).start();
    let driver = run.process("driver-0");
    run.await_progress("op/s");
    driver.in_network(
        "nft 'add table ip cut; add counter ip cut tries
              add chain ip cut out { type filter hook output priority 0; }
              add rule ip cut out tcp dport 6379 counter name tries reject with tcp reset'",
    );
    let hang_ups =
        || log(&run, &driver).matches("waited for the requests that were still being sent").count();
    run.wait_for("the hang-up", || (hang_ups() == 1).then_some(()));
    let tries = || driver.in_network("nft list counter ip cut tries");
    let before = tries();
    run.wait_for("the drain", || (tries() != before).then_some(()));

    leader(&run).kill();
    // A call to the coordination store that is under way seems to take ten minutes too, and its caller gives
    // up.
    assert!((0..3).any(|_| outlives_a_leap(&leader(&run))), "no controller lived through the wait");
    assert_eq!(hang_ups(), 1, "the first drain did not hold up the second hang-up");
    driver.in_network("nft delete table ip cut");
    run.finish().assert_pass();
}

/// The audit queues are numbered after the plan's.
#[test]
fn thousands_of_queues_and_the_audit_queues_are_drained() {
    let plan = "workload = { model = 'fifo-queue', keys = 8200, workers = 200, rate = 200, duration = '2s' }
                tester.drivers = 1";
    let outcome = Setup::new(plan).flags(&["--engine", "simulated"]).finish();
    outcome.assert_pass();
    assert!(outcome.result.run_verdict.keys().passed > 8200, "{:?}", outcome.result.run_verdict.keys());
}

fn outlives_a_leap(controller: &Process) -> bool {
    controller.signal(Signal::SIGUSR1);
    sleep(Duration::from_secs(2));
    controller.is_alive()
}

/// Waits until the controller has a standby, which a new leader starts only after it has sent its first
/// requests.
fn leader(run: &Run) -> Process {
    run.wait_for("a leader with a standby", || {
        let controllers = run.processes().into_iter().filter(|role| role.command[1] == "controller");
        let (mut leaders, standbys): (Vec<_>, Vec<_>) =
            controllers.partition(|controller| log(run, controller).contains("leading"));
        leaders.pop().filter(|_| !standbys.is_empty())
    })
}

fn log(run: &Run, role: &Process) -> String {
    fs::read_to_string(run.folder().join(format!("logs/{}.log", role.flag("--name").unwrap()))).unwrap()
}
