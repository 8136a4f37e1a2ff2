//! On a paused clock, one seed gives one history. A simulated run's replay rests on that.

use std::path::Path;
use std::time::Duration;

use adapters::{Key, Request, Response};
use checker::{CheckResult, Limits};
use driver::{Drain, Pacing, RetryUnserved, Stop};
use history::{KeyHistory, Model, NodeId};
use plan::{Overrides, Plan};
use tempfile::TempDir;
use tokio::time::sleep;

use crate::rig::{Rig, by_key};
use crate::{in_own_runtime, read_finally};

/// Every operation and event, with its times, of a run in which a node freezes and the load is paused.
async fn history(seed: u64, model: &str) -> Vec<String> {
    let text = format!(
        "seed = {seed}
        store = {{ nodes = 3, port = 1, command = ['none'], adapter.kind = 'refstore', ready.heal = '2s', objectives.latency = '50ms' }}
        tester = {{ drivers = 1, final_reads_timeout = '3s' }}
        workload = {{ model = '{model}', workers = 24, rate = 1000, keys = 5, timeout = '200ms' }}"
    );
    let plan = Plan::parse(&text, Path::new("test.toml"), &Overrides::default()).unwrap();
    let rig = Rig::of_plan(&plan, TempDir::new().unwrap()).await;
    rig.start_recorders().await;
    rig.store.state().is_listening = true;
    rig.store.state().is_built_in = true;
    rig.store.state().refuses_one_in = Some(50);
    rig.load_until(|progress| progress.counts.issued > 500).await;
    rig.store.state().frozen = Some(NodeId(1));
    for is_paused in [true, false] {
        sleep(Duration::from_secs(1)).await;
        rig.ask(Pacing { is_paused }).await;
    }
    rig.store.state().frozen = None;
    sleep(Duration::from_secs(1)).await;
    rig.ask(Stop::default()).await;
    rig.ask(RetryUnserved).await;
    rig.ask(Drain::default()).await;
    rig.ask(read_finally(0..5)).await;
    let ops = rig.record().await.into_iter().map(|timed| format!("{timed:?}"));
    ops.chain(rig.events().await.iter().map(|event| format!("{event:?}"))).collect()
}

#[test]
fn one_seed_gives_one_history_and_another_seed_another() {
    for model in [
        "register",
        "append",
        "fifo-queue",
        "at-least-once-queue",
        "weak-reads",
        "transaction",
        "lock",
        "counter",
    ] {
        let [first, second, other] = [1, 1, 2].map(|seed| in_own_runtime(history(seed, model)));
        assert_eq!(first.iter().zip(&second).find(|(first, second)| first != second), None, "{model}");
        assert!(first.len() == second.len() && first != other, "{model}");
    }
}

/// No time passes within a call here, so this shows that the record still orders the calls of different commits.
#[tokio::test(start_paused = true)]
async fn a_stale_read_is_illegal_on_a_paused_clock() {
    let rig = Rig::start("keys = 1\nrate = 2000\nvary = false\nmix = { read = 1, write = 1 }").await;
    rig.load_until(|progress| progress.counts.ok > 100).await;
    let Ok(Response::Value(old)) = rig.store.apply(Request::Read { key: Key(0) }) else { panic!() };
    sleep(Duration::from_millis(10)).await;
    rig.store.state().forgery = old;
    sleep(Duration::from_millis(10)).await;
    rig.store.state().forgery = None;
    let ops = &by_key(&rig.record().await)[&0];
    let result =
        checker::check(KeyHistory { model: Model::Register, drained: true, ops }, &Limits::default());
    assert!(matches!(result, CheckResult::Illegal { .. }), "{result:?}");
}
