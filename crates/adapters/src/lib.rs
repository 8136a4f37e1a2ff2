//! Clients for stores, behind one small trait.
//!
//! An adapter moves bytes and classifies errors, and that is all. Values, timing, timeouts and the
//! record belong to the driver, so that a mistake in an adapter can do as little harm as possible.
//! Two mistakes remain that only its author can avoid, and both invent violations:
//!
//! - **Sending a request twice.** A client never retries, follows a redirect or buffers for later.
//! - **Calling a failure certain when it is not.** When in doubt, it is [`Failure::Unknown`].

mod etcd;
mod nats;
mod program;
mod rabbitmq;
mod redis;
mod refstore;
mod request;
mod target;
mod zookeeper;

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;

use history::NodeId;

pub use async_trait::async_trait;
pub use program::Program;
pub use request::{Failure, Key, Request, Response};
pub use target::{Shard, Target};

/// One kind of store. The caller bounds every wait, by dropping the future.
#[async_trait]
pub trait Adapter: Send + Sync {
    /// Creates whatever the workload needs and does not find, and succeeds only if the store has
    /// settled: every node is up and they agree on who leads. It is tried until it succeeds, before
    /// the load and again before the final reads, so it must never remove or reset anything.
    async fn prepare(&self) -> anyhow::Result<()>;

    /// A client that goes to this node, and does not turn to another when this one fails.
    async fn connect(&self, node: NodeId) -> anyhow::Result<Box<dyn Client>>;

    /// The groups of replicas that share the keys, always as many and in the same order. Most
    /// stores are one: [`Target::whole`]. It steers load and faults, so a wrong leader does no harm.
    async fn shards(&self) -> anyhow::Result<Vec<Shard>>;

    /// Which of so many shards holds a key.
    fn shard_of(&self, _key: Key, _shards: usize) -> usize {
        0
    }
}

/// Carries one request at a time to one node.
///
/// After a timeout or a [`Failure::Unknown`] it is dropped and never used again, so a late reply
/// can't be taken for the answer to another request.
#[async_trait]
pub trait Client: Send {
    /// Sends the request, at most once.
    async fn perform(&mut self, request: Request<'_>) -> Result<Response, Failure>;

    /// Tells the store to forget the [`Response::Delivered`] that this client last returned.
    async fn acknowledge(&mut self) -> anyhow::Result<()> {
        anyhow::bail!("this adapter returned a delivery, but can't acknowledge one")
    }

    /// Whether it is worth another request. A client that knows its connection to be closed spares
    /// the history an unknown outcome by saying so.
    fn is_open(&mut self) -> bool {
        true
    }
}

impl dyn Adapter {
    /// The nodes that lead, the one with the hottest key first. Empty if the store can't say.
    pub async fn leaders(&self) -> anyhow::Result<Vec<NodeId>> {
        let mut shards = self.shards().await?;
        let hottest = self.shard_of(Key(0), shards.len());
        shards.rotate_left(hottest);
        Ok(shards.iter().filter_map(|shard| shard.leader).collect())
    }
}

/// What an adapter's program may see of this machine, and what it must not.
#[derive(Clone, Debug, Default)]
pub struct Confinement {
    /// The plan's shipped files, by name.
    pub shipped: BTreeMap<String, PathBuf>,
    /// The tester's folders and keys.
    pub hidden: Vec<PathBuf>,
}

/// The adapter that a plan names. It connects to nothing until it is used.
pub fn open(
    choice: &plan::Adapter,
    target: Target,
    confinement: Confinement,
) -> anyhow::Result<Arc<dyn Adapter>> {
    Ok(match choice.clone() {
        plan::Adapter::Refstore {} => Arc::new(refstore::Refstore { target }),
        plan::Adapter::RedisSentinel { primary, sentinel_port } => {
            Arc::new(redis::RedisSentinel { target, primary, sentinel_port })
        }
        plan::Adapter::NatsKv { reads } => Arc::new(nats::NatsKv { target, reads }),
        plan::Adapter::NatsStream {} => Arc::new(nats::NatsStream { target }),
        plan::Adapter::Rabbitmq {} => Arc::new(rabbitmq::Rabbitmq::new(target)?),
        plan::Adapter::Zookeeper { reads } => Arc::new(zookeeper::Zookeeper { target, reads }),
        plan::Adapter::Etcd { reads } => Arc::new(etcd::Etcd { target, reads }),
        plan::Adapter::Program { command } => {
            let host = sandbox::Host { init: std::env::current_exe()?, hidden: confinement.hidden };
            let program = sandbox::Program { command, shipped: confinement.shipped, ..Default::default() };
            Arc::new(Program::new(target, move || sandbox::confine(&host, &program)))
        }
    })
}
