//! Which machines are in service: drains, full disks, failed set-ups, and the room that archives leave.

use std::fs;
use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::process::Output;

use agent::{Reservation, archive};
use coordination::{Claim, Member, Needs, RunId, State};
use e2e::{HostDisk, printed};
use nix::sys::signal::Signal;
use serde_json::Value;

use crate::{Fleet, admitted, eventually, write};

const PLAN: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../bench/fleet/sick/plan.toml");
const SHORT_PROBATION: (&str, &str) = ("FAULTLINE_PROBATION", "2s");

impl Fleet {
    async fn until_in_state(&self, machine: &str, state: State) {
        let (store, name) = (self.access("operator").store, machine.parse().unwrap());
        let is_so =
            async || Member::named(&store, &name).await.unwrap().is_some_and(|one| one.state() == state);
        eventually(&format!("{machine} is {state}"), is_so).await;
    }

    fn as_operator(&self, arguments: &[&str]) -> Output {
        self.command("operator", &[&["fleet"], arguments].concat()).output().unwrap()
    }

    fn run(&self, arguments: &[&str]) -> Output {
        self.command("team-red", &[&["run", PLAN, "--seed=1", "--duration=5s"], arguments].concat())
            .output()
            .unwrap()
    }
}

#[tokio::test]
async fn a_drained_machine_finishes_its_run_and_takes_no_other_until_it_is_resumed() {
    let fleet = Fleet::up(2, 1);
    let red = fleet.access("team-red");
    let (run, reservation) = admitted(&red, 1).await;
    printed(fleet.command("team-red", &["fleet", "drain", "m1"]).output().unwrap(), 2);

    let large = RunId::random();
    let _waiting = Reservation::enqueue(&red, &large, 2, Needs::default()).await.unwrap();
    assert!(printed(fleet.as_operator(&["drain", "m1"]), 2).contains("would be left with too few machines"));
    Reservation::release(&red, &large).await.unwrap();

    assert!(printed(fleet.as_operator(&["drain", "m1"]), 0).contains(r#""busy":["m1"]"#));
    reservation.agents[0].statuses().await.unwrap();
    Reservation::release(&red, &run).await.unwrap();
    printed(fleet.as_operator(&["drain", "m1", "--wait"]), 0);
    let (_, next) = admitted(&red, 1).await;
    assert_eq!(next.agents[0].machine().name.as_str(), "m2");
    printed(fleet.as_operator(&["resume", "m1"]), 0);
    assert_eq!(admitted(&red, 1).await.1.agents[0].machine().name.as_str(), "m1");
}

#[tokio::test]
async fn as_root_a_full_disk_is_named_and_its_machine_returns_by_itself() {
    let disk = HostDisk::new(256);
    let metrics = TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap().to_string();
    let fleet = Fleet::up_with(1, 1, &[SHORT_PROBATION, ("FAULTLINE_METRICS", &metrics)]);
    disk.mount_on(&fleet.data("m1").join("disks"));
    fleet.until_in_state("m1", State::Healthy).await;
    disk.fill();
    fleet.until_in_state("m1", State::Sick).await;

    let status: Value = serde_json::from_str(&printed(fleet.as_operator(&["status"]), 0)).unwrap();
    assert!(status["free"] == 0 && status["machines"][0]["reasons"]["disk-space"].is_string(), "{status}");
    let is_shown = async || {
        let page = scrape(&metrics);
        page.contains(r#"faultline_agent_state{state="sick"} 1"#) && page.contains(r#"check="disk-space""#)
    };
    eventually("its metrics say so", is_shown).await;
    let red = fleet.access("team-red");
    let mut waiting = Reservation::enqueue(&red, &RunId::random(), 1, Needs::default()).await.unwrap();
    let refusal = waiting.await_turn(std::time::Duration::from_secs(1), |_| ()).await.unwrap_err();
    assert!(refusal.to_string().contains("1 of 1 fail the disk-"), "{refusal}");

    disk.free();
    waiting.await_turn(e2e::WAIT_LIMIT, |_| ()).await.unwrap();
}

/// The agent is killed just before, so the fleet still lists its machine as healthy when the run is given it.
#[tokio::test]
async fn as_root_a_bad_plan_fails_once_and_a_run_on_a_bad_machine_gets_another() {
    let fleet = Fleet::up(8, 1);
    let refusal = fleet.run(&["--var=disk=1KiB"]);
    assert!(!String::from_utf8_lossy(&refusal.stderr).contains("setting up again"), "{refusal:?}");
    assert!(printed(refusal, 70).contains("mkfs.ext4"));
    let store = fleet.access("operator").store;
    assert!(Member::all(&store).await.unwrap().iter().all(|member| member.state() == State::Healthy));
    assert_eq!(Claim::all(&store).await.unwrap(), []);

    fleet.agent("m7").signal(Signal::SIGKILL);
    let result: Value = serde_json::from_str(&printed(fleet.run(&[]), 0)).unwrap();
    let note = result["events"][0]["what"].as_str().unwrap();
    assert!(note.contains("set up again") && note.contains("machine m7 "), "{note}");
}

#[tokio::test]
async fn as_root_an_archive_goes_elsewhere_than_take_a_machines_last_room_and_is_deleted_on_command() {
    let disk = HostDisk::new(64);
    let fleet = Fleet::up_with(3, 1, &[("FAULTLINE_RESERVE", "40MiB")]);
    disk.mount_on(&fleet.data("m1").join("archive"));
    let (red, here) = (fleet.access("team-red"), tempfile::tempdir().unwrap());
    write(&here.path().join("record/frames"), &"x".repeat(20 << 20));
    // Each run draws its own order of machines.
    let runs = ["a", "b", "c", "d"].map(|run| run.parse::<RunId>().unwrap());
    for run in &runs {
        let mut keepers = archive::save(&red, run, here.path(), &[]).await.unwrap().keepers;
        keepers.sort();
        assert_eq!(keepers, ["m2", "m3"].map(|name| name.parse().unwrap()));
    }
    assert_eq!(fs::read_dir(fleet.data("m1").join("archive")).unwrap().count(), 0);

    printed(fleet.command("team-blue", &["fleet", "delete", "a", "--team=red"]).output().unwrap(), 2);
    assert!(archive::fetch(&red, &runs[0], here.path()).await.unwrap());
    printed(fleet.as_operator(&["delete", "a", "--team=red"]), 0);
    assert!(!archive::fetch(&red, &runs[0], here.path()).await.unwrap());
    assert!(archive::fetch(&red, &runs[1], here.path()).await.unwrap());
}

fn scrape(address: &str) -> String {
    let (mut stream, mut page) = (TcpStream::connect(address).unwrap(), String::new());
    stream.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").unwrap();
    stream.read_to_string(&mut page).unwrap();
    page
}
