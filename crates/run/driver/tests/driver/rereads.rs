//! The reads after a fault share the driver with the load, however few its workers are.

use std::path::Path;
use std::time::Duration;

use driver::Stop;
use history::NodeId;
use plan::{Overrides, Plan};
use results::event_log::{LatencyEvent, ProbeOutcome, RunEvent};
use tempfile::TempDir;
use tokio::time::sleep;

use crate::in_own_runtime;
use crate::rig::Rig;

/// Ten seconds of load after a freeze of the leader, against a store that takes 30 ms for each request.
async fn after_a_fault(load: &str) -> Rig {
    let text = format!(
        "seed = 1
        store = {{ nodes = 3, port = 1, command = ['none'], adapter.kind = 'refstore', objectives.latency = '100ms' }}
        tester = {{ drivers = 1 }}
        workload = {{ vary = false, timeout = '500ms', mix = {{ read = 1, write = 1 }}, {load} }}"
    );
    let plan = Plan::parse(&text, Path::new("test.toml"), &Overrides::default()).unwrap();
    let rig = Rig::of_plan(&plan, TempDir::new().unwrap()).await;
    rig.start_recorders().await;
    rig.store.state().delay = Some(Box::new(|_| Duration::from_millis(30)));
    rig.load_until(|progress| progress.counts.ok > 100).await;
    rig.store.state().frozen = Some(NodeId(0));
    sleep(Duration::from_secs(1)).await;
    rig.store.state().frozen = None;
    sleep(Duration::from_secs(10)).await;
    rig
}

#[test]
fn writes_and_probes_go_on_while_a_recovered_node_is_reread() {
    for load in
        ["workers = 1, rate = 0", "workers = 1, rate = 20", "workers = 2, rate = 0", "workers = 6, rate = 0"]
    {
        in_own_runtime(async {
            let rig = after_a_fault(load).await;
            let rereads = rig.ask(Stop::default()).await.counts.rereads;
            assert!(rereads > 50, "{load}: {rereads} rereads");

            let (events, record) = (rig.events().await, rig.record().await);
            let end = record.iter().map(|timed| timed.op.start).max_by_key(|start| start.0).unwrap();
            for second in 0..9 {
                let sent = record.iter().filter(|timed| end.since(timed.op.start).as_secs() == second);
                let writes = sent.clone().filter(|timed| !timed.op.call.observes()).count();
                assert!(writes * 5 >= sent.count(), "{load}: {writes} writes, {second} s before the end");
            }
            let recent = events.into_iter().filter(|logged| end.since(logged.during.until).as_secs() < 8);
            let probes = Vec::from_iter(recent.flat_map(|logged| match logged.event {
                RunEvent::Latency(LatencyEvent::Probes(probes)) => probes,
                _ => Vec::new(),
            }));
            let is_prompt = |outcome| matches!(outcome, ProbeOutcome::Prompt { .. });
            assert!(
                !probes.is_empty() && probes.iter().all(|it| is_prompt(it.outcome)),
                "{load}: {probes:?}"
            );
        });
    }
}
