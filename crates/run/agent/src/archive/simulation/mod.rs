//! The archive's protocol under faults that are drawn from a seed: late uploads, replaced controllers, lost calls,
//! absent machines, damaged copies, retention and deletion. `cases` spells out single stories.
//!
//! The invariants:
//! - A fetch that reports nothing missing brings the files of every machine that it says it has, and one controller's
//!   result with that controller's evidence.
//! - What was reported as saved can be fetched after the loss of any one machine.
//! - No machine's files are lost to pruning.

mod cases;
mod damaged_leader;
mod fleet;
mod late_results;
mod lost_entry;
mod moved_disks;
mod other_attempts;
mod shared_directory;
mod shipped_files;
mod staged_files;
mod unsealed;

use std::cell::Cell;
use std::fs;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use coordination::{Coordinator, Key, MachineName};
use futures::future::join_all;
use rand::Rng;
use tokio::time::sleep;

use self::fleet::{Faults, MACHINES, World, write};
use super::{Archived, Coverage, Depth, MANIFEST, RESULT_MACHINE, Retrieval};
use crate::RelativePath;
use crate::server::{folder, retention};

const SEEDS: u64 = 120;
const ROUNDS: usize = 14;
const LEADER: Key<()> = Key::new("leader");

/// A run that has ended, and has left a log on each machine.
struct Simulation {
    world: Arc<World>,
    has_trimmed: Cell<bool>,
}

impl Simulation {
    fn new(seed: u64, has_bucket: bool) -> Simulation {
        let world = World::new(seed, has_bucket);
        for machine in &world.machines {
            write(&world.run_folder(machine).join(format!("logs/{machine}.log")), machine.as_str());
        }
        Simulation { world, has_trimmed: Cell::new(false) }
    }

    fn machine(&self, number: usize) -> &MachineName {
        &self.world.machines[number]
    }

    fn draw(&self, below: usize) -> usize {
        self.world.rng.lock().random_range(0..below)
    }

    fn set_down(&self, machines: &[&MachineName]) {
        self.world.faults.lock().down = machines.iter().copied().cloned().collect();
    }

    async fn entry(&self) -> Option<Archived> {
        self.world.archive().entry().await.unwrap().map(|entry| entry.value)
    }

    /// Replaces the leader.
    async fn elect(&self) -> Coordinator {
        let revision = self.world.store.transaction().put(&LEADER, &()).commit().await.unwrap().unwrap();
        self.world.store.fenced_by(&LEADER, revision)
    }

    /// Does as a new controller on `machine`: writes a result, gathers the logs, and archives the run.
    async fn control(&self, machine: &MachineName) -> Result<Archived> {
        let (archive, folder) = (self.world.archive_by(&self.elect().await), self.world.run_folder(machine));
        anyhow::ensure!(archive.entry().await?.is_none(), "the run is archived already");
        for name in ["result.json", "evidence/share.bin"] {
            write(&folder.join(name), machine.as_str());
        }
        write(&folder.join("record/frames"), "frames");
        archive.run_store.put(&RESULT_MACHINE, &Some(machine.clone())).await?;
        let mut absent = Vec::new();
        for other in self.world.machines.iter().filter(|other| *other != machine) {
            let log: RelativePath = format!("logs/{other}.log").parse()?;
            if archive.fleet.download(other, &log, &log.under(&folder)).await.is_err() {
                absent.push(other.clone());
            }
        }
        let log = async {
            for lines in 1.. {
                write(&folder.join("logs/controller.log"), "line\n".repeat(lines));
                sleep(Duration::from_millis(150)).await;
            }
        };
        tokio::select! {
            biased;
            () = log => unreachable!(),
            saved = archive.save_own(machine, &folder, &absent) => saved,
        }
    }

    /// Does as `fleet fetch`, and checks what it brings.
    async fn fetch(&self, archives: bool) -> Retrieval {
        let (archive, to) = (self.world.archive(), self.world.scratch());
        let retrieval = archive.retrieve(Some(&self.world.machines), to.path(), &[]).await.unwrap();
        self.check(&retrieval, to.path());
        if archives && retrieval.adds_to_archive() {
            archive.save_retrieved(&retrieval, to.path()).await.ok();
        }
        retrieval
    }

    /// Fetches the run, and has no keeper restore anything.
    async fn peek(&self) -> (Retrieval, tempfile::TempDir) {
        let to = self.world.scratch();
        let retrieval =
            self.world.archive().retrieve(Some(&self.world.machines), to.path(), &["none"]).await.unwrap();
        self.check(&retrieval, to.path());
        (retrieval, to)
    }

    fn check(&self, retrieval: &Retrieval, folder: &Path) {
        let read = |name: &str| fs::read_to_string(folder.join(name)).ok();
        if retrieval.missing.iter().any(|what| !what.starts_with("can't fetch superseded/"))
            || folder.join(super::TRIMMED).exists()
        {
            return;
        }
        let was_trimmed = self.has_trimmed.get();
        for machine in self.world.machines.iter().filter(|machine| retrieval.coverage.includes(machine)) {
            assert!(
                was_trimmed || read(&format!("logs/{machine}.log")).as_deref() == Some(machine.as_str()),
                "{machine}"
            );
        }
        assert!(
            was_trimmed || read("result.json") == read("evidence/share.bin"),
            "two controllers' files are mixed"
        );
    }

    /// Does as an agent in one round of pruning and upkeep.
    async fn tend(&self, machine: &MachineName) {
        let archive = self.world.archive();
        if !self.world.is_up(machine) {
            return;
        }
        if archive.is_deleted().await.unwrap() {
            return drop(archive.fleet.delete(machine).await);
        }
        if archive.lets_prune(machine, &self.world.run_folder(machine), Duration::ZERO).await.unwrap() {
            folder::remove(&self.world.run_folder(machine)).unwrap();
        }
        if !self.world.has_bucket && self.world.archive_folder(machine).exists() {
            let keeper = self.world.keeper(&archive, machine);
            keeper.sweep(Duration::ZERO).await.unwrap();
            archive.replicate(Depth::Contents, &|_| true, Some(&keeper)).await.ok();
            archive.add_copy_apart(&keeper).await.ok();
        }
    }

    async fn tend_all(&self) {
        for machine in &self.world.machines {
            self.tend(machine).await;
        }
    }

    fn copy_on(&self, machine: &MachineName, archived: &Archived) -> std::path::PathBuf {
        archived.attempt.under(&self.world.archive_folder(machine))
    }

    fn trim(&self, machine: &MachineName, archived: &Archived) {
        self.has_trimmed.set(true);
        retention::trim(&self.copy_on(machine, archived)).unwrap();
    }

    /// Some things that happen at once, under faults.
    async fn churn(&self) {
        *self.world.faults.lock() = Faults {
            down: self.world.machines.iter().filter(|_| self.draw(5) == 0).cloned().collect(),
            full: self.world.machines.iter().filter(|_| self.draw(8) == 0).cloned().collect(),
            loss: [0.0, 0.02, 0.15][self.draw(3)],
            silent_uploads: None,
        };
        let act = async |(action, machine, delay): (usize, usize, usize)| {
            sleep(Duration::from_millis(delay as u64)).await;
            match action {
                0 => self.world.store_late_uploads(),
                1 => drop(self.fetch(false).await),
                2 => drop(self.fetch(true).await),
                _ => self.tend(self.machine(machine)).await,
            }
        };
        join_all((0..3).map(|_| (self.draw(6), self.draw(MACHINES), self.draw(1500))).map(act)).await;
    }

    /// Lets the keepers restore their copies, and then damages or trims one.
    async fn strike(&self, trims: bool) {
        *self.world.faults.lock() = Faults::default();
        self.tend_all().await;
        let Some(archived) = self.entry().await.filter(|_| !self.world.has_bucket) else { return };
        let keeper = &archived.keepers[self.draw(archived.keepers.len())];
        let copy = self.copy_on(keeper, &archived);
        match self.draw(if trims { 6 } else { 4 }) {
            0 => folder::remove(&copy).unwrap(),
            1 => write(&copy.join(MANIFEST), "{}"),
            2 if copy.join("result.json").exists() => write(&copy.join("result.json"), "damaged"),
            // Once retention has trimmed one copy, the folders have only one.
            2 | 3 if self.has_trimmed.get() => {}
            2 | 3 => folder::remove(&copy.join("logs")).unwrap(),
            _ => self.trim(keeper, &archived),
        }
        self.tend_all().await;
    }

    async fn assert_survives_any_loss(&self, trims: bool) {
        let faults = std::mem::take(&mut *self.world.faults.lock());
        for machine in &self.world.machines {
            self.set_down(&[machine]);
            let Retrieval { missing, .. } = self.peek().await.0;
            let is_excused = |why: &String| trims && why.contains("trimmed");
            assert!(missing.iter().all(is_excused), "without {machine}: {missing:?}");
        }
        *self.world.faults.lock() = faults;
    }

    async fn run(&self, trims: bool) {
        self.world.faults.lock().loss = [0.0, 0.05, 0.3][self.draw(3)];
        let down = self.draw(2 * MACHINES);
        self.set_down(&Vec::from_iter(self.world.machines.get(down).filter(|_| down >= 2)));
        let successor = async {
            sleep(Duration::from_millis(self.draw(3000) as u64)).await;
            self.control(self.machine(1)).await
        };
        let (first, second) = tokio::join!(self.control(self.machine(0)), successor);
        assert!(first.is_err() || second.is_err(), "two controllers have committed");

        for _ in 0..ROUNDS {
            match self.draw(4) {
                0 => self.strike(trims).await,
                _ => self.churn().await,
            }
            if self.entry().await.is_some() {
                self.assert_survives_any_loss(trims).await;
            }
        }

        *self.world.faults.lock() = Faults::default();
        self.world.store_late_uploads();
        self.fetch(true).await;
        self.tend_all().await;
        let (retrieval, folder) = self.peek().await;
        assert!(retrieval.missing.is_empty() && retrieval.coverage == Coverage::default(), "{retrieval:?}");
        assert!(folder.path().join("result.json").exists());
        assert!(self.world.machines.iter().all(|machine| !self.world.run_folder(machine).exists()));

        self.set_down(&[self.machine(self.draw(MACHINES))]);
        self.world.archive().delete(&[]).await.unwrap();
        self.set_down(&[]);
        assert!(!self.peek().await.0.is_from_archive);
        self.tend_all().await;
        assert!(self.world.machines.iter().all(|machine| !self.world.archive_folder(machine).exists()));
    }
}

#[test]
fn what_was_reported_as_saved_survives_any_one_loss() {
    let seeds =
        std::env::var("SEED").map_or(0..SEEDS, |seed| seed.parse().map(|seed| seed..seed + 1).unwrap());
    for seed in seeds {
        println!("SEED={seed}");
        let runtime = tokio::runtime::Builder::new_current_thread().enable_time().start_paused(true).build();
        runtime.unwrap().block_on(async { Simulation::new(seed, seed % 4 == 0).run(seed % 4 == 1).await });
    }
}
