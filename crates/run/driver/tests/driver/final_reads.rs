//! The final reads must ask every node, and may take nothing on trust that a node has not shown.

use std::time::Duration;

use adapters::{Key, Request, Response};
use driver::{Drain, Drained, Starved, Stop, Unrecovered};
use history::{Interval, Model, NodeId, Outcome, Reply, Time, transaction, weak_reads};
use results::starvation::{News, Spell};

use crate::rig::Rig;
use crate::{assert_legal, read_finally};

#[tokio::test(start_paused = true)]
async fn an_audit_queue_is_drained_at_every_node_one_dequeue_at_a_time() {
    let rig = Rig::start("model = 'fifo-queue'\nkeys = 1\naudit_queues = 1").await;
    rig.load_until(|progress| progress.counts.ok > 200).await;
    rig.ask(Stop::default()).await;
    assert_eq!(rig.ask(Drain { keys: vec![1], ..Drain::default() }).await, Drained::Yes);

    let record = rig.record().await;
    assert_legal(Model::FifoQueue, &record);
    let mut dequeues = Vec::from_iter(record.iter().filter(|it| it.key == 1 && it.is_final).map(|it| &it.op));
    dequeues.sort_by_key(|op| op.start.0);
    for node in (0..3).map(NodeId) {
        let at_node = dequeues.iter().filter(|op| op.node == Some(node));
        let empty = at_node.filter(|op| matches!(op.outcome, Outcome::Ok { reply: Reply::Saw(None), .. }));
        // One answer ends the sweep that found messages, and two sweeps follow. Concurrent dequeues would get more.
        assert_eq!(empty.count(), 3, "{node}");
    }
}

#[tokio::test(start_paused = true)]
async fn many_queues_are_drained_although_every_sweep_of_them_all_has_an_unknown_dequeue() {
    let rig = Rig::start("model = 'fifo-queue'\nkeys = 100").await;
    rig.store.state().drops_one_in = Some(100);
    assert_eq!(rig.ask(Drain::default()).await, Drained::Yes);
}

#[tokio::test(start_paused = true)]
async fn a_marker_does_not_repair_a_register_that_a_node_has_lost() {
    let rig = Rig::start("model = 'weak-reads'").await;
    rig.ask(read_finally(7..8)).await;
    rig.store.state().empty_node = Some(NodeId(2));
    rig.ask(read_finally(7..8)).await;
    let final_reads = rig.record().await.iter().filter(|timed| timed.is_final).count();
    assert_eq!((final_reads, rig.store.state().empty_node), (1, Some(NodeId(2))));
}

/// A second swap from the older value proves the loss, and one from the newer would repair a replica that is stuck.
#[tokio::test(start_paused = true)]
async fn copies_of_a_register_that_differ_are_swapped_only_from_the_older() {
    for primary_goes_back in [true, false] {
        let rig = Rig::start("model = 'weak-reads'").await;
        let (key, mut values) = (Key(7), Vec::new());
        for _ in 0..2 {
            rig.ask(read_finally(7..8)).await;
            let Ok(Response::Value(Some(value))) = rig.store.apply(Request::Read { key }) else { panic!() };
            values.push(value);
        }
        values.rotate_left(usize::from(!primary_goes_back));
        rig.store.apply(Request::Write { key, value: &values[0] }).unwrap();
        rig.store.state().replicas_copy = values.pop();
        rig.ask(read_finally(7..8)).await;

        let record = rig.record().await;
        let swaps = record.iter().filter(|it| it.op.reply() == Some(&weak_reads::Reply::Written.into()));
        assert_eq!(swaps.count() > 2, primary_goes_back);
    }
}

#[tokio::test(start_paused = true)]
async fn each_final_read_of_a_group_of_transactions_has_a_marker_of_its_own() {
    let rig =
        Rig::start("model = { name = 'transaction', isolation = 'serializable', writes = 'conditional' }")
            .await;
    rig.store.state().rows = Some([].into());
    let row = (Key(7), transaction::Settings::default().marker_key().into());
    let marker = async || {
        rig.ask(read_finally(7..8)).await;
        rig.store.state().rows.as_ref().unwrap()[&row].clone()
    };
    assert_ne!(marker().await, marker().await);
}

/// The first try at each of the `groups` finds no marker. Two workers take 12 s for those, and the timeout is 10 s.
async fn assert_lag_is_outlasted(model: &str, lagging_reads: usize, groups: u64) {
    let rig =
        Rig::with_tester(", final_reads_timeout = '10s'", &format!("model = {model}\nworkers = 2")).await;
    rig.start_recorders().await;
    rig.store.state().rows = Some([].into());
    rig.store.state().lagging_reads = lagging_reads;
    rig.ask(read_finally(0..groups)).await;
    let record = rig.record().await;
    assert_eq!(record.iter().filter(|timed| timed.is_final && timed.op.is_ok()).count() as u64, groups);
}

#[tokio::test(start_paused = true)]
async fn transactions_may_lag_in_more_groups_than_can_be_tried_within_the_timeout() {
    let model = "{ name = 'transaction', isolation = 'serializable', writes = 'conditional' }";
    assert_lag_is_outlasted(model, 10, 48).await;
}

#[tokio::test(start_paused = true)]
async fn weak_reads_may_lag_in_more_keys_than_can_be_tried_within_the_timeout() {
    assert_lag_is_outlasted("'weak-reads'", 24, 24).await;
}

#[tokio::test(start_paused = true)]
async fn the_final_reads_slow_down_for_a_node_that_they_overload() {
    let rig = Rig::start("workers = 200\ntimeout = '100ms'").await;
    rig.store.state().slow_node = Some((NodeId(2), tokio::time::Instant::now()));
    assert_eq!(rig.ask(read_finally(0..600)).await, [].into());
}

#[tokio::test(start_paused = true)]
async fn a_starved_hosts_silent_node_is_awaited_for_longer_unless_the_store_has_failed_to_recover() {
    for (is_unrecovered, seconds) in [(false, 12..15), (true, 3..6)] {
        let rig = Rig::start("timeout = '100ms'").await;
        rig.load_until(|progress| progress.counts.ok > 20).await;
        rig.ask(Stop::default()).await;
        let during = Interval { from: Time(0), until: Time(i64::MAX / 2) };
        let spell =
            Spell { during, share_percent: 50, latest_wakeup: Duration::ZERO, store_delay: Duration::ZERO };
        rig.ask(Starved(News { spells: vec![spell], known_until: during.until })).await;
        if is_unrecovered {
            rig.ask(Unrecovered).await;
        }
        rig.store.state().frozen = Some(NodeId(2));
        let began = tokio::time::Instant::now();
        assert_eq!(rig.ask(read_finally(0..20)).await, [NodeId(2)].into());
        assert!(seconds.contains(&began.elapsed().as_secs()), "{is_unrecovered}: {:?}", began.elapsed());
    }
}

/// A read that began again at each refusal would need ten successes in a row.
#[tokio::test(start_paused = true)]
async fn a_groups_final_read_outlasts_frequent_refusals() {
    let rig = Rig::start("model = 'weak-reads'").await;
    rig.store.state().refuses_one_in = Some(7);
    rig.ask(read_finally(0..1)).await;
    assert_eq!(rig.record().await.iter().filter(|timed| timed.is_final && timed.op.is_ok()).count(), 1);
}

#[tokio::test(start_paused = true)]
async fn a_node_that_is_slower_than_the_loads_timeout_gets_its_final_reads() {
    let rig = Rig::with_tester(", final_reads_timeout = '30s'", "timeout = '100ms'").await;
    rig.start_recorders().await;
    let delay = |node| Duration::from_millis(if node == NodeId(2) { 300 } else { 1 });
    rig.store.state().delay = Some(Box::new(delay));
    assert_eq!(rig.ask(read_finally(0..200)).await, [].into());
    assert!(rig.record().await.iter().all(|timed| timed.op.is_ok()));
}

#[tokio::test(start_paused = true)]
async fn final_reads_that_are_all_refused_are_sent_no_faster_than_the_load() {
    let rig = Rig::start("model = 'weak-reads'\nworkers = 20\nrate = 300").await;
    rig.store.state().refuses_one_in = Some(1);
    assert_ne!(rig.ask(read_finally(0..20)).await, [].into());
    // They are given up after 3 s.
    let requests = rig.store.state().requests;
    assert!((600..=1000).contains(&requests), "{requests}");
}

#[tokio::test(start_paused = true)]
async fn a_long_audit_queue_is_emptied_while_the_other_queues_are_swept() {
    let rig = Rig::start("model = 'fifo-queue'\nkeys = 1\nworkers = 8\naudit_queues = 3000").await;
    (0..100u8).for_each(|number| rig.store.insert((Key(1), vec![number].into())));
    rig.store.state().delay = Some(Box::new(|_| Duration::from_millis(2)));
    let drain = rig.ask(Drain { keys: (1..=3000).collect(), ..Drain::default() });
    let requests_until_empty = async {
        while !rig.store.messages().is_empty() {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        rig.store.state().requests
    };
    let (drained, requests) = tokio::join!(drain, requests_until_empty);
    assert_eq!(drained, Drained::Yes);
    // The other queues take 9,000 requests.
    assert!(requests < 3000, "{requests}");
}
