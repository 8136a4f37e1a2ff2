//! Whole runs of the reference store on a fleet.

use std::fs;
use std::path::PathBuf;
use std::process::{Child, Stdio};
use std::time::Duration;

use agent::{Agent, Layout, Survey};
use coordination::{Coordinator, Key, Machine, Role, RoleKind, RoleName, RunId};
use e2e::{Process, check, output};
use nix::sys::signal::Signal;
use results::{Phase, Status};
use serde_json::Value;
use verdict::Verdict;

use crate::{Fleet, clock, eventually, nothing_is_left_of};

pub const PLAN: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples/refstore.toml");
pub const MACHINES: usize = 15;

pub fn submit(fleet: &Fleet, duration: &str) -> Child {
    let arguments = ["run", PLAN, "--seed=1", "--rate=500", "--var=faults=partition", "--duration", duration];
    fleet.command("team-red", &arguments).stdout(Stdio::piped()).spawn().unwrap()
}

/// Returns once the load has run for a second.
pub async fn loaded(fleet: &Fleet, duration: &str) -> (Child, RunId, Coordinator) {
    let user = submit(fleet, duration);
    let red = fleet.access("team-red").by_any_agent().await.unwrap();
    eventually("the run has a claim", async || !Survey::take(&red).await.unwrap().claims.is_empty()).await;
    let run = Survey::take(&red).await.unwrap().claims.remove(0).run;
    let store = red.run(&run).unwrap();
    let is_loaded =
        |status: Status| status.phase >= Phase::Loading && status.elapsed > Duration::from_secs(1);
    eventually("the load runs", async || {
        store.value(&controller::STATUS).await.unwrap().is_some_and(is_loaded)
    })
    .await;
    (user, run, store)
}

pub fn result(command: Child) -> Value {
    serde_json::from_slice(&command.wait_with_output().unwrap().stdout).unwrap()
}

#[tokio::test]
async fn as_root_a_run_outlives_its_user_its_controllers_machine_and_a_member_of_etcd() {
    let fleet = Fleet::up(MACHINES, 3);
    let (mut user, run, store) = loaded(&fleet, "15s").await;
    let leader: RoleName = store.wait_for(&Key::new("controller")).await.unwrap();
    let machine = store.wait_for(&Role::key(RoleKind::Controller, &leader)).await.unwrap().machine;
    user.kill().unwrap();
    user.wait().unwrap();
    fleet.agent(&machine).signal(Signal::SIGKILL);
    fs::rename(fleet.data(&machine), fleet.data("lost")).unwrap();
    fleet.etcd_member(1).signal(Signal::SIGKILL);

    let mut attach = fleet.command("team-red", &["fleet", "attach", run.as_str()]);
    let result = result(attach.stdout(Stdio::piped()).spawn().unwrap());
    assert_eq!(result["verdict"], "pass", "{}", result["reasons"]);
    assert_eq!(result["record"]["issued"], result["record"]["recorded"]);
    nothing_is_left_of(&run).await;

    output(&mut fleet.command("team-red", &["fleet", "fetch", run.as_str(), "--out=again"]));
    assert_eq!(check(&fleet.folder.path("again")).verdict(), Verdict::Pass);

    output(
        &mut fleet
            .command("team-red", &["fleet", "attach", run.as_str(), "--out=brief", "--fetch-limit=1KiB"]),
    );
    let has = |name: &str| fleet.folder.path("brief").join(name).exists();
    assert_eq!(["result.json", "report.html", "record", "evidence"].map(has), [true, true, false, false]);
}

/// As when an agent starts a role so late that its slot has gone to another.
#[tokio::test]
async fn as_root_a_role_that_holds_no_slot_is_stopped() {
    let fleet = Fleet::up(MACHINES, 1);
    let (user, run, store) = loaded(&fleet, "10m").await;
    let machine = store.wait_for(&Layout::KEY).await.unwrap().places.remove(0).machine;
    let agent = Agent::new(&fleet.access("team-red"), &run, &machine);
    agent.launch(clock(999)).await.unwrap();

    let context = Role::key(RoleKind::Clock, &clock(999).role.name());
    store.wait_for(&context).await.unwrap();
    eventually("it is dismissed", async || store.get(&context).await.unwrap().is_none()).await;
    output(&mut fleet.command("team-red", &["fleet", "cancel", run.as_str()]));
    assert_eq!(result(user)["verdict"], "invalid");
}

#[tokio::test]
async fn as_root_every_role_runs_without_root_and_sees_only_its_own_run() {
    let fleet = Fleet::up_with(MACHINES, 1, &[("AWS_SECRET_ACCESS_KEY", "the-buckets-key")]);
    let (user, run, store) = loaded(&fleet, "10m").await;
    let network = |process: &Process| fs::read_link(process.path("ns/net")).unwrap();
    for role in store.values(&Role::ALL).await.unwrap() {
        let process = Process::with_arguments(&[run.as_str(), role.name.as_str()]).remove(0);
        for thread in process.path("task").read_dir().unwrap() {
            // A thread may end at any time.
            let Ok(status) = fs::read_to_string(thread.unwrap().path().join("status")) else { continue };
            for line in ["Uid:\t65533\t65533\t65533", "CapPrm:\t0000000000000000", "Seccomp:\t2"] {
                assert!(status.contains(line), "{}: {status}", role.name);
            }
        }
        assert!(!fs::read_to_string(process.path("environ")).unwrap().contains("the-buckets-key"));
        let sees = |path: PathBuf| process.path("root").join(path.strip_prefix("/").unwrap()).exists();
        let data = fleet.data(&role.machine);
        assert!(sees(data.join(format!("runs/red/{run}/logs"))));
        assert!(![fleet.credentials("agent"), data.join("archive"), "/etc".into()].into_iter().any(sees));
        let uses_store = matches!(role.kind, RoleKind::Driver | RoleKind::Nemesis);
        assert_eq!(network(&process) != network(&fleet.agent(&role.machine)), uses_store, "{}", role.name);
    }
    output(&mut fleet.command("team-red", &["fleet", "cancel", run.as_str(), "--force"]));
    result(user);
}

#[tokio::test]
async fn as_root_a_cancelled_run_is_invalid_and_frees_its_machines() {
    let fleet = Fleet::up(MACHINES, 1);
    let (user, run, _) = loaded(&fleet, "10m").await;
    output(&mut fleet.command("team-red", &["fleet", "cancel", run.as_str()]));
    assert_eq!(result(user)["verdict"], "invalid");
    nothing_is_left_of(&run).await;
}

#[tokio::test]
async fn as_root_a_run_whose_machines_are_taken_away_is_incomplete() {
    let fleet = Fleet::up(MACHINES, 1);
    let (user, run, _) = loaded(&fleet, "10m").await;
    output(&mut fleet.command("operator", &["fleet", "cancel", run.as_str(), "--force"]));
    nothing_is_left_of(&run).await;
    assert_eq!(result(user)["verdict"], "incomplete");
}

#[tokio::test]
async fn machines_of_another_build_are_named_and_given_back() {
    let fleet = Fleet::up(1, 1);
    let operator = fleet.access("operator");
    let real = operator.machines().await.unwrap().remove(0);
    for number in 1..MACHINES {
        let name = format!("a{number}").parse().unwrap();
        let other = Machine { name, build: "0.0.1+old".into(), ..real.clone() };
        operator.store.put(&Machine::ALL.key(&other.name), &other).await.unwrap();
    }
    let refusal = fleet.command("team-red", &["run", PLAN]).output().unwrap();
    let said = String::from_utf8([refusal.stdout, refusal.stderr].concat()).unwrap();
    assert_eq!(refusal.status.code(), Some(2), "{said}");
    assert!(said.contains("a1 has 0.0.1+old") && said.contains("Install the same build"), "{said}");
    assert_eq!(Survey::take(&operator).await.unwrap().claims, []);
}

#[tokio::test]
async fn as_root_a_hunt_and_its_shrinking_share_the_fleet_and_leave_it_free() {
    let (fleet, out) = (Fleet::up(MACHINES, 1), tempfile::tempdir().unwrap());
    let flags =
        ["--var=bug=wrong-key:1/20", "--var=faults=", "--rate=500", "--for=1s", "--jobs=2", "--shrink=10m"];
    let mut command =
        fleet.command("team-red", &[&["hunt", PLAN, "--engine=real", "--seed=1"][..], &flags].concat());
    let hunt = result(command.arg("--out").arg(out.path()).stdout(Stdio::piped()).spawn().unwrap());
    assert_eq!(
        (&hunt["verdict"], &hunt["problems"]),
        (&"violation".into(), &Value::Array(Vec::new())),
        "{hunt:#}"
    );
    let shrunk = &hunt["findings"][0]["shrunk"];
    assert!(shrunk["steps"] == 0 && shrunk["plan"].is_string() && shrunk["fresh"] == true, "{hunt:#}");
    let red = fleet.access("team-red").by_any_agent().await.unwrap();
    eventually("no run has a claim", async || Survey::take(&red).await.unwrap().claims.is_empty()).await;
}

/// No machine of the fleet can see the user's folder.
#[tokio::test]
async fn as_root_a_teams_own_model_reaches_the_fleet_in_its_plan() {
    let fleet = Fleet::up(MACHINES, 1);
    let plan = fs::read_to_string(e2e::repository("examples/refstore-own-model.toml")).unwrap();
    fs::write(fleet.folder.path("own.toml"), plan.replace(r#""partition", "kill", "pause""#, "")).unwrap();
    let model = "refstore-own-model.lua";
    fs::copy(e2e::repository("examples").join(model), fleet.folder.path(model)).unwrap();
    let arguments = ["run", "own.toml", "--seed=1", "--rate=200", "--duration=3s"];
    let result = result(fleet.command("team-red", &arguments).stdout(Stdio::piped()).spawn().unwrap());
    assert_eq!(result["verdict"], "pass", "{} {}", result["error"], result["reasons"]);
}

/// Each node has a machine of its own, so two of the three restore from a copy of the shared folder.
#[tokio::test]
async fn as_root_a_backup_reaches_every_nodes_machine_and_is_removed_with_its_run() {
    let (fleet, plan) = (Fleet::up(6, 1), e2e::Scratch::default());
    let example = fs::read_to_string(e2e::repository("examples/etcd-backup.toml")).unwrap();
    plan.write(
        "plan.toml",
        &(example.replace("\nkinds =", "\n# kinds =") + "[tester]\nmachines = 3\nskew_limit = '5s'"),
    );
    let path = plan.path("plan.toml");
    let mut command =
        fleet.command("team-red", &["run", path.to_str().unwrap(), "--seed=1", "--duration=8s"]);
    let result = result(command.stdout(Stdio::piped()).spawn().unwrap());
    assert_eq!(result["verdict"], "pass", "{}", result["reasons"]);
    let copies = || {
        output(std::process::Command::new("find").arg(fleet.folder.root()).args([
            "-ignore_readdir_race",
            "-name",
            "etcd.db",
        ]))
    };
    eventually("no machine has the backup", async || copies().is_empty()).await;
}
