//! Losing a process of the tester may cost time, but never the right answer.

use std::fs::{self, File};
use std::thread::sleep;
use std::time::Duration;

use e2e::{Outcome, Process, Run, Setup};
use nix::sys::signal::Signal;
use nix::sys::stat::Mode;
use nix::unistd::mkfifo;
use verdict::Verdict;

const FAULTS: &str = r#"
    workload.duration = "8s"
    faults.kinds = ["partition", "kill", "pause", "clock-jump"]
    tester.clock_error = { offset = "50ms", drift_ppm = 100 }
"#;

/// One write is lost early on, and only its final read can show that.
pub const ONE_LOST_WRITE: &str = r#"
    vars.bug = "dropped-write:always,once,cold"
    workload = { mix = { write = 1 }, keys = 1000000000, distribution = "uniform", duration = "8s" }
"#;

/// Either of a pair may be the one that leads, so each is lost in turn, once the last has a successor.
fn survives(signal: Signal, names: &[&str]) {
    let run = Setup::new(FAULTS).under_load();
    lose(&run, signal, names);
    let outcome = run.finish();
    outcome.assert_pass();
    assert!(names.iter().all(|name| outcome.has_event(&format!("{name} on local was lost"))));
}

fn lose(run: &Run, signal: Signal, names: &[&str]) {
    for name in names {
        let (victim, before) = (run.process(name), run.processes());
        victim.signal(signal);
        let is_successor = |role: &Process| role.command[1] == victim.command[1] && !before.contains(role);
        let successor = run.wait_for("a successor", || run.processes().into_iter().find(is_successor));
        if victim.command[1] == "clock" && Some(name) != names.last() {
            // Until it has synchronized with the reference there is no standby, and another loss would be two
            // at once.
            let log = run.folder().join(format!("logs/{}.log", successor.command[5]));
            let stands_by = || fs::read_to_string(&log).ok()?.contains("standing by").then_some(());
            run.wait_for("a standby", stands_by);
        }
    }
}

#[test]
fn a_run_passes_although_both_clocks_are_killed_at_once() {
    let run = Setup::new("faults.kinds = []\nworkload.duration = '8s'").under_load();
    let clocks = ["clock-0", "clock-1"].map(|name| run.process(name));
    // So that the standby can't take over between the two kills.
    clocks.iter().for_each(|clock| clock.signal(Signal::SIGSTOP));
    clocks.iter().for_each(|clock| clock.signal(Signal::SIGKILL));
    run.finish().assert_pass();
}

/// The first kill only tells the test when to freeze the drivers, so that they sleep through the second.
#[test]
fn a_fault_that_the_drivers_slept_through_is_retried() {
    let plan = r#"
        workload = { duration = "6s", timeout = "400ms" }
        tester.drivers = 2
        faults.scripts = [{ name = "two kills", start = "3s", steps = [
            { at = "0s", until = "400ms", fault.kill = "n1" },
            { at = "1200ms", until = "1600ms", fault.kill = "n2" },
        ] }]
    "#;
    let run = Setup::new(plan).start();
    let (first, second) = (run.store("n1"), run.store("n2"));
    let drivers = ["driver-0", "driver-1"].map(|name| run.process(name));
    first.await_end();
    drivers.iter().for_each(|driver| driver.signal(Signal::SIGSTOP));
    second.await_end();
    run.wait_for("the heal", || (run.store("n2").pid != second.pid).then_some(()));
    for driver in drivers {
        driver.try_signal(Signal::SIGCONT);
    }
    let outcome = run.finish();
    outcome.assert_pass();
    assert!(outcome.has_event("an attempt at kill of n1 and kill of n2 was retried"));
    assert_eq!(outcome.result.faults.len(), 2);
}

/// Their successors take seconds to come, which is longer than the plan's `quiet`.
#[test]
fn a_recovery_window_that_the_drivers_slept_through_is_extended() {
    let plan = r#"
        workload = { duration = "6s", timeout = "5s" }
        tester.drivers = 2
        faults.scripts = [
            { name = "first", start = "3s", steps = [{ at = "0s", until = "1s", fault.kill = "n1" }] },
            { name = "second", steps = [{ at = "0s", until = "400ms", fault.kill = "n2" }] },
        ]
    "#;
    let run = Setup::new(plan).start();
    let first = run.store("n1");
    let drivers = ["driver-0", "driver-1"].map(|name| run.process(name));
    first.await_end();
    drivers.iter().for_each(|driver| driver.signal(Signal::SIGSTOP));
    let outcome = run.finish();
    outcome.assert_pass();
    assert_eq!(outcome.result.faults.len(), 2);
}

/// They stop just before its last quarter, and the controller waits a second for them in every round.
#[test]
fn a_load_whose_end_the_drivers_slept_through_is_extended() {
    let run = Setup::new("workload.duration = '7s'\ntester.drivers = 2").start();
    let drivers = ["driver-0", "driver-1"].map(|name| run.process(name));
    run.await_progress("running");
    sleep(Duration::from_secs(5));
    for driver in drivers {
        driver.try_signal(Signal::SIGSTOP);
    }
    run.finish().assert_pass();
}

/// The controller must wait seconds to learn the time, and the drivers' successors come later still.
#[test]
fn a_load_whose_end_the_clock_slept_through_too_is_extended() {
    freeze_the_clock_and_then_the_drivers(7, Duration::from_millis(5800));
}

/// The last quarter then holds only operations that no exchange of clocks followed, which the record can't place.
#[test]
fn a_load_is_extended_until_its_last_quarter_has_service_that_was_timed() {
    freeze_the_clock_and_then_the_drivers(9, Duration::from_millis(7700));
}

fn freeze_the_clock_and_then_the_drivers(seconds: u32, after: Duration) {
    let run = Setup::new(&format!("workload.duration = '{seconds}s'\ntester.drivers = 2")).start();
    run.await_progress("running");
    let log = fs::read_to_string(run.folder().join("logs/clock-0.log")).unwrap_or_default();
    let reference = if log.contains("serving as the reference clock") { "clock-0" } else { "clock-1" };
    let sleepers = [reference, "driver-0", "driver-1"].map(|name| run.process(name));
    sleep(after);
    for sleeper in sleepers {
        sleep(Duration::from_millis(200));
        sleeper.try_signal(Signal::SIGSTOP);
    }
    run.finish().assert_pass();
}

#[test]
fn killing_the_controller() {
    survives(Signal::SIGKILL, &["controller-0", "controller-1"]);
}

#[test]
fn freezing_the_controller() {
    survives(Signal::SIGSTOP, &["controller-0", "controller-1"]);
}

#[test]
fn freezing_both_controllers_for_good_is_no_pass_and_every_key_is_decided() {
    let run = Setup::new("workload.duration = '10m'").under_load();
    let controllers = ["controller-0", "controller-1"].map(|name| run.process(name));
    controllers.iter().for_each(|controller| controller.signal(Signal::SIGSTOP));
    let outcome = run.finish();
    outcome.assert_because(Verdict::Invalid, &["the controller and its standby were both lost"]);
    let keys = outcome.result.run_verdict.keys();
    assert!(keys.total > 0 && keys.passed == keys.total, "{keys:?}");
    assert!(!controllers.iter().any(Process::is_alive));
}

#[test]
fn killing_the_reference_clock() {
    survives(Signal::SIGKILL, &["clock-0", "clock-1"]);
}

#[test]
fn freezing_the_reference_clock() {
    survives(Signal::SIGSTOP, &["clock-0", "clock-1"]);
}

#[test]
fn killing_the_nemesis_and_the_checker() {
    survives(Signal::SIGKILL, &["nemesis-0", "checker-0"]);
}

#[test]
fn freezing_the_nemesis_and_the_checker() {
    survives(Signal::SIGSTOP, &["nemesis-0", "checker-0"]);
}

/// Its log is a pipe, which the agent can't open until we do.
#[test]
fn a_role_that_is_slow_to_start_is_waited_for_and_holds_up_no_other() {
    let run = Setup::new("workload.duration = '15s'").under_load();
    let log = run.folder().join("logs/driver-2.log");
    mkfifo(&log, Mode::S_IRWXU).unwrap();
    run.process("driver-0").kill();
    lose(&run, Signal::SIGKILL, &["checker-0"]);
    sleep(Duration::from_secs(7));
    let _open = File::options().read(true).write(true).open(&log).unwrap();
    fs::remove_file(log).unwrap();
    let outcome = run.finish();
    outcome.assert_pass();
    assert!(!outcome.has_event("driver-2 on local was lost"), "{:#?}", outcome.result.events);
}

/// After a kill the store takes `seconds` to start, against a limit of 8 s. From 2 s to 16 s there is no nemesis.
fn with_no_nemesis_at_the_limit(seconds: u32) -> Outcome {
    let plan = format!(
        r#"store.command = ["sh", "-c", """
            if [ -e /data/ran ] && mkdir /data/slept; then echo slow start; sleep {seconds}; fi; touch /data/ran
            exec faultline-refstore --node={{{{ node.number }}}} --peers=198.18.0.1,198.18.0.2,198.18.0.3 --data=/data/store"""]
        store.ready.heal = "8s"
        workload.duration = "4s"
        faults.scripts = [{{ name = "kill", start = "1s", steps = [{{ at = "0s", until = "300ms", fault.kill = "all" }}] }}]"#
    );
    let run = Setup::new(&plan).under_load();
    let log = |name: &str| run.folder().join(format!("logs/{name}.log"));
    run.wait_for("the restart", || {
        fs::read_to_string(log("n1")).unwrap().contains("slow start").then_some(())
    });
    mkfifo(&log("nemesis-1"), Mode::S_IRWXU).unwrap();
    sleep(Duration::from_secs(2));
    run.process("nemesis-0").kill();
    sleep(Duration::from_secs(14));
    let _open = File::options().read(true).write(true).open(log("nemesis-1")).unwrap();
    fs::remove_file(log("nemesis-1")).unwrap();
    run.finish()
}

#[test]
fn a_store_that_recovers_in_time_passes_although_no_nemesis_saw_that() {
    with_no_nemesis_at_the_limit(3).assert_pass();
}

#[test]
fn a_store_that_recovers_late_does_not_pass_although_no_nemesis_saw_that() {
    with_no_nemesis_at_the_limit(12)
        .assert_because(Verdict::Invalid, &["was not ready within 8s", "had not watched it fail"]);
}

#[test]
fn a_lost_write_is_found_though_its_driver_and_its_checker_are_gone() {
    let run = Setup::new(ONE_LOST_WRITE).under_load();
    let log = run.folder().join("logs/n1.log");
    run.wait_for("the bug", || fs::read_to_string(&log).unwrap().contains("fired").then_some(()));
    // So that the acknowledgement is on record, and the write can't be taken for one that never happened.
    sleep(Duration::from_secs(2));
    lose(&run, Signal::SIGKILL, &["driver-0", "driver-1", "checker-0"]);
    let outcome = run.finish();
    outcome.assert_verdict(Verdict::Violation);
    assert!(outcome.verify());
}

/// The phases after the load are short, so a loss may come too late to test anything, and is then repeated in
/// another run. Every run must end as `expect` says, the late ones too.
fn strike_while(phase: &str, plan: &str, expect: impl Fn(&Outcome)) {
    let was_in_time = (0..5).any(|_| {
        let run = Setup::new(plan).under_load();
        let log = |name: &str| fs::read_to_string(run.folder().join(format!("logs/{name}.log"))).unwrap();
        let leader =
            ["controller-0", "controller-1"].into_iter().find(|name| log(name).contains("leading")).unwrap();
        let victims = [leader, "checker-0", "driver-0", "recorder-0"].map(|name| run.process(name));
        run.wait_for(phase, || log(leader).contains(&format!(": {phase}")).then_some(()));
        let all_hit = victims.map(|victim| victim.try_signal(Signal::SIGKILL)) == [true; 4];
        let was_undecided = !run.folder().join("result.json").exists();
        expect(&run.finish());
        all_hit && was_undecided
    });
    assert!(was_in_time, "no blow fell before the verdict");
}

#[test]
fn losing_four_roles_at_once_during_the_final_reads() {
    strike_while(
        "final reads",
        "workload = { keys = 1000000, distribution = 'uniform' }",
        Outcome::assert_pass,
    );
}

#[test]
fn losing_four_roles_at_once_while_a_pass_is_checked() {
    strike_while("checking", "", Outcome::assert_pass);
}

#[test]
fn losing_four_roles_at_once_while_a_violation_is_checked() {
    strike_while("checking", ONE_LOST_WRITE, |outcome| {
        outcome.assert_verdict(Verdict::Violation);
        assert!(outcome.verify());
    });
}

/// The drain is long enough for some to fall in it.
#[test]
fn killing_drivers_that_hold_messages_loses_none() {
    let run = Setup::new("workload = { model = 'at-least-once-queue', mix = { enqueue = 3, dequeue = 1 } }")
        .under_load();
    lose(&run, Signal::SIGKILL, &["driver-1"]);
    run.await_progress("final reads");
    lose(&run, Signal::SIGKILL, &["driver-0"]);
    run.finish().assert_pass();
}

/// A connection whose answers are dropped stands in for a timed-out dequeue that the kernel is still sending.
#[test]
fn as_root_a_drain_waits_for_what_any_driver_is_still_sending() {
    let run = Setup::new("workload = { model = 'at-least-once-queue', duration = '8s' }").under_load();
    let driver = run.process("driver-1");
    driver.in_network(
        "nft 'add table ip cut; add chain ip cut in { type filter hook input priority 0; }
              add rule ip cut in tcp sport 9 drop'",
    );
    let straggler = driver.intrude("--net", "exec 3<>/dev/tcp/198.18.0.1/9");
    run.await_progress("final reads");
    sleep(Duration::from_secs(6));
    assert!(run.command.is_alive(), "the drain did not wait");
    drop(straggler);
    run.finish().assert_pass();
}

/// As when a laptop sleeps: every lease runs out at once.
#[test]
fn freezing_the_agent_for_longer_than_a_lease_invents_nothing() {
    let run = Setup::new(FAULTS).under_load();
    let agent = run.agent();
    agent.signal(Signal::SIGSTOP);
    sleep(Duration::from_secs(5));
    agent.signal(Signal::SIGCONT);
    run.finish().assert_pass();
}

/// As on a machine so overloaded that both lose their leases. No operation was issued, so none can be missing.
#[test]
fn a_run_whose_controllers_stall_before_the_load_is_not_incomplete() {
    let run = Setup::new("store.command = ['sleep', '600']").start();
    run.await_progress("starting");
    let controllers = ["controller-0", "controller-1"].map(|name| run.process(name));
    controllers.iter().for_each(|controller| controller.signal(Signal::SIGSTOP));
    let outcome = run.finish();
    outcome.assert_because(Verdict::Invalid, &["the controller and its standby were both lost"]);
    assert_eq!(e2e::check(&outcome.folder()).verdict(), Verdict::Invalid);
}

#[test]
fn a_checker_goes_on_from_a_checkpoint_and_still_certifies_the_whole_record() {
    let run = Setup::new("workload.duration = '18s'").under_load();
    // The checkpoint then includes a stream that has ended.
    run.process("driver-0").kill();
    run.wait_for("a checkpoint", || {
        std::fs::read_dir(run.folder().join("work/checkpoints")).ok()?.next().map(drop)
    });
    run.process("checker-0").kill();
    let outcome = run.finish();
    outcome.assert_pass();
    let log = std::fs::read_to_string(outcome.folder().join("logs/checker-1.log")).unwrap();
    assert!(log.contains("went on from a checkpoint"), "{log}");
}
