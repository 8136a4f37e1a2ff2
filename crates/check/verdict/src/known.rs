//! Which failures a plan lists as known, as far as that can be told while a run goes on.
//!
//! An ordinary failure decides a run, so the run may stop waiting, or stop altogether. After a known one it must go on as if
//! nothing had happened, or it would not find a new one.

use history::Anomaly;
use plan::Plan;
use results::{StoreFailure, StoreFailureKind};

use crate::signatures;

pub fn lists_anomaly(plan: &Plan, kind: Anomaly) -> bool {
    let signature = signatures::of_anomaly(plan.workload.model, kind);
    plan.known_failures.iter().any(|known| known.signature == signature)
}

pub fn lists_missed_recovery(plan: &Plan) -> bool {
    let signature = StoreFailureKind::NoRecovery.to_string();
    plan.known_failures.iter().any(|known| known.signature == signature)
}

/// A crash's message is read only once the run has ended.
pub fn may_list(plan: &Plan, failure: &StoreFailure) -> bool {
    let signature = signatures::without_message(failure);
    let mut rests = plan.known_failures.iter().filter_map(|known| known.signature.strip_prefix(&signature));
    rests.any(|rest| rest.is_empty() || rest.starts_with('/'))
}
