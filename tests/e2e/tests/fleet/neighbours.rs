//! What one team does with ordinary requests gives it no power over the fleet's machines or the other teams.

use std::fs;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::time::Duration;

use agent::{Reservation, archive};
use coordination::{Dir, Error, Key, Lease, Member, Needs, RunId, State};
use e2e::{HostDisk, shell};

use crate::{Fleet, admitted, clock, eventually, nothing_is_left_of, populate, start_node, write};

#[tokio::test]
async fn a_lease_serves_only_the_team_that_was_granted_it() {
    let fleet = Fleet::up(2, 1);
    let (red, blue) = (fleet.access("team-red"), fleet.access("team-blue"));
    let (key, reds, blues) = (Key::new("held"), red.team().unwrap(), blue.team().unwrap());
    let lease = Lease::take(&reds, Duration::from_secs(60)).await.unwrap();
    reds.transaction().put_under(lease.id(), &key, &1).commit().await.unwrap();

    let borrowed = blues.transaction().put_under(lease.id(), &key, &2).commit().await;
    assert!(matches!(borrowed, Err(Error::Fenced)), "{borrowed:?}");
    assert!(!blues.backend().renew(lease.id()).await.unwrap());
    blues.revoke(lease.id()).await.unwrap();
    assert_eq!(reds.value(&key).await.unwrap(), Some(1));

    // Every agent knows the owner, and not only the one that granted the lease.
    for machine in red.machines().await.unwrap() {
        let store = coordination::Coordinator::open(machine.agent.socket.into(), red.dialer.clone());
        assert!(store.backend().renew(lease.id()).await.unwrap());
    }
    reds.revoke(lease.id()).await.unwrap();
    assert_eq!(reds.value(&key).await.unwrap(), None);
}

#[tokio::test]
async fn an_agent_leaves_no_lease_id_among_a_teams_keys() {
    let fleet = Fleet::up(1, 1);
    let blue = fleet.access("team-blue");
    let (run, reservation) = admitted(&blue, 1).await;
    start_node(&reservation.agents[0], &["sleep", "600"]).await;
    let receipts = blue.run(&run).unwrap().list(&Dir::<String>::new("receipts")).await.unwrap();
    assert!(!receipts.is_empty() && receipts.values().all(|receipt| receipt.lease.is_none()), "{receipts:?}");
}

#[tokio::test]
async fn a_deep_directory_is_removed_and_its_machine_serves_the_next_run() {
    let fleet = Fleet::up(1, 1);
    let blue = fleet.access("team-blue");
    let (run, reservation) = admitted(&blue, 1).await;
    let dig =
        "import os, time\nfor _ in range(30000): os.mkdir('d'); os.chdir('d')\nprint('dug'); time.sleep(600)";
    start_node(&reservation.agents[0], &["python3", "-uc", dig]).await;
    let log = fleet.data("m1").join(format!("runs/blue/{run}/logs/n1.log"));
    eventually("the store has made its directories", async || {
        fs::read_to_string(&log).unwrap().contains("dug")
    })
    .await;
    Reservation::release(&blue, &run).await.unwrap();

    let (_, next) = admitted(&fleet.access("team-red"), 1).await;
    assert_eq!(next.agents[0].machine(), reservation.agents[0].machine());
    assert!(!fleet.data("m1").join(format!("disks/blue/{run}")).exists());
    // The agent removes them in the background. This test's own clean-up would overflow its stack on them.
    let is_gone = || fs::read_dir(fleet.data("m1").join("disks/blue")).into_iter().flatten().count() == 0;
    eventually("the store's directories are removed", async || is_gone()).await;
}

#[test]
fn an_agent_closes_its_data_folder_and_its_archive_to_other_users() {
    let archive = e2e::Scratch::default();
    fs::create_dir(archive.path("open")).unwrap();
    let fleet = Fleet::up_with(1, 1, &[("FAULTLINE_ARCHIVE", archive.path("open").to_str().unwrap())]);
    for folder in [fleet.data("m1"), archive.path("open")] {
        assert_eq!(folder.metadata().unwrap().mode() & 0o777, 0o700, "{folder:?}");
    }
}

#[tokio::test]
async fn as_root_an_archive_goes_elsewhere_than_take_a_machines_last_inodes() {
    // The disk gives this thread a mount namespace of its own.
    let _disk = HostDisk::new(8);
    let fleet = Fleet::up(3, 1);
    let folder = fleet.data("m1").join("archive");
    // With its default mode the folder would be sticky, and the agent would refuse it for that.
    shell(&format!(
        "mount -t tmpfs -o mode=700,nr_inodes=1000,size=1g tmpfs {folder:?}; cd {folder:?}; touch $(seq -f .%g 910)"
    ));
    let (red, here) = (fleet.access("team-red"), tempfile::tempdir().unwrap());
    write(&here.path().join("file"), "");
    // Each run draws its own order of machines.
    for _ in 0..6 {
        let keepers = archive::save(&red, &RunId::random(), here.path(), &[]).await.unwrap().keepers;
        assert!(!keepers.contains(&"m1".parse().unwrap()), "{keepers:?}");
    }
}

#[tokio::test]
async fn as_root_runs_that_were_never_archived_leave_room_for_another_team() {
    const WANTED_BYTES: u64 = 100 << 20;
    let disk = HostDisk::new(256);
    let fleet = Fleet::up_with(1, 1, &[("FAULTLINE_RESERVE", "128MiB")]);
    disk.mount_on(&fleet.data("m1"));
    let (red, blue) = (fleet.access("team-red"), fleet.access("team-blue"));
    for _ in 0..4 {
        let (run, reservation) = admitted(&blue, 1).await;
        start_node(&reservation.agents[0], &["sh", "-c", "yes $(seq -s '' 999) | head -c 64M"]).await;
        let has_ended = async || reservation.agents[0].statuses().await.unwrap()[0].1.unplanned_exits > 0;
        eventually("the store has filled its log", has_ended).await;
        Reservation::release(&blue, &run).await.unwrap();
    }
    // The machine's next report of its free space is due within 10 s.
    tokio::time::sleep(Duration::from_secs(12)).await;
    let needs = Needs { disk_bytes: WANTED_BYTES, ..Needs::default() };
    let mut waiting = Reservation::enqueue(&red, &RunId::random(), 1, needs).await.unwrap();
    waiting.await_turn(Duration::from_secs(10), |_| ()).await.unwrap();
}

/// One machine whose disk is nearly all reserve.
fn fleet_on(disk: &HostDisk) -> Fleet {
    let fleet = Fleet::up_with(1, 1, &[("FAULTLINE_RESERVE", "680MiB")]);
    disk.mount_on(&fleet.data("m1"));
    fleet
}

/// Stands for the record of a run of team blue.
fn add_record(fleet: &Fleet, run: &RunId, mib: u64) {
    let folder = fleet.data("m1").join(format!("runs/blue/{run}/record"));
    shell(&format!("mkdir -p {folder:?}; fallocate -l {mib}M {folder:?}/frames"));
}

#[tokio::test]
async fn as_root_a_team_whose_unarchived_runs_hold_the_reserve_gets_no_new_run_there_until_it_deletes_them() {
    let disk = HostDisk::new(768);
    let fleet = fleet_on(&disk);
    let (red, blue, dead) = (fleet.access("team-red"), fleet.access("team-blue"), RunId::random());
    add_record(&fleet, &dead, 270);

    let run = RunId::random();
    let reservation = Reservation::wait(&blue, &run, 1, |_| ()).await.unwrap();
    let why = format!("{:#}", reservation.agents[0].admit(1).await.unwrap_err());
    assert!(why.contains(dead.as_str()) && why.contains("fleet delete"), "{why}");
    // This answer sends the run to other machines.
    assert!(reservation.agents[0].recheck().await.unwrap().is_sick());
    Reservation::release(&blue, &run).await.unwrap();

    let (reds, _) = admitted(&red, 1).await;
    Reservation::release(&red, &reds).await.unwrap();
    archive::Archive::of(&blue, &dead).unwrap().delete(&[]).await.unwrap();
    admitted(&blue, 1).await;
}

/// Each is its run's only copy, so nothing may remove it but its team or the operator.
#[tokio::test]
async fn as_root_a_disk_that_two_teams_dead_runs_have_filled_keeps_them_and_takes_no_run_until_one_is_deleted()
 {
    let disk = HostDisk::new(768);
    let fleet = Fleet::up_with(1, 1, &[("FAULTLINE_RESERVE", "680MiB"), ("FAULTLINE_PROBATION", "2s")]);
    disk.mount_on(&fleet.data("m1"));
    let (red, operator, dead) = (fleet.access("team-red"), fleet.access("operator"), RunId::random());
    add_record(&fleet, &dead, 500);
    let reds = fleet.data("m1").join("runs/red/dead/record");
    shell(&format!(
        "mkdir -p {reds:?}; cd {reds:?}; fallocate -l $(($(df --output=avail . | tail -1) - 1024))K frames"
    ));
    let is_sick = async || Member::all(&operator.store).await.unwrap()[0].state() == State::Sick;
    eventually("the machine is out of service", is_sick).await;

    let mut waiting = Reservation::enqueue(&red, &RunId::random(), 1, Needs::default()).await.unwrap();
    let refusal = waiting.await_turn(Duration::from_secs(1), |_| ()).await.unwrap_err();
    assert!(refusal.to_string().contains("fail the disk-"), "{refusal}");
    archive::Archive::of(&fleet.access("team-blue"), &dead).unwrap().delete(&[]).await.unwrap();
    waiting.await_turn(e2e::WAIT_LIMIT, |_| ()).await.unwrap();
    assert!(reds.join("frames").exists());
}

/// As when its agent was restarted.
#[tokio::test]
async fn as_root_a_run_that_has_begun_on_a_machine_is_admitted_again_whatever_its_teams_dead_runs_hold() {
    let disk = HostDisk::new(768);
    let fleet = fleet_on(&disk);
    let (blue, run) = (fleet.access("team-blue"), RunId::random());
    add_record(&fleet, &RunId::random(), 200);
    add_record(&fleet, &run, 150);
    let reservation = Reservation::wait(&blue, &run, 1, |_| ()).await.unwrap();
    reservation.agents[0].admit(1).await.unwrap();
}

#[tokio::test]
async fn as_root_a_run_that_takes_the_last_of_the_reserve_is_stopped_and_keeps_its_files() {
    let disk = HostDisk::new(768);
    let fleet = fleet_on(&disk);
    let (red, blue) = (fleet.access("team-red"), fleet.access("team-blue"));
    let (run, reservation) = admitted(&blue, 1).await;
    let agent = &reservation.agents[0];
    populate(&blue, &run, agent).await;
    let room_mib = async || agent.describe().await.unwrap().free_disk_bytes >> 20;
    let offered_mib = room_mib().await;

    add_record(&fleet, &run, offered_mib - 10);
    tokio::time::sleep(Duration::from_secs(1)).await;
    agent.statuses().await.unwrap();

    add_record(&fleet, &run, offered_mib + 10);
    nothing_is_left_of(&run).await;
    let why = format!("{:#}", agent.statuses().await.unwrap_err());
    assert!(why.contains("reserve") && agent.launch(clock(1)).await.is_err(), "{why}");
    assert!(
        agent.check_health().await.unwrap().iter().any(|report| report.problem.detail.contains("reserve"))
    );
    assert_eq!(agent.files(&"record".parse().unwrap()).await.unwrap().len(), 1);
    Reservation::release(&blue, &run).await.unwrap();
    let (_, reds) = admitted(&red, 1).await;
    assert!(reds.agents[0].describe().await.unwrap().free_disk_bytes > 64 << 20);
}

#[tokio::test]
async fn as_root_a_runs_shared_folder_counts_against_its_share_of_the_reserve() {
    let disk = HostDisk::new(768);
    let fleet = fleet_on(&disk);
    let blue = fleet.access("team-blue");
    let (run, reservation) = admitted(&blue, 1).await;
    let agent = &reservation.agents[0];
    populate(&blue, &run, agent).await;
    let mib = (agent.describe().await.unwrap().free_disk_bytes >> 20) + 10;
    let disks = fleet.data("m1").join(format!("disks/blue/{run}"));
    shell(&format!(
        "cd {disks:?}/site-*; mkdir -p shared/current; fallocate -l {mib}M shared/current/backup"
    ));
    nothing_is_left_of(&run).await;
    let why = format!("{:#}", agent.statuses().await.unwrap_err());
    assert!(why.contains("reserve"), "{why}");
}

/// The agent is shown a file in place of `/proc/meminfo`, since the tests share their machine.
#[tokio::test]
async fn as_root_a_run_that_uses_up_the_memory_is_stopped_although_none_of_its_processes_is_large() {
    // The disk gives this thread a mount namespace of its own.
    let (_disk, scratch) = (HostDisk::new(8), e2e::Scratch::default());
    let (meminfo, real) = (scratch.path("meminfo"), fs::read_to_string("/proc/meminfo").unwrap());
    let leave_mib = |mib: u64| {
        let line = |line: &str| match line.split(':').next() {
            Some("MemAvailable") => format!("MemAvailable: {:10} kB\n", mib << 10),
            Some("SwapFree") => "SwapFree: 0 kB\n".into(),
            _ => format!("{line}\n"),
        };
        // The lengths are equal, and the file is never empty.
        let file = fs::File::options().write(true).create(true).truncate(false).open(&meminfo).unwrap();
        file.write_all_at(real.lines().map(line).collect::<String>().as_bytes(), 0).unwrap();
    };
    leave_mib(9000);
    shell(&format!("mount --bind {meminfo:?} /proc/meminfo"));
    let fleet = Fleet::up(1, 1);
    let blue = fleet.access("team-blue");
    let (run, reservation) = admitted(&blue, 1).await;
    let agent = &reservation.agents[0];
    populate(&blue, &run, agent).await;

    leave_mib(900);
    tokio::time::sleep(Duration::from_secs(1)).await;
    agent.statuses().await.unwrap();

    leave_mib(200);
    nothing_is_left_of(&run).await;
    let why = format!("{:#}", agent.statuses().await.unwrap_err());
    assert!(why.contains("of memory left"), "{why}");
    leave_mib(9000);
    Reservation::release(&blue, &run).await.unwrap();
    admitted(&fleet.access("team-red"), 1).await;
}
