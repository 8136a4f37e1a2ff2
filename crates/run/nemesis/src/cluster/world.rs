//! What the nemesis needs beyond calls and the coordination store: the store's adapter and the run's clock.
//!
//! These use threads, subprocesses and connections to the store, so the simulation replaces them.

use std::sync::Arc;

use adapters::{Launcher, Operator, Shard, async_trait};
use anyhow::Result;
use clock::Bounds;
use clock_sync::Follower;
use coordination::RoleContext;
use futures::future::BoxFuture;
use history::NodeId;
use plan::{Plan, Topology};
use results::event_log::EventLog;

/// Starts those of the given nodes that are stopped.
pub type StartNodes<'a> = &'a (dyn Fn(Vec<NodeId>) -> BoxFuture<'a, Result<()>> + Sync);

/// The methods that [`Cluster`](crate::Cluster) also has are described there.
#[async_trait]
pub trait World: Send + Sync {
    /// Returns once [`World::now`] may be called.
    async fn await_clock(&self);
    fn now(&self) -> Bounds;
    fn log(&self) -> Arc<dyn EventLog>;

    /// Takes each group of nodes through its first start and its setup.
    async fn found(&self, start: StartNodes<'_>) -> Result<()>;
    /// Keeps what [`World::shards`] returns up to date, for as long as it is polled.
    async fn track_leaders(&self);
    async fn shards(&self) -> Result<Vec<Shard>>;
    async fn ready(&self) -> Result<()>;

    fn topology(&self) -> Topology;
    fn set_topology(&self, topology: Topology);
    async fn perform_action(&self, action: &str, node: NodeId) -> Result<String>;
    async fn probe_action(&self, action: &str, node: NodeId, output: &str) -> Result<String>;
    async fn run_check(&self, name: &str, _id: u64) -> Result<(u8, String)> {
        anyhow::bail!("nothing here can run {name}")
    }
    async fn ready_afresh(&self) -> Result<()> {
        Ok(())
    }
    async fn passes_unprompted(&self, _action: &str, _node: NodeId) -> Result<bool> {
        Ok(false)
    }
    async fn finish_trial(&self, _action: &str, _node: NodeId) -> Result<()> {
        Ok(())
    }
}

pub(crate) struct RealWorld {
    operator: Operator,
    follower: Follower,
    log: Arc<dyn EventLog>,
}

impl RealWorld {
    pub fn start(
        context: &RoleContext,
        plan: &Plan,
        launcher: Arc<dyn Launcher>,
        log: Arc<dyn EventLog>,
    ) -> Result<RealWorld> {
        let operator = Operator::new(plan, launcher)?;
        Ok(RealWorld { operator, log, follower: Follower::start(context, context.clock.clone())? })
    }
}

#[async_trait]
impl World for RealWorld {
    async fn await_clock(&self) {
        self.follower.fresh().await
    }

    fn now(&self) -> Bounds {
        self.follower.now()
    }

    fn log(&self) -> Arc<dyn EventLog> {
        self.log.clone()
    }

    async fn found(&self, start: StartNodes<'_>) -> Result<()> {
        self.operator.found(start).await
    }

    async fn track_leaders(&self) {
        self.operator.keep_finding_leaders().await
    }

    async fn shards(&self) -> Result<Vec<Shard>> {
        self.operator.shards().await
    }

    async fn ready(&self) -> Result<()> {
        self.operator.ready().await
    }

    fn topology(&self) -> Topology {
        self.operator.topology()
    }

    fn set_topology(&self, topology: Topology) {
        self.operator.set_topology(topology);
    }

    async fn perform_action(&self, action: &str, node: NodeId) -> Result<String> {
        self.operator.perform(action, node).await
    }

    async fn ready_afresh(&self) -> Result<()> {
        self.operator.ready_afresh().await
    }

    async fn passes_unprompted(&self, action: &str, node: NodeId) -> Result<bool> {
        self.operator.passes_unprompted(action, node).await
    }

    async fn probe_action(&self, action: &str, node: NodeId, output: &str) -> Result<String> {
        self.operator.probe(action, node, output).await
    }

    async fn run_check(&self, name: &str, id: u64) -> Result<(u8, String)> {
        self.operator.run_check(name, id).await
    }

    async fn finish_trial(&self, action: &str, node: NodeId) -> Result<()> {
        self.operator.finish_trial(action, node).await
    }
}
