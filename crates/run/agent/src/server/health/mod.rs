//! An agent's checks of its own machine, which decide whether runs are given it.
//!
//! A run can itself fill a disk or use up the memory. So a problem that is seen while the machine hosts a run
//! is published at once, for that run's controller to act on, and is cleared as soon as it passes. Only a
//! problem that is seen while the machine is free starts a probation. A team therefore can't take machines
//! out of service beyond its own run.

mod certificates;
mod host;
mod network;
mod probation;

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use coordination::{Coordinator, Health, LeaseId};
use sandbox::{Ability, Capabilities};
use tokio::sync::Mutex;
use tracing::{info, warn};

use self::certificates::CertificateCheck;
use self::host::HostCheck;
use self::probation::Probation;
use super::reserve::Reserve;
use super::{Config, blocking};

pub use host::{MEMORY_CHECK, SPACE_CHECK};
pub use network::{CHECK as NETWORK_CHECK, NetworkCheck};

/// The operator's settings for the checks.
#[derive(Clone, Copy, Debug, Default)]
pub struct HealthLimits {
    /// How long a sick machine must pass every check before it is given to a run again.
    pub probation: Duration,
    /// The limit on the fastest of five small synced writes on a free machine.
    pub max_sync_time: Duration,
    /// The limit on the fastest probe to another machine.
    pub max_round_trip: Duration,
}

/// Testing the kernel's features makes namespaces under a kernel-wide lock, so a successful test is seldom
/// repeated.
const TRIAL_INTERVAL: Duration = Duration::from_secs(15 * 60);
const INTERVAL_WHEN_FREE: Duration = Duration::from_secs(10);
/// A run's roles must leave a sick machine before the store seems not to recover.
const INTERVAL_WHEN_HOSTING: Duration = Duration::from_secs(3);

type Problems = BTreeMap<String, String>;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum MachineUse {
    Free,
    Hosting,
    /// A run's set-up has failed, and the run asks whether this machine is the cause.
    FailedSetUp,
}

pub struct Checks {
    config: Config,
    pub network: NetworkCheck,
    /// The latest trial of the kernel's features, and when it was.
    trial: Mutex<Option<(Capabilities, Instant)>>,
    state: Mutex<State>,
}

struct State {
    host: HostCheck,
    certificates: CertificateCheck,
    probation: Probation,
    published: Option<(LeaseId, Health)>,
}

impl Checks {
    pub fn new(config: Config) -> Checks {
        let probation = Probation::new(config.limits.probation);
        let state = Mutex::new(State {
            host: HostCheck::default(),
            certificates: CertificateCheck::default(),
            probation,
            published: None,
        });
        Checks { network: NetworkCheck::new(config.clone()), config, trial: Mutex::default(), state }
    }

    pub fn interval(&self, machine_use: MachineUse) -> Duration {
        let usual = if machine_use == MachineUse::Free { INTERVAL_WHEN_FREE } else { INTERVAL_WHEN_HOSTING };
        usual.min(self.config.limits.probation / 2).max(Duration::from_millis(100))
    }

    /// Tries the kernel's features again, unless the last trial is `good_enough` at its age.
    pub async fn capabilities(
        &self,
        good_enough: impl FnOnce(&Capabilities, Duration) -> bool,
    ) -> anyhow::Result<Capabilities> {
        let mut trial = self.trial.lock().await;
        if let Some((known, at)) = &*trial
            && good_enough(known, at.elapsed())
        {
            return Ok(known.clone());
        }
        let confinement = self.config.confinement();
        let capabilities = blocking(move || Ok(sandbox::capabilities(&confinement))).await?;
        Ok(trial.insert((capabilities, Instant::now())).0.clone())
    }

    /// Runs every check. `machine_use` is asked before and after, since a run may come or go meanwhile.
    pub async fn run(&self, machine_use: impl Fn() -> MachineUse) -> anyhow::Result<Health> {
        let (mut state, before) = (self.state.lock().await, machine_use());
        let good_enough = |known: &Capabilities, age| match before {
            MachineUse::Free if known.are_all_there() => age < TRIAL_INTERVAL,
            MachineUse::Free => age < self.config.limits.probation / 2,
            MachineUse::Hosting => true,
            MachineUse::FailedSetUp => false,
        };
        let capabilities = self.capabilities(good_enough).await?;
        let state = &mut *state;
        let (host, (certificate_hours, certificate), network) = tokio::join!(
            state.host.run(&self.config, before == MachineUse::Free),
            state.certificates.run(&self.config, before == MachineUse::Free),
            self.network.run(capabilities.overlay.is_ok())
        );
        let (space, mut problems) = host;
        problems.extend(network.map(|why| (network::CHECK.to_owned(), why)));
        let is_free = [before, machine_use()] == [MachineUse::Free; 2];
        problems.extend(
            certificate
                .filter(|_| is_free || before != MachineUse::Free)
                .map(|why| ("certificate".to_owned(), why)),
        );
        let (problems, recovering) = state.probation.update(problems, is_free, Instant::now());
        Ok(Health {
            problems,
            recovering,
            abilities: Ability::ALL.map(|ability| (ability.to_string(), capabilities.of(ability))).into(),
            disk_bytes: space.total,
            free_disk_bytes: Reserve::of(&self.config, space).room_for_run(0),
            certificate_hours,
            tunnel: self.network.address(),
        })
    }

    /// Writes the health only if it has changed, so that etcd's load does not grow with the number of checks.
    pub async fn publish(&self, health: &Health, store: &Coordinator, lease: LeaseId) -> anyhow::Result<()> {
        let mut state = self.state.lock().await;
        let old = state.published.as_ref().filter(|(under, _)| *under == lease).map(|(_, old)| old);
        if old.is_some_and(|old| !is_news(old, health)) {
            return Ok(());
        }
        match old {
            _ if health.is_sick() => warn!("this machine is sick: {}", health.describe_problems()),
            Some(old) if !old.problems.is_empty() && health.problems.is_empty() => {
                info!("this machine is in service again");
            }
            _ => {}
        }
        store.transaction().put_under(lease, &Health::ALL.key(&self.config.name), health).commit().await?;
        state.published = Some((lease, health.clone()));
        Ok(())
    }
}

fn is_news(old: &Health, new: &Health) -> bool {
    !old.problems.keys().eq(new.problems.keys())
        || !old.lacks().map(|(name, _)| name).eq(new.lacks().map(|(name, _)| name))
        || (old.recovering, old.tunnel, old.certificate_hours)
            != (new.recovering, new.tunnel, new.certificate_hours)
        || old.free_disk_bytes.abs_diff(new.free_disk_bytes) > old.free_disk_bytes / 10
}
