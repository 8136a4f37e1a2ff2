//! Tries the final reads or the drain once more after they have been given up, so that the verdict can judge why.
//!
//! The cause may be a driver that stalled, was cut off or has a broken client, and `final_reads_timeout` may be shorter
//! than the store's limit. So the drivers replace their clients and go on asking for a whole `store.ready.heal`, and
//! the nemesis then logs whether the cluster was healthy. If the reads succeed instead, the run stays invalid.

use std::time::Duration;

use anyhow::Result;
use coordination::RoleKind;
use coordination::timeouts::ROLE_FAILOVER_TIMEOUT;
use futures::future::try_join_all;
use history::Time;
use nemesis::Examined;
use results::event_log::{RunEvent, ServiceEvent};
use tracing::info;

use crate::placement::Slot;
use crate::run::Run;

const POLL_TIMEOUT: Duration = Duration::from_secs(5);
/// A key has one final read in flight, so it takes so many timeouts to show that its reads hang and were not just lost.
const TIMEOUTS: u32 = 7;
/// How often the store's limit is run, if the nemesis has not seen the cluster healthy throughout.
const MAX_LIMITS: usize = 3;

impl Run {
    /// Returns true if the nemesis has restarted nodes, and the reads are to begin again.
    pub(crate) async fn try_reads_again(&self, since: Time) -> Result<bool> {
        let plan = &self.run_spec.plan;
        if !self.has_unanswered_request().await || self.has_stopped_waiting().await? {
            return Ok(false);
        }
        for _ in 0..MAX_LIMITS {
            info!(
                "some requests keep failing, and are tried with new clients for {:?}",
                plan.store.ready.heal
            );
            let mut request = driver::Reconnect { undelivered: Vec::new() };
            if plan.workload.model.properties().redelivers {
                request.undelivered.extend(self.undelivered(self.stamp().await?).await?.into_keys());
            }
            let reconnect = |slot| self.roles.ask(slot, &request, ROLE_FAILOVER_TIMEOUT);
            try_join_all(Slot::all(RoleKind::Driver, plan).map(reconnect)).await?;
            let Some(since) = self.while_probing(self.fail_for_a_limit(since)).await? else { break };
            let timeout = nemesis::finish_timeout(plan) + ROLE_FAILOVER_TIMEOUT;
            match self.roles.ask(Slot::NEMESIS, &nemesis::ExamineCluster { since }, timeout).await?.1 {
                Examined::Restarted => return Ok(true),
                Examined::Watched => break,
                Examined::Unwatched => {}
            }
        }
        Ok(false)
    }

    /// Whether the nemesis has made a restart that the store was owed, since the reads were last given up. The controller that
    /// asked for it may have been lost before it had the answer.
    pub(crate) async fn was_restarted_for_reads(&self) -> Result<bool> {
        let Some(given_up) = self.state().reads_given_up_at else { return Ok(false) };
        Ok(self.log.read_all().await?.iter().any(|logged| {
            matches!(logged.event, RunEvent::Service(ServiceEvent::RestartedAfterDiskFault { .. }))
                && logged.during.from.0 > given_up.0
        }))
    }

    /// Whether the nemesis has stopped waiting for the store, which rules out a pass and accounts for failing requests.
    pub(crate) async fn has_stopped_waiting(&self) -> Result<bool> {
        let log = self.log.read_all().await?;
        let last = |is_wanted: fn(&ServiceEvent) -> bool| {
            let wanted =
                log.iter().filter(|it| matches!(&it.event, RunEvent::Service(event) if is_wanted(event)));
            wanted.map(|it| it.during.until.0).max()
        };
        // A known miss accounts only for its own window.
        let since = last(|event| *event == ServiceEvent::Healed)
            .filter(|_| verdict::known::lists_missed_recovery(&self.run_spec.plan));
        Ok(last(|event| matches!(event, ServiceEvent::StoppedWaiting { .. })) > since
            || nemesis::read_journal_without_episodes(&self.store).await?.given_up.is_some())
    }

    /// Repeats the reads for a little over the store's limit. Returns when that began, if requests are still failing.
    async fn fail_for_a_limit(&self, since: Time) -> Result<Option<Time>> {
        let (plan, from) = (&self.run_spec.plan, self.stamp().await?);
        let limit = plan.store.ready.heal;
        let timeout = match plan.workload.model.group() {
            Some(_) => plan.workload.timeout,
            None => driver::shortest_final_timeout(plan),
        };
        let time = timeout.saturating_mul(TIMEOUTS).clamp(limit + limit / 4, 4 * limit);
        while self.read_everything(since).await.is_err() && self.has_unanswered_request().await {
            if self.stamp().await?.since(from) >= time && !self.is_prolonged(time, from) {
                return Ok(Some(from));
            }
        }
        Ok(None)
    }

    async fn has_unanswered_request(&self) -> bool {
        let drivers = self.roles.poll(RoleKind::Driver, &driver::HasUnanswered, POLL_TIMEOUT).await;
        drivers.into_iter().any(|(_, has_one)| has_one)
    }
}
