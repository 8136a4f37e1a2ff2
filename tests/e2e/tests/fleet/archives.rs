//! What is kept of a run, in directories on two machines.

use std::fs;

use agent::{Agent, Layout, Place, Reservation, archive};
use coordination::{Access, Assignment, Role, RoleContext, RoleKind, RunId};
use history::NodeId;
use nix::sys::signal::Signal;

use crate::{Fleet, admitted, eventually, write};

#[tokio::test]
async fn a_run_is_pruned_only_once_archived_and_its_archive_survives_damage_to_one_copy() {
    let fleet = Fleet::up(2, 1);
    let (red, here) = (fleet.access("team-red"), tempfile::tempdir().unwrap());
    let (kept, _) = admitted(&red, 1).await;
    Reservation::release(&red, &kept).await.unwrap();
    let (run, _) = admitted(&red, 1).await;
    let texts = [("record/a", "first".repeat(3_000_000)), ("b", "second".into())];
    texts.iter().for_each(|(name, text)| write(&here.path().join("run").join(name), text));
    let attempt = archive::save(&red, &run, &here.path().join("run"), &[]).await.unwrap().attempt;
    Reservation::release(&red, &run).await.unwrap();

    let runs = fleet.data("m1").join("runs/red");
    eventually("it is pruned", async || !runs.join(run.as_str()).exists()).await;
    assert!(runs.join(kept.as_str()).exists());

    let damage = |machine, name| {
        write(&fleet.data(machine).join(format!("archive/red/{run}/{attempt}/{name}")), "damaged")
    };
    damage("m1", "record/a");
    damage("m2", "b");
    assert!(archive::fetch(&red, &run, &here.path().join("back")).await.unwrap());
    assert!(
        texts
            .iter()
            .all(|(name, text)| fs::read_to_string(here.path().join("back").join(name)).unwrap() == *text)
    );
    // The fetch has restored m2's copy.
    damage("m1", "b");
    assert_eq!(fetched(&red, &run, "b").await.unwrap(), "second");
    for agent in ["m1", "m2"].map(|machine| fleet.agent(machine)) {
        agent.signal(Signal::SIGSTOP);
    }
    damage("m1", "b");
    damage("m2", "b");
    for agent in ["m1", "m2"].map(|machine| fleet.agent(machine)) {
        agent.signal(Signal::SIGCONT);
    }
    assert!(archive::fetch(&red, &run, &here.path().join("again")).await.is_err());
}

#[tokio::test]
async fn a_fetch_that_finds_a_damaged_file_leaves_no_pass() {
    let fleet = Fleet::up(2, 1);
    let (red, run) = (fleet.access("team-red"), RunId::random());
    let passed = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/check/record-version-5");
    let archived = archive::save(&red, &run, passed.as_ref(), &[]).await.unwrap();
    let fetch = |out: &str| {
        let fetch =
            fleet.command("team-red", &["fleet", "fetch", run.as_str(), "--out", out]).output().unwrap();
        let has = |name| fleet.folder.path(out).join(name).exists();
        (fetch.status.success(), ["result.json", "report.html", "superseded/result.json"].map(has))
    };
    assert_eq!(fetch("whole"), (true, [true, true, false]));
    for keeper in &archived.keepers {
        write(
            &fleet.data(keeper).join(format!("archive/red/{run}/{}/series.json", archived.attempt)),
            "damaged",
        );
    }
    assert_eq!(fetch("damaged"), (false, [false, false, true]));
}

#[tokio::test]
async fn a_lost_copy_is_made_again_when_the_run_is_fetched() {
    let fleet = Fleet::up(3, 1);
    let (red, run, here) = (fleet.access("team-red"), RunId::random(), tempfile::tempdir().unwrap());
    write(&here.path().join("result"), "kept");
    for keeper in archive::save(&red, &run, here.path(), &[]).await.unwrap().keepers {
        fs::remove_dir_all(fleet.data(keeper).join("archive/red")).unwrap();
        assert_eq!(fetched(&red, &run, "result").await.unwrap(), "kept");
    }
}

#[tokio::test]
async fn a_keeper_has_another_machine_replace_a_partner_that_is_gone() {
    let fleet = Fleet::up(3, 1);
    let (red, run, here) = (fleet.access("team-red"), RunId::random(), tempfile::tempdir().unwrap());
    write(&here.path().join("record/frames"), "kept");
    let first = archive::save(&red, &run, here.path(), &[]).await.unwrap().keepers;
    let (team, key) = (red.by_any_agent().await.unwrap(), archive::Archived::ALL.key(&run));
    fleet.agent(&first[0]).signal(Signal::SIGKILL);
    eventually("the third machine is a keeper", async || {
        let keepers = team.team().unwrap().value(&key).await.unwrap().unwrap().keepers;
        keepers.iter().any(|keeper| !first.contains(keeper))
    })
    .await;
    fleet.agent(&first[1]).signal(Signal::SIGKILL);
    assert_eq!(fetched(&team, &run, "record/frames").await.unwrap(), "kept");
}

#[tokio::test]
async fn a_machine_that_can_not_list_its_copy_at_first_is_asked_again() {
    let fleet = Fleet::up(2, 1);
    let (red, run, here) = (fleet.access("team-red"), RunId::random(), tempfile::tempdir().unwrap());
    write(&here.path().join("result"), "kept");
    archive::save(&red, &run, here.path(), &[]).await.unwrap();
    let rename = |from, to| {
        let archives = ["m1", "m2"].map(|machine| fleet.data(machine).join("archive"));
        archives.iter().for_each(|archive| fs::rename(archive.join(from), archive.join(to)).unwrap());
    };
    rename("red", "away");
    let bring_back = async {
        tokio::time::sleep(std::time::Duration::from_secs(2)).await;
        rename("away", "red");
    };
    assert_eq!(tokio::join!(fetched(&red, &run, "result"), bring_back).0.unwrap(), "kept");
}

#[tokio::test]
async fn a_replaced_controller_can_not_spoil_the_archive() {
    let fleet = Fleet::up(2, 1);
    let (red, run, here) = (fleet.access("team-red"), RunId::random(), tempfile::tempdir().unwrap());
    let (old, new) = (controller(&fleet, &run, 0).await, controller(&fleet, &run, 1).await);
    Role::evict(&new.store, old.kind, &old.name).await.unwrap();
    write(&here.path().join("result"), "new");
    archive::save_for(&new, here.path(), &[], 0).await.unwrap();
    write(&here.path().join("result"), "old");
    assert!(archive::save_for(&old, here.path(), &[], 0).await.is_err());
    assert_eq!(fetched(&red, &run, "result").await.unwrap(), "new");
}

/// One file of an archived run.
pub async fn fetched(access: &Access, run: &RunId, name: &str) -> Option<String> {
    let here = tempfile::tempdir().unwrap();
    let is_found = archive::fetch(access, run, here.path()).await.unwrap();
    is_found.then(|| fs::read_to_string(here.path().join(name)).unwrap())
}

pub async fn controller(fleet: &Fleet, run: &RunId, number: u64) -> RoleContext {
    let assignment = Assignment {
        run: run.clone(),
        kind: RoleKind::Controller,
        name: RoleKind::Controller.role(number),
        machine: "m1".parse().unwrap(),
        host: [127, 0, 0, 1].into(),
        store: fleet.endpoints.parse().unwrap(),
        credentials: fleet.access("team-red").credentials,
        folder: fleet.data("m1"),
        run_folder: fleet.data("m1"),
        isolation: None,
        agent_pid: None,
        settings: ().into(),
    };
    RoleContext::take(assignment).await.unwrap()
}

#[tokio::test]
async fn as_root_a_run_is_archived_on_its_own_stores_machines_and_disturbs_no_other() {
    let fleet = Fleet::up(8, 1);
    let (red, here) = (fleet.access("team-red"), tempfile::tempdir().unwrap());
    let (run, reservation) = admitted(&red, 3).await;
    let place = |(agent, nodes): (&Agent, _)| Place {
        machine: agent.machine().clone(),
        tunnel: None,
        nodes,
        clients: Vec::new(),
    };
    let nodes = [vec![NodeId(0)], vec![NodeId(1)], vec![]];
    let layout = Layout { places: reservation.agents.iter().zip(nodes).map(place).collect() };
    red.run(&run).unwrap().put(&Layout::KEY, &layout).await.unwrap();
    let names: Vec<_> = (0..40).map(|number| format!("record/{number}")).collect();
    names.iter().for_each(|name| write(&here.path().join("run").join(name), name));

    let mut keepers = archive::save(&red, &run, &here.path().join("run"), &[]).await.unwrap().keepers;
    keepers.sort();
    assert_eq!(keepers, [&layout.places[0], &layout.places[1]].map(|place| place.machine.name.clone()));
    assert!(archive::fetch(&red, &run, &here.path().join("back")).await.unwrap());
    assert!(
        names.iter().all(|name| fs::read_to_string(here.path().join("back").join(name)).unwrap() == *name)
    );
}

/// The attempt is what the agent would see if `runs` were a second name of its archive, which the mount table does not show.
#[tokio::test]
async fn pruning_a_run_leaves_an_archived_copy_that_is_in_its_folder() {
    let fleet = Fleet::up(2, 1);
    let (red, here) = (fleet.access("team-red"), tempfile::tempdir().unwrap());
    let (run, reservation) = admitted(&red, 1).await;
    let folder = fleet.data(&reservation.agents[0].machine().name).join(format!("runs/red/{run}"));
    write(&folder.join("attempt-1/result"), "kept");
    write(&here.path().join("result"), "kept");
    archive::save(&red, &run, here.path(), &[]).await.unwrap();
    Reservation::release(&red, &run).await.unwrap();
    eventually("the run is pruned", async || fs::read_dir(&folder).map_or(0, Iterator::count) <= 1).await;
    assert!(folder.join("attempt-1/result").exists() && !folder.join("logs").exists());
}

#[tokio::test]
async fn a_team_fetches_what_is_left_of_its_own_run_whose_manifests_are_lost() {
    let fleet = Fleet::up_with(2, 1, &[("FAULTLINE_KEEP", "1h")]);
    let (red, run, here) = (fleet.access("team-red"), RunId::random(), tempfile::tempdir().unwrap());
    ["result", "log"].iter().for_each(|name| write(&here.path().join(name), "kept"));
    let archive::Archived { keepers, attempt, .. } =
        archive::save(&red, &run, here.path(), &[]).await.unwrap();
    for copy in keepers.iter().map(|keeper| fleet.data(keeper).join(format!("archive/red/{run}/{attempt}"))) {
        ["log", ".manifest.json"].iter().for_each(|name| write(&copy.join(name), "damaged"));
    }
    let to = fleet.folder.path("fetched");
    archive::fetch(&red, &run, &to).await.unwrap_err();
    assert_eq!(fs::read_to_string(to.join(format!("superseded/{attempt}/result"))).unwrap(), "kept");
}

/// The second run's folder stands for one whose agent died before the run ended.
#[tokio::test]
async fn a_run_that_is_never_archived_keeps_its_record_and_not_its_staged_files() {
    let fleet = Fleet::up(1, 1);
    let red = fleet.access("team-red");
    let (run, _reservation) = admitted(&red, 1).await;
    let folders = [&run, &RunId::random()].map(|run| fleet.data("m1").join(format!("runs/red/{run}")));
    for folder in &folders {
        write(&folder.join("record/frames"), "kept");
        fs::create_dir(folder.join(".staged")).unwrap();
    }
    eventually("the ended run's are removed", async || !folders[1].join(".staged").exists()).await;
    assert!(folders[0].join(".staged").exists());
    Reservation::release(&red, &run).await.unwrap();
    eventually("the other's are removed", async || !folders[0].join(".staged").exists()).await;
    assert!(folders.iter().all(|folder| folder.join("record/frames").exists()));
}
