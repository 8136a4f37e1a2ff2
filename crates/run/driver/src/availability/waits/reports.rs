//! The passing of time: long waits are reported, those that nobody asks for are released, and a stall of the driver is
//! left out of both.

use std::time::Duration;

use history::{Class, NodeId};
use results::event_log::Failures;
use tokio::time::Instant;

use super::{Kind, Stretch, Subject, Wait, Waits};

/// A shorter gap between two ticks is only a busy host.
pub const MIN_STALL: Duration = Duration::from_secs(1);
/// How many waits are reported before they have lasted for half of the limit. An outage makes every key wait.
const MAX_REPORTED_EARLY: usize = 4;

/// A stretch of a long wait. A stall of the driver ends one stretch, and the next begins after it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Report {
    pub subject: Subject,
    pub since: Instant,
    pub until: Instant,
    pub attempts: u32,
    /// Those of the attempts that were sent while the load was out of the way, by an adapter that is known to work.
    pub probes: u32,
    pub probes_by_node: Vec<(NodeId, u32)>,
    pub failures_by_class: Vec<(Class, Failures)>,
    /// For how long from `since` the subject was not retried, and had been refused too seldom to lag.
    pub sporadic_for: Duration,
    pub state: State,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum State {
    Unserved,
    Served,
    /// The driver has stopped asking.
    Released,
}

impl Wait {
    pub(super) fn report(&mut self, state: State, until: Instant) -> Report {
        let Stretch { since, attempts, .. } = self.stretch;
        self.reported = Some(until);
        let until = until.max(since);
        let sporadic_for =
            self.persistent_since.map_or(until, |at| at.min(until)).saturating_duration_since(since);
        Report {
            subject: self.subject,
            since,
            until,
            attempts,
            probes: self.stretch.probes(),
            probes_by_node: self.stretch.probes_by_node(),
            failures_by_class: self.stretch.failures_by_class(),
            sporadic_for,
            state,
        }
    }
}

impl Waits {
    /// Call it many times a second, with the time of the driver's `last_send`.
    pub fn tick(&mut self, last_send: Option<Instant>, now: Instant) {
        self.note_freeze(now);
        let passed = now - std::mem::replace(&mut self.last_tick, now);
        if last_send.is_none_or(|sent| now - sent > self.longest_lull) {
            self.note_stall(passed);
        }
        self.tick_controls(now);
        // The controller may take a while between two rounds of final reads.
        let limit = self.limit;
        let idle = |wait: &Wait| if let Kind::Final(_) = wait.subject.kind { limit } else { limit / 4 };
        self.release(now, |wait| now - wait.wanted_until(now) > idle(wait));
        for (index, wait) in self.waits.iter_mut().enumerate() {
            let until = wait.wanted_until(now);
            let is_wanted = index < MAX_REPORTED_EARLY || until - wait.since >= limit / 2;
            if is_wanted
                && until - wait.reported.unwrap_or(wait.since).max(wait.stretch.since)
                    >= limit / results::event_log::Subject::REPORTS_A_LIMIT
            {
                self.reports.push(wait.report(State::Unserved, until));
            }
        }
    }

    /// When the driver's latest stall ended, and every wait's stretch began again.
    pub fn last_stall(&self) -> Option<Instant> {
        self.last_stall
    }

    /// Brings the report of each long wait up to `now`.
    pub fn report_all(&mut self, now: Instant) {
        self.note_freeze(now);
        self.report_until(now);
    }

    /// Each wait is reported at every eighth of the store's limit, and when it ends. A shorter one never is.
    pub fn take_reports(&mut self) -> Vec<Report> {
        for report in &mut self.reports {
            if matches!(report.subject.kind, Kind::Final(kind) if !self.served_kinds.contains(&kind)) {
                (report.probes, report.probes_by_node) = (0, Vec::new());
            }
        }
        std::mem::take(&mut self.reports)
    }

    /// After a freeze, an answer may be handled before the next tick.
    pub(super) fn note_freeze(&mut self, now: Instant) {
        let gap = now - self.last_tick;
        if gap >= MIN_STALL {
            self.last_tick = now;
            self.note_stall(gap);
        }
    }

    /// The `stall` has ended at the last tick.
    fn note_stall(&mut self, stall: Duration) {
        self.report_until(self.last_tick - stall);
        (self.stalled, self.last_stall) = (self.stalled + stall, Some(self.last_tick));
        for wait in &mut self.waits {
            wait.stretch = Stretch::since(self.last_tick);
            if !wait.is_retried() {
                wait.last_asked = self.last_tick.min(wait.last_asked + stall);
            }
        }
    }

    fn report_until(&mut self, time: Instant) {
        for wait in &mut self.waits {
            let until = wait.wanted_until(time).min(time);
            if wait.reported.is_some_and(|reported| until > reported.max(wait.stretch.since)) {
                self.reports.push(wait.report(State::Unserved, until));
            }
        }
    }
}
