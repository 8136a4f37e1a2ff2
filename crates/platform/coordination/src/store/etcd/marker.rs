//! Notices that etcd has lost a write that it acknowledged, as when it is restored from a backup.
//!
//! A lower revision is no reliable sign, since other writers soon take it past where it was. So each write of an agent
//! also rewrites the agent's *marker*, a key that nobody else writes, and requires that the marker is as new as the
//! agent's last acknowledged write left it. An agent whose marker is older writes [`RESTORED`], which ends every
//! earlier lease. A store's crash may be among what was lost, so no run may go on.

use etcd::kv::{self, Compare, Request, Txn, TxnReply};
use parking_lot::Mutex;
use tracing::warn;

use super::{Etcd, HEARTBEATS, RESTORED, read_step};
use crate::store::backend::Span;
use crate::store::{Backend, Error};

/// The prefix of the markers: one for each process of an agent.
pub const MARKERS: &str = "/faultline/markers/";

pub struct Marker {
    key: String,
    /// The revision of the latest write that etcd has acknowledged.
    acknowledged: Mutex<i64>,
}

impl Marker {
    pub fn new() -> Self {
        Self { key: format!("{MARKERS}{:016x}", rand::random::<u64>()), acknowledged: Mutex::new(0) }
    }

    fn attach(&self, mut txn: Txn, acknowledged: i64) -> Txn {
        txn.compare.push(Compare::written_since(&*self.key, acknowledged));
        txn.success.push(Request::Put(put_null(&self.key)).into());
        // Unlike a read of its own, a read within a write is never stale.
        txn.failure.push(read_step(&self.key));
        txn
    }
}

impl Etcd {
    /// Applies a transaction that writes, once any loss of an earlier write has been reported.
    pub(super) async fn write(&self, txn: Txn) -> Result<TxnReply, Error> {
        let (marker, txn) = (&*self.marker, &txn);
        loop {
            let send = |client: etcd::Client| async move {
                let (connections, required) = (self.members.connections_made(), *marker.acknowledged.lock());
                Ok((connections, required, client.call(marker.attach(txn.clone(), required)).await?))
            };
            let (connections, required, reply) = self.members.attempt(send).await?;
            if reply.succeeded {
                let mut acknowledged = marker.acknowledged.lock();
                // A restore breaks every connection. A write on a new one has not required this write, and may have
                // hidden its loss.
                if connections != self.members.connections_made() {
                    return Err(Error::Unavailable("the agent reconnected to etcd during a write".into()));
                }
                *acknowledged = reply.header.revision.max(*acknowledged);
                return Ok(reply);
            }
            let found = reply.found(&marker.key).map_or(0, |marker| marker.mod_revision);
            if found >= required {
                return Ok(reply);
            }
            // Otherwise another call has reported the loss.
            if *marker.acknowledged.lock() == required {
                self.report_restore(found).await?;
                let mut acknowledged = marker.acknowledged.lock();
                if *acknowledged == required {
                    *acknowledged = found;
                }
            }
        }
    }

    /// Writes [`RESTORED`], unless that is newer than the revision that the marker has `kept`, or no lease is left from
    /// that revision or before. Either way this agent's own lease ends, and its roles with it. An agent that returns after
    /// hours must not end new runs.
    async fn report_restore(&self, kept: i64) -> Result<(), Error> {
        warn!("etcd has lost a write that it acknowledged, as if it was restored from a backup");
        let heartbeats = self.read(&Span::Prefix(HEARTBEATS.into())).await?.stored;
        if !heartbeats.iter().any(|beat| beat.lease.is_some() && beat.created.0 <= kept) {
            return Ok(());
        }
        let compare = vec![Compare::written_since(RESTORED, kept)];
        let failure = vec![Request::Put(put_null(RESTORED)).into()];
        self.call(Txn { compare, success: Vec::new(), failure }).await.map(drop)
    }
}

fn put_null(key: &str) -> kv::Put {
    kv::Put { key: key.into(), value: "null".into(), ..Default::default() }
}
