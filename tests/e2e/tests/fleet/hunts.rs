//! Hunts on a fleet, with a whole cluster on each machine.

use std::fs;
use std::process::{Child, Stdio};
use std::time::Duration;

use agent::{Agent, Reservation, StartHunter, Survey};
use coordination::{Access, Key, Loan, RunId};
use e2e::{Process, SMALL_PLAN, output, program};
use nix::sys::signal::Signal;
use serde_json::{Value, json};

use crate::runs::result;
use crate::{Fleet, admitted, eventually, nothing_is_left_of};

pub const CORRUPTS: &str = "--var=bug=wrong-key:1/40";

/// A fleet whose folder has `plan.toml`, with a load of 2 s.
pub fn fleet(machines: usize, etcd_members: usize) -> Fleet {
    fleet_with(machines, etcd_members, &[])
}

pub fn fleet_with(machines: usize, etcd_members: usize, variables: &[(&str, &str)]) -> Fleet {
    let usual = [("FAULTLINE_CORES", "1"), ("AWS_SECRET_ACCESS_KEY", "the-key")];
    let fleet = Fleet::up_with(machines, etcd_members, &[&usual, variables].concat());
    let workload = "duration = '2s'\nmix = { read = 1, write = 1 }\ndistribution = 'uniform'\nvary = false";
    let plan = SMALL_PLAN.replace("duration = \"5s\"", workload).replace("keys = 20", "keys = 200");
    fs::write(fleet.folder.path("plan.toml"), plan).unwrap();
    fleet
}

pub fn spawn(fleet: &Fleet, holder: &str, arguments: &str) -> Child {
    fleet.command(holder, &Vec::from_iter(arguments.split(' '))).stdout(Stdio::piped()).spawn().unwrap()
}

pub async fn loan_of(access: &Access) -> Loan {
    eventually("the hunt has a loan", async || !Survey::take(access).await.unwrap().loans.is_empty()).await;
    Survey::take(access).await.unwrap().loans.remove(0)
}

pub async fn ledger(access: &Access, hunt: &RunId) -> Value {
    access.run(hunt).unwrap().value(&Key::new("ledger")).await.unwrap().unwrap_or_default()
}

async fn await_runs_under_way(access: &Access, hunt: &RunId, runs: usize) {
    let under_way = async || ledger(access, hunt).await["under_way"].as_object().map(|runs| runs.len());
    eventually("the hunt has that many runs", async || under_way().await == Some(runs)).await;
}

fn hunters(hunt: &RunId) -> Vec<Process> {
    Process::with_arguments(&["hunter", hunt.as_str()])
}

#[tokio::test]
async fn as_root_a_hunt_outlives_its_user_its_coordinators_machine_and_a_member_of_etcd() {
    let fleet = fleet(3, 3);
    // The hunt ends after this many passes, and not at a time.
    let plan = fs::read_to_string(fleet.folder.path("plan.toml")).unwrap();
    fs::write(fleet.folder.path("plan.toml"), format!("# Failed with it in 14 of 20 runs.\n{plan}")).unwrap();
    let mut user = spawn(&fleet, "team-red", "hunt plan.toml --confirm=0.999");
    let red = fleet.access("team-red").by_any_agent().await.unwrap();
    let Loan { hunt, .. } = loan_of(&red).await;
    await_runs_under_way(&red, &hunt, 3).await;
    user.kill().unwrap();
    user.wait().unwrap();

    for hunter in hunters(&hunt) {
        let status = fs::read_to_string(hunter.path("status")).unwrap();
        for line in ["Uid:\t65533\t65533\t65533", "CapPrm:\t0000000000000000", "Seccomp:\t2"] {
            assert!(status.contains(line), "{status}");
        }
        assert!(!fs::read_to_string(hunter.path("environ")).unwrap().contains("the-key"));
        assert!(!hunter.path(&format!("root{}", fleet.credentials("agent").display())).exists());
    }
    let lost = loan_of(&red).await.machines.remove(0);
    fleet.agent(&lost).signal(Signal::SIGKILL);
    fleet.etcd_member(1).signal(Signal::SIGKILL);

    let result = result(spawn(&fleet, "team-red", &format!("fleet attach {hunt}")));
    assert_eq!((&result["verdicts"], &result["problems"]), (&json!({"pass": 8}), &json!([])), "{result:#}");
    assert_eq!((&result["verdict"], &result["machines"]), (&json!("incomplete"), &json!(3)), "{result:#}");
    assert_eq!(result["missing_machines"], json!([lost]), "{result:#}");
    assert!(result["lost"].as_u64() >= Some(1), "{result:#}");
    nothing_is_left_of(&hunt).await;
}

#[tokio::test]
async fn as_root_a_hunt_passes_once_a_lost_hunters_machine_has_answered_and_then_does_not_need_that_machine()
{
    let fleet = fleet(3, 1);
    let plan = fs::read_to_string(fleet.folder.path("plan.toml")).unwrap();
    fs::write(fleet.folder.path("plan.toml"), format!("# Failed with it in 14 of 20 runs.\n{plan}")).unwrap();
    let user = spawn(&fleet, "team-red", "hunt plan.toml --confirm=0.999");
    let red = fleet.access("team-red");
    let Loan { hunt, .. } = loan_of(&red).await;
    await_runs_under_way(&red, &hunt, 3).await;
    let last = loan_of(&red).await.machines.pop().unwrap();
    Process::with_arguments(&["hunter", hunt.as_str(), last.as_str()])[0].signal(Signal::SIGKILL);

    let first = result(user);
    assert!(first["verdict"] == "pass" && first["lost"].as_u64() >= Some(1), "{first:#}");
    fleet.agent(&last).signal(Signal::SIGKILL);
    let again = result(spawn(&fleet, "team-red", &format!("fleet attach {hunt}")));
    assert_eq!(again["verdict"], "pass", "{again:#}");
}

#[tokio::test]
async fn as_root_hunts_share_what_runs_and_quotas_leave_and_cannot_reach_each_other() {
    let fleet = fleet(4, 1);
    let (red, blue) = (fleet.access("team-red"), fleet.access("team-blue"));
    let start =
        |holder| spawn(&fleet, holder, "hunt plan.toml --engine=real --for=1h --duration=10m --rate=50");
    let (reds_user, reds) = (start("team-red"), loan_of(&red).await.hunt);
    await_runs_under_way(&red, &reds, 4).await;
    let (blues_user, blues) = (start("team-blue"), loan_of(&blue).await.hunt);
    await_runs_under_way(&blue, &blues, 2).await;
    assert_eq!([&reds, &blues].map(|hunt| hunters(hunt).len()), [2, 2]);

    // Team blue gets nothing of red's hunt by naming it, and none of its machines by asking for one.
    let of_red = loan_of(&red).await.machines.remove(0);
    let of_red = blue.machines().await.unwrap().into_iter().find(|machine| machine.name == of_red).unwrap();
    for hunt in [&reds, &blues] {
        let (agent, credentials) = (Agent::new(&blue, hunt, &of_red), blue.credentials.clone());
        let (files, sources) = Default::default();
        let start = StartHunter { files, sources, credentials, elapsed: Duration::ZERO, replaces: true };
        assert!(agent.start_hunter(start).await.is_err() && agent.open_cluster(99).await.is_err());
    }
    for verb in ["cancel", "attach", "delete"] {
        assert_eq!(result(spawn(&fleet, "team-blue", &format!("fleet {verb} {reds}")))["exit"], 2);
    }

    let (run, _reservation) = admitted(&blue, 4).await;
    assert_eq!([&reds, &blues].map(hunters), [[], []]);
    output(&mut fleet.command("operator", &["fleet", "quota", "blue", "1"]));
    assert_eq!(result(spawn(&fleet, "team-blue", "fleet quota blue none"))["exit"], 2);
    Reservation::release(&blue, &run).await.unwrap();
    eventually("the hunts are back", async || [&reds, &blues].map(|hunt| hunters(hunt).len()) == [3, 1])
        .await;

    output(&mut fleet.command("team-red", &["fleet", "cancel", reds.as_str()]));
    output(&mut fleet.command("operator", &["fleet", "cancel", blues.as_str()]));
    for result in [reds_user, blues_user].map(result) {
        assert_eq!((&result["verdict"], &result["runs"]), (&json!("invalid"), &json!(0)), "{result:#}");
        assert!(result["preempted"].as_u64() >= Some(1) && result["lost"] == 0, "{result:#}");
    }
}

#[tokio::test]
async fn as_root_a_hunt_tracks_a_finding_from_build_to_build_and_keeps_it_on_two_machines() {
    let fleet = fleet(2, 1);
    // The store starts only if it can't see the agents' key.
    let key = fleet.credentials("agent").join("key.pem");
    let guard = format!(r#"command = ['sh', '-c', 'test ! -e {} && exec "$0" "$@"',"#, key.display());
    let plan = fs::read_to_string(fleet.folder.path("plan.toml")).unwrap();
    fs::write(fleet.folder.path("plan.toml"), plan.replace("command = [", &guard)).unwrap();
    let gate = |flags: &str, code| {
        let command =
            spawn(&fleet, "team-red", &format!("hunt plan.toml --for=1s --jobs=1 --allow-known {flags}"));
        let ended = command.wait_with_output().unwrap();
        let result: Value = serde_json::from_slice(&ended.stdout).unwrap();
        assert_eq!(ended.status.code(), Some(code), "{result:#}");
        result
    };
    gate("--against=one", 2);
    let first = gate(&format!("{CORRUPTS} --build=one --out=one"), 1);
    let finding = &first["findings"][0];
    // A second hunt of the same files, which misses the failure.
    gate("--build=one", 0);
    let second = gate(&format!("{CORRUPTS} --build=two --against=one --out=two"), 0);
    assert_eq!(
        (&second["verdict"], &second["findings"][0]["known"]),
        (&json!("violation"), &json!("also in one"))
    );
    let third = gate("--against=two --build=main", 0);
    for _ in 0..2 {
        gate(&format!("{CORRUPTS} --build=main --against=main"), 1);
    }
    assert_eq!(third["gone"][0]["signature"], finding["signature"], "{third:#}");
    let short = gate("--against=two --min-episodes=1", 5);
    assert!(
        short["gone"] == json!([]) && short["problems"].to_string().contains("--min-episodes is 1"),
        "{short:#}"
    );

    let text = |file: &str| fs::read_to_string(fleet.folder.path(file)).unwrap();
    assert_eq!(["one/junit.xml", "two/junit.xml"].map(|file| text(file).matches("<failure").count()), [2, 1]);
    assert!(text("two/hunt.html").contains("one: 0 new, 1 known, 0 gone"));

    fleet.agent("m2").signal(Signal::SIGTERM);
    let red = fleet.access("team-red");
    eventually("the run's machine has left", async || red.machines().await.unwrap().len() == 1).await;
    output(
        &mut fleet
            .command("team-red", &["fleet", "fetch", finding["archived"].as_str().unwrap(), "--out=again"]),
    );
    output(std::process::Command::new(program("faultline-verify")).arg(fleet.folder.path("again")));
}

/// Deleting the ledger stands for a restore of etcd that no agent notices.
#[tokio::test]
async fn as_root_a_hunts_finding_outlives_its_ledger() {
    let fleet = fleet(2, 1);
    let arguments = format!("hunt plan.toml --for=1h --jobs=1 {CORRUPTS}");
    let mut command = fleet.command("team-red", &Vec::from_iter(arguments.split(' ')));
    let said = fs::File::create(fleet.folder.path("said")).unwrap();
    let user = command.stdout(Stdio::piped()).stderr(said).spawn().unwrap();
    let red = fleet.access("team-red");
    let Loan { hunt, .. } = loan_of(&red).await;
    eventually("a finding is announced", async || fleet.folder.read("said").contains("found register/"))
        .await;
    let (store, key) = (red.run(&hunt).unwrap(), Key::<Value>::new);
    store.transaction().delete(&key("ledger")).delete(&key("coordinator")).commit().await.unwrap();

    for result in [result(user), result(spawn(&fleet, "team-red", &format!("fleet attach {hunt}")))] {
        assert!(result["verdict"] == "violation" && result["findings"] != json!([]), "{result:#}");
    }
}

/// No archive has room, so a hunter tries for 10 s to save its failed run. The second hunt loses its machine meanwhile.
#[tokio::test]
async fn as_root_a_hunt_keeps_a_violation_that_it_cannot_archive() {
    let fleet = fleet_with(2, 1, &[("FAULTLINE_RESERVE", "1PB")]);
    let red = fleet.access("team-red");
    for loses_its_machines in [false, true] {
        let user = spawn(&fleet, "team-red", &format!("hunt plan.toml --for=1s --jobs=1 {CORRUPTS}"));
        if loses_its_machines {
            let Loan { hunt, .. } = loan_of(&red).await;
            let is_saving = async || ledger(&red, &hunt).await["under_way"]["1"]["saving"].is_array();
            eventually("the run is being saved", is_saving).await;
            output(&mut fleet.command("operator", &["fleet", "quota", "red", "0"]));
            hunters(&hunt).iter().for_each(|hunter| _ = hunter.try_signal(Signal::SIGKILL));
        }
        let result = result(user);
        let finding = &result["findings"][0];
        assert_eq!(
            (&result["verdict"], &finding["archived"]),
            (&json!("violation"), &json!(null)),
            "{result:#}"
        );
        assert_eq!(e2e::verify(&fleet.folder.path(finding["run"].as_str().unwrap())), 0);
        eventually("the loan has ended", async || Survey::take(&red).await.unwrap().loans.is_empty()).await;
    }
}

#[tokio::test]
async fn as_root_a_hunt_counts_a_pass_that_it_cannot_archive() {
    let fleet = fleet_with(2, 1, &[("FAULTLINE_RESERVE", "1PB")]);
    let result = result(spawn(&fleet, "team-red", "hunt plan.toml --for=1s --jobs=1"));
    assert_eq!((&result["verdict"], &result["lost"]), (&json!("pass"), &json!(0)), "{result:#}");
}

#[tokio::test]
async fn as_root_a_hunt_does_not_miss_a_machine_that_was_drained_before_it_went() {
    let (fleet, command) = (fleet(3, 1), "hunt plan.toml --engine=real --for=1h --duration=1h --rate=50");
    let (user, red) = (spawn(&fleet, "team-red", command), fleet.access("team-red"));
    let Loan { hunt, .. } = loan_of(&red).await;
    await_runs_under_way(&red, &hunt, 3).await;
    let last = loan_of(&red).await.machines.pop().unwrap();
    output(&mut fleet.command("operator", &["fleet", "drain", last.as_str(), "--wait"]));
    fleet.agent(&last).signal(Signal::SIGKILL);
    output(&mut fleet.command("team-red", &["fleet", "cancel", hunt.as_str()]));
    let result = result(user);
    assert!(result["preempted"].as_u64() >= Some(1) && result["missing_machines"] == json!([]), "{result:#}");
}

pub fn descendants(process: Process) -> Vec<Process> {
    process.children().into_iter().flat_map(descendants).chain([process]).collect()
}

/// The roles that would notice the crash are frozen, so only the node's own log of exits has it when the run is cut off.
#[tokio::test]
async fn as_root_a_hunt_learns_of_a_crash_just_before_its_run_was_cut_off() {
    let fleet = fleet(2, 1);
    let user = spawn(&fleet, "team-red", "hunt plan.toml --for=1s --jobs=1 --duration=10m --rate=50");
    let red = fleet.access("team-red");
    let Loan { hunt, .. } = loan_of(&red).await;
    await_runs_under_way(&red, &hunt, 1).await;
    let agent = ledger(&red, &hunt).await["under_way"]["1"]["machine"].as_str().unwrap().to_owned();
    let machine = agent.split_once('/').unwrap().0.to_owned();
    let scratch =
        fs::read_dir(fleet.data(&machine).join(".scratch")).unwrap().next().unwrap().unwrap().path();
    let log = |name: &str| fs::read_to_string(scratch.join("runs/1/logs").join(name)).unwrap_or_default();
    let is_running = async || (log("controller-0.log") + &log("controller-1.log")).contains(" running\n");
    eventually("the load has begun", is_running).await;

    let processes = descendants(fleet.agent(&machine));
    let with_argument = |index, name: &'static str| {
        processes.iter().filter(move |process| {
            let line = fs::read_to_string(process.path("cmdline")).unwrap_or_default();
            line.split('\0').nth(index).is_some_and(|argument| argument.ends_with(name))
        })
    };
    with_argument(1, "controller")
        .chain(with_argument(1, "nemesis"))
        .for_each(|role| role.signal(Signal::SIGSTOP));
    with_argument(0, "refstore").next().unwrap().signal(Signal::SIGABRT);
    let has_exit = async || (1..=5).any(|node| !log(&format!("n{node}.exits.jsonl")).is_empty());
    eventually("the node has logged its exit", has_exit).await;
    output(&mut fleet.command("operator", &["fleet", "quota", "red", "0"]));
    hunters(&hunt).iter().for_each(|hunter| _ = hunter.try_signal(Signal::SIGKILL));

    let result = result(user);
    assert!(result["problems"].to_string().contains("crashed with SIGABRT"), "{result:#}");
}

#[tokio::test]
async fn as_root_a_hunt_starts_from_saved_disks() {
    let old = e2e::Setup::new("workload.duration = '2s'\ntester.save_disks = true").finish();
    old.assert_pass();
    let fleet = fleet(2, 1);
    let plan = fs::read_to_string(fleet.folder.path("plan.toml")).unwrap();
    let start = format!("[store]\nstart_from = {:?}", old.folder().join("disks/final"));
    fs::write(fleet.folder.path("plan.toml"), plan.replace("[store]", &start)).unwrap();
    let result = result(spawn(&fleet, "team-red", "hunt plan.toml --for=1s --jobs=1"));
    assert_eq!(result["verdicts"], json!({"pass": 1}), "{result:#}");
}
