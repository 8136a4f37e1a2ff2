//! Suspends and resumes the load, and records both.
//!
//! A suspension is in the record before any driver hears of it, and is recorded as over only after the drivers have resumed.
//! So [the account](results::account) never takes suspended time for load, whichever controller is lost, and a successor
//! ends whatever it finds open.

use std::time::Duration;

use anyhow::Result;
use coordination::RoleKind;
use coordination::timeouts::ROLE_FAILOVER_TIMEOUT;
use history::{Interval, Time};
use results::event_log::{LoadEvent, RunEvent, SuspensionCause};
use tokio::time::{sleep, timeout};
use tracing::info;

use crate::placement::Slot;
use crate::run::Run;

const POLL_TIMEOUT: Duration = Duration::from_secs(1);
const RETRY_PAUSE: Duration = Duration::from_millis(100);

impl Run {
    /// Records the time that `work` takes as a suspension, and then resumes the load. `work` tells the drivers to suspend it.
    pub(crate) async fn as_suspension<T>(
        &self,
        cause: SuspensionCause,
        work: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let _only_one = self.suspending.lock().await;
        self.log_suspension(cause, self.stamp().await?);
        let done = async {
            self.flush_events().await?;
            work.await
        }
        .await;
        while !self.resume_load(done.is_ok()).await? {
            sleep(RETRY_PAUSE).await;
        }
        done
    }

    /// Has the load suspended if a script leaves the store idle `until` some time, and otherwise running. Call it in every
    /// round, so that a new driver is told too.
    pub(crate) async fn follow_idle_script(&self, until: Option<Time>, now: Time) -> Result<()> {
        let Ok(_only_one) = self.suspending.try_lock() else { return Ok(()) };
        let account = self.account();
        let is_idle = account.open_suspension().map(|open| open.cause == SuspensionCause::IdleScript);
        match (until, is_idle) {
            (None, _) | (_, Some(false)) if !account.suspensions().is_empty() => {
                self.resume_load(is_idle == Some(true)).await?;
            }
            (None, _) => {}
            (Some(until), is_idle) => {
                if is_idle.is_none() {
                    info!("the load is idle for {:.1?}", until.since(now));
                    self.log_suspension(SuspensionCause::IdleScript, now);
                    // This round has other work, and without the recorders no driver sends anything.
                    timeout(POLL_TIMEOUT, self.log.flush()).await.ok();
                }
                self.roles
                    .poll(RoleKind::Driver, &driver::Suspend { is_suspended: true }, POLL_TIMEOUT)
                    .await;
            }
        }
        Ok(())
    }

    fn log_suspension(&self, cause: SuspensionCause, from: Time) {
        self.log_to_account(Interval { from, until: from }, RunEvent::Load(LoadEvent::Suspended { cause }));
    }

    /// Tells the drivers once, and returns whether the open suspension, if any, is now recorded as over. A driver that
    /// does not answer is awaited only for as long as its replacement could take.
    async fn resume_load(&self, is_complete: bool) -> Result<bool> {
        let request = driver::Suspend { is_suspended: false };
        let told = self.roles.poll(RoleKind::Driver, &request, POLL_TIMEOUT).await;
        let Some(open) = self.account().open_suspension() else { return Ok(true) };
        let is_awaited = |slot: Slot| {
            told.iter().all(|(driver, _)| driver.slot != slot)
                && !self.roles.abandoned.borrow().contains(&slot)
        };
        let stopwatch = || self.context.active_time().stopwatch();
        let waited = self.reports().resuming_since.get_or_insert_with(stopwatch).elapsed();
        if Slot::all(RoleKind::Driver, &self.run_spec.plan).any(is_awaited) && waited < ROLE_FAILOVER_TIMEOUT
        {
            return Ok(false);
        }
        self.reports().resuming_since = None;
        let during = Interval { from: open.from, until: self.stamp().await? };
        self.log_to_account(during, RunEvent::Load(LoadEvent::Resumed { cause: open.cause, is_complete }));
        Ok(true)
    }
}
