//! What the driver asks of a model's workload, whichever engine runs it.

use std::collections::BTreeSet;
use std::sync::Arc;

use adapters::async_trait;
use history::{NodeId, Time};
use recorder::{WorkerHandle, Writer};
use tokio_util::sync::CancellationToken;

use crate::availability::waits::Retry;
use crate::engine::context::WorkerContext;
use crate::engine::lanes::Lanes;
use crate::generate::restores::Restores;
use crate::progress::Scoreboard;
use crate::{Drain, Drained, Search, Searched, Settings};

/// The phases of a run, for one model. Each fails only if the record does, and leaves nothing in flight.
#[async_trait]
pub trait Workload: Send {
    /// Offers operations until `stop`. The run's load began at `since`.
    async fn load(&mut self, since: Time, stop: CancellationToken) -> anyhow::Result<()>;

    /// How a write that waits is sent again.
    fn retry_of_writes(&self) -> Retry;

    /// Retries the writes that wait after the load, until each is served or has had its limit.
    async fn retry_last_writes(&mut self) -> anyhow::Result<()>;

    /// Removes what a final read could not see past. An early drain is given up once the load has `resumed`.
    async fn drain(&mut self, _drain: Drain, _resumed: Option<CancellationToken>) -> anyhow::Result<Drained> {
        Ok(Drained::Yes)
    }

    /// Looks again for messages that the drain did not find.
    async fn search(
        &mut self,
        _search: Search,
        _resumed: Option<CancellationToken>,
    ) -> anyhow::Result<Searched> {
        Ok(Searched::No { why: "the model has no queues".into() })
    }

    /// Decides its own and the `inherited` [suspects](crate::reads::watchlist) while the load is suspended, or until it has `resumed`.
    async fn read_settled(
        &mut self,
        _inherited: Vec<results::SuspectGroup>,
        _resumed: CancellationToken,
    ) -> anyhow::Result<()> {
        Ok(())
    }

    /// Gives each of these keys its final read. Returns `silent`, and any other node that was given up on.
    async fn read_finally(
        &mut self,
        keys: Vec<u64>,
        silent: BTreeSet<NodeId>,
    ) -> anyhow::Result<BTreeSet<NodeId>>;
}

/// What every workload is built from.
pub struct Resources {
    pub settings: Settings,
    pub worker_context: Arc<WorkerContext>,
    pub writer: Writer,
    /// One record handle for each worker.
    pub handles: Vec<WorkerHandle>,
    pub lanes: Lanes,
    pub scoreboard: Scoreboard,
    pub restores: Restores,
}
