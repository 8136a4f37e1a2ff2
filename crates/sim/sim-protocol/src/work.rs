//! Limits the work of a simulation by counting it, so that a storm ends at the same point on any machine.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// A simulator reports after this much work at the latest, so that the supervisor can tell a long run from a hang.
pub const WORK_PER_REPORT: u64 = 50_000;
/// The most calls that a thread makes between two points at which the simulation can stop.
pub const MAX_CALLS_PER_STEP: u32 = 16;

/// A token bucket. A call, a trap and a timer are one unit each, as are 1,024 bytes that a guest writes.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct WorkLimit {
    pub burst: u64,
    pub per_virtual_second: u64,
}

pub struct WorkBudget {
    limit: WorkLimit,
    left: u64,
    /// The whole virtual seconds for which `left` has been refilled.
    refilled_seconds: u64,
}

impl WorkBudget {
    pub fn new(limit: WorkLimit) -> WorkBudget {
        WorkBudget { limit, left: limit.burst, refilled_seconds: 0 }
    }

    /// Returns whether there was enough. `now` must not go back.
    pub fn spend(&mut self, units: u64, now: Duration) -> bool {
        let seconds = now.as_secs() - std::mem::replace(&mut self.refilled_seconds, now.as_secs());
        let refill = seconds.saturating_mul(self.limit.per_virtual_second);
        let available = self.left.saturating_add(refill).min(self.limit.burst);
        self.left = available.saturating_sub(units);
        units <= available
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_quiet_hour_saves_up_no_more_than_one_burst() {
        let mut budget = WorkBudget::new(WorkLimit { burst: 100, per_virtual_second: 10 });
        let mut spend = |units, millis| budget.spend(units, Duration::from_millis(millis));
        assert!(spend(100, 3_600_000) && !spend(1, 3_600_999));
        assert!(spend(20, 3_602_000) && !spend(1, 3_602_000));
    }
}
