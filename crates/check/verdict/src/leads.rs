//! What a run at speed has found. It is judged like any other run, and then all that it would be blamed for becomes a lead.
//!
//! TCP's timers, the clients and all of the store's work keep their true speed. So the store runs on what seems a much slower
//! machine, and neither a failure nor its absence shows what the store does at true speed.

use std::path::Path;

use history::count;
use plan::Plan;
use results::StoreFailure;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::{Failure, Reason, RunResult, RunVerdict, Tally, Verdict, Violation, signatures, store_failures};

/// A failure that was seen only while the nodes' clocks ran at speed, or a simulated store failure that lacks a control.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct Lead {
    /// What it would have been at true speed.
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
    pub(crate) fn of(failure: &Failure, result: &RunResult) -> Lead {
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

/// The result of a run at any speed, given what it would be at true speed. `tally` has the run's keys, and
/// `others` are its reasons apart from those that the keys give.
pub(crate) fn at_speed(mut result: RunResult, tally: &Tally, others: Vec<Reason>) -> RunResult {
    if !result.run.is_at_speed() {
        return result;
    }
    result.leads = result.failures.iter().map(|failure| Lead::of(failure, &result)).collect();
    let at_speed = format!("the nodes' clocks ran {} times as fast (store.speed)", result.run.speed);
    let found =
        Vec::from_iter(result.leads.iter().take(3).map(|lead| lead.failure.signature.as_str())).join(", ");
    let mut reasons = vec![Reason::shortfall(match result.leads.len() as u64 {
        0 => format!("{at_speed}, so the run can't pass. It found no lead"),
        leads => format!(
            "{at_speed}, so the run can't pass or blame the store. It found {} ({found}); run its schedule.toml with --speed 1",
            count(leads, "lead")
        ),
    })];
    let mut tally = tally.clone();
    tally.withdraw_violations(&format!("its history is illegal, but {at_speed}"));
    reasons.extend(others.into_iter().filter(|reason| reason.verdict != Verdict::StoreFailure));

    let at_true_speed = std::mem::replace(&mut result.run_verdict, RunVerdict::reach(tally, reasons));
    at_true_speed.notes().iter().for_each(|note| result.run_verdict.note(note));
    (result.failures, result.unattributed_failures) =
        (Vec::new(), std::mem::take(&mut result.store_failures));
    (result.timing.first_violation_s, result.writes.lost) = (None, 0);
    result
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
    store_failures::attach_files(&mut result.store_failures, folder);
    let failures = signatures::group(result, &plan.known_failures);
    let leads = Vec::from_iter(failures.iter().map(|failure| Lead::of(failure, result)));
    result.leads.retain(|lead| lead.store_failure.is_none());
    result.leads.extend(leads.into_iter().filter(|lead| lead.store_failure.is_some()));
    result.store_failures.clear();
}
