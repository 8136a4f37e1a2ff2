//! Requests for the obligations that the load has not met.

use std::collections::BTreeSet;
use std::time::Duration;

use driver::{Begin, Owed, Stop};
use history::Time;
use results::obligations::Obligation;
use tokio::time::sleep;

use crate::rig::{Rig, by_key};

/// What the driver has not seen succeed after 2 s, if it is told what it owes or not.
async fn unmet(workload: &str, is_told: bool) -> BTreeSet<Obligation> {
    let rig = Rig::start(workload).await;
    let mut unmet = BTreeSet::new();
    for _ in 0..100 {
        let served = rig.ask(Begin { since: Time(0) }).await.served;
        let nodes = served.nodes.iter().map(|(&node, last)| (Obligation::Node(node), *last));
        unmet = nodes.chain(served.owed.clone()).filter(|(_, last)| last.is_none()).map(|it| it.0).collect();
        if is_told {
            rig.ask(Owed(unmet.iter().copied().collect())).await;
        }
        sleep(Duration::from_millis(20)).await;
    }
    unmet
}

#[tokio::test(start_paused = true)]
async fn a_class_that_the_load_seldom_draws_is_sent_on_request() {
    for workload in [
        "rate = 2\nmix = { read = 5000, write = 5000, cas = 1, delete = 1 }",
        "rate = 2\nworkers = 2\nvalue_size = '16 B..64 KiB'",
        "rate = 2\nmodel = 'fifo-queue'\nkeys = 10000\ndistribution = 'uniform'\naudit_queues = 0",
        "rate = 2\nmodel = 'eventual'\nvalue_size = '16 B..64 KiB'",
    ] {
        assert!(!unmet(workload, false).await.is_empty(), "{workload}");
        assert_eq!(unmet(workload, true).await, BTreeSet::new(), "{workload}");
    }
}

/// Writes of random sizes would take about 35 to meet all 12 bands, and each of the largest may take seconds.
#[tokio::test(start_paused = true)]
async fn one_worker_meets_each_size_with_one_write() {
    let rig = Rig::start("rate = 1\nworkers = 1\nvalue_size = '16 B..64 KiB'\nmix = { write = 1 }").await;
    rig.load_until(|progress| progress.counts.ok > 0).await;
    for _ in 0..5 {
        sleep(Duration::from_millis(200)).await;
        let before = rig.ask(Begin { since: Time(0) }).await.served.owed;
        assert_eq!(before.len(), 12);
        let issued = rig.ask(driver::Poll).await.counts.issued;
        rig.ask(Owed(before.keys().copied().collect())).await;
        sleep(Duration::from_millis(500)).await;
        let after = rig.ask(Begin { since: Time(0) }).await.served.owed;
        assert!(before.iter().all(|(band, earlier)| after[band] != *earlier), "{before:?} {after:?}");
        assert!(rig.ask(driver::Poll).await.counts.issued - issued <= 14);
    }
}

#[tokio::test(start_paused = true)]
async fn a_write_is_sent_on_request() {
    let rig = Rig::start("rate = 10\nmix = { read = 1000000, write = 1 }").await;
    let has_written = async || {
        sleep(Duration::from_millis(300)).await;
        rig.ask(Begin { since: Time(0) }).await.served.write.is_some()
    };
    rig.load_until(|progress| progress.counts.ok > 0).await;
    assert!(!has_written().await);
    for _ in 0..4 {
        rig.ask(Owed(vec![Obligation::Writes])).await;
        has_written().await;
    }
    assert!(has_written().await);
}

#[tokio::test(start_paused = true)]
async fn a_key_that_is_written_once_is_read_beyond_max_staleness() {
    let rig = Rig::start("model = { name = 'eventual', max_staleness = '1s', writes_per_key = 1 }").await;
    rig.load_until(|progress| progress.counts.ok > 3000).await;
    rig.ask(Stop::default()).await;
    let keys = by_key(&rig.record().await);
    let is_write = |op: &&history::Op| !op.call.observes();
    let is_read_late = |ops: &Vec<history::Op>| {
        let written = ops.iter().find(is_write).and_then(|write| write.end());
        written.is_some_and(|end| ops.iter().any(|op| op.start.since(end) > Duration::from_secs(1)))
    };
    assert!(keys.values().filter(|ops| is_read_late(ops)).count() >= 10);
}

#[tokio::test(start_paused = true)]
async fn a_delivery_is_owed_until_one_has_been_acknowledged() {
    let rig = Rig::start("model = 'at-least-once-queue'").await;
    let has_delivered = async || {
        sleep(Duration::from_secs(1)).await;
        rig.ask(Begin { since: Time(0) }).await.served.owed.values().all(Option::is_some)
    };
    rig.store.state().acknowledgements_to_lose = usize::MAX;
    rig.load_until(|_| rig.store.state().acknowledgements > 100).await;
    assert!(!has_delivered().await);
    rig.store.state().acknowledgements_to_lose = 0;
    has_delivered().await;
    assert!(has_delivered().await);
}
