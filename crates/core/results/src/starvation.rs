//! The time in which something outside the run took CPU time from one of its machines.
//!
//! Such time can earn a pass, and can't cost one: what succeeded in it counts, and what failed in it is made up.

use history::Interval;

use crate::event_log::{HealthEvent, LoggedEvent, RunEvent};
use crate::spans::Spans;

/// When a run's machines were starved.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Starvation {
    anywhere: Spans,
}

impl Starvation {
    /// The result does not depend on the order of the events, or on how often one is repeated.
    pub fn of(log: &[LoggedEvent]) -> Starvation {
        let is_starved =
            |it: &&LoggedEvent| matches!(it.event, RunEvent::Health(HealthEvent::Starved { .. }));
        Starvation { anywhere: log.iter().filter(is_starved).map(|logged| logged.during).collect() }
    }

    /// When at least one machine was starved.
    pub fn anywhere(&self) -> &Spans {
        &self.anywhere
    }

    /// Whether some machine was starved at some time in `interval`.
    pub fn touches(&self, interval: Interval) -> bool {
        !self.anywhere.touching(interval).is_empty()
    }
}
