//! Stores that answer "empty" while they hold messages. None may be said to have lost one.

use std::time::Duration;

use checker::{CheckResult, Limits};
use driver::{Drain, Drained, Poll, Stop, Suspend};
use history::{KeyHistory, Model, NodeId};
use results::event_log::ServiceEvent;
use results::event_log::{ReplyEvent, RunEvent};
use tokio::time::{Instant, sleep};

use crate::rig::{Rig, by_key};
use crate::store::State;
use crate::{QUEUES, assert_legal};

const FIFO_QUEUES: &str = "model = 'fifo-queue'\nkeys = 2\nworkers = 4\naudit_queues = 1";
const NEVER: Option<Duration> = Some(Duration::from_secs(3600));

/// Its queues hold messages, and its load has stopped.
async fn loaded(change: impl FnOnce(&mut State)) -> Rig {
    let rig = Rig::start(QUEUES).await;
    rig.load_until(|progress| progress.counts.ok > 300).await;
    rig.ask(Stop::default()).await;
    change(&mut rig.store.state());
    rig
}

async fn assert_nothing_lost(change: impl FnOnce(&mut State)) {
    let rig = loaded(change).await;
    assert_eq!(rig.ask(Drain::default()).await, Drained::Yes);
    assert_legal(Model::AtLeastOnceQueue, &rig.record().await);
}

#[tokio::test(start_paused = true)]
async fn a_redelivery_that_is_slower_than_the_plan_says_is_awaited() {
    assert_nothing_lost(|store| {
        (store.redelivery, store.replies_to_lose) = (Some(Duration::from_secs(3)), 5)
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn messages_that_are_held_back_until_more_arrive_were_late() {
    assert_nothing_lost(|store| store.held_back = 12).await;
}

#[tokio::test(start_paused = true)]
async fn a_queue_need_not_have_room_for_all_the_probes() {
    assert_nothing_lost(|store| store.capacity = Some(1)).await;
}

#[tokio::test(start_paused = true)]
async fn a_queue_need_not_have_room_for_all_the_fillers() {
    assert_nothing_lost(|store| (store.capacity, store.held_back) = (Some(9), 3)).await;
}

#[tokio::test(start_paused = true)]
async fn an_empty_queue_that_refuses_the_probes_is_not_drained() {
    let rig = loaded(|store| store.read_only_key = Some(adapters::Key(1))).await;
    let drained = rig.ask(Drain::default()).await;
    assert!(matches!(&drained, Drained::No { why } if why.contains("k1 did not accept")), "{drained:?}");
}

/// Whether a drain that is given up leaves an enqueue that the verdict may hold against the store.
async fn lists_an_enqueue(change: impl FnOnce(&mut State)) -> bool {
    drain_lists_an_enqueue(&loaded(change).await).await
}

async fn drain_lists_an_enqueue(rig: &Rig) -> bool {
    assert_ne!(rig.ask(Drain::default()).await, Drained::Yes);
    let is_enqueue = |event: &ServiceEvent| matches!(event, ServiceEvent::Unserved { subject, .. } if subject.kind == "enqueue");
    rig.service_events().await.iter().any(|(_, event)| is_enqueue(event))
}

#[tokio::test(start_paused = true)]
async fn a_queue_that_refuses_enqueues_is_listed_if_its_own_canary_is_not_hidden() {
    let refuses =
        |store: &mut State| (store.redelivery, store.read_only_key) = (NEVER, Some(adapters::Key(1)));
    assert!(lists_an_enqueue(refuses).await);
}

#[tokio::test(start_paused = true)]
async fn a_queue_that_a_lost_delivery_keeps_full_is_not_listed() {
    let hides =
        |store: &mut State| (store.redelivery, store.capacity, store.replies_to_lose) = (NEVER, Some(1), 1);
    assert!(!lists_an_enqueue(hides).await);
}

/// The load, or a driver that was lost, has hidden a message in k1.
#[tokio::test(start_paused = true)]
async fn a_queue_that_has_yet_to_deliver_a_message_is_not_listed() {
    let rig = loaded(|store| (store.redelivery, store.read_only_key) = (NEVER, Some(adapters::Key(1)))).await;
    rig.ask(driver::Reconnect { undelivered: vec![1] }).await;
    assert!(!drain_lists_an_enqueue(&rig).await);
}

#[tokio::test(start_paused = true)]
async fn a_consumer_that_joins_late_is_awaited() {
    assert_nothing_lost(|store| store.idle_until = Some(Instant::now() + Duration::from_secs(2))).await;
}

#[tokio::test(start_paused = true)]
async fn a_queue_that_keeps_no_order_and_mostly_answers_empty_is_asked_more_often() {
    assert_nothing_lost(|store| store.slow_before = Some(Instant::now())).await;
}

#[tokio::test(start_paused = true)]
async fn deliveries_that_are_tied_to_a_connection_are_released() {
    assert_nothing_lost(|store| (store.redelivery, store.holds_until_closed) = (NEVER, true)).await;
}

/// Returns how many messages the drain enqueued.
async fn lose_a_reply_after_the_canaries(redelivery: Duration) -> usize {
    let rig = loaded(|store| store.redelivery = Some(redelivery)).await;
    let lose_the_next_reply = async {
        await_waiting(&rig, "redeliver a canary").await;
        rig.store.state().replies_to_lose = 1;
    };
    assert_eq!(tokio::join!(rig.ask(Drain::default()), lose_the_next_reply).0, Drained::Yes);
    let record = rig.record().await;
    assert_legal(Model::AtLeastOnceQueue, &record);
    record.iter().filter(|timed| timed.is_final && checker::written(&timed.op).is_some()).count()
}

#[tokio::test(start_paused = true)]
async fn a_reply_that_is_lost_after_the_canaries_gets_new_canaries() {
    let probes = lose_a_reply_after_the_canaries(Duration::from_millis(700)).await;
    assert_eq!(probes, (2 + 8) * (3 + 1), "one of the three queues was probed again");
    // A redelivery that is later than the plan says is pushed by fillers too.
    assert_eq!(lose_a_reply_after_the_canaries(Duration::from_secs(2)).await, probes + 3 * 8);
}

#[tokio::test(start_paused = true)]
async fn a_store_that_never_redelivers_is_not_drained_and_the_wait_is_explained() {
    let rig = loaded(|store| store.redelivery = NEVER).await;
    let (drained, ()) = tokio::join!(rig.ask(Drain::default()), await_waiting(&rig, "3 queues to redeliver"));
    assert!(matches!(&drained, Drained::No { why } if why.contains("workload.redelivery")), "{drained:?}");
    assert_eq!(rig.ask(Poll).await.waiting, None);
}

#[tokio::test(start_paused = true)]
async fn a_store_that_delivers_nothing_is_not_drained() {
    let drained = loaded(|store| store.held_back = usize::MAX).await.ask(Drain::default()).await;
    assert!(matches!(&drained, Drained::No { why } if why.contains("only be late")), "{drained:?}");
}

#[tokio::test(start_paused = true)]
async fn a_store_that_skips_the_canaries_and_many_messages_after_them_is_caught() {
    let rig = loaded(|store| store.enqueues_to_lose = 150).await;
    assert_eq!(rig.ask(Drain::default()).await, Drained::Yes);
    for ops in by_key(&rig.record().await).values() {
        let history = KeyHistory { model: Model::AtLeastOnceQueue, drained: true, ops };
        assert!(matches!(checker::check(history, &Limits::default()), CheckResult::Illegal { .. }));
    }
}

/// One queue, which is empty.
async fn emptied(change: impl FnOnce(&mut State)) -> Rig {
    let rig = Rig::start(&QUEUES.replace("keys = 3", "keys = 1")).await;
    rig.load_until(|progress| progress.counts.ok > 30).await;
    assert_eq!(rig.ask(Drain::default()).await, Drained::Yes);
    change(&mut rig.store.state());
    rig
}

async fn is_legal(rig: &Rig) -> bool {
    let history =
        KeyHistory { model: Model::AtLeastOnceQueue, drained: true, ops: &by_key(&rig.record().await)[&0] };
    matches!(checker::check(history, &Limits::default()), CheckResult::Legal { .. })
}

/// The store holds back its last message, so 2 canaries get 8 fillers, and then 8 markers get 8 more.
#[tokio::test(start_paused = true)]
async fn a_lost_filler_is_a_violation() {
    for kept in [2, 2 + 8 + 8] {
        let rig =
            emptied(|store| (store.held_back, store.enqueues_to_keep, store.enqueues_to_lose) = (1, kept, 1))
                .await;
        assert_eq!(rig.ask(Drain::default()).await, Drained::Yes);
        assert!(!is_legal(&rig).await, "after {kept} enqueues");
    }
}

#[tokio::test(start_paused = true)]
async fn fillers_that_are_held_back_for_good_are_recorded_as_acknowledged_and_are_not_lost() {
    let rig = emptied(|store| store.held_back = 12).await;
    assert_eq!(rig.ask(Drain::default()).await, Drained::Yes);
    let record = rig.record().await;
    assert!(record.iter().all(|timed| timed.op.is_ok()));
    assert!(record.iter().any(|timed| !timed.op.is_owed()));
    assert!(is_legal(&rig).await);
}

#[tokio::test(start_paused = true)]
async fn a_canary_that_never_comes_back_is_logged_and_the_drain_goes_on() {
    for forgotten in [0, 1] {
        let rig = emptied(|store| store.deliveries_to_forget = forgotten).await;
        assert_eq!(rig.ask(Drain::default()).await, Drained::Yes);
        let is_logged =
            |event: &RunEvent| matches!(event, RunEvent::Reply(ReplyEvent::NotRedelivered { .. }));
        assert_eq!(rig.events().await.iter().filter(|logged| is_logged(&logged.event)).count(), forgotten);
    }
}

#[tokio::test(start_paused = true)]
async fn a_canary_that_is_held_back_at_the_tail_after_its_first_delivery_is_pushed_through() {
    let rig = emptied(|store| (store.held_back, store.requeues_at_tail) = (3, true)).await;
    assert_eq!(rig.ask(Drain::default()).await, Drained::Yes);
    let is_logged = |event: &RunEvent| matches!(event, RunEvent::Reply(ReplyEvent::NotRedelivered { .. }));
    assert!(!rig.events().await.iter().any(|logged| is_logged(&logged.event)));
    assert!(is_legal(&rig).await);
}

/// Its fillers pile up while it answers "empty", and each burst delivers only so many.
#[tokio::test(start_paused = true)]
async fn a_slow_queue_that_delivers_in_bursts_is_drained() {
    let rig = loaded(|store| store.delay = Some(Box::new(|_| Duration::from_millis(20)))).await;
    let bursts = async {
        loop {
            rig.store.state().idle_until = Some(Instant::now() + Duration::from_millis(2000));
            sleep(Duration::from_millis(2500)).await;
        }
    };
    let drained = tokio::select! {
        drained = rig.ask(Drain::default()) => drained,
        never = bursts => never,
    };
    assert_eq!(drained, Drained::Yes);
}

#[tokio::test(start_paused = true)]
async fn a_search_pushes_a_message_through_that_is_held_back() {
    let rig = Rig::start(&QUEUES.replace("keys = 3", "keys = 1")).await;
    rig.load_until(|progress| progress.counts.ok > 100).await;
    rig.ask(Stop::default()).await;
    rig.store.state().held_back = 5;
    rig.ask(driver::Search { keys: vec![0], waiting: String::new(), is_early: false }).await;
    assert!(is_legal(&rig).await);
}

#[tokio::test(start_paused = true)]
async fn a_node_that_is_down_is_not_waited_for() {
    let rig = loaded(|store| store.frozen = Some(NodeId(2))).await;
    assert_eq!(rig.ask(Drain { down: vec![NodeId(2)], ..Drain::default() }).await, Drained::Yes);
}

#[tokio::test(start_paused = true)]
async fn the_load_leaves_a_shared_queue_after_an_unknown_dequeue() {
    assert_is_left_after_an_unknown_dequeue("", 0).await;
}

/// The only spare is k65.
#[tokio::test(start_paused = true)]
async fn the_load_leaves_the_last_spare_queue_after_an_unknown_dequeue() {
    assert_is_left_after_an_unknown_dequeue("audit_queues = 65", 65).await;
}

async fn assert_is_left_after_an_unknown_dequeue(settings: &str, queue: u64) {
    let rig = Rig::start(&format!("model = 'fifo-queue'\nkeys = 1\nworkers = 1\n{settings}")).await;
    rig.store.state().drops_one_in = Some(7);
    rig.load_until(|progress| progress.counts.ok > 300).await;
    rig.ask(Stop::default()).await;
    let queues = by_key(&rig.record().await);
    let mut ops = queues[&queue].clone();
    ops.sort_by_key(|op| op.id.seq);
    let is_excuse = |op: &history::Op| op.call == history::Call::Dequeue && !op.is_ok();
    let later = &ops[ops.iter().position(is_excuse).unwrap()..];
    // An enqueue that had failed before may still be retried there.
    let enqueued = later.iter().filter(|op| matches!(op.call, history::Call::Enqueue(_)) && op.is_ok());
    assert!(enqueued.count() <= 1);
}

#[tokio::test(start_paused = true)]
async fn queues_whose_followers_refuse_clients_are_drained_at_the_leader() {
    for (model, workload) in [(Model::AtLeastOnceQueue, QUEUES), (Model::FifoQueue, FIFO_QUEUES)] {
        let rig = Rig::serving("leader", workload).await;
        rig.store.state().only_server = Some(NodeId(1));
        rig.load_until(|progress| progress.counts.ok > 100).await;
        assert_eq!(rig.ask(Drain::default()).await, Drained::Yes);
        assert_legal(model, &rig.record().await);
    }
}

#[tokio::test(start_paused = true)]
async fn a_fifo_drain_asks_the_node_that_serves_before_one_that_would_excuse_a_loss() {
    for server in (0..3).map(NodeId) {
        let rig = Rig::serving("leader", FIFO_QUEUES).await;
        rig.store.state().only_server = Some(server);
        rig.store.state().names_no_leader = true;
        rig.load_until(|progress| progress.counts.ok > 200).await;
        rig.ask(Stop::default()).await;
        rig.store.state().followers_hang_up = true;
        assert_eq!(rig.ask(Drain::default()).await, Drained::Yes);
        let record = rig.record().await;
        let drain = || record.iter().filter(|timed| timed.is_final);
        let is_empty = |op: &history::Op| op.reply() == Some(&history::Reply::Saw(None));
        assert!(drain().any(|timed| !timed.op.is_ok()), "no follower was asked");
        for unknown in drain().filter(|timed| !timed.op.is_ok()) {
            let mut of_its_queue = drain().filter(|timed| timed.key == unknown.key);
            assert!(
                of_its_queue.any(|timed| is_empty(&timed.op) && timed.op.start.0 < unknown.op.start.0),
                "{unknown:?}"
            );
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_fifo_drain_does_not_send_a_slow_store_so_much_that_its_dequeues_time_out() {
    let rig = Rig::start("model = 'fifo-queue'\nkeys = 600\nworkers = 1800\naudit_queues = 0").await;
    rig.load_until(|progress| progress.counts.ok > 100).await;
    rig.ask(Stop::default()).await;
    rig.store.state().slow_node = Some((NodeId(0), Instant::now()));
    assert_eq!(rig.ask(Drain::default()).await, Drained::Yes);
    let record = rig.record().await;
    let (ok, others): (Vec<_>, Vec<_>) =
        record.iter().filter(|timed| timed.is_final).partition(|timed| timed.op.is_ok());
    assert_eq!((ok.len() >= 1800, others.len()), (true, 0));
}

#[tokio::test(start_paused = true)]
async fn a_backlog_that_answers_empty_nine_times_in_ten_is_drained_without_pauses() {
    let rig = Rig::start(
        &QUEUES.replace("enqueue = 2, dequeue = 1", "enqueue = 1").replace("keys = 3", "keys = 1"),
    )
    .await;
    rig.load_until(|progress| progress.counts.ok > 1000).await;
    rig.ask(Stop::default()).await;
    rig.store.state().empty_answers_first = 9;
    let (drained, ()) = tokio::join!(rig.ask(Drain::default()), await_waiting(&rig, "drained so far"));
    assert_eq!(drained, Drained::Yes);
    assert_legal(Model::AtLeastOnceQueue, &rig.record().await);
}

async fn await_waiting(rig: &Rig, what: &str) {
    let polling = async {
        while !rig.ask(Poll).await.waiting.is_some_and(|waiting| waiting.contains(what)) {
            sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(60), polling).await.expect(what);
}

#[tokio::test(start_paused = true)]
async fn the_load_resumes_after_an_early_drain_and_ends_one_that_is_under_way() {
    let rig = Rig::start(QUEUES).await;
    let early = || Drain { keys: vec![1], is_early: true, ..Drain::default() };
    rig.load_until(|progress| progress.counts.ok > 100).await;
    assert_eq!(rig.ask(Suspend { is_suspended: true }).await, 1);
    assert_eq!(rig.ask(early()).await, Drained::Yes);

    rig.store.state().redelivery = NEVER;
    let resume = async {
        await_waiting(&rig, "1 queue to redeliver").await;
        rig.ask(Suspend { is_suspended: false }).await
    };
    assert_ne!(tokio::join!(rig.ask(early()), resume).0, Drained::Yes);
    let offered = rig.ask(Poll).await.counts.offered;
    rig.load_until(|progress| progress.counts.offered > offered + 100).await;
}

#[tokio::test(start_paused = true)]
async fn a_driver_whose_load_has_resumed_no_longer_waits_for_missing_messages() {
    let rig = Rig::start(QUEUES).await;
    rig.load_until(|progress| progress.counts.ok > 100).await;
    rig.ask(Suspend { is_suspended: true }).await;
    rig.ask(driver::Search { keys: vec![1], waiting: "1 missing message".into(), is_early: true }).await;
    await_waiting(&rig, "1 missing message").await;
    rig.ask(Suspend { is_suspended: false }).await;
    let offered = rig.ask(Poll).await.counts.offered;
    rig.load_until(|progress| progress.counts.offered > offered + 100).await;
    assert_eq!(rig.ask(Poll).await.waiting, None);
}

#[tokio::test(start_paused = true)]
async fn a_fifo_queue_may_deliver_a_message_again_whose_acknowledgement_failed() {
    let rig =
        Rig::start("model = 'fifo-queue'\nkeys = 1\nworkers = 1\naudit_queues = 0\nredelivery = '1h'").await;
    rig.store.state().has_receipts = true;
    rig.store.state().acknowledgements_to_lose = 3;
    rig.load_until(|_| rig.store.state().acknowledgements > 20).await;
    assert_eq!(rig.ask(Drain::default()).await, Drained::Yes);
    let record = rig.record().await;
    assert_legal(Model::FifoQueue, &record);
    assert_eq!(record.iter().filter(|timed| !timed.op.is_ok()).count(), 3);
}

#[tokio::test(start_paused = true)]
async fn a_refused_acknowledgement_does_not_hide_a_second_delivery() {
    let rig =
        Rig::start("model = 'fifo-queue'\nkeys = 1\nworkers = 1\naudit_queues = 0\nredelivery = '1h'").await;
    rig.store.state().has_receipts = true;
    rig.store.state().steps_of_a_duplicate = 2;
    rig.load_until(|_| rig.store.state().acknowledgements > 5).await;
    assert_eq!(rig.ask(Drain::default()).await, Drained::Yes);
    assert!(logs_a_repeated_delivery(&rig).await);
}

/// Whether the one dequeue that is unknown is logged with a message that an earlier dequeue had taken.
async fn logs_a_repeated_delivery(rig: &Rig) -> bool {
    let record = rig.record_of_every_driver().await;
    let [unknown] = Vec::from_iter(record.iter().filter(|timed| !timed.op.is_ok()))[..] else { return false };
    rig.events().await.into_iter().any(|logged| {
        let RunEvent::Reply(ReplyEvent::Unacknowledged(it)) = logged.event else { return false };
        let took_it = |op: &history::Op| checker::seen(op) == [it.value.into()] && op.precedes(&unknown.op);
        (it.dequeue, it.queue) == (unknown.op.id, unknown.key)
            && record.iter().any(|timed| took_it(&timed.op))
    })
}

/// One driver empties the queue, and another then gets its last message again. Returns whether that delivery is logged.
async fn records_another_drivers_message(is_lost: bool) -> bool {
    let mut rig =
        Rig::start("model = 'fifo-queue'\nkeys = 1\nworkers = 1\naudit_queues = 0\nredelivery = '1h'").await;
    rig.store.state().has_receipts = true;
    rig.load_until(|_| rig.store.state().acknowledgements > 5).await;
    assert_eq!(rig.ask(Drain::default()).await, Drained::Yes);
    // The rig seals no stream, so a lost driver's operations are read only once a clock exchange has followed them.
    tokio::time::sleep(Duration::from_secs(1)).await;
    if is_lost {
        rig.replace_driver().await
    } else {
        rig.add_driver().await
    }
    // The two deliveries must be further apart than the skew bounds of both.
    tokio::time::sleep(Duration::from_secs(2)).await;
    rig.store.duplicate_a_message();
    assert_eq!(rig.ask(Drain::default()).await, Drained::Yes);
    logs_a_repeated_delivery(&rig).await
}

#[tokio::test(start_paused = true)]
async fn a_refused_acknowledgement_does_not_hide_a_message_that_another_driver_took() {
    assert!(records_another_drivers_message(false).await);
}

#[tokio::test(start_paused = true)]
async fn a_refused_acknowledgement_does_not_hide_a_message_that_a_lost_driver_took() {
    assert!(records_another_drivers_message(true).await);
}

/// Each attempt makes more requests than that, and two sweeps make fewer.
#[tokio::test(start_paused = true)]
async fn a_drain_ends_although_every_attempt_has_an_unknown_dequeue() {
    let rig = Rig::start(&QUEUES.replace("keys = 3", "keys = 1")).await;
    rig.load_until(|progress| progress.counts.ok > 300).await;
    rig.store.state().drops_one_in = Some(11);
    assert_eq!(rig.ask(Drain::default()).await, Drained::Yes);
    assert_legal(Model::AtLeastOnceQueue, &rig.record().await);
}
