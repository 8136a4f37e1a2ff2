//! A fleet's simulated runs.

use std::fs;

use agent::Survey;
use e2e::{faultline, output, printed};
use serde_json::{Value, json};

use crate::hunts::{CORRUPTS, descendants, fleet, fleet_with, ledger, loan_of, spawn};
use crate::runs::result;
use crate::{eventually, nothing_is_left_of};

#[tokio::test]
async fn as_root_a_fleets_simulated_finding_is_archived_and_replays_on_its_users_machine() {
    let fleet = fleet(2, 1);
    let command = format!("hunt plan.toml --engine=simulated --for=1h --fail-fast {CORRUPTS}");
    let hunt = result(spawn(&fleet, "team-red", &command));
    assert_eq!((&hunt["verdict"], &hunt["engine"]), (&json!("violation"), &json!("simulated")), "{hunt:#}");

    let archived = hunt["findings"][0]["archived"].as_str().unwrap();
    output(&mut fleet.command("team-red", &["fleet", "fetch", archived, "--out=again"]));
    let replay = faultline().args(["replay", "--json"]).arg(fleet.folder.path("again")).output().unwrap();
    let replay: Value = serde_json::from_str(&printed(replay, 1)).unwrap();
    assert_eq!((&replay["identical"], &replay["changed"]), (&json!(true), &json!([])), "{replay:#}");
}

#[tokio::test]
async fn as_root_a_plan_that_a_fleet_has_shrunk_in_simulation_names_a_seed_with_which_it_fails_anywhere() {
    let fleet = fleet(2, 1);
    let flags = "--engine=simulated --for=1h --fail-fast --shrink=1h --jobs=2 --rate=200";
    let hunt = result(spawn(&fleet, "team-red", &format!("hunt plan.toml {flags} {CORRUPTS}")));
    let shrunk = &hunt["findings"][0]["shrunk"];
    assert!(shrunk["steps"] == 0 && shrunk["seed"].is_u64() && shrunk["variation"].is_u64(), "{hunt:#}");

    let traces = ["one", "two"].map(|out| {
        let mut run = faultline();
        run.args(["run", "--json", shrunk["plan"].as_str().unwrap(), "--out", out]);
        let result = printed(run.current_dir(fleet.folder.root()).output().unwrap(), 1);
        serde_json::from_str::<Value>(&result).unwrap()["trace"].take()
    });
    assert!(traces[0].is_string() && traces[0] == traces[1], "{traces:?}");
}

#[tokio::test]
async fn as_root_a_fleets_simulated_crash_is_blamed_after_its_control() {
    let fleet = fleet(2, 1);
    let crashes = r#"command = ['sh', '-c', '[ -e /data/ran ] && mkdir /data/crashed && exit 3; touch /data/ran; exec "$0" "$@"',"#;
    let kills = "[[faults.scripts]]\nname = 's'\nsteps = [{ at = '0s', until = '200ms', fault.kill = 'n3' }]";
    let plan = fleet.folder.read("plan.toml").replace("command = [", crashes);
    fleet.folder.write("plan.toml", &format!("{plan}\n{kills}"));
    let hunt = result(spawn(&fleet, "team-red", "hunt plan.toml --engine=simulated --for=1s --jobs=1"));
    assert_eq!((&hunt["verdict"], &hunt["leads"]), (&json!("store-failure"), &json!([])), "{hunt:#}");
}

#[tokio::test]
async fn as_root_a_fleets_hunt_has_a_run_on_each_core_and_its_supervisors_have_no_privilege() {
    let fleet = fleet_with(2, 1, &[("FAULTLINE_CORES", "2")]);
    let user = spawn(&fleet, "team-red", "hunt plan.toml --for=100h --duration=10h --rate=50");
    let red = fleet.access("team-red");
    let hunt = loan_of(&red).await.hunt;
    let processes = || Vec::from_iter(["m1", "m2"].into_iter().flat_map(|it| descendants(fleet.agent(it))));
    let read = |process: &e2e::Process, file| fs::read_to_string(process.path(file)).unwrap_or_default();
    let supervisors = || {
        let is_isolated = |it: &_| {
            read(it, "cmdline").contains("\0supervisor\0") && !read(it, "status").contains("Uid:\t0\t")
        };
        Vec::from_iter(processes().into_iter().filter(is_isolated))
    };
    eventually("three runs are simulated", async || supervisors().len() == 3).await;
    assert_eq!(ledger(&red, &hunt).await["under_way"].as_object().unwrap().len(), 4);

    let key = fleet.credentials("agent").join("key.pem");
    for supervisor in supervisors() {
        let status = read(&supervisor, "status");
        for line in
            ["Uid:\t65533\t65533\t65533", "CapPrm:\t0000000000000000", "Seccomp:\t2", "NoNewPrivs:\t1"]
        {
            assert!(status.contains(line), "{status}");
        }
        assert!(!read(&supervisor, "environ").contains("the-key"));
        assert!(!supervisor.path(&format!("root{}", key.display())).exists());
        assert_ne!(
            fs::read_link(supervisor.path("ns/net")).unwrap(),
            fs::read_link("/proc/self/ns/net").unwrap()
        );
    }
    let started = Vec::from_iter(supervisors().into_iter().flat_map(descendants));
    output(&mut fleet.command("team-red", &["fleet", "cancel", hunt.as_str()]));
    let result = result(user);
    assert!(result["verdict"] == "invalid" && result["simulation"]["problem"].is_null(), "{result:#}");
    eventually("the loan has ended", async || Survey::take(&red).await.unwrap().loans.is_empty()).await;
    eventually("no simulation is left", async || started.iter().all(|it| !it.is_alive())).await;
    nothing_is_left_of(&hunt).await;
}
