//! The `lock` model on etcd's leases.
//!
//! A lock is a key that is attached to a lease and never rewritten, so its revision is the fencing token. The resource is
//! a second key, written in a transaction that compares that revision.

use std::time::Duration;

use etcd::kv::{Compare, Delete, Put, Request, Txn, TxnReply};
use etcd::lease::{Grant, KeepAlive};
use history::lock::{Call, Reply, Token};

use super::{Member, only_pair, put, range, uncertain};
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
        if only_pair(self.call(range(lock)).await?.kvs).is_some() {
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
        let held =
            only_pair(self.call(range(lock)).await?.kvs).filter(|held| held.mod_revision as Token == token);
        let Some(held) = held else { return Ok(Reply::NotHeld) };
        let renewal = async { self.client.open(KeepAlive { id: held.lease }).await?.message().await };
        match renewal.await.map_err(uncertain)? {
            Some(renewed) if renewed.seconds > 0 => Ok(Reply::Done),
            // The member may lag, or the lease's key may have yet to be deleted. Neither shows that the lock is free.
            _ => Err(Failure::unknown("the member knows no such lease")),
        }
    }

    async fn read_token(&self, resource: &[u8]) -> Result<Option<Token>, Failure> {
        let serializable = self.reads == plan::EtcdReads::Serializable;
        let found = self.call(etcd::kv::Range { serializable, ..range(resource) }).await?;
        Ok(only_pair(found.kvs).map(|pair| parse_token(&pair.value)))
    }

    async fn if_written_at(&self, lock: &[u8], revision: u64, change: Request) -> Result<TxnReply, Failure> {
        let compare = vec![Compare::written_at(lock, revision as i64)];
        self.call(Txn { compare, success: vec![change.into()], failure: Vec::new() }).await
    }
}

/// No revision is as large as `Token::MAX`, so bytes that no client writes are reported as a token that nobody wrote.
fn parse_token(bytes: &[u8]) -> Token {
    let token = str::from_utf8(bytes).ok().and_then(|text| text.parse::<Token>().ok());
    token.filter(|token| token.to_string().as_bytes() == bytes).unwrap_or(Token::MAX)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_bytes_that_a_client_writes_are_a_token() {
        assert_eq!([b"0".as_slice(), b"70"].map(parse_token), [0, 70]);
        assert_eq!([b"+7".as_slice(), b"007", b"", b"\xff"].map(parse_token), [Token::MAX; 4]);
    }
}
