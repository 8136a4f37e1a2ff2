//! Replies that come after the timeout.

use std::time::Duration;

use driver::{Poll, Stop};
use tokio::time::sleep;

use crate::read_finally;
use crate::rig::Rig;

/// Has the store withhold its next reply, and returns once that operation has timed out.
async fn withhold_a_reply(rig: &Rig) {
    let unknown = rig.ask(Poll).await.counts.unknown;
    rig.store.state().replies_to_withhold = 1;
    rig.load_until(|progress| progress.counts.unknown > unknown).await;
}

/// Releases the withheld replies once the `phase` has had time to end without them.
async fn release_during<T>(rig: &Rig, phase: impl Future<Output = T>) -> T {
    let release = async {
        sleep(Duration::from_millis(500)).await;
        rig.store.release_replies();
    };
    tokio::join!(phase, release).0
}

#[tokio::test]
async fn a_late_reply_is_recorded_after_the_load_and_after_the_final_reads() {
    let rig = Rig::start("keys = 1\nrate = 200\ntimeout = '200ms'").await;
    withhold_a_reply(&rig).await;
    release_during(&rig, rig.ask(Stop::default())).await;
    rig.store.state().replies_to_withhold = 1;
    rig.ask(read_finally(0..1)).await;
    rig.store.release_replies();

    let record = rig.record().await;
    assert_eq!(record.iter().filter(|timed| timed.is_late && timed.op.is_ok()).count(), 2);
}

#[tokio::test]
async fn a_hurried_stop_waits_for_no_late_reply() {
    let rig = Rig::start("keys = 1\nrate = 200\ntimeout = '200ms'").await;
    withhold_a_reply(&rig).await;
    rig.ask(Stop { is_hurried: true }).await;
    assert!(rig.record().await.iter().any(|timed| timed.is_late && !timed.op.is_ok()));
}
