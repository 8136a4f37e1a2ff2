//! Between the load and the final reads, has each key retried whose last write did not succeed.
//!
//! A driver retries its own keys. Those of a driver that was lost are listed by the checkers, from the record. Those of one
//! that is cut off from the store go to a driver that is not.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::Result;
use coordination::RoleKind;
use coordination::timeouts::LONG_CALL_TIMEOUT;
use driver::session::Part;
use futures::future::try_join_all;
use history::NodeId;
use live_check::{FailedWrite, LostDriversWrites};
use results::account::Account;
use results::event_log::{LoggedEvent, RunEvent, ServiceEvent, Subject};
use tokio::time::{Instant, sleep};

use crate::placement::Slot;
use crate::run::Run;

const DRIVER: Slot = Slot { kind: RoleKind::Driver, index: 0 };
const RETRY_PAUSE: Duration = Duration::from_millis(250);

impl Run {
    /// The drivers log each key's wait. Returns the nodes that did not answer the reads which must come first. If there
    /// are any, the retries are still to be made.
    pub(crate) async fn retry_unserved(&self) -> Result<BTreeSet<NodeId>> {
        // A write after the drain would be taken for a lost message.
        if self.state().retried {
            return Ok(BTreeSet::new());
        }
        if !self.has_stopped_waiting().await? {
            let drivers = || Slot::all(RoleKind::Driver, &self.run_spec.plan);
            let replies =
                try_join_all(drivers().map(|it| self.ask_while_busy(it, &driver::RetryUnserved))).await?;
            if replies.iter().all(|&(_, is_served)| is_served) {
                let untried =
                    try_join_all(drivers().map(|it| self.ask_while_busy(it, &driver::UntriedWrites))).await?;
                let lost = self
                    .lost_drivers_writes(untried.iter().map(|(driver, _)| driver.number).collect())
                    .await?;
                let untried = untried.into_iter().flat_map(|(_, parts)| parts);
                let parts = untried.chain(lost.iter().map(|write| (write.key, write.part)));
                let silent = Box::pin(self.retry_for_others(parts.collect())).await?;
                if !silent.is_empty() {
                    return Ok(silent);
                }
            }
        }
        self.update_state(|state| state.retried = true).await?;
        Ok(BTreeSet::new())
    }

    /// Offers the `parts` to each driver in turn until one can reach the store. Returns the nodes that never answered.
    async fn retry_for_others(&self, mut parts: Vec<(u64, Part)>) -> Result<BTreeSet<NodeId>> {
        let plan = &self.run_spec.plan;
        // A retry may overwrite the only evidence that a replica lost an earlier write.
        if !parts.is_empty() && !plan.workload.model.properties().needs_drain {
            let keys = Vec::from_iter(BTreeSet::from_iter(parts.iter().map(|&(key, _)| key)));
            let silent =
                self.while_reporting_restarts(self.read_keys(DRIVER, &keys, BTreeSet::new())).await?;
            if !silent.is_empty() {
                return Ok(silent);
            }
        }
        let (drivers, mut refused_since) = (plan.role_counts().drivers, None);
        for (turn, slot) in Vec::from_iter(Slot::all(RoleKind::Driver, plan)).into_iter().cycle().enumerate()
        {
            if parts.is_empty() {
                break;
            }
            if turn >= drivers as usize {
                if refused_since.get_or_insert_with(Instant::now).elapsed() > plan.tester.final_reads_timeout
                {
                    return Ok(plan.store.node_ids().collect());
                }
                sleep(RETRY_PAUSE).await;
            }
            let (asked, _) = self.ask_while_busy(slot, &driver::RetryWrites { parts: parts.clone() }).await?;
            let (answered, untried) = self.ask_while_busy(slot, &driver::UntriedWrites).await?;
            if asked.number == answered.number {
                parts = untried;
            }
        }
        Ok(BTreeSet::new())
    }

    /// `live` has the number of the driver in each slot.
    async fn lost_drivers_writes(&self, live: BTreeSet<u32>) -> Result<Vec<FailedWrite>> {
        let plan = &self.run_spec.plan;
        if live.iter().all(|&number| number < plan.role_counts().drivers) {
            return Ok(Vec::new());
        }
        // As during the load, an audit queue is not retried.
        let except = plan.audit_keys();
        let log = self.log.read_all().await?;
        let awaited = &verdict::abandoned_writes(&log) | &put_off_by_suspensions(&log);
        let question = LostDriversWrites { live, except, awaited, as_of: self.stamp().await? };
        let shares =
            Slot::all(RoleKind::Checker, plan).map(|slot| self.roles.ask(slot, &question, LONG_CALL_TIMEOUT));
        Ok(FailedWrite::latest(try_join_all(shares).await?.into_iter().flat_map(|(_, share)| share)))
    }
}

/// The writes whose waits a suspension has ended. Their drivers kept them for the end of the load, in memory alone.
fn put_off_by_suspensions(log: &[LoggedEvent]) -> BTreeSet<(u64, Part)> {
    let account = Account::of(log);
    let while_suspended = log.iter().filter(|logged| !account.suspended().touching(logged.during).is_empty());
    let released = while_suspended.filter_map(|logged| match &logged.event {
        RunEvent::Service(ServiceEvent::Released { subject }) if subject.kind == Subject::WRITE => {
            Some(subject)
        }
        _ => None,
    });
    released.filter_map(|subject| Some((subject.key?, subject.part))).collect()
}

#[cfg(test)]
mod tests {
    use history::{Interval, Time};
    use results::event_log::{LoadEvent, SuspensionCause};

    use super::*;

    #[test]
    fn a_write_whose_wait_a_suspension_ended_is_still_awaited() {
        let logged = |from, until, event| LoggedEvent {
            source: "driver-0".into(),
            during: Interval { from: Time(from), until: Time(until) },
            event,
        };
        let released = |at, key| {
            let subject =
                Subject { kind: Subject::WRITE.into(), key: Some(key), part: 0, node: None, is_final: false };
            logged(at, at, RunEvent::Service(ServiceEvent::Released { subject }))
        };
        let idle =
            RunEvent::Load(LoadEvent::Resumed { cause: SuspensionCause::IdleStretch, is_complete: true });
        let log = [released(5, 1), logged(10, 20, idle), released(11, 2)];
        assert_eq!(put_off_by_suspensions(&log), [(2, 0)].into());
    }
}
