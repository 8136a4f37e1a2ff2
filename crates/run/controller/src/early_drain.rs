//! Drains an at-least-once queue during the load, as soon as one of its messages is overdue.
//!
//! Only a drain can show that a message is lost, and a drain proves nothing while a fault is in force or another consumer
//! is open. So the controller holds the nemesis, suspends the load, and makes the [same drain](crate::drain) as at the
//! end, of those queues alone. A correct store soon delivers the message. The load then resumes, and is extended by the
//! time that it lost. Holding the faults also keeps a damaged replica in the place where it showed the damage. So they are
//! held as soon as a driver suspects a loss, which is about a second before a checker does.
//!
//! The hold and the suspension are repeated, or else lifted, in every round, so a new controller needs no state for them.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use coordination::RoleKind;
use coordination::timeouts::{LONG_CALL_TIMEOUT, ROLE_FAILOVER_TIMEOUT};
use driver::{Drain, Drained, Search};
use futures::future::try_join_all;
use history::{Time, count};
use tokio::time::{Instant, sleep, timeout};
use tracing::info;

use crate::OnFailure;
use crate::drain::{DRIVER, Scope};
use crate::placement::{RoleInstance, Slot};
use crate::run::Run;

const POLL_INTERVAL: Duration = Duration::from_millis(100);
const POLL_TIMEOUT: Duration = Duration::from_secs(1);
const CONFIRMATION_WAIT: Duration = Duration::from_secs(2);
/// The drain is put off if a clock jump may hide a message for longer than this from now.
const LONGEST_CLOCK_WAIT: Duration = Duration::from_secs(10);
/// The fault journal is read for such queues during at most one part in so many of the time.
const JOURNAL_READING_SHARE: u32 = 20;
/// After this many early drains have been given up, the rest is left to the last drain.
const MAX_FAILURES: usize = 2;

/// What must stay the same throughout a drain, for it to count.
#[derive(PartialEq)]
struct Suspension {
    nemesis: RoleInstance,
    /// With how often each one's load has been suspended.
    drivers: Vec<(RoleInstance, u64)>,
}

impl Run {
    pub(crate) async fn load_with_early_drains(&self) -> Result<()> {
        tokio::select! {
            biased;
            done = self.load() => done,
            Err(error) = self.drain_early() => Err(error),
        }
    }

    /// One loss is enough for the verdict, so any others are left to the last drain.
    async fn drain_early(&self) -> Result<Infallible> {
        let mut failures = 0;
        while self.run_spec.plan.workload.model.properties().redelivers {
            let may_drain = failures < MAX_FAILURES && self.state().drained_at.is_empty();
            let hold = nemesis::Hold { is_held: may_drain && self.is_a_loss_suspected().await };
            tokio::join!(
                self.roles.poll(RoleKind::Driver, &driver::Suspend { is_suspended: false }, POLL_TIMEOUT),
                self.roles.poll(RoleKind::Nemesis, &hold, POLL_TIMEOUT),
                sleep(POLL_INTERVAL)
            );
            self.reports().is_draining_early = false;
            if may_drain && let Err(error) = self.drain_overdue_queues().await {
                failures += 1;
                self.note_event(format!("a drain during the load was given up: {error:#}")).await?;
            }
        }
        std::future::pending().await
    }

    async fn is_a_loss_suspected(&self) -> bool {
        let drivers = self.roles.poll(RoleKind::Driver, &driver::Poll, POLL_INTERVAL).await;
        drivers.iter().any(|(_, progress)| progress.suspects_a_loss)
    }

    async fn drain_overdue_queues(&self) -> Result<()> {
        let time = self.context.active_time();
        let (holding, limit) = (time.stopwatch(), nemesis::finish_timeout(&self.run_spec.plan));
        loop {
            if self.overdue(None).await?.is_none() {
                return Ok(());
            }
            self.reports().is_draining_early = true;
            if self.hold_nemesis().await?.1 {
                break;
            }
            ensure!(holding.elapsed() < limit, "the faults were not healed in time");
            sleep(POLL_INTERVAL).await;
        }
        let began = time.stopwatch();
        let outcome = self.drain_while_suspended().await;
        let lost = outcome.as_ref().cloned().unwrap_or_default();
        self.update_state(|state| {
            state.suspended_for += began.elapsed();
            state.drained_at.clone_from(&lost);
        })
        .await?;
        info!(
            "the load was suspended for {:.1?}, and {} lost a message",
            began.elapsed(),
            queues(lost.len())
        );
        if !outcome?.is_empty() {
            let request =
                live_check::ConfirmLosses { drained_at: self.state().drained_at, as_of: self.stamp().await? };
            let checkers = Slot::all(RoleKind::Checker, &self.run_spec.plan);
            try_join_all(checkers.map(|slot| self.roles.ask(slot, &request, LONG_CALL_TIMEOUT))).await?;
            // With `--fail-fast`, an episode that began now would only be cut short.
            timeout(CONFIRMATION_WAIT, self.until(|state| state.first_violation.is_some())).await.ok();
        }
        Ok(())
    }

    /// For each queue that still lacks messages, returns when its drain began.
    async fn drain_while_suspended(&self) -> Result<BTreeMap<u64, Time>> {
        let (suspension, episodes) = (self.suspend().await?, self.ended_episodes().await?);
        let check = async || {
            ensure!(self.suspend().await? == suspension, "a driver or the nemesis was replaced or resumed");
            Ok(())
        };
        let keep_checking = async {
            loop {
                sleep(POLL_INTERVAL).await;
                check().await?;
            }
        };
        let lost = tokio::select! {
            biased;
            lost = self.find_losses() => lost,
            broken = keep_checking => broken,
        }?;
        check().await?;
        ensure!(self.ended_episodes().await? == episodes, "an episode began");
        Ok(lost)
    }

    async fn find_losses(&self) -> Result<BTreeMap<u64, Time>> {
        self.hang_up(true).await?;
        let at = self.stamp().await?;
        let Some(mut scope) = self.overdue(Some(at)).await? else { return Ok(BTreeMap::new()) };
        let keys = scope.only.clone().unwrap_or_default();
        let clock_wait = scope.hidden_until.map(|until| until.since(at)).unwrap_or_default();
        info!(?clock_wait, "the load is suspended, to drain {} with an overdue message", queues(keys.len()));

        // Most late messages come at once, and then need no probes.
        let search = Search { keys: keys.clone(), waiting: "an overdue message".into(), is_early: true };
        self.ask_while_busy(DRIVER, &search).await?;
        let (began, missing) =
            (self.context.active_time().stopwatch(), self.sought(&scope, self.stamp().await?).await?);
        if missing.is_empty() {
            return Ok(BTreeMap::new());
        }
        let drain = Drain { keys, is_early: true, ..Drain::default() };
        if let Drained::No { why } = self.ask_while_busy(DRIVER, &drain).await?.1 {
            bail!(why);
        }
        let is_unchanged = self.sought(&scope, self.stamp().await?).await? == missing;
        // Only the time since the true clock caught up counts.
        let searched_for = began.elapsed().saturating_sub(clock_wait);
        scope.hidden_until.take_if(|_| !searched_for.is_zero());
        let missing = self.search(&scope, if is_unchanged { searched_for } else { Duration::ZERO }).await?;
        Ok(missing.into_keys().map(|key| (key, at)).collect())
    }

    /// The queues with an overdue message, if there are any, and now is the time to drain them.
    async fn overdue(&self, as_of: Option<Time>) -> Result<Option<Scope>> {
        let shares =
            self.roles.poll(RoleKind::Checker, &live_check::Overdue { as_of }, ROLE_FAILOVER_TIMEOUT).await;
        let queues = Vec::from_iter(shares.into_iter().flat_map(|(_, share)| share));
        if queues.is_empty() {
            return Ok(None);
        }
        let (now, began) = (self.stamp().await?, Instant::now());
        let journal = nemesis::read_journal(&self.store).await?;
        let reading_time = began.elapsed();
        let hidden_until = verdict::hidden_until(&journal, Some(now)).filter(|until| until.0 > now.0);
        let clock_wait = hidden_until.map_or(Duration::ZERO, |until| until.since(now));
        if clock_wait > LONGEST_CLOCK_WAIT {
            sleep(reading_time * JOURNAL_READING_SHARE).await;
            return Ok(None);
        }
        Ok(self.is_worth_draining(now).then_some(Scope { only: Some(queues), hidden_until }))
    }

    /// A run that goes on after a violation makes both drains, so the first must bring the news much sooner.
    fn is_worth_draining(&self, now: Time) -> bool {
        let plan = &self.run_spec.plan;
        let left = self.state().load.map(|load| (load.start + plan.workload.duration).since(now));
        self.run_spec.on_failure == OnFailure::Stop || left > Some(plan.tester.final_reads_timeout)
    }

    /// Also returns whether every fault is healed, and the store has served since.
    async fn hold_nemesis(&self) -> Result<(RoleInstance, bool)> {
        self.roles.ask(Slot::NEMESIS, &nemesis::Hold { is_held: true }, ROLE_FAILOVER_TIMEOUT).await
    }

    async fn suspend(&self) -> Result<Suspension> {
        let (nemesis, is_idle) = self.hold_nemesis().await?;
        ensure!(is_idle, "the store stopped serving");
        let request = driver::Suspend { is_suspended: true };
        let drivers = Slot::all(RoleKind::Driver, &self.run_spec.plan)
            .map(|slot| self.roles.ask(slot, &request, ROLE_FAILOVER_TIMEOUT));
        Ok(Suspension { nemesis, drivers: try_join_all(drivers).await? })
    }

    /// Fails unless all have ended. No fault is ever in force that the journal does not name.
    async fn ended_episodes(&self) -> Result<usize> {
        let episodes = nemesis::read_journal(&self.store).await?.episodes;
        ensure!(episodes.iter().all(|episode| episode.ending.is_some()), "an episode has not ended");
        Ok(episodes.len())
    }
}

fn queues(number: usize) -> String {
    count(number as u64, "queue")
}
