//! Logs the tester's pauses as incidents, and extends the load by the time that incidents have taken.
//!
//! Nothing here is committed. A successor reads the incidents from the run's events, and logs again the pauses that it saw
//! as a standby, in case the leader was lost before it could.

use std::time::Duration;

use coordination::Pause;
use history::{Interval, Time};
use results::event_log::{IncidentKind, LoggedEvent, RunEvent};
use results::incidents::{Incident, Incidents};
use tokio::time::{Instant, timeout};

use crate::run::Run;

/// How long after a role answers again its heartbeat may be seen.
const RESUMPTION_TIMEOUT: Duration = Duration::from_secs(2);

impl Run {
    /// The incidents so far, apart from one that has not ended.
    pub(crate) fn incidents(&self) -> Incidents {
        let logged = self.known_incidents.lock().logged_pauses;
        for pause in self.context.active_time().pauses(logged) {
            if !self.log_incident(pause.from, pause.until, describe(&pause)) {
                break;
            }
            self.known_incidents.lock().logged_pauses += 1;
        }
        self.known_incidents.lock().incidents.clone()
    }

    /// Logs an incident that has only just ended, while the record is still open.
    pub(crate) async fn log_last_incident(&self) {
        timeout(RESUMPTION_TIMEOUT, self.context.active_time().resumed()).await.ok();
        self.incidents();
    }

    /// How much of the load has lain in incidents.
    pub(crate) fn uncounted(&self) -> Duration {
        let (incidents, Some(load)) = (self.incidents(), self.load_so_far()) else { return Duration::ZERO };
        incidents.within(Interval { from: load.start, until: load.end.unwrap_or(Time(i64::MAX)) })
    }

    /// Whether the load need not make up for more than `uncounted`: it may not, or no other incident has been or is in
    /// progress.
    pub(crate) async fn has_no_further_incident(&self, uncounted: Duration) -> bool {
        // Without the record the run can't pass, however long its load.
        self.note_incidents(&self.log.read(0).await.unwrap_or_default());
        uncounted > self.run_spec.plan.tester.max_extension
            || self.uncounted() <= uncounted && !self.has_unlogged_incident()
    }

    fn has_unlogged_incident(&self) -> bool {
        let time = self.context.active_time();
        // An incident that has only just been reported may still be going on.
        let is_recent =
            |it: &Incident| self.now().is_none_or(|now| now.since(it.until) < verdict::INCIDENT_REPORT_LAG);
        time.is_paused()
            || self.incidents().iter().any(is_recent)
            || !time.silent_roles().is_empty()
            || !time.pauses(self.known_incidents.lock().logged_pauses).is_empty()
    }

    pub(crate) fn note_incidents(&self, events: &[LoggedEvent]) {
        let known = &mut *self.known_incidents.lock();
        let is_new = |logged: &&LoggedEvent| Incident::of(logged).is_some() && !known.events.contains(logged);
        let new = Vec::from_iter(events.iter().filter(is_new).cloned());
        if !new.is_empty() {
            known.events.extend(new);
            known.incidents = Incidents::of(&known.events);
        }
    }

    /// Returns false, and logs nothing, if no clock has answered recently.
    pub(crate) fn log_incident(&self, from: Instant, until: Instant, event: RunEvent) -> bool {
        let Some(now) = self.now() else { return false };
        let place =
            |instant: Instant| Time(now.0.saturating_sub_unsigned(instant.elapsed().as_nanos() as u64));
        let mut during = Interval { from: place(from), until: place(until) };
        // The load ended because no incident was known, and can't make up for one that is dated back into it.
        if let Some(end) = self.load_so_far().and_then(|load| load.end) {
            if during.until.0 <= end.0 {
                return true;
            }
            during.from.0 = during.from.0.max(end.0);
        }
        self.log.append(during, event.clone());
        self.note_incidents(&[LoggedEvent { source: self.context.name.to_string(), during, event }]);
        true
    }
}

fn describe(pause: &Pause) -> RunEvent {
    let silent = Vec::from_iter(pause.silent.iter().map(|name| name.as_str())).join(", ");
    match pause {
        Pause { was_frozen: true, .. } => RunEvent::incident(IncidentKind::Stall, "the tester was frozen"),
        Pause { was_cut_off: true, .. } => RunEvent::incident(
            IncidentKind::CoordinationOutage,
            "the coordination store, or the agent in front of it, did not answer",
        ),
        _ => RunEvent::incident(IncidentKind::Stall, format!("{silent} stopped answering")),
    }
}
