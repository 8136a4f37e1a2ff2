//! The store as an adapter is told of it, and as it reports it.

use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::sync::{Arc, PoisonError, RwLock};
use std::time::Duration;

use anyhow::anyhow;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use history::{GroupModel, Model, NodeId, log};
pub use plan::Shard;
use plan::{Plan, Topology};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout_at};

/// How long a survey waits for a node, which may well be frozen.
const SURVEY_TIMEOUT: Duration = Duration::from_millis(500);
const SURVEY_GRACE: Duration = Duration::from_millis(10);

/// The store under test, and what the workload will ask of it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Target {
    /// Where each node would listen for clients, indexed by [`NodeId`]. Only the `members` do.
    pub nodes: Vec<SocketAddr>,
    pub members: Members,
    pub model: Model,
    /// Every register and queue is in `0..keys`, so that they can be created in advance.
    pub keys: u64,
    /// Whether replies must have revisions.
    pub revisions: bool,
    /// How long the driver waits for an answer.
    pub timeout: Duration,
    /// How long an operator action may take.
    pub action_timeout: Duration,
    /// The most connections that a driver should hold to one node, unless more requests are in flight.
    pub connections_per_node: u32,
    /// How soon a delivery that nobody acknowledged must be offered again.
    pub redelivery: Duration,
}

/// The nodes that serve clients now, in order. Clones share the list, so a change reaches the adapter that has one.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Members(Arc<RwLock<Vec<NodeId>>>);

impl Members {
    pub fn new(nodes: impl IntoIterator<Item = NodeId>) -> Members {
        Members(Arc::new(RwLock::new(nodes.into_iter().collect())))
    }

    pub fn set(&self, nodes: Vec<NodeId>) {
        *self.0.write().unwrap_or_else(PoisonError::into_inner) = nodes;
    }
}

impl Target {
    /// The plan's store, with its nodes at the addresses that `address_of` gives.
    pub fn of(plan: &Plan, address_of: impl Fn(NodeId) -> Ipv4Addr) -> Target {
        let Plan { store, workload, .. } = plan;
        Target {
            nodes: store.provisioned().map(|node| (address_of(node), store.port).into()).collect(),
            members: Members::new(Topology::founding(store).serving(store)),
            model: workload.model,
            keys: plan.key_bound(),
            revisions: plan.checks_revisions(),
            timeout: workload.timeout,
            action_timeout: store.ready.heal.max(workload.timeout),
            connections_per_node: (workload.workers / plan.role_counts().drivers.max(1)).max(1),
            redelivery: workload.redelivery,
        }
    }

    /// For an adapter whose `prepare` is held to the store's limits. It leaves out the
    /// [extra registers](crate::prepare_extra_registers).
    pub fn with_own_keys(self, plan: &Plan) -> Target {
        Target { keys: plan.own_keys(), ..self }
    }

    pub(crate) fn log_settings(&self) -> anyhow::Result<log::Settings> {
        let Model::Group(GroupModel::Log(settings)) = self.model else {
            anyhow::bail!("the model is not a log")
        };
        Ok(settings)
    }

    pub fn address(&self, node: NodeId) -> SocketAddr {
        self.nodes[usize::from(node.0)]
    }

    /// The address of a host that the store names. Each node can resolve the others' names, and the tester can't.
    pub(crate) fn resolve(&self, host: &str) -> anyhow::Result<IpAddr> {
        let node =
            NodeId::named(&host.to_ascii_lowercase()).and_then(|node| self.nodes.get(usize::from(node.0)));
        let address = node.map(SocketAddr::ip).or_else(|| host.parse().ok());
        address.ok_or_else(|| anyhow!("{host:?} is neither an IP address nor a node's name"))
    }

    /// The members.
    pub fn node_ids(&self) -> std::vec::IntoIter<NodeId> {
        self.members.0.read().unwrap_or_else(PoisonError::into_inner).clone().into_iter()
    }

    pub fn member_addresses(&self) -> Vec<SocketAddr> {
        self.node_ids().map(|node| self.address(node)).collect()
    }

    /// The one shard of a store whose every node serves every key.
    pub fn whole(&self, leader: Option<NodeId>) -> Shard {
        Shard { nodes: self.node_ids().collect(), leader }
    }

    /// Asks every node at once, and returns the answers of those that gave one soon, in order. Fails if none did.
    ///
    /// A frozen node must not delay the discovery of a new leader. So once a majority has answered or refused, the
    /// rest get little more time.
    pub async fn survey<T, F>(&self, ask: impl Fn(NodeId) -> F) -> anyhow::Result<Vec<(NodeId, T)>>
    where
        F: Future<Output = anyhow::Result<T>>,
    {
        let (began, mut answers, mut complaint) = (Instant::now(), Vec::new(), anyhow!("timed out"));
        let mut pending: FuturesUnordered<_> =
            self.node_ids().map(|node| ask(node).map(move |result| (node, result))).collect();
        let (minority, mut deadline) = (pending.len().saturating_sub(1) / 2, began + SURVEY_TIMEOUT);
        while let Ok(Some((node, result))) = timeout_at(deadline, pending.next()).await {
            match result {
                Ok(answer) => answers.push((node, answer)),
                Err(error) => complaint = error,
            }
            if pending.len() <= minority && !answers.is_empty() {
                deadline = deadline.min(began + began.elapsed() * 4 + SURVEY_GRACE);
            }
        }
        answers.sort_by_key(|(node, _)| *node);
        if answers.is_empty() { Err(complaint.context("no node answered")) } else { Ok(answers) }
    }

    /// A node that says it leads.
    pub async fn claimant<F>(&self, leads: impl Fn(NodeId) -> F) -> anyhow::Result<Option<NodeId>>
    where
        F: Future<Output = anyhow::Result<bool>>,
    {
        Ok(self.survey(leads).await?.into_iter().find_map(|(node, leads)| leads.then_some(node)))
    }
}
