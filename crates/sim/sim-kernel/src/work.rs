//! Limits the work of a simulation by counting it, so that a storm ends at the same point on any machine.

use sim_protocol::{Failure, WorkLimit};

use crate::Kernel;
use crate::clock::{Nanos, SECOND};

pub const BYTES_PER_UNIT: u64 = 1024;

pub struct Budget {
    limit: WorkLimit,
    left: u64,
    /// The whole virtual seconds for which `left` has been refilled.
    refilled_seconds: u64,
    pub since_report: u64,
}

impl Budget {
    pub fn new(limit: WorkLimit) -> Budget {
        Budget { limit, left: limit.burst, refilled_seconds: 0, since_report: 0 }
    }

    /// Returns whether there was enough.
    fn spend(&mut self, units: u64, now: Nanos) -> bool {
        let seconds = now / SECOND - std::mem::replace(&mut self.refilled_seconds, now / SECOND);
        let refill = seconds.saturating_mul(self.limit.per_virtual_second);
        let available = self.left.saturating_add(refill).min(self.limit.burst);
        self.left = available.saturating_sub(units);
        self.since_report += units;
        units <= available
    }
}

impl Kernel {
    pub(crate) fn charge(&mut self, units: u64) {
        if !self.work.spend(units, self.now) {
            let busiest = self.nodes.iter().max_by_key(|node| node.state.calls);
            self.end_with(Failure::Storm {
                busiest: busiest.map(|node| node.spec.name.clone()).unwrap_or_default(),
            });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_quiet_hour_saves_up_no_more_than_one_burst() {
        let mut budget = Budget::new(WorkLimit { burst: 100, per_virtual_second: 10 });
        assert!(budget.spend(100, 3600 * SECOND));
        assert!(!budget.spend(1, 3600 * SECOND + 1));
        assert!(budget.spend(20, 3602 * SECOND));
        assert!(!budget.spend(1, 3602 * SECOND));
    }
}
