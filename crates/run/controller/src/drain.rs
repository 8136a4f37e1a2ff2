//! The drain of the queues, and the search for the messages that it did not find.
//!
//! A driver can't know that a message is missing, since another driver may have enqueued it. So the checkers say which
//! queues lack one, and a message is called lost only once those have been searched for as long as the plan allows.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use coordination::RoleKind;
use coordination::timeouts::LONG_CALL_TIMEOUT;
use driver::{Drained, Search, Searched};
use futures::future::try_join_all;
use history::{Time, count};
use rpc::Request;
use tokio::time::sleep;
use tracing::info;

use crate::placement::{RoleInstance, Slot};
use crate::roles::UNLIMITED;
use crate::run::Run;

const DRIVER: Slot = Slot { kind: RoleKind::Driver, index: 0 };
/// How long a driver waits for its timed-out requests to arrive. It exceeds the kernel's longest retransmission
/// timeout, 120 s.
const HANG_UP_TIMEOUT: Duration = Duration::from_secs(150);
const PROGRESS_CHECK_INTERVAL: Duration = Duration::from_secs(1);

impl Run {
    pub(crate) async fn drain(&self) -> Result<()> {
        // A second drain that gave up would leave its own messages undelivered, and they would count as lost.
        if self.state().drained {
            return Ok(());
        }
        let plan = &self.run_spec.plan;
        let redelivers = plan.workload.model.properties().redelivers;
        if redelivers {
            try_join_all(Slot::all(RoleKind::Driver, plan).map(|driver| self.hang_up(driver))).await?;
        }
        // A failed node is left out only if it has to be, since it may have recovered with the only copy of a message.
        let mut drain = driver::Drain::default();
        while let Drained::No { why } = self.ask_while_busy(DRIVER, &drain).await?.1 {
            ensure!(drain.down.is_empty(), "the drain failed: {why}");
            drain.down = verdict::unrecovered_nodes(plan, self.missed_recoveries().await?);
            ensure!(!drain.down.is_empty(), "the drain failed: {why}");
        }
        // Without a node no message can be called lost, however long the search.
        if redelivers && drain.down.is_empty() {
            self.search().await?;
        }
        self.update_state(|state| (state.drained, state.drained_without) = (true, drain.down)).await?;
        info!("the queues are drained");
        Ok(())
    }

    /// Closes the driver's consumers. A dequeue that arrived during the drain could hide a message, which would then be
    /// reported as lost.
    async fn hang_up(&self, driver: Slot) -> Result<()> {
        // The driver may first have to finish a drain that an earlier controller asked for.
        let (instance, left) =
            self.ask_while_busy(driver, &driver::HangUp { within: HANG_UP_TIMEOUT }).await?;
        ensure!(
            left == 0,
            "the drain failed: {} is still sending on {}",
            instance.name(),
            count(left, "connection")
        );
        Ok(())
    }

    /// Returns once no message is missing, or none of them has come for the plan's limit, and for its `redelivery` after
    /// anything that could hide one. Time is counted in finished searches, so a stall of the tester shortens nothing.
    async fn search(&self) -> Result<()> {
        let plan = &self.run_spec.plan;
        let redelivery = driver::redelivery_time(&plan.workload);
        let limit = plan.tester.final_reads_timeout + redelivery;
        let outlasted_at = verdict::clock_faults_outlasted_at(&self.facts().await?);
        let (mut fewest, mut in_vain, mut undisturbed) = (u64::MAX, Duration::ZERO, Duration::ZERO);
        let mut last_driver = None;
        loop {
            let as_of = self.stamp().await?;
            let queues = self.undelivered(as_of).await?;
            let missing = queues.values().sum();
            let clocks_ahead = outlasted_at.map(|at| at.since(as_of)).unwrap_or_default();
            if missing < fewest || !clocks_ahead.is_zero() {
                (fewest, in_vain) = (missing, Duration::ZERO);
            }
            if missing == 0 || in_vain >= limit && undisturbed >= redelivery {
                return Ok(());
            }
            ensure!(
                in_vain < 2 * limit,
                "the drain failed: dequeues kept having an unknown outcome, so a missing message may only be hidden"
            );
            let left = (clocks_ahead + limit.saturating_sub(in_vain)).as_secs();
            let waiting = format!("{} (gives up in {left}s)", count(missing, "missing message"));
            let search = Search { keys: queues.into_keys().collect(), waiting };
            let (driver, searched) = self.ask_while_busy(DRIVER, &search).await?;
            let had_unknown_dequeue = match searched {
                Searched::Yes { had_unknown_dequeue } => had_unknown_dequeue,
                Searched::No { why } => bail!("the drain failed: {why}"),
            };
            // A driver that was lost may have had a dequeue in flight.
            let is_disturbed =
                had_unknown_dequeue || last_driver.replace(driver.name()) != Some(driver.name());
            in_vain += Search::TIME;
            undisturbed = if is_disturbed { Duration::ZERO } else { undisturbed + Search::TIME };
        }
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
    use tokio::time::Instant;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn the_limit_counts_only_the_time_without_progress() {
        let (began, hour) = (Instant::now(), Duration::from_secs(3600));
        unchanged_for(hour, || began.elapsed().min(3 * hour).as_secs() / 60).await;
        assert_eq!(began.elapsed(), 4 * hour);
    }
}
