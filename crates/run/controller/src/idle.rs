//! Leaves the store idle now and then, so that its timers expire and it meets the next fault in that state.
//!
//! An idle stretch is a [suspension](crate::settled_reads) with nothing to read. It begins only once every fault is healed and
//! the store has served, so no limit runs meanwhile. The verdict takes it for time in which the tester sent nothing, which
//! earns nothing, and the load is longer by as much.

use std::time::Duration;

use anyhow::Result;
use coordination::RoleKind;
use history::Time;
use plan::Workload;
use tokio::time::sleep;
use tracing::info;

use crate::placement::Slot;
use crate::run::Run;

const POLL_TIMEOUT: Duration = Duration::from_secs(1);

impl Run {
    /// The length of all the stretches that have begun.
    pub(crate) fn idle_time(&self) -> Duration {
        let state = self.state();
        state.idle_for + state.scripts_idle_for
    }

    /// Suspends the load while a script has it idle, which is `until` then. Call it in every round, so that a new driver is told too.
    pub(crate) async fn follow_idle_script(&self, until: Option<Time>, now: Time) -> Result<()> {
        let counted = self.state().scripts_idle_until;
        if let Some(until) = until.filter(|until| counted.is_none_or(|counted| counted.0 < until.0)) {
            let length = until.since(counted.filter(|counted| counted.0 > now.0).unwrap_or(now));
            info!("the load is idle for {length:.1?}");
            self.update_state(|state| {
                state.scripts_idle_for += length;
                state.scripts_idle_until = Some(until);
            })
            .await?;
        }
        let is_suspended = until.is_some();
        // A controller that has taken over does not know whether its predecessor resumed the load.
        let was_suspended = self.reports().is_idle.replace(is_suspended).unwrap_or(counted.is_some());
        if is_suspended || was_suspended {
            let told =
                self.roles.poll(RoleKind::Driver, &driver::Suspend { is_suspended }, POLL_TIMEOUT).await;
            if !is_suspended && told.len() < Slot::all(RoleKind::Driver, &self.run_spec.plan).count() {
                self.reports().is_idle = None;
            }
        }
        Ok(())
    }

    /// The length of the stretch that is due now, if one is.
    pub(crate) fn due_idle_stretch(&self) -> Option<Duration> {
        let state = self.state();
        let loaded = self
            .now()?
            .since(state.load?.start)
            .saturating_sub(state.idle_for + state.scripts_idle_for + state.suspended_for);
        due_stretch(&self.run_spec.plan.workload, state.idle_for, loaded)
    }

    pub(crate) async fn stay_idle(&self, length: Duration) -> Result<()> {
        self.hold_while(|| async { Ok(true) }).await?;
        // Committed first, so that the load makes up for the stretch even if this controller is lost during it.
        self.update_state(|state| state.idle_for += length).await?;
        info!("the load is idle for {length:.1?}");
        self.while_settled(async {
            sleep(length).await;
            Ok(())
        })
        .await
    }
}

/// The length of the next stretch, if it is due after the time that was `loaded` and the time that was `idle` so far. What an
/// idle store has got wrong shows only to later requests, so half an interval of load must be left.
fn due_stretch(workload: &Workload, idle: Duration, loaded: Duration) -> Option<Duration> {
    let (length, interval) = (workload.shaping().idle?, workload.shaping().idle_after);
    let due = interval.mul_f64(idle.div_duration_f64(length).round() + 1.0);
    (due <= loaded && loaded + interval / 2 <= workload.duration).then_some(length)
}

#[cfg(test)]
mod tests {
    use plan::Shaping;

    use super::*;

    #[test]
    fn a_stretch_follows_each_interval_of_load_and_none_ends_the_load() {
        let seconds = Duration::from_secs;
        let shape = Shaping { idle: Some(seconds(100)), idle_after: seconds(20), ..Shaping::default() };
        let workload = Workload { duration: seconds(65), shape: Some(shape), ..Workload::default() };
        let (mut idle, mut begun) = (Duration::ZERO, Vec::new());
        for loaded in 0..200 {
            if let Some(length) = due_stretch(&workload, idle, seconds(loaded)) {
                idle += length;
                begun.push(loaded);
            }
        }
        assert_eq!(begun, [20, 40]);
    }
}
