//! The probes that have ended and are yet to be logged, merged into few entries.

use std::time::Duration;

use history::{Interval, Time};
use results::event_log::ProbeOutcome::{Prompt, Slow, Unanswered};
use results::event_log::{EventLog, LatencyEvent, ProbeOutcome, Probes, RunEvent};
use tokio::time::Instant;

use crate::availability::activity::placing;
use crate::engine::lanes::LaneId;

/// The verdict takes an entry's probes to be evenly spread, which is least true where a fault begins or ends.
const MAX_PROMPT_SPAN: Duration = Duration::from_millis(250);
/// How many of the latest entries a probe is compared with. Each lane that is slow has its own.
const MAX_CANDIDATES: usize = 64;

pub(super) struct Entries {
    limit: Duration,
    entries: Vec<Entry>,
}

struct Entry {
    /// `None` for the outcomes in which the lane does not matter.
    lane: Option<LaneId>,
    first: Instant,
    last: Instant,
    count: u32,
    outcome: ProbeOutcome<Instant>,
}

impl Entries {
    pub fn new(limit: Duration) -> Entries {
        Entries { limit, entries: Vec::new() }
    }

    pub fn add(&mut self, lane: LaneId, due: Instant, count: u32, outcome: ProbeOutcome<Instant>) {
        let lane = Some(lane).filter(|_| !matches!(outcome, Prompt { .. }));
        if count > 0 {
            self.merge(Entry { lane, first: due, last: due, count, outcome });
        }
    }

    pub fn add_unsent(&mut self, due: Instant) {
        self.merge(Entry { lane: None, first: due, last: due, count: 1, outcome: ProbeOutcome::Unsent });
    }

    fn merge(&mut self, new: Entry) {
        let mut candidates = self.entries.iter_mut().rev().take(MAX_CANDIDATES);
        let Some(entry) = candidates.find(|entry| entry.can_take(&new, self.limit)) else {
            return self.entries.push(new);
        };
        (entry.first, entry.last) = (entry.first.min(new.first), entry.last.max(new.last));
        entry.count += new.count;
        if let (Prompt { sent }, Prompt { sent: more }) = (&mut entry.outcome, new.outcome) {
            *sent += more;
        }
    }

    pub fn log(&mut self, log: &dyn EventLog, now: impl Fn() -> Time) {
        let Some(first) = self.entries.iter().map(|entry| entry.first).min() else { return };
        let until = now();
        let place = placing(until);
        let placed = |Entry { first, last, count, outcome, .. }| Probes {
            due: Interval { from: place(first), until: place(last) },
            count,
            outcome: outcome.map_time(place),
        };
        let probes = self.entries.drain(..).map(placed).collect();
        log.append(Interval { from: place(first), until }, RunEvent::Latency(LatencyEvent::Probes(probes)));
    }
}

impl Entry {
    /// The probes of an entry that is not prompt are at most a `limit` apart, so that the verdict can tell which met a lag.
    fn can_take(&self, new: &Entry, limit: Duration) -> bool {
        let is_near = new.first <= self.last + limit && self.first <= new.last + limit;
        // The verdict does not blame the wait for a node's first answer after a recovery.
        let is_alike = |own: Option<Instant>, other: Option<Instant>| {
            own.zip(other).map_or(own == other, |(own, other)| own.max(other) - own.min(other) <= limit)
        };
        match (self.outcome, new.outcome) {
            (Prompt { .. }, Prompt { .. }) => {
                self.last.max(new.last) - self.first.min(new.first) <= MAX_PROMPT_SPAN
            }
            _ if self.lane != new.lane || !is_near => false,
            (Slow { last_served: own, is_borderline }, Slow { last_served, is_borderline: other }) => {
                is_borderline == other && is_alike(own, last_served)
            }
            (Unanswered { last_served: own }, Unanswered { last_served }) => is_alike(own, last_served),
            (own, other) => own == other,
        }
    }
}
