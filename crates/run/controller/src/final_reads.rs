//! The reading phase: the queues are drained, the checkers list the keys that lack a final read, and the drivers read
//! each of those from every replica.
//!
//! Only the record can say which keys were used, since the driver that used one may be dead.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use coordination::RoleKind;
use coordination::timeouts::{GAP_CERTAINTY, LONG_CALL_TIMEOUT, ROLE_FAILOVER_TIMEOUT};
use futures::future::try_join_all;
use history::{GroupModel, NodeId, Time};
use parking_lot::Mutex;
use tokio::time::sleep;

use crate::placement::Slot;
use crate::read_batches::{self, ReadBatches};
use crate::run::{Run, shorten};

/// How long a checker's watermark may stand still: 10 times the longest search of one key.
const CHECKER_STALL_TIMEOUT: Duration = Duration::from_secs(300);
const STALL_CHECK_INTERVAL: Duration = Duration::from_millis(250);
/// By then the checkers can read as far anyway.
const PUBLISH_TIMEOUT: Duration = Duration::from_millis(200);
/// The pause between two reports of restarts to the drivers. A refused settled read holds up its driver for two.
const REPORT_INTERVAL: Duration = Duration::from_millis(25);
const REPORT_TIMEOUT: Duration = Duration::from_secs(2);
/// A machine that takes longer to list its nodes' exits may have stood still.
const LONGEST_PROMPT_ANSWER: Duration = Duration::from_secs(1);
/// Maximum rounds of final reads. A read is repeated if its time bounds were too wide for it to count.
const MAX_ROUNDS: usize = 4;
/// How often the keys are read if a node is restarted each time. A store may be expected to stop at any rate.
const MAX_PASSES: usize = 3;

/// The outcome of one round over the unread keys.
struct Round {
    keys: usize,
    /// Nodes that the drivers gave up on.
    silent: BTreeSet<NodeId>,
}

impl Run {
    /// Makes the final reads, and fails if a gap or a stall keeps a checker from ever listing the unread keys.
    pub(crate) async fn read_back_while_checked(&self) -> Result<()> {
        let held_up = async {
            // Adds up the intervals instead of reading a clock, so that a pause of this process is no checker's stall.
            let mut stalls = BTreeMap::new();
            loop {
                sleep(STALL_CHECK_INTERVAL).await;
                let reports = self.reports();
                ensure!(
                    reports.gap_age() < GAP_CERTAINTY,
                    "the live recorders' copy of the record has a gap"
                );
                for (&slot, progress) in &reports.checkers {
                    let (watermark, stall) =
                        stalls.entry(slot).or_insert((progress.watermark, Duration::ZERO));
                    *stall = if *watermark == progress.watermark {
                        *stall + STALL_CHECK_INTERVAL
                    } else {
                        Duration::ZERO
                    };
                    *watermark = progress.watermark;
                    ensure!(
                        *stall <= CHECKER_STALL_TIMEOUT,
                        "checker {slot} has read nothing more of the record for {CHECKER_STALL_TIMEOUT:?}"
                    );
                }
            }
        };
        tokio::select! {
            biased;
            done = self.read_back_through_outages() => done,
            held_up = held_up => held_up.map_err(|why| anyhow!("the final reads were given up, since {why}")),
        }
    }

    /// A node that goes missing is waited for as during the load. The reads are then made with it, or by the survivors.
    async fn read_back_through_outages(&self) -> Result<()> {
        for _ in 1..MAX_PASSES {
            let (since, was_given_up) = (self.stamp().await?, self.state().reads_given_up.is_some());
            let Err(problem) = self.read_back().await else { return Ok(()) };
            if was_given_up || !self.await_outage(since).await {
                return Err(problem);
            }
            self.adopt_harm().await?;
            self.update_state(|state| (state.reads_given_up, state.exits_collected) = (None, false)).await?;
        }
        self.read_back().await
    }

    async fn await_outage(&self, since: Time) -> bool {
        let limit = nemesis::finish_timeout(&self.run_spec.plan) + ROLE_FAILOVER_TIMEOUT;
        let request =
            nemesis::AwaitOutage { since, lost: self.state().harm.map(|harm| harm.lost).unwrap_or_default() };
        self.roles.ask(Slot::NEMESIS, &request, limit).await.is_ok_and(|(_, had_one)| had_one)
    }

    async fn read_back(&self) -> Result<()> {
        let plan = &self.run_spec.plan;
        let mut since = self.state().healed.context("the store was never healed")?;
        let (mut starts_before, mut has_unread_restart) = (None, false);
        for pass in 1..=MAX_PASSES {
            while let Err(problem) = self.retry_if_paused(|| self.read_everything(since)).await {
                // This controller may not see the end of the second try.
                let given_up = (Some(shorten(format!("{problem:#}"))), self.stamp().await.ok());
                self.update_state(|state| (state.reads_given_up, state.reads_given_up_at) = given_up).await?;
                if !self.try_reads_again(since).await? {
                    return Err(problem);
                }
                self.update_state(|state| state.reads_given_up = None).await?;
            }
            // A restart may have lost what had been read already, or brought back a delivered message. A drained
            // at-least-once queue has nothing to lose, and may deliver a message again.
            let (starts, last_start) = self.retry_if_paused(|| self.collect_exits()).await?;
            if last_start.0 <= since.0 || plan.workload.model.properties().redelivers {
                break;
            }
            // The time can't decide this, since the nemesis's bound on it may grow with no new start.
            has_unread_restart = pass == MAX_PASSES && starts_before.as_ref() != Some(&starts);
            starts_before = Some(starts);
            if plan.workload.model.properties().needs_drain && pass < MAX_PASSES {
                self.update_state(|state| state.drained = false).await?;
            }
            // Only a key's last read is marked as final. Its other replicas may have been asked before the restart.
            since = self.stamp().await?;
        }
        self.update_state(|state| state.exits_collected = true).await?;
        // An earlier controller was lost during the second try.
        if let Some(why) = self.state().reads_given_up
            && !self.was_restarted_for_reads().await?
        {
            bail!(why);
        }
        ensure!(
            !has_unread_restart,
            "a node was restarted or the nemesis replaced during the last of {MAX_PASSES} passes of the final reads, so a key may have been lost after its last read"
        );
        Ok(())
    }

    /// Makes any retries that are still owed, and reads every key that has had no final read `since` then.
    pub(crate) async fn read_everything(&self, since: Time) -> Result<()> {
        if self.state().is_unrecovered {
            // A driver that misses this only waits for longer.
            self.roles.poll(RoleKind::Driver, &driver::Unrecovered, REPORT_TIMEOUT).await;
        }
        let silent = &self.retry_unserved().await? | &self.read_old_keys().await?;
        if self.run_spec.plan.workload.model.properties().needs_drain {
            self.drain().await?;
        }
        self.while_reporting_restarts(self.read_finally(since)).await?;
        self.require_answers(&silent)
    }

    /// Tells the drivers of each restart during the `reads`, if the model gives the store time to settle after one.
    pub(crate) async fn while_reporting_restarts<T>(
        &self,
        reads: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        match self.run_spec.plan.workload.model.group() {
            Some(GroupModel::Eventual(_) | GroupModel::Ttl(_)) => self.reporting_restarts(reads).await,
            _ => reads.await,
        }
    }

    pub(crate) async fn reporting_restarts<T>(&self, reads: impl Future<Output = Result<T>>) -> Result<T> {
        let reads_began = self.stamp().await?;
        let slew = verdict::slew_at(&self.facts_without_events().await?, reads_began);
        let report = async {
            let mut stalls = 0;
            loop {
                let (asked, exits) = (tokio::time::Instant::now(), self.collect_exits().await);
                // A node whose machine stood still has had no time to settle, just as if it had been restarted.
                stalls += u64::from(exits.is_err() || asked.elapsed() > LONGEST_PROMPT_ANSWER);
                // With no report the reads wait, and are given up in time.
                if let Ok(((nemesis, starts), _)) = exits {
                    let report = driver::Disturbances { reads_began, nemesis, starts: starts + stalls, slew };
                    self.roles.poll(RoleKind::Driver, &report, REPORT_TIMEOUT).await;
                }
                sleep(REPORT_INTERVAL).await;
            }
        };
        tokio::select! {
            biased;
            done = reads => done,
            never = report => never,
        }
    }

    fn require_answers(&self, silent: &BTreeSet<NodeId>) -> Result<()> {
        let plan = &self.run_spec.plan;
        let timeout = driver::final_reads_timeout(plan, self.state().is_unrecovered);
        let lost = self.state().harm.map(|harm| results::journal::names(&harm.lost).join(" "));
        let cause =
            lost.filter(|lost| !lost.is_empty()).map(|lost| format!(", after an incident had taken {lost}"));
        ensure!(
            silent.is_empty(),
            "{} did not answer the final reads for {:?}{}{}",
            silent.iter().map(ToString::to_string).collect::<Vec<_>>().join(" "),
            timeout,
            if timeout == plan.tester.final_reads_timeout { " (tester.final_reads_timeout)" } else { "" },
            cause.unwrap_or_default()
        );
        Ok(())
    }

    /// A node that the last of the final reads did not need may have crashed during them. Returns the number of the
    /// nemesis with its count of starts, and a time since which no node has been started.
    async fn collect_exits(&self) -> Result<((u32, u64), Time)> {
        let within = self.run_spec.plan.tester.final_reads_timeout;
        let (request, limit) = (nemesis::CollectExits { within }, within + 2 * ROLE_FAILOVER_TIMEOUT);
        let (nemesis, nemesis::CollectedExits { silent, starts, last_start }) =
            self.roles.ask(Slot::NEMESIS, &request, limit).await?;
        ensure!(
            silent.is_empty(),
            "{} could not be asked for crashes for {within:?} after the final reads (tester.final_reads_timeout)",
            results::journal::names(&silent).join(" ")
        );
        Ok(((nemesis.number, starts), last_start))
    }

    /// Fails if a node does not answer, but only once the other nodes have been asked about every key.
    async fn read_finally(&self, since: Time) -> Result<()> {
        for _ in 0..MAX_ROUNDS {
            let as_of = self.stamp().await?;
            self.roles.poll(RoleKind::Driver, &driver::Publish, PUBLISH_TIMEOUT).await;
            let round = self.read_unread(since, as_of).await?;
            self.require_answers(&round.silent)?;
            if round.keys == 0 {
                break;
            }
        }
        Ok(())
    }

    async fn read_unread(&self, healed: Time, as_of: Time) -> Result<Round> {
        let plan = &self.run_spec.plan;
        let [drivers, checkers] =
            [RoleKind::Driver, RoleKind::Checker].map(|kind| Vec::from_iter(Slot::all(kind, plan)));
        let batches = &ReadBatches::new(drivers.len(), checkers.len(), plan.workload.model);
        let silent = &Mutex::new(BTreeSet::new());
        let list = |checker| async move {
            let (mut from, mut listed) = (0, 0);
            loop {
                let unread = live_check::Unread { healed, as_of, from };
                let (_, keys) = self.roles.ask(checker, &unread, LONG_CALL_TIMEOUT).await?;
                let Some(last) = keys.iter().max() else { break };
                (from, listed) = (last + 1, listed + keys.len());
                batches.add(&keys).await;
            }
            batches.end_listing();
            anyhow::Ok(listed)
        };
        let read = |(index, driver)| async move {
            while let Some(keys) = batches.take(index).await {
                let known = silent.lock().clone();
                let found = self.read_keys(driver, &keys, known).await?;
                silent.lock().extend(found);
            }
            anyhow::Ok(())
        };
        let (listed, _) = futures::try_join!(
            try_join_all(checkers.into_iter().map(list)),
            try_join_all(drivers.into_iter().enumerate().map(read))
        )?;
        let silent = silent.lock().clone();
        Ok(Round { keys: listed.into_iter().sum(), silent })
    }

    /// Returns `silent`, and any further nodes that were given up on.
    pub(crate) async fn read_keys(
        &self,
        driver: Slot,
        keys: &[u64],
        mut silent: BTreeSet<NodeId>,
    ) -> Result<BTreeSet<NodeId>> {
        for keys in keys.chunks(read_batches::MAX_KEYS) {
            let order = driver::ReadFinally { keys: keys.to_vec(), silent };
            silent = self.ask_while_busy(driver, &order).await?.1;
        }
        Ok(silent)
    }
}
