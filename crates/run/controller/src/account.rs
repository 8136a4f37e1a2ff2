//! Keeps [the account](results::account) of the load's time up to date, and logs the tester's pauses in it as incidents.
//!
//! Nothing here is committed. A successor reads the account from the run's events, and logs again the pauses that it saw
//! as a standby, in case the leader was lost before it could.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use coordination::Pause;
use coordination::timeouts::ROLE_FAILOVER_TIMEOUT;
use history::{Interval, Time};
use results::account::Account;
use results::event_log::{IncidentKind, LoggedEvent, RunEvent};
use results::incidents::Incident;
use tokio::time::{Instant, timeout};

use crate::run::Run;

/// How long after a role answers again its heartbeat may be seen.
const RESUMPTION_TIMEOUT: Duration = Duration::from_secs(2);

impl Run {
    /// The account so far, apart from an incident that has not ended.
    pub(crate) fn account(&self) -> Arc<Account> {
        let logged = self.known_account.lock().logged_pauses;
        for pause in self.context.active_time().pauses(logged) {
            if !self.log_incident(pause.from, pause.until, describe(&pause)) {
                break;
            }
            self.known_account.lock().logged_pauses += 1;
        }
        self.known_account.lock().account.clone()
    }

    /// Logs an incident that has only just ended, while the record is still open.
    pub(crate) async fn log_last_incident(&self) {
        timeout(RESUMPTION_TIMEOUT, self.context.active_time().resumed()).await.ok();
        self.account();
    }

    /// Adds every event that some process has flushed by now.
    pub(crate) async fn read_account(&self) -> Result<()> {
        let first = self.known_account.lock().read;
        let (events, read) = self.log.read_where(first, Account::depends_on).await?;
        self.note_events(&events, read);
        Ok(())
    }

    pub(crate) fn has_unlogged_incident(&self) -> bool {
        let time = self.context.active_time();
        // An incident that has only just been reported may still be going on.
        let is_recent =
            |it: &Incident| self.now().is_none_or(|now| now.since(it.until) < verdict::INCIDENT_REPORT_LAG);
        time.is_paused()
            || self.account().incidents().iter().any(is_recent)
            || !time.silent_roles().is_empty()
            || !time.pauses(self.known_account.lock().logged_pauses).is_empty()
    }

    /// With these `events`, the account has had the first so many that were `read`.
    pub(crate) fn note_events(&self, events: &[LoggedEvent], read: usize) {
        let known = &mut *self.known_account.lock();
        if events.iter().any(Account::depends_on) {
            Arc::make_mut(&mut known.account).add(events);
        }
        known.read = known.read.max(read);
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
        self.log_to_account(during, event);
        true
    }

    pub(crate) fn log_to_account(&self, during: Interval, event: RunEvent) {
        self.log.append(during, event.clone());
        self.note_events(&[LoggedEvent { source: self.context.name.to_string(), during, event }], 0);
    }

    pub(crate) async fn flush_events(&self) -> Result<()> {
        let flushed = self.context.active_time().timeout(ROLE_FAILOVER_TIMEOUT, self.log.flush()).await;
        Ok(flushed.context("the recorders do not take the controller's events")??)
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
