//! Retired groups are read again during the load, and a suspect gets settled reads only once the store has had its time.

use std::collections::BTreeSet;
use std::time::Duration;

use driver::{Disturbances, Poll, ReadSettled, Stop, Suspend};
use history::{NodeId, Time, eventual};
use record::Timed;
use tokio::time::{Instant, sleep};

use crate::rig::Rig;

const EVENTUAL: &str =
    "model = { name = 'eventual', converges_within = '2s', writes_per_key = 4 }\nrate = 500";
const CONVERGES_WITHIN: Duration = Duration::from_secs(2);

#[tokio::test(start_paused = true)]
async fn a_few_retired_groups_are_read_again_at_every_node() {
    let rig = Rig::start("model = { name = 'counter', writes_per_key = 4 }\nrate = 500").await;
    rig.load_until(|progress| progress.counts.ok > 3000).await;
    rig.ask(Stop::default()).await;
    let mut record = rig.record().await;
    record.sort_by_key(|timed| timed.op.start.0);
    let (mut retired, mut again) = (BTreeSet::new(), Vec::new());
    for timed in &record {
        if retired.contains(&timed.key) && !timed.is_final {
            again.extend(timed.op.node);
        } else if timed.is_final {
            retired.insert(timed.key);
        }
    }
    assert!((1..record.len() / 40).contains(&again.len()), "{} of {}", again.len(), record.len());
    assert_eq!(BTreeSet::from_iter(again).len(), 3);
}

#[tokio::test(start_paused = true)]
async fn replicas_that_agree_are_never_suspected() {
    let rig = Rig::start(EVENTUAL).await;
    rig.load_until(|progress| {
        assert!(!progress.suspects_a_loss);
        progress.counts.ok > 5000
    })
    .await;
}

/// Plays the controller for a store whose third node has diverged. `starts` gives the count of restarts in each report,
/// from the time since the first. Returns how long that took, and the nodes that got a settled read.
async fn settle(starts: impl Fn(&Rig, Duration) -> u64) -> (Duration, BTreeSet<NodeId>) {
    let rig = Rig::start(EVENTUAL).await;
    rig.store.state().diverged_node = Some(NodeId(2));
    rig.load_until(|progress| progress.suspects_a_loss).await;
    read_settled(&rig, ReadSettled::default(), starts).await
}

async fn read_settled(
    rig: &Rig,
    request: ReadSettled,
    starts: impl Fn(&Rig, Duration) -> u64,
) -> (Duration, BTreeSet<NodeId>) {
    rig.ask(Suspend { is_suspended: true }).await;
    let began = Instant::now();
    let report = async {
        loop {
            let starts = starts(rig, began.elapsed());
            rig.ask(Disturbances { reads_began: Time(0), nemesis: 0, starts }).await;
            sleep(Duration::from_millis(25)).await;
        }
    };
    tokio::select! {
        biased;
        () = rig.ask(request) => {}
        never = report => never,
    }
    let took = began.elapsed();
    rig.ask(Suspend { is_suspended: false }).await;
    let sent = rig.ask(Poll).await.counts.ok;
    rig.load_until(|progress| progress.counts.ok > sent + 100).await;
    rig.ask(Stop::default()).await;
    let is_settled =
        |it: &&Timed| it.op.call_of::<eventual::Settings>() == Some(&eventual::Call::SettledRead);
    (
        took,
        rig.record_of_every_driver()
            .await
            .iter()
            .filter(is_settled)
            .filter_map(|timed| timed.op.node)
            .collect(),
    )
}

#[tokio::test(start_paused = true)]
async fn replicas_that_still_disagree_after_their_time_get_settled_reads() {
    let (took, nodes) = settle(|_, _| 0).await;
    assert!(
        nodes.len() == 3 && (CONVERGES_WITHIN..2 * CONVERGES_WITHIN).contains(&took),
        "{took:?} {nodes:?}"
    );
}

#[tokio::test(start_paused = true)]
async fn replicas_that_converge_just_in_time_get_no_settled_read() {
    let (took, nodes) = settle(|rig, elapsed| {
        rig.store.state().diverged_node.take_if(|_| elapsed >= CONVERGES_WITHIN - Duration::from_millis(50));
        0
    })
    .await;
    assert!(nodes.is_empty() && took < 2 * CONVERGES_WITHIN, "{took:?} {nodes:?}");
}

#[tokio::test(start_paused = true)]
async fn a_store_whose_nodes_keep_restarting_gets_no_settled_read() {
    assert_eq!(settle(|_, elapsed| elapsed.as_secs()).await.1, [].into());
}

#[tokio::test(start_paused = true)]
async fn a_replica_that_is_wrong_in_changing_ways_gets_settled_reads_after_twice_the_time() {
    let (took, nodes) = settle(|rig, _| {
        rig.store.state().diverged_reads.get_or_insert(0);
        0
    })
    .await;
    assert!(nodes.len() == 3 && took >= 2 * CONVERGES_WITHIN, "{took:?} {nodes:?}");
}

#[tokio::test(start_paused = true)]
async fn a_driver_reads_the_suspects_of_one_that_was_lost() {
    let mut rig = Rig::start(EVENTUAL).await;
    rig.store.state().diverged_node = Some(NodeId(2));
    rig.load_until(|progress| progress.suspects_a_loss).await;
    let inherited = rig.ask(Poll).await.suspects;
    rig.replace_driver().await;
    assert_eq!(read_settled(&rig, ReadSettled { inherited }, |_, _| 0).await.1.len(), 3);
}

#[tokio::test(start_paused = true)]
async fn a_group_whose_final_read_a_suspension_ended_is_read_when_the_load_resumes() {
    let rig = Rig::start("model = { name = 'counter', writes_per_key = 4 }\nrate = 500").await;
    for suspension in 1..=50 {
        rig.load_until(|progress| progress.counts.ok > suspension * 37).await;
        rig.ask(Suspend { is_suspended: true }).await;
        sleep(Duration::from_millis(100)).await;
        rig.ask(Suspend { is_suspended: false }).await;
    }
    let groups = rig.ask(Poll).await.counts.ok / 16;
    rig.load_until(|progress| progress.counts.ok > 5000).await;
    rig.ask(Stop::default()).await;
    let record = rig.record().await;
    let read = BTreeSet::from_iter(record.iter().filter(|timed| timed.is_final).map(|timed| timed.key));
    let first = BTreeSet::from_iter(record.iter().map(|timed| timed.key)).into_iter().take(groups as usize);
    assert_eq!(Vec::from_iter(first.filter(|group| !read.contains(group))), [0; 0]);
}
