//! After a load that fell short, a driver finds out whether its adapter's program waits by itself.

use std::path::Path;
use std::time::Duration;

use driver::Stop;
use history::NodeId;
use plan::{Overrides, Plan};
use results::event_log::{HealthEvent, RunEvent};
use tempfile::TempDir;
use tokio::time::timeout;

use crate::rig::Rig;
use crate::{in_own_runtime, read_finally};

const DELAY: Duration = Duration::from_millis(100);

/// A stopped load of four workers, each of whose requests takes [`DELAY`].
async fn after_a_load(workload: &str, is_the_adapters: bool) -> Rig {
    after_a_load_with_limit("4s", workload, is_the_adapters).await
}

async fn after_a_load_with_limit(heal: &str, workload: &str, is_the_adapters: bool) -> Rig {
    let text = format!(
        "seed = 1
        store = {{ nodes = 3, port = 1, command = ['none'], adapter = {{ kind = 'program', command = ['none'] }}, ready.heal = '{heal}' }}
        tester = {{ drivers = 1 }}
        workload = {{ workers = 4, timeout = '5s', {workload} }}"
    );
    let plan = Plan::parse(&text, Path::new("test.toml"), &Overrides::default()).unwrap();
    let rig = Rig::of_plan(&plan, TempDir::new().unwrap()).await;
    rig.start_recorders().await;
    rig.store.state().delay = Some(Box::new(|_| DELAY));
    rig.store.state().is_delay_the_adapters = is_the_adapters;
    rig.load_until(|progress| progress.counts.ok > 100).await;
    rig.ask(Stop::default()).await;
    rig
}

#[test]
fn only_an_adapter_that_waits_and_has_cost_the_load_is_reported() {
    for (workload, is_the_adapters, is_reported) in [
        ("rate = 100", true, true),
        ("rate = 100, model = 'weak-reads'", true, true),
        ("rate = 100", false, false),
        ("rate = 100, model = 'weak-reads'", false, false),
        ("rate = 10", true, false),
    ] {
        in_own_runtime(async {
            let rig = after_a_load(workload, is_the_adapters).await;
            rig.ask(read_finally(0..4)).await;
            let reported = rig.events().await.into_iter().find_map(|logged| match logged.event {
                RunEvent::Health(HealthEvent::AdapterWaits { delay }) => Some(delay),
                _ => None,
            });
            assert_eq!(reported.is_some(), is_reported, "{workload}, {is_the_adapters}");
            assert!(reported.is_none_or(|delay| (DELAY * 9 / 10..=DELAY * 11 / 10).contains(&delay)));
        });
    }
}

#[test]
fn neither_a_short_limit_nor_few_final_reads_hide_an_adapter_that_waits() {
    for (heal, workload) in [("700ms", "rate = 100"), ("4s", "rate = 100, keys = 1, vary = false")] {
        for is_the_adapters in [true, false] {
            in_own_runtime(async {
                let rig = after_a_load_with_limit(heal, workload, is_the_adapters).await;
                rig.ask(read_finally(0..1)).await;
                let is_report =
                    |event: &RunEvent| matches!(event, RunEvent::Health(HealthEvent::AdapterWaits { .. }));
                let is_reported = rig.events().await.iter().any(|logged| is_report(&logged.event));
                assert_eq!(is_reported, is_the_adapters, "{heal}, {workload}");
            });
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_call_that_hangs_does_not_hold_the_others_until_its_timeout() {
    let rig = after_a_load("rate = 100", false).await;
    let mut is_first = true;
    let hang_once = move |_: NodeId| if std::mem::take(&mut is_first) { DELAY * 100 } else { DELAY };
    rig.store.state().delay = Some(Box::new(hang_once));
    let before = rig.store.state().requests;
    timeout(Duration::from_secs(1), rig.ask(read_finally(0..4))).await.ok();
    let sent = rig.store.state().requests - before;
    assert!(sent > 3, "{sent}");
}
