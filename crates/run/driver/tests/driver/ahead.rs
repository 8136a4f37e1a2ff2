//! A load whose starts are recorded before they have workers.

use std::sync::Arc;
use std::time::Duration;

use driver::{Poll, Stop};
use history::{Call, Model, NodeId, Outcome};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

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

/// Each worker has 50 ms for an operation. The wait for the record would not fit in that too.
#[tokio::test(start_paused = true)]
async fn a_large_driver_holds_its_rate_with_workers_that_wait_only_for_the_store() {
    const LATENCY: Duration = Duration::from_millis(46);
    let rig = Rig::with_tester("", "workers = 200\nrate = 4000\nvary = false\nkeys = 100000").await;
    let arrivals = Arc::new(Mutex::new(Vec::new()));
    let noted = arrivals.clone();
    rig.store.state().delay = Some(Box::new(move |_| {
        noted.lock().push(Instant::now());
        LATENCY
    }));
    rig.load_until(|progress| progress.counts.issued > 200).await;
    assert_eq!(rig.store.state().requests, 0);
    rig.start_recorders().await;
    rig.load_until(|progress| progress.counts.ok > 8000).await;
    let before = rig.ask(Poll).await.counts.ok;
    sleep(Duration::from_secs(3)).await;
    let served = rig.ask(Poll).await.counts.ok - before;
    assert!(served > 11_880, "{served}");
    let arrivals = arrivals.lock();
    assert_eq!(arrivals.windows(201).find(|requests| requests[200] - requests[0] < LATENCY), None);
}
