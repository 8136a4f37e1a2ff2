//! Allows for the slew of a clock that ran fast.
//!
//! The heal of a fast `clock-rate` runs the clock slow until it has paid back its lead, which stretches each of the store's
//! timers. The store's limits begin later by the most that this can cost them. A longer wait would hide a slow recovery.

use plan::Fault;
use results::journal::Injection;
use sandbox::{GENTLE_SLEW_PERCENT, STEEPEST_SLEW_PERCENT};
use tokio::time::sleep;

use crate::executor::Executor;

const _: () = assert!(matches!(plan::SLEW_PERCENTS, (STEEPEST_SLEW_PERCENT, GENTLE_SLEW_PERCENT)));

impl Executor {
    /// A gentle slew is not awaited. The verdict allows for it.
    pub(crate) async fn await_true_clocks(&self, faults: &[Injection]) {
        let limit = self.plan.store.objectives.recovery.unwrap_or(self.plan.store.ready.heal);
        let awaited = i32::from(GENTLE_SLEW_PERCENT) + 1..=i32::from(STEEPEST_SLEW_PERCENT);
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
