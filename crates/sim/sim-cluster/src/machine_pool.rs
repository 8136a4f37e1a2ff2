//! Gives each client's program a machine to itself.
//!
//! In a sandbox, each starts with an empty `/tmp` and `/data`. A command that found an earlier one's files could fail, and
//! that would count against the store.

use std::collections::BTreeMap;
use std::net::Ipv4Addr;

use anyhow::Result;
use parking_lot::Mutex;
use sim_supervisor::GuestId;

use crate::{Cluster, Guest, Machine};

pub struct MachinePool {
    cluster: Cluster,
    is_offline: bool,
    /// Each with the last guest that it ran.
    machines: Mutex<Vec<(Machine, Option<GuestId>)>>,
}

impl MachinePool {
    pub fn new(cluster: &Cluster) -> MachinePool {
        MachinePool { cluster: cluster.clone(), is_offline: false, machines: Mutex::default() }
    }

    /// Machines that have no route to anywhere.
    pub fn offline(cluster: &Cluster) -> MachinePool {
        MachinePool { is_offline: true, ..MachinePool::new(cluster) }
    }

    /// As [`Machine::spawn`].
    pub fn spawn(&self, command: &[String], env: &BTreeMap<String, String>) -> Result<Guest> {
        let mut machines = self.machines.lock();
        let is_running = |guest| self.cluster.with(|world| world.clients.is_running(guest));
        let (machine, last_guest) =
            match machines.iter().position(|(_, guest)| !guest.is_some_and(is_running)) {
                Some(free) => {
                    let index = machines[free].0.index();
                    self.cluster.with(|world| world.simulation.wipe(index))?;
                    &mut machines[free]
                }
                None => machines.push_mut((self.cluster.add_machine(self.is_offline)?, None)),
            };
        let guest = machine.spawn(command, env)?;
        *last_guest = Some(guest.process.id());
        Ok(guest)
    }

    /// The far end of each connection from these machines, open or closed, that has sent what is not yet acknowledged.
    pub fn peers_with_unacked_bytes(&self) -> Result<Vec<Ipv4Addr>> {
        let mut peers = Vec::new();
        for (machine, _) in &*self.machines.lock() {
            peers.extend(self.cluster.with(|world| world.simulation.inspect(machine.index()))?.unacked_peers);
        }
        Ok(peers)
    }
}
