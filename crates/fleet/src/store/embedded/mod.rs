//! The coordination store of a run on one machine: a table in the agent's memory.
//!
//! It needs no disk, because every process that uses it dies with that agent.

mod table;

use std::{
    net::{Ipv4Addr, SocketAddr},
    sync::Arc,
    time::Duration,
};

use async_trait::async_trait;
use serde::{Deserialize, Serialize};
use table::{LeaseEnded, Table};
use tokio::{
    sync::watch,
    time::{sleep, timeout},
};
use tokio_util::task::AbortOnDropHandle;
use wire::{Client, Credentials, Listener, Request, Router};

use super::{
    Backend, Error, LeaseId, Location, Revision,
    backend::{Batch, QUIET_LIMIT, Snapshot, Span},
};

const TICK: Duration = Duration::from_millis(100);

/// Serves the store on loopback until it is dropped.
pub struct Embedded {
    location: Location,
    _serving: AbortOnDropHandle<()>,
}

impl Embedded {
    /// Trusts every certificate of the same authority, which is made for one run.
    pub async fn start(credentials: &Credentials) -> anyhow::Result<Self> {
        let socket = SocketAddr::from((Ipv4Addr::LOCALHOST, 0));
        let listener = Listener::bind(socket, "store", credentials, |_| true).await?;
        let location = Location::Embedded(listener.address().clone());
        let serving = tokio::spawn(Arc::new(Server(watch::Sender::new(Table::new()))).serve(listener));
        Ok(Self { location, _serving: AbortOnDropHandle::new(serving) })
    }

    pub fn location(&self) -> Location {
        self.location.clone()
    }
}

struct Server(watch::Sender<Table>);

impl Server {
    async fn serve(self: Arc<Self>, listener: Listener) {
        let router = Router::new(self.clone())
            .on(async |server: Arc<Self>, Read(span)| Ok(server.0.borrow().read(&span)))
            .on(async |server: Arc<Self>, Apply(batch)| Ok(server.change(|table| table.apply(batch))))
            .on(async |server: Arc<Self>, Grant(term)| Ok(server.change(|table| table.grant(term))))
            .on(async |server: Arc<Self>, Renew(lease)| Ok(server.change(|table| table.renew(lease))))
            .on(Self::revoke)
            .on(Self::await_change);
        tokio::join!(listener.serve(router), self.count_time());
    }

    /// Leases age by ticks and not by the clock, so that a stall of this process, during which
    /// nobody could renew, ends none.
    async fn count_time(&self) {
        loop {
            sleep(TICK).await;
            self.change(|table| table.tick(TICK));
        }
    }

    async fn revoke(self: Arc<Self>, Revoke(lease): Revoke) -> anyhow::Result<()> {
        self.change(|table| table.revoke(lease));
        Ok(())
    }

    async fn await_change(self: Arc<Self>, AwaitChange(span, since): AwaitChange) -> anyhow::Result<()> {
        let mut table = self.0.subscribe();
        timeout(QUIET_LIMIT, table.wait_for(|table| table.may_have_changed(&span, since))).await.ok();
        Ok(())
    }

    /// Wakes the watchers if anything was written.
    fn change<T>(&self, change: impl FnOnce(&mut Table) -> T) -> T {
        let mut result = None;
        self.0.send_if_modified(|table| {
            let before = table.revision();
            result = Some(change(table));
            table.revision() != before
        });
        result.expect("the closure has run")
    }
}

#[derive(Serialize, Deserialize)]
struct Read(Span);

#[derive(Serialize, Deserialize)]
struct Apply(Batch);

#[derive(Serialize, Deserialize)]
struct AwaitChange(Span, Revision);

#[derive(Serialize, Deserialize)]
struct Grant(Duration);

#[derive(Serialize, Deserialize)]
struct Renew(LeaseId);

#[derive(Serialize, Deserialize)]
struct Revoke(LeaseId);

wire::requests! {
    Read => Snapshot;
    Apply => Result<Option<Revision>, LeaseEnded>;
    AwaitChange => (), within QUIET_LIMIT.saturating_mul(2);
    Grant => LeaseId;
    Renew => bool;
    Revoke => ();
}

async fn call<R: Request>(client: &Client, request: R) -> Result<R::Reply, Error> {
    client.call(&request).await.map_err(|error| match error {
        wire::Error::Refused(why) | wire::Error::Malformed(why) => Error::Refused(why),
        silence => Error::Unavailable(silence.to_string()),
    })
}

#[async_trait]
impl Backend for Client {
    async fn read(&self, span: &Span) -> Result<Snapshot, Error> {
        call(self, Read(span.clone())).await
    }

    async fn apply(&self, batch: &Batch) -> Result<Option<Revision>, Error> {
        call(self, Apply(batch.clone())).await?.map_err(|LeaseEnded| Error::Fenced)
    }

    async fn await_change(&self, span: &Span, revision: Revision) -> Result<(), Error> {
        call(self, AwaitChange(span.clone(), revision)).await
    }

    async fn grant(&self, term: Duration) -> Result<LeaseId, Error> {
        call(self, Grant(term)).await
    }

    async fn renew(&self, lease: LeaseId) -> Result<bool, Error> {
        call(self, Renew(lease)).await
    }

    async fn revoke(&self, lease: LeaseId) -> Result<(), Error> {
        call(self, Revoke(lease)).await
    }
}
