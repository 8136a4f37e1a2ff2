//! What can be fetched of a run that ended badly, and what its machines may then prune.

use std::fs;
use std::io::Read;
use std::path::PathBuf;
use std::process::{Child, Output, Stdio};
use std::time::Duration;

use agent::archive::{self, Archived};
use agent::{Agent, Reservation, Survey};
use controller::Submission;
use coordination::{Role, RoleKind, RunId, cancellation};
use e2e::{Process, check, output, printed, verify};
use nix::sys::signal::Signal;
use plan::Plan;
use results::{Phase, Status};
use serde_json::Value;
use verdict::{Facts, RunDir, Verdict};

use crate::runs::{MACHINES, PLAN, loaded, result, submit};
use crate::{Fleet, admitted, eventually};

async fn await_release(fleet: &Fleet) {
    let red = fleet.access("team-red");
    eventually("no run has a claim", async || Survey::take(&red).await.unwrap().claims.is_empty()).await;
}

async fn entry(fleet: &Fleet, run: &RunId) -> Archived {
    fleet.access("team-red").team().unwrap().wait_for(&Archived::ALL.key(run)).await.unwrap()
}

#[tokio::test]
async fn as_root_a_run_that_died_is_listed_and_is_archived_with_its_facts_but_not_without_a_silent_machine() {
    let fleet = Fleet::up(MACHINES, 1);
    let (mut user, run, store) = loaded(&fleet, "10m").await;
    user.kill().unwrap();
    user.wait().unwrap();
    let silent = store.values(&Role::of_kind(RoleKind::Recorder)).await.unwrap().remove(0).machine;
    output(&mut fleet.command("operator", &["fleet", "cancel", run.as_str(), "--force"]));
    await_release(&fleet).await;
    let listed: Value =
        serde_json::from_str(&output(&mut fleet.command("team-red", &["fleet", "runs"]))).unwrap();
    assert_eq!([&listed["runs"][0]["run"], &listed["runs"][0]["state"]], [run.as_str(), "unarchived"]);

    let fetch = |out| {
        fleet.command("team-red", &["fleet", "fetch", run.as_str(), "--archive", out]).output().unwrap()
    };
    fleet.agent(&silent).signal(Signal::SIGSTOP);
    let partial = fetch("--out=partial");
    fleet.agent(&silent).signal(Signal::SIGCONT);
    assert!(printed(partial, 70).contains(silent.as_str()));
    assert_eq!(check(&fleet.folder.path("partial")).verdict(), Verdict::Incomplete);

    let red = fleet.access("team-red");
    let holders = || -> Vec<String> {
        let machines = (1..=MACHINES).map(|number| format!("m{number}"));
        machines.filter(|machine| fleet.data(machine).join(format!("runs/red/{run}")).exists()).collect()
    };
    eventually("the others prune the run", async || {
        holders().iter().all(|machine| machine == silent.as_str())
    })
    .await;
    eventually("the silent machine answers", async || {
        let back = red.machines().await.unwrap().into_iter().find(|machine| machine.name == silent);
        let Some(back) = back else { return false };
        Agent::new(&red, &run, &back).files(&Default::default()).await.is_ok()
    })
    .await;
    tokio::time::sleep(Duration::from_secs(3)).await;
    assert_eq!(holders(), [silent.as_str()]);

    printed(fetch("--out=whole"), 0);
    eventually("the last machine prunes the run", async || holders().is_empty()).await;
    let attach = fleet.command("team-red", &["fleet", "attach", run.as_str()]).stdout(Stdio::piped()).spawn();
    assert_eq!(result(attach.unwrap())["verdict"], "incomplete");
}

#[tokio::test]
async fn as_root_the_files_of_recorders_that_died_together_are_archived() {
    let fleet = Fleet::up_with(MACHINES, 1, &[("FAULTLINE_KEEP", "1h")]);
    let (user, run, store) = loaded(&fleet, "10s").await;
    let recorders = store.values(&Role::of_kind(RoleKind::Recorder)).await.unwrap();
    let processes =
        recorders.iter().map(|role| Process::with_arguments(&[run.as_str(), role.name.as_str()]).remove(0));
    let processes: Vec<_> = processes.collect();
    let acknowledged = store.value(&controller::STATUS).await.unwrap().unwrap().acknowledged;
    for signal in [Signal::SIGSTOP, Signal::SIGKILL] {
        processes.iter().for_each(|process| process.signal(signal));
    }
    let result = result(user);
    assert!(result["record"]["recorded"].as_u64() >= Some(acknowledged), "{}", result["record"]);
    assert_eq!(result["keys"]["violated"], 0);

    output(&mut fleet.command("team-red", &["fleet", "fetch", run.as_str(), "--out=again"]));
    let again = fleet.folder.path("again");
    let checked = check(&again);
    assert_eq!(result["operations"], checked.operations());
    if checked.verdict() != Verdict::Incomplete {
        assert_eq!(result["record"]["recorded"], result["record"]["issued"]);
        assert_eq!(verify(&again), 0);
    }
    assert_eq!(result["verdict"], checked.verdict().to_string());
    let mut compared = 0;
    for Role { name, machine, .. } in recorders {
        let folder = fleet.data(machine).join(format!("runs/red/{run}/record/{name}"));
        for file in fs::read_dir(folder).into_iter().flatten().flatten().filter(|file| file.path().is_file())
        {
            let copy = fleet.folder.path(&format!("again/record/{name}")).join(file.file_name());
            assert!(
                fs::read(&copy).ok() == fs::read(file.path()).ok(),
                "{} was not archived",
                copy.display()
            );
            compared += 1;
        }
    }
    assert!(compared > 0);
}

#[tokio::test]
async fn as_root_an_interrupt_ends_a_command_that_waits_for_frozen_keepers() {
    let fleet = Fleet::up_with(MACHINES, 1, &[("FAULTLINE_KEEP", "1h")]);
    let (mut user, run, _) = loaded(&fleet, "5s").await;
    let process = Process::find(user.id().cast_signed()).unwrap();
    process.signal(Signal::SIGSTOP);
    let keepers: Vec<_> =
        entry(&fleet, &run).await.keepers.iter().map(|keeper| fleet.agent(keeper)).collect();
    await_release(&fleet).await;
    keepers.iter().for_each(|keeper| keeper.signal(Signal::SIGSTOP));
    process.signal(Signal::SIGCONT);
    eventually("the command ends", async || {
        process.try_signal(Signal::SIGINT);
        user.try_wait().unwrap().is_some()
    })
    .await;
    keepers.iter().for_each(|keeper| keeper.signal(Signal::SIGCONT));
    let mut said = String::new();
    user.stdout.take().unwrap().read_to_string(&mut said).unwrap();
    assert!(said.contains("interrupted while"), "{said}");
}

/// Without the interrupts, each command would end after 30 s, and say that the fleet can't be reached.
#[tokio::test]
async fn as_root_an_interrupt_ends_a_command_whose_whole_fleet_is_frozen() {
    let fleet = Fleet::up(MACHINES, 1);
    let (under_way, ..) = loaded(&fleet, "10m").await;
    let agents: Vec<_> = (1..=MACHINES).map(|number| fleet.agent(format!("m{number}"))).collect();
    agents.iter().for_each(|agent| agent.signal(Signal::SIGSTOP));
    let interrupt = async |mut user: Child| {
        let process = Process::find(user.id().cast_signed()).unwrap();
        eventually("the command catches SIGINT", async || catches_sigint(&process)).await;
        eventually("the command ends", async || {
            process.try_signal(Signal::SIGINT);
            user.try_wait().unwrap().is_some()
        })
        .await;
        std::io::read_to_string(user.stdout.take().unwrap()).unwrap()
    };
    let said = [interrupt(under_way).await, interrupt(submit(&fleet, "10m")).await];
    agents.iter().for_each(|agent| agent.signal(Signal::SIGCONT));
    assert!(said[0].contains("interrupted while") && said[1].contains("interrupted before"), "{said:?}");
}

#[tokio::test]
async fn as_root_an_interrupt_does_not_say_that_no_run_began_if_the_fleet_has_not_said_so() {
    let fleet = Fleet::up(MACHINES, 1);
    let red = fleet.access("team-red");
    let _busy = admitted(&fleet.access("team-blue"), MACHINES).await;
    let mut user = submit(&fleet, "10m");
    eventually("the run is queued", async || !Survey::take(&red).await.unwrap().claims.is_empty()).await;
    let agents: Vec<_> = (1..=MACHINES).map(|number| fleet.agent(format!("m{number}"))).collect();
    agents.iter().for_each(|agent| agent.signal(Signal::SIGSTOP));
    let process = Process::find(user.id().cast_signed()).unwrap();
    eventually("the command ends", async || {
        process.try_signal(Signal::SIGINT);
        user.try_wait().unwrap().is_some()
    })
    .await;
    agents.iter().for_each(|agent| agent.signal(Signal::SIGCONT));
    let said = std::io::read_to_string(user.stdout.take().unwrap()).unwrap();
    assert!(said.contains("faultline fleet cancel"), "{said}");
}

/// The controllers' copies, each with the run's folder on its machine.
fn copies(fleet: &Fleet, run: &RunId) -> Vec<(PathBuf, RunDir)> {
    let copy_on = |machine| {
        let folder = fleet.data(format!("m{machine}")).join(format!("runs/red/{run}"));
        let copy = controller::fallback_copies(&RunDir::at(&folder)).into_iter().find(RunDir::exists)?;
        Some((folder, copy))
    };
    (1..=MACHINES).filter_map(copy_on).collect()
}

async fn violated(fleet: &Fleet) -> (Child, RunId) {
    let (user, run) = started_with(fleet, "--var=bug=corrupt-value").await;
    await_violation(fleet, &run).await;
    (user, run)
}

async fn started_with(fleet: &Fleet, bug: &str) -> (Child, RunId) {
    let arguments = ["run", PLAN, "--seed=1", "--rate=500", "--var=faults=partition", bug, "--duration=10m"];
    let user = fleet.command("team-red", &arguments).stdout(Stdio::piped()).spawn().unwrap();
    let red = fleet.access("team-red");
    eventually("the run has a claim", async || !Survey::take(&red).await.unwrap().claims.is_empty()).await;
    let run = Survey::take(&red).await.unwrap().claims.remove(0).run;
    (user, run)
}

/// Returns once both controllers have saved a violation.
async fn await_violation(fleet: &Fleet, run: &RunId) {
    let has_one = |(_, copy): &(_, RunDir)| !copy.confirmed().confirmed.is_empty();
    let holders = || copies(fleet, run).into_iter().filter(has_one).count();
    eventually("two machines have a violation", async || holders() >= 2).await;
}

/// The host kills every node of a store that loses data at a restart, and whose plan has no kills.
#[tokio::test]
async fn as_root_what_excuses_a_violation_outlives_the_runs_keys_in_etcd() {
    let fleet = Fleet::up(MACHINES, 1);
    let (user, run) = started_with(&fleet, "--var=bug=replay-skips-log").await;
    let store = fleet.access("team-red").run(&run).unwrap();
    let is_loaded =
        |status: Status| status.phase >= Phase::Loading && status.elapsed > Duration::from_secs(1);
    eventually("the load runs", async || {
        store.value(&controller::STATUS).await.unwrap().is_some_and(is_loaded)
    })
    .await;
    let is_ours = |node: &Process| node.flag("--run").is_some_and(|name| name.contains(run.as_str()));
    let nodes = Process::with_arguments(&["node"]).into_iter().filter(is_ours);
    nodes.flat_map(|node| node.children()).for_each(|server| _ = server.try_signal(Signal::SIGKILL));
    await_violation(&fleet, &run).await;
    store.clear().await.unwrap();

    let followed = result(user);
    await_release(&fleet).await;
    let attach = fleet.command("team-red", &["fleet", "attach", run.as_str()]).stdout(Stdio::piped()).spawn();
    for result in [followed, result(attach.unwrap())] {
        assert_eq!(result["keys"]["violated"], 0);
        assert!(
            result["reasons"].to_string().contains("has no kills, so the illegal history"),
            "{}",
            result["reasons"]
        );
    }
}

/// A machine that shows no folder of the run stands for one that is away. The first to return has only the plan.
#[tokio::test]
async fn as_root_a_run_that_was_archived_without_its_controllers_machines_gets_their_violations() {
    let fleet = Fleet::up(MACHINES, 1);
    let (user, run) = violated(&fleet).await;
    fleet.access("team-red").run(&run).unwrap().clear().await.unwrap();
    result(user);
    await_release(&fleet).await;
    let (copies, away) = (copies(&fleet, &run), |index| fleet.folder.path(&format!("away-{index}")));
    copies[0].1.remove_confirmed();
    for (index, (folder, _)) in copies.iter().enumerate() {
        fs::rename(folder, away(index)).unwrap();
    }
    let fetch = |out: &str| {
        output(&mut fleet.command("team-red", &["fleet", "fetch", run.as_str(), "--archive", "--out", out]));
        RunDir::at(fleet.folder.path(out))
    };
    assert!(!fetch("first").exists());
    for (index, (folder, _)) in copies.iter().enumerate() {
        fs::rename(away(index), folder).unwrap();
        fetch(&format!("with-{index}")).result().unwrap();
    }
    eventually("the machines prune", async || copies.iter().all(|(folder, _)| !folder.exists())).await;
    let last = fetch("last");
    assert!(!last.facts().unwrap().confirmed.is_empty());
    assert!(last.result().unwrap().run_verdict.keys().violated > 0);
}

/// Deleting the run's keys stands for a backup from before the run.
#[tokio::test]
async fn as_root_a_confirmed_violation_and_the_plan_outlive_the_runs_keys_in_etcd() {
    let fleet = Fleet::up(MACHINES, 1);
    let (user, run) = violated(&fleet).await;
    fleet.access("team-red").run(&run).unwrap().clear().await.unwrap();

    let followed = result(user);
    await_release(&fleet).await;
    output(&mut fleet.command("team-red", &["fleet", "fetch", run.as_str(), "--out=fetched"]));
    let fetched = check(&fleet.folder.path("fetched"));
    let attach = fleet.command("team-red", &["fleet", "attach", run.as_str()]).stdout(Stdio::piped()).spawn();
    assert!(fetched.keys().violated > 0);
    for result in [followed, result(attach.unwrap())] {
        assert!(result["keys"]["violated"].as_u64() > Some(0), "{}", result["reasons"]);
    }
}

/// The earlier build showed the failure once in very many episodes, so it has changed.
#[tokio::test]
async fn as_root_a_runs_gate_outlives_its_key_in_etcd() {
    let fleet = Fleet::up_with(MACHINES, 1, &[("FAULTLINE_KEEP", "1h")]);
    let finding = serde_json::json!({"signature": "register/corrupt-value", "runs": 1});
    let earlier = serde_json::json!({"runs": 500, "episodes": 100_000, "findings": [finding]});
    fs::write(fleet.folder.path("hunt.json"), earlier.to_string()).unwrap();
    let flags =
        ["--var=bug=corrupt-value:1/20", "--var=faults=", "--rate=200", "--duration=3s", "--against=."];
    let run =
        fleet.command("team-red", &["run", PLAN, "--seed=1"]).args(flags).stdout(Stdio::piped()).spawn();
    let followed = result(run.unwrap());
    let run = followed["run"]["id"].as_str().unwrap();
    let gates = coordination::Dir::<Value>::new("gates");
    fleet.access("team-red").team().unwrap().delete(&gates.key(run)).await.unwrap();

    let attach =
        fleet.command("team-red", &["fleet", "attach", run, "--allow-known", "--out=again"]).output();
    let attached: Value = serde_json::from_str(&printed(attach.unwrap(), 1)).unwrap();
    assert!(attached["against"]["changed"]["register/corrupt-value"].is_string(), "{}", attached["against"]);
}

#[tokio::test]
async fn as_root_a_command_seals_no_record_whose_recorders_are_dead() {
    let fleet = Fleet::up_with(MACHINES, 1, &[("FAULTLINE_KEEP", "1h")]);
    let (user, run, store) = loaded(&fleet, "10m").await;
    let roles = store.values(&Role::ALL).await.unwrap();
    let process = |role: &Role| Process::with_arguments(&[run.as_str(), role.name.as_str()]);
    let processes = Vec::from_iter(roles.iter().flat_map(process));
    for signal in [Signal::SIGSTOP, Signal::SIGKILL] {
        processes.iter().for_each(|process| _ = process.try_signal(signal));
    }
    let followed = result(user);
    output(&mut fleet.command("team-red", &["fleet", "fetch", run.as_str(), "--out=again"]));
    let again = RunDir::at(fleet.folder.path("again"));
    ["manifest.json", "manifest.spare.json"]
        .iter()
        .for_each(|it| _ = fs::remove_file(again.record().join(it)));
    let Ok(on_disk) =
        record::Record::open(&again.record()).unwrap().each(|_| Ok::<_, std::convert::Infallible>(()));
    assert!(
        on_disk.recorded > 0 && followed["record"]["recorded"] == on_disk.recorded,
        "{}",
        followed["record"]
    );
}

/// Makes a whole run, and archives it again with no manifest of its record, after `change`. Then attaches to it.
async fn attach_without_manifest(bug: &str, change: impl FnOnce(&RunDir)) -> Output {
    attach_without_manifest_with(&[], bug, change).await
}

async fn attach_without_manifest_with(flags: &[&str], bug: &str, change: impl FnOnce(&RunDir)) -> Output {
    let fleet = Fleet::up_with(MACHINES, 1, &[("FAULTLINE_KEEP", "1h")]);
    let bug = format!("--var=bug={bug}");
    let arguments = [
        "run",
        PLAN,
        "--seed=1",
        "--rate=500",
        "--var=faults=partition",
        &bug,
        "--duration=10s",
        "--out=whole",
    ];
    fleet.command("team-red", &arguments).output().unwrap();
    let run_dir = RunDir::at(fleet.folder.path("whole"));
    let run: RunId = run_dir.facts().unwrap().run.parse().unwrap();
    for name in ["manifest.json", "manifest.spare.json"] {
        fs::remove_file(run_dir.record().join(name)).unwrap();
    }
    change(&run_dir);
    let red = fleet.access("team-red");
    archive::save(&red, &run, run_dir.folder(), &[]).await.unwrap();
    await_release(&fleet).await;
    red.run(&run).unwrap().clear().await.unwrap();
    let attach = fleet
        .command("team-red", &["fleet", "attach", run.as_str(), "--out=again"])
        .args(flags)
        .output()
        .unwrap();
    let result = RunDir::at(fleet.folder.path("again")).result();
    assert_eq!(result.is_ok_and(|it| it.run_verdict.verdict() == Verdict::Pass), attach.status.success());
    attach
}

/// An earlier build's fetch could archive a result whose record was never collected.
#[tokio::test]
async fn as_root_an_archived_pass_whose_record_has_no_manifest_is_no_pass() {
    let is_pass =
        |run_dir: &RunDir| assert_eq!(run_dir.result().unwrap().run_verdict.verdict(), Verdict::Pass);
    let attach = attach_without_manifest("none", is_pass).await;
    let said = String::from_utf8_lossy(&attach.stderr);
    assert!(!attach.status.success() && said.contains("no manifest"), "{said}");
}

#[tokio::test]
async fn as_root_an_archived_pass_whose_record_has_no_manifest_is_no_pass_over_the_fetch_limit() {
    let attach = attach_without_manifest_with(&["--fetch-limit=1KiB"], "none", |_| ()).await;
    let said = String::from_utf8_lossy(&attach.stderr);
    assert!(!attach.status.success() && said.contains("no manifest"), "{said}");
}

/// Retention takes the record and the evidence. A recorder's machine that was away then brings back its frames.
#[tokio::test]
async fn as_root_a_trimmed_pass_stands_although_a_part_of_its_record_has_come_back() {
    let trim = |run_dir: &RunDir| fs::remove_dir_all(run_dir.evidence()).unwrap();
    let attach = attach_without_manifest("none", trim).await;
    assert!(attach.status.success(), "{}", String::from_utf8_lossy(&attach.stderr));
}

/// As when only the last analysis found the violations, and etcd was lost.
#[tokio::test]
async fn as_root_the_violations_of_a_result_that_was_never_finished_outlive_the_tester() {
    let unfinish = |run_dir: &RunDir| {
        let facts = Facts { confirmed: Vec::new(), ..run_dir.facts().unwrap() };
        run_dir.save_facts(&facts).unwrap();
        let unfinished = run_dir.folder().join("superseded/m1/unfinished");
        fs::create_dir_all(&unfinished).unwrap();
        fs::rename(run_dir.folder().join("result.json"), unfinished.join("result.json")).unwrap();
    };
    let attach = attach_without_manifest("corrupt-value", unfinish).await;
    let result: Value = serde_json::from_slice(&attach.stdout).unwrap();
    assert_eq!(result["verdict"], "incomplete");
    assert!(result["keys"]["violated"].as_u64() > Some(0), "{}", result["reasons"]);
}

/// The run has its machines before one's agent is killed, so the set-up fails whether or not that agent's lease has
/// expired by then. The ninth machine keeps the fleet large enough for the plan.
#[tokio::test]
async fn as_root_a_cancelled_run_is_not_set_up_again() {
    let fleet = Fleet::up(9, 1);
    let (access, run) = (&fleet.access("team-red"), &RunId::random());
    let text = "store = { nodes = 3, port = 1, command = ['true'], adapter.kind = 'refstore' }
        workload = { duration = '5s', rate = 100 }
        tester.machines = 5";
    let plan = &Plan::parse(text, "plan.toml".as_ref(), &Default::default()).unwrap();
    let build = &access.machines().await.unwrap().remove(0).build;
    assert!(cancellation::request(&access.run(run).unwrap()).await.unwrap());
    let reservation = Reservation::wait(access, run, 8, |_| ()).await.unwrap();
    fleet.agent(&reservation.agents[6].machine().name).signal(Signal::SIGKILL);
    let submission =
        Submission { access, run, plan, on_failure: Default::default(), build, max_wait: e2e::WAIT_LIMIT };
    let error = submission.start(|_| ()).await.map(drop).unwrap_err();
    assert!(error.to_string().contains("was cancelled"), "{error:#}");
}

#[tokio::test]
async fn a_cancel_that_comes_after_the_verdict_says_so() {
    let fleet = Fleet::up(1, 1);
    let red = fleet.access("team-red");
    let (run, _reservation) = admitted(&red, 1).await;
    assert!(cancellation::close(&red.run(&run).unwrap()).await.unwrap());
    let cancel = fleet.command("team-red", &["fleet", "cancel", run.as_str()]).output().unwrap();
    assert!(printed(cancel, 2).contains("too late to cancel"));
}

fn catches_sigint(process: &Process) -> bool {
    let status = fs::read_to_string(process.path("status")).unwrap();
    let caught = status.lines().find_map(|line| line.strip_prefix("SigCgt:")).unwrap();
    u64::from_str_radix(caught.trim(), 16).unwrap() & (1 << (Signal::SIGINT as u32 - 1)) != 0
}
