//! etcd has lost a run's entry, and machines still have their own files of the run.

use std::fs;

use tempfile::TempDir;

use super::Simulation;
use super::fleet::write;
use crate::archive::{Archived, MANIFEST, SUPERSEDED, TRIMMED, own_hashes};

impl Simulation {
    pub(super) fn write_on(&self, machine: usize, name: &str, text: &str) {
        write(&self.world.run_folder(self.machine(machine)).join(name), text);
    }

    pub(super) async fn archived_by_m3(has_bucket: bool) -> (Simulation, Archived) {
        let simulation = Simulation::new(1, has_bucket);
        simulation.write_on(3, "record/manifest.json", "final");
        for name in ["record/collected/frames", "record/recorder-0/frames"] {
            simulation.write_on(3, name, "frames");
        }
        let archived = simulation.control(simulation.machine(3)).await.unwrap();
        (simulation, archived)
    }

    /// Does as `fleet fetch --archive`, lets the machines prune and sweep, and fetches the new archive.
    async fn archive_again(&self) -> TempDir {
        self.fetch(true).await;
        self.tend_all().await;
        let (missing, folder) = self.fetch_whole().await;
        assert!(missing.is_empty() && self.entry().await.is_some(), "{missing:?}");
        folder
    }
}

pub(super) fn read(folder: &TempDir, name: &str) -> String {
    fs::read_to_string(folder.path().join(name)).unwrap_or_else(|error| format!("{name}: {error}"))
}

#[tokio::test(start_paused = true)]
async fn a_machines_damaged_file_does_not_replace_the_archived_one() {
    for has_bucket in [false, true] {
        let (simulation, _) = Simulation::archived_by_m3(has_bucket).await;
        simulation.lose_etcd().await;
        simulation.write_on(3, "record/frames", "frameS");
        simulation.write_on(3, "evidence/share.bin", "m3, and more");
        let folder = simulation.archive_again().await;
        assert_eq!([read(&folder, "record/frames"), read(&folder, "evidence/share.bin")], ["frames", "m3"]);
        assert!(!folder.path().join(SUPERSEDED).exists());
    }
}

#[tokio::test(start_paused = true)]
async fn a_fetch_that_reaches_no_keeper_does_not_take_a_damaged_file_for_whole() {
    let (simulation, archived) = Simulation::archived_by_m3(false).await;
    simulation.lose_etcd().await;
    simulation.write_on(3, "record/frames", "frameS");
    simulation.set_down(&Vec::from_iter(&archived.keepers));
    let folder = simulation.world.scratch();
    let retrieval = simulation.world.archive().retrieve(None, folder.path(), &[]).await.unwrap();
    if retrieval.missing.is_empty() && retrieval.coverage.absent().is_empty() {
        assert_eq!(read(&folder, "record/frames"), "frames");
    }
}

#[tokio::test(start_paused = true)]
async fn a_log_is_replaced_only_by_one_that_has_grown_from_it() {
    let (simulation, _) = Simulation::archived_by_m3(false).await;
    simulation.lose_etcd().await;
    simulation.write_on(1, "logs/m1.log", "m1, and more");
    simulation.write_on(2, "logs/m2.log", "M2, and more");
    let (_, folder) = simulation.fetch_whole().await;
    assert_eq!(
        ["logs/m1.log", "logs/m2.log", "superseded/m2/logs/m2.log"].map(|name| read(&folder, name)),
        ["m1, and more", "m2", "M2, and more"]
    );
}

#[tokio::test(start_paused = true)]
async fn a_copy_is_kept_if_the_run_was_archived_again_with_a_damaged_file() {
    let (simulation, first) = Simulation::archived_by_m3(false).await;
    simulation.lose_etcd().await;
    simulation.write_on(3, "record/frames", "frameS");
    // An earlier build's controller left no hashes, so nothing stops the fetch.
    fs::remove_file(own_hashes::path().under(&simulation.world.run_folder(simulation.machine(3)))).unwrap();
    simulation.set_down(&Vec::from_iter(&first.keepers));
    simulation.fetch(true).await;
    simulation.set_down(&[]);
    simulation.tend_all().await;
    let folder = simulation.archive_again().await;
    assert_eq!(read(&folder, &format!("superseded/{}/record/frames", first.attempt)), "frames");
}

#[tokio::test(start_paused = true)]
async fn a_replaced_controllers_result_does_not_displace_the_archive() {
    for has_bucket in [false, true] {
        let simulation = Simulation::new(1, has_bucket);
        for name in ["result.json", "evidence/share.bin"] {
            simulation.write_on(4, name, "m4");
        }
        simulation.write_on(4, "record/manifest.json", "earlier and longer");
        simulation.write_on(3, "record/manifest.json", "final");
        simulation.set_down(&[simulation.machine(4)]);
        simulation.control(simulation.machine(3)).await.unwrap();
        simulation.set_down(&[]);
        simulation.tend_all().await;
        simulation.lose_etcd().await;
        let folder = simulation.archive_again().await;
        assert_eq!(
            ["result.json", "record/manifest.json", "superseded/m4/result.json"]
                .map(|name| read(&folder, name)),
            ["m3", "final", "m4"]
        );
    }
}

#[tokio::test(start_paused = true)]
async fn a_trimmed_copy_is_completed_from_the_machine_that_has_its_result() {
    let (simulation, archived) = Simulation::archived_by_m3(false).await;
    archived.keepers.iter().for_each(|keeper| simulation.trim(keeper, &archived));
    simulation.lose_etcd().await;
    let (_, folder) = simulation.fetch_whole().await;
    assert_eq!([read(&folder, "record/frames"), read(&folder, "evidence/share.bin")], ["frames", "m3"]);
    assert!(!folder.path().join(TRIMMED).exists());
}

/// Such a build wrote the result before it collected the record and the evidence of its two checkers.
#[tokio::test(start_paused = true)]
async fn an_earlier_builds_result_is_final_only_with_all_its_evidence() {
    for (evidence, is_final) in [
        (&[][..], false),
        (&["share-0.bin"], false),
        (&["share-0.bin", "share-1.bin"], true),
        (&["share-0.bin", "whole.bin"], true),
    ] {
        for was_archived in [false, true] {
            let simulation = Simulation::new(1, false);
            let findings = ["work/controller-0/findings-0.json", "work/controller-0/findings-1.json"];
            for name in findings.into_iter().chain(["result.json", "evidence/terms.json"]) {
                simulation.write_on(4, name, "m4");
            }
            evidence.iter().for_each(|name| simulation.write_on(4, &format!("evidence/{name}"), "m4"));
            if was_archived {
                simulation.set_down(&[simulation.machine(4)]);
                simulation.fetch(true).await;
                simulation.set_down(&[]);
            }
            let (_, folder) = simulation.fetch_whole().await;
            let has = |name| folder.path().join(name).exists();
            assert_eq!(
                [has("result.json"), has("superseded/m4/result.json")],
                [is_final, !is_final],
                "{evidence:?}"
            );
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_result_is_final_although_the_fetch_leaves_its_evidence_out() {
    let simulation = Simulation::new(1, false);
    for name in ["work/controller-0/findings-0.json", "result.json", "evidence/share-0.bin"] {
        simulation.write_on(4, name, "m4");
    }
    let folder = simulation.world.scratch();
    simulation.world.archive().retrieve(None, folder.path(), &["evidence"]).await.unwrap();
    assert_eq!(read(&folder, "result.json"), "m4");
}

#[tokio::test(start_paused = true)]
async fn a_run_whose_entry_is_lost_is_repaired_again_and_no_machine_prunes_it() {
    let (simulation, archived) = Simulation::archived_by_m3(false).await;
    let (world, archive) = (&simulation.world, simulation.world.archive());
    simulation.lose_etcd().await;
    for keeper in &archived.keepers {
        fs::remove_dir_all(world.archive_folder(keeper)).unwrap();
        for machine in &world.machines {
            world.keeper(&archive, machine).adopt(std::time::Duration::ZERO, async { Ok(()) }).await.unwrap();
        }
        simulation.tend_all().await;
    }
    world.machines.iter().for_each(|machine| fs::remove_dir_all(world.run_folder(machine)).unwrap());
    let (missing, folder) = simulation.fetch_whole().await;
    assert_eq!((missing, read(&folder, "result.json")), (vec![], "m3".into()));
}

impl Simulation {
    async fn adopt_all(&self) {
        let archive = self.world.archive();
        for machine in self.world.machines.iter().filter(|machine| self.world.is_up(machine)) {
            let keeper = self.world.keeper(&archive, machine);
            keeper.adopt(std::time::Duration::ZERO, async { Ok(()) }).await.unwrap();
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_run_that_has_lost_a_file_and_its_entry_is_repaired_again() {
    for is_damaged in [false, true] {
        let (simulation, archived) = Simulation::archived_by_m3(false).await;
        simulation.tend_all().await;
        for keeper in &archived.keepers {
            let log = simulation.copy_on(keeper, &archived).join("logs/m1.log");
            if is_damaged { write(&log, "damaged") } else { fs::remove_file(log).unwrap() }
        }
        simulation.lose_etcd().await;
        if is_damaged {
            simulation.adopt_all().await;
        }
        for keeper in &archived.keepers {
            fs::remove_dir_all(simulation.world.archive_folder(keeper)).unwrap();
            simulation.adopt_all().await;
            simulation.tend_all().await;
        }
        let (missing, folder) = simulation.fetch_whole().await;
        assert_eq!(read(&folder, "result.json"), "m3");
        assert_eq!(missing, ["the archive has no good copy of logs/m1.log"]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_manifest_with_a_damaged_hash_is_not_adopted() {
    let (simulation, archived) = Simulation::archived_by_m3(false).await;
    simulation.lose_etcd().await;
    let file = simulation.copy_on(&archived.keepers[0], &archived).join(MANIFEST);
    let [right, wrong] =
        ["m3", "M3"].map(|text| serde_json::to_string(&blake3::hash(text.as_bytes())).unwrap());
    fs::write(&file, fs::read_to_string(&file).unwrap().replace(&right, &wrong)).unwrap();
    for down in [&[&archived.keepers[1]][..], &[]] {
        simulation.set_down(down);
        simulation.adopt_all().await;
    }
    assert_eq!(simulation.entry().await.unwrap().manifest, archived.manifest);
}
