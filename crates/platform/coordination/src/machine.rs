//! Membership: a machine is in the fleet while its agent holds a lease.

use anyhow::Context;
use rpc::Address;
use serde::{Deserialize, Serialize};

use crate::timeouts::AGENT_LEASE_TTL;
use crate::{Coordinator, Dir, Error, Lease, MachineName, Revision};

/// A run of a small plan keeps about this many cores busy at its peaks.
pub const CORES_PER_RUN: usize = 2;
const TIMER_LEASES: Dir<()> = Dir::new("timer-leases");

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Machine {
    pub name: MachineName,
    pub agent: Address,
    /// Changes whenever the agent loses what it hosted, so that requests for the previous incarnation are
    /// refused.
    pub incarnation: u32,
    /// The agent's build id.
    pub build: String,
    pub cores: usize,
    pub memory_bytes: u64,
}

/// An agent's lease in the fleet.
pub struct Membership {
    pub lease: Lease,
    /// The whole store. Writes through it fail once the lease has ended.
    pub store: Coordinator,
}

impl Machine {
    pub const ALL: Dir<Machine> = Dir::new("public/machines");

    /// How many small clusters a hunt begins with here.
    pub fn clusters(&self) -> usize {
        self.cores.div_ceil(CORES_PER_RUN)
    }

    /// Joins the fleet, after the lease of this machine's previous agent has expired.
    pub async fn join(&self, store: &Coordinator) -> anyhow::Result<Membership> {
        let key = Self::ALL.key(&self.name);
        if store.get(&key).await?.is_some() {
            tokio::select! {
                vacated = store.wait_for_absence(&key) => vacated?,
                outlasted = await_lease_expiry(store) => outlasted?,
            }
        }

        let lease = Lease::take(store, AGENT_LEASE_TTL).await?;
        let store = store.held_under(lease.id());
        let join = store.transaction().require(&key, Revision::ABSENT).put_under(lease.id(), &key, self);
        let taken = || format!("another agent is named {}; give this one another --name", self.name);
        let revision = join.commit().await?.with_context(taken)?;
        Ok(Membership { store: store.fenced_by(&key, revision), lease })
    }
}

/// Waits until any machine lease that is no longer renewed must have expired. A timer can't tell, because
/// leases do not age while etcd is slow, so this takes a lease with the same TTL and waits for it to expire.
async fn await_lease_expiry(store: &Coordinator) -> Result<(), Error> {
    let lease = store.grant(AGENT_LEASE_TTL * 2).await?;
    let key = TIMER_LEASES.key(lease.0);
    store.held_under(lease).transaction().put_under(lease, &key, &()).commit().await?;
    store.wait_for_absence(&key).await
}
