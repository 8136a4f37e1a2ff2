//! Collectors that follow the record through the faults, and whose stores lose chunks.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::io;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use coordination::RoleKind;
use futures::FutureExt;
use futures::future::{BoxFuture, ready};
use record::{FileName, Manifest, Record};
use tokio::time::sleep;
use tokio_util::task::AbortOnDropHandle;

use super::actors::{CHUNK_BYTES, keep_replacing};
use super::environment::Simulation;
use super::faults::{FaultMode, inject_faults};
use super::{TWO_OF_TWO, seeds};
use crate::{ChunkId, ChunkStore, Collector, StreamManager, lock};

#[derive(Default)]
struct Chunks {
    all: Mutex<BTreeMap<ChunkId, Vec<u8>>>,
    puts: AtomicUsize,
}

impl ChunkStore for Chunks {
    fn put(&self, bytes: Vec<u8>) -> BoxFuture<'_, io::Result<ChunkId>> {
        // A frame begins with its checksum.
        let mut id = ChunkId::default();
        id[..12].copy_from_slice(&bytes[..12]);
        id[12..20].copy_from_slice(&(bytes.len() as u64).to_le_bytes());
        lock(&self.all).insert(id, bytes);
        self.puts.fetch_add(1, Ordering::Relaxed);
        ready(Ok(id)).boxed()
    }

    fn has(&self, id: ChunkId) -> bool {
        lock(&self.all).contains_key(&id)
    }
}

struct Copy {
    collector: Collector,
    chunks: Arc<Chunks>,
}

impl Copy {
    fn new(simulation: &Simulation) -> Copy {
        let (world, chunks) = (simulation.register(RoleKind::Checker).1, Arc::<Chunks>::default());
        Copy { collector: Collector::new_in(world, chunks.clone(), CHUNK_BYTES), chunks }
    }

    async fn follow(&self, interval: Duration) -> Infallible {
        loop {
            sleep(interval).await;
            self.collector.catch_up().await.ok();
        }
    }

    /// The record's files, and how many of them had to be read now.
    async fn complete(&self, manifest: &Manifest) -> (BTreeMap<FileName, Vec<u8>>, usize) {
        self.chunks.puts.store(0, Ordering::Relaxed);
        let files = self.collector.complete(manifest, &manifest.streams).await.unwrap();
        let files = files.into_iter().map(|(name, id)| (name, lock(&self.chunks.all)[&id].clone()));
        (files.collect(), self.chunks.puts.load(Ordering::Relaxed))
    }
}

/// How many operations a reader finds in these files, and whether it meets a gap.
fn read(manifest: &Manifest, files: &BTreeMap<FileName, Vec<u8>>) -> (u64, bool) {
    let folder = tempfile::tempdir().unwrap();
    let collected = folder.path().join(Record::COLLECTED);
    std::fs::create_dir(&collected).unwrap();
    files.iter().for_each(|(name, bytes)| std::fs::write(collected.join(name.to_string()), bytes).unwrap());
    let record = Record::open(folder.path()).unwrap().sealed_by(manifest.clone());
    let Ok(reading) = record.each(|_| Ok::<_, Infallible>(()));
    (reading.recorded, !reading.gaps.is_empty())
}

/// Returns how many files the record has, and how many of them a collector that lost none read after the seal.
async fn run(seed: u64, fault_mode: FaultMode) -> (usize, usize) {
    let (simulation, stopping) = (Simulation::new(seed, TWO_OF_TWO, None), Arc::new(AtomicBool::new(false)));
    let _replacing =
        AbortOnDropHandle::new(tokio::spawn(keep_replacing(simulation.clone(), stopping.clone())));
    let [steady, lossy, late] = [(); 3].map(|()| Copy::new(&simulation));
    tokio::select! {
        biased;
        _ = inject_faults(&simulation, fault_mode) => {}
        never = steady.follow(Duration::from_millis(200)) => match never {},
        never = lossy.follow(Duration::from_millis(700)) => match never {},
    }
    stopping.store(true, Ordering::Relaxed);
    simulation.pause(400).await;
    let (world, clock) = (simulation.register(RoleKind::Nemesis).1, simulation.clone());
    let manifest = StreamManager::new_in(world, TWO_OF_TWO, move || ready(clock.now())).seal().await.unwrap();
    lock(&lossy.chunks.all).retain(|_, _| simulation.draw(3) > 0);

    let ((files, read_late), (after_losses, _)) =
        (steady.complete(&manifest).await, lossy.complete(&manifest).await);
    let (from_scratch, _) = late.complete(&manifest).await;
    for files in [&files, &after_losses, &from_scratch] {
        let (recorded, has_gap) = read(&manifest, files);
        assert!(recorded >= manifest.recorded, "seed {seed}: the copy has less than the recorders");
        assert!(has_gap || recorded == manifest.issued(), "seed {seed}: the copy is not the sealed record");
        assert!(!has_gap || !manifest.gaps.is_empty(), "seed {seed}: the copy has a gap of its own");
    }
    if manifest.gaps.is_empty() {
        assert!(
            files == from_scratch && after_losses == from_scratch,
            "seed {seed}: the collectors' files differ"
        );
    }
    std::mem::take(&mut simulation.state().processes).into_values().for_each(|process| process.task.abort());
    (files.len(), read_late)
}

fn run_all(fault_mode: FaultMode) -> (usize, usize) {
    let run = |seed| {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_time().start_paused(true).build();
        runtime.unwrap().block_on(run(seed, fault_mode))
    };
    seeds().map(run).fold((0, 0), |sum, one| (sum.0 + one.0, sum.1 + one.1))
}

#[test]
fn every_collector_makes_the_same_files_and_reads_only_the_tail_after_the_seal() {
    let (files, read_late) = run_all(FaultMode::OneAtATime);
    assert!(read_late * 4 < files, "{read_late} of {files} files were read after the seal");
}

#[test]
fn an_early_copy_hides_no_loss_in_a_storm() {
    run_all(FaultMode::Overlapping);
}
