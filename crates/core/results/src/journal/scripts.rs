//! Whether the plan's scripts ran as they were written.
//!
//! A script tests a combination of faults, so it counts only if one run of it had every event and every step.

use plan::{Plan, Script, Store};

use crate::journal::summary::report;
use crate::journal::{Episode, Injection, Journal};

impl Journal {
    /// For each required script that never ran as written, what its closest run lacked.
    pub(super) fn scripts_not_met(&self, plan: &Plan) -> Vec<String> {
        let closest = (self.required_scripts(plan))
            .filter_map(|(_, runs)| runs.iter().map(|run| run.lacks(&plan.store)).min_by_key(Vec::len));
        closest.flatten().collect()
    }

    /// What the closest run lacked, of the first of the plan's scripts that never ran as written, optional or not.
    pub fn missed_by_any_script(&self, plan: &Plan) -> Option<String> {
        self.scripts(plan).find_map(|(script, runs)| {
            match runs.iter().map(|run| run.lacks(&plan.store)).min_by_key(Vec::len) {
                Some(lacks) => lacks.into_iter().next(),
                None => Some(format!("the script \"{}\" was never run", script.name)),
            }
        })
    }

    /// Each required script that ran as written, with those runs.
    pub fn scripts_met<'a>(&'a self, plan: &'a Plan) -> impl Iterator<Item = (&'a Script, Vec<&'a Episode>)> {
        self.required_scripts(plan).filter_map(|(script, mut runs)| {
            runs.retain(|run| run.lacks(&plan.store).is_empty());
            (!runs.is_empty()).then_some((script, runs))
        })
    }

    fn required_scripts<'a>(
        &'a self,
        plan: &'a Plan,
    ) -> impl Iterator<Item = (&'a Script, Vec<&'a Episode>)> {
        self.scripts(plan).filter(|(script, _)| !script.optional)
    }

    fn scripts<'a>(&'a self, plan: &'a Plan) -> impl Iterator<Item = (&'a Script, Vec<&'a Episode>)> {
        plan.faults.scripts.iter().enumerate().map(|(turn, script)| {
            // Two scripts may share a name.
            let is_run =
                |episode: &&Episode| episode.turn == turn || script.repeat && episode.script == *script;
            (script, self.standing().filter(is_run).collect())
        })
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
