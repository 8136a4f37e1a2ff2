//! Lends this machine to a hunt while no run holds it.
//!
//! The agent ends a loan by itself, and waits for no hunt: when a run that holds the machine first asks for anything,
//! when another hunt's loan has the machine, and when the machine's checks fail. The last keeps a hunt from making the
//! machine look sick, which would keep runs from being scheduled on it.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use coordination::{Claim, Health, Loan, Revision, RunId, Team};
use tokio::time::sleep;
use tokio_util::task::AbortOnDropHandle;
use tracing::{debug, warn};

use super::{Host, Occupancy};
use crate::StartHunter;
use crate::server::hosted_hunt::HostedHunt;
use crate::server::reserve;

/// How often the agent asks whether the loan still has its machine. A watch would cost etcd three times as much.
const CONFIRMATION_INTERVAL: Duration = Duration::from_secs(5);
const PREEMPTIONS_KEPT: usize = 16;

pub(super) struct Lending {
    pub hosted_hunt: Arc<HostedHunt>,
    _following: AbortOnDropHandle<()>,
}

impl Host {
    /// Takes the machine for a hunt whose loan has it.
    pub async fn lend(self: &Arc<Self>, team: &Team, hunt: &RunId) -> Result<Arc<HostedHunt>> {
        ensure!(self.config.folders.is_fleet(), "a local agent takes no hunt");
        let (store, name) = (self.store(), &self.config.name);
        let revision = Loan::confirm(&store, (team, hunt), name, None).await?;
        let revision = revision.with_context(|| format!("hunt {hunt} has no loan of this machine"))?;
        // A loan goes on naming a machine that a run was granted, until the hunt next asks for its share.
        let claimant = self.claimant.lock().clone();
        if let Some(run) = &claimant {
            ensure!(
                !store.value(&Claim::key(run)).await?.is_some_and(|it| it.holds(name)),
                "a run holds this machine"
            );
        }
        let mut occupancy = self.occupancy.lock().await;
        match &*occupancy {
            Occupancy::Lent(same) if is_of(&same.hosted_hunt, team, hunt) => {
                return Ok(same.hosted_hunt.clone());
            }
            Occupancy::Free | Occupancy::Lent(_) if *self.claimant.lock() == claimant => {}
            _ => bail!("a run holds this machine, or its agent is stopping"),
        }
        self.vacate(&mut occupancy).await;
        let hosted_hunt =
            Arc::new(HostedHunt::new(self.config.clone(), self.machine.clone(), team.clone(), hunt.clone()));
        let following =
            AbortOnDropHandle::new(tokio::spawn(self.clone().follow_loan(hosted_hunt.clone(), revision)));
        *occupancy = Occupancy::Lent(Lending { hosted_hunt: hosted_hunt.clone(), _following: following });
        *self.call_rates.tenant.lock() = Some(team.clone());
        debug!("lent to hunt {hunt} of team {team}");
        Ok(hosted_hunt)
    }

    /// A short run may come and go before a hunt's coordinator notices, so the hunter is told what became of its runs.
    pub async fn start_hunter(self: &Arc<Self>, team: &Team, hunt: &RunId, start: StartHunter) -> Result<()> {
        let hosted_hunt = self.lend(team, hunt).await?;
        hosted_hunt.start_hunter(start, self.forget_preemption(&hosted_hunt)).await
    }

    pub(super) async fn end_loan(&self, Lending { hosted_hunt, .. }: Lending) {
        hosted_hunt.end().await;
        let mut preempted = self.preempted.lock();
        preempted.push_front((hosted_hunt.team.clone(), hosted_hunt.hunt.clone()));
        preempted.truncate(PREEMPTIONS_KEPT);
    }

    /// Returns whether the hunt was noted as preempted.
    fn forget_preemption(&self, hosted_hunt: &HostedHunt) -> bool {
        let mut preempted = self.preempted.lock();
        let before = preempted.len();
        preempted.retain(|(team, hunt)| !is_of(hosted_hunt, team, hunt));
        preempted.len() < before
    }

    pub async fn hosted_hunt(&self, team: &Team, hunt: &RunId) -> Result<Arc<HostedHunt>> {
        let hosted_hunt = self.occupancy.lock().await.hunt().filter(|it| is_of(it, team, hunt));
        hosted_hunt.with_context(|| format!("this machine is not lent to hunt {hunt} of team {team}"))
    }

    /// Ends any loan, for a run that holds the machine.
    pub(super) async fn reclaim_for(&self, run: &RunId) {
        *self.claimant.lock() = Some(run.clone());
        self.end_loan_if(|_| true).await;
    }

    /// The machine's `health` as a run would find it, with no hunt. `None` if the hunt has been removed, because it
    /// may be what is wrong.
    pub(super) async fn discount_hunt(&self, mut health: Health) -> Result<Option<Health>> {
        let Some(hosted_hunt) = self.occupancy.try_lock().ok().and_then(|it| it.hunt()) else {
            return Ok(Some(health));
        };
        let bytes = hosted_hunt.bytes().await?;
        let why = match health.is_sick() {
            true => format!("the machine fails its checks ({})", health.describe_problems()),
            false if reserve::is_crowded_by(&self.config, bytes).await? => {
                "it holds too much of the reserve".into()
            }
            false => {
                health.free_disk_bytes += bytes;
                return Ok(Some(health));
            }
        };
        warn!("stopping hunt {} here, because {why}", hosted_hunt.hunt);
        self.end_loan_if(|other| Arc::ptr_eq(other, &hosted_hunt)).await;
        // Its runs are lost, which counts against the hunt if it happens often.
        self.forget_preemption(&hosted_hunt);
        Ok(None)
    }

    async fn follow_loan(self: Arc<Self>, hosted_hunt: Arc<HostedHunt>, revision: Revision) {
        let (mut known, loan) = (Some(revision), (&hosted_hunt.team, &hosted_hunt.hunt));
        while known.is_some() {
            sleep(CONFIRMATION_INTERVAL).await;
            // If etcd stays away, the agent loses its own lease, which ends the loan.
            known = Loan::confirm(&self.config.access.store, loan, &self.config.name, known)
                .await
                .unwrap_or(known);
        }
        // Use a separate task, because ending the loan aborts this one.
        tokio::spawn(async move { self.end_loan_if(|other| Arc::ptr_eq(other, &hosted_hunt)).await });
    }

    async fn end_loan_if(&self, is_meant: impl FnOnce(&Arc<HostedHunt>) -> bool) {
        let mut occupancy = self.occupancy.lock().await;
        if occupancy.hunt().is_some_and(|hosted_hunt| is_meant(&hosted_hunt)) {
            self.vacate(&mut occupancy).await;
        }
    }
}

impl Occupancy {
    fn hunt(&self) -> Option<Arc<HostedHunt>> {
        let Occupancy::Lent(lending) = self else { return None };
        Some(lending.hosted_hunt.clone())
    }
}

fn is_of(hosted_hunt: &HostedHunt, team: &Team, hunt: &RunId) -> bool {
    hosted_hunt.team == *team && hosted_hunt.hunt == *hunt
}
