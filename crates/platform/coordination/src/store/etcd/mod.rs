//! The coordination store of a fleet: etcd.
//!
//! etcd's leases tie keys together, but etcd never times them. In etcd 3.4 a leader that wakes from a freeze
//! revokes every lease that it has not seen renewed, even if its successor has, so one slow machine could
//! stop a whole fleet. Instead, a renewal is a write to the lease's heartbeat key, and the [`sweeper`]
//! expires a lease with a compare-and-write that fails if that key has been written since.
//!
//! Every lease ends if etcd has lost any write, as when it is restored from a backup. The [`marker`] notices that.

mod marker;
mod members;
mod sweeper;
mod watches;

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use etcd::kv::{self, Compare, Request, Txn};
use etcd::{Method, lease};
use rpc::{Dialer, Team};

use self::marker::Marker;
use self::members::Members;
use self::watches::Watches;
use super::backend::{Batch, Snapshot, Span, Stored, Waited, Write};
use super::key::ROOT;
use super::{Backend, Error, LeaseId, Revision};
use crate::watch;

/// The prefix of the heartbeat keys: one for each lease, named by its id. Each holds the TTL in milliseconds,
/// or [`ENDED`].
const HEARTBEATS: &str = "/faultline/leases/";
const ENDED: &str = "0";
/// Written by an agent that finds a write lost, and read with the heartbeats. No earlier lease is renewed, and the
/// sweeper ends them all.
const RESTORED: &str = "/faultline/leases/restored";
/// The same key, within the whole coordination store.
pub(crate) const LAST_RESTORE: super::Key<()> = super::Key::new("leases/restored");
const CENTURY_S: i64 = 100 * 365 * 24 * 3600;

pub struct Etcd {
    members: Members,
    /// Shared with every reopened handle, so that the renewals of an agent's lease check all of its writes.
    marker: Arc<Marker>,
    /// The sweeper's progress key, as the latest renewal through this handle or a reopened one found it.
    progress: watch::Sender<Option<Stored>>,
    watches: Watches,
}

impl Etcd {
    pub fn new(members: Vec<SocketAddr>, dialer: Dialer) -> Self {
        let (progress, watches) = Default::default();
        Self { members: Members::new(members, dialer), marker: Arc::new(Marker::new()), progress, watches }
    }

    async fn call<M: Method>(&self, request: M) -> Result<M::Reply, Error> {
        self.members.attempt(|client| async move { client.call(request).await }).await
    }

    async fn write_heartbeat(&self, lease: LeaseId, new_ttl: Option<Duration>) -> Result<bool, Error> {
        let key = heartbeat(lease);
        let value = new_ttl.map(|ttl| ttl.as_millis().to_string().into()).unwrap_or_default();
        let beat = kv::Put {
            key: key.clone().into(),
            value,
            ignore_value: new_ttl.is_none(),
            ignore_lease: true,
            ..Default::default()
        };
        let compare = vec![Compare::holds_other_than(&*key, ENDED)];
        let success = vec![
            Request::Put(beat).into(),
            read_step(&key),
            read_step(RESTORED),
            read_step(sweeper::PROGRESS),
        ];
        let reply = self.write(Txn { compare, success, failure: Vec::new() }).await?;
        if reply.succeeded {
            self.progress.send_replace(reply.found(sweeper::PROGRESS).cloned().map(stored));
        }
        match reply.found(&key).zip(reply.found(RESTORED)) {
            Some((beat, restored)) if beat.create_revision < restored.mod_revision => {
                self.revoke(lease).await.map(|()| false)
            }
            _ => Ok(reply.succeeded),
        }
    }
}

#[async_trait]
impl Backend for Etcd {
    fn reopen(&self) -> Arc<dyn Backend> {
        let (marker, progress) = (self.marker.clone(), self.progress.clone());
        Arc::new(Self { members: self.members.reopen(), marker, progress, watches: Watches::default() })
    }

    async fn read(&self, span: &Span) -> Result<Snapshot, Error> {
        let (key, range_end) = range(span);
        let found = self.call(kv::Range { key, range_end, ..Default::default() }).await?;
        Ok(Snapshot {
            revision: Revision(found.header.revision),
            stored: found.kvs.into_iter().map(stored).collect(),
        })
    }

    /// Reads one key of each team, and skips the rest, which may be gigabytes.
    async fn teams(&self) -> Result<Vec<Team>, Error> {
        let (mut teams, all) = (Vec::new(), format!("{ROOT}teams/"));
        let mut key = all.clone().into_bytes();
        loop {
            let first = kv::Range { key, range_end: kv::prefix_end(&all), limit: 1, ..Default::default() };
            let Some(found) = self.call(first).await?.kvs.pop().map(stored) else { return Ok(teams) };
            let name = found.key[all.len()..].split('/').next().unwrap_or_default();
            teams.extend(name.parse::<Team>());
            key = kv::prefix_end(&format!("{all}{name}/"));
        }
    }

    async fn apply(&self, batch: &Batch) -> Result<Option<Revision>, Error> {
        let compare =
            batch.conditions.iter().map(|one| Compare::written_at(&*one.key, one.revision.0)).collect();
        let success = batch.writes.iter().map(|write| request(write).into()).collect();
        let txn = Txn { compare, success, failure: Vec::new() };
        let reply = match batch.writes.is_empty() {
            // With no step, a member would answer from its own copy. A read of any key makes it ask the leader.
            true => self.call(Txn { success: vec![read_step(RESTORED)], ..txn }).await?,
            false => self.write(txn).await?,
        };
        Ok(reply.succeeded.then_some(Revision(reply.header.revision)))
    }

    async fn await_change(&self, span: &Span, revision: Revision) -> Result<Waited, Error> {
        self.wait_on_stream(span, revision).await
    }

    async fn grant(&self, ttl: Duration) -> Result<LeaseId, Error> {
        let id = LeaseId::random();
        self.call(lease::Grant { id: id.0, seconds: CENTURY_S }).await?;
        let value = ttl.as_millis().to_string().into();
        let beat = kv::Put { key: heartbeat(id).into(), value, lease: id.0, ..Default::default() };
        self.write(Txn { success: vec![Request::Put(beat).into()], ..Default::default() }).await?;
        Ok(id)
    }

    async fn renew(&self, lease: LeaseId) -> Result<bool, Error> {
        self.write_heartbeat(lease, None).await
    }

    async fn renew_for(&self, lease: LeaseId, ttl: Duration) -> Result<bool, Error> {
        self.write_heartbeat(lease, Some(ttl)).await
    }

    async fn revoke(&self, lease: LeaseId) -> Result<(), Error> {
        match self.call(lease::Revoke { id: lease.0 }).await {
            Ok(_) | Err(Error::Fenced) => Ok(()),
            Err(error) => Err(error),
        }
    }

    async fn expire_leases(&self) {
        sweeper::serve(self).await
    }
}

fn heartbeat(lease: LeaseId) -> String {
    format!("{HEARTBEATS}{:x}", lease.0)
}

fn read_step(key: &str) -> kv::Step {
    Request::Range(kv::Range { key: key.into(), ..Default::default() }).into()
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

#[cfg(test)]
mod tests {
    use std::net::Ipv4Addr;

    use rpc::{Authority, Identity};
    use tokio::time::timeout;

    use super::*;
    use crate::EtcdCluster;
    use crate::store::backend::Condition;

    /// The member can't know whether another has written the key, so any answer may be stale.
    #[tokio::test]
    async fn a_member_with_no_quorum_confirms_no_fence() {
        let (authority, folder) = (Authority::generate().unwrap(), tempfile::tempdir().unwrap());
        let mut cluster =
            EtcdCluster::start(&authority, folder.path(), Ipv4Addr::LOCALHOST.into(), 2).unwrap();
        let dialer = Dialer::new(&authority.issue(&Identity::Agent).unwrap()).unwrap();
        let etcd = Etcd::new(vec![cluster.endpoints()[0]], dialer);
        let conditions = vec![Condition { key: "/faultline/fence".into(), revision: Revision::ABSENT }];
        let fence = Batch { conditions, writes: Vec::new() };
        let confirmed = async { while !matches!(etcd.apply(&fence).await, Ok(Some(_))) {} };
        timeout(Duration::from_secs(60), confirmed).await.unwrap();

        cluster.kill(1).unwrap();
        assert!(etcd.apply(&fence).await.is_err());
    }
}
