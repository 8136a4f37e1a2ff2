//! The record under load and failures, over real links and disks. The simulation has the breadth;
//! these show that the real world keeps the promises that the simulated one makes.

mod stage;

use std::fs;

use coordination::{Role, RoleKind};
use history::Outcome;
use record::{Proof, Record};
use recorder::{Policy, Stopped, serve};

use crate::stage::{Stage, WORKERS};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_record_of_many_chunks_is_whole_on_two_machines() {
    let mut stage = Stage::new(Policy::default(), 1).await;
    stage.add_recorder("recorder-1", "m0", None).await;
    stage.add_recorder("recorder-2", "m1", None).await;
    let drivers = [stage.add_driver(0, 0).await, stage.add_driver(1, 20_000).await];
    stage.carry(2000).await;
    stage.close(drivers).await;

    let (manifest, ops) = stage.expect_complete().await;
    assert_eq!(manifest.machines, 2);
    assert!(manifest.streams.iter().all(|sealed| sealed.closure.proof == Proof::Counted));
    assert!(ops.values().all(|timed| timed.op.is_ok() && !timed.orphan));
}

async fn outlives_every_recorder_that_it_began_with(policy: Policy) {
    let mut stage = Stage::new(policy, 3).await;
    let driver = stage.add_driver(0, 0).await;
    for number in 0..3 {
        stage.carry(200).await;
        stage.destroy(&format!("recorder-{number}")).await;
        stage.carry(200).await;
        stage.add_recorder(&format!("recorder-{}", number + 3), &format!("m{number}"), None).await;
        stage.settle().await;
    }
    stage.close([driver]).await;
    assert_eq!(stage.expect_complete().await.0.machines, policy.copies);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn two_of_two_outlives_every_recorder_that_it_began_with() {
    outlives_every_recorder_that_it_began_with(Policy::default()).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn two_of_three_outlives_every_recorder_that_it_began_with() {
    outlives_every_recorder_that_it_began_with(Policy { copies: 3, ..Policy::default() }).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn disks_that_are_wiped_or_damaged_under_their_recorders_are_filled_again() {
    let mut stage = Stage::new(Policy::default(), 2).await;
    let driver = stage.add_driver(0, 0).await;
    stage.carry(500).await;
    stage.wipe("recorder-0");
    stage.settle().await;

    for file in fs::read_dir(stage.record().join("recorder-1")).unwrap() {
        let file = fs::OpenOptions::new().write(true).open(file.unwrap().path()).unwrap();
        std::os::unix::fs::FileExt::write_all_at(&file, &[0; 100], 50).unwrap();
    }
    stage.settle().await;
    stage.close([driver]).await;
    stage.wipe("recorder-0");
    assert_eq!(stage.expect_complete().await.0.machines, 2);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_driver_that_is_declared_dead_stops_and_none_of_its_requests_is_missing() {
    let mut stage = Stage::new(Policy::default(), 3).await;
    let (evicted, fenced) = (stage.add_driver(0, 0).await, stage.add_driver(1, 0).await);
    stage.carry(1000).await;
    stage.test_cluster.evict(RoleKind::Driver, "driver-0").await.unwrap();
    stage.stream_manager.fence(&"driver-1".parse().unwrap()).await.unwrap();
    assert!(evicted.await.unwrap().is_err());
    assert_eq!(fenced.await.unwrap(), Err(Stopped::Fenced));

    let (manifest, ops) = stage.expect_complete().await;
    assert!(manifest.streams.iter().all(|sealed| sealed.closure.proof == Proof::Fenced));
    let unknown = ops.values().filter(|timed| timed.op.outcome == Outcome::Unknown).count();
    assert!((1..=2 * WORKERS as usize).contains(&unknown), "{unknown} are unknown");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_full_recorder_refuses_and_the_stream_moves_on() {
    let mut stage = Stage::new(Policy::default(), 2).await;
    stage.add_recorder("recorder-00", "small", Some(5000)).await;
    let driver = stage.add_driver(0, 0).await;
    stage.carry(2000).await;
    stage.close([driver]).await;
    stage.expect_complete().await;

    let files = fs::read_dir(stage.record().join("recorder-00")).unwrap();
    let stored: u64 = files.map(|file| file.unwrap().metadata().unwrap().len()).sum();
    assert!((1..=5000).contains(&stored), "{stored} bytes");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn losing_every_copy_is_a_gap_in_the_manifest_and_in_the_folder() {
    let stage = Stage::new(Policy::default(), 2).await;
    let driver = stage.add_driver(0, 0).await;
    stage.carry(500).await;
    stage.close([driver]).await;
    stage.wipe("recorder-0");
    stage.wipe("recorder-1");

    let manifest = stage.stream_manager.seal().await.unwrap();
    assert_eq!((manifest.gaps.len(), manifest.recorded, manifest.machines), (1, 0, 0));
    manifest.save(&stage.record()).unwrap();
    assert_eq!(Record::open(&stage.record()).unwrap().each(|_| anyhow::Ok(())).unwrap().gaps, manifest.gaps);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_recorder_can_not_come_back_under_its_old_name() {
    let mut stage = Stage::new(Policy::default(), 2).await;
    let driver = stage.add_driver(0, 0).await;
    stage.carry(10).await;
    stage.close([driver]).await;
    stage.destroy("recorder-0").await;

    let refusal = serve(stage.recorder_context("recorder-0", "m0", None).await).await.unwrap_err();
    assert!(refusal.to_string().contains("has run before"), "{refusal}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn one_of_a_streams_two_recorders_can_be_spared_but_never_both() {
    let stage = Stage::new(Policy::default(), 2).await;
    let driver = stage.add_driver(0, 0).await;
    stage.carry(200).await;
    let both = stage.test_cluster.store.values(&Role::of_kind(RoleKind::Recorder)).await.unwrap();
    assert!(!stage.stream_manager.can_spare(&both).await.unwrap());
    stage.close([driver]).await;
    assert!(!stage.stream_manager.can_spare(&both).await.unwrap());
    // The answer is also no while the other recorder is slow.
    while !stage.stream_manager.can_spare(&both[..1]).await.unwrap() {}
}
