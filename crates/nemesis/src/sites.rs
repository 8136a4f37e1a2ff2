//! The store as a run really has it: nodes on agents' machines, and an adapter to ask who leads.

use std::sync::Arc;
use std::time::Duration;

use adapters::{Adapter, Confinement, Target, async_trait};
use agent::{Agent, Layout};
use anyhow::{Context, Result};
use clock::{Bounds, Clock};
use fleet::{RoleKind, Seat};
use futures::future::{join_all, try_join_all};
use history::NodeId;
use plan::Plan;
use sandbox::{Action, Condition, Evidence, Rule, State};
use timekeeper::Follower;
use tokio::time::timeout;

use crate::cluster::Cluster;
use crate::journal::Nodes;

/// For what an agent can answer at once. A machine that is lost must not hold up the others.
const PROMPTLY: Duration = Duration::from_secs(2);

pub(crate) struct Sites {
    /// Those that host nodes, which enforce the faults, and our own, from which clients' links are
    /// probed. No fault depends on the rest, so any of them can be lost.
    sites: Vec<(Agent, Vec<NodeId>)>,
    adapter: Arc<dyn Adapter>,
    follower: Follower,
}

impl Sites {
    /// Once it returns, nothing that a predecessor asked for can still happen to a node.
    pub async fn take_command(seat: &Seat, plan: &Plan) -> Result<Sites> {
        let layout = seat.store.wait_for(&Layout::KEY).await?;
        let agents = layout.places.iter().map(|place| {
            let agent = Agent::new(&seat.access, &seat.run, &place.machine);
            (agent.commanded_by(RoleKind::Nemesis, &seat.store), place.nodes.clone())
        });
        let (sites, others): (Vec<_>, Vec<_>) =
            agents.partition(|(agent, nodes)| !nodes.is_empty() || agent.machine().name == seat.machine);
        let fence = sites.iter().map(|(agent, _)| promptly(agent.statuses()));
        // One of them may have been a predecessor's own, and still have its rules.
        let clear = others.iter().map(|(agent, _)| promptly(agent.set_network(&[])));
        let (fenced, cleared) = tokio::join!(join_all(fence), join_all(clear));
        for error in
            fenced.into_iter().filter_map(Result::err).chain(cleared.into_iter().filter_map(Result::err))
        {
            tracing::warn!("a machine did not answer: {error:#}");
        }

        let confinement = Confinement { shipped: seat.shipped.clone(), hidden: seat.hidden.clone() };
        let adapter =
            adapters::open(&plan.store.adapter, Target::of(plan, sandbox::node_address), confinement)?;
        let follower = Follower::start(seat, Clock::default())?;
        follower.fresh().await;
        Ok(Sites { sites, adapter, follower })
    }

    /// Asks each site about its share of `nodes`, and puts the answers in the order of the nodes.
    async fn gather<'a, F>(
        &'a self,
        nodes: &Nodes,
        ask: impl Fn(&'a Agent, Vec<NodeId>) -> F,
    ) -> Result<Vec<Evidence>>
    where
        F: Future<Output = Result<Vec<Evidence>>>,
    {
        let shares = self.sites.iter().filter_map(|(agent, hosted)| {
            let share: Vec<NodeId> = hosted.iter().copied().filter(|node| nodes.contains(node)).collect();
            let answer = (!share.is_empty()).then(|| ask(agent, share.clone()))?;
            Some(async { anyhow::Ok(share.into_iter().zip(answer.await?)) })
        });
        let answers: Result<Vec<_>> = join_all(shares).await.into_iter().collect();
        let mut answers: Vec<(NodeId, Evidence)> = answers?.into_iter().flatten().collect();
        answers.sort_by_key(|(node, _)| *node);
        Ok(answers.into_iter().map(|(_, evidence)| evidence).collect())
    }
}

#[async_trait]
impl Cluster for Sites {
    async fn act(&self, nodes: &Nodes, action: &Action) -> Result<Vec<Evidence>> {
        self.gather(nodes, |agent, share| async move { agent.act(&share, action).await }).await
    }

    async fn probe(&self, nodes: &Nodes, condition: Condition) -> Result<Vec<Evidence>> {
        self.gather(nodes, |agent, share| async move { agent.probe(&share, condition).await }).await
    }

    async fn state(&self, node: NodeId) -> Result<State> {
        let host = self.sites.iter().find(|(_, nodes)| nodes.contains(&node));
        let (agent, _) = host.with_context(|| format!("no machine hosts {node}"))?;
        Ok(promptly(agent.status(node)).await?.state)
    }

    async fn set_network(&self, rules: &[Rule]) -> Result<()> {
        // Every site gets the rules, even if one has failed.
        join_all(self.sites.iter().map(|(agent, _)| agent.set_network(rules))).await.into_iter().collect()
    }

    async fn probe_network(&self, rules: &[Rule]) -> Result<Vec<Evidence>> {
        try_join_all(self.sites.iter().map(|(agent, _)| agent.probe_network(rules))).await
    }

    async fn leaders(&self) -> Result<Vec<NodeId>> {
        self.adapter.leaders().await
    }

    async fn ready(&self) -> Result<()> {
        self.adapter.prepare().await
    }

    fn now(&self) -> Bounds {
        self.follower.now()
    }
}

async fn promptly<T>(call: impl Future<Output = Result<T>>) -> Result<T> {
    timeout(PROMPTLY, call).await.with_context(|| format!("no answer within {PROMPTLY:?}"))?
}
