//! A machine's name and its disk may part. The archive covers the disk.

use std::fs;

use super::Simulation;
use super::cases::set_full;
use super::fleet::write;
use crate::archive::{Coverage, origin};
use crate::server::folder;

const ONLY_COPY: &str = "record/recorder-0/frames";

/// A run in which m4 was lost with a part of the record, and whose folder on m4 is now at the returned place.
async fn without_the_disk_of_m4(is_archived: bool) -> (Simulation, tempfile::TempDir) {
    let simulation = Simulation::new(1, false);
    let (lost, shelf) = (simulation.machine(4), simulation.world.scratch());
    let folder = simulation.world.run_folder(lost);
    origin::mark(&folder, Some(lost)).unwrap();
    write(&folder.join(ONLY_COPY), "acknowledged");
    fs::rename(folder, shelf.path().join("run")).unwrap();
    if is_archived {
        simulation.control(simulation.machine(0)).await.unwrap();
        simulation.tend_all().await;
    }
    (simulation, shelf)
}

async fn assert_kept_until_archived(simulation: &Simulation, shelf: tempfile::TempDir, holder: usize) {
    let folder = simulation.world.run_folder(simulation.machine(holder));
    folder::remove(&folder).unwrap();
    fs::rename(shelf.path().join("run"), &folder).unwrap();
    simulation.tend_all().await;
    assert!(folder.exists(), "the only copy was pruned");

    assert_eq!(simulation.fetch(true).await.coverage, Coverage::default());
    simulation.tend_all().await;
    assert!(!folder.exists());
    assert!(simulation.peek().await.1.path().join(ONLY_COPY).exists());
}

#[tokio::test(start_paused = true)]
async fn a_disk_that_returns_under_another_name_is_kept_until_it_is_archived() {
    let (simulation, shelf) = without_the_disk_of_m4(true).await;
    assert_kept_until_archived(&simulation, shelf, 3).await;
}

#[tokio::test(start_paused = true)]
async fn a_machine_that_returns_without_its_disk_stays_absent() {
    for (is_archived, has_rejoined) in [(true, false), (false, false), (true, true), (false, true)] {
        let (simulation, shelf) = without_the_disk_of_m4(is_archived).await;
        if has_rejoined {
            let folder = simulation.world.run_folder(simulation.machine(4));
            write(&folder.join("logs/late.log"), "late");
            origin::mark(&folder, None).unwrap();
        }
        assert_eq!(simulation.fetch(true).await.coverage.absent(), [simulation.machine(4).clone()]);
        assert_kept_until_archived(&simulation, shelf, 4).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_machine_without_its_disk_stays_absent_from_an_attempt_that_has_no_entry() {
    let (simulation, _shelf) = without_the_disk_of_m4(true).await;
    simulation.lose_etcd().await;
    assert!(!simulation.fetch(true).await.coverage.includes(simulation.machine(4)));
}

#[tokio::test(start_paused = true)]
async fn a_folder_of_an_earlier_build_is_kept_while_the_archive_lacks_any_machine() {
    let (simulation, shelf) = without_the_disk_of_m4(true).await;
    let folder = simulation.world.run_folder(simulation.machine(3));
    folder::remove(&folder).unwrap();
    fs::rename(shelf.path().join("run"), &folder).unwrap();
    folder::remove(&folder.join(crate::WORK)).unwrap();
    simulation.tend_all().await;
    assert!(folder.join(ONLY_COPY).exists(), "the only copy was pruned");
}

#[tokio::test(start_paused = true)]
async fn a_leader_that_rejoined_without_its_disk_stays_absent_and_its_result_is_fetched() {
    for is_archived in [true, false] {
        let (simulation, shelf) = without_the_disk_of_m4(false).await;
        let leader = simulation.machine(4);
        write(&simulation.world.run_folder(leader).join("logs/late.log"), "late");
        origin::mark(&simulation.world.run_folder(leader), None).unwrap();
        set_full(&simulation, if is_archived { simulation.world.machines.len() } else { 0 });
        assert_eq!(simulation.control(leader).await.is_ok(), is_archived);
        simulation.set_down(&[]);
        simulation.world.faults.lock().full.clear();
        let fetched = simulation.fetch(true).await;
        assert_eq!((fetched.coverage.absent(), fetched.result_machine), (&[leader.clone()][..], None));
        assert_kept_until_archived(&simulation, shelf, 4).await;
    }
}
