//! A way into a fleet: where its store is, and who we are there.

use rand::seq::SliceRandom;
use wire::{Credentials, Dialer};

use crate::{Error, Location, Machine, RunId, Store};

#[derive(Clone)]
pub struct Access {
    /// The whole store, of which a team may use only its own part.
    pub store: Store,
    pub dialer: Dialer,
    pub credentials: Credentials,
}

impl Access {
    pub fn new(location: Location, credentials: Credentials) -> anyhow::Result<Self> {
        let dialer = Dialer::new(&credentials)?;
        Ok(Self { store: Store::open(location, dialer.clone()), dialer, credentials })
    }

    /// Our team's part of the store.
    pub fn team(&self) -> anyhow::Result<Store> {
        Ok(self.store.of_team(&self.credentials.team()?))
    }

    /// The part of the store that belongs to one of our team's runs.
    pub fn run(&self, run: &RunId) -> anyhow::Result<Store> {
        Ok(self.store.of_run(&self.credentials.team()?, run))
    }

    /// The same access by way of every agent of the fleet, so that it outlasts the few that were named.
    pub async fn by_any_agent(&self) -> anyhow::Result<Self> {
        let mut agents: Vec<_> = self.machines().await?.iter().map(|machine| machine.agent.socket).collect();
        agents.shuffle(&mut rand::rng());
        Self::new(Location(agents), self.credentials.clone())
    }

    /// Every machine whose agent is alive.
    pub async fn machines(&self) -> Result<Vec<Machine>, Error> {
        self.store.values(&Machine::ALL).await
    }
}
