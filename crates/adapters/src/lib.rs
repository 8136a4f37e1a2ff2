//! Clients for stores, behind one small trait.
//!
//! An adapter moves bytes and classifies errors, and that is all. Values, timing, timeouts and the
//! record belong to the driver, so that a mistake in an adapter can do as little harm as possible.
//! Two mistakes remain that only its author can avoid, and both invent violations:
//!
//! - **Sending a request twice.** A client never retries, follows a redirect or buffers for later.
//! - **Calling a failure certain when it is not.** When in doubt, it is [`Failure::Unknown`].

mod request;

use std::net::SocketAddr;
use std::time::Duration;

pub use async_trait::async_trait;
use history::{Model, NodeId};
pub use request::{Failure, Key, Request, Response};

/// The store under test, and what the workload will ask of it.
#[derive(Clone, Debug)]
pub struct Target {
    /// Where each node listens for clients, indexed by [`NodeId`].
    pub nodes: Vec<SocketAddr>,
    pub model: Model,
    /// For the queue models, the keys are exactly `0..keys`, so that they can be created in advance.
    pub keys: u64,
    /// How soon a delivery that nobody acknowledged must be offered again.
    pub redelivery: Duration,
}

/// One kind of store. The caller bounds every wait, by dropping the future.
#[async_trait]
pub trait Adapter: Send + Sync {
    /// Creates whatever the workload needs and does not find, and succeeds only if the store has
    /// settled: every node is up and they agree on who leads. It is tried until it succeeds, before
    /// the load and again before the final reads, so it must never remove or reset anything.
    async fn prepare(&self) -> anyhow::Result<()>;

    /// A client that speaks to this node and to no other, whatever happens to it.
    async fn connect(&self, node: NodeId) -> anyhow::Result<Box<dyn Client>>;

    /// The nodes that lead, one for each group of replicas. Empty if the store can't say.
    async fn leaders(&self) -> anyhow::Result<Vec<NodeId>> {
        Ok(Vec::new())
    }

    /// The nodes that serve a key, or `None` if all do. Asked only after `prepare` has succeeded.
    fn nodes_of(&self, _key: Key) -> Option<&[NodeId]> {
        None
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

impl Target {
    pub fn address(&self, node: NodeId) -> SocketAddr {
        self.nodes[usize::from(node.0)]
    }

    pub fn node_ids(&self) -> impl Iterator<Item = NodeId> + use<> {
        (0..=u16::MAX).take(self.nodes.len()).map(NodeId)
    }
}
