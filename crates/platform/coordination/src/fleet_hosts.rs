//! The hosts that a role may dial.
//!
//! A role reads addresses from its team's keys, and its sockets are on the host's network. Only agents can write the
//! list of machines, so a role checks each address against that list.

use std::collections::HashSet;
use std::net::IpAddr;

use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use rpc::HostFilter;

use crate::{Coordinator, Error, Machine};

pub struct FleetHosts {
    store: Coordinator,
    /// A host stays here after it leaves the fleet, since an agent that has lost its lease still serves its nodes.
    seen: Mutex<HashSet<IpAddr>>,
}

impl FleetHosts {
    /// Reads the list at once, so that a later outage of the coordination store delays no connection.
    pub async fn read(store: Coordinator, own: IpAddr) -> Result<FleetHosts, Error> {
        let hosts = FleetHosts { store, seen: Mutex::new([own].into()) };
        hosts.refresh().await.map(|()| hosts)
    }

    async fn refresh(&self) -> Result<(), Error> {
        let machines = self.store.values(&Machine::ALL).await?;
        self.seen.lock().extend(machines.iter().map(|machine| machine.agent.socket.ip()));
        Ok(())
    }

    fn has(&self, host: IpAddr) -> bool {
        self.seen.lock().contains(&host)
    }
}

impl HostFilter for FleetHosts {
    fn check(&self, host: IpAddr) -> BoxFuture<'_, Result<(), String>> {
        async move {
            if !self.has(host) {
                self.refresh().await.map_err(|error| error.to_string())?;
            }
            self.has(host).then_some(()).ok_or_else(|| format!("{host} is not a machine of this fleet"))
        }
        .boxed()
    }
}
