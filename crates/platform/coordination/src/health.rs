//! What each agent says of its own machine, and which machines the operator has drained.
//!
//! Only a machine's own agent can call it sick, so nothing that a team sends takes a machine out of service.
//! Agents of different builds read each other's entries: checks and abilities are strings, and fields have defaults.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::net::SocketAddrV4;

use serde::{Deserialize, Serialize};

use crate::{Coordinator, Dir, Error, Key, Machine, MachineName, Revision, Transaction};

/// The outcome of an agent's latest checks. It is kept under the agent's lease.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Health {
    /// What was seen, by the name of each check that failed.
    pub problems: BTreeMap<String, String>,
    /// Whether the checks pass again. The machine returns to service at the end of its probation.
    pub recovering: bool,
    /// The kernel features, keyed by the names of [`sandbox::Ability`]. An `Err` says why the machine lacks
    /// one.
    pub abilities: BTreeMap<String, Result<(), String>>,
    pub disk_bytes: u64,
    /// The free disk space that a run may use, accurate to 10%.
    pub free_disk_bytes: u64,
    /// The whole hours until the agent's certificate or etcd's expires.
    pub certificate_hours: Option<u64>,
    /// The address at which the agent answers other agents' network probes.
    pub tunnel: Option<SocketAddrV4>,
}

/// An operator's order that a machine take no more runs. It outlives the machine's agent.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Drain {
    pub reason: String,
}

impl Health {
    pub const ALL: Dir<Health> = Dir::new("public/health");

    /// Each problem as `check: what was seen`.
    pub fn describe_problems(&self) -> String {
        describe(self.problems.iter())
    }

    /// Whether a check fails now.
    pub fn is_sick(&self) -> bool {
        !self.problems.is_empty() && !self.recovering
    }

    /// Each ability that the machine lacks, and why.
    pub fn lacks(&self) -> impl Iterator<Item = (&String, &String)> {
        self.abilities.iter().filter_map(|(name, trial)| Some((name, trial.as_ref().err()?)))
    }
}

impl Drain {
    pub const ALL: Dir<Drain> = Dir::new("public/drained");
    /// A key that every drain rewrites. A write that depends on which machines are drained requires its revision.
    const LAST: Key<()> = Key::new("last-drain");

    /// Read this before the members that a decision rests on.
    pub async fn epoch(store: &Coordinator) -> Result<DrainEpoch, Error> {
        Ok(DrainEpoch(store.get(&Self::LAST).await?.map_or(Revision::ABSENT, |entry| entry.revision)))
    }

    /// Drains all of `names`, or none if there has been a drain since `epoch`. Returns which.
    pub async fn apply(
        &self,
        store: &Coordinator,
        names: &[MachineName],
        epoch: DrainEpoch,
    ) -> Result<bool, Error> {
        let start = epoch.transaction(store).put(&Self::LAST, &());
        let all = BTreeSet::from_iter(names)
            .into_iter()
            .fold(start, |all, name| all.put(&Self::ALL.key(name), self));
        Ok(all.commit().await?.is_some())
    }
}

/// The time between one drain and the next.
#[derive(Clone, Copy)]
pub struct DrainEpoch(Revision);

impl DrainEpoch {
    /// A transaction that fails if a machine has been drained since.
    pub(crate) fn transaction(self, store: &Coordinator) -> Transaction<'_> {
        store.transaction().require(&Drain::LAST, self.0)
    }
}

/// A machine whose agent is alive, with the health and drain state that decide whether it can be scheduled.
#[derive(Clone, Debug)]
pub struct Member {
    pub machine: Machine,
    /// `None` until its agent has finished its first checks.
    pub health: Option<Health>,
    pub drain: Option<Drain>,
}

/// Whether a machine is in service. `docs/guides/operating.md` explains each.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum State {
    Healthy,
    Degraded,
    Checking,
    Sick,
    Recovering,
    Drained,
}

impl State {
    pub const ALL: [State; 6] =
        [Self::Healthy, Self::Degraded, Self::Checking, Self::Sick, Self::Recovering, Self::Drained];

    pub fn is_in_service(self) -> bool {
        matches!(self, State::Healthy | State::Degraded)
    }
}

impl fmt::Display for State {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(f)
    }
}

impl Member {
    /// Every member of the fleet, sorted by name.
    pub async fn all(store: &Coordinator) -> Result<Vec<Member>, Error> {
        let dirs = (Machine::ALL, Health::ALL, Drain::ALL);
        let (machines, mut health, mut drains) =
            tokio::try_join!(store.values(&dirs.0), store.list(&dirs.1), store.list(&dirs.2))?;
        let member = |machine: Machine| Member {
            health: health.remove(machine.name.as_str()).map(|entry| entry.value),
            drain: drains.remove(machine.name.as_str()).map(|entry| entry.value),
            machine,
        };
        Ok(machines.into_iter().map(member).collect())
    }

    /// The member with this name, or `None` if its agent is not in the fleet.
    pub async fn named(store: &Coordinator, name: &MachineName) -> Result<Option<Member>, Error> {
        let keys = (Machine::ALL.key(name), Health::ALL.key(name), Drain::ALL.key(name));
        let (machine, health, drain) =
            tokio::try_join!(store.value(&keys.0), store.value(&keys.1), store.value(&keys.2))?;
        Ok(machine.map(|machine| Member { machine, health, drain }))
    }

    pub fn state(&self) -> State {
        match &self.health {
            _ if self.drain.is_some() => State::Drained,
            None => State::Checking,
            Some(health) if health.is_sick() => State::Sick,
            Some(health) if health.recovering => State::Recovering,
            Some(health) if health.lacks().next().is_some() => State::Degraded,
            Some(_) => State::Healthy,
        }
    }

    /// Every reason why the machine is not healthy, each with the name of its check.
    pub fn reasons(&self) -> Vec<(&str, &str)> {
        let drain = self.drain.iter().map(|drain| ("drained", drain.reason.as_str()));
        let failed = self.health.iter().flat_map(|health| health.problems.iter().chain(health.lacks()));
        drain.chain(failed.map(|(check, why)| (check.as_str(), why.as_str()))).collect()
    }
}

/// `check: what was seen; check: what was seen`.
pub fn describe(reasons: impl IntoIterator<Item = (impl fmt::Display, impl fmt::Display)>) -> String {
    reasons.into_iter().map(|(check, why)| format!("{check}: {why}")).collect::<Vec<_>>().join("; ")
}
