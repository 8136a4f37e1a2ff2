//! Who was granted each lease through the gateway. Only that peer may renew it, revoke it or put a key under it.
//!
//! The owner is a key under the lease itself, outside every team's prefix, so all agents see it and it ends with the
//! lease. An agent's own leases have no such key, and so belong to no team.

use std::collections::HashMap;

use parking_lot::Mutex;
use rpc::Identity;

use super::backend::{Batch, Condition, Write};
use super::key::ROOT;
use super::{Backend, Error, LeaseId, Revision};

/// The cache is emptied at this size. A lease that is still in use is then looked up once more.
const MAX_CACHED: usize = 65_536;

/// Caches the owners, which never change, so that a renewal takes one call to the store.
#[derive(Default)]
pub struct LeaseOwners(Mutex<HashMap<LeaseId, Identity>>);

impl LeaseOwners {
    pub async fn record(&self, store: &dyn Backend, lease: LeaseId, owner: &Identity) -> Result<(), Error> {
        let writes = vec![Write::Put { key: key(lease, owner), json: "null".into(), lease: Some(lease) }];
        match store.apply(&Batch { conditions: Vec::new(), writes }).await {
            // The lease has ended already, which its holder learns at its first use.
            Err(Error::Fenced) => Ok(()),
            recorded => recorded.map(|_| self.cache(lease, owner)),
        }
    }

    /// A lease that has ended may belong to nobody, so another's lease looks the same as an ended one.
    pub async fn allows(&self, store: &dyn Backend, lease: LeaseId, peer: &Identity) -> Result<bool, Error> {
        if *peer == Identity::Operator || self.0.lock().get(&lease) == Some(peer) {
            return Ok(true);
        }
        let conditions = vec![Condition { key: key(lease, peer), revision: Revision::ABSENT }];
        let is_owner = store.apply(&Batch { conditions, writes: Vec::new() }).await?.is_none();
        if is_owner {
            self.cache(lease, peer);
        }
        Ok(is_owner)
    }

    fn cache(&self, lease: LeaseId, owner: &Identity) {
        let mut cached = self.0.lock();
        if cached.len() >= MAX_CACHED {
            cached.clear();
        }
        cached.insert(lease, owner.clone());
    }
}

fn key(lease: LeaseId, owner: &Identity) -> String {
    format!("{ROOT}lease-owners/{:x}/{}", lease.0, owner.domain())
}
