//! The coordination store of a fleet: etcd.
//!
//! etcd's leases tie keys together, but etcd never times them. In etcd 3.4 a leader that wakes from a freeze
//! revokes every lease that it has not seen renewed, even if its successor has, so one slow machine could
//! stop a whole fleet. Instead, a renewal is a write to the lease's heartbeat key, and the [`sweeper`]
//! expires a lease with a compare-and-write that fails if that key has been written since.
//!
//! Every lease ends if etcd has lost the last renewal of any, as when etcd is restored from a backup. Whatever else was
//! committed since the backup is lost too, such as a store's crash, so no holder may go on.

mod members;
mod sweeper;

use std::collections::HashMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use etcd::kv::{self, Compare, Request, Txn};
use etcd::{Method, lease};
use parking_lot::Mutex;
use rpc::Dialer;
use tokio::time::timeout;

use self::members::Members;
use super::backend::{Batch, QUIET_LIMIT, Snapshot, Span, Stored, Write};
use super::{Backend, Error, LeaseId, Revision};

/// The prefix of the heartbeat keys: one for each lease, named by its id. Each holds the TTL in milliseconds,
/// or [`ENDED`].
const HEARTBEATS: &str = "/faultline/leases/";
const ENDED: &str = "0";
/// Written by an agent that finds a renewal lost, and read with the heartbeats. The sweeper ends all earlier leases.
const RESTORED: &str = "/faultline/leases/restored";
/// A watch is sent the values that changed, and needs none. A team chooses their size, and may have thousands of watches.
const MAX_CHANGE_BYTES: usize = 256 << 10;
const CENTURY_S: i64 = 100 * 365 * 24 * 3600;
/// The renewals are forgotten at this number, since most of their leases have expired by then.
const MAX_RENEWALS_KEPT: usize = 65_536;

pub struct Etcd {
    members: Members,
    /// The revision of each lease's last renewal through this handle.
    renewals: Mutex<HashMap<LeaseId, i64>>,
}

impl Etcd {
    pub fn new(members: Vec<SocketAddr>, dialer: Dialer) -> Self {
        Self { members: Members::new(members, dialer), renewals: Mutex::default() }
    }

    async fn call<M: Method>(&self, request: M) -> Result<M::Reply, Error> {
        self.members.attempt(|client| async move { client.call(request).await }).await
    }
}

#[async_trait]
impl Backend for Etcd {
    fn reopen(&self) -> Arc<dyn Backend> {
        Arc::new(Self { members: self.members.reopen(), renewals: Mutex::default() })
    }

    async fn read(&self, span: &Span) -> Result<Snapshot, Error> {
        let (key, range_end) = range(span);
        let found = self.call(kv::Range { key, range_end, ..Default::default() }).await?;
        Ok(Snapshot {
            revision: Revision(found.header.revision),
            stored: found.kvs.into_iter().map(stored).collect(),
        })
    }

    async fn apply(&self, batch: &Batch) -> Result<Option<Revision>, Error> {
        let compare =
            batch.conditions.iter().map(|one| Compare::written_at(&*one.key, one.revision.0)).collect();
        let success = batch.writes.iter().map(|write| request(write).into()).collect();
        let reply = self.call(Txn { compare, success, failure: Vec::new() }).await?;
        Ok(reply.succeeded.then_some(Revision(reply.header.revision)))
    }

    async fn await_change(&self, span: &Span, revision: Revision) -> Result<(), Error> {
        let (key, range_end) = range(span);
        let watch =
            kv::Watch::create(kv::Watched { key, range_end, start_revision: revision.0.saturating_add(1) });
        let open =
            |client: etcd::Client| async move { client.with_reply_limit(MAX_CHANGE_BYTES).open(watch).await };
        let mut changes = self.members.attempt(open).await?;
        let first_change = async {
            while changes.message().await?.is_some_and(|change| change.events.is_empty() && !change.canceled)
            {
            }
            Ok::<_, etcd::Status>(())
        };
        let waited = timeout(QUIET_LIMIT, first_change).await.unwrap_or(Ok(()));
        match waited {
            // Only a change makes a reply that long.
            Err(status) if status.code() == etcd::Code::OutOfRange => Ok(()),
            waited => waited.map_err(|status| Error::Unavailable(status.message().into())),
        }
    }

    async fn grant(&self, ttl: Duration) -> Result<LeaseId, Error> {
        let id = LeaseId::random();
        self.call(lease::Grant { id: id.0, seconds: CENTURY_S }).await?;
        let value = ttl.as_millis().to_string().into();
        self.call(kv::Put { key: heartbeat(id).into(), value, lease: id.0, ..Default::default() }).await?;
        Ok(id)
    }

    async fn renew(&self, lease: LeaseId) -> Result<bool, Error> {
        let beat = kv::Put {
            key: heartbeat(lease).into(),
            ignore_value: true,
            ignore_lease: true,
            ..Default::default()
        };
        let last = self.renewals.lock().get(&lease).copied();
        let mut compare = vec![Compare::holds_other_than(heartbeat(lease), ENDED)];
        compare.extend(last.map(|revision| Compare::written_since(heartbeat(lease), revision)));
        let success = vec![Request::Put(beat).into()];
        // Unlike a read of its own, a read within a write is never stale.
        let failure =
            vec![Request::Range(kv::Range { key: heartbeat(lease).into(), ..Default::default() }).into()];
        let reply = self.call(Txn { compare, success, failure }).await?;
        if reply.succeeded {
            let mut renewals = self.renewals.lock();
            if renewals.len() >= MAX_RENEWALS_KEPT {
                renewals.clear();
            }
            renewals.insert(lease, reply.header.revision);
        } else if let Some(last) = last {
            let mut found = reply.steps.into_iter().filter_map(|step| step.found).flat_map(|found| found.kvs);
            if found.any(|beat| beat.mod_revision < last) {
                self.call(kv::Put { key: RESTORED.into(), value: "null".into(), ..Default::default() })
                    .await?;
            }
            // Another agent, which knows of no lost renewal, could keep the lease alive.
            self.revoke(lease).await?;
        }
        Ok(reply.succeeded)
    }

    async fn revoke(&self, lease: LeaseId) -> Result<(), Error> {
        match self.call(lease::Revoke { id: lease.0 }).await {
            Ok(_) | Err(Error::Fenced) => self.renewals.lock().remove(&lease),
            Err(error) => return Err(error),
        };
        Ok(())
    }

    async fn expire_leases(&self) {
        sweeper::serve(self).await
    }
}

fn heartbeat(lease: LeaseId) -> String {
    format!("{HEARTBEATS}{:x}", lease.0)
}

fn range(span: &Span) -> (Vec<u8>, Vec<u8>) {
    match span {
        Span::Key(key) => (key.clone().into(), Vec::new()),
        Span::Prefix(prefix) => (prefix.clone().into(), kv::prefix_end(prefix)),
    }
}

fn request(write: &Write) -> Request {
    match write.clone() {
        Write::Put { key, json, lease } => {
            let lease = lease.map_or(0, |lease| lease.0);
            Request::Put(kv::Put { key: key.into(), value: json.into(), lease, ..Default::default() })
        }
        Write::Delete(span) => {
            let (key, range_end) = range(&span);
            Request::Delete(kv::Delete { key, range_end })
        }
    }
}

fn stored(pair: kv::KeyValue) -> Stored {
    Stored {
        key: String::from_utf8_lossy(&pair.key).into(),
        json: String::from_utf8_lossy(&pair.value).into(),
        revision: Revision(pair.mod_revision),
        created: Revision(pair.create_revision),
        lease: (pair.lease != 0).then_some(LeaseId(pair.lease)),
    }
}
