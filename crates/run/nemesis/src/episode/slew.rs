//! Allows for the slew of a clock that ran fast.
//!
//! The heal of a fast `clock-rate` runs the clock slow until it has paid back its lead, which stretches each of the store's
//! timers. The store's limits begin later by the most that this can cost them. A longer wait would hide a slow recovery.

use plan::Fault;
use results::journal::Injection;
use sandbox::{GENTLE_SLEW_PERCENT, STEEPEST_SLEW_PERCENT};
use tokio::time::sleep;

use crate::executor::Executor;

impl Executor {
    /// A gentle slew matters only to `objectives.recovery`. That after a very fast clock is gentle too, and lasts for up to nine
    /// times as long as its fault, so it is not awaited.
    pub(crate) async fn await_true_clocks(&self, faults: &[Injection]) {
        let objective = self.plan.store.objectives.recovery;
        let limit = objective.unwrap_or(self.plan.store.ready.heal);
        let harmless = if objective.is_some() { 0 } else { GENTLE_SLEW_PERCENT };
        let awaited = i32::from(harmless) + 1..=i32::from(STEEPEST_SLEW_PERCENT);
        for injection in faults {
            if let Fault::ClockRate { percent, .. } = injection.fault
                && awaited.contains(&percent)
                && let Some((begun, healed)) = injection.begun.zip(injection.healed_at)
            {
                let cost = limit * percent.unsigned_abs() / (100 - percent.unsigned_abs());
                sleep((healed + healed.since(begun).min(cost)).since(self.cluster.now().earliest)).await;
            }
        }
    }
}
