//! Losses after which no run can pass. The run must report that, and end.

use coordination::RoleKind;
use verdict::{RunResult, Verdict};

use crate::machine::Loss;
use crate::rack::Rack;
use crate::run::{Run, Subject};

#[tokio::test]
async fn as_root_wiping_every_recorder_at_once_is_incomplete() {
    lose_every(RoleKind::Recorder, "20s", Verdict::Incomplete).await;
}

#[tokio::test]
async fn as_root_wiping_both_controllers_at_once_is_no_pass_and_every_key_is_decided() {
    let keys = lose_every(RoleKind::Controller, "10m", Verdict::Invalid).await.run_verdict.keys();
    assert!(keys.total > 0 && keys.passed == keys.total, "{keys:?}");
}

async fn lose_every(kind: RoleKind, duration: &str, verdict: Verdict) -> RunResult {
    let mut run = Run::under_load(Rack::up(1).await, Subject::Correct, duration).await;
    let roles = run.roles(kind).await;
    for loss in [Loss::Freeze, Loss::Wipe] {
        for role in &roles {
            run.lose(&role.machine, loss).await;
        }
    }
    let result = run.result().await;
    assert_eq!(result.run_verdict.verdict(), verdict, "{:#?}", result.run_verdict.reasons());
    assert_eq!(result.run_verdict.violations(), []);
    run.assert_checks_again_as(verdict);
    result
}
