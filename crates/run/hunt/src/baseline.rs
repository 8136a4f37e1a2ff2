//! Which hunts a later one may be compared with.
//!
//! A gate takes its baseline's failures for known, and its rates and its pace for usual. A hunt that was cut short has too few
//! episodes to show that a rate has risen, so it would make a bad commit the measure of itself.

use verdict::Verdict;

use crate::{Ledger, Settings};

impl Ledger {
    /// Why this hunt, which is over, is not recorded as the build of this `name`. `None` if it is.
    pub fn why_no_baseline(&self, name: &str, settings: &Settings) -> Option<String> {
        let (tally, conclusion) = (&self.tally, self.tally.conclude(settings));
        let is_own_baseline = settings.against.as_ref().is_some_and(|against| against.name == name);
        let verdict = conclusion.verdict_of_new_failures;
        // A build whose every run ends at a failure has no more episodes to give.
        let always_fails = tally.own_runs() > 0 && tally.failed_runs >= tally.runs();
        let rules = [
            conclusion.problems.first().cloned(),
            self.is_cancelling.then(|| "the hunt was ended early".to_owned()),
            (!tally.unheard.is_empty())
                .then(|| "a machine was lost with a run that may have failed".to_owned()),
            (!is_baseline_verdict(verdict) || is_own_baseline && verdict != Verdict::Pass)
                .then(|| format!("the hunt's verdict without its known failures is {verdict}")),
            tally.shortfalls(settings).into_iter().next().filter(|_| !always_fails),
        ];
        rules.into_iter().flatten().next()
    }
}

/// Whether a hunt with this verdict of its new failures has tested its build.
pub fn is_baseline_verdict(verdict: Verdict) -> bool {
    !matches!(verdict, Verdict::Invalid | Verdict::Incomplete)
}
