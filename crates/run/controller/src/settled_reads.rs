//! Lets the store settle during the load, as soon as a read suggests damage that a later write or fault would hide.
//!
//! Some promises bind only a store that has been left alone: that replicas agree, that a value has expired, that a commit
//! is visible, that a message is delivered. So the controller holds the nemesis, suspends the load, and makes the reads of
//! the end of the run, for the suspect keys alone. For an at-least-once queue that is [a drain](crate::early_drain). The load
//! then resumes, and is extended by the time that it lost. Holding the faults also keeps a damaged replica in the place
//! where it showed the damage. A store that gives no cause for suspicion loses no episode.
//!
//! The hold is repeated, or else lifted, in every round, and [the suspension is recorded](crate::suspensions). So a new
//! controller needs no state for either, and repeats a period that its predecessor did not finish.

use std::convert::Infallible;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use coordination::RoleKind;
use coordination::timeouts::ROLE_FAILOVER_TIMEOUT;
use futures::future::try_join_all;
use history::{GroupModel, Interval};
use results::SuspectGroup;
use results::account::Suspension;
use results::event_log::SuspensionCause::{self, EarlyDrain, IdleScript, SettledReads};
use results::spans::Spans;
use tokio::time::sleep;
use tracing::info;

use crate::placement::{RoleInstance, Slot};
use crate::run::Run;

const POLL_INTERVAL: Duration = Duration::from_millis(100);
const POLL_TIMEOUT: Duration = Duration::from_secs(1);
/// A suspension that is given up is repeated at once and at any cost, since the next fault may repair the damage. After so
/// many attempts in a row an idle stretch is left out, and any other waits until it can be afforded.
const MAX_ATTEMPTS: u32 = 3;
/// Suspect groups get another settled period only while those have taken at most one part in so many of the load's time.
const SETTLED_SHARE: u32 = 10;

/// What must stay the same throughout a settled period, for it to count.
#[derive(PartialEq)]
struct Participants {
    nemesis: RoleInstance,
    /// With how often each one's load has been suspended.
    drivers: Vec<(RoleInstance, u64)>,
}

/// How many attempts in a row have been given up.
#[derive(Default)]
struct Failures {
    /// Of settled reads, or of early drains.
    of_reads: u32,
    of_stretch: u32,
    stretches_left_out: u32,
}

impl Failures {
    fn note_stretch(&mut self, is_complete: bool) {
        self.of_stretch = if is_complete { 0 } else { (self.of_stretch + 1) % MAX_ATTEMPTS };
        self.stretches_left_out += u32::from(!is_complete && self.of_stretch == 0);
    }
}

impl Run {
    pub(crate) async fn load_with_settled_reads(&self) -> Result<()> {
        tokio::select! {
            biased;
            done = self.load() => done,
            Err(error) = self.follow_suspicions() => Err(error),
            Err(error) = self.keep_confirming_losses() => Err(error),
        }
    }

    async fn follow_suspicions(&self) -> Result<Infallible> {
        let model = self.run_spec.plan.workload.model;
        let drains = model.properties().redelivers;
        let settles =
            matches!(model.group(), Some(GroupModel::Eventual(_) | GroupModel::Ttl(_) | GroupModel::Log(_)));
        if !drains && !settles && self.run_spec.plan.workload.shaping().idle.is_none() {
            return std::future::pending().await;
        }
        while self.read_account().await.is_err() {
            sleep(POLL_INTERVAL).await;
        }
        let last_reads = self.account().suspensions().iter().copied().rfind(|it| it.cause == SettledReads);
        let mut failures =
            Failures { of_reads: last_reads.is_some_and(|it| !it.is_complete).into(), ..Failures::default() };
        loop {
            // One lost message is enough for the verdict, so any others are left to the last drain.
            let may_settle = (drains || settles)
                && self.state().drained_at.is_empty()
                && (failures.of_reads < MAX_ATTEMPTS || self.can_afford_to_settle());
            let is_repeat = settles && (1..MAX_ATTEMPTS).contains(&failures.of_reads);
            // A driver suspects the loss of a message about a second before a checker does.
            let is_held = may_settle && (is_repeat || drains && self.is_a_loss_suspected().await);
            let hold = nemesis::Hold { is_held };
            tokio::join!(self.roles.poll(RoleKind::Nemesis, &hold, POLL_TIMEOUT), sleep(POLL_INTERVAL));
            self.reports().is_settling = false;
            let (what, outcome) = match self.due_idle_stretch(failures.stretches_left_out) {
                Some(length) => {
                    let outcome = self.stay_idle(length).await;
                    failures.note_stretch(outcome.is_ok());
                    ("an idle stretch was", outcome)
                }
                None if !may_settle => continue,
                None => {
                    let (what, outcome) = match drains {
                        true => ("a drain during the load was", self.drain_overdue_queues().await),
                        false => {
                            ("settled reads during the load were", self.read_suspect_groups(is_repeat).await)
                        }
                    };
                    failures.of_reads = if outcome.is_ok() { 0 } else { failures.of_reads + 1 };
                    (what, outcome)
                }
            };
            if let Err(error) = outcome {
                self.note_event(format!("{what} given up: {error:#}")).await?;
            }
        }
    }

    async fn is_a_loss_suspected(&self) -> bool {
        let drivers = self.roles.poll(RoleKind::Driver, &driver::Poll, POLL_INTERVAL).await;
        let is_suspected = drivers.iter().any(|(_, progress)| progress.suspects_a_loss);
        self.reports().note_drivers(drivers);
        is_suspected || !self.suspects_of_lost_drivers().is_empty()
    }

    async fn read_suspect_groups(&self, is_repeat: bool) -> Result<()> {
        // Replicas rightly disagree under a fault, and a hold would cut it short.
        let is_due = self.reports().faults_in_force.is_empty() && self.is_a_loss_suspected().await;
        if !is_repeat && (!is_due || !self.can_afford_to_settle()) {
            return Ok(());
        }
        if !self.hold_while(|| async { Ok(is_repeat || self.is_a_loss_suspected().await) }).await? {
            return Ok(());
        }
        let reads = async {
            let (lost, inherited): (Vec<_>, Vec<_>) = self.suspects_of_lost_drivers().into_iter().unzip();
            let read = async |slot: Slot| {
                let inherited = if slot.index == 0 { inherited.concat() } else { Vec::new() };
                self.ask_while_busy(slot, &driver::ReadSettled { inherited }).await
            };
            try_join_all(Slot::all(RoleKind::Driver, &self.run_spec.plan).map(read)).await.map(|_| lost)
        };
        let began = self.context.active_time().stopwatch();
        let outcome = self.while_settled(SettledReads, self.reporting_restarts(reads)).await;
        info!("the load was suspended for {:.1?}, for settled reads", began.elapsed());
        for driver in outcome? {
            self.reports().drivers.entry(driver).or_default().suspects.clear();
        }
        Ok(())
    }

    /// What each driver that has been lost last reported, by its name.
    fn suspects_of_lost_drivers(&self) -> Vec<(String, Vec<SuspectGroup>)> {
        let live = Vec::from_iter(self.roles.live.borrow().values().map(|it| it.instance.name().to_string()));
        let reports = self.reports();
        let lost =
            reports.drivers.iter().filter(|(name, last)| !last.suspects.is_empty() && !live.contains(name));
        lost.map(|(name, last)| (name.clone(), last.suspects.clone())).collect()
    }

    /// Once no more load and no more faults are to come, the final reads do as well.
    fn can_afford_to_settle(&self) -> bool {
        let (Some(load), Some(now)) = (self.load_so_far(), self.now()) else { return false };
        let (account, so_far) = (self.account(), Interval { from: load.start, until: now });
        let settled = account.suspensions().iter().filter(|it| matches!(it.cause, SettledReads | EarlyDrain));
        let settled = Spans::from_iter(settled.map(Suspension::during)).length_within(so_far);
        settled * SETTLED_SHARE <= now.since(load.start)
            && (!self.load_left(now).is_zero() || self.reports().may_inject)
    }

    /// Holds the nemesis until every fault is healed and the store has served. Returns false if that stopped being wanted,
    /// or will never be.
    pub(crate) async fn hold_while<F>(&self, is_wanted: impl Fn() -> F) -> Result<bool>
    where
        F: Future<Output = Result<bool>>,
    {
        let mut holding = self.context.active_time().stopwatch();
        while !self.reports().ignores_holds && is_wanted().await? {
            self.reports().is_settling = true;
            // A predecessor's suspension ends first.
            if self.hold_nemesis().await?.1 && self.account().open_suspension().is_none() {
                return Ok(true);
            }
            // A script may leave the store idle for long, with its faults in force.
            if self.account().open_suspension().is_some_and(|open| open.cause == IdleScript) {
                holding = self.context.active_time().stopwatch();
            }
            ensure!(
                holding.elapsed() < nemesis::finish_timeout(&self.run_spec.plan),
                "the faults were not healed in time"
            );
            sleep(POLL_INTERVAL).await;
        }
        Ok(false)
    }

    /// Suspends the load, waits for its last requests to arrive, and does the `reads`. Fails if the load or a fault may have
    /// resumed meanwhile.
    pub(crate) async fn while_settled<T>(
        &self,
        cause: SuspensionCause,
        reads: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        self.as_suspension(cause, Box::pin(self.while_left_alone(reads))).await
    }

    async fn while_left_alone<T>(&self, reads: impl Future<Output = Result<T>>) -> Result<T> {
        let (participants, episodes) = (self.suspend().await?, self.ended_episodes().await?);
        let check = async || {
            ensure!(self.suspend().await? == participants, "a driver or the nemesis was replaced or resumed");
            Ok(())
        };
        let keep_checking = async {
            loop {
                sleep(POLL_INTERVAL).await;
                check().await?;
            }
        };
        let reads = async {
            self.hang_up(true).await?;
            reads.await
        };
        let done = tokio::select! {
            biased;
            done = reads => done,
            broken = keep_checking => broken,
        }?;
        check().await?;
        ensure!(self.ended_episodes().await? == episodes, "an episode began");
        Ok(done)
    }

    /// Also returns whether every fault is healed, and the store has served since.
    async fn hold_nemesis(&self) -> Result<(RoleInstance, bool)> {
        self.roles.ask(Slot::NEMESIS, &nemesis::Hold { is_held: true }, ROLE_FAILOVER_TIMEOUT).await
    }

    async fn suspend(&self) -> Result<Participants> {
        let (nemesis, is_idle) = self.hold_nemesis().await?;
        ensure!(is_idle, "the store stopped serving, or the nemesis was replaced");
        let request = driver::Suspend { is_suspended: true };
        let drivers = Slot::all(RoleKind::Driver, &self.run_spec.plan)
            .map(|slot| self.roles.ask(slot, &request, ROLE_FAILOVER_TIMEOUT));
        Ok(Participants { nemesis, drivers: try_join_all(drivers).await? })
    }

    /// Fails unless all have ended. No fault is ever in force that the journal does not name.
    async fn ended_episodes(&self) -> Result<usize> {
        let now = self.stamp().await?;
        let ended = self.known_journal.lock().await.ended_episodes(&self.store, now).await?;
        ended.context("an episode has not ended")
    }
}
