//! A load whose starts are recorded ahead.

use std::time::Duration;

use driver::{Poll, Stop};
use history::{Call, Model, NodeId, Outcome};
use tokio::time::sleep;

use crate::assert_legal;
use crate::rig::Rig;

const AHEAD: &str = ", record_ahead = '100ms'";

#[tokio::test(start_paused = true)]
async fn more_starts_than_workers_wait_for_the_record_and_none_is_sent_before_it_is_there() {
    let rig = Rig::with_tester(AHEAD, "workers = 4\nrate = 1000\ntimeout = '100s'").await;
    rig.load_until(|progress| progress.counts.issued > 100).await;
    sleep(Duration::from_millis(300)).await;
    assert_eq!(rig.store.state().requests, 0);
    rig.start_recorders().await;
    rig.load_until(|progress| progress.counts.ok > 500).await;
    let record = rig.record().await;
    assert_eq!(record.iter().filter(|timed| !timed.orphan).count() as u64, rig.store.state().requests);
    assert_legal(Model::Register, &record);
}

#[tokio::test(start_paused = true)]
async fn a_delete_is_never_recorded_before_it_has_a_worker() {
    let rig =
        Rig::with_tester(AHEAD, "workers = 4\nkeys = 1\nvary = false\nmix = { write = 1, delete = 9 }").await;
    rig.load_until(|progress| progress.counts.offered > 300).await;
    assert!(rig.ask(Poll).await.counts.issued < 100);
    rig.start_recorders().await;
    rig.load_until(|progress| progress.counts.ok > 100).await;
    assert!(rig.record().await.iter().any(|timed| timed.op.call == Call::Delete));
}

/// Every start is recorded before the frozen node has been sent anything, and it can't take them all.
#[tokio::test(start_paused = true)]
async fn the_starts_that_a_silent_node_is_never_sent_have_failed_and_are_no_load() {
    let rig = Rig::with_tester(AHEAD, "workers = 8\nrate = 1000\ntimeout = '1s'\nleader_share = 1.0").await;
    rig.store.state().frozen = Some(NodeId(0));
    rig.load_until(|progress| progress.counts.issued >= 200).await;
    rig.start_recorders().await;
    rig.load_until(|progress| progress.counts.failed > 0 && progress.counts.ok > 0).await;
    rig.ask(Stop::default()).await;
    let (unsent, sent): (Vec<_>, Vec<_>) = rig.record().await.into_iter().partition(|timed| timed.orphan);
    assert!(!unsent.is_empty() && unsent.iter().all(|timed| timed.op.outcome == Outcome::Failed));
    assert_eq!(sent.len() as u64, rig.store.state().requests);
}
