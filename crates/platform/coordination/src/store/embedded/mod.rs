//! The coordination store of a run on one machine: a table in the agent's memory.
//!
//! It needs no disk, because every process that uses it dies with that agent.

mod table;

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use tokio::time::{sleep, timeout};

use self::table::Table;
use super::backend::{Batch, QUIET_LIMIT, Snapshot, Span, Waited};
use super::{Backend, Error, LeaseId, Revision};
use crate::watch;

const TICK: Duration = Duration::from_millis(100);

#[derive(Clone)]
pub struct Embedded(watch::Sender<Table>);

impl Embedded {
    pub fn new() -> Self {
        Self(watch::Sender::new(Table::new()))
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

#[async_trait]
impl Backend for Embedded {
    fn reopen(&self) -> Arc<dyn Backend> {
        Arc::new(self.clone())
    }

    async fn read(&self, span: &Span) -> Result<Snapshot, Error> {
        Ok(self.0.borrow().read(span))
    }

    async fn apply(&self, batch: &Batch) -> Result<Option<Revision>, Error> {
        self.change(|table| table.apply(batch.clone()))
    }

    async fn await_change(&self, span: &Span, revision: Revision) -> Result<Waited, Error> {
        let mut table = self.0.subscribe();
        timeout(QUIET_LIMIT, table.wait_for(|table| table.may_have_changed(span, revision))).await.ok();
        Ok(Waited::MayHaveChanged)
    }

    async fn grant(&self, ttl: Duration) -> Result<LeaseId, Error> {
        Ok(self.change(|table| table.grant(ttl)))
    }

    async fn renew(&self, lease: LeaseId) -> Result<bool, Error> {
        Ok(self.change(|table| table.renew(lease, None)))
    }

    async fn renew_for(&self, lease: LeaseId, ttl: Duration) -> Result<bool, Error> {
        Ok(self.change(|table| table.renew(lease, Some(ttl))))
    }

    async fn revoke(&self, lease: LeaseId) -> Result<(), Error> {
        self.change(|table| table.revoke(lease));
        Ok(())
    }

    /// Leases age by ticks and not by the clock, so that no lease expires because this process stalled and
    /// could not serve renewals.
    async fn expire_leases(&self) {
        loop {
            sleep(TICK).await;
            self.change(|table| table.tick(TICK));
        }
    }
}
