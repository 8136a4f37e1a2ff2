//! What a driver sends and logs while the store is overdue, and its load is paused.

use std::time::Duration;

use adapters::Key;
use driver::{Begin, Pacing};
use history::Time;
use results::event_log::{HealthEvent, RunEvent, ServiceEvent, Tally};
use tokio::time::{sleep, timeout};

use crate::in_own_runtime;
use crate::rig::Rig;
use crate::store::State;

/// Pauses a load whose k0 is `broken`, and returns once the log has the driver probing and six probes of that `kind`.
async fn probes_alone(workload: &str, kind: &str, broken: fn(&mut State)) {
    let rig = Rig::with_limit("2s", workload).await;
    broken(&mut rig.store.state());
    let polling = async {
        let mut served = driver::RecentSuccesses::default();
        while served.unserved_key.into_iter().chain(served.unreadable_key).all(|(key, _)| key != 0) {
            served = rig.ask(Begin { since: Time(0) }).await.served;
        }
        rig.ask(Pacing { is_paused: true }).await;
        let is_probed = |event: &RunEvent| {
            matches!(event, RunEvent::Service(ServiceEvent::Unserved { subject, probes: 6.., .. })
                if (subject.key, subject.kind.as_str()) == (Some(0), kind))
        };
        let is_probing =
            |event: &RunEvent| matches!(event, RunEvent::Health(HealthEvent::Probing { slot: 0, .. }));
        loop {
            sleep(Duration::from_millis(200)).await;
            let events = rig.events().await;
            if events.iter().any(|it| is_probed(&it.event)) && events.iter().any(|it| is_probing(&it.event)) {
                break;
            }
        }
    };
    timeout(Duration::from_secs(30), polling)
        .await
        .unwrap_or_else(|_| panic!("k0 is not probed: {workload}"));
}

#[test]
fn a_key_that_refuses_writes_is_probed_by_either_engine() {
    for workload in ["keys = 2", "model = 'fifo-queue'\nkeys = 2", "model = 'weak-reads'"] {
        in_own_runtime(probes_alone(workload, "write", |store| store.read_only_key = Some(Key(0))));
    }
}

/// By then the calls that hang hold every worker, for far longer than the limit.
#[test]
fn a_group_whose_calls_hang_for_longer_than_the_limit_is_probed() {
    let workload = "model = 'weak-reads'\ntimeout = '100s'";
    in_own_runtime(probes_alone(workload, "read", |store| store.unreadable_group = Some(Key(0))));
    in_own_runtime(probes_alone(workload, "write", |store| store.hung_group = Some(Key(0))));
}

/// Steps that chose among the 100 groups at random would make about 7,000 requests for 20 reads of one.
#[tokio::test(start_paused = true)]
async fn a_paused_load_aims_its_steps_at_the_one_group_whose_reads_hang() {
    let workload = "model = 'weak-reads'\nworkers = 400\ntimeout = '100s'";
    let rig = Rig::with_limit("4s", workload).await;
    rig.store.state().unreadable_group = Some(Key(0));
    rig.load_until(|_| !rig.store.state().hung_reads.is_empty()).await;
    rig.ask(Pacing { is_paused: true }).await;
    let before = rig.store.state().hung_reads.len();
    rig.load_until(|_| rig.store.state().hung_reads.len() > before + 20).await;
    let reads = rig.store.state().hung_reads[before..].to_vec();
    assert!(reads[20] - reads[0] < 1000, "{reads:?}");
}

/// Steps that chose among the 100 groups at random would leave a median of 250 requests between two reads of one.
#[tokio::test(start_paused = true)]
async fn the_load_keeps_reading_a_group_whose_read_has_timed_out() {
    let workload = "model = 'weak-reads'\nworkers = 400\nrate = 100\ntimeout = '200ms'";
    let rig = Rig::with_limit("4s", workload).await;
    rig.store.state().unreadable_group = Some(Key(0));
    rig.load_until(|_| rig.store.state().hung_reads.len() > 15).await;
    let mut gaps = Vec::from_iter(rig.store.state().hung_reads.windows(2).map(|pair| pair[1] - pair[0]));
    gaps.sort();
    assert!(gaps[gaps.len() / 2] < 110, "{gaps:?}");
}

#[tokio::test(start_paused = true)]
async fn a_pause_frees_the_workers_that_lost_requests_hold_and_offers_no_load() {
    let workload = "workers = 2\nrate = 1000\ntimeout = '100s'\nleader_share = 1.0";
    let rig = Rig::with_limit("2s", workload).await;
    rig.store.state().frozen = Some(history::NodeId(0));
    rig.load_until(|_| rig.store.state().swallowed > 0).await;
    rig.store.state().frozen = None;
    rig.ask(Pacing { is_paused: true }).await;
    rig.load_until(|progress| progress.counts.unknown > 0).await;
    let paused = rig.ask(driver::Poll).await.counts;
    rig.load_until(|progress| progress.counts.ok > paused.ok + 2).await;
    let later = rig.ask(driver::Poll).await.counts;
    assert_eq!((later.offered, later.missed), (paused.offered, paused.missed));
    rig.ask(Pacing { is_paused: false }).await;
    rig.load_until(|progress| progress.counts.offered > paused.offered).await;
}

#[tokio::test(start_paused = true)]
async fn a_pause_keeps_writing_a_key_that_serves_and_counts_no_retry_among_those_controls() {
    let rig = Rig::with_limit("2s", "keys = 2\ntimeout = '100s'").await;
    rig.store.state().read_only_key = Some(Key(0));
    rig.load_until(|_| rig.store.state().refused_writes > 10).await;
    rig.ask(Pacing { is_paused: true }).await;
    let counting = async {
        loop {
            sleep(Duration::from_millis(200)).await;
            let events = rig.events().await.into_iter().map(|it| it.event);
            let paused = events.skip_while(|it| !matches!(it, RunEvent::Health(HealthEvent::Probing { .. })));
            let writes = paused.fold(Tally::default(), |sum, event| match event {
                RunEvent::Health(HealthEvent::Controls(controls)) => sum + controls.writes,
                _ => sum,
            });
            if writes.answered > 200 {
                return writes;
            }
        }
    };
    assert_eq!(timeout(Duration::from_secs(40), counting).await.unwrap().failed, 0);
}
