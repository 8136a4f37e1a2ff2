//! One story for each way in which an archive has lost, or failed to give back, what it held.

use std::fs;
use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use tokio::time::{Instant, sleep};

use super::Simulation;
use super::fleet::{Faults, MACHINES, write};
use crate::archive::{Archived, Condition, Coverage, Depth, Keeper, MANIFEST, TRIMMED, TooLarge, UNARCHIVED};
use crate::server::folder;

/// A run that m0 has archived on m0 and m1, and that every machine has pruned.
async fn pruned() -> (Simulation, Archived) {
    let simulation = Simulation::new(1, false);
    let archived = simulation.control(simulation.machine(0)).await.unwrap();
    simulation.tend_all().await;
    (simulation, archived)
}

/// The machine whose result a whole fetch brings.
async fn result_of(simulation: &Simulation) -> String {
    let (retrieval, folder) = simulation.peek().await;
    assert_eq!(retrieval.missing, [""; 0]);
    fs::read_to_string(folder.path().join("result.json")).unwrap()
}

pub(super) fn set_full(simulation: &Simulation, first: usize) {
    simulation.world.faults.lock().full = simulation.world.machines[first..].iter().cloned().collect();
}

#[tokio::test(start_paused = true)]
async fn a_controller_that_is_replaced_during_its_uploads_commits_nothing() {
    let simulation = Simulation::new(1, true);
    let replace = async {
        sleep(Duration::from_millis(250)).await;
        simulation.elect().await
    };
    let (saved, _) = tokio::join!(simulation.control(simulation.machine(0)), replace);
    assert!(saved.is_err() && simulation.entry().await.is_none());
}

/// A keeper rewrites the entry whenever it removes an unused copy, or joins the keepers.
#[tokio::test(start_paused = true)]
async fn a_fetch_is_archived_although_a_keeper_rewrites_the_entry_meanwhile() {
    let simulation = Simulation::new(1, false);
    simulation.set_down(&[simulation.machine(4)]);
    let first = simulation.control(simulation.machine(0)).await.unwrap();
    simulation.set_down(&[]);
    let (archive, folder) = (simulation.world.archive(), simulation.world.scratch());
    let retrieval = archive.retrieve(Some(&simulation.world.machines), folder.path(), &[]).await.unwrap();
    let rewrite = async {
        sleep(Duration::from_millis(2)).await;
        archive.store.put(&Archived::ALL.key(&archive.run), &first).await.unwrap()
    };
    let (saved, _) = tokio::join!(archive.save_retrieved(&retrieval, folder.path()), rewrite);
    assert_ne!(saved.unwrap().attempt, first.attempt);
}

/// To a keeper, the first copy of such an attempt looks unused while the second is made.
#[tokio::test(start_paused = true)]
async fn a_fetch_is_archived_although_each_attempt_takes_longer_than_the_keepers_keep_an_unused_copy() {
    let simulation = Simulation::new(1, false);
    simulation.set_down(&[simulation.machine(4)]);
    let first = simulation.control(simulation.machine(0)).await.unwrap();
    simulation.set_down(&[]);
    let (archive, folder) = (simulation.world.archive(), simulation.world.scratch());
    let retrieval = archive.retrieve(Some(&simulation.world.machines), folder.path(), &[]).await.unwrap();
    let keeper = simulation.world.keeper(&archive, simulation.machine(0));
    (0..100).for_each(|file| write(&folder.path().join(format!("record/{file}")), "frames"));
    let sweeps = async {
        for _ in 0..100 {
            sleep(Duration::from_millis(200)).await;
            keeper.sweep_if_idle(Duration::ZERO).await.unwrap();
        }
    };
    let (saved, ()) = tokio::join!(archive.save_retrieved(&retrieval, folder.path()), sweeps);
    assert_ne!(saved.unwrap().attempt, first.attempt);
    assert!(!simulation.copy_on(simulation.machine(0), &first).exists(), "the sweeps did not resume");
}

#[tokio::test(start_paused = true)]
async fn a_silent_bucket_is_given_up_after_two_machines() {
    let (simulation, began) = (Simulation::new(1, true), Instant::now());
    simulation.world.faults.lock().silent_uploads = Some("");
    assert!(simulation.control(simulation.machine(0)).await.is_err());
    assert!(began.elapsed() < Duration::from_secs(130), "{:?}", began.elapsed());
}

/// As when a link drops large packets.
#[tokio::test(start_paused = true)]
async fn a_bucket_that_stalls_on_one_file_is_given_up_after_two_machines() {
    let (simulation, began) = (Simulation::new(1, true), Instant::now());
    simulation.world.faults.lock().silent_uploads = Some("record/frames");
    assert!(simulation.control(simulation.machine(0)).await.is_err());
    assert!(began.elapsed() < Duration::from_secs(130), "{:?}", began.elapsed());
}

#[tokio::test(start_paused = true)]
async fn directories_that_stall_on_one_file_are_given_up_after_three_machines() {
    let (simulation, began) = (Simulation::new(1, false), Instant::now());
    simulation.world.faults.lock().silent_uploads = Some("record/frames");
    assert!(simulation.control(simulation.machine(0)).await.is_err());
    assert!(began.elapsed() < Duration::from_secs(370), "{:?}", began.elapsed());
}

#[tokio::test(start_paused = true)]
async fn a_machine_that_was_absent_keeps_its_files_until_the_archive_has_them() {
    let simulation = Simulation::new(1, false);
    for machine in &simulation.world.machines {
        crate::archive::origin::mark(&simulation.world.run_folder(machine), Some(machine)).unwrap();
    }
    let home = simulation.machine(0);
    set_full(&simulation, 0);
    assert!(simulation.control(home).await.is_err());
    *simulation.world.faults.lock() = Faults { down: [home.clone()].into(), ..Faults::default() };
    let partial = simulation.fetch(true).await;
    assert_eq!(partial.coverage, Coverage::AllBut(vec![home.clone()]));
    assert_eq!(partial.result_machine.as_ref(), Some(home));

    simulation.set_down(&[]);
    simulation.tend_all().await;
    simulation.world.archive().run_store.clear().await.unwrap();
    assert!(simulation.world.run_folder(home).exists());
    assert!(!simulation.world.run_folder(simulation.machine(1)).exists());

    simulation.fetch(true).await;
    simulation.tend_all().await;
    assert!(!simulation.world.run_folder(home).exists());
    assert_eq!(result_of(&simulation).await, "m0");
}

#[tokio::test(start_paused = true)]
async fn no_machine_prunes_while_the_archive_has_one_copy() {
    let simulation = Simulation::new(1, false);
    simulation.control(simulation.machine(4)).await.unwrap();
    simulation.set_down(&[simulation.machine(0)]);
    simulation.tend(simulation.machine(4)).await;
    assert!(simulation.world.run_folder(simulation.machine(4)).exists());
}

#[tokio::test(start_paused = true)]
async fn a_trimmed_copy_never_replaces_a_whole_one_whose_keeper_is_away() {
    let (simulation, archived) = pruned().await;
    simulation.trim(simulation.machine(0), &archived);
    simulation.set_down(&[simulation.machine(1)]);
    assert!(simulation.fetch(false).await.missing[0].contains("m1 may have the rest"));
    simulation.set_down(&[]);
    simulation.tend_all().await;
    let (_, folder) = simulation.peek().await;
    assert!(folder.path().join("record/frames").exists() && !folder.path().join(TRIMMED).exists());
}

#[tokio::test(start_paused = true)]
async fn a_damaged_or_lost_copy_is_restored_with_no_fetch() {
    let (simulation, archived) = pruned().await;
    write(&simulation.copy_on(simulation.machine(1), &archived).join("record/frames"), "damaged");
    simulation.tend_all().await;
    simulation.set_down(&[simulation.machine(0)]);
    simulation.tend_all().await;
    simulation.set_down(&[simulation.machine(0), simulation.machine(1)]);
    assert_eq!(result_of(&simulation).await, "m0");
}

#[tokio::test(start_paused = true)]
async fn a_fetch_brings_the_rest_of_a_run_and_names_the_file_that_is_lost() {
    let (simulation, archived) = pruned().await;
    for keeper in &archived.keepers {
        write(&simulation.copy_on(keeper, &archived).join("logs/controller.log"), "damaged");
    }
    let (retrieval, folder) = simulation.peek().await;
    assert_eq!(retrieval.missing, ["the archive has no good copy of logs/controller.log"]);
    assert!(["result.json", "record/frames"].iter().all(|name| folder.path().join(name).exists()));
    assert!(simulation.world.archive().save_retrieved(&retrieval, folder.path()).await.is_err());
}

/// Moves an archive to where builds before named attempts put it, with an entry as they wrote it.
async fn make_unnamed(simulation: &Simulation, archived: &Archived) -> Archived {
    for keeper in &archived.keepers {
        let (copy, top) = (simulation.copy_on(keeper, archived), simulation.world.archive_folder(keeper));
        for entry in fs::read_dir(&copy).unwrap().flatten() {
            fs::rename(entry.path(), top.join(entry.file_name())).unwrap();
        }
        fs::remove_dir(copy).unwrap();
    }
    let entry = serde_json::json!({"keepers": archived.keepers, "bytes": 1, "at": SystemTime::UNIX_EPOCH});
    let archive = simulation.world.archive();
    archive.store.put(&coordination::Dir::new("archive").key(&archive.run), &entry).await.unwrap();
    simulation.entry().await.unwrap()
}

#[tokio::test(start_paused = true)]
async fn one_damaged_manifest_fails_no_fetch_and_is_restored_in_either_format() {
    for (is_named, damaged) in [(true, 0), (true, 1), (false, 0), (false, 1)] {
        let (simulation, archived) = pruned().await;
        let archived = if is_named { archived } else { make_unnamed(&simulation, &archived).await };
        let path = simulation.copy_on(simulation.machine(damaged), &archived).join(MANIFEST);
        let mut manifest: std::collections::BTreeMap<String, blake3::Hash> =
            serde_json::from_slice(&fs::read(&path).unwrap()).unwrap();
        manifest.insert("result.json".into(), blake3::hash(b"another"));
        write(&path, serde_json::to_vec(&manifest).unwrap());
        assert_eq!(result_of(&simulation).await, "m0");

        simulation.tend_all().await;
        simulation.set_down(&[simulation.machine(1 - damaged)]);
        assert_eq!(result_of(&simulation).await, "m0");
    }
}

#[tokio::test(start_paused = true)]
async fn an_unarchived_run_has_its_last_controllers_result_or_none() {
    let simulation = Simulation::new(1, false);
    set_full(&simulation, 0);
    assert!(simulation.control(simulation.machine(0)).await.is_err());
    write(
        &simulation.world.run_folder(simulation.machine(0)).join("result.json"),
        "an earlier, longer result",
    );
    assert!(simulation.control(simulation.machine(1)).await.is_err());
    assert_eq!(result_of(&simulation).await, "m1");

    simulation.set_down(&[simulation.machine(1)]);
    let (retrieval, folder) = simulation.peek().await;
    assert_eq!(retrieval.result_machine.as_ref(), Some(simulation.machine(1)));
    assert!(!folder.path().join("result.json").exists());
    assert!(folder.path().join("superseded/m0/result.json").exists());
}

#[tokio::test(start_paused = true)]
async fn a_run_with_one_copy_does_not_count_as_archived_and_can_be_archived_later() {
    let simulation = Simulation::new(1, false);
    set_full(&simulation, 1);
    assert!(simulation.control(simulation.machine(4)).await.is_err());
    *simulation.world.faults.lock() = Faults::default();
    assert!(simulation.fetch(true).await.archived.is_none());
    assert_eq!(simulation.entry().await.unwrap().keepers.len(), 2);
    simulation.assert_survives_any_loss(false).await;
}

#[tokio::test(start_paused = true)]
async fn an_unfinished_copy_is_removed_once_the_run_is_archived_elsewhere() {
    let (simulation, archived) = pruned().await;
    let [third, keeper] = [2, 0].map(|number| simulation.world.archive_folder(simulation.machine(number)));
    write(&archived.attempt.under(&third).join("record/frames"), "fra");
    write(&keeper.join("attempt-0/record/frames"), "fra");
    simulation.tend_all().await;
    assert!(!third.exists() && !keeper.join("attempt-0").exists());
    assert_eq!(result_of(&simulation).await, "m0");
}

#[tokio::test(start_paused = true)]
async fn a_deletion_names_an_absent_keeper_which_finishes_it_on_its_return() {
    let (simulation, _) = pruned().await;
    let (keeper, archive) = (simulation.machine(1), simulation.world.archive());
    simulation.set_down(&[keeper]);
    for _ in 0..2 {
        assert_eq!(archive.delete(&[]).await.unwrap().pending, std::slice::from_ref(keeper));
    }
    simulation.set_down(&[]);
    assert_eq!(folder::list(simulation.peek().await.1.path(), &Default::default()).unwrap(), []);
    simulation.tend(keeper).await;
    assert!(!simulation.world.archive_folder(keeper).exists());
    assert_eq!(archive.delete(&[]).await.unwrap().pending, []);
}

#[tokio::test(start_paused = true)]
async fn a_fetch_that_failed_to_bring_a_file_is_not_archived() {
    let simulation = Simulation::new(1, false);
    set_full(&simulation, 0);
    assert!(simulation.control(simulation.machine(0)).await.is_err());
    *simulation.world.faults.lock() = Faults::default();
    let (mut retrieval, folder) = simulation.peek().await;
    retrieval.missing.push("can't fetch evidence/share.bin from m0".into());
    assert!(simulation.world.archive().save_retrieved(&retrieval, folder.path()).await.is_err());
}

#[tokio::test(start_paused = true)]
async fn a_finished_copy_is_kept_if_the_archive_lacks_its_result() {
    let simulation = Simulation::new(1, false);
    let (keeper, home) = (simulation.machine(0), simulation.machine(4));
    set_full(&simulation, 1);
    assert!(simulation.control(home).await.is_err());
    *simulation.world.faults.lock() = Faults::default();
    simulation.set_down(&[keeper, home]);
    simulation.fetch(true).await;
    assert!(simulation.entry().await.is_some());

    simulation.set_down(&[home]);
    simulation.tend_all().await;
    let left = folder::list(&simulation.world.archive_folder(keeper), &Default::default());
    assert!(left.unwrap_or_default().iter().any(|file| file.path.to_string().ends_with("/result.json")));
}

#[tokio::test(start_paused = true)]
async fn a_result_that_only_a_replaced_copy_has_is_fetched_and_the_copy_goes_once_that_is_archived() {
    let simulation = Simulation::new(1, false);
    let (keeper, home) = (simulation.machine(0), simulation.machine(4));
    set_full(&simulation, 1);
    assert!(simulation.control(home).await.is_err());
    *simulation.world.faults.lock() = Faults::default();
    let attempt = simulation.world.archive().fleet.attempts(keeper).await.unwrap().remove(0);
    simulation.set_down(&[keeper, home]);
    simulation.fetch(true).await;
    simulation.set_down(&[home]);

    for is_removed in [false, true] {
        simulation.tend_all().await;
        assert_eq!(!attempt.under(&simulation.world.archive_folder(keeper)).exists(), is_removed);
        let folder = simulation.world.scratch();
        simulation.world.archive().retrieve(None, folder.path(), &[]).await.unwrap();
        for name in ["result.json", "evidence/share.bin"] {
            let path = folder.path().join(format!("superseded/{attempt}/{name}"));
            assert_eq!(fs::read_to_string(path).unwrap(), "m4");
        }
        simulation.fetch(true).await;
    }
}

/// A run that was archived without its result, of which m0 has the only copy. Returns that copy's folder.
pub(super) async fn with_a_replaced_copy() -> (Simulation, PathBuf) {
    let simulation = Simulation::new(1, false);
    let (keeper, home) = (simulation.machine(0), simulation.machine(4));
    set_full(&simulation, 1);
    assert!(simulation.control(home).await.is_err());
    *simulation.world.faults.lock() = Faults::default();
    let attempt = simulation.world.archive().fleet.attempts(keeper).await.unwrap().remove(0);
    let copy = attempt.under(&simulation.world.archive_folder(keeper));
    simulation.set_down(&[keeper, home]);
    simulation.fetch(true).await;
    simulation.set_down(&[home]);
    (simulation, copy)
}

#[tokio::test(start_paused = true)]
async fn a_replaced_copy_whose_manifest_is_damaged_keeps_its_result() {
    let (simulation, copy) = with_a_replaced_copy().await;
    write(&copy.join(MANIFEST), "{\"evidence/sha");
    simulation.tend_all().await;
    assert!(copy.join("result.json").exists() && copy.join("evidence/share.bin").exists());
    assert_eq!(simulation.fetch(true).await.missing.len(), 1);
}

#[tokio::test(start_paused = true)]
async fn a_fetch_names_a_replaced_copy_that_it_can_not_read_and_still_archives_the_rest() {
    let (simulation, copy) = with_a_replaced_copy().await;
    simulation.tend_all().await;
    simulation.set_down(&[simulation.machine(0)]);
    let missing = simulation.fetch(true).await.missing.join("; ");
    assert!(missing.contains("superseded/attempt-") && missing.contains("m0"), "{missing}");
    assert_eq!(result_of(&simulation).await, "m4");
    assert!(simulation.entry().await.unwrap().coverage.includes(simulation.machine(4)) && copy.exists());
}

#[tokio::test(start_paused = true)]
async fn a_fetch_from_a_bucket_brings_the_result_of_a_replaced_attempt() {
    let simulation = Simulation::new(1, true);
    let first = simulation.control(simulation.machine(0)).await.unwrap();
    let archive = simulation.world.archive();
    archive.store.transaction().delete(&Archived::ALL.key(&archive.run)).commit().await.unwrap();
    simulation.control(simulation.machine(1)).await.unwrap();
    let folder = simulation.world.scratch();
    archive.retrieve(None, folder.path(), &[]).await.unwrap();
    let read = |name: &str| fs::read_to_string(folder.path().join(name)).unwrap();
    assert_eq!(
        [read("result.json"), read(&format!("superseded/{}/result.json", first.attempt))],
        ["m1", "m0"]
    );
}

#[tokio::test(start_paused = true)]
async fn a_restore_that_needs_more_memory_says_so_and_takes_no_manifest_for_lost() {
    let (simulation, archived) = pruned().await;
    let archive = simulation.world.archive();
    folder::remove(&simulation.copy_on(simulation.machine(1), &archived)).unwrap();
    for machine in [simulation.machine(0), simulation.machine(1)] {
        let keeper = || simulation.world.keeper(&archive, machine);
        let limited = Keeper { max_manifest_bytes: 10, ..keeper() };
        assert!(limited.restore(Depth::Names).await.unwrap_err().is::<TooLarge>());
        assert_eq!(keeper().restore(Depth::Names).await.unwrap(), Condition::Whole);
    }
}

#[tokio::test(start_paused = true)]
async fn a_copy_is_removed_once_a_later_archive_has_all_of_it() {
    let simulation = Simulation::new(1, false);
    simulation.set_down(&[simulation.machine(4)]);
    let first = simulation.control(simulation.machine(0)).await.unwrap();
    simulation.set_down(&[]);
    simulation.fetch(true).await;
    simulation.tend_all().await;
    assert!(first.keepers.iter().all(|keeper| !simulation.copy_on(keeper, &first).exists()));
}

#[tokio::test(start_paused = true)]
async fn a_result_that_arrives_late_brings_its_own_manifest_of_the_record() {
    let simulation = Simulation::new(1, false);
    set_full(&simulation, 0);
    for (number, manifest) in [(0, "an earlier, longer manifest"), (1, "the last")] {
        let machine = simulation.machine(number);
        write(&simulation.world.run_folder(machine).join("record/manifest.json"), manifest);
        assert!(simulation.control(machine).await.is_err());
    }
    *simulation.world.faults.lock() = Faults::default();
    simulation.set_down(&[simulation.machine(1)]);
    simulation.fetch(true).await;
    simulation.set_down(&[]);
    let (_, folder) = simulation.peek().await;
    assert_eq!(fs::read_to_string(folder.path().join("record/manifest.json")).unwrap(), "the last");
}

#[tokio::test(start_paused = true)]
async fn a_file_that_one_copy_has_trimmed_and_the_other_has_lost_is_named() {
    let (simulation, archived) = pruned().await;
    simulation.trim(simulation.machine(0), &archived);
    fs::remove_file(simulation.copy_on(simulation.machine(1), &archived).join("logs/m2.log")).unwrap();
    simulation.tend_all().await;
    let (retrieval, folder) = simulation.peek().await;
    assert_eq!(retrieval.missing, ["the archive has no good copy of logs/m2.log"]);
    assert!(["result.json", "record/frames"].iter().all(|name| folder.path().join(name).exists()));
}

fn share_a_directory(simulation: &Simulation, machines: usize) {
    *simulation.world.sharing.lock() = simulation.world.machines[..machines].iter().cloned().collect();
}

#[tokio::test(start_paused = true)]
async fn a_directory_that_every_machine_shares_keeps_the_run() {
    let simulation = Simulation::new(1, false);
    share_a_directory(&simulation, MACHINES);
    simulation.control(simulation.machine(0)).await.unwrap();
    simulation.tend_all().await;
    simulation.tend_all().await;
    assert!(simulation.world.machines.iter().all(|machine| !simulation.world.run_folder(machine).exists()));
    assert_eq!(result_of(&simulation).await, "m0");
}

#[tokio::test(start_paused = true)]
async fn the_second_copy_goes_to_another_directory_if_any_machine_has_one() {
    let simulation = Simulation::new(1, false);
    share_a_directory(&simulation, MACHINES - 1);
    simulation.control(simulation.machine(0)).await.unwrap();
    simulation.tend_all().await;
    folder::remove(&simulation.world.archive_folder(simulation.machine(0))).unwrap();
    assert_eq!(result_of(&simulation).await, "m0");
}

#[tokio::test(start_paused = true)]
async fn a_run_whose_keepers_share_a_directory_is_copied_to_another_once_its_machine_is_back() {
    let simulation = Simulation::new(1, false);
    share_a_directory(&simulation, MACHINES - 1);
    simulation.set_down(&[simulation.machine(MACHINES - 1)]);
    simulation.control(simulation.machine(0)).await.unwrap();
    simulation.tend_all().await;
    simulation.set_down(&[]);
    simulation.tend_all().await;
    folder::remove(&simulation.world.archive_folder(simulation.machine(0))).unwrap();
    assert_eq!(result_of(&simulation).await, "m0");
}

/// The first machines share a directory, and the keeper that has its own is away for long enough to be replaced.
async fn with_the_second_keeper_away(sharers: usize) -> Simulation {
    let simulation = Simulation::new(1, false);
    share_a_directory(&simulation, sharers);
    simulation.control(simulation.machine(0)).await.unwrap();
    simulation.tend_all().await;
    simulation.set_down(&[simulation.machine(sharers)]);
    simulation.tend_all().await;
    simulation.tend_all().await;
    simulation
}

#[tokio::test(start_paused = true)]
async fn a_keeper_that_was_away_keeps_its_copy_if_the_others_share_a_directory() {
    let simulation = with_the_second_keeper_away(MACHINES - 1).await;
    simulation.set_down(&[]);
    simulation.tend_all().await;
    simulation.tend_all().await;
    folder::remove(&simulation.world.archive_folder(simulation.machine(0))).unwrap();
    assert_eq!(result_of(&simulation).await, "m0");
}

#[tokio::test(start_paused = true)]
async fn a_lost_copy_is_replaced_in_another_directory_if_any_machine_has_one() {
    let simulation = with_the_second_keeper_away(MACHINES - 2).await;
    folder::remove(&simulation.world.archive_folder(simulation.machine(0))).unwrap();
    assert_eq!(result_of(&simulation).await, "m0");
}

#[tokio::test(start_paused = true)]
async fn no_machine_prunes_a_file_that_the_bucket_has_lost_and_a_fetch_puts_it_back() {
    let simulation = Simulation::new(1, true);
    let (leader, world) = (simulation.machine(0), &simulation.world);
    let archived = simulation.control(leader).await.unwrap();
    folder::remove(&simulation.copy_on(leader, &archived).join("record")).unwrap();
    simulation.tend_all().await;
    assert!(world.run_folder(leader).exists());

    simulation.fetch(true).await;
    simulation.tend_all().await;
    assert!(!world.run_folder(leader).exists());
    assert_eq!(result_of(&simulation).await, "m0");
}

#[tokio::test(start_paused = true)]
async fn a_run_that_has_lost_one_file_for_good_keeps_two_copies_of_the_rest() {
    for depth in [Depth::Names, Depth::Contents] {
        let (simulation, archived) = pruned().await;
        let ([first, second], world) = ([0, 1].map(|it| simulation.machine(it)), &simulation.world);
        write(&simulation.copy_on(second, &archived).join("logs/m3.log"), "damaged");
        simulation.set_down(&[first]);
        for _ in 0..3 {
            world.archive().replicate(depth, &|_| true, None).await.unwrap_err();
        }
        assert_eq!(world.machines.iter().filter(|it| world.archive_folder(it).exists()).count(), 3);

        simulation.set_down(&[first, second]);
        let (retrieval, folder) = simulation.peek().await;
        assert_eq!(retrieval.missing, ["the archive has no good copy of logs/m3.log"]);
        assert!(["result.json", "record/frames"].iter().all(|name| folder.path().join(name).exists()));
    }
}

#[tokio::test(start_paused = true)]
async fn no_machine_prunes_a_run_whose_archive_has_a_damaged_file() {
    for has_bucket in [false, true] {
        let (simulation, archived) = Simulation::archived_by_m3(has_bucket).await;
        for keeper in &archived.keepers {
            write(&simulation.copy_on(keeper, &archived).join("record/frames"), "");
        }
        simulation.tend(simulation.machine(3)).await;
        assert_eq!(simulation.fetch_whole().await.0, [""; 0]);
    }
}

#[tokio::test(start_paused = true)]
async fn the_last_copy_is_fetched_and_copied_although_its_manifest_is_damaged() {
    let (simulation, archived) = Simulation::archived_by_m3(false).await;
    simulation.tend_all().await;
    write(&simulation.copy_on(&archived.keepers[0], &archived).join(MANIFEST), "damaged");
    folder::remove(&simulation.copy_on(&archived.keepers[1], &archived)).unwrap();
    assert_eq!(simulation.fetch_whole().await.0, [""; 0]);
    simulation.assert_survives_any_loss(false).await;
}

#[tokio::test(start_paused = true)]
async fn a_run_that_etcd_has_forgotten_is_listed_again_unless_it_is_archived() {
    let simulation = Simulation::new(1, false);
    let (archive, began) = (simulation.world.archive(), SystemTime::UNIX_EPOCH);
    let listed_after = async |time| {
        archive.list_if_forgotten(time).await.unwrap();
        archive.store.value(&UNARCHIVED.key(&archive.run)).await.unwrap()
    };
    assert_eq!([listed_after(began).await, listed_after(SystemTime::now()).await], [Some(began); 2]);
    simulation.control(simulation.machine(0)).await.unwrap();
    assert_eq!(listed_after(began).await, None);
}

/// A machine that began a copy while the other keeper's was trimmed may have got only part of it.
#[tokio::test(start_paused = true)]
async fn a_file_that_a_silent_keeper_may_have_beside_a_trimmed_copy_is_not_called_lost() {
    let (simulation, archived) = pruned().await;
    let (archive, third) = (simulation.world.archive(), simulation.machine(2));
    simulation.world.keeper(&archive, third).restore(Depth::Contents).await.unwrap();
    fs::remove_file(simulation.copy_on(third, &archived).join("record/frames")).unwrap();
    simulation.trim(simulation.machine(0), &archived);
    simulation.set_down(&[simulation.machine(1)]);
    let missing = simulation.peek().await.0.missing;
    assert!(matches!(&missing[..], [why] if why.contains("lacks record/frames; m1 may have")), "{missing:?}");
}

#[tokio::test(start_paused = true)]
async fn a_trimmed_copy_whose_note_can_not_be_read_is_not_copied_as_a_whole_one() {
    let (simulation, archived) = pruned().await;
    archived.keepers.iter().for_each(|keeper| simulation.trim(keeper, &archived));
    let archive = simulation.world.archive();
    *simulation.world.lost_reads.lock() = Some(crate::archive::TRIMMED);
    simulation.world.keeper(&archive, simulation.machine(2)).restore(Depth::Contents).await.unwrap();
    *simulation.world.lost_reads.lock() = None;
    assert_eq!(simulation.peek().await.0.missing, [""; 0]);
}
