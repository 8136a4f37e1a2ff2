//! A connection to a fleet: the address of its coordination store, and the caller's credentials.

use rand::seq::SliceRandom;
use rpc::{Credentials, Dialer};

use crate::fleet_hosts::FleetHosts;
use crate::{Coordinator, Error, Location, Machine, Member, Needs, RunId};

#[derive(Clone)]
pub struct Access {
    /// The whole store, of which a team may use only its own part.
    pub store: Coordinator,
    pub dialer: Dialer,
    pub credentials: Credentials,
}

impl Access {
    pub fn new(location: Location, credentials: Credentials) -> anyhow::Result<Self> {
        let dialer = Dialer::new(&credentials)?;
        Ok(Self { store: Coordinator::open(location, dialer.clone()), dialer, credentials })
    }

    /// A copy of this access that dials only the fleet's machines, and the caller's `own` host.
    pub async fn only_to_fleet(self, own: std::net::IpAddr) -> Result<Self, Error> {
        let hosts = FleetHosts::read(self.store.clone(), own).await?;
        Ok(Self { dialer: self.dialer.only_to(std::sync::Arc::new(hosts)), ..self })
    }

    /// Our team's part of the store.
    pub fn team(&self) -> anyhow::Result<Coordinator> {
        Ok(self.store.of_team(&self.credentials.team()?))
    }

    /// The part of the store that belongs to one of our team's runs.
    pub fn run(&self, run: &RunId) -> anyhow::Result<Coordinator> {
        Ok(self.store.of_run(&self.credentials.team()?, run))
    }

    /// A copy of this access that may use any agent of the fleet, so that it survives the loss of the agents
    /// that the user named.
    pub async fn by_any_agent(&self) -> anyhow::Result<Self> {
        let members = self.members_best_first(&Needs::default()).await?;
        let agents = members.iter().map(|member| member.machine.agent.socket).collect();
        Self::new(Location(agents), self.credentials.clone())
    }

    /// The fleet's members in random order, except that those with a suitable build come first, and among
    /// them those in service.
    pub async fn members_best_first(&self, needs: &Needs) -> Result<Vec<Member>, Error> {
        let mut members = Member::all(&self.store).await?;
        members.shuffle(&mut rand::rng());
        members
            .sort_by_key(|member| (!needs.accepts_build(&member.machine), !member.state().is_in_service()));
        Ok(members)
    }

    /// Every machine whose agent is alive.
    pub async fn machines(&self) -> Result<Vec<Machine>, Error> {
        self.store.values(&Machine::ALL).await
    }
}
