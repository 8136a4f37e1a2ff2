//! Decides whether a run has seen enough to end early. Under `--fail-fast`, a failure that the plan lists as known is not enough.

use anyhow::Result;
use history::Time;
use live_check::Confirmed;
use verdict::known;

use crate::OnFailure;
use crate::run::{Run, State};

impl Run {
    pub(crate) fn is_ended_by_violation(&self, state: &State) -> bool {
        match self.run_spec.on_failure {
            OnFailure::Continue => false,
            _ if self.ignores_known_failures() => state.has_new_violation,
            _ => state.first_violation.is_some(),
        }
    }

    /// When the store failed in a way that is to end the run, by this report of the `nemesis`.
    pub(crate) fn failed_at(&self, nemesis: &nemesis::Progress) -> Option<Time> {
        let (plan, counts_all) = (&self.run_spec.plan, !self.ignores_known_failures());
        let failure = nemesis.failures.first.iter().filter(|it| counts_all || !known::may_list(plan, it));
        let miss = nemesis.stopped_waiting.filter(|_| counts_all || !known::lists_missed_recovery(plan));
        failure.map(|it| it.during.until).chain(miss).min_by_key(|at| at.0)
    }

    /// Call it when the checkers count more violated keys than before.
    pub(crate) async fn look_for_new_violation(&self) -> Result<()> {
        if self.ignores_known_failures() && !self.state().has_new_violation {
            let confirmed = Confirmed::merge(self.store.list(&Confirmed::ALL).await?);
            if confirmed.iter().any(|it| !known::lists_anomaly(&self.run_spec.plan, it.kind)) {
                self.update_state(|state| state.has_new_violation = true).await?;
            }
        }
        Ok(())
    }

    pub(crate) fn ignores_known_failures(&self) -> bool {
        self.run_spec.on_failure == OnFailure::Stop && !self.run_spec.plan.known_failures.is_empty()
    }
}
