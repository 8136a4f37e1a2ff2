//! Stories in which a finished attempt that the run's entry does not name has something that the archive lacks.

use std::fs;

use tempfile::TempDir;

use super::Simulation;
use super::cases::{set_full, with_a_replaced_copy};
use super::fleet::{Faults, write};
use crate::archive::{Archived, MANIFEST};
use crate::server::folder;

impl Simulation {
    /// As when etcd is rebuilt.
    pub(super) async fn lose_etcd(&self) {
        self.world.archive().store.clear().await.unwrap();
    }

    /// Has m0 and then m1 archive a result, and returns the first attempt.
    async fn archive_twice(&self) -> Archived {
        let first = self.control(self.machine(0)).await.unwrap();
        self.lose_etcd().await;
        self.control(self.machine(1)).await.unwrap();
        first
    }

    /// Does as `fleet fetch` of a run that has been pruned. Returns what is missing, and the folder.
    pub(super) async fn fetch_whole(&self) -> (Vec<String>, TempDir) {
        let folder = self.world.scratch();
        (self.world.archive().retrieve(None, folder.path(), &[]).await.unwrap().missing, folder)
    }
}

/// Each different result that the folder has, at any depth.
fn results_in(folder: &TempDir) -> Vec<String> {
    let files = folder::list(folder.path(), &Default::default()).unwrap();
    let results = files.iter().filter(|file| file.path.parts().last() == Some("result.json"));
    let mut results: Vec<_> =
        results.map(|file| fs::read_to_string(file.path.under(folder.path())).unwrap()).collect();
    results.sort();
    results.dedup();
    results
}

#[tokio::test(start_paused = true)]
async fn a_fetch_from_a_bucket_names_a_finished_attempt_that_it_can_not_read() {
    let simulation = Simulation::new(1, true);
    let first = simulation.archive_twice().await;
    let manifest = simulation.copy_on(simulation.machine(0), &first).join(MANIFEST);
    write(&manifest, "{\"evidence/sha");
    let missing = simulation.fetch_whole().await.0.join("; ");
    assert!(missing.contains(&first.attempt.to_string()), "{missing}");

    // An attempt that never finished is ordinary.
    fs::remove_file(manifest).unwrap();
    assert_eq!(simulation.fetch_whole().await.0, [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn a_lost_call_hides_no_attempt_in_a_bucket() {
    for seed in 0..40 {
        let simulation = Simulation::new(seed, true);
        simulation.archive_twice().await;
        simulation.world.machines[2..].iter().for_each(|machine| {
            simulation.world.faults.lock().down.insert(machine.clone());
        });
        simulation.world.faults.lock().loss = 0.25;
        let (missing, folder) = simulation.fetch_whole().await;
        assert!(!missing.is_empty() || results_in(&folder) == ["m0", "m1"], "seed {seed}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_fetch_with_no_entry_brings_the_result_of_every_finished_attempt() {
    for has_bucket in [false, true] {
        let simulation = Simulation::new(1, has_bucket);
        simulation.archive_twice().await;
        for machine in &simulation.world.machines {
            folder::remove(&simulation.world.run_folder(machine)).unwrap();
        }
        simulation.lose_etcd().await;
        let (missing, folder) = simulation.fetch_whole().await;
        assert_eq!((missing.len(), results_in(&folder)), (0, vec!["m0".into(), "m1".into()]));
    }
}

#[tokio::test(start_paused = true)]
async fn a_copy_whose_manifest_is_damaged_keeps_a_log_that_the_archive_lacks() {
    for has_own_log in [true, false] {
        let simulation = Simulation::new(1, false);
        let (keeper, home, lost) = (simulation.machine(0), simulation.machine(3), simulation.machine(4));
        set_full(&simulation, 1);
        if !has_own_log {
            simulation.set_down(&[lost]);
        }
        assert!(simulation.control(home).await.is_err());
        let attempt = simulation.world.archive().fleet.attempts(keeper).await.unwrap().remove(0);
        let copy = attempt.under(&simulation.world.archive_folder(keeper));
        fs::remove_file(simulation.world.run_folder(home).join("logs/m4.log")).ok();
        *simulation.world.faults.lock() = Faults::default();
        simulation.set_down(&[keeper, lost]);
        simulation.fetch(true).await;

        write(&copy.join(MANIFEST), "{\"evidence/sha");
        simulation.set_down(&[lost]);
        simulation.tend_all().await;
        assert_eq!(copy.exists(), has_own_log);
    }
}

#[tokio::test(start_paused = true)]
async fn a_listed_copy_that_loses_its_manifest_keeps_its_result() {
    let (simulation, copy) = with_a_replaced_copy().await;
    simulation.tend_all().await;
    fs::remove_file(copy.join(MANIFEST)).unwrap();
    simulation.tend_all().await;
    assert!(copy.join("result.json").exists());
}

#[tokio::test(start_paused = true)]
async fn a_listed_copy_with_no_good_manifest_is_fetched_as_unchecked_and_goes_once_that_is_archived() {
    for is_lost in [true, false] {
        let (simulation, copy) = with_a_replaced_copy().await;
        simulation.tend_all().await;
        match is_lost {
            true => fs::remove_file(copy.join(MANIFEST)).unwrap(),
            false => write(&copy.join(MANIFEST), "{\"evidence/sha"),
        }
        simulation.tend_all().await;
        let (missing, folder) = simulation.fetch_whole().await;
        assert_eq!(results_in(&folder), ["m4"]);
        assert!(missing.len() == 1 && missing[0].contains("unchecked"), "{missing:?}");

        simulation.fetch(true).await;
        simulation.tend_all().await;
        let (missing, folder) = simulation.fetch_whole().await;
        assert!(!copy.exists() && missing.is_empty(), "{missing:?}");
        assert_eq!(results_in(&folder), ["m4"]);
    }
}

#[tokio::test(start_paused = true)]
async fn an_unchecked_file_never_replaces_one_that_is_archived() {
    let (simulation, copy) = with_a_replaced_copy().await;
    simulation.tend_all().await;
    simulation.fetch(true).await;
    fs::remove_file(copy.join(MANIFEST)).unwrap();
    write(&copy.join("result.json"), "damaged");
    simulation.tend_all().await;
    let (missing, folder) = simulation.fetch_whole().await;
    assert!(missing.len() == 1 && missing[0].contains("unchecked"), "{missing:?}");
    assert_eq!(results_in(&folder), ["m4"]);
}

#[tokio::test(start_paused = true)]
async fn a_copy_that_was_listed_and_lost_its_manifest_keeps_its_result_when_the_run_is_archived_again() {
    let (simulation, copy) = with_a_replaced_copy().await;
    simulation.tend_all().await;
    fs::remove_file(copy.join(MANIFEST)).unwrap();
    // The result's own machine returns with an empty disk.
    folder::remove(&simulation.world.run_folder(simulation.machine(4))).unwrap();
    simulation.set_down(&[]);
    // The fetch finds no file of the copy.
    let aside = simulation.world.scratch();
    fs::rename(&copy, &aside).unwrap();
    let (archive, to) = (simulation.world.archive(), simulation.world.scratch());
    let retrieval = archive.retrieve(None, to.path(), &[]).await.unwrap();
    assert!(retrieval.adds_to_archive() && results_in(&to).is_empty());
    archive.save_retrieved(&retrieval, to.path()).await.unwrap();
    fs::rename(&aside, &copy).unwrap();
    simulation.tend_all().await;
    assert!(copy.join("result.json").exists());
}

#[tokio::test(start_paused = true)]
async fn a_run_whose_entry_names_a_replaced_attempt_is_not_archived_again_from_part_of_its_files() {
    for seed in 0..300 {
        let simulation = Simulation::new(seed, false);
        simulation.set_down(&[simulation.machine(4)]);
        let backup = simulation.control(simulation.machine(0)).await.unwrap();
        simulation.set_down(&[]);
        simulation.fetch(true).await;
        simulation.tend_all().await;
        let (archive, to) = (simulation.world.archive(), simulation.world.scratch());
        archive.store.put(&Archived::ALL.key(&archive.run), &backup).await.unwrap();
        simulation.world.faults.lock().loss = 0.4;
        let retrieval = archive.retrieve(None, to.path(), &[]).await.unwrap();
        simulation.world.faults.lock().loss = 0.0;
        if archive.save_retrieved(&retrieval, to.path()).await.is_ok() {
            let has = |name| to.path().join(name).exists();
            let names = ["result.json", "evidence/share.bin", "record/frames", "logs/m4.log"];
            assert!(
                names.into_iter().all(has),
                "seed {seed}: {:?}",
                folder::list(to.path(), &Default::default())
            );
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_deletion_names_an_absent_machine_that_has_a_replaced_copy() {
    let (simulation, _) = with_a_replaced_copy().await;
    simulation.tend_all().await;
    // The machine gave its own files to an archive that other machines keep.
    let (archive, holder) = (simulation.world.archive(), simulation.machine(0));
    let archived = Archived { coverage: Default::default(), ..simulation.entry().await.unwrap() };
    archive.store.put(&Archived::ALL.key(&archive.run), &archived).await.unwrap();
    simulation.set_down(&[holder]);
    assert_eq!(archive.delete(&[]).await.unwrap().pending, std::slice::from_ref(holder));
}

#[tokio::test(start_paused = true)]
async fn a_run_whose_entry_names_a_replaced_attempt_can_be_archived_again() {
    let simulation = Simulation::new(1, false);
    simulation.set_down(&[simulation.machine(4)]);
    let backup = simulation.control(simulation.machine(0)).await.unwrap();
    simulation.set_down(&[]);
    simulation.fetch(true).await;
    simulation.tend_all().await;
    let archive = simulation.world.archive();
    archive.store.put(&Archived::ALL.key(&archive.run), &backup).await.unwrap();

    // A keeper that is away may still have the attempt.
    for (down, is_archived) in [(&[simulation.machine(1)][..], false), (&[], true)] {
        simulation.set_down(down);
        assert_eq!(simulation.fetch(true).await.missing.len(), 1);
        assert_eq!(simulation.entry().await.unwrap().attempt != backup.attempt, is_archived);
    }
    let (missing, folder) = simulation.fetch_whole().await;
    assert!(missing.is_empty() && folder.path().join("logs/m4.log").exists(), "{missing:?}");
}

#[tokio::test(start_paused = true)]
async fn a_finished_copy_that_loses_its_manifest_before_it_is_listed_keeps_its_result() {
    let (simulation, copy) = with_a_replaced_copy().await;
    fs::remove_file(copy.join(MANIFEST)).unwrap();
    simulation.tend_all().await;
    assert_eq!(results_in(&simulation.fetch_whole().await.1), ["m4"]);
}

#[tokio::test(start_paused = true)]
async fn a_fetch_brings_the_result_of_a_replaced_copy_that_no_keeper_has_listed_yet() {
    for has_manifest in [true, false] {
        let (simulation, copy) = with_a_replaced_copy().await;
        if !has_manifest {
            fs::remove_file(copy.join(MANIFEST)).unwrap();
        }
        let (missing, folder) = simulation.fetch_whole().await;
        assert_eq!((missing.is_empty(), results_in(&folder)), (has_manifest, vec!["m4".into()]));
    }
}

#[tokio::test(start_paused = true)]
async fn the_files_of_an_attempt_with_no_good_manifest_are_fetched_as_unchecked() {
    for (has_bucket, is_committed) in [(true, false), (true, true), (false, true)] {
        let simulation = Simulation::new(1, has_bucket);
        let first = match is_committed {
            true => simulation.control(simulation.machine(0)).await.unwrap(),
            false => simulation.archive_twice().await,
        };
        simulation.tend_all().await;
        for keeper in &first.keepers {
            for name in [MANIFEST, "logs/m1.log"] {
                write(&simulation.copy_on(keeper, &first).join(name), "damaged");
            }
        }
        let (missing, folder) = simulation.fetch_whole().await;
        let result = folder.path().join(format!("superseded/{}/result.json", first.attempt));
        assert_eq!(fs::read_to_string(result).unwrap(), "m0");
        assert!(missing.concat().contains("unchecked"), "{missing:?}");
    }
}
