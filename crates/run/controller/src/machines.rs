//! The machines of a run, which may be lost and may come back.

use std::collections::BTreeMap;
use std::future::ready;
use std::time::Duration;

use agent::{Agent, Layout, Place, Usage};
use anyhow::{Context, Result};
use coordination::timeouts::{AGENT_SILENCE_TIMEOUT, MACHINE_SUSPICION};
use coordination::{Coordinator, Health, Machine, MachineName, Role, RoleContext, RoleKind};
use futures::StreamExt;
use futures::future::{join_all, try_join_all};
use futures::stream::FuturesUnordered;
use history::NodeId;
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};
use tracing::warn;

use crate::RunSpec;
use crate::placement::{Candidate, Suspicion, tester_machines};

/// How long an agent has to report its CPU and memory use.
const USAGE_TIMEOUT: Duration = Duration::from_secs(3);
/// How long a suspect machine has to show that it is alive.
const PROBE_TIMEOUT: Duration = Duration::from_millis(500);

pub(crate) struct Machines {
    context: RoleContext,
    store: Coordinator,
    inner: Mutex<Inner>,
}

#[derive(Default)]
struct Inner {
    layout: Layout,
    agents: BTreeMap<MachineName, Agent>,
    /// When each suspicion of a machine ends.
    suspected: BTreeMap<(MachineName, Suspicion), Instant>,
    /// The tester's machines that fail their own checks, and why.
    sick: BTreeMap<MachineName, String>,
}

impl Machines {
    /// `store` must be the leader's fenced handle.
    pub async fn open(context: &RoleContext, store: &Coordinator) -> Result<Machines> {
        let inner = Inner::default();
        let machines = Machines { context: context.clone(), store: store.clone(), inner: Mutex::new(inner) };
        machines.adopt(store.wait_for(&Layout::KEY).await?);
        Ok(machines)
    }

    pub fn layout(&self) -> Layout {
        self.inner.lock().layout.clone()
    }

    pub fn agent(&self, machine: &MachineName) -> Result<Agent> {
        self.inner.lock().agents.get(machine).cloned().with_context(|| format!("machine {machine} is lost"))
    }

    pub fn agents(&self) -> Vec<Agent> {
        self.inner.lock().agents.values().cloned().collect()
    }

    pub fn of_node(&self, node: NodeId) -> Option<MachineName> {
        let inner = self.inner.lock();
        inner
            .layout
            .places
            .iter()
            .find(|place| place.nodes.contains(&node))
            .map(|place| place.machine.name.clone())
    }

    pub fn suspect(&self, machine: &MachineName, suspicion: Suspicion) {
        self.inner.lock().suspected.insert((machine.clone(), suspicion), Instant::now() + MACHINE_SUSPICION);
    }

    /// The machines that may take a new role of that `kind`. A [spare](crate::spare_machine) takes only checkers.
    pub fn candidates(&self, run_spec: &RunSpec, kind: RoleKind) -> Vec<Candidate> {
        let inner = self.inner.lock();
        let candidate = |machine: MachineName| {
            let holds = |suspicion: &Suspicion| {
                inner.suspected.get(&(machine.clone(), *suspicion)).is_some_and(|&end| end >= Instant::now())
            };
            let suspicion = [Suspicion::FailedRole, Suspicion::LostRole].into_iter().find(holds);
            let has_leader = machine == self.context.machine;
            Candidate { is_sick: inner.sick.contains_key(&machine), has_leader, suspicion, machine }
        };
        let may_host = |name: &MachineName| kind == RoleKind::Checker || run_spec.has_machine(name);
        tester_machines(&inner.layout, run_spec.mode).into_iter().filter(may_host).map(candidate).collect()
    }

    /// Whether the machine's agent answers promptly.
    pub async fn answers(&self, machine: &MachineName) -> bool {
        self.answers_within(PROBE_TIMEOUT, machine).await
    }

    /// Waits for as long as a launch may take.
    pub async fn first_to_answer(&self, machines: impl Iterator<Item = MachineName>) -> Option<MachineName> {
        let ask =
            async |machine| self.answers_within(AGENT_SILENCE_TIMEOUT, &machine).await.then_some(machine);
        FuturesUnordered::from_iter(machines.map(ask)).filter_map(ready).next().await
    }

    async fn answers_within(&self, limit: Duration, machine: &MachineName) -> bool {
        matches!(timeout(limit, async { self.agent(machine)?.processes().await }).await, Ok(Ok(_)))
    }

    /// Returns the tester's sick machines, each with the reason, but none unless enough other machines could take their
    /// roles.
    pub async fn to_evacuate(&self, run_spec: &RunSpec) -> Result<BTreeMap<MachineName, String>> {
        let machines = tester_machines(&self.layout(), run_spec.mode);
        let read = async |name: &MachineName| {
            let health = self.context.access.store.value(&Health::ALL.key(name)).await?;
            anyhow::Ok(
                health.filter(Health::is_sick).map(|health| (name.clone(), health.describe_problems())),
            )
        };
        let sick: BTreeMap<_, _> =
            try_join_all(machines.iter().map(read)).await?.into_iter().flatten().collect();
        self.inner.lock().sick = sick.clone();
        let healthy = machines.iter().filter(|name| !sick.contains_key(name) && run_spec.has_machine(name));
        let has_room = healthy.count() >= run_spec.policy().copies;
        Ok(if has_room { sick } else { BTreeMap::new() })
    }

    /// Drops the tester's machines that have left the fleet, and readmits any machine that has rejoined it as a new
    /// incarnation. The nemesis decides whether a node that died there is recreated. Returns the layout to commit,
    /// and a description of each change.
    pub async fn review(&self, run_spec: &RunSpec, roles: &[Role]) -> Result<(Layout, Vec<String>)> {
        let (mut layout, mut changes) = (self.layout(), Vec::new());
        let look_up =
            async |was: &Machine| self.context.access.store.value(&Machine::ALL.key(&was.name)).await;
        let spares = layout.places.iter().map(|it| &it.machine).filter(|it| !run_spec.has_machine(&it.name));
        let all = Vec::from_iter(run_spec.machines.iter().chain(spares).cloned());
        for (was, now) in all.iter().zip(join_all(all.iter().map(look_up)).await) {
            let name = &was.name;
            // Two builds may read one message differently, so a machine of another build stays lost.
            let now = now?.filter(|now| now.build == was.build);
            match (layout.places.iter().position(|place| place.machine.name == *name), now) {
                (Some(at), Some(now)) if now == layout.places[at].machine => {}
                // The run is waiting for a role there, and the agent may wake with it.
                (Some(_), None) if roles.iter().any(|role| role.machine == *name) => {
                    self.suspect(name, Suspicion::FailedRole)
                }
                (Some(at), _) if layout.places[at].nodes.is_empty() => {
                    layout.places.remove(at);
                    changes.push(format!("machine {name} was lost"));
                }
                // A spare has taken its place in the run's claim.
                (None, _) if layout.places.len() >= run_spec.machines.len() => {}
                (at, Some(machine)) => {
                    let nodes = at.map(|at| layout.places[at].nodes.clone()).unwrap_or_default();
                    let readmitted =
                        timeout(MACHINE_SUSPICION, self.readmit(machine, nodes, &layout, run_spec)).await;
                    match (readmitted.context("the set-up timed out").flatten(), at) {
                        (Ok(place), Some(at)) => layout.places[at] = place,
                        (Ok(place), None) => layout.places.push(place),
                        (Err(error), _) => {
                            warn!("can't readmit {name} yet: {error:#}");
                            continue;
                        }
                    }
                    changes.push(format!("machine {name} rejoined the fleet, and was set up again"));
                }
                (_, None) => {}
            }
        }
        Ok((layout, changes))
    }

    /// The tester's CPU and memory use on each machine that answers.
    pub async fn usage(&self) -> Vec<(String, Usage)> {
        let of_one = async |agent: Agent| {
            let usage =
                timeout(USAGE_TIMEOUT, agent.cost()).await.ok().and_then(Result::ok).unwrap_or_default();
            usage.into_iter().map(|usage| (agent.machine().name.to_string(), usage)).collect::<Vec<_>>()
        };
        join_all(self.agents().into_iter().map(of_one)).await.concat()
    }

    pub async fn readmit(
        &self,
        machine: Machine,
        nodes: Vec<NodeId>,
        layout: &Layout,
        run_spec: &RunSpec,
    ) -> Result<Place> {
        let agent = self.agent_of(&machine);
        let tunnel = agent.admit(run_spec.plan.store.provisioned().len() as u16).await?;
        agent.install(&run_spec.bundle, &self.agents()).await?;
        let place = Place { machine, tunnel, nodes, clients: Vec::new() };
        agent.connect(&layout.peers_of(&place)).await?;
        Ok(place)
    }

    /// Adopts a layout that has been committed. Sends it in the background, since some machines may be dead. A machine
    /// that misses it still reaches an unknown client, by sending to every peer.
    pub fn reconnect(&self, layout: Layout) {
        self.adopt(layout.clone());
        for place in &layout.places {
            let (agent, peers) = (self.agent(&place.machine.name), layout.peers_of(place));
            tokio::spawn(async move {
                if let Err(error) = async { agent?.connect(&peers).await }.await {
                    warn!("can't tell a machine of the new layout: {error:#}");
                }
            });
        }
    }

    fn adopt(&self, layout: Layout) {
        let mut inner = self.inner.lock();
        let agent = |place: &Place| {
            let known =
                inner.agents.get(&place.machine.name).filter(|agent| *agent.machine() == place.machine);
            (place.machine.name.clone(), known.cloned().unwrap_or_else(|| self.agent_of(&place.machine)))
        };
        inner.agents = layout.places.iter().map(agent).collect();
        inner.layout = layout;
    }

    fn agent_of(&self, machine: &Machine) -> Agent {
        Agent::new(&self.context.access, &self.context.run, machine)
            .commanded_by(RoleKind::Controller, &self.store)
    }
}
