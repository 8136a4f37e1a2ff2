//! The real [`Cluster`]: the agents that host the nodes, and the adapter.

use std::sync::Arc;
use std::time::Duration;

use adapters::async_trait;
use agent::{Agent, Layout, NewNode, Place, SurvivingState};
use anyhow::{Context, Result};
use clock::Bounds;
use coordination::{Coordinator, Key, RoleContext, RoleKind};
use futures::FutureExt;
use futures::future::{join_all, select_ok, try_join_all};
use history::NodeId;
use parking_lot::Mutex;
use plan::{Plan, Topology};
use results::journal::Nodes;
use sandbox::{Action, Condition, Evidence, Firing, Rule, State, Status, Traced};
use tokio::sync::OnceCell;
use tokio::time::timeout;

use crate::Founding;
use crate::cluster::Cluster;
use crate::cluster::network::Network;
use crate::cluster::world::World;

/// The timeout for a query that an agent answers at once, so that a lost machine does not hold up the others.
const QUERY_TIMEOUT: Duration = Duration::from_secs(2);
/// The timeout for the first call to an agent. The network path to it may take seconds to be set up.
const FIRST_CONTACT_TIMEOUT: Duration = Duration::from_secs(10);

/// Its revision is the fencing token by which agents tell new requests from old. Each write makes a new one.
const EPOCH: Key<()> = Key::new("faults/epoch");

/// Set once every group has had its setup, so that a successor does not run it again.
const FOUNDED: Key<()> = Key::new("faults/founded");
/// Present once a nemesis has begun to found a cluster that has a `setup`.
const SETTING_UP: Key<()> = Key::new("faults/setting-up");

type Host = (Agent, Vec<NodeId>);

pub(crate) struct Agents {
    context: RoleContext,
    /// Writes through this handle fail once another nemesis holds the leader key.
    leader_key: Coordinator,
    plan: Plan,
    targets: Mutex<Targets>,
    world: Arc<dyn World>,
    /// The outcome of founding the cluster.
    founded: OnceCell<Result<Founding, String>>,
}

struct Targets {
    epoch: Coordinator,
    /// The agents that host nodes, which enforce the faults, and this machine's, from which clients' links are probed.
    /// No fault depends on any other agent.
    agents: Vec<Host>,
    left_out: Nodes,
}

impl Agents {
    /// Fences every predecessor. Once this returns, none of their requests can take effect on a machine that answers.
    pub async fn take_over(
        context: &RoleContext,
        leader_key: &Coordinator,
        plan: &Plan,
        world: Arc<dyn World>,
    ) -> Result<Agents> {
        let (layout, epoch) = (context.store.wait_for(&Layout::KEY).await?, new_epoch(leader_key).await?);
        let agents =
            layout.places.iter().map(|place| (agent_at(context, place, &epoch), place.nodes.clone()));
        let (agents, others): (Vec<_>, Vec<_>) =
            agents.partition(|(agent, nodes)| !nodes.is_empty() || agent.machine().name == context.machine);
        let fence = agents.iter().map(|(agent, _)| within(FIRST_CONTACT_TIMEOUT, agent.statuses()));
        // A predecessor's own machine may still have its rules. That machine is most likely dead, so the wait is short,
        // but the request continues.
        let clear = others.into_iter().map(|(agent, _)| {
            let cleared = tokio::spawn(async move { agent.set_network(&[]).await });
            query(async { cleared.await? })
        });
        let (fenced, cleared) = tokio::join!(join_all(fence), join_all(clear));
        for error in
            fenced.into_iter().filter_map(Result::err).chain(cleared.into_iter().filter_map(Result::err))
        {
            tracing::warn!("a machine did not answer: {error:#}");
        }

        world.await_clock().await;
        let targets = Mutex::new(Targets { epoch, agents, left_out: Nodes::new() });
        Ok(Agents {
            context: context.clone(),
            leader_key: leader_key.clone(),
            plan: plan.clone(),
            targets,
            world,
            founded: OnceCell::new(),
        })
    }

    /// Answers [`FoundCluster`](crate::FoundCluster).
    pub async fn found(&self) -> Result<Founding, String> {
        // The controller reports a node that exits at once, with its log.
        let start = |nodes: Vec<NodeId>| async move {
            let mut stopped = Nodes::new();
            for node in nodes {
                stopped.extend(
                    (self.host_of(node)?.status(node).await?.state == State::Stopped).then_some(node),
                );
            }
            self.act(&stopped, &Action::Start).await.map(drop)
        };
        let found = async {
            if self.leader_key.value(&FOUNDED).await?.is_none() {
                let store = &self.plan.store;
                if self.leader_key.value(&SETTING_UP).await?.is_some() {
                    return Ok(Founding::Interrupted);
                } else if store.groups().iter().any(|group| !store.spec(group).setup.is_empty()) {
                    self.leader_key.put(&SETTING_UP, &()).await?;
                }
                Network::of(&self.plan).establish(self).await?;
                self.world.found(&|nodes| start(nodes).boxed()).await?;
                self.leader_key.put(&FOUNDED, &()).await?;
            }
            anyhow::Ok(Founding::Done)
        };
        self.founded.get_or_init(async || found.await.map_err(|error| format!("{error:#}"))).await.clone()
    }

    fn agents(&self) -> Vec<Host> {
        let Targets { agents, left_out, .. } = &*self.targets.lock();
        let remaining = |(agent, hosted): &Host| {
            let nodes = Vec::from_iter(hosted.iter().copied().filter(|node| !left_out.contains(node)));
            (!nodes.is_empty() || agent.machine().name == self.context.machine)
                .then(|| (agent.clone(), nodes))
        };
        agents.iter().filter_map(remaining).collect()
    }

    fn host_of(&self, node: NodeId) -> Result<Agent> {
        let targets = self.targets.lock();
        let host = targets.agents.iter().find(|(_, nodes)| nodes.contains(&node));
        Ok(host.with_context(|| format!("no machine hosts {node}"))?.0.clone())
    }

    /// Reconnects to the machines that the controller has readmitted as new incarnations.
    async fn follow_layout(&self) -> Result<()> {
        let layout = self.context.store.wait_for(&Layout::KEY).await?;
        let Targets { epoch, agents, .. } = &mut *self.targets.lock();
        for (agent, _) in agents {
            let now = layout.places.iter().find(|place| place.machine.name == agent.machine().name);
            if let Some(place) = now.filter(|place| place.machine != *agent.machine()) {
                *agent = agent_at(&self.context, place, epoch);
            }
        }
        Ok(())
    }

    /// Asks each agent about its share of `nodes`, and returns the answers in the order of the nodes.
    async fn gather<F>(&self, nodes: &Nodes, ask: impl Fn(Agent, Vec<NodeId>) -> F) -> Result<Vec<Evidence>>
    where
        F: Future<Output = Result<Vec<Evidence>>>,
    {
        let shares = self.agents().into_iter().filter_map(|(agent, hosted)| {
            let share: Vec<NodeId> = hosted.into_iter().filter(|node| nodes.contains(node)).collect();
            let answer = (!share.is_empty()).then(|| ask(agent, share.clone()))?;
            Some(async { anyhow::Ok(share.into_iter().zip(answer.await?)) })
        });
        let answers: Result<Vec<_>> = join_all(shares).await.into_iter().collect();
        let mut answers: Vec<(NodeId, Evidence)> = answers?.into_iter().flatten().collect();
        let lost = nodes & &self.targets.lock().left_out;
        answers.extend(lost.into_iter().map(|node| (node, Evidence::confirmed("the node is lost"))));
        answers.sort_by_key(|(node, _)| *node);
        Ok(answers.into_iter().map(|(_, evidence)| evidence).collect())
    }
}

#[async_trait]
impl Cluster for Agents {
    async fn act(&self, nodes: &Nodes, action: &Action) -> Result<Vec<Evidence>> {
        self.gather(nodes, |agent, share| async move { agent.act(&share, action).await }).await
    }

    async fn probe(&self, nodes: &Nodes, condition: Condition) -> Result<Vec<Evidence>> {
        self.gather(nodes, |agent, share| async move { agent.probe(&share, condition).await }).await
    }

    async fn status(&self, node: NodeId) -> Result<Status> {
        query(self.host_of(node)?.status(node)).await
    }

    async fn take_trace(&self, node: NodeId) -> Result<Vec<Traced>> {
        query(self.host_of(node)?.take_trace(node)).await
    }

    async fn await_firing(&self, node: NodeId, id: u64, limit: Duration) -> Result<Option<Firing>> {
        self.host_of(node)?.await_firing(node, id, limit).await
    }

    async fn keep_evidence(&self, node: NodeId, limit: u64, with_stacks: bool) -> Result<()> {
        self.host_of(node)?.keep_evidence(node, limit, with_stacks).await
    }

    async fn save_disk(&self, node: NodeId, limit: u64) -> Result<()> {
        self.host_of(node)?.save_disk(node, limit).await
    }

    async fn surviving_state(&self, node: NodeId) -> Result<SurvivingState> {
        let surviving_state = query(self.host_of(node)?.surviving_state(node)).await;
        if surviving_state.is_err() {
            query(self.follow_layout()).await.inspect_err(|error| tracing::debug!("{error:#}")).ok();
        }
        surviving_state
    }

    async fn ping_agents(&self) {
        let ping = async |(agent, nodes): Host| query(agent.surviving_state(*nodes.first()?)).await.ok();
        join_all(self.agents().into_iter().map(ping)).await;
    }

    async fn saved_exits(&self, node: NodeId) -> Result<Vec<sandbox::Exit>> {
        query(self.host_of(node)?.saved_exits(node)).await
    }

    async fn recreate(&self, node: NodeId, keeps_disk: bool) -> Result<()> {
        self.host_of(node)?
            .add_node(NewNode { keeps_disk, ..NewNode::of(&self.plan, node, &self.world.topology())? })
            .await
    }

    async fn fence(&self) -> Result<()> {
        let epoch = new_epoch(&self.leader_key).await?;
        {
            let mut targets = self.targets.lock();
            for (agent, _) in &mut targets.agents {
                *agent = agent.clone().commanded_by(RoleKind::Nemesis, &epoch);
            }
            targets.epoch = epoch;
        }
        try_join_all(self.agents().iter().map(|(agent, _)| agent.statuses())).await.map(drop)
    }

    fn leave_out(&self, lost: &Nodes) {
        self.targets.lock().left_out.clone_from(lost);
    }

    async fn set_network(&self, rules: &[Rule]) -> Result<()> {
        // Every agent gets the rules, even if one has failed.
        join_all(self.agents().iter().map(|(agent, _)| agent.set_network(rules))).await.into_iter().collect()
    }

    async fn probe_network(&self, rules: &[Rule]) -> Result<Vec<Evidence>> {
        let lost = self.targets.lock().left_out.clone();
        try_join_all(self.agents().iter().map(|(agent, _)| agent.probe_network(rules, &lost))).await
    }

    async fn shards(&self) -> Result<Vec<adapters::Shard>> {
        self.world.shards().await
    }

    async fn ready(&self) -> Result<()> {
        self.world.ready().await
    }

    fn set_topology(&self, topology: Topology) {
        self.world.set_topology(topology);
    }

    async fn perform_action(&self, action: &str, node: NodeId) -> Result<String> {
        self.world.perform_action(action, node).await
    }

    async fn ready_afresh(&self) -> Result<()> {
        self.world.ready_afresh().await
    }

    async fn passes_unprompted(&self, action: &str, node: NodeId) -> Result<bool> {
        self.world.passes_unprompted(action, node).await
    }

    async fn probe_action(&self, action: &str, node: NodeId, output: &str) -> Result<String> {
        self.world.probe_action(action, node, output).await
    }

    async fn spread_shared_folder(&self, node: NodeId) -> Result<()> {
        let others =
            self.agents().into_iter().filter(|(_, nodes)| !nodes.is_empty() && !nodes.contains(&node));
        self.host_of(node)?.copy_shared_folder_to(&Vec::from_iter(others.map(|(agent, _)| agent))).await
    }

    async fn run_check(&self, name: &str, id: u64) -> Result<(u8, String)> {
        self.world.run_check(name, id).await
    }

    async fn exit_codes_of(&self, predecessor: &str) -> Result<Vec<(u64, u8)>> {
        let layout = self.context.store.wait_for(&Layout::KEY).await?;
        let ask = |place: &Place| {
            let agent = Agent::new(&self.context.access, &self.context.run, &place.machine);
            Box::pin(within(FIRST_CONTACT_TIMEOUT, async move {
                let found = agent.processes().await?.into_iter().find(|it| it.name.as_str() == predecessor);
                Ok(found
                    .with_context(|| format!("no machine that answers has had {predecessor}"))?
                    .exit_codes)
            }))
        };
        Ok(select_ok(layout.places.iter().map(ask)).await?.0)
    }

    async fn finish_trial(&self, action: &str, node: NodeId) -> Result<()> {
        // A command inside a node may need only the store's files.
        if self.plan.store.runs_inside(action, node) {
            Ok(())
        } else {
            self.world.finish_trial(action, node).await
        }
    }

    fn now(&self) -> Bounds {
        self.world.now()
    }
}

/// A handle whose epoch is later than that of any request so far, by this nemesis or a predecessor.
async fn new_epoch(leader_key: &Coordinator) -> Result<Coordinator> {
    let revision = leader_key.transaction().put(&EPOCH, &()).commit().await?;
    Ok(leader_key.fenced_by(&EPOCH, revision.context("this nemesis has been replaced")?))
}

fn agent_at(context: &RoleContext, place: &Place, epoch: &Coordinator) -> Agent {
    Agent::new(&context.access, &context.run, &place.machine).commanded_by(RoleKind::Nemesis, epoch)
}

async fn query<T>(call: impl Future<Output = Result<T>>) -> Result<T> {
    within(QUERY_TIMEOUT, call).await
}

async fn within<T>(limit: Duration, call: impl Future<Output = Result<T>>) -> Result<T> {
    timeout(limit, call).await.with_context(|| format!("no answer within {limit:?}"))?
}
