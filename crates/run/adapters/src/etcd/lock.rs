//! The `lock` model on etcd's leases.
//!
//! A lock is a key that is attached to a lease and never rewritten, so its revision is the fencing token. The resource is
//! a second key, written in a transaction that compares that revision.

use std::time::Duration;

use etcd::kv::{Compare, Delete, Put, Request, Txn, TxnReply};
use etcd::lease::{Grant, KeepAlive};
use history::lock::{Call, Reply, Token};

use super::{Member, put, range, uncertain};
use crate::{Failure, Key};

impl Member {
    pub(super) async fn lock(&self, group: Key, call: Call, ttl: Duration) -> Result<Reply, Failure> {
        let (lock, resource) =
            (format!("{group}/lock").into_bytes(), format!("{group}/resource").into_bytes());
        let (token, change) = match call {
            Call::Acquire => return self.acquire(&lock, ttl).await,
            Call::Renew { token } => return self.renew(&lock, token).await,
            Call::Read => return self.read_token(&resource).await.map(Reply::Resource),
            Call::Release { token } => {
                (token, Request::Delete(Delete { key: lock.clone(), ..Delete::default() }))
            }
            Call::Write { token } => (token, Request::Put(put(&resource, token.to_string().as_bytes()))),
        };
        Ok(if self.if_written_at(&lock, token, change).await?.succeeded {
            Reply::Done
        } else {
            Reply::NotHeld
        })
    }

    /// A lease that ends up holding no lock is left to expire.
    async fn acquire(&self, lock: &[u8], ttl: Duration) -> Result<Reply, Failure> {
        if !self.call(range(lock)).await?.kvs.is_empty() {
            return Ok(Reply::Busy);
        }
        let lease = self.call(Grant { seconds: ttl.as_secs_f64().ceil() as i64, id: 0 }).await?.id;
        let reply = self.if_written_at(lock, 0, Request::Put(Put { lease, ..put(lock, b"") })).await?;
        Ok(if reply.succeeded {
            Reply::Granted { token: reply.header.revision as Token }
        } else {
            Reply::Busy
        })
    }

    async fn renew(&self, lock: &[u8], token: Token) -> Result<Reply, Failure> {
        let held = self.call(range(lock)).await?.kvs.pop().filter(|held| held.mod_revision as Token == token);
        let Some(held) = held else { return Ok(Reply::NotHeld) };
        let renewal = async { self.client.open(KeepAlive { id: held.lease }).await?.message().await };
        match renewal.await.map_err(uncertain)? {
            Some(renewed) if renewed.seconds > 0 => Ok(Reply::Done),
            // The member may lag, or the lease's key may have yet to be deleted. Neither shows that the lock is free.
            _ => Err(Failure::unknown("the member knows no such lease")),
        }
    }

    async fn read_token(&self, resource: &[u8]) -> Result<Option<Token>, Failure> {
        // No revision is that large, so bytes that are no token are reported as a token that nobody wrote.
        let parse =
            |bytes| String::from_utf8(bytes).ok().and_then(|text| text.parse().ok()).unwrap_or(Token::MAX);
        let serializable = self.reads == plan::EtcdReads::Serializable;
        Ok(self
            .call(etcd::kv::Range { serializable, ..range(resource) })
            .await?
            .kvs
            .pop()
            .map(|pair| parse(pair.value)))
    }

    async fn if_written_at(&self, lock: &[u8], revision: u64, change: Request) -> Result<TxnReply, Failure> {
        let compare = vec![Compare::written_at(lock, revision as i64)];
        self.call(Txn { compare, success: vec![change.into()], failure: Vec::new() }).await
    }
}
