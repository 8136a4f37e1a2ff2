//! The addresses that a role may dial.
//!
//! A role reads addresses from its team's keys, and its sockets are on the host's network. Only agents can write the
//! list of machines, so a role checks each address against that list. The port must be an agent's, or one of those on
//! which roles listen.

use std::collections::HashSet;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::ops::RangeInclusive;

use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use rpc::{Credentials, HostFilter, Identity, Listener};

use crate::{Coordinator, Error, Machine};

/// Above the ports that Linux gives out by default, so that no other program gets one by chance.
pub const ROLE_PORTS: RangeInclusive<u16> = 61_000..=65_535;
/// That many fail by chance once in 10^30 times, even if half of the ports are taken.
const MAX_BINDS: usize = 100;

/// Listens where other roles may dial, for those of the same team.
pub async fn listen_as_role(
    host: IpAddr,
    service: &str,
    credentials: &Credentials,
) -> anyhow::Result<Listener> {
    let is_taken = |error: &anyhow::Error| {
        error.downcast_ref().is_some_and(|it: &io::Error| it.kind() == io::ErrorKind::AddrInUse)
    };
    for _ in 0..MAX_BINDS {
        let (socket, team) =
            (SocketAddr::new(host, rand::random_range(ROLE_PORTS)), Identity::Team(credentials.team()?));
        match Listener::bind(socket, service, credentials, move |peer| *peer == team).await {
            Err(error) if is_taken(&error) => {}
            bound => return bound,
        }
    }
    anyhow::bail!("{host} has hardly a free TCP port from {} up; stop what is using them", ROLE_PORTS.start())
}

pub struct FleetHosts {
    store: Coordinator,
    own: IpAddr,
    /// An agent stays here after it leaves the fleet, since one that has lost its lease still serves its nodes.
    agents: Mutex<HashSet<SocketAddr>>,
}

impl FleetHosts {
    /// Reads the list at once, so that a later outage of the coordination store delays no connection.
    pub async fn read(store: Coordinator, own: IpAddr) -> Result<FleetHosts, Error> {
        let hosts = FleetHosts { store, own, agents: Mutex::default() };
        hosts.refresh().await.map(|()| hosts)
    }

    async fn refresh(&self) -> Result<(), Error> {
        let machines = self.store.values(&Machine::ALL).await?;
        self.agents.lock().extend(machines.iter().map(|machine| machine.agent.socket));
        Ok(())
    }

    fn allow(&self, address: SocketAddr) -> Result<(), String> {
        let (agents, host) = (self.agents.lock(), address.ip());
        if host != self.own && agents.iter().all(|agent| agent.ip() != host) {
            return Err(format!("{host} is not a machine of this fleet"));
        }
        let is_ours = ROLE_PORTS.contains(&address.port()) || agents.contains(&address);
        is_ours.then_some(()).ok_or_else(|| format!("{address} is the port of no agent and no role"))
    }
}

impl HostFilter for FleetHosts {
    fn check(&self, address: SocketAddr) -> BoxFuture<'_, Result<(), String>> {
        async move {
            if self.allow(address).is_err() {
                self.refresh().await.map_err(|error| error.to_string())?;
            }
            self.allow(address)
        }
        .boxed()
    }
}
