//! A large driver whose commits are far apart. That wait is neither a worker's nor the store's.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use driver::{Drain, Drained, Poll, Stop};
use history::{Model, NodeId};
use tokio::time::sleep;

use crate::assert_legal;
use crate::rig::Rig;

async fn loaded(commit_interval: &str, latency: Duration, workload: &str) -> Rig {
    let tester = format!(", commit_interval = '{commit_interval}'");
    let rig = Rig::with_tester(&tester, &format!("workers = 200\nvary = false\n{workload}")).await;
    rig.store.state().delay = Some(Box::new(move |_| latency));
    rig.start_recorders().await;
    rig.load_until(|progress| progress.counts.ok > 8000).await;
    rig
}

/// A lane is suspect after 50 ms of silence, which a start's wait and its request together exceed. The followers' lanes are
/// often idle.
#[tokio::test(start_paused = true)]
async fn a_node_is_suspected_for_its_own_silence_and_not_for_the_wait_for_the_record() {
    let workload = "rate = 2000\ntimeout = '150ms'\nleader_share = 0.97";
    let rig = loaded("40ms", Duration::from_millis(30), workload).await;
    let rereads = async || rig.ask(Poll).await.counts.rereads;
    let before = rereads().await;
    sleep(Duration::from_secs(3)).await;
    assert_eq!(rereads().await, before);

    rig.store.state().frozen = Some(NodeId(0));
    sleep(Duration::from_millis(300)).await;
    rig.store.state().frozen = None;
    rig.load_until(|progress| progress.counts.rereads > before).await;
}

const QUEUE: &str = "model = 'at-least-once-queue'\naudit_queues = 0\n";

/// Each worker has 50 ms for an operation, which leaves no time to wait for a delivery's commit.
#[tokio::test(start_paused = true)]
async fn a_delivery_holds_no_worker_while_it_is_recorded() {
    let rig = loaded("40ms", Duration::from_millis(38), &format!("{QUEUE}rate = 4000")).await;
    let (before, acknowledged) = (rig.ask(Poll).await.counts.ok, rig.store.state().acknowledgements);
    sleep(Duration::from_secs(3)).await;
    let served = rig.ask(Poll).await.counts.ok - before;
    assert!(served > 11_700, "{served}");
    assert!(rig.store.state().acknowledgements - acknowledged > 3000);
    rig.ask(Stop::default()).await;
    assert_eq!(rig.ask(Drain::default()).await, Drained::Yes);
    assert_legal(Model::AtLeastOnceQueue, &rig.record().await);
}

#[tokio::test(start_paused = true)]
async fn deliveries_that_wait_for_the_record_count_among_a_nodes_connections() {
    let rig =
        loaded("100ms", Duration::from_millis(20), &format!("{QUEUE}rate = 4000\nleader_share = 1.0")).await;
    let clients = rig.store.state().clients;
    assert!((150..=210).contains(&clients), "{clients}");
}

/// Requests leave only at a commit, and their deliveries are durable only at the next.
#[tokio::test(start_paused = true)]
async fn no_delivery_is_acknowledged_between_two_commits() {
    let rig = loaded("100ms", Duration::from_millis(20), &format!("{QUEUE}rate = 500")).await;
    let departures = Arc::new(AtomicU64::new(0));
    let counted = departures.clone();
    rig.store.state().delay = Some(Box::new(move |_| {
        counted.fetch_add(1, Relaxed);
        Duration::from_millis(20)
    }));
    let counts = || (rig.store.state().acknowledgements, departures.load(Relaxed));
    let first = counts().0;
    for _ in 0..1000 {
        let (acknowledged, departed) = counts();
        sleep(Duration::from_millis(1)).await;
        assert!(counts().0 == acknowledged || counts().1 > departed);
    }
    assert!(counts().0 > first + 100);
}
