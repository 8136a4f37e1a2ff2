//! Which triggers keep the store frozen at an event while the nemesis puts a fault in force.
//!
//! A hold is a pause that nothing outside init can see. It ends before any request that needs a running store, and by itself
//! if the nemesis is lost. So no probe fails because of one, and no successor has to undo one.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use fault_protocol::Action;

/// An injection takes some milliseconds. After this long a hold would be a fault of its own.
const LONGEST_HOLD: Duration = Duration::from_millis(500);

#[derive(Default)]
pub struct Hold {
    triggers: BTreeSet<u64>,
    limit: Option<Instant>,
}

impl Hold {
    pub fn add(&mut self, trigger: u64, now: Instant) {
        self.triggers.insert(trigger);
        self.limit.get_or_insert(now + LONGEST_HOLD);
    }

    pub fn is_in_force(&self) -> bool {
        self.limit.is_some()
    }

    pub fn limit(&self) -> Option<Instant> {
        self.limit
    }

    /// Returns whether it was in force.
    pub fn clear(&mut self) -> bool {
        std::mem::take(self).is_in_force()
    }

    /// Notes that `action` is about to be carried out, and returns whether a held store must be resumed first.
    pub fn must_end_before(&mut self, action: &Action) -> bool {
        match action {
            // The store must not run between the event and these.
            Action::Kill | Action::PowerLoss { .. } | Action::Pause => {
                self.clear();
                false
            }
            Action::Arm { .. }
            | Action::InjectDiskFault(_)
            | Action::HealDiskFault(_)
            | Action::ResetConnections(_)
            | Action::StallThreads { .. }
            | Action::StopResets => false,
            Action::Disarm { id } => self.triggers.remove(id) && self.triggers.is_empty(),
            _ => true,
        }
    }
}
