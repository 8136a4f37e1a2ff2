//! A driver as the controller sees it, judged by what reaches the store and the record.

mod adapter_delay;
mod ahead;
mod determinism;
mod drain;
mod final_reads;
mod host;
mod hung_node;
mod late;
mod night;
mod old_keys;
mod owed;
mod pause;
mod probes;
mod rereads;
mod rig;
mod settled_reads;
mod slow_commits;
mod store;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use checker::{CheckResult, Limits};
use driver::{
    Begin, Drain, Drained, HangUp, Poll, Prepare, Prepared, ReadFinally, RetryUnserved, RetryWrites, Stop,
};
use history::{Call, GroupCall, Interval, KeyHistory, Model, NodeId, Outcome, Reply, Time, Value};
use record::{SentValues, Timed};
use results::event_log::{ReplyEvent, ServiceEvent};
use rustix::io::Errno;
use tokio::time::sleep;

use crate::rig::{Rig, by_key};

const QUEUES: &str = r#"
    model = "at-least-once-queue"
    audit_queues = 0
    mix = { enqueue = 2, dequeue = 1 }
    keys = 3
    timeout = "200ms"
    redelivery = "700ms""#;

fn assert_legal(model: Model, record: &[Timed]) {
    let limits = Limits { time: Duration::from_secs(30), memory: 1 << 30 };
    for (key, ops) in by_key(record) {
        let result = checker::check(KeyHistory { model, drained: true, ops: &ops }, &limits);
        assert!(matches!(result, CheckResult::Legal { .. }), "k{key}: {result:?}");
    }
}

fn read_finally(keys: Range<u64>) -> ReadFinally {
    ReadFinally { keys: keys.collect(), silent: BTreeSet::new() }
}

fn count(record: &[Timed], wanted: impl Fn(&Reply) -> bool) -> usize {
    record.iter().filter(|timed| timed.op.reply().is_some_and(&wanted)).count()
}

#[tokio::test(start_paused = true)]
async fn registers_of_a_correct_store_are_legal_and_every_request_is_recorded() {
    let rig = Rig::start("rate = 0\nmix = { read = 50, write = 30, cas = 17, delete = 3 }").await;
    rig.load_until(|progress| progress.counts.ok > 5000).await;
    rig.ask(Stop::default()).await;
    assert_eq!(rig.store.state().clients, 0);
    assert_eq!(rig.ask(read_finally(0..100)).await, [].into());

    let record = rig.record().await;
    assert_eq!(rig.store.state().requests, record.len() as u64);
    assert_legal(Model::Register, &record);
    assert!(count(&record, |reply| *reply == Reply::Swapped) > 200, "swaps expect what was seen recently");
    let finals: BTreeSet<_> = record.iter().filter(|timed| timed.is_final).map(|timed| timed.key).collect();
    assert_eq!(finals, (0..100).collect());
}

#[tokio::test(start_paused = true)]
async fn lists_of_a_correct_store_are_legal_and_short() {
    let rig = Rig::start("model = 'append'\nrate = 2000\nkeys = 3\nlist_length = 8").await;
    rig.load_until(|progress| progress.counts.ok > 3000).await;
    let record = rig.record().await;
    assert_legal(Model::Append, &record);
    assert!(by_key(&record).len() > 3, "lists move on to new keys");
    assert!(count(&record, |reply| matches!(reply, Reply::List(list) if list.len() > 2)) > 0);
}

/// A key retires after 20,000 calls, and the one cold key would get 30% of all.
#[tokio::test(start_paused = true)]
async fn reads_do_not_use_up_a_cold_key_that_must_outlive_max_loss() {
    let rig = Rig::start("model = { name = 'eventual', max_loss = '1h' }\nrate = 0\nkeys = 1").await;
    rig.load_until(|progress| progress.counts.ok > 12_000).await;
    let most_calls = by_key(&rig.record().await).values().map(Vec::len).max().unwrap();
    assert!((2000..3000).contains(&most_calls), "{most_calls}");
}

#[tokio::test(start_paused = true)]
async fn a_fifo_queue_is_legal_and_drained() {
    let rig =
        Rig::start("model = 'fifo-queue'\nkeys = 2\nworkers = 4\nmix = { enqueue = 2, dequeue = 1 }").await;
    rig.load_until(|progress| progress.counts.ok > 300).await;
    assert_eq!(rig.ask(Drain::default()).await, Drained::Yes);
    assert_eq!(rig.ask(read_finally(2..1000)).await, [].into());
    let record = rig.record().await;
    assert_legal(Model::FifoQueue, &record);
    let dequeued = count(&record, |reply| matches!(reply, Reply::Saw(Some(_))));
    assert_eq!(dequeued, count(&record, |reply| *reply == Reply::Done));
}

#[tokio::test(start_paused = true)]
async fn a_drain_waits_for_messages_that_lost_replies_have_hidden() {
    let rig = Rig::start(QUEUES).await;
    rig.load_until(|progress| progress.counts.ok > 300).await;
    rig.ask(Stop::default()).await;
    rig.store.state().replies_to_lose = 5;
    assert_eq!(rig.ask(Drain::default()).await, Drained::Yes);

    let record = rig.record().await;
    assert_eq!(record.iter().filter(|timed| timed.op.outcome == Outcome::Unknown).count(), 5);
    assert_legal(Model::AtLeastOnceQueue, &record);
    let delivered = count(&record, |reply| matches!(reply, Reply::Saw(Some(_))));
    let canaries = 2 * 3;
    assert_eq!(rig.store.state().acknowledgements + canaries, delivered as u64);
}

#[tokio::test(start_paused = true)]
async fn a_driver_has_not_hung_up_while_a_closed_socket_is_still_sending() {
    let rig = Rig::start(QUEUES).await;
    rig.store.state().unsent_requests = 1;
    assert_eq!(rig.ask(HangUp { within: Duration::from_millis(200), is_early: false }).await, 1);

    let arrive = async {
        sleep(Duration::from_secs(20)).await;
        rig.store.state().unsent_requests = 0;
    };
    assert_eq!(
        tokio::join!(rig.ask(HangUp { within: Duration::from_secs(30), is_early: false }), arrive).0,
        0
    );
}

#[tokio::test(start_paused = true)]
async fn queues_are_not_drained_while_one_node_is_silent() {
    let rig = Rig::start(QUEUES).await;
    rig.store.state().frozen = Some(NodeId(2));
    let Drained::No { why } = rig.ask(Drain::default()).await else { panic!("n3 never answered") };
    assert!(why.contains("n3"), "{why}");
}

#[tokio::test(start_paused = true)]
async fn nothing_is_sent_until_its_start_is_recorded() {
    let rig = Rig::without_recorders("").await;
    rig.load_until(|progress| progress.counts.issued > 0).await;
    sleep(Duration::from_millis(300)).await;
    assert_eq!(rig.store.state().requests, 0);
    rig.start_recorders().await;
    rig.load_until(|progress| progress.counts.ok > 0).await;
}

#[tokio::test(start_paused = true)]
async fn a_frozen_node_keeps_getting_requests_but_not_every_worker() {
    let rig = Rig::start("workers = 200\nrate = 2000\ntimeout = '500ms'").await;
    rig.store.state().frozen = Some(NodeId(0));
    rig.load_until(|progress| progress.counts.unknown > 300).await;
    assert!(rig.store.state().max_held < 200);
    assert_eq!(rig.ask(Poll).await.errors[0].text, "unknown: timed out");
    let not_ready = Prepared::No { why: "n1 is frozen".into() };
    assert_eq!(rig.ask(Prepare { within: Duration::ZERO }).await, not_ready);

    assert_eq!(rig.ask(read_finally(0..100)).await, [NodeId(0)].into());
    let record = rig.record().await;
    let unknown = record.iter().filter(|timed| timed.op.outcome == Outcome::Unknown).count();
    assert_eq!(unknown as u64, rig.store.state().swallowed);
}

#[tokio::test(start_paused = true)]
async fn a_foreign_or_empty_value_is_kept_as_it_came() {
    for forgery in ["", "not ours"] {
        let rig = Rig::start("").await;
        rig.store.state().forgery = Some(forgery.into());
        rig.ask(read_finally(7..8)).await;
        let [read, _, _] = &rig.record().await[..] else { panic!("one read from each node") };
        assert_eq!((&read.op.call, read.op.reply()), (&Call::Read, Some(&Reply::Saw(Some(forgery.into())))));
    }
}

#[tokio::test(start_paused = true)]
async fn a_damaged_reply_that_is_larger_than_a_frame_is_recorded_as_damaged() {
    let rig = Rig::start("model = 'append'").await;
    rig.store.state().forgery = Some(vec![0; 300 << 10].into());
    rig.store.state().forged_copies = 10;
    rig.ask(read_finally(7..8)).await;
    let is_damaged = |reply: &Reply| matches!(reply, Reply::List(list) if list.len() == 10 && list.iter().all(|value| matches!(value, Value::Text(_))));
    assert_eq!(count(&rig.record().await, is_damaged), 3);
}

#[tokio::test(start_paused = true)]
async fn a_reply_that_no_frame_can_hold_is_committed_as_lost() {
    let rig = Rig::start("model = 'append'\nrate = 2\nmix = { read = 1, append = 1 }").await;
    rig.store.state().forgery = Some("x".repeat(32).into());
    rig.store.state().forged_copies = 200_000;
    rig.load_until(|progress| progress.counts.unknown > 0).await;
    assert!(rig.lost_reply().await.contains("the record takes"));
}

#[tokio::test(start_paused = true)]
async fn a_panic_in_a_client_is_committed_before_the_driver_ends() {
    let rig = Rig::start("").await;
    rig.store.state().panics = true;
    rig.ask(Begin { since: Time(0) }).await;
    assert!(rig.lost_reply().await.contains("panicked"));
}

#[tokio::test(start_paused = true)]
async fn damage_that_only_a_refused_cas_of_weak_reads_returns_rules_out_a_pass() {
    let rig = Rig::start("model = 'weak-reads'").await;
    rig.load_until(|progress| progress.counts.ok > 1000).await;
    rig.store.state().found_by_cas = Some("damaged".into());
    let requests = rig.store.state().requests;
    rig.load_until(|_| rig.store.state().requests > requests + 2000).await;
    assert!(shows_a_corrupt_value(&rig).await);
}

#[tokio::test(start_paused = true)]
async fn a_group_whose_writes_hang_is_reported_before_they_time_out() {
    let rig = Rig::start("model = 'weak-reads'\ntimeout = '100s'").await;
    rig.store.state().hung_group = Some(adapters::Key(0));
    let polling = async {
        while !matches!(rig.ask(Begin { since: Time(0) }).await.served.unserved_key, Some((0, _))) {
            sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(30), polling).await.expect("the group is reported");
}

#[tokio::test(start_paused = true)]
async fn a_group_whose_reads_hang_is_reported_before_they_time_out() {
    let rig = Rig::start("model = 'weak-reads'\ntimeout = '100s'").await;
    rig.store.state().unreadable_group = Some(adapters::Key(0));
    let polling = async {
        while !matches!(rig.ask(Begin { since: Time(0) }).await.served.unreadable_key, Some((0, _))) {
            sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(30), polling).await.expect("the group is reported");
}

/// Stops a load while k0 refuses writes, and returns the key that its last retries log as unserved. `recovers` is for after the load.
async fn unserved_after_the_load(workload: &str, limit: &str, recovers: bool) -> Option<u64> {
    let rig = Rig::with_limit(limit, &format!("{workload}\nkeys = 2\nworkers = 8")).await;
    rig.store.state().read_only_key = Some(adapters::Key(0));
    rig.load_until(|_| rig.store.state().refused_writes > 0).await;
    rig.ask(Stop::default()).await;
    rig.store.state().read_only_key.take_if(|_| recovers);
    let is_served = rig.ask(RetryUnserved).await;
    rig.store.state().read_only_key = None;
    assert_eq!(rig.ask(RetryUnserved).await, is_served);
    unserved_last_write(&rig, is_served).await
}

/// The key whose last retries have failed for a whole limit of 1 s, according to the driver's events.
async fn unserved_last_write(rig: &Rig, is_served: bool) -> Option<u64> {
    let mut unserved = std::collections::BTreeMap::<_, Vec<Interval>>::new();
    for (during, event) in rig.service_events().await {
        match event {
            ServiceEvent::Unserved { subject, .. } if subject.is_final => {
                unserved.entry(subject.key).or_default().push(during)
            }
            ServiceEvent::Served { subject } => drop(unserved.remove(&subject.key)),
            _ => {}
        }
    }
    let lasted = |waits: &[Interval]| waits[waits.len() - 1].until.since(waits[0].from);
    let key =
        unserved.iter().find(|(_, waits)| lasted(waits) > Duration::from_secs(1)).and_then(|(key, _)| *key);
    assert_eq!(key.is_none(), is_served, "{unserved:?}");
    key
}

/// A rig's tasks last as long as their runtime, and its driver fails once the rig's folder is gone.
fn in_own_runtime<T>(case: impl Future<Output = T>) -> T {
    tokio::runtime::Builder::new_current_thread()
        .enable_time()
        .start_paused(true)
        .build()
        .unwrap()
        .block_on(case)
}

#[test]
fn a_key_that_fails_as_the_load_ends_is_retried_until_it_is_served_or_has_had_its_limit() {
    // The load moves on from k0 once its list should be full, which at this rate and length takes over a minute.
    let lists = "model = 'append'\nrate = 100\nlist_length = 10000";
    for workload in ["", lists, "model = 'fifo-queue'", "model = 'weak-reads'"] {
        assert_eq!(in_own_runtime(unserved_after_the_load(workload, "1s", false)), Some(0), "{workload}");
        assert_eq!(in_own_runtime(unserved_after_the_load(workload, "50s", true)), None, "{workload}");
    }
}

/// Has a driver retry 40 keys that it has never used, while the last of them is `read_only` or not.
async fn unserved_of_a_lost_driver(workload: &str, limit: &str, read_only: bool) -> Option<u64> {
    let mut rig = Rig::with_limit(limit, &format!("{workload}\nkeys = 40\nworkers = 8")).await;
    rig.ask(Stop::default()).await;
    rig.replace_driver().await;
    rig.store.state().read_only_key = read_only.then_some(adapters::Key(39));
    assert!(rig.ask(RetryUnserved).await);
    // Under a short limit, a busy host could leave any other key unserved too.
    let retry = || RetryWrites { parts: (if read_only { 39 } else { 0 }..40).map(|key| (key, 0)).collect() };
    let is_served = rig.ask(retry()).await;
    rig.store.state().read_only_key = None;
    assert_eq!(rig.ask(retry()).await, is_served);
    unserved_last_write(&rig, is_served).await
}

#[test]
fn a_key_that_was_failing_for_a_lost_driver_is_retried_by_its_successor() {
    for workload in ["", "model = 'append'", "model = 'fifo-queue'", "model = 'weak-reads'"] {
        assert_eq!(in_own_runtime(unserved_of_a_lost_driver(workload, "1s", true)), Some(39), "{workload}");
        assert_eq!(in_own_runtime(unserved_of_a_lost_driver(workload, "50s", false)), None, "{workload}");
    }
}

/// A lost controller's request may be delayed for that long. Nothing would dequeue its messages.
#[tokio::test(start_paused = true)]
async fn a_request_for_retries_that_arrives_after_the_drain_has_begun_writes_nothing() {
    let rig = Rig::with_limit("50s", QUEUES).await;
    rig.ask(Stop::default()).await;
    rig.ask(HangUp { within: Duration::ZERO, is_early: false }).await;
    assert!(rig.ask(RetryWrites { parts: vec![(0, 0)] }).await);
    assert_eq!(rig.store.state().requests, 0);
}

/// A refused transaction only reads, so at this level it may miss a retry that came between the two.
#[tokio::test(start_paused = true)]
async fn a_groups_second_final_read_ends_with_a_write_too() {
    let rig =
        Rig::start("model = { name = 'transaction', isolation = 'serializable', writes = 'conditional' }")
            .await;
    rig.store.state().rows = Some(Default::default());
    rig.ask(Stop::default()).await;
    let mut written = Vec::new();
    for stale_refusals in [0, 0, 12] {
        rig.store.state().stale_refusals = stale_refusals;
        assert_eq!(rig.ask(read_finally(0..1)).await, [].into());
        written.extend(rig.store.state().rows.iter().flatten().map(|(_, value)| value.clone()));
    }
    assert_eq!(
        BTreeSet::from_iter(written.iter().map(|it| format!("{it:?}"))).len(),
        6,
        "three markers, and three last writes: {written:?}"
    );
}

#[test]
fn a_queue_that_is_full_as_the_load_ends_is_given_room_for_its_retry() {
    for (name, model) in [("fifo-queue", Model::FifoQueue), ("at-least-once-queue", Model::AtLeastOnceQueue)]
    {
        in_own_runtime(async {
            let workload = format!(
                "model = '{name}'\nkeys = 2\nworkers = 8\nmix = {{ enqueue = 1 }}\nredelivery = '700ms'"
            );
            let rig = Rig::with_limit("10s", &workload).await;
            rig.store.state().capacity = Some(20);
            rig.load_until(|_| rig.store.state().refused_writes > 50).await;
            rig.ask(Stop::default()).await;
            assert!(rig.ask(RetryUnserved).await, "{name}");
            assert_eq!(rig.ask(Drain::default()).await, Drained::Yes);
            let mut record = rig.record().await;
            record.retain(|timed| timed.key < 2);
            assert_legal(model, &record);
        });
    }
}

/// At the pace of the load's retries, 10 a second, the limit would have room for only 200.
#[tokio::test(start_paused = true)]
async fn a_key_that_is_refused_after_the_load_is_retried_at_once() {
    let rig = Rig::with_limit("20s", "keys = 2\nworkers = 8").await;
    rig.store.state().read_only_key = Some(adapters::Key(0));
    rig.load_until(|_| rig.store.state().refused_writes > 0).await;
    rig.ask(Stop::default()).await;
    {
        let mut store = rig.store.state();
        (store.read_only_key, store.outage) = (None, store.requests..store.requests + 220);
    }
    assert!(rig.ask(RetryUnserved).await);
}

#[tokio::test(start_paused = true)]
async fn a_driver_that_reaches_no_node_retries_nothing_after_the_load() {
    let rig = Rig::start("keys = 2").await;
    rig.store.state().read_only_key = Some(adapters::Key(0));
    rig.load_until(|_| rig.store.state().refused_writes > 0).await;
    let issued = rig.ask(Stop::default()).await.counts.issued;
    assert!(rig.ask(RetryUnserved).await);
    assert_eq!(rig.ask(Poll).await.counts.issued, issued);
    assert!(rig.ask(driver::UntriedWrites).await.contains(&(0, 0)));
}

async fn shows_a_corrupt_value(rig: &Rig) -> bool {
    let (model, limits) = (rig.store.target.model, Limits { time: Duration::from_secs(30), memory: 1 << 30 });
    by_key(&rig.record().await).values().any(|ops| {
        let result = checker::check(KeyHistory { model, drained: true, ops }, &limits);
        matches!(result, CheckResult::Illegal { kind: history::Anomaly::CorruptValue, .. })
    })
}

#[tokio::test(start_paused = true)]
async fn damage_that_only_an_aborted_transaction_read_rules_out_a_pass() {
    let rig = Rig::start("model = 'transaction'").await;
    rig.store.state().forgery = Some("damaged".into());
    rig.load_until(|progress| progress.counts.failed > 0).await;
    assert!(rig.lost_reply().await.contains("\"damaged\", which no client wrote"));
}

#[tokio::test(start_paused = true)]
async fn another_keys_value_that_only_an_aborted_transaction_read_rules_out_a_pass() {
    let rig = Rig::start("model = 'transaction'").await;
    rig.store.state().key_shift = 1;
    rig.load_until(|progress| progress.counts.failed > 0).await;
    assert!(rig.lost_reply().await.contains("to which no client sent it"));
}

#[tokio::test(start_paused = true)]
async fn an_aborted_transaction_may_have_read_an_aborted_write() {
    let rig = Rig::start("model = 'transaction'").await;
    rig.load_until(|progress| progress.counts.failed > 300).await;
    rig.record().await;
    assert!(!rig.has_client_failures().await);
}

#[test]
fn another_keys_value_in_an_aborted_final_read_is_committed_and_the_record_does_not_explain_it() {
    for key_shift in [0, 1] {
        in_own_runtime(async {
            let rig = Rig::start("model = 'transaction'").await;
            rig.store.state().key_shift = key_shift;
            rig.store.state().answers_reads = true;
            rig.ask(read_finally(7..8)).await;
            let (values, mut sent) = (rig.unjudged_values().await, SentValues::default());
            for Timed { op, .. } in rig.record().await {
                let Call::Group(call) = &op.call else { panic!("{op:?}") };
                sent.note(&mut GroupCall::clone(call));
            }
            assert!(!values.is_empty() && !rig.has_client_failures().await);
            assert!(
                values.iter().all(|&it| it.group == 7 && sent.explains(it) == (key_shift == 0)),
                "{values:?}"
            );
        });
    }
}

/// A kill may come at any time, and leaves only what is committed.
#[tokio::test(start_paused = true)]
async fn the_values_of_a_failed_call_are_committed_before_the_next_call() {
    let rig = Rig::start("model = 'transaction'").await;
    rig.store.state().key_shift = 1;
    rig.store.state().answers_reads = true;
    rig.ask(read_finally(7..8)).await;
    let committed = rig.unjudged_values().await.len();
    assert_eq!(committed, rig.store.state().aborted_reads, "a driver that lives commits every value");

    let compare = async {
        loop {
            let received = rig.store.state().aborted_reads;
            while rig.store.state().aborted_reads == received {
                sleep(Duration::from_millis(1)).await;
            }
            let committed = rig.unjudged_values().await.len();
            assert!(committed >= received, "only {committed} of {received} values are committed");
        }
    };
    tokio::select! {
        _ = rig.ask(read_finally(8..9)) => {}
        () = compare => {}
    }
}

#[tokio::test(start_paused = true)]
async fn another_keys_value_in_a_refused_cas_of_weak_reads_is_illegal() {
    let rig = Rig::start("model = 'weak-reads'").await;
    rig.store.state().mixes_up_refusals = true;
    rig.load_until(|progress| progress.counts.ok > 3000).await;
    let (model, limits) = (rig.store.target.model, Limits { time: Duration::from_secs(30), memory: 1 << 30 });
    let is_legal = |ops: &Vec<_>| {
        matches!(checker::check(KeyHistory { model, drained: true, ops }, &limits), CheckResult::Legal { .. })
    };
    assert!(!by_key(&rig.record().await).values().all(is_legal));
}

#[tokio::test(start_paused = true)]
async fn a_lack_of_file_descriptors_is_the_drivers_own_failure_and_a_refused_connection_is_not() {
    let rig = Rig::start("").await;
    rig.store.state().connect_error = Some(Errno::CONNREFUSED.raw_os_error());
    rig.load_until(|progress| progress.counts.failed > 10).await;
    rig.store.state().connect_error = Some(Errno::MFILE.raw_os_error());
    let first = rig.client_failure(|_| true).await;
    let is_own =
        matches!(&first, ReplyEvent::ClientFailed { detail } if detail.contains("Too many open files"));
    assert!(is_own, "{first:?}");
}

#[tokio::test(start_paused = true)]
async fn a_key_has_a_final_read_only_if_every_replica_has_answered() {
    let rig = Rig::start("timeout = '200ms'").await;
    assert_eq!(rig.ask(read_finally(0..50)).await, [].into());
    rig.store.state().frozen = Some(NodeId(1));
    assert_eq!(rig.ask(read_finally(50..100)).await, [NodeId(1)].into());

    let record = rig.record().await;
    for key in 0..100 {
        let reads = || record.iter().filter(|timed| timed.key == key && timed.op.is_ok());
        let nodes: BTreeSet<_> = reads().filter_map(|timed| timed.op.node).map(|node| node.0).collect();
        let finals = reads().filter(|timed| timed.is_final).count();
        assert_eq!(
            (nodes, finals),
            if key < 50 { ([0, 1, 2].into(), 1) } else { ([0, 2].into(), 0) },
            "k{key}"
        );
    }
}

/// The verdict counts no final call, so a recovery window or a fault that rested on one would make the run invalid.
#[tokio::test(start_paused = true)]
async fn a_groups_final_call_is_reported_neither_as_service_nor_as_outstanding() {
    const PAUSE: Duration = Duration::from_secs(1);
    let rig = Rig::serving("leader", "model = 'lock'").await;
    rig.load_until(|progress| progress.counts.ok > 100).await;
    rig.ask(Stop::default()).await;
    sleep(PAUSE).await;
    rig.ask(Begin { since: Time(0) }).await;
    assert_eq!(rig.ask(read_finally(500_000..500_001)).await, [].into());

    let served = loop {
        let recent = rig.ask(Begin { since: Time(0) }).await;
        assert_eq!(recent.outstanding, []);
        if recent.served.as_of.is_some_and(|as_of| as_of.0 > recent.stretches.last().unwrap().until.0) {
            break recent.served;
        }
    };
    for latest in served.nodes.values().chain([&served.read]).flatten() {
        assert!(served.as_of.unwrap().since(*latest) >= PAUSE, "{served:?}");
    }
    assert!(rig.record().await.iter().any(|timed| timed.is_final && timed.op.is_ok()));
}

/// Whether each call of each `weak-reads` session succeeded, in order.
async fn weak_reads_sessions(switch: impl Fn(&mut store::State)) -> Vec<Vec<bool>> {
    let rig = Rig::start("model = { name = 'weak-reads' }\nworkers = 16\nrate = 0\ntimeout = '30s'").await;
    switch(&mut rig.store.state());
    rig.load_until(|progress| progress.counts.ok > 2000).await;
    rig.ask(Stop::default()).await;
    let (mut record, mut sessions) = (rig.record().await, BTreeMap::<_, Vec<bool>>::new());
    record.sort_by_key(|timed| timed.op.id.seq);
    for Timed { op, .. } in record {
        let Call::Group(call) = &op.call else { panic!("{op:?}") };
        let GroupCall::WeakReads(call) = &**call else { panic!("{op:?}") };
        sessions.entry((op.id.worker, call.session())).or_default().push(op.reply().is_some());
    }
    sessions.into_values().collect()
}

#[tokio::test(start_paused = true)]
async fn a_weak_reads_session_spans_an_outage() {
    let mut sessions = weak_reads_sessions(|state| state.outage = 300..360).await;
    sessions.iter_mut().for_each(Vec::dedup);
    assert!(sessions.contains(&vec![true, false, true]), "{sessions:?}");
}

/// A session that began during the outage has seen nothing, and would use up a wrong answer after it.
#[tokio::test(start_paused = true)]
async fn no_weak_reads_session_is_replaced_during_a_long_outage() {
    let sessions = weak_reads_sessions(|state| state.outage = 500..10_000).await;
    let spans_it = |calls: &&Vec<bool>| calls[0] && calls.contains(&false) && calls.last() == Some(&true);
    let spanning = sessions.iter().filter(spans_it).count();
    assert!(spanning >= 8, "{spanning} of 16");
}

/// A store may answer wrongly only the first read of a key after an outage, and a new session may see anything.
#[tokio::test(start_paused = true)]
async fn a_weak_reads_session_is_probed_on_a_key_that_the_load_does_not_write() {
    let model = "model = { name = 'weak-reads', writes_per_key = 500 }";
    let rig = Rig::start(&format!("{model}\nworkers = 16\nrate = 0\ntimeout = '30s'")).await;
    rig.store.state().outage = 300..360;
    rig.load_until(|progress| progress.counts.ok > 2000).await;
    rig.ask(Stop::default()).await;
    let mut record = rig.record().await;
    record.sort_by_key(|timed| std::cmp::Reverse(timed.op.id.seq));

    // A probe is a failed call after which an older session of its worker goes on.
    let (mut oldest, mut probed, mut written) = (BTreeMap::new(), BTreeSet::new(), BTreeSet::new());
    for Timed { op, key, .. } in &record {
        let Call::Group(call) = &op.call else { panic!("{op:?}") };
        written.extend((!call.observes()).then_some(*key));
        let GroupCall::WeakReads(call) = &**call else { panic!("{op:?}") };
        let oldest = oldest.entry(op.id.worker).or_insert(call.session());
        *oldest = call.session().min(*oldest);
        probed.extend((*oldest < call.session() && !op.is_ok()).then_some(*key));
    }
    // The retry of a failed write looks like a probe, so some written keys may be among them.
    assert!(!probed.is_subset(&written), "probed {probed:?}, wrote {written:?}");
}

#[tokio::test(start_paused = true)]
async fn a_weak_reads_session_ends_if_it_fails_where_a_new_one_succeeds() {
    let sessions = weak_reads_sessions(|state| state.cut_at = Some(300)).await;
    let failures = sessions.iter().map(|calls| calls.iter().filter(|is_ok| !**is_ok).count());
    assert!(matches!(failures.max(), Some(1 | 2)), "{sessions:?}");
}

#[tokio::test(start_paused = true)]
async fn the_adapter_is_told_of_every_register_that_the_load_uses() {
    let rig = Rig::start("rate = 2000").await;
    rig.load_until(|progress| progress.counts.ok > 8000).await;
    rig.ask(Stop::default()).await;
    let last = rig.record().await.iter().map(|timed| timed.key).max().unwrap();
    assert!((100..rig.store.target.keys).contains(&last), "k{last}");
}

#[tokio::test(start_paused = true)]
async fn a_counter_retires_once_too_many_of_its_writes_overlap_within_the_skew() {
    let rig =
        Rig::with_tester(", clock_error.delay = '80ms'", "model = 'counter'\nworkers = 16\nrate = 3000")
            .await;
    rig.start_recorders().await;
    rig.load_until(|progress| progress.counts.ok > 3000).await;
    rig.ask(Stop::default()).await;
    for (key, mut ops) in by_key(&rig.record().await) {
        ops.retain(|op| op.call.name() == "add");
        let is_just_before =
            |one: &history::Op, other: &history::Op| (0..40_000_000).contains(&(other.start.0 - one.start.0));
        let most = ops.iter().map(|last| ops.iter().filter(|op| is_just_before(op, last)).count()).max();
        assert!(most <= Some(12), "k{key} had {most:?} adds in 40 ms");
    }
}

#[tokio::test(start_paused = true)]
async fn a_kind_of_operation_that_the_mix_almost_never_gives_is_still_sent() {
    for (mix, observes) in [("read = 1000000000, write = 1", false), ("read = 1, write = 1000000000", true)] {
        let rig = Rig::start(&format!("rate = 200\nvary = false\nmix = {{ {mix} }}")).await;
        rig.load_until(|progress| progress.counts.ok > 700).await;
        rig.ask(Stop::default()).await;
        assert!(
            rig.record().await.iter().filter(|it| (it.op.call == Call::Read) == observes).count() >= 2,
            "{mix}"
        );
    }
}
