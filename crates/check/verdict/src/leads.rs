//! A failure that rules out a pass and is not blamed on the store, since the engine may have caused it.

use std::path::Path;

use plan::Plan;
use results::StoreFailure;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::{Failure, RunResult, Violation, signatures, store_failures};

/// A simulated store failure that lacks a control, or any failure of a stored run with faster clocks.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct Lead {
    /// What it would otherwise have been.
    #[serde(flatten)]
    pub failure: Failure,
    /// Seconds into the load until the run's first witness was confirmed, or until this store failure.
    pub first_seen_s: Option<f64>,
    /// The shortest witness, if the history was illegal.
    pub violation: Option<Violation>,
    /// Otherwise, the first crash, missed limit or failed check.
    pub store_failure: Option<StoreFailure>,
}

impl Lead {
    pub fn of(failure: &Failure, result: &RunResult) -> Lead {
        let violations = result.run_verdict.all_violations();
        let violations = violations.filter(|it| result.signature_of_anomaly(it.kind) == failure.signature);
        let store_failure =
            result.store_failures.iter().find(|it| result.signature_of(it) == failure.signature);
        let first_seen_s = match store_failure {
            Some(it) => result.load.start.map(|start| it.during.until.since(start).as_secs_f64()),
            None => result.timing.first_violation_s,
        };
        Lead {
            failure: failure.clone(),
            first_seen_s,
            violation: violations.min_by_key(|it| it.witness.len()).cloned(),
            store_failure: store_failure.cloned(),
        }
    }
}

impl RunResult {
    /// The store failures whose nodes' files [`RunDir::attach_failure_files`](crate::RunDir::attach_failure_files) reads.
    pub fn failures_to_attach(&self) -> &[StoreFailure] {
        if self.store_failures.is_empty() { &self.unattributed_failures } else { &self.store_failures }
    }
}

/// Groups the leads' store failures again, with the logs in the run's `folder`, so that each has its replay's signature.
pub(crate) fn attach_files(result: &mut RunResult, plan: &Plan, folder: &Path) {
    if result.unattributed_failures.is_empty() {
        return;
    }
    result.store_failures = std::mem::take(&mut result.unattributed_failures);
    store_failures::attach_files(&mut result.store_failures, plan, folder);
    let failures = signatures::group(result, &plan.known_failures);
    let leads = Vec::from_iter(failures.iter().map(|failure| Lead::of(failure, result)));
    result.leads.retain(|lead| lead.store_failure.is_none());
    result.leads.extend(leads.into_iter().filter(|lead| lead.store_failure.is_some()));
    result.store_failures.clear();
}
