//! Runs whose controllers have staged the record on their machines.

use std::fs::{self, File};
use std::os::unix::fs::{FileExt, symlink};
use std::path::PathBuf;

use super::fleet::{Faults, write};
use super::{SEEDS, Simulation};
use crate::archive::Staging;

const CHUNKS: [&str; 3] = ["first chunk", "second chunk", "the tail"];
const COLLECTED: &str = "record/collected";

impl Simulation {
    fn staging(&self, machine: usize) -> Staging {
        Staging::of(&self.world.run_folder(self.machine(machine)))
    }

    /// The machine's controller has followed the record up to its tail.
    fn stage(&self, machine: usize) {
        CHUNKS[..2].iter().for_each(|chunk| _ = self.staging(machine).put(chunk.as_bytes()).unwrap());
    }

    /// Does as a leader after the seal.
    fn collect(&self, machine: usize) {
        let staging = self.staging(machine);
        let files = CHUNKS.map(|chunk| (chunk.to_owned(), staging.put(chunk.as_bytes()).unwrap()));
        staging.place(files, &self.world.run_folder(self.machine(machine)).join(COLLECTED)).unwrap();
    }

    fn staged(&self, machine: usize, chunk: &str) -> PathBuf {
        self.staging(machine).folder().join(blake3::hash(chunk.as_bytes()).to_hex().as_str())
    }

    /// Changes a file as a failing disk would, with no trace in its metadata.
    fn rot(&self, machine: usize, chunk: &str) {
        let file = File::options().write(true).open(self.staged(machine, chunk)).unwrap();
        let modified = file.metadata().unwrap().modified().unwrap();
        file.write_all_at(b"?", 0).and_then(|()| file.set_modified(modified)).unwrap();
    }

    fn uploaded_chunks(&self) -> Vec<(String, String)> {
        let uploads = self.world.uploads.lock();
        let chunks = uploads.iter().filter(|(_, name)| name.as_str().contains(COLLECTED));
        chunks.map(|(machine, name)| (machine.to_string(), name.parts().last().unwrap().to_owned())).collect()
    }

    async fn assert_chunks_survive_any_loss(&self) {
        for machine in &self.world.machines {
            self.set_down(&[machine]);
            let (retrieval, folder) = self.peek().await;
            assert_eq!(retrieval.missing, [""; 0], "without {machine}");
            for chunk in CHUNKS {
                assert_eq!(fs::read_to_string(folder.path().join(COLLECTED).join(chunk)).unwrap(), chunk);
            }
        }
        self.set_down(&[]);
    }
}

fn staged_on_both(seed: u64, has_bucket: bool) -> Simulation {
    let simulation = Simulation::new(seed, has_bucket);
    [0, 1].into_iter().for_each(|machine| simulation.stage(machine));
    simulation.collect(0);
    simulation
}

#[tokio::test(start_paused = true)]
async fn only_the_tail_is_uploaded_and_the_archive_outlives_the_staged_files() {
    let simulation = staged_on_both(0, false);
    simulation.control(simulation.machine(0)).await.unwrap();
    assert_eq!(simulation.uploaded_chunks(), [("m1".into(), "the tail".into())]);
    simulation.tend_all().await;
    assert!(!simulation.staging(0).folder().exists() && !simulation.staging(1).folder().exists());
    simulation.assert_chunks_survive_any_loss().await;
}

#[tokio::test(start_paused = true)]
async fn a_staged_file_that_was_overwritten_or_is_a_symbolic_link_is_uploaded() {
    let simulation = staged_on_both(0, false);
    write(&simulation.staged(1, CHUNKS[0]), "other bytes");
    fs::remove_file(simulation.staged(1, CHUNKS[1])).unwrap();
    symlink(simulation.staged(0, CHUNKS[1]), simulation.staged(1, CHUNKS[1])).unwrap();
    simulation.control(simulation.machine(0)).await.unwrap();
    assert_eq!(simulation.uploaded_chunks().len(), CHUNKS.len());
    simulation.assert_chunks_survive_any_loss().await;
}

#[tokio::test(start_paused = true)]
async fn silent_damage_is_not_archived_as_the_truth_and_is_repaired_before_any_pruning() {
    let simulation = staged_on_both(0, false);
    simulation.rot(0, CHUNKS[0]);
    simulation.rot(1, CHUNKS[1]);
    simulation.control(simulation.machine(0)).await.unwrap();
    let (machine, archive) = (simulation.machine(2), simulation.world.archive());
    let folder = simulation.world.run_folder(machine);
    assert!(archive.lets_prune(machine, &folder, Default::default()).await.unwrap());
    simulation.assert_chunks_survive_any_loss().await;
}

#[tokio::test(start_paused = true)]
async fn a_damaged_file_that_no_keeper_has_staged_fails_the_attempt_until_it_is_collected_again() {
    let simulation = staged_on_both(0, true);
    simulation.rot(0, CHUNKS[0]);
    simulation.control(simulation.machine(0)).await.unwrap_err();
    assert!(simulation.staging(0).remove_damaged() && !simulation.staging(0).remove_damaged());
    simulation.collect(0);
    simulation.control(simulation.machine(0)).await.unwrap();
    simulation.assert_chunks_survive_any_loss().await;
}

#[tokio::test(start_paused = true)]
async fn a_dead_runs_staged_files_are_not_fetched() {
    let simulation = Simulation::new(0, false);
    simulation.stage(0);
    assert!(!Staging::of(simulation.peek().await.1.path()).folder().exists());
}

#[tokio::test(start_paused = true)]
async fn the_files_of_a_recorder_beside_the_leader_are_archived_only_if_the_record_has_a_gap() {
    for gaps in [vec![], vec![record::Gap::anywhere("frames were lost")]] {
        let (simulation, has_gap) = (staged_on_both(0, false), !gaps.is_empty());
        let (leader, frames) = (simulation.machine(0), "record/recorder-0/frames");
        let folder = simulation.world.run_folder(leader);
        write(&folder.join(frames), "the same frames");
        record::Manifest { gaps, ..Default::default() }.save(&folder.join("record")).unwrap();
        let archived = simulation.world.archive().save_own(leader, &folder, &[]).await.unwrap();
        assert_eq!(simulation.copy_on(leader, &archived).join(frames).exists(), has_gap);
    }
}

#[test]
fn a_draft_that_another_process_has_changed_is_not_staged() {
    let folder = tempfile::tempdir().unwrap();
    let staging = Staging::of(folder.path());
    let mut draft = staging.begin().unwrap();
    draft.append(b"evidence").unwrap();
    write(&fs::read_dir(staging.folder()).unwrap().next().unwrap().unwrap().path(), "eviDence");
    assert!(draft.append(b"more").is_err() && staging.finish(draft).is_err());
    assert_eq!(staging.bytes(), 0);
}

/// Keepers are lost or full at any step, and the standby takes over.
#[test]
fn a_staged_run_survives_any_one_loss_whatever_failed_while_it_was_archived() {
    for seed in 0..SEEDS / 2 {
        println!("SEED={seed}");
        let runtime = tokio::runtime::Builder::new_current_thread().enable_time().start_paused(true).build();
        runtime.unwrap().block_on(async {
            let simulation = staged_on_both(seed, seed % 6 == 0);
            let some = |one_in| {
                simulation.world.machines.iter().filter(|_| simulation.draw(one_in) == 0).cloned().collect()
            };
            *simulation.world.faults.lock() =
                Faults { down: some(5), full: some(5), loss: 0.05, silent_uploads: None };
            let first = simulation.control(simulation.machine(0)).await;
            *simulation.world.faults.lock() = Faults::default();
            if first.is_err() {
                simulation.collect(1);
                simulation.control(simulation.machine(1)).await.unwrap();
            }
            simulation.assert_chunks_survive_any_loss().await;
            simulation.world.store_late_uploads();
            simulation.fetch(true).await;
            simulation.tend_all().await;
            simulation.assert_chunks_survive_any_loss().await;
        });
    }
}
