//! Lets the store settle during the load, as soon as a read suggests damage that a later write or fault would hide.
//!
//! Some promises bind only a store that has been left alone: that replicas agree, that a value has expired, that a commit
//! is visible, that a message is delivered. So the controller holds the nemesis, suspends the load, and makes the reads of
//! the end of the run, for the suspect keys alone. For an at-least-once queue that is [a drain](crate::early_drain). The load
//! then resumes, and is extended by the time that it lost. Holding the faults also keeps a damaged replica in the place
//! where it showed the damage. A store that gives no cause for suspicion loses no episode.
//!
//! The hold and the suspension are repeated, or else lifted, in every round, so a new controller needs no state for them.

use std::convert::Infallible;
use std::time::Duration;

use anyhow::{Result, ensure};
use coordination::RoleKind;
use coordination::timeouts::ROLE_FAILOVER_TIMEOUT;
use futures::future::try_join_all;
use history::GroupModel;
use tokio::time::sleep;
use tracing::info;

use crate::placement::{RoleInstance, Slot};
use crate::run::Run;

const POLL_INTERVAL: Duration = Duration::from_millis(100);
const POLL_TIMEOUT: Duration = Duration::from_secs(1);
/// After this many settled periods have been given up, the rest is left to the end of the run.
const MAX_FAILURES: usize = 2;
/// Suspect groups get another settled period only while those have taken at most one part in so many of the load's time.
const SETTLED_SHARE: u32 = 10;
const SETTLED_READS: &str = "settled reads during the load were";

/// What must stay the same throughout a settled period, for it to count.
#[derive(PartialEq)]
struct Suspension {
    nemesis: RoleInstance,
    /// With how often each one's load has been suspended.
    drivers: Vec<(RoleInstance, u64)>,
}

impl Run {
    pub(crate) async fn load_with_settled_reads(&self) -> Result<()> {
        tokio::select! {
            biased;
            done = self.load() => done,
            Err(error) = self.follow_suspicions() => Err(error),
        }
    }

    async fn follow_suspicions(&self) -> Result<Infallible> {
        let (model, mut failures) = (self.run_spec.plan.workload.model, 0);
        let drains = model.properties().redelivers;
        let settles =
            matches!(model.group(), Some(GroupModel::Eventual(_) | GroupModel::Ttl(_) | GroupModel::Log(_)));
        if !drains && !settles && self.run_spec.plan.workload.shaping().idle.is_none() {
            return std::future::pending().await;
        }
        // A period that was given up is repeated at once and at any cost, since the next fault may repair the damage.
        let mut is_repeat = false;
        loop {
            // One lost message is enough for the verdict, so any others are left to the last drain.
            let may_settle =
                (drains || settles) && failures < MAX_FAILURES && self.state().drained_at.is_empty();
            // A driver suspects the loss of a message about a second before a checker does.
            let is_held = may_settle && (is_repeat || drains && self.is_a_loss_suspected().await);
            let hold = nemesis::Hold { is_held };
            let suspend = driver::Suspend { is_suspended: self.reports().is_idle == Some(true) };
            tokio::join!(
                self.roles.poll(RoleKind::Driver, &suspend, POLL_TIMEOUT),
                self.roles.poll(RoleKind::Nemesis, &hold, POLL_TIMEOUT),
                sleep(POLL_INTERVAL)
            );
            self.reports().is_settling = false;
            let (what, outcome) = match drains {
                _ if let Some(length) = self.due_idle_stretch().filter(|_| failures < MAX_FAILURES) => {
                    ("an idle stretch was", self.stay_idle(length).await)
                }
                _ if !may_settle => continue,
                true => ("a drain during the load was", self.drain_overdue_queues().await),
                false => (SETTLED_READS, self.read_suspect_groups(is_repeat).await),
            };
            is_repeat = outcome.is_err() && what == SETTLED_READS;
            if let Err(error) = outcome {
                failures += 1;
                self.note_event(format!("{what} given up: {error:#}")).await?;
            }
        }
    }

    async fn is_a_loss_suspected(&self) -> bool {
        let drivers = self.roles.poll(RoleKind::Driver, &driver::Poll, POLL_INTERVAL).await;
        drivers.iter().any(|(_, progress)| progress.suspects_a_loss)
    }

    async fn read_suspect_groups(&self, is_repeat: bool) -> Result<()> {
        // Replicas rightly disagree under a fault, and a hold would cut it short.
        let is_due = self.reports().faults_in_force.is_empty() && self.is_a_loss_suspected().await;
        if !is_repeat && (!is_due || !self.can_afford_to_settle().await) {
            return Ok(());
        }
        if !self.hold_while(|| async { Ok(is_repeat || self.is_a_loss_suspected().await) }).await? {
            return Ok(());
        }
        let drivers = Slot::all(RoleKind::Driver, &self.run_spec.plan);
        let reads = try_join_all(drivers.map(|slot| self.ask_while_busy(slot, &driver::ReadSettled)));
        let began = self.context.active_time().stopwatch();
        let outcome = self.while_settled(self.reporting_restarts(reads)).await;
        info!("the load was suspended for {:.1?}, for settled reads", began.elapsed());
        self.update_state(|state| state.suspended_for += began.elapsed()).await?;
        outcome.map(drop)
    }

    async fn can_afford_to_settle(&self) -> bool {
        let (load, suspended_for) = (self.state().load, self.state().suspended_for);
        let (Some(load), Ok(now)) = (load, self.stamp().await) else { return false };
        let lasted = now.since(load.start);
        suspended_for * SETTLED_SHARE <= lasted
            && lasted < self.run_spec.plan.workload.duration + suspended_for
    }

    /// Holds the nemesis until every fault is healed and the store has served. Returns false if that stopped being wanted.
    pub(crate) async fn hold_while<F>(&self, is_wanted: impl Fn() -> F) -> Result<bool>
    where
        F: Future<Output = Result<bool>>,
    {
        let holding = self.context.active_time().stopwatch();
        while is_wanted().await? {
            self.reports().is_settling = true;
            if self.hold_nemesis().await?.1 {
                return Ok(true);
            }
            let limit = nemesis::finish_timeout(&self.run_spec.plan) + self.state().scripts_idle_for;
            ensure!(holding.elapsed() < limit, "the faults were not healed in time");
            sleep(POLL_INTERVAL).await;
        }
        Ok(false)
    }

    /// Suspends the load, waits for its last requests to arrive, and does the `reads`. Fails if the load or a fault may have
    /// resumed meanwhile.
    pub(crate) async fn while_settled<T>(&self, reads: impl Future<Output = Result<T>>) -> Result<T> {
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

    async fn suspend(&self) -> Result<Suspension> {
        let (nemesis, is_idle) = self.hold_nemesis().await?;
        ensure!(is_idle, "the store stopped serving, or the nemesis was replaced");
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
