//! The whole of etcd is away for a while. `bench/fleet/incident` keeps it away for ten minutes.

use coordination::timeouts::HEARTBEAT_TTL;
use results::event_log::IncidentKind;

use crate::machine::Loss;
use crate::rack::Rack;
use crate::run::{Run, Subject};

#[tokio::test]
async fn as_root_a_correct_store_passes_after_an_outage_of_etcd() {
    outlasts_an_outage(Subject::Correct).await;
}

#[tokio::test]
async fn as_root_a_lost_write_is_found_after_an_outage_of_etcd() {
    outlasts_an_outage(Subject::Forgetful).await;
}

async fn outlasts_an_outage(subject: Subject) {
    let mut run = Run::under_load(Rack::up(1).await, subject, "10s").await;
    run.lose("etcd1", Loss::Kill).await;
    tokio::time::sleep(2 * HEARTBEAT_TTL).await;
    run.rack.machine("etcd1").recover(Loss::Kill);
    let result = run.assert_expected_verdict().await;
    let (incidents, load) = (&result.incidents, &result.load);
    assert!(incidents.iter().any(|it| it.kind == IncidentKind::CoordinationOutage), "{incidents:#?}");
    assert!(load.seconds - load.uncounted_s >= 10.0, "{load:#?}");
}
