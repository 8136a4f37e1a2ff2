//! What changes in the verdict of a simulated run.
//!
//! The rules are the same, and a violation stands. But a small mistake of the emulator looks like a crash or a hang of the
//! store. So a store failure is only a lead, which rules out a pass, until a control has cleared the emulator.
//! A control clears only what it used: it says nothing of a missing file that none of its programs looked for, and nothing of
//! the simulator's faults. The result says so.

use std::collections::BTreeSet;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{Facts, Lead, Reason, RunResult, Verdict};

/// What is known of a simulated run, beyond what a real one reports.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SimulationFacts {
    /// A hash of every call, trap and written byte of the guests, with their times.
    pub trace: String,
    /// Whether a guest generated code on a processor that can't trap `cpuid`.
    pub may_not_replay: bool,
    /// Why the simulation ended early, as at a call that is not emulated.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub failure: Option<String>,
    /// The CPU time of the simulator, which includes that of the store and its clients.
    pub guests_cpu: Duration,
    /// Whether a replay of the run's failure was identical. `None` if none was made.
    pub is_repeatable: Option<bool>,
    /// The verdict of the same plan and seed with no faults, if that was run.
    pub control: Option<Verdict>,
    /// The paths under `/proc`, `/sys` and `/dev` that guests looked up, and that are not emulated.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub missing_files: BTreeSet<String>,
    /// The same of the control.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub missing_in_control: BTreeSet<String>,
}

impl SimulationFacts {
    /// Names the missing files that no control has done without, if there are any.
    pub fn name_untried_files(&self) -> Option<String> {
        const MAX_NAMED: usize = 8;
        let mut untried = self.missing_files.difference(&self.missing_in_control);
        let named =
            untried.by_ref().take(MAX_NAMED).map(|path| format!("{:.200}", path.escape_debug().to_string()));
        let named = Vec::from_iter(named).join(", ");
        (!named.is_empty()).then(|| named + if untried.next().is_some() { " and others" } else { "" })
    }
}

/// Why the simulator may have caused a store failure of this run, unless a control has cleared it.
fn doubt(facts: &Facts) -> Option<String> {
    if facts.plan.engine.is_real() {
        return None;
    }
    match facts.simulation.as_ref().and_then(|simulation| Some((simulation.control?, simulation))) {
        None => Some("no simulated run without faults has cleared the simulator".to_owned()),
        Some((Verdict::Pass, simulation)) => simulation.name_untried_files().map(|files| {
            format!("only with faults did a program look for {files}, which the simulator does not emulate")
        }),
        Some(_) => Some("the store does not pass a simulated run with no faults either".to_owned()),
    }
}

/// The reason against a pass that a store failure gives.
pub(crate) fn reason_for_store_failure(facts: &Facts, failure: String) -> Reason {
    match doubt(facts) {
        None => Reason::store_failure(failure),
        Some(doubt) => Reason::suspicion(format!(
            "{doubt}, so this is not attributed to the store: {failure}. Run schedule.toml with --engine real"
        )),
    }
}

/// Turns the store failures that await a control into leads, and says what the simulation does not cover.
pub(crate) fn qualify(result: &mut RunResult, facts: &Facts) {
    if facts.plan.engine.is_real() {
        return;
    }
    if doubt(facts).is_some() {
        let leads = result.failures.iter().map(|failure| Lead::of(failure, result));
        let leads = Vec::from_iter(leads.filter(|lead| lead.store_failure.is_some()));
        result.failures.retain(|failure| leads.iter().all(|lead| lead.failure != *failure));
        (result.leads, result.unattributed_failures) = (leads, std::mem::take(&mut result.store_failures));
    }
    result.run_verdict.mark_simulated();
    result.run_verdict.note(
        "The run was simulated, so it says nothing of overload, latency, clock skew or the kernel's own behaviour.",
    );
    if !result.store_failures.is_empty() {
        result.run_verdict.note(
            "The store passed a simulated run with no faults, which does not test the simulator's faults. To rule those \
             out, run schedule.toml with --engine real.",
        );
    }
    match facts.simulation {
        Some(SimulationFacts { is_repeatable: Some(false), .. }) => result
            .run_verdict
            .note("The run is not repeatable: a replay of it was not identical. What it found still stands."),
        Some(SimulationFacts { may_not_replay: true, .. }) => result.run_verdict.note(
            "A program generated code, and this processor can't trap cpuid there, so a replay may differ.",
        ),
        _ => {}
    }
}
