//! The drain of the queues, and the search for the messages that it did not find.
//!
//! A driver can't know that a message is missing, since another driver may have enqueued it. So the checkers say which
//! queues lack one, and a message is called lost only once those have been searched for as long as the plan allows.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use coordination::RoleKind;
use coordination::timeouts::LONG_CALL_TIMEOUT;
use driver::{Drained, Search, Searched};
use futures::future::try_join_all;
use history::{Time, count};
use rpc::Request;
use tokio::time::{Instant, sleep};
use tracing::info;

use crate::placement::{RoleInstance, Slot};
use crate::roles::UNLIMITED;
use crate::run::Run;

pub(crate) const DRIVER: Slot = Slot { kind: RoleKind::Driver, index: 0 };
/// How long a driver waits for its timed-out requests to arrive. It exceeds the kernel's longest retransmission
/// timeout, 120 s.
const HANG_UP_TIMEOUT: Duration = Duration::from_secs(150);
const PROGRESS_CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// What a search looks for.
pub(crate) struct Scope {
    /// The queues of an [early drain](crate::early_drain). The last drain is of all.
    pub only: Option<Vec<u64>>,
    /// Until when a clock jump may hide a message.
    pub hidden_until: Option<Time>,
}

impl Run {
    pub(crate) async fn drain(&self) -> Result<()> {
        let plan = &self.run_spec.plan;
        let redelivers = plan.workload.model.properties().redelivers;
        // A second drain that gave up would leave its probes undelivered, and they would count as lost.
        if self.state().drained {
            return Ok(());
        }
        let question = live_check::UsedQueues { as_of: self.stamp().await? };
        let shares =
            Slot::all(RoleKind::Checker, plan).map(|slot| self.roles.ask(slot, &question, LONG_CALL_TIMEOUT));
        let mut drain = driver::Drain::default();
        drain.keys.extend(try_join_all(shares).await?.into_iter().flat_map(|(_, share)| share));
        if redelivers {
            self.hang_up(false).await?;
        }
        // A failed node is left out only if it has to be, since it may have recovered with the only copy of a message.
        while let Drained::No { why } = self.ask_while_busy(DRIVER, &drain).await?.1 {
            ensure!(drain.down.is_empty(), "the drain failed: {why}");
            drain.down = verdict::unrecovered_nodes(plan, self.missed_recoveries().await?);
            ensure!(!drain.down.is_empty(), "the drain failed: {why}");
        }
        // Without a node no message can be called lost, however long the search.
        if redelivers && drain.down.is_empty() {
            let hidden_until = verdict::clock_faults_outlasted_at(&self.facts_without_events().await?);
            // The drain ended with one `redelivery` in which nothing came.
            self.search(&Scope { only: None, hidden_until }, driver::redelivery_time(&plan.workload)).await?;
        }
        self.update_state(|state| (state.drained, state.drained_without) = (true, drain.down)).await?;
        info!("the queues are drained");
        Ok(())
    }

    /// Closes every driver's consumers. A dequeue that arrived during the drain could hide a message, which would then be
    /// reported as lost.
    pub(crate) async fn hang_up(&self, is_early: bool) -> Result<()> {
        let request = driver::HangUp { within: HANG_UP_TIMEOUT, is_early };
        // A driver may first have to finish a drain that an earlier controller asked for.
        let drivers = Slot::all(RoleKind::Driver, &self.run_spec.plan);
        for (driver, left) in try_join_all(drivers.map(|slot| self.ask_while_busy(slot, &request))).await? {
            let connections = count(left, "connection");
            ensure!(left == 0, "the drain failed: {} is still sending on {connections}", driver.name());
        }
        // A dead consumer could take the drain's own messages. A failure matters only if the search then lacks one.
        if self.driver_replacements().await > 0 {
            drop(self.reset_client_connections().await);
        }
        Ok(())
    }

    /// Follows a drain, which has `searched_for` so long in vain. Returns once no message is missing, or none has come for
    /// the plan's limit, and for its `redelivery` after anything that could hide one.
    /// The result is how many each queue still lacks.
    ///
    /// Each step counts for no more than about the time that it should take, so a stall of the tester shortens little.
    pub(crate) async fn search(&self, scope: &Scope, searched_for: Duration) -> Result<BTreeMap<u64, u64>> {
        let plan = &self.run_spec.plan;
        let redelivery = driver::redelivery_time(&plan.workload);
        let limit = plan.tester.final_reads_timeout + redelivery;
        let mut in_vain =
            if scope.hidden_until.is_none() { searched_for.min(limit / 2) } else { Duration::ZERO };
        let (mut fewest, mut undisturbed, mut last_driver) = (None, Duration::ZERO, None);
        let (mut replacements, mut reset) = (0, Ok(()));
        loop {
            let (round_began, as_of) = (Instant::now(), self.stamp().await?);
            let queues = self.sought(scope, as_of).await?;
            let missing = queues.values().sum();
            let clocks_ahead = scope.hidden_until.map(|at| at.since(as_of)).unwrap_or_default();
            if missing < *fewest.get_or_insert(missing) || !clocks_ahead.is_zero() {
                (fewest, in_vain) = (Some(missing), Duration::ZERO);
            }
            if missing == 0 {
                return Ok(queues);
            }
            if std::mem::replace(&mut replacements, self.driver_replacements().await) != replacements {
                (reset, undisturbed) = (self.reset_client_connections().await, Duration::ZERO);
            }
            if in_vain >= limit && undisturbed >= redelivery {
                reset.context("the drain failed: a lost driver's connection may hold a missing message, and could not be reset")?;
                return Ok(queues);
            }
            ensure!(
                in_vain < 2 * limit,
                "the drain failed: dequeues kept having an unknown outcome, so a missing message may only be hidden"
            );
            let left = (clocks_ahead + limit.saturating_sub(in_vain)).as_secs();
            let waiting = format!("{} (gives up in {left}s)", count(missing, "missing message"));
            let search =
                Search { keys: queues.into_keys().collect(), waiting, is_early: scope.only.is_some() };
            let (driver, searched) = self.ask_while_busy(DRIVER, &search).await?;
            let had_unknown_dequeue = match searched {
                Searched::Yes { had_unknown_dequeue } => had_unknown_dequeue,
                Searched::No { why } => bail!("the drain failed: {why}"),
            };
            // A driver that was lost may have had a dequeue in flight.
            let is_disturbed =
                had_unknown_dequeue || last_driver.replace(driver.name()) != Some(driver.name());
            in_vain += round_began.elapsed().clamp(Search::TIME, 2 * Search::TIME);
            undisturbed = if is_disturbed { Duration::ZERO } else { undisturbed + Search::TIME };
        }
    }

    /// As [`undelivered`](Self::undelivered), within the `scope`.
    pub(crate) async fn sought(&self, scope: &Scope, as_of: Time) -> Result<BTreeMap<u64, u64>> {
        let mut queues = self.undelivered(as_of).await?;
        queues.retain(|key, _| scope.only.as_ref().is_none_or(|only| only.contains(key)));
        Ok(queues)
    }

    /// For each queue that has yet to deliver an acknowledged message, how many.
    pub(crate) async fn undelivered(&self, as_of: Time) -> Result<BTreeMap<u64, u64>> {
        let question = live_check::Undelivered { as_of };
        let shares = Slot::all(RoleKind::Checker, &self.run_spec.plan)
            .map(|slot| self.roles.ask(slot, &question, LONG_CALL_TIMEOUT));
        Ok(try_join_all(shares).await?.into_iter().flat_map(|(_, share)| share).collect())
    }

    /// A night's queues can take hours to drain, and its topics to read, so the limit is on the time in which no driver
    /// issues anything.
    pub(crate) async fn ask_while_busy<R: Request>(
        &self,
        slot: Slot,
        request: &R,
    ) -> Result<(RoleInstance, R::Reply)> {
        let issued = || self.reports().drivers.values().map(|driver| driver.counts.issued).sum();
        tokio::select! {
            biased;
            answer = self.roles.ask(slot, request, UNLIMITED) => answer,
            () = unchanged_for(LONG_CALL_TIMEOUT, issued) => {
                bail!("no driver answered {}, or issued an operation, for {LONG_CALL_TIMEOUT:?}", R::NAME)
            }
        }
    }
}

/// Adds up the intervals instead of reading a clock, so that a pause of this process does not count.
async fn unchanged_for(limit: Duration, counter: impl Fn() -> u64) {
    let (mut last, mut unchanged) = (counter(), Duration::ZERO);
    while unchanged < limit {
        sleep(PROGRESS_CHECK_INTERVAL).await;
        let has_changed = std::mem::replace(&mut last, counter()) != last;
        unchanged = if has_changed { Duration::ZERO } else { unchanged + PROGRESS_CHECK_INTERVAL };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn the_limit_counts_only_the_time_without_progress() {
        let (began, hour) = (Instant::now(), Duration::from_secs(3600));
        unchanged_for(hour, || began.elapsed().min(3 * hour).as_secs() / 60).await;
        assert_eq!(began.elapsed(), 4 * hour);
    }
}
