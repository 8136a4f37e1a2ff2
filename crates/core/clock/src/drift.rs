//! Finds the exchanges that break the drift limit, and the time that the run's timeline may have lost in them.
//!
//! Comparing neighbours is not enough: 100 ms of a drift at 25 times the limit is less than a round trip of 1 ms. So
//! each exchange is compared with the earlier ones that bound the offset most tightly, however old they are.

use history::Time;
use serde::{Deserialize, Serialize};

use crate::Exchange;
use crate::exchange::drift_over;

/// A clock that drifts steadily breaks the limit many times a second, so beyond this many the nearest stalls are joined.
const MAX_STALLS: usize = 32;

/// An interval in which the run's timeline counted less time than another clock did, as when the reference's machine is
/// suspended. The order of events is still right, but a duration that overlaps the interval looks too short.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stall {
    pub from: Time,
    pub until: Time,
    /// The most time that was not counted.
    pub lost_ns: u64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct DriftMonitor {
    /// The exchanges that give the highest lower bound and the lowest upper bound on the present offset.
    tightest: Option<(Exchange, Exchange)>,
    pub contradictions: u64,
    pub stalls: Vec<Stall>,
}

impl DriftMonitor {
    pub fn observe(&mut self, next: Exchange) {
        let (lower, upper) = self.tightest.unwrap_or((next, next));
        let (least, most) = next.offset();
        let floor = lower.offset().0.saturating_sub(drift_over(lower.sent, next.received));
        let ceiling = (upper.offset().1.saturating_add(drift_over(upper.sent, next.received)))
            .saturating_add_unsigned(next.leap_ns.saturating_sub(upper.leap_ns));
        let is_contradicted = most < floor || least > ceiling;
        self.contradictions += u64::from(is_contradicted);
        if most < floor {
            let leap = next.leap_ns.saturating_sub(lower.leap_ns);
            let lost_ns = lower.offset().1.abs_diff(least).saturating_add(leap);
            self.add(Stall { from: lower.stamp, until: next.stamp, lost_ns });
        }
        self.tightest = Some((
            if is_contradicted || least >= floor { next } else { lower },
            if is_contradicted || most <= ceiling { next } else { upper },
        ));
    }

    fn add(&mut self, stall: Stall) {
        self.stalls.push(stall);
        if self.stalls.len() > MAX_STALLS {
            let joined_length = |&at: &usize| self.stalls[at].until.since(self.stalls[at - 1].from);
            let at = (1..self.stalls.len()).min_by_key(joined_length).expect("there are several");
            let Stall { until, lost_ns, .. } = self.stalls.remove(at);
            let earlier = &mut self.stalls[at - 1];
            (earlier.until, earlier.lost_ns) = (until, earlier.lost_ns.saturating_add(lost_ns));
        }
    }
}
