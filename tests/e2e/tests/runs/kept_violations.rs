//! A violation that a run has confirmed is in its result, whatever then happens to the tester.

use std::path::PathBuf;
use std::thread::sleep;
use std::time::Duration;

use e2e::{HostDisk, Run, Setup, check, require_root};
use nix::sys::signal::Signal;
use verdict::{RunDir, Verdict};

const PLAN: &str = "vars.bug = 'dropped-write:1/3'\nworkload.duration = '10m'";

fn until_a_violation(setup: Setup) -> Run {
    let run = setup.start();
    run.await_progress("violation:");
    run
}

#[track_caller]
fn assert_kept(run: Run) {
    let outcome = run.finish();
    for run_verdict in [&outcome.result.run_verdict, &check(&outcome.folder())] {
        let violations = run_verdict.violations();
        assert!(
            violations.iter().any(|violation| !violation.witness.is_empty()),
            "{:#?}",
            run_verdict.reasons()
        );
    }
}

#[test]
fn a_run_that_is_abandoned_keeps_its_violation() {
    let run = until_a_violation(Setup::new(PLAN));
    // So that the first interrupt can't end the run before the second comes.
    let controllers = ["controller-0", "controller-1"].map(|name| run.process(name));
    controllers.iter().for_each(|controller| controller.signal(Signal::SIGSTOP));
    run.command.signal(Signal::SIGINT);
    run.await_progress("interrupt again");
    run.command.signal(Signal::SIGTERM);
    assert_kept(run);
}

#[test]
fn a_run_that_loses_its_coordination_store_keeps_its_violation() {
    let run = until_a_violation(Setup::new(PLAN));
    // The command reads the violation once to print it, and once to keep it.
    sleep(Duration::from_secs(1));
    run.agent().kill();
    assert_kept(run);
}

/// As when its terminal is closed, or its CI job is ended.
#[test]
fn a_run_whose_command_is_killed_keeps_its_violation_for_a_check() {
    let mut run = until_a_violation(Setup::new(PLAN));
    let run_dir = RunDir::at(run.folder());
    run.wait_for("the violation is saved", || (!run_dir.facts().unwrap().confirmed.is_empty()).then_some(()));
    let processes = run.processes();
    run.command.kill();
    run.end();
    processes.iter().for_each(|process| process.await_end());
    let run_verdict = check(run_dir.folder());
    assert_eq!(run_verdict.verdict(), Verdict::Incomplete);
    assert!(run_verdict.violations().iter().any(|violation| !violation.witness.is_empty()));
}

#[test]
fn a_run_that_loses_its_coordination_store_keeps_its_doubt_of_the_clocks() {
    let run = until_a_violation(Setup::new(&format!("tester.clock_error.drift_ppm = 50000\n{PLAN}")));
    sleep(Duration::from_secs(3));
    run.agent().kill();
    assert!(RunDir::at(run.finish().folder()).facts().unwrap().clocks_are_suspect);
}

#[test]
fn a_run_with_a_suspect_clock_saves_the_violations_that_hold_under_causal_bounds() {
    let run = until_a_violation(Setup::new(&format!("tester.clock_error.drift_ppm = 50000\n{PLAN}")));
    let run_dir = RunDir::at(run.folder());
    let is_saved = || run_dir.facts().unwrap().confirmed.iter().any(|it| it.under_causal_bounds);
    run.wait_for("a violation is saved under causal bounds", || is_saved().then_some(()));
    run.agent().kill();
    assert_kept(run);
}

#[test]
fn as_root_a_run_whose_disk_stays_full_keeps_its_violation() {
    let (setup, disk) = (Setup::new(PLAN), HostDisk::new(512));
    disk.mount_on(&setup.path("run"));
    let run = until_a_violation(setup);
    // The trouble is dated from the last sample that did not show it.
    sleep(Duration::from_secs(1));
    disk.fill();
    let run_verdict = run.finish().result.run_verdict;
    assert!(run_verdict.keys().violated > 0, "{:#?}", run_verdict.reasons());
}

#[test]
fn as_root_a_crash_is_the_stores_failure_although_the_run_dies_as_soon_as_it_has_said_so() {
    require_root();
    let mut run = Setup::new("faults.kinds = []\nworkload.duration = '10m'").under_load();
    run.store("n2").signal(Signal::SIGABRT);
    let agent = run.agent();
    run.await_progress("n2 crashed");
    run.command.kill();
    run.end();
    agent.await_end();
    let checked = check(&run.folder());
    assert!(
        checked.reasons().iter().any(|it| it.verdict == Verdict::StoreFailure),
        "{:#?}",
        checked.reasons()
    );
}

#[test]
fn a_missed_recovery_is_the_stores_failure_although_the_run_dies_before_its_record_is_sealed() {
    let store = "mkdir /data/started || exec sleep 600; exec faultline-refstore --node={{ node.number }} \
                 --peers={{ nodes | each('{address}') | join(',') }} --data=/data";
    let script = "{ name = 's', start = '2s', steps = [{ at = '0s', until = '200ms', fault.kill = 'all' }] }";
    let mut run = Setup::new(&format!(
        "store.command = ['sh', '-c', \"{store}\"]\nstore.ready.heal = '4s'\nworkload.duration = '10m'\n\
         faults = {{ kinds = [], scripts = [{script}] }}"
    ))
    .under_load();
    let agent = run.agent();
    let has_a_miss = || !RunDir::at(run.folder()).confirmed().circumstances.missed.is_empty();
    run.wait_for("a miss is saved", || has_a_miss().then_some(()));
    run.command.kill();
    run.end();
    agent.await_end();
    let checked = check(&run.folder());
    assert!(
        checked.reasons().iter().any(|it| it.verdict == Verdict::StoreFailure),
        "{:#?}",
        checked.reasons()
    );
}

/// Without the saved copy, the folder is that of a run whose checker had fallen behind.
#[test]
fn a_check_finds_a_violation_in_a_record_with_no_manifest() {
    let mut run = until_a_violation(Setup::new(PLAN));
    let (run_dir, processes) = (RunDir::at(run.folder()), run.processes());
    let prefix_end = || Some(run_dir.facts().ok()?.prefix?.until.0);
    // A round that ends after the violation may have begun before it. The next one can't have.
    let mut last = prefix_end();
    for _ in 0..3 {
        last = Some(run.wait_for("the prefix grows", || prefix_end().filter(|end| Some(*end) > last)));
    }
    run.command.kill();
    run.end();
    processes.iter().for_each(|process| process.await_end());
    run_dir.remove_confirmed();
    let checked = check(run_dir.folder());
    assert!(
        checked.verdict() == Verdict::Incomplete && checked.keys().violated > 0,
        "{:#?}",
        checked.reasons()
    );

    // The other streams read what this one wrote, so nothing can be concluded without it.
    let files = e2e::frame_files(&run_dir.record());
    let of_first_stream = |path: &&PathBuf| path.file_name().unwrap().to_string_lossy().starts_with("s0-");
    files.iter().filter(of_first_stream).for_each(|path| std::fs::remove_file(path).unwrap());
    assert_eq!(check(run_dir.folder()).keys().violated, 0);
}
