//! Who may use this machine: the run whose claim names it, for as long as that claim lasts, or else a hunt.

mod loans;
mod renewal;

use std::convert::Infallible;
use std::net::SocketAddrV4;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use coordination::{Claim, Coordinator, Entry, Health, Lease, Machine, MachineName, Membership, RunId, Team};
use parking_lot::Mutex as SyncMutex;
use sandbox::health::{Cause, Monitor, Problem};
use tokio::sync::{Mutex, Notify};
use tokio::time::{Instant, sleep, timeout};
use tokio_util::task::AbortOnDropHandle;
use tracing::{debug, error, warn};

use super::call_rates::CallRates;
use super::folder::{self, Space};
use super::health::{Checks, MEMORY_CHECK, MachineUse, NETWORK_CHECK, SPACE_CHECK};
use super::hosted_run::HostedRun;
use super::memory_quota::MemoryQuotas;
use super::reserve;
use super::{ArchiveStore, Config, Folders, blocking, disks, memory_guard, upkeep};
use crate::Description;

const MAKE_ROOM_TIMEOUT: Duration = Duration::from_secs(10);

pub struct Host {
    pub config: Config,
    pub machine: Machine,
    pub memory: MemoryQuotas,
    pub call_rates: CallRates,
    membership: SyncMutex<Membership>,
    occupancy: Mutex<Occupancy>,
    /// The latest run that was found to hold this machine.
    claimant: SyncMutex<Option<RunId>>,
    /// The latest hunts from which this machine was taken.
    preempted: SyncMutex<std::collections::VecDeque<(Team, RunId)>>,
    checks: Arc<Checks>,
    vacated: Notify,
}

enum Occupancy {
    Free,
    Let(Hosting),
    Lent(loans::Lending),
    Closed,
}

struct Hosting {
    hosted_run: Arc<HostedRun>,

    _following: AbortOnDropHandle<()>,
}

impl Host {
    pub fn new(config: Config, machine: Machine, membership: Membership, checks: Arc<Checks>) -> Self {
        Self {
            config,
            machine,
            preempted: SyncMutex::default(),
            claimant: SyncMutex::default(),
            memory: MemoryQuotas::default(),
            call_rates: CallRates::default(),
            membership: SyncMutex::new(membership),
            occupancy: Mutex::new(Occupancy::Free),
            checks,
            vacated: Notify::new(),
        }
    }

    pub fn store(&self) -> Coordinator {
        self.membership.lock().store.clone()
    }

    pub fn lease(&self) -> Lease {
        self.membership.lock().lease.clone()
    }

    /// Replaces the membership after a lost lease.
    pub async fn rejoin(&self, membership: Membership) {
        *self.membership.lock() = membership;
        if let Occupancy::Let(hosting) = &*self.occupancy.lock().await {
            hosting.hosted_run.rejoin(&self.store());
        }
    }

    pub async fn is_still_needed(&self) -> bool {
        match &*self.occupancy.lock().await {
            Occupancy::Let(hosting) => hosting.hosted_run.is_still_needed().await,
            Occupancy::Free | Occupancy::Lent(_) | Occupancy::Closed => false,
        }
    }

    pub async fn describe(&self, team: &Team, needed: &[sandbox::Ability]) -> anyhow::Result<Description> {
        let (confinement, needed) = (self.config.confinement(), needed.to_vec());
        let capabilities = match self.config.folders {
            // A local agent hosts one run, which waits for the trial.
            Folders::Local(_) | Folders::Guest { .. } => {
                blocking(move || Ok(sandbox::capabilities_for(&confinement, &needed))).await?
            }
            // Test again if a feature was missing: one failed test must not bar the machine from every later run.
            Folders::Fleet(_) => self.checks.capabilities(|known, _| known.are_all_there()).await?,
        };
        let free_disk_bytes = reserve::room_for_run(&self.config, team).await?;
        let folders = [self.config.folders.root().to_owned(), self.config.folders.disks()];
        let reports = blocking(move || Ok(Monitor::start(&folders)?.check())).await?;
        let problems = reports.into_iter().map(|report| report.problem).collect();
        Ok(Description { capabilities, free_disk_bytes, problems })
    }

    /// A local agent's machine is the only one, so there is nothing to decide.
    pub async fn keep_checking(&self) -> Infallible {
        let Folders::Fleet(_) = self.config.folders else { return std::future::pending().await };
        loop {
            if let Err(error) = self.make_room().await {
                debug!("can't clear the cache: {error:#}");
            }
            if let Err(error) = self.check(|| self.machine_use()).await {
                warn!("can't publish this machine's health: {error:#}");
            }
            let began = Instant::now();
            // A run that arrives meanwhile shortens the wait.
            while began.elapsed() < self.checks.interval(self.machine_use())
                && timeout(self.checks.interval(MachineUse::Hosting), self.vacated.notified()).await.is_err()
            {
            }
        }
    }

    pub async fn recheck(&self, team: &Team, run: &RunId) -> anyhow::Result<Health> {
        self.claim_here(team, run).await?;
        let mut health = self.check(|| MachineUse::FailedSetUp).await?;
        if health.is_sick() {
            return Ok(health);
        }
        // What follows is about this team alone, so it is not published. The run then asks for other machines.
        let room = reserve::room_for_run(&self.config, team).await;
        health.free_disk_bytes = room.unwrap_or(health.free_disk_bytes);
        let objection = reserve::objection(&self.config, team, run).await.unwrap_or_default();
        health.problems.extend(objection.map(|why| (SPACE_CHECK.to_owned(), why)));
        Ok(health)
    }

    pub async fn bad_paths(&self, team: &Team, run: &RunId) -> anyhow::Result<Vec<(MachineName, String)>> {
        let Claim { machines, addresses, .. } = self.claim_here(team, run).await?.value;
        let others = machines.into_iter().zip(addresses).filter(|(name, _)| *name != self.config.name);
        Ok(self.checks.network.bad_paths(others.collect()).await)
    }

    /// Clears the cache when a free machine is short of disk space, since shipped files can be sent again.
    async fn make_room(&self) -> anyhow::Result<()> {
        let Ok(occupancy) = self.occupancy.try_lock() else { return Ok(()) };
        let (root, reserve) = (self.config.folders.root().to_owned(), self.config.reserve);
        let guard = self.config.archive_guard();
        let clear = move || match Space::at(&root)?.is_short_after(0, reserve) {
            true => guard.remove_own(&root.join(folder::CACHE), 2, super::ownership::is_shipped),
            false => Ok(()),
        };
        match *occupancy {
            Occupancy::Free => timeout(MAKE_ROOM_TIMEOUT, blocking(clear)).await?,
            _ => Ok(()),
        }
    }

    async fn check(&self, machine_use: impl Fn() -> MachineUse) -> anyhow::Result<Health> {
        let mut health = loop {
            if let Some(health) = self.discount_hunt(self.checks.run(&machine_use).await?).await? {
                break health;
            }
            self.make_room().await.ok();
        };
        if let Ok(Occupancy::Let(hosting)) = self.occupancy.try_lock().as_deref()
            && let Some(cause) = hosting.hosted_run.cause_of_eviction()
        {
            let (check, why) = match cause {
                Cause::LowMemory => (MEMORY_CHECK, "its run has used up the memory"),
                _ => (SPACE_CHECK, "its run has used up its share of the reserve"),
            };
            health.problems.insert(check.into(), why.into());
            health.recovering = false;
        }
        if let Some(why) = health.problems.get(NETWORK_CHECK).filter(|_| health.is_sick())
            && let Ok(Occupancy::Let(hosting)) = self.occupancy.try_lock().as_deref()
        {
            hosting.hosted_run.report(Problem::new(Cause::Network, why));
        }
        self.checks.publish(&health, &self.store(), self.lease().id()).await?;
        Ok(health)
    }

    /// What the machine is doing. The lock is held while a run is being set up or torn down.
    pub fn machine_use(&self) -> MachineUse {
        match self.occupancy.try_lock().as_deref() {
            Ok(Occupancy::Free) => MachineUse::Free,
            _ => MachineUse::Hosting,
        }
    }

    async fn claim_here(&self, team: &Team, run: &RunId) -> anyhow::Result<Entry<Claim>> {
        let claim = Claim::find(&self.store(), team, run).await?;
        ensure!(claim.value.holds(&self.config.name), "run {run} does not hold this machine");
        self.reclaim_for(run).await;
        Ok(claim)
    }

    pub async fn hosted_run(&self, team: &Team, run: &RunId) -> anyhow::Result<Arc<HostedRun>> {
        let is_that_run = |claim: &Claim| claim.team == *team && claim.run == *run;
        match &*self.occupancy.lock().await {
            Occupancy::Let(Hosting { hosted_run, .. }) if is_that_run(&hosted_run.claim.value) => {
                Ok(hosted_run.clone())
            }
            _ => anyhow::bail!("this machine does not host run {run} of team {team}"),
        }
    }

    pub fn archive_store(&self) -> anyhow::Result<&ArchiveStore> {
        self.config.archive_store.as_ref().context("this machine has no archive")
    }

    /// Removes all that this machine has of a run that has ended.
    pub async fn delete(&self, team: &Team, run: &RunId) -> anyhow::Result<bool> {
        upkeep::delete(&self.config, team, run).await
    }

    pub async fn admit(
        self: &Arc<Self>,
        team: &Team,
        run: &RunId,
        nodes: u16,
    ) -> anyhow::Result<Option<SocketAddrV4>> {
        let claim = self.claim_here(team, run).await?;
        let mut occupancy = self.occupancy.lock().await;
        match &mut *occupancy {
            Occupancy::Closed => anyhow::bail!("this machine's agent is stopping"),
            Occupancy::Let(same) if same.hosted_run.claim.is_same_grant(&claim) => {
                if let Some(next) = same.hosted_run.next_segment(&self.store(), claim, nodes).await? {
                    *same = self.host(next);
                }
                return Ok(same.hosted_run.tunnel);
            }
            Occupancy::Let(other) => {
                // Revisions go back when etcd is restored from a backup, so a lower one proves nothing.
                let hosted = &other.hosted_run.claim;
                ensure!(
                    hosted.revision < claim.revision
                        || self.store().get(&Claim::key(&hosted.value.run)).await?.as_ref() != Some(hosted)
                            && self.claim_here(team, run).await? == claim,
                    "run {run} has ended"
                )
            }
            Occupancy::Free | Occupancy::Lent(_) => {}
        }
        // The previous run's claim has ended, or the new claim could not name this machine.
        self.vacate(&mut occupancy).await;
        self.discard_disks(Some(&claim.value)).await;
        if let Some(why) = reserve::objection(&self.config, team, run).await? {
            anyhow::bail!(why);
        }
        let hosted_run = HostedRun::set_up(self.config.clone(), &self.store(), claim, nodes).await?;
        let tunnel = hosted_run.tunnel;
        *occupancy = Occupancy::Let(self.host(hosted_run));
        debug!("hosting run {run} of team {team}");
        Ok(tunnel)
    }

    fn host(self: &Arc<Self>, hosted_run: HostedRun) -> Hosting {
        *self.call_rates.tenant.lock() = Some(hosted_run.claim.value.team.clone());
        let hosted_run = Arc::new(hosted_run);
        let following = AbortOnDropHandle::new(tokio::spawn(self.clone().follow(hosted_run.clone())));
        Hosting { hosted_run, _following: following }
    }

    pub async fn close(&self) {
        let mut occupancy = self.occupancy.lock().await;
        self.vacate(&mut occupancy).await;
        *occupancy = Occupancy::Closed;
        self.lease().give_up(&self.store()).await;
    }

    async fn follow(self: Arc<Self>, hosted_run: Arc<HostedRun>) {
        // A local agent lives exactly as long as its run is wanted.
        let is_controlled =
            || async { Ok(!self.config.folders.is_fleet() || hosted_run.is_controlled_from_here().await?) };
        tokio::select! {
            () = self.claim_ended(&hosted_run) => {}
            never = renewal::keep_renewing(|| self.store(), &hosted_run.claim, is_controlled) => match never {},
            never = self.guard_reserve(&hosted_run) => match never {},
            never = hosted_run.keep_committing_exits() => match never {},
        }
        // Use a separate task, because removing the run aborts this one.
        tokio::spawn(async move {
            let mut occupancy = self.occupancy.lock().await;
            if matches!(&*occupancy, Occupancy::Let(hosting) if Arc::ptr_eq(&hosting.hosted_run, &hosted_run))
            {
                self.vacate(&mut occupancy).await;
                self.discard_disks(None).await;
                self.vacated.notify_one();
            }
        });
    }

    async fn guard_reserve(self: &Arc<Self>, hosted_run: &Arc<HostedRun>) -> Infallible {
        if let Folders::Fleet(_) = self.config.folders {
            let why = tokio::select! {
                why = reserve::await_exhaustion(&self.config, &hosted_run.claim.value.team) => Problem::new(Cause::DiskFull, why),
                why = memory_guard::await_exhaustion(&self.config) => Problem::new(Cause::LowMemory, why),
            };
            warn!("stopping run {} here, because {}", hosted_run.claim.value.run, why.detail);
            let (host, hosted_run) = (self.clone(), hosted_run.clone());
            // The task is not aborted halfway, and the lock keeps it from removing the next run's files.
            tokio::spawn(async move {
                let occupancy = host.occupancy.lock().await;
                if matches!(&*occupancy, Occupancy::Let(hosting) if Arc::ptr_eq(&hosting.hosted_run, &hosted_run))
                    && let Err(error) = hosted_run.evict(why).await
                {
                    error!("run {} has left something behind: {error:#}", hosted_run.claim.value.run);
                }
            });
        }
        std::future::pending().await
    }

    async fn claim_ended(&self, hosted_run: &HostedRun) {
        let mut claim = self.store().watch(&Claim::key(&hosted_run.claim.value.run));
        loop {
            match claim.next().await {
                Ok(Some(claim))
                    if claim.is_same_grant(&hosted_run.claim) && claim.value.holds(&self.config.name) => {}
                Ok(_) => return,
                Err(error) => {
                    warn!(
                        "can't tell whether run {} still holds this machine: {error}",
                        hosted_run.claim.value.run
                    );
                    sleep(Claim::TTL / 8).await;
                }
            }
        }
    }

    /// Removes the kept disks of every run except `keeping`. Those runs have left this machine, even if they
    /// still hold others.
    async fn discard_disks(&self, keeping: Option<&Claim>) {
        if let Err(error) = disks::discard_all_but(&self.config, keeping).await {
            warn!("an ended run's disks stay until the next pruning: {error:#}");
        }
    }

    async fn vacate(&self, occupancy: &mut Occupancy) {
        *self.call_rates.tenant.lock() = None;
        let hosting = match std::mem::replace(occupancy, Occupancy::Free) {
            Occupancy::Let(hosting) => hosting,
            Occupancy::Lent(lending) => return self.end_loan(lending).await,
            Occupancy::Free | Occupancy::Closed => return,
        };
        if let Err(error) = hosting.hosted_run.tear_down().await {
            error!("run {} has left something behind: {error:#}", hosting.hosted_run.claim.value.run);
        }
    }
}
