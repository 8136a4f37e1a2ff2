//! Replies that come after the timeout.

use std::time::Duration;

use driver::{Poll, Stop};
use history::{Call, NodeId, Outcome, Reply};
use tokio::time::sleep;

use crate::rig::Rig;
use crate::{QUEUES, read_finally};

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

#[tokio::test(start_paused = true)]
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

#[tokio::test(start_paused = true)]
async fn a_hurried_stop_waits_for_no_late_reply() {
    let rig = Rig::start("keys = 1\nrate = 200\ntimeout = '200ms'").await;
    withhold_a_reply(&rig).await;
    rig.ask(Stop { is_hurried: true }).await;
    assert!(rig.record().await.iter().any(|timed| timed.is_late && !timed.op.is_ok()));
}

#[tokio::test(start_paused = true)]
async fn a_late_refusal_is_recorded_as_failed() {
    let rig = Rig::start("keys = 1\nrate = 200\ntimeout = '200ms'\nmix = { write = 1 }\nvary = false").await;
    rig.store.state().read_only_key = Some(adapters::Key(0));
    rig.store.state().replies_to_withhold = 20;
    rig.load_until(|progress| progress.counts.unknown == 20).await;
    release_during(&rig, rig.ask(Stop::default())).await;
    assert!(rig.record().await.iter().any(|timed| timed.is_late && timed.op.outcome == Outcome::Failed));
}

#[tokio::test(start_paused = true)]
async fn a_queues_late_replies_are_recorded_except_for_deliveries_that_await_an_acknowledgement() {
    let rig = Rig::start(QUEUES).await;
    rig.load_until(|progress| progress.counts.ok > 200).await;
    rig.store.state().replies_to_withhold = 100;
    rig.load_until(|progress| progress.counts.unknown >= 100).await;
    release_during(&rig, rig.ask(Stop::default())).await;

    let late = rig.record().await.into_iter().filter(|timed| timed.is_late).map(|timed| timed.op);
    let (dequeues, enqueues): (Vec<_>, Vec<_>) = late.partition(|op| op.call == Call::Dequeue);
    assert!(!enqueues.is_empty() && enqueues.iter().all(|op| op.is_ok()));
    assert!(
        !dequeues.is_empty() && dequeues.iter().all(|op| !matches!(op.reply(), Some(Reply::Saw(Some(_)))))
    );
}

#[tokio::test(start_paused = true)]
async fn an_unreadable_answer_to_an_acknowledgement_is_a_lost_reply() {
    let rig = Rig::start(QUEUES).await;
    rig.store.state().garbles_acknowledgements = true;
    rig.load_until(|_| rig.store.state().acknowledgements > 0).await;
    assert_eq!(rig.lost_reply().await, "acknowledging: a bad checksum");
}

#[tokio::test(start_paused = true)]
async fn a_built_in_adapter_keeps_few_connections_past_their_timeout_and_none_past_the_load() {
    let rig = Rig::start("workers = 16\ntimeout = '20ms'").await;
    rig.store.state().is_built_in = true;
    rig.load_until(|progress| progress.counts.ok > 100).await;
    rig.store.state().frozen = Some(NodeId(1));
    rig.load_until(|_| rig.store.state().swallowed > 60).await;
    rig.ask(Stop::default()).await;
    assert_eq!(rig.store.state().held, 0);
    assert!(rig.store.state().max_held <= 16 + 2);
    assert!(rig.record().await.iter().any(|timed| timed.is_late));
}

#[tokio::test(start_paused = true)]
async fn calls_that_a_serving_node_never_answers_leave_places_for_others() {
    let rig = Rig::start("workers = 16\ntimeout = '100ms'").await;
    rig.store.state().is_built_in = true;
    rig.store.state().swallows_one_in = Some(10);
    // Each worker holds one call, and each of the three nodes has two places that are not spare.
    rig.load_until(|_| rig.store.state().max_held > 16 + 3 * 2).await;
    rig.ask(Stop::default()).await;
    assert_eq!(rig.store.state().held, 0);
    assert!(rig.store.state().max_held <= 16 + 3 * (2 + 16));
}

/// How many operations were left open at a frozen node, and how long the last of them held up the load's end.
async fn left_open(is_starved: bool, is_paused: bool) -> (usize, std::time::Duration) {
    use std::time::Duration;

    use history::{Interval, Time};
    use results::starvation::{News, Spell};

    let rig = Rig::start("workers = 16\ntimeout = '20ms'").await;
    rig.store.state().is_built_in = true;
    rig.load_until(|progress| progress.counts.ok > 100).await;
    let during = Interval { from: Time(i64::MIN / 4), until: Time(i64::MAX / 2) };
    let spell =
        Spell { during, share_percent: 10, latest_wakeup: Duration::ZERO, store_delay: Duration::ZERO };
    let spells = Vec::from_iter(is_starved.then_some(spell));
    rig.ask(driver::Starved(News { spells, known_until: during.until })).await;
    rig.ask(driver::Pacing { is_paused }).await;
    rig.store.state().frozen = Some(NodeId(1));
    tokio::time::timeout(Duration::from_secs(1), rig.load_until(|_| false)).await.ok();
    let stopped = tokio::time::Instant::now();
    rig.ask(Stop::default()).await;
    let held_up = stopped.elapsed();
    assert_eq!(rig.store.state().held, 0);
    assert!(rig.store.state().max_held <= 16 + 2 + 16);
    (rig.record().await.iter().filter(|timed| timed.is_late).count(), held_up)
}

#[tokio::test(start_paused = true)]
async fn a_starved_host_reads_on_after_more_timeouts_and_for_longer() {
    let (calm, starved) = (left_open(false, false).await, left_open(true, false).await);
    assert!(calm.0 == 2 && starved.0 > 2, "{calm:?} {starved:?}");
    assert!(calm.1.as_secs() < 3 && starved.1.as_secs() >= 3, "{calm:?} {starved:?}");
}

#[tokio::test(start_paused = true)]
async fn a_probe_is_read_on_after_its_timeout_only_on_a_starved_host() {
    assert_eq!(left_open(false, true).await.0, 0);
    assert!(left_open(true, true).await.0 > 0);
}
