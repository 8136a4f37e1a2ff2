//! Runs on the simulated engine. Each is decided by its seed, however busy the machine is.

use std::fs;
use std::path::Path;
use std::process::{Command, Stdio};

use e2e::{Outcome, Setup, faultline, output, printed};
use nix::sys::signal::Signal;
use serde_json::Value;
use verdict::Verdict;

pub const REFSTORE: &str =
    "faultline-refstore --node={{ node.number }} --peers=198.18.0.1,198.18.0.2,198.18.0.3 --data=/data/db";
pub const FAULTS: &str = "workload = { rate = 100, duration = '8s' }
    faults.kinds = ['partition', 'kill', 'power-loss', 'crash-point']";
pub const KILL_ALL: &str = "workload = { rate = 100, duration = '3s' }
    faults.scripts = [{ name = 'it', start = '1s', steps = [{ at = '0s', until = '400ms', fault.kill = 'all' }] }]";

pub fn simulated(changes: &str) -> Setup {
    Setup::new(changes).flags(&["--engine", "simulated"])
}

/// Each node runs this `script` before each start of its store.
pub fn starting_with(script: &str, changes: &str) -> Setup {
    simulated(&format!("store.command = ['sh', '-c', '''{script}\nexec {REFSTORE}''']\n{changes}"))
}

#[track_caller]
fn replay(folder: &Path, code: u8) -> Value {
    let replay = faultline().args(["replay", "--json"]).arg(folder).output().unwrap();
    serde_json::from_str(&printed(replay, code.into())).unwrap()
}

#[track_caller]
pub fn assert_replays(outcome: &Outcome) {
    let replayed = replay(&outcome.folder(), outcome.verdict().exit_code());
    assert_eq!(
        (&replayed["identical"], replayed["trace"].as_str()),
        (&true.into(), outcome.result.trace.as_deref())
    );
}

fn history(outcome: &Outcome) -> String {
    fs::read_to_string(outcome.export("jsonl").unwrap()).unwrap()
}

#[test]
fn a_correct_store_passes_under_faults_and_one_seed_gives_one_history() {
    let [first, second, other] =
        ["1", "1", "2"].map(|seed| simulated(FAULTS).flags(&["--seed", seed]).finish());
    first.assert_pass();
    assert_eq!(first.result.run_verdict.headline(), "pass (simulated)");
    assert!(first.result.faults.len() >= 4 && first.result.faults.iter().all(|fault| fault.confirmed));
    assert!(first.result.trace == second.result.trace && history(&first) == history(&second));
    assert!(first.result.trace != other.result.trace && history(&first) != history(&other));
    assert_replays(&first);
}

#[test]
fn a_user_with_no_privilege_gets_the_same_run() {
    let (own, unprivileged) = (simulated(KILL_ALL).finish(), simulated(KILL_ALL).without_root().finish());
    unprivileged.assert_pass();
    assert_eq!(own.result.trace, unprivileged.result.trace);
}

#[test]
fn a_lost_write_is_a_violation_that_has_been_replayed() {
    let outcome = starting_with("rm -rf /data/db", KILL_ALL).finish();
    outcome.assert_verdict(Verdict::Violation);
    assert_eq!(outcome.result.repeatable, Some(true));
    assert!(outcome.verify());
    assert_replays(&outcome);
}

#[test]
fn a_seeded_bug_ends_a_run_that_fails_fast_at_the_same_moment_in_its_replay() {
    let plan = "vars.bug = 'follower-reads'\nworkload = { rate = 200, duration = '10m' }\nfaults.kinds = ['partition']";
    let outcome = simulated(plan).flags(&["--fail-fast"]).finish();
    outcome.assert_verdict(Verdict::Violation);
    assert!(outcome.result.load.seconds < 60.0 && outcome.result.repeatable == Some(true));
}

#[test]
fn a_crash_is_blamed_on_the_store_once_its_run_without_faults_has_passed() {
    let crashes_once = "if [ -e /data/ran ] && mkdir /data/crashed; then exit 3; fi; touch /data/ran";
    let outcome = starting_with(crashes_once, KILL_ALL).finish();
    outcome.assert_because(Verdict::StoreFailure, &["crashed with exit code 3"]);
    assert_eq!((outcome.result.repeatable, outcome.result.leads.len()), (Some(true), 0));
    assert_replays(&outcome);
}

#[test]
fn a_crash_that_needs_no_fault_rules_out_a_pass_and_is_not_blamed_on_the_store() {
    let crashes_once =
        format!("if [ {{{{ node.number }}}} = 2 ] && mkdir /data/ran; then timeout 2 {REFSTORE}; exit 3; fi");
    let outcome = starting_with(&crashes_once, "workload.rate = 100").finish();
    outcome.assert_because(Verdict::Invalid, &["not attributed to the store", "n2 crashed with exit code 3"]);
    assert!(outcome.result.store_failures.is_empty() && outcome.result.leads.len() == 1);
    assert!(outcome.folder().join("simulation/control/result.json").exists());
}

/// Every start looks for another file in the same missing directory, and does without it.
#[test]
fn a_crash_is_not_blamed_on_a_store_that_looked_for_an_unemulated_file_only_after_a_fault() {
    let after_a_kill = |command: &str| {
        let script = format!(
            "cat /proc/sys/fs/nr_open /proc/self/cgroup
            if [ -e /data/ran ] && mkdir /data/crashed; then {command} || exit 3; fi; touch /data/ran"
        );
        starting_with(&script, KILL_ALL).finish()
    };
    let outcome = after_a_kill("cat /proc/sys/fs/file-max");
    outcome.assert_because(Verdict::Invalid, &["look for /proc/sys/fs/file-max, which", "not attributed"]);
    assert!(outcome.result.store_failures.is_empty() && outcome.result.leads.len() == 1);
    assert_replays(&outcome);

    let outcome = after_a_kill("cat /proc/self/cgroup /proc/99999/stat /data/none");
    outcome.assert_because(Verdict::StoreFailure, &["crashed with exit code 3"]);
    assert_replays(&outcome);
}

/// A limit of 1 ns stands for a machine that is too slow for the run's own.
#[test]
fn a_replay_reaches_the_checkers_time_limits_only_where_its_run_did() {
    let with_limit = |limit: &str| {
        starting_with("rm -rf /data/db", &format!("tester.key_timeout = '{limit}'\n{KILL_ALL}")).finish()
    };
    for (own, other, verdict) in [("31s", "1ns", Verdict::Violation), ("1ns", "31s", Verdict::Unknown)] {
        let outcome = with_limit(own);
        outcome.assert_verdict(verdict);
        let file = outcome.folder().join("simulation/inputs.json");
        let (inputs, field) = (fs::read_to_string(&file).unwrap(), |it| format!(r#""key_timeout":"{it}""#));
        assert!(inputs.contains(&field(own)), "{inputs}");
        fs::write(file, inputs.replace(&field(own), &field(other))).unwrap();
        assert_replays(&outcome);
    }
}

/// `ipcmk` makes a System V queue, 3 s after its node has restarted.
fn with_a_late_unsupported_call(script: &str, changes: &str) -> Outcome {
    let late_call = "if [ -e /data/ran ]; then (sleep 3; ipcmk -Q) & fi; touch /data/ran";
    starting_with(&format!("{script}\n{late_call}"), &changes.replace("'3s'", "'1m'")).finish()
}

#[test]
fn a_call_that_is_not_emulated_is_named_and_is_no_failure_of_the_store() {
    let outcome = with_a_late_unsupported_call("", KILL_ALL);
    outcome.assert_because(Verdict::Invalid, &["msgget", "does not emulate"]);
    assert!(outcome.result.store_failures.is_empty() && outcome.result.leads.is_empty());
    assert!(outcome.result.run_verdict.keys().passed > 0 && outcome.result.load.seconds < 10.0);
    assert_replays(&outcome);
}

#[test]
fn a_violation_before_a_call_that_is_not_emulated_stands() {
    let outcome = with_a_late_unsupported_call("rm -rf /data/db", KILL_ALL);
    outcome.assert_verdict(Verdict::Violation);
    assert!(outcome.result.run_verdict.reasons().iter().any(|reason| reason.why.contains("msgget")));
}

#[test]
fn a_replay_has_its_own_copy_of_each_file_and_says_where_a_changed_one_made_a_difference() {
    let setup = starting_with(
        "sh /files/pause",
        &format!("store.ship = ['faultline-refstore', 'pause']\n{KILL_ALL}"),
    );
    fs::write(setup.path("pause"), "if [ -e /data/ran ]; then sleep 0.1; fi; touch /data/ran").unwrap();
    let outcome = setup.finish();
    fs::remove_file(outcome.beside("pause")).unwrap();
    let moved = outcome.beside("moved");
    output(Command::new("cp").arg("-r").arg(outcome.folder()).arg(&moved));
    assert_eq!(replay(&moved, 0)["identical"], true);

    fs::write(
        moved.join("simulation/files/pause"),
        "if [ -e /data/ran ]; then sleep 0.3; fi; touch /data/ran",
    )
    .unwrap();
    let system_files = moved.join("simulation/system-files.txt");
    let library =
        fs::read_to_string(&system_files).unwrap().lines().find(|it| it.contains("/libc.so")).unwrap()[17..]
            .to_owned();
    fs::write(system_files, format!("0 {library}\n")).unwrap();
    let replayed = replay(&moved, verdict::EXIT_INTERNAL);
    assert_eq!((&replayed["identical"], &replayed["verdict"]), (&false.into(), &"pass".into()));
    assert_eq!(replayed["changed"][0], "simulation/files/pause has been changed");
    assert_eq!(replayed["changed"][1], format!("{library} is not the one that the run had"));
    let difference = &replayed["first_difference"];
    assert!(difference["calls_before_s"].as_f64().unwrap() < 3.0, "{difference}");
    assert_ne!(difference["operation"][0], difference["operation"][1]);
}

#[test]
fn a_run_that_was_cancelled_is_cancelled_at_the_same_moment_in_its_replay() {
    let run = simulated("workload = { rate = 100, duration = '10h' }").start();
    run.await_progress("op/s");
    run.command.signal(Signal::SIGINT);
    let outcome = run.finish();
    outcome.assert_because(Verdict::Invalid, &["cancelled"]);
    assert_replays(&outcome);
}

#[test]
fn an_interrupted_replay_is_not_compared_with_its_run() {
    let outcome = simulated("workload = { rate = 100, duration = '1s' }").finish();
    let (inputs, out) = (outcome.folder().join("simulation/inputs.json"), outcome.beside("replay"));
    // This replay would go on for hours, so the signal can't come too late.
    let mut pinned: Value = serde_json::from_slice(&fs::read(&inputs).unwrap()).unwrap();
    pinned["inputs"]["plan"]["workload"]["duration"] = "10h".into();
    fs::write(inputs, pinned.to_string()).unwrap();
    let mut command = faultline();
    command.args(["replay", "--json", "--out"]).args([&out, &outcome.folder()]);
    let replay = command.stdout(Stdio::piped()).stderr(Stdio::null()).spawn().unwrap();
    e2e::wait_until("the replay's first node", || out.join("logs/n1.log").exists());
    nix::sys::signal::kill(nix::unistd::Pid::from_raw(replay.id() as i32), Signal::SIGINT).unwrap();
    let said: Value = serde_json::from_slice(&replay.wait_with_output().unwrap().stdout).unwrap();
    assert_eq!(said["error"], "the replay was interrupted");
}

#[test]
fn a_saved_plan_warns_of_a_shipped_file_that_has_changed() {
    let setup =
        simulated("store.ship = ['faultline-refstore', 'note']\nworkload = { rate = 100, duration = '1s' }");
    fs::write(setup.path("note"), "first").unwrap();
    let outcome = setup.finish();
    fs::write(outcome.beside("note"), "second").unwrap();
    let mut again = faultline();
    again.arg("run").arg(outcome.folder().join("plan.toml")).arg("--out").arg(outcome.beside("again"));
    let said = String::from_utf8(again.output().unwrap().stderr).unwrap();
    assert!(said.contains("note is not the build that this plan was saved with"), "{said}");
}

#[test]
fn an_interrupted_run_reports_its_failure_without_replaying_it() {
    let run = simulated("vars.bug = 'follower-reads'\nworkload = { rate = 200, duration = '10h' }").start();
    e2e::wait_until("a violation", || run.folder().join("confirmed.json").exists());
    run.command.signal(Signal::SIGINT);
    let outcome = run.finish();
    assert_eq!((outcome.verdict(), outcome.result.repeatable), (Verdict::Violation, None));
}

#[test]
fn a_run_whose_supervisor_is_killed_does_not_pass_and_leaves_no_process() {
    let run = simulated("workload = { rate = 100, duration = '10h' }").start();
    run.await_progress("op/s");
    let supervisor = run.agent();
    let mut started = supervisor.children();
    started.extend(started.clone().iter().flat_map(e2e::Process::children));
    supervisor.signal(Signal::SIGKILL);
    let outcome = run.finish();
    assert_eq!(outcome.verdict(), Verdict::Incomplete);
    assert!(
        outcome.result.run_verdict.reasons().iter().any(|reason| reason.why.contains("supervisor has died"))
    );
    assert!(started.len() >= 2);
    e2e::wait_until("the simulator to end", || started.iter().all(|process| !process.is_alive()));
}

#[test]
fn the_simulator_has_no_privilege_no_network_and_nothing_of_the_run() {
    let run = simulated("workload = { rate = 100, duration = '10h' }").start();
    run.await_progress("op/s");
    let simulator = run.agent().children()[0].children().remove(0);
    let status = fs::read_to_string(simulator.path("status")).unwrap();
    assert!(status.contains("CapEff:\t0000000000000000") && status.contains("NoNewPrivs:\t1"), "{status}");
    assert!(!status.contains("Uid:\t0\t"), "{status}");
    let devices = fs::read_to_string(simulator.path("net/dev")).unwrap();
    assert!(devices.lines().skip(2).all(|device| device.split_whitespace().nth(1) == Some("0")), "{devices}");
    assert_ne!(fs::read_link(simulator.path("ns/net")).unwrap(), fs::read_link("/proc/self/ns/net").unwrap());
    assert!(!simulator.path("root").join(run.folder().strip_prefix("/").unwrap()).exists());
    for descriptor in fs::read_dir(simulator.path("fd")).unwrap().flatten() {
        let target = fs::read_link(descriptor.path()).unwrap_or_default();
        assert!(
            !target.starts_with(run.folder()) || target.starts_with(run.folder().join("simulation/files"))
        );
    }
}

#[test]
fn a_store_starts_from_the_disks_that_a_simulated_run_saved() {
    let first = simulated("tester.save_disks = true\nworkload = { rate = 100, duration = '2s' }").finish();
    first.assert_pass();
    let disks = first.folder().join("disks/final");
    let second =
        simulated(&format!("store.start_from = {disks:?}\nworkload = {{ rate = 100, duration = '2s' }}"))
            .finish();
    second.assert_pass();
    assert!(second.result.run_verdict.keys().total > first.result.run_verdict.keys().total);
    assert_replays(&second);
}

#[test]
fn a_run_from_saved_disks_begins_after_their_last_change() {
    let script = "touch /data/now; [ /data/later -nt /data/now ] && exit 1
        (sleep 2; touch /data/later) &";
    let load = "workload = { rate = 100, duration = '3s' }";
    let first = starting_with(script, &format!("tester.save_disks = true\n{load}")).finish();
    first.assert_pass();
    let disks = first.folder().join("disks/final");
    starting_with(script, &format!("store.start_from = {disks:?}\n{load}")).finish().assert_pass();
}

/// What `faultline doctor` says of simulating the plan.
fn doctor(setup: Setup) -> Value {
    let examined = output(faultline().args(["doctor", "--json"]).arg(setup.path("plan.toml")));
    serde_json::from_str::<Value>(&examined).unwrap()["simulation"].take()
}

#[test]
fn the_doctor_replays_a_store_that_can_be_simulated_and_names_the_programs_that_are_not_shipped() {
    let found = doctor(starting_with("", KILL_ALL));
    assert!(found["can_simulate"] == true && found["replayed_identically"] == true, "{found:#}");
    assert!(found["replay_limits"].to_string().contains("does not ship sh."), "{found:#}");
}

#[test]
fn the_doctor_says_why_a_store_cannot_be_simulated() {
    for (setup, cause) in [
        (starting_with("[ -e /data/ran ] && ipcmk -Q; touch /data/ran", KILL_ALL), "called msgget"),
        (starting_with("cat /proc/diskstats || exit", KILL_ALL), "with no faults"),
        (starting_with("cat /proc/diskstats || exit", KILL_ALL), "/proc/diskstats"),
        (Setup::new("store.objectives.latency = '100ms'"), "an objective for latency"),
    ] {
        let found = doctor(setup);
        assert!(found["can_simulate"] == false && found["problem"].to_string().contains(cause), "{found:#}");
    }
}

#[test]
fn an_objective_for_latency_and_the_replay_of_a_real_run_are_refused() {
    assert!(simulated("store.objectives.latency = '100ms'").refusal().contains("objective for latency"));
    let real = e2e::repository("tests/e2e/tests/check/record-version-5");
    assert!(replay(&real, verdict::EXIT_USAGE)["error"].as_str().unwrap().contains("only a simulated run"));
}
