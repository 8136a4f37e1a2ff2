//! What a driver does for each model, and the list of them.
//!
//! A workload is written in one of two ways. Stateless operations on single keys are drawn by one loop and handed to
//! idle workers (`WorkerPool`), which costs least. A model whose clients have state implements `SessionWorkload`, and each
//! worker runs it as ordinary async code.

mod lock;
mod log;
mod own;
mod promises;
mod transaction;
mod watch;
mod weak_reads;

use std::collections::BTreeSet;
use std::sync::Arc;

use adapters::async_trait;
use history::{GroupCall, GroupModel, Model, NodeId, Time};
use tokio_util::sync::CancellationToken;

use crate::availability::last_retries::LastRetries;
use crate::availability::waits::{Part, Retry};
use crate::engine::context::WorkerContext;
use crate::engine::job::Retries;
use crate::engine::session::{SessionWorkload, Sessions};
use crate::engine::worker_pool::WorkerPool;
use crate::generate::load::Load;
use crate::queues::drain;
use crate::reads::final_reads::FinalReads;
use crate::workload::{Resources, Workload};
use crate::{Drain, Drained, Search, Searched, Settings};

pub use self::lock::{GRANT as LOCK_GRANT, Holder as LockHolder};
pub use self::watch::Compactions;

pub fn open(resources: Resources, compactions: Arc<parking_lot::Mutex<Compactions>>) -> Box<dyn Workload> {
    let driver = &resources.settings;
    match driver.plan.workload.model {
        Model::Register | Model::Append => Box::new(Values(resources.into())),
        Model::FifoQueue | Model::AtLeastOnceQueue => Box::new(Queues(resources.into())),
        Model::Group(GroupModel::Set(settings)) => promises::open(settings, resources),
        Model::Group(GroupModel::Counter(settings)) => promises::open(settings, resources),
        Model::Group(GroupModel::UniqueIds(settings)) => promises::open(settings, resources),
        Model::Group(GroupModel::Bank(settings)) => promises::open(settings, resources),
        Model::Group(GroupModel::Scan(settings)) => promises::open(settings, resources),
        Model::Group(GroupModel::Eventual(settings)) => promises::open(settings, resources),
        Model::Group(GroupModel::Ttl(settings)) => promises::open(settings, resources),
        Model::Group(GroupModel::Log(settings)) => {
            Sessions::open(log::Logs::new(settings, driver), resources)
        }
        Model::Group(GroupModel::Watch(settings)) => {
            Sessions::open(watch::Watches::new(settings, driver, compactions), resources)
        }
        Model::Group(GroupModel::WeakReads(settings)) => {
            Sessions::open(weak_reads::WeakReads::new(settings, driver), resources)
        }
        Model::Group(GroupModel::Lock(settings)) => {
            Sessions::open(lock::Locks::new(settings, driver), resources)
        }
        Model::Group(GroupModel::Own(settings)) => {
            Sessions::open(own::OwnModel::new(settings, driver, resources.worker_context.clone()), resources)
        }
        Model::Group(GroupModel::Transaction(settings)) => {
            Sessions::open(transaction::Transactions::new(settings, driver), resources)
        }
    }
}

/// See [`SessionWorkload::written_parts`].
pub fn written_parts(call: &GroupCall) -> Vec<Part> {
    match call {
        GroupCall::Log(call) => log::Logs::written_parts(call),
        GroupCall::Watch(call) => watch::Watches::written_parts(call),
        GroupCall::WeakReads(call) => weak_reads::WeakReads::written_parts(call),
        GroupCall::Lock(call) => lock::Locks::written_parts(call),
        GroupCall::Own(call) => own::OwnModel::written_parts(call),
        GroupCall::Transaction(call) => transaction::Transactions::written_parts(call),
        _ => Vec::from_iter((!call.observes()).then_some(0)),
    }
}

/// The load of the models whose operations are stateless and name one key.
struct SingleKey {
    settings: Settings,
    worker_context: Arc<WorkerContext>,
    worker_pool: WorkerPool,
    load: Option<Load>,
}

impl From<Resources> for SingleKey {
    fn from(resources: Resources) -> SingleKey {
        let (settings, worker_context) = (resources.settings.clone(), resources.worker_context.clone());
        SingleKey { settings, worker_context, worker_pool: WorkerPool::new(resources), load: None }
    }
}

impl SingleKey {
    async fn load(&mut self, since: Time, stop: CancellationToken) -> anyhow::Result<()> {
        self.worker_pool.survey().await;
        stop.run_until_cancelled(self.worker_context.follower.fresh()).await;
        let (worker_context, scoreboard) =
            (self.worker_context.clone(), self.worker_pool.scoreboard().clone());
        let load = match self.load.take() {
            Some(suspended) => suspended.resumed(stop),
            None => Load::new(&self.settings, worker_context, scoreboard, since, stop)?,
        };
        self.worker_pool.run(self.load.insert(load)).await
    }

    fn retries(&self) -> Retries {
        Retries::of(&self.settings.plan.workload)
    }

    async fn retry_last_writes(&mut self) -> anyhow::Result<()> {
        let mut retries = LastRetries::new(self.worker_context.clone(), self.retries());
        self.worker_pool.survey().await;
        self.worker_pool.run(&mut retries).await
    }
}

/// Queues, which are read by emptying them.
pub(super) struct Queues(SingleKey);

#[async_trait]
impl Workload for Queues {
    async fn load(&mut self, since: Time, stop: CancellationToken) -> anyhow::Result<()> {
        self.0.load(since, stop).await
    }

    fn retry_of_writes(&self) -> Retry {
        self.0.retries().of_writes()
    }

    async fn retry_last_writes(&mut self) -> anyhow::Result<()> {
        self.0.retry_last_writes().await
    }

    async fn drain(&mut self, request: Drain, resumed: Option<CancellationToken>) -> anyhow::Result<Drained> {
        drain::drain(&mut self.0.worker_pool, &self.0.settings.plan, request, resumed).await
    }

    async fn search(
        &mut self,
        search: Search,
        resumed: Option<CancellationToken>,
    ) -> anyhow::Result<Searched> {
        drain::search(&mut self.0.worker_pool, &self.0.settings.plan, search, resumed).await
    }

    /// The drain leaves a queue unread only if the skew bounds let its last enqueue overlap the answers of "empty".
    async fn read_finally(
        &mut self,
        keys: Vec<u64>,
        silent: BTreeSet<NodeId>,
    ) -> anyhow::Result<BTreeSet<NodeId>> {
        let plan = &self.0.settings.plan;
        let request = Drain { keys, down: silent.iter().copied().collect(), is_early: false };
        Ok(match drain::drain(&mut self.0.worker_pool, plan, request, None).await? {
            Drained::Yes => silent,
            Drained::No { .. } => plan.store.node_ids().collect(),
        })
    }
}

/// Registers and lists, which a read leaves unchanged.
pub(super) struct Values(SingleKey);

#[async_trait]
impl Workload for Values {
    async fn load(&mut self, since: Time, stop: CancellationToken) -> anyhow::Result<()> {
        self.0.load(since, stop).await
    }

    fn retry_of_writes(&self) -> Retry {
        self.0.retries().of_writes()
    }

    async fn retry_last_writes(&mut self) -> anyhow::Result<()> {
        self.0.retry_last_writes().await
    }

    async fn read_finally(
        &mut self,
        keys: Vec<u64>,
        silent: BTreeSet<NodeId>,
    ) -> anyhow::Result<BTreeSet<NodeId>> {
        let SingleKey { settings, worker_pool, .. } = &mut self.0;
        let (timeout, clock) = (worker_pool.final_reads_timeout(&settings.plan), worker_pool.silence_clock());
        let mut reads =
            FinalReads::new(keys, silent, timeout, clock, &settings.plan, worker_pool.survey().await);
        worker_pool.run(&mut reads).await?;
        Ok(reads.into_silent())
    }
}
