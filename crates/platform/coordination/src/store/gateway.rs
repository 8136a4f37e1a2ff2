//! The proxy through which agents offer the coordination store to roles and users.
//!
//! Only agents may connect to etcd. Its own permissions can't keep teams apart: in 3.4 a nested
//! transaction skips them altogether. So a team asks an agent, which checks each key against the
//! team's certificate. It also means that a role speaks the same protocol whichever store is behind.

use std::collections::HashMap;
use std::net::{SocketAddr, ToSocketAddrs};
use std::str::FromStr;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use anyhow::Context;
use async_trait::async_trait;
use parking_lot::Mutex;
use rpc::{Address, Client, Dialer, Identity, Request, Router, Team};
use serde::{Deserialize, Serialize};
use tokio::sync::Semaphore;
use tokio::time::timeout;

use super::backend::{Batch, QUIET_LIMIT, Snapshot, Span, Waited, Write};
use super::key::ROOT;
use super::lease_owners::LeaseOwners;
use super::{Backend, Coordinator, Error, LeaseId, Revision};

/// The service name of every agent's listener.
pub const AGENT_SERVICE: &str = "agent";

const MAX_TTL: Duration = crate::timeouts::MAX_SILENCE;
/// For each identity. A team chooses the size of its keys, and each read is held in the agent's memory.
const READS_AT_ONCE: usize = 8;

/// The addresses of some of a fleet's agents. Any one that answers will do.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Location(pub(crate) Vec<SocketAddr>);

impl From<SocketAddr> for Location {
    fn from(agent: SocketAddr) -> Self {
        Self(vec![agent])
    }
}

/// Reads `host:port,host:port`.
impl FromStr for Location {
    type Err = anyhow::Error;

    fn from_str(list: &str) -> anyhow::Result<Self> {
        resolve(list).map(Self)
    }
}

pub fn resolve(list: &str) -> anyhow::Result<Vec<SocketAddr>> {
    let mut addresses = Vec::new();
    for endpoint in list.split(',') {
        let bare = endpoint.trim().trim_start_matches("https://");
        let found = bare.to_socket_addrs();
        addresses.extend(found.with_context(|| format!("can't find {endpoint:?}: write it as HOST:PORT"))?);
    }
    Ok(addresses)
}

#[derive(Serialize, Deserialize)]
struct Read(Span);

#[derive(Serialize, Deserialize)]
struct ListTeams;

#[derive(Serialize, Deserialize)]
struct Apply(Batch);

#[derive(Serialize, Deserialize)]
struct AwaitChange(Span, Revision);

#[derive(Serialize, Deserialize)]
struct GrantLease(Duration);

#[derive(Serialize, Deserialize)]
struct RenewLease(LeaseId);

#[derive(Serialize, Deserialize)]
struct RevokeLease(LeaseId);

rpc::requests! {
    Read => Result<Snapshot, Error>;
    ListTeams => Result<Vec<Team>, Error>;
    Apply => Result<Option<Revision>, Error>;
    AwaitChange => Result<Waited, Error>, within QUIET_LIMIT.saturating_mul(2);
    GrantLease => Result<LeaseId, Error>;
    RenewLease => Result<bool, Error>;
    RevokeLease => Result<(), Error>;
}

impl Coordinator {
    /// Adds the store's requests to an agent's router.
    pub fn offer<S: Send + Sync + 'static>(&self, router: Router<S>) -> Router<S> {
        let gateway = &Arc::new(Gateway {
            backend: self.backend.clone(),
            owners: LeaseOwners::default(),
            reads: Mutex::default(),
        });
        let router = gateway.route(router, |request, Read(span)| async move { request.read(span).await });
        let router = gateway.route(router, |request, ListTeams| async move {
            request.owns(ROOT)?;
            request.backend().teams().await
        });
        let router = gateway.route(router, |request, Apply(batch)| async move { request.apply(batch).await });
        let router = gateway.route(router, |request, AwaitChange(span, revision)| async move {
            request.may_read(&span)?;
            request.backend().await_change(&span, revision).await
        });
        let router = gateway.route(router, |request, GrantLease(ttl)| async move {
            let lease = request.backend().grant(ttl.min(MAX_TTL)).await?;
            request.gateway.owners.record(request.backend(), lease, &request.peer).await.map(|()| lease)
        });
        let router = gateway.route(router, |request, RenewLease(lease)| async move {
            Ok(request.holds(lease).await? && request.backend().renew(lease).await?)
        });
        gateway.route(router, |request, RevokeLease(lease)| async move {
            if request.holds(lease).await? { request.backend().revoke(lease).await } else { Ok(()) }
        })
    }
}

struct Gateway {
    backend: Arc<dyn Backend>,
    owners: LeaseOwners,
    /// The reads that each identity may still begin, by its name.
    reads: Mutex<HashMap<String, Arc<Semaphore>>>,
}

impl Gateway {
    fn route<S: Send + Sync + 'static, R: Request, F>(
        self: &Arc<Self>,
        router: Router<S>,
        handler: fn(ClientRequest, R) -> F,
    ) -> Router<S>
    where
        F: Future<Output = R::Reply> + Send + 'static,
    {
        let gateway = self.clone();
        router.on_from(move |_, peer, request| {
            let reply = handler(ClientRequest { gateway: gateway.clone(), peer }, request);
            async { Ok(reply.await) }
        })
    }
}

/// One request, and who made it.
struct ClientRequest {
    gateway: Arc<Gateway>,
    peer: Identity,
}

impl ClientRequest {
    fn backend(&self) -> &dyn Backend {
        &*self.gateway.backend
    }

    async fn holds(&self, lease: LeaseId) -> Result<bool, Error> {
        self.gateway.owners.allows(self.backend(), lease, &self.peer).await
    }

    async fn read(&self, span: Span) -> Result<Snapshot, Error> {
        self.may_read(&span)?;
        let all_free = || Arc::new(Semaphore::new(READS_AT_ONCE));
        let reads = self.gateway.reads.lock().entry(self.peer.domain()).or_insert_with(all_free).clone();
        let waited = timeout(Read::DEADLINE, reads.acquire()).await;
        let _turn =
            waited.map_err(|_| Error::Unavailable(format!("{} has too many reads waiting", self.peer)))?;
        let mut snapshot = self.backend().read(&span).await?;
        if self.owns(span.start()).is_err() {
            snapshot.stored.iter_mut().for_each(|stored| stored.lease = None);
        }
        Ok(snapshot)
    }

    async fn apply(&self, batch: Batch) -> Result<Option<Revision>, Error> {
        batch.conditions.iter().try_for_each(|condition| self.owns(&condition.key))?;
        batch.writes.iter().try_for_each(|write| match write {
            Write::Put { key, .. } => self.owns(key),
            Write::Delete(span) => self.owns(span.start()),
        })?;
        for write in &batch.writes {
            if let Write::Put { lease: Some(lease), .. } = write
                && !self.holds(*lease).await?
            {
                return Err(Error::Fenced);
            }
        }
        self.backend().apply(&batch).await
    }

    fn may_read(&self, span: &Span) -> Result<(), Error> {
        let is_public = span.start().strip_prefix(ROOT).is_some_and(|path| path.starts_with("public/"));
        if is_public { Ok(()) } else { self.owns(span.start()) }
    }

    fn owns(&self, key: &str) -> Result<(), Error> {
        match &self.peer {
            Identity::Team(team) if key.starts_with(&format!("{ROOT}teams/{team}/")) => Ok(()),
            Identity::Operator if key.starts_with(ROOT) => Ok(()),
            other => Err(Error::Refused(format!("{key} does not belong to {other}"))),
        }
    }
}

pub struct Gateways {
    location: Location,
    dialer: Dialer,
    clients: Vec<Client>,
    /// Counts failures. The count selects the agent to try next.
    failures: AtomicUsize,
}

impl Gateways {
    pub fn new(location: Location, dialer: Dialer) -> Self {
        let address = |&socket| Address { socket, owner: Identity::Agent, service: AGENT_SERVICE.into() };
        let clients = location.0.iter().map(|socket| dialer.client(address(socket))).collect();
        Self { location, dialer, clients, failures: AtomicUsize::new(0) }
    }

    async fn call<T, R: Request<Reply = Result<T, Error>>>(&self, request: R) -> Result<T, Error> {
        let failures = self.failures.load(Ordering::Relaxed);
        let turn =
            failures.checked_rem(self.clients.len()).ok_or(Error::Refused("no agent was named".into()))?;
        let reply = self.clients[turn].call(&request).await.unwrap_or_else(|error| match error {
            rpc::Error::Refused(why) | rpc::Error::Malformed(why) => Err(Error::Refused(why)),
            untrusted if untrusted.is_certificate_error() => {
                Err(Error::Refused(format!("{untrusted}; are these credentials this fleet's?")))
            }
            silence => Err(Error::Unavailable(silence.to_string())),
        });
        if let Err(Error::Unavailable(_)) = reply {
            self.failures.fetch_max(failures + 1, Ordering::Relaxed);
        }
        reply
    }
}

#[async_trait]
impl Backend for Gateways {
    fn reopen(&self) -> Arc<dyn Backend> {
        Arc::new(Self::new(self.location.clone(), self.dialer.clone()))
    }

    async fn read(&self, span: &Span) -> Result<Snapshot, Error> {
        self.call(Read(span.clone())).await
    }

    async fn teams(&self) -> Result<Vec<Team>, Error> {
        self.call(ListTeams).await
    }

    async fn apply(&self, batch: &Batch) -> Result<Option<Revision>, Error> {
        self.call(Apply(batch.clone())).await
    }

    async fn await_change(&self, span: &Span, revision: Revision) -> Result<Waited, Error> {
        self.call(AwaitChange(span.clone(), revision)).await
    }

    async fn grant(&self, ttl: Duration) -> Result<LeaseId, Error> {
        self.call(GrantLease(ttl)).await
    }

    async fn renew(&self, lease: LeaseId) -> Result<bool, Error> {
        self.call(RenewLease(lease)).await
    }

    async fn revoke(&self, lease: LeaseId) -> Result<(), Error> {
        self.call(RevokeLease(lease)).await
    }

    /// Agents expire leases; their clients do not.
    async fn expire_leases(&self) {}
}
