//! A node whose writes hang, while it answers reads and the other nodes take every key's writes.

use std::time::Duration;

use driver::{Begin, Pacing};
use history::{NodeId, Time};
use results::event_log::{ServiceEvent, Subject};
use tokio::time::sleep;

use crate::in_own_runtime;
use crate::rig::Rig;

const N3: NodeId = NodeId(2);

async fn events_of_n3(rig: &Rig) -> Vec<ServiceEvent> {
    let subject = Subject { kind: "write".into(), key: None, part: 0, node: Some(N3), is_final: false };
    let is_of_n3 = |event: &ServiceEvent| matches!(event, ServiceEvent::Unserved { subject: it, .. } | ServiceEvent::Served { subject: it } if *it == subject);
    rig.service_events().await.into_iter().map(|(_, event)| event).filter(is_of_n3).collect()
}

#[test]
fn the_node_holds_up_the_next_fault_and_is_probed_until_it_answers_a_write() {
    for model in ["register", "at-least-once-queue", "weak-reads"] {
        in_own_runtime(async {
            let rig = Rig::with_limit("4s", &format!("model = '{model}'")).await;
            rig.store.state().hangs_at_writes = Some(N3);
            rig.load_until(|progress| progress.counts.unknown > 0).await;
            sleep(Duration::from_secs(2)).await;
            rig.ask(Pacing { is_paused: true }).await;
            sleep(Duration::from_secs(3)).await;
            let served = rig.ask(Begin { since: Time(0) }).await.served;
            let waited = served.as_of.unwrap().since(served.unserved_key.expect(model).1);
            assert!(waited > Duration::from_secs(4), "{model}: {waited:?}");
            let last = events_of_n3(&rig).await.pop();
            assert!(matches!(last, Some(ServiceEvent::Unserved { probes: 6.., .. })), "{model}: {last:?}");

            rig.store.state().hangs_at_writes = None;
            sleep(Duration::from_secs(1)).await;
            assert!(matches!(events_of_n3(&rig).await.pop(), Some(ServiceEvent::Served { .. })), "{model}");
        });
    }
}

#[test]
fn the_node_holds_up_the_next_fault_before_any_write_has_timed_out() {
    for model in ["register", "weak-reads"] {
        in_own_runtime(async {
            let rig = Rig::with_limit("4s", &format!("model = '{model}'\ntimeout = '3s'")).await;
            rig.store.state().hangs_at_writes = Some(N3);
            rig.load_until(|progress| progress.counts.ok > 0).await;
            sleep(Duration::from_secs(2)).await;
            let served = rig.ask(Begin { since: Time(0) }).await.served;
            let waited = served.as_of.unwrap().since(served.unserved_key.expect(model).1);
            assert!(waited > Duration::from_millis(1500), "{model}: {waited:?}");
        });
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_that_goes_on_to_refuse_its_writes_owes_none() {
    let rig = Rig::with_limit("4s", "").await;
    rig.store.state().hangs_at_writes = Some(N3);
    rig.load_until(|progress| progress.counts.unknown > 0).await;
    sleep(Duration::from_secs(1)).await;
    rig.store.state().only_server = Some(NodeId(0));
    sleep(Duration::from_secs(5)).await;
    assert!(matches!(events_of_n3(&rig).await.pop(), Some(ServiceEvent::Served { .. })));
}

#[tokio::test(start_paused = true)]
async fn a_write_that_is_lost_while_its_node_answers_others_begins_no_wait() {
    let rig = Rig::with_limit("400ms", "timeout = '300ms'").await;
    rig.store.state().swallows_one_in = Some(50);
    rig.load_until(|progress| progress.counts.unknown > 100).await;
    assert_eq!(events_of_n3(&rig).await, []);
}
