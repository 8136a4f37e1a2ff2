//! Whether the plan's required scripts ran as they were written.
//!
//! A script tests a combination of faults, so it counts only if one run of it had every event and every step.

use plan::{Plan, Store};

use crate::journal::summary::report;
use crate::journal::{Episode, Injection, Journal};

impl Journal {
    /// For each required script that never ran as written, what its closest run lacked.
    pub(super) fn scripts_not_met(&self, plan: &Plan) -> Vec<String> {
        let required = plan.faults.scripts.iter().enumerate().filter(|(_, script)| !script.optional);
        let closest = required.filter_map(|(turn, script)| {
            // Two scripts may share a name.
            let is_run =
                |episode: &&Episode| episode.turn == turn || script.repeat && episode.script == *script;
            self.standing().filter(is_run).map(|run| run.lacks(&plan.store)).min_by_key(Vec::len)
        });
        closest.flatten().collect()
    }
}

impl Episode {
    fn lacks(&self, store: &Store) -> Vec<String> {
        let script = format!("the script \"{}\"", self.name);
        let events = (self.waits.iter().filter(|wait| !wait.occurred))
            .map(|wait| format!("{script} waited for `{}`, and {}", wait.event, wait.what));
        let steps = self.faults.iter().filter_map(|step| {
            if step.is_unused() {
                Some(format!("the store never reached {step} in {script} ({})", report(self, step).evidence))
            } else if let Some(why) = step.shortfall(store) {
                Some(format!("the {} in {script} fell short: {why}", step.fault.kind()))
            } else {
                self.describe_deviation(step)
            }
        });
        events.chain(steps).collect()
    }

    pub(super) fn describe_deviation(&self, step: &Injection) -> Option<String> {
        let why = step.deviation.as_ref()?;
        Some(format!("{step} was not what the script \"{}\" asks for: {why}", self.name))
    }
}
