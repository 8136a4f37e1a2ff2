//! Processes that fail in part: they answer some requests, have lost their leases, or can't read for a while.

use std::future::{pending, ready};
use std::time::Duration;

use clock::{Exchange, Local};
use coordination::{RoleKind, RoleName};
use history::{Call, NodeId, Time};
use record::{CHUNK_BYTES, Gap, Start};
use tokio::time::{sleep, timeout};

use super::TWO_OF_TWO;
use super::actors::launch_recorder;
use super::disk::Memory;
use super::environment::Simulation;
use crate::writer::Opening;
use crate::{StreamManager, Tail, Writer};

const READ: Start = Start { key: 0, call: Call::Read, node: NodeId(0), is_final: false, at_home: false };

/// Four recorders, and an open stream whose two operations are on the first two.
struct Stage {
    simulation: Simulation,
    disks: [Memory; 4],
    driver: RoleName,
    writer: Writer,
    stream_manager: StreamManager,
}

impl Stage {
    async fn new() -> Stage {
        let (simulation, disks) = (Simulation::new(0, TWO_OF_TWO, None), <[Memory; 4]>::default());
        disks.iter().for_each(|disk| launch_recorder(&simulation, disk.clone()));
        let (driver, world) = simulation.register(RoleKind::Driver);
        let opening = Opening { driver: driver.clone(), workers: 0..3, salt: 0, chunk_bytes: CHUNK_BYTES };
        let writer = Writer::open_in(world, TWO_OF_TWO, opening, || Local(0)).await.unwrap();
        writer.exchange(Exchange { sent: Local(0), received: Local(0), stamp: Time(0), leap_ns: 0 });
        for worker in 0..2 {
            writer.handle(worker).start(&READ).await.unwrap();
        }
        assert_eq!(disks.each_ref().map(|disk| disk.files().is_empty()), [false, false, true, true]);
        let world = simulation.register(RoleKind::Controller).1;
        let stream_manager = StreamManager::new_in(world, TWO_OF_TWO, || ready(Time(1)));
        Stage { simulation, disks, driver, writer, stream_manager }
    }

    async fn tend_for(&self, seconds: u64) {
        timeout(Duration::from_secs(seconds), self.stream_manager.tend()).await.unwrap_err();
    }

    fn crash(&self, name: &RoleName) {
        let state = &mut *self.simulation.state();
        state.processes.remove(name).unwrap().task.abort();
        state.leases.remove(name);
    }

    /// The gaps that a checker finds in the sealed record.
    async fn read_gaps(&self) -> Vec<Gap> {
        let (mut tail, mut gaps) =
            (Tail::follow_in(self.simulation.register(RoleKind::Checker).1), Vec::new());
        while let Some(batch) = tail.next().await.unwrap() {
            gaps.extend(batch.ended.into_iter().filter_map(|summary| summary.gap));
        }
        gaps
    }
}

fn recorder(number: u64) -> RoleName {
    RoleKind::Recorder.role(number)
}

#[tokio::test(start_paused = true)]
async fn a_recorder_that_hangs_in_each_copy_does_not_keep_another_from_taking_it() {
    for hung in [3, 4] {
        let stage = Stage::new().await;
        stage.tend_for(2).await;
        stage.simulation.state().cuts.insert((recorder(hung), recorder(2)));
        stage.crash(&recorder(1));
        stage.tend_for(10).await;
        let health = stage.stream_manager.health();
        assert!(health.acknowledged > 0 && health.short_frames == 0, "{health:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_stream_does_not_end_at_a_frame_that_only_a_recorder_without_a_lease_has() {
    let stage = Stage::new().await;
    stage.simulation.state().cuts.insert((stage.driver.clone(), recorder(2)));
    timeout(Duration::from_millis(30), stage.writer.handle(2).start(&READ)).await.unwrap_err();
    stage.simulation.state().leases.retain(|name, _| ![&stage.driver, &recorder(1)].contains(&name));

    stage.stream_manager.fence(&stage.driver).await.unwrap();
    stage.crash(&recorder(1));

    let manifest = stage.stream_manager.seal().await.unwrap();
    assert_eq!((manifest.issued(), manifest.gaps), (2, Vec::new()));
}

#[tokio::test(start_paused = true)]
async fn the_copy_of_a_recorder_that_is_cut_off_at_the_seal_is_replaced() {
    let stage = Stage::new().await;
    stage.stream_manager.fence(&stage.driver).await.unwrap();
    stage.simulation.state().cuts.insert((RoleKind::Controller.role(6), recorder(1)));
    assert_eq!(stage.stream_manager.seal().await.unwrap().machines, 2);
}

#[tokio::test(start_paused = true)]
async fn a_brief_read_error_on_every_disk_is_no_gap() {
    let stage = Stage::new().await;
    stage.stream_manager.fence(&stage.driver).await.unwrap();
    stage.disks.iter().for_each(|disk| disk.set_unreadable(true));
    stage.tend_for(3).await;
    assert!(!stage.stream_manager.health().has_gap);

    let repair = async {
        sleep(Duration::from_secs(2)).await;
        stage.disks.iter().for_each(|disk| disk.set_unreadable(false));
    };
    let (manifest, read, ()) = tokio::join!(stage.stream_manager.seal(), stage.read_gaps(), repair);

    assert_eq!((manifest.unwrap().gaps, read), (Vec::new(), Vec::new()));
}

#[tokio::test(start_paused = true)]
async fn a_lasting_read_error_costs_a_copy_on_one_disk_and_is_a_gap_on_all() {
    let stage = Stage::new().await;
    stage.stream_manager.fence(&stage.driver).await.unwrap();
    stage.disks[0].set_unreadable(true);
    stage.tend_for(4).await;
    assert!(stage.disks[2..].iter().any(|disk| !disk.files().is_empty()), "the copy was not restored");

    stage.disks.iter().for_each(|disk| disk.set_unreadable(true));
    stage.tend_for(30).await;
    assert!(stage.stream_manager.health().has_gap);
    assert_eq!(stage.stream_manager.seal().await.unwrap().gaps.len(), 1);
}

#[tokio::test(start_paused = true)]
async fn the_record_is_sealed_although_no_clock_answers() {
    let stage = Stage::new().await;
    let world = stage.simulation.register(RoleKind::Controller).1;
    let without_clock = StreamManager::new_in(world, TWO_OF_TWO, pending);

    let manifest = timeout(Duration::from_secs(60), without_clock.seal()).await.unwrap().unwrap();

    assert_eq!((manifest.issued(), manifest.gaps, stage.read_gaps().await), (2, Vec::new(), Vec::new()));
}
