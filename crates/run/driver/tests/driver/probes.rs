//! The probes of latency and of recovery come at a fixed rate, whatever the load does to avoid a sick node.

use std::path::Path;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use driver::Stop;
use history::NodeId;
use plan::{Overrides, Plan};
use results::event_log::{LatencyEvent, ProbeOutcome, Probes, RunEvent};
use tempfile::TempDir;
use tokio::time::{Instant, sleep};

use crate::in_own_runtime;
use crate::rig::Rig;

const MS: Duration = Duration::from_millis(1);
/// Each gives every one of the three nodes a third of the requests.
const WORKLOADS: [(&str, &str); 7] = [
    ("rate = 1000, workers = 50, leader_share = 0.0", ""),
    ("rate = 1000, workers = 8, leader_share = 0.0", ""),
    ("rate = 100, workers = 50, leader_share = 0.0", ""),
    ("rate = 0, workers = 8, leader_share = 0.0", ""),
    ("rate = 1000, workers = 50, leader_share = 0.0", ", record_ahead = '100ms'"),
    ("rate = 1000, workers = 50, leader_share = 0.0, model = 'append'", ""),
    ("rate = 1000, workers = 50, leader_share = 0.0, model = 'weak-reads'", ""),
];

async fn rig(objectives: &str, workload: &str, tester: &str) -> Rig {
    let text = format!(
        "seed = 1
        store = {{ nodes = 3, port = 1, command = ['none'], adapter.kind = 'refstore', serves = 'all', objectives.{objectives} }}
        tester = {{ drivers = 1{tester} }}
        workload = {{ vary = false, timeout = '5s', {workload} }}"
    );
    let plan = Plan::parse(&text, Path::new("test.toml"), &Overrides::default()).unwrap();
    let rig = Rig::of_plan(&plan, TempDir::new().unwrap()).await;
    rig.start_recorders().await;
    rig.load_until(|progress| progress.counts.ok > 0).await;
    rig
}

async fn logged_probes(rig: &Rig) -> impl Iterator<Item = Probes> {
    rig.events().await.into_iter().flat_map(|logged| match logged.event {
        RunEvent::Latency(LatencyEvent::Probes(probes)) => probes,
        _ => Vec::new(),
    })
}

/// The percentage of 20 s of probes that miss a limit of 100 ms, if a request to a node that comes so many milliseconds into
/// the load is held for `delay` of them.
async fn slow_percentage(
    (workload, tester): (&str, &str),
    mut delay: impl FnMut(u16, u32) -> u32 + Send + 'static,
) -> f64 {
    let (rig, began) = (rig("latency = '100ms'", workload, tester).await, Instant::now());
    rig.store.state().delay =
        Some(Box::new(move |NodeId(node)| MS * delay(node, began.elapsed().as_millis() as u32)));
    sleep(Duration::from_secs(20)).await;
    rig.ask(Stop::default()).await;
    let (mut slow, mut all) = (0, 0);
    for probes in logged_probes(&rig).await {
        all += if probes.outcome == ProbeOutcome::Unsent { 0 } else { probes.count };
        slow += if let ProbeOutcome::Slow { .. } = probes.outcome { probes.count } else { 0 };
    }
    assert!(all > 1800, "{workload}: {all} probes");
    f64::from(slow) * 100.0 / f64::from(all)
}

fn assert_slow_percentage(
    expected: std::ops::RangeInclusive<f64>,
    delay: impl FnMut(u16, u32) -> u32 + Send + Clone + 'static,
) {
    let found = WORKLOADS.map(|workload| in_own_runtime(slow_percentage(workload, delay.clone())));
    assert!(found.iter().all(|percentage| expected.contains(percentage)), "{found:.1?}");
}

/// The store stalls for the last 800 ms of every 2 s, so a request that is due in 700 of those misses the limit.
fn stall(time: u32) -> u32 {
    if time % 2000 >= 1200 { 2000 - time % 2000 } else { 0 }
}

#[test]
fn a_store_that_is_just_in_time_has_no_slow_probe_even_if_it_holds_every_worker() {
    assert_slow_percentage(0.0..=0.0, |_, _| 90);
}

/// Audit queues take their part of the rate before any operation is drawn.
#[test]
fn nearly_every_operation_of_a_healthy_load_adds_to_the_sample() {
    for model in ["register", "fifo-queue", "at-least-once-queue", "weak-reads", "counter"] {
        in_own_runtime(async {
            let rig =
                rig("latency = '100ms'", &format!("model = '{model}', rate = 500, workers = 20"), "").await;
            sleep(Duration::from_secs(4)).await;
            rig.ask(Stop::default()).await;
            let sent =
                |probes: Probes| if let ProbeOutcome::Prompt { sent } = probes.outcome { sent } else { 0 };
            let sent: u32 = logged_probes(&rig).await.map(sent).sum();
            assert!((1900..=2010).contains(&sent), "{model}: {sent} of 2,000");
        });
    }
}

#[test]
fn a_stall_of_the_store_counts_for_as_long_as_it_lasts() {
    assert_slow_percentage(32.0..=38.0, |_, time| stall(time));
}

#[test]
fn a_stall_of_one_node_counts_for_that_nodes_share() {
    assert_slow_percentage(9.0..=15.0, |node, time| if node == 2 { stall(time) } else { 0 });
}

/// The timeout is 5 s.
#[test]
fn so_does_a_stall_in_which_every_request_times_out() {
    let stalls = |node, time| node == 2 && (4000..10_000).contains(&time);
    assert_slow_percentage(8.0..=20.0, move |node, time| if stalls(node, time) { 6000 } else { 0 });
}

/// Sessions that stay at one node linger where it is slow, so more than a third of them are there.
#[test]
fn a_node_that_is_always_slow_counts_for_its_share() {
    assert_slow_percentage(30.0..=50.0, |node, _| if node == 2 { 200 } else { 0 });
}

#[test]
fn a_request_that_is_held_by_chance_counts_once() {
    let mut requests = 0;
    assert_slow_percentage(0.02..=0.4, move |_, _| {
        requests += 1;
        if requests % 500 == 0 { 1000 } else { 0 }
    });
}

/// Without the probes, every worker is held within 300 ms, and the next write begins at the timeout of 5 s.
#[test]
fn writes_keep_leaving_within_the_workers_while_the_store_holds_every_request() {
    for model in ["register", "at-least-once-queue", "weak-reads"] {
        in_own_runtime(async {
            let rig =
                rig("recovery = '1s'", &format!("model = '{model}', rate = 1000, workers = 8"), "").await;
            let began = Instant::now();
            rig.store.state().delay = Some(Box::new(move |_| (MS * 4500).saturating_sub(began.elapsed())));
            sleep(MS * 4400).await;
            assert!(
                rig.store.state().clients <= 8 + 3 * 2 * 4,
                "{model}: the workers, and each lane's idle clients"
            );
            rig.ask(Stop::default()).await;
            let record = rig.record().await;
            let first = record.iter().map(|timed| timed.op.start).min_by_key(|start| start.0).unwrap();
            // That model reads before each write.
            let writes = record.iter().filter(|timed| !timed.op.call.observes() || model == "weak-reads");
            let late =
                writes.filter(|timed| (MS * 1000..MS * 3400).contains(&timed.op.start.since(first))).count();
            assert!(late >= 3, "{model}: {late} writes");
        });
    }
}

/// A node stalls until 3 s. In each quarter of a second after that, the store gets no burst of rereads, whose queue would count against its latency.
#[tokio::test(start_paused = true)]
async fn rereads_keep_to_the_rate_while_latency_is_measured() {
    let (rig, began) =
        (rig("latency = '100ms'", "rate = 200, workers = 50, keys = 1000", "").await, Instant::now());
    let arrivals = Arc::new(Mutex::new([0; 20]));
    let counted = arrivals.clone();
    rig.store.state().delay = Some(Box::new(move |NodeId(node)| {
        let time = began.elapsed().as_millis() as u32;
        counted.lock().unwrap()[(time as usize / 250).min(19)] += 1;
        MS * if node == 2 && (2000..3000).contains(&time) { 3000 - time } else { 0 }
    }));
    sleep(Duration::from_secs(5)).await;
    let rereads = rig.ask(Stop::default()).await.counts.rereads;
    let arrivals = *arrivals.lock().unwrap();
    assert!(rereads > 20 && arrivals[12..].iter().all(|&count| count <= 60), "{rereads}: {arrivals:?}");
}
