//! When a node next resets its connections, and the evidence that it has.

use std::time::Instant;

use fault_protocol::{Evidence, Resets};
use history::count;

#[derive(Default)]
pub struct ResetSchedule {
    /// The fault in force, and when it next resets connections.
    repeating: Option<(Resets, Instant)>,
    /// How many of the store's own connections were reset since the fault was last injected.
    aborted: u64,
}

impl ResetSchedule {
    /// Call it at each injection, before the first round of resets.
    pub fn begin(&mut self) {
        self.aborted = 0;
    }

    /// Counts a round of `resets` that has ended `now`, and schedules the next.
    pub fn note_round(&mut self, resets: Resets, aborted: u64, now: Instant) {
        self.repeating = now.checked_add(resets.every).map(|due| (resets, due));
        self.aborted = self.aborted.saturating_add(aborted);
    }

    pub fn next_reset(&self) -> Option<Instant> {
        self.repeating.map(|(_, due)| due)
    }

    /// The round that is due. No other follows unless this one is noted.
    pub fn take_due(&mut self, now: Instant) -> Option<Resets> {
        self.repeating.take_if(|(_, due)| *due <= now).map(|(resets, _)| resets)
    }

    pub fn stop(&mut self) -> Evidence {
        self.repeating = None;
        Evidence::confirmed("no more connections are reset")
    }

    /// Whether the store has lost any connection.
    pub fn probe(&self) -> Evidence {
        Evidence::new(self.aborted > 0, format!("the store lost {}", count(self.aborted, "connection")))
    }
}
