//! The final reads must ask every node, and may take nothing on trust that a node has not shown.

use std::collections::BTreeSet;
use std::time::Duration;

use adapters::{Key, Request, Response};
use driver::{Drain, Drained, Starved, Stop, Unrecovered};
use history::{Interval, Model, NodeId, Outcome, Reply, Time, transaction, weak_reads};
use results::event_log::ServiceEvent;
use results::starvation::{News, Spell};
use tokio::time::Instant;

use crate::rig::Rig;
use crate::{assert_legal, read_finally};

const HOUR: Duration = Duration::from_secs(3600);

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
    rig.store.state().slow_node = Some((NodeId(2), Instant::now()));
    assert_eq!(rig.ask(read_finally(0..600)).await, [].into());
}

/// The host has half of its CPU time, which makes a slowed limit of 3 s last for 12.
async fn starved(workload: &str) -> Rig {
    let rig = Rig::start(&format!("timeout = '100ms'\n{workload}")).await;
    rig.load_until(|progress| progress.counts.ok > 20).await;
    rig.ask(Stop::default()).await;
    let during = Interval { from: Time(0), until: Time(i64::MAX / 2) };
    let spell =
        Spell { during, share_percent: 50, latest_wakeup: Duration::ZERO, store_delay: Duration::ZERO };
    rig.ask(Starved(News { spells: vec![spell], known_until: during.until })).await;
    rig
}

#[tokio::test(start_paused = true)]
async fn a_starved_hosts_silent_node_is_awaited_for_longer_unless_the_store_has_failed_to_recover() {
    for model in ["register", "fifo-queue", "weak-reads"] {
        for (is_unrecovered, seconds) in [(false, 12..15), (true, 3..6)] {
            let rig = starved(&format!("model = '{model}'")).await;
            if is_unrecovered {
                rig.ask(Unrecovered).await;
            }
            rig.store.state().frozen = Some(NodeId(2));
            let began = Instant::now();
            let silent = rig.ask(read_finally(0..if model == "register" { 20 } else { 1 })).await;
            assert!(
                silent.contains(&NodeId(2)) && (silent.len() == 1 || model != "register"),
                "{model}: {silent:?}"
            );
            assert!(
                seconds.contains(&began.elapsed().as_secs()),
                "{model}, {is_unrecovered}: {:?}",
                began.elapsed()
            );
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_starved_hosts_node_that_has_answered_a_final_read_gets_only_the_ordinary_limit() {
    let rig = starved("").await;
    let mut requests = 0;
    rig.store.state().delay = Some(Box::new(move |node| {
        requests += u64::from(node == NodeId(2));
        if node == NodeId(2) && requests > 1 { HOUR } else { Duration::ZERO }
    }));
    let began = Instant::now();
    assert_eq!(rig.ask(read_finally(0..20)).await, [NodeId(2)].into());
    assert!((3..6).contains(&began.elapsed().as_secs()), "{:?}", began.elapsed());
}

/// Has the nightly plan's timeouts, and a last node that takes so long for each request.
async fn with_slow_node(workload: &str, delay: Duration) -> Rig {
    let rig =
        Rig::with_tester(", final_reads_timeout = '30s'", &format!("timeout = '150ms'\n{workload}")).await;
    rig.start_recorders().await;
    rig.store.state().delay =
        Some(Box::new(move |node| if node == NodeId(2) { delay } else { Duration::from_millis(2) }));
    rig
}

#[tokio::test(start_paused = true)]
async fn a_node_that_is_slower_than_the_shortest_timeout_gets_its_final_reads_and_its_drain() {
    for model in ["register", "fifo-queue"] {
        let rig = with_slow_node(&format!("model = '{model}'"), Duration::from_millis(2500)).await;
        assert_eq!(rig.ask(read_finally(0..6)).await, [].into(), "{model}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_slow_node_gets_a_deep_pipeline_of_reads_or_of_dequeues_of_empty_queues() {
    for (model, depth) in [("register", 150), ("fifo-queue", 50)] {
        let rig =
            with_slow_node(&format!("model = '{model}'\nworkers = 200"), Duration::from_millis(200)).await;
        assert_eq!(rig.ask(read_finally(0..2000)).await, [].into());
        let record = rig.record().await;
        assert!(record.iter().all(|timed| timed.op.is_ok()));
        let mut starts =
            Vec::from_iter(record.iter().filter(|it| it.op.node == Some(NodeId(2))).map(|it| it.op.start));
        starts.sort_by_key(|start| start.0);
        let is_deep = |run: &[Time]| run[depth - 1].since(run[0]) < Duration::from_millis(200);
        assert!(starts.windows(depth).any(is_deep), "{model}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_driver_that_is_lost_midway_leaves_no_final_read_before_every_replica_has_answered() {
    let mut rig = with_slow_node("workers = 40", Duration::from_millis(100)).await;
    rig.store.state().drops_one_in = Some(97);
    tokio::time::timeout(Duration::from_secs(1), rig.ask(read_finally(0..1000))).await.unwrap_err();
    rig.replace_driver().await;
    assert_eq!(rig.ask(read_finally(1000..1100)).await, [].into());

    let (record, mut done) = (rig.record_of_every_driver().await, 0);
    let answers = Vec::from_iter(record.iter().filter(|timed| timed.op.is_ok()));
    for last in answers.iter().filter(|timed| timed.is_final) {
        let earlier = answers.iter().filter(|it| it.key == last.key && it.op.start.0 <= last.op.start.0);
        assert_eq!(BTreeSet::from_iter(earlier.map(|it| it.op.node)).len(), 3, "k{}", last.key);
        done += usize::from(last.key < 1000);
    }
    let begun = BTreeSet::from_iter(answers.iter().map(|timed| timed.key).filter(|&key| key < 1000));
    assert!(0 < done && done < begun.len(), "{done} of {}", begun.len());
}

/// The verdict blames a store only for a wait that no stall of the driver has interrupted.
#[tokio::test(start_paused = true)]
async fn a_final_read_that_hangs_for_longer_than_the_loads_timeout_is_one_unbroken_wait() {
    let rig = with_slow_node("", HOUR).await;
    assert_eq!(rig.ask(read_finally(0..1)).await, [NodeId(2)].into());
    let waits =
        rig.service_events().await.into_iter().filter(|(_, it)| matches!(it, ServiceEvent::Unserved { .. }));
    let longest = waits.map(|(during, _)| during.until.since(during.from)).max();
    assert!(longest > Some(Duration::from_secs(29)), "{longest:?}");
}

/// Each stall is shorter than the limit of 3 s, and two of them are longer.
#[tokio::test(start_paused = true)]
async fn a_drain_goes_on_after_a_few_long_sweeps_that_stalls_have_left_unclean() {
    let rig = Rig::start("model = 'fifo-queue'\nkeys = 1\ntimeout = '100ms'").await;
    let mut requests = 0;
    rig.store.state().delay = Some(Box::new(move |node| {
        requests += u64::from(node == NodeId(2));
        if node == NodeId(2) && requests < 18 && requests % 6 != 0 { HOUR } else { Duration::ZERO }
    }));
    assert_eq!(rig.ask(Drain::default()).await, Drained::Yes);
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
