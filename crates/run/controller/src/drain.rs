//! The drain of the queues, and the search for the messages that it did not find.
//!
//! Every queue that was ever used is drained, a page at a time, by all the drivers. A driver can't know that a message is missing, since another driver may have enqueued it. So the checkers say which
//! queues lack one, and a message is called lost only once those have been searched for as long as the plan allows.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use coordination::RoleKind;
use coordination::timeouts::LONG_CALL_TIMEOUT;
use driver::{Drained, Search, Searched};
use futures::future::try_join_all;
use history::{NodeId, Time, count};
use plan::Adapter;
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
/// The most at-least-once queues that one driver is asked to drain at once. Each takes about 40 requests.
const PROBED_QUEUES_AT_ONCE: usize = 8192;
/// The most queues that one message lists. A night may have used 2 million FIFO queues, and each page of them takes at
/// least as long as its longest, so theirs are as large as this allows.
const QUEUES_A_MESSAGE: usize = 400_000;
/// A queue's refusals are held against the store only if the same driver has had such a request served by another queue.
const MIN_QUEUES_A_DRIVER: usize = 16;
const PROGRESS_CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// What a search looks for.
pub(crate) struct Scope {
    /// The queues of an [early drain](crate::early_drain). The last drain is of all.
    pub only: Option<Vec<u64>>,
    /// Until when a clock jump may hide a message.
    pub hidden_until: Option<Time>,
}

/// The time by which the steps of a search have overrun, while the store went on answering.
#[derive(Default)]
struct Overruns {
    /// That of every step but the last. Only a later step has asked every queue after that time.
    counted: Duration,
    last: Duration,
}

impl Overruns {
    /// Adds up the intervals in which the count of `answers` grew, so that no stall counts.
    async fn measure<T>(&mut self, step: impl Future<Output = T>, answers: impl Fn() -> u64) -> T {
        self.counted += std::mem::take(&mut self.last);
        let count = async {
            sleep(2 * Search::TIME).await;
            loop {
                let before = answers();
                sleep(PROGRESS_CHECK_INTERVAL).await;
                self.last += PROGRESS_CHECK_INTERVAL * u32::from(answers() > before);
            }
        };
        tokio::select! {
            biased;
            done = step => done,
            never = count => never,
        }
    }
}

impl Run {
    pub(crate) async fn drain(&self) -> Result<()> {
        let plan = &self.run_spec.plan;
        let redelivers = plan.workload.model.properties().redelivers;
        // A second drain that gave up would leave its probes undelivered, and they would count as lost.
        if self.state().drained {
            return Ok(());
        }
        let (as_of, drivers) = (self.stamp().await?, self.draining_drivers());
        let page_size = drivers.len() * if redelivers { PROBED_QUEUES_AT_ONCE } else { QUEUES_A_MESSAGE };
        let list = |from, limit| self.queues_from(from, limit, as_of);
        let (mut page, mut down) = (page_after(&[], page_size, list).await?, Vec::new());
        if redelivers {
            self.hang_up(false).await?;
        }
        while !page.is_empty() {
            let needed = (page.len() / MIN_QUEUES_A_DRIVER).clamp(1, drivers.len());
            self.drain_page(&page, &drivers[..needed], &mut down).await?;
            page = page_after(&page, page_size, list).await?;
        }
        // One driver searches, and another's consumer could hold what it looks for.
        if redelivers && drivers.len() > 1 && !self.undelivered(self.stamp().await?).await?.is_empty() {
            self.hang_up(false).await?;
        }
        // Without a node no message can be called lost, however long the search.
        if redelivers && down.is_empty() {
            let hidden_until = verdict::clock_faults_outlasted_at(&self.facts_without_events().await?);
            // The drain ended with one `redelivery` in which nothing came.
            self.search(&Scope { only: None, hidden_until }, driver::redelivery_time(&plan.workload)).await?;
        }
        self.update_state(|state| (state.drained, state.drained_without) = (true, down)).await?;
        info!("the queues are drained");
        Ok(())
    }

    /// An adapter's program may keep a consumer on every queue, and so take the probes of another driver's drain.
    fn draining_drivers(&self) -> Vec<Slot> {
        let plan = &self.run_spec.plan;
        match plan.store.adapter {
            Adapter::Program { .. } if plan.workload.model.properties().redelivers => vec![DRIVER],
            _ => Slot::all(RoleKind::Driver, plan).collect(),
        }
    }

    /// The first queues, from the one numbered `from`, that are the plan's own or had been used `as_of` then.
    async fn queues_from(&self, from: u64, limit: usize, as_of: Time) -> Result<Vec<u64>> {
        let plan = &self.run_spec.plan;
        let question = live_check::UsedQueues { as_of, from, limit };
        let shares =
            Slot::all(RoleKind::Checker, plan).map(|slot| self.roles.ask(slot, &question, LONG_CALL_TIMEOUT));
        let mut keys = BTreeSet::from_iter((from..plan.workload.keys).take(limit));
        keys.extend(try_join_all(shares).await?.into_iter().flat_map(|(_, share)| share));
        Ok(keys.into_iter().take(limit).collect())
    }

    /// A failed node is left `down` only if it has to be, since it may have recovered with the only copy of a message.
    async fn drain_page(&self, keys: &[u64], drivers: &[Slot], down: &mut Vec<NodeId>) -> Result<()> {
        // The lowest numbers have the longest backlogs, so the drivers take queues in turn.
        let part = |first: usize| Vec::from_iter(keys.iter().copied().skip(first).step_by(drivers.len()));
        let mut parts = Vec::from_iter(drivers.iter().zip((0..).map(part)));
        loop {
            let drains = parts.iter().map(async |(driver, keys)| {
                let drain = driver::Drain { down: down.clone(), keys: keys.clone(), is_early: false };
                anyhow::Ok(self.ask_while_busy(**driver, &drain).await?.1)
            });
            let outcomes = try_join_all(drains).await?;
            let Some(Drained::No { why }) = outcomes.iter().find(|&it| *it != Drained::Yes) else {
                return Ok(());
            };
            ensure!(down.is_empty(), "the drain failed: {why}");
            *down = verdict::unrecovered_nodes(&self.run_spec.plan, self.missed_recoveries().await?);
            ensure!(!down.is_empty(), "the drain failed: {why}");
            let mut outcomes = outcomes.iter();
            parts.retain(|_| outcomes.next() != Some(&Drained::Yes));
        }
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
    /// A step over thousands of queues takes far longer, and that counts as its [`Overruns`].
    pub(crate) async fn search(&self, scope: &Scope, searched_for: Duration) -> Result<BTreeMap<u64, u64>> {
        let plan = &self.run_spec.plan;
        let redelivery = driver::redelivery_time(&plan.workload);
        let limit = plan.tester.final_reads_timeout + redelivery;
        let mut in_vain =
            if scope.hidden_until.is_none() { searched_for.min(limit / 2) } else { Duration::ZERO };
        let (mut fewest, mut undisturbed, mut last_driver) = (None, Duration::ZERO, None);
        let (mut replacements, mut reset, mut overruns) = (0, Ok(()), Overruns::default());
        loop {
            let (round_began, as_of) = (Instant::now(), self.stamp().await?);
            let queues = self.sought(scope, as_of).await?;
            let missing = queues.values().sum();
            let clocks_ahead = scope.hidden_until.map(|at| at.since(as_of)).unwrap_or_default();
            if missing < *fewest.get_or_insert(missing) || !clocks_ahead.is_zero() {
                (fewest, in_vain, overruns) = (Some(missing), Duration::ZERO, Overruns::default());
            }
            if missing == 0 {
                return Ok(queues);
            }
            if std::mem::replace(&mut replacements, self.driver_replacements().await) != replacements {
                (reset, undisturbed) = (self.reset_client_connections().await, Duration::ZERO);
            }
            if in_vain + overruns.counted >= limit && undisturbed >= redelivery {
                reset.context("the drain failed: a lost driver's connection may hold a missing message, and could not be reset")?;
                return Ok(queues);
            }
            ensure!(
                in_vain < 2 * limit,
                "the drain failed: dequeues kept having an unknown outcome, so a missing message may only be hidden"
            );
            let left = (clocks_ahead + limit.saturating_sub(in_vain + overruns.counted)).as_secs();
            let waiting = format!("{} (gives up in {left}s)", count(missing, "missing message"));
            let search =
                Search { keys: queues.into_keys().collect(), waiting, is_early: scope.only.is_some() };
            let answered = || self.reports().drivers.values().map(|driver| driver.counts.ok).sum();
            let (driver, searched) = overruns.measure(self.ask_while_busy(DRIVER, &search), answered).await?;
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

    /// A night's topics can take hours to read, so the limit is on the time in which no driver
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

/// The next `size` queues after the `previous` page. `list` gives up to so many queues, from a number on.
async fn page_after<F>(previous: &[u64], size: usize, list: impl Fn(u64, usize) -> F) -> Result<Vec<u64>>
where
    F: Future<Output = Result<Vec<u64>>>,
{
    let mut page = Vec::new();
    loop {
        let from = page.last().or(previous.last()).map_or(0, |last| last + 1);
        let limit = QUEUES_A_MESSAGE.min(size - page.len());
        let listed = list(from, limit).await?;
        page.extend(&listed);
        if listed.len() < limit || page.len() == size {
            return Ok(page);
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

    #[tokio::test]
    async fn the_pages_have_every_queue_once_and_no_message_lists_too_many() {
        let queues = Vec::from_iter((0..1_000_000).map(|number| 3 * number));
        let list = |from: u64, limit: usize| {
            assert!(limit <= QUEUES_A_MESSAGE);
            let rest = &queues[queues.partition_point(|&queue| queue < from)..];
            std::future::ready(Ok(rest[..limit.min(rest.len())].to_vec()))
        };
        for size in [PROBED_QUEUES_AT_ONCE, QUEUES_A_MESSAGE, 500_000, 6 * QUEUES_A_MESSAGE] {
            let mut page = Vec::new();
            for expected in queues.chunks(size).chain([&[][..]]) {
                page = page_after(&page, size, list).await.unwrap();
                assert!(page == expected, "pages of {size}");
            }
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_long_step_of_a_search_counts_once_another_has_followed_and_only_while_the_store_answered() {
        let (mut overruns, began, second) = (Overruns::default(), Instant::now(), Duration::from_secs(1));
        let answers = || began.elapsed().min(21 * second).as_secs();
        overruns.measure(sleep(80 * second), answers).await;
        assert_eq!(overruns.counted, Duration::ZERO);
        for _ in 0..2 {
            overruns.measure(sleep(Search::TIME), || began.elapsed().as_millis() as u64).await;
            assert_eq!(overruns.counted, 20 * second);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn the_limit_counts_only_the_time_without_progress() {
        let (began, hour) = (Instant::now(), Duration::from_secs(3600));
        unchanged_for(hour, || began.elapsed().min(3 * hour).as_secs() / 60).await;
        assert_eq!(began.elapsed(), 4 * hour);
    }
}
