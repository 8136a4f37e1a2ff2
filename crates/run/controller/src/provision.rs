//! Sets a run up, until its controllers have started.

use std::collections::BTreeSet;
use std::time::{Duration, SystemTime};

use agent::{Agent, Bundle, Description, Layout, NewNode, Place};
use anyhow::{Context, Result, ensure};
use coordination::{Coordinator, Needs, RoleKind};
use futures::future::{join_all, try_join_all};
use history::NodeId;
use plan::{ByteSize, FaultKind, Plan, Topology};
use sandbox::Ability;
use tokio::time::timeout;

use crate::abilities::{ability_for, require_abilities, standing_needs};
use crate::disk_needs::disk_needed;
use crate::network_checks::{check_paths, check_private_network};
use crate::placement::{Placement, RoleInstance, tester_machines};
use crate::{Mode, OnFailure, RunSpec};

const DIAGNOSIS_TIMEOUT: Duration = Duration::from_secs(5);
/// An agent adds one node at a time, and the requests that wait their turn must not time out.
const NODES_AT_ONCE: usize = 32;

/// A plan that these machines can't carry out. The message says what to do about it.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct Unfit(pub String);

/// How many machines a run must claim.
pub fn machines_for(plan: &Plan, mode: Mode) -> usize {
    match mode {
        Mode::Local => 1,
        Mode::Fleet => plan.store.provisioned().len() + plan.role_counts().machines as usize,
    }
}

/// What each of a run's machines on a fleet must have.
pub(crate) fn needs(plan: &Plan) -> Needs {
    let abilities = abilities_needed(plan).into_iter().chain([Ability::Overlay.to_string()]).collect();
    let disk_bytes =
        disk_needed(plan, Mode::Fleet, false).saturating_add(Bundle::bytes(&Bundle::sources(&plan.store)));
    Needs { abilities, disk_bytes, ..Needs::default() }
}

/// What a machine must be able to do to host the plan's nodes.
pub fn abilities_needed(plan: &Plan) -> BTreeSet<String> {
    let mut abilities: BTreeSet<_> = plan
        .faults
        .planned_kinds()
        .into_iter()
        .filter(|&kind| kind != FaultKind::PowerLoss || !plan.either_disk_will_do())
        .map(|kind| ability_for(plan, kind).to_string())
        .collect();
    let for_disk = plan.store.persistence.map(|_| ability_for(plan, FaultKind::PowerLoss));
    abilities.extend(for_disk.into_iter().chain([Ability::Nodes]).map(|one| one.to_string()));
    abilities.extend(standing_needs(plan).map(|(ability, _)| ability.to_string()));
    abilities
}

/// The abilities that a run uses if its machine has them all.
fn abilities_to_try(plan: &Plan) -> Vec<Ability> {
    let kinds =
        plan.faults.planned_kinds().into_iter().chain(plan.store.persistence.map(|_| FaultKind::PowerLoss));
    let standing = standing_needs(plan).map(|(ability, _)| ability);
    kinds.map(|kind| ability_for(plan, kind)).chain(standing).chain([Ability::Nodes]).collect()
}

/// Builds a run on this machine, and starts its controllers. `store` is the run's. The plan's files are shipped from
/// here, unless the agent has them `cached`.
pub async fn provision(
    plan: &Plan,
    on_failure: OnFailure,
    store: &Coordinator,
    agents: &[Agent],
    cached: Option<&Bundle>,
) -> Result<RunSpec> {
    match (Setup { plan, mode: Mode::Local, on_failure, notes: &[], cached }).provision(store, agents).await {
        Err(error) if !error.is::<Unfit>() => Err(match first_problem(agents).await {
            Some(problem) => error.context(problem),
            None => error,
        }),
        outcome => outcome,
    }
}

/// The most fundamental problem that any machine reports, which a set-up's own error seldom names.
async fn first_problem(agents: &[Agent]) -> Option<String> {
    let of_one = async |agent: &Agent| {
        let problem = match agent.check_health().await {
            Ok(reports) => reports.into_iter().next()?.problem,
            // The agent has not admitted the run.
            Err(_) => agent.describe().await.ok()?.problems.into_iter().next()?,
        };
        Some((problem.cause, format!("machine {} {problem}", agent.machine().name)))
    };
    let problems = join_all(agents.iter().map(|agent| timeout(DIAGNOSIS_TIMEOUT, of_one(agent)))).await;
    problems.into_iter().flatten().flatten().min().map(|(_, problem)| problem)
}

pub(crate) struct Setup<'a> {
    pub plan: &'a Plan,
    pub mode: Mode,
    pub on_failure: OnFailure,
    /// Why each earlier set-up failed.
    pub notes: &'a [String],
    pub cached: Option<&'a Bundle>,
}

impl Setup<'_> {
    /// Builds the run on the machines that it has claimed, and starts its controllers. `store` is the run's.
    pub async fn provision(&self, store: &Coordinator, agents: &[Agent]) -> Result<RunSpec> {
        let Setup { plan, mode, on_failure, notes, cached } = *self;
        ensure!(agents.len() == machines_for(plan, mode), "a machine was lost as soon as it was claimed");
        let began = SystemTime::now();
        if mode == Mode::Fleet {
            check_paths(agents).await?;
        }
        let mut plan = plan.clone();
        let needed = abilities_to_try(&plan);
        let machines = try_join_all(agents.iter().map(|agent| agent.describe_for(&needed))).await?;
        fit_to_machines(&mut plan, mode, &machines);
        // A hunter, whose files are cached, can't see the system's folders.
        if let Some(name) =
            (mode == Mode::Local && cached.is_none()).then(|| missing_program(&plan)).flatten()
        {
            let why = format!("has no {name} in its system folders: install it, or add it to store.ship");
            return Err(unfit(mode, &agents[0], why).into());
        }
        let mut layout = admit(&plan, mode, agents, &machines).await?;
        let bundle = match cached {
            Some(bundle) => agents[0].install(bundle, &[]).await.map(|()| bundle.clone())?,
            None => Bundle::ship(Bundle::sources(&plan.store), agents).await?,
        };
        let placement = Placement::new(&plan, &tester_machines(&layout, mode))?;
        placement.place_clients(&mut layout);
        let places = || agents.iter().zip(&layout.places);
        try_join_all(places().map(|(agent, place)| set_up_machine(agent, place, &layout, &plan))).await?;
        if mode == Mode::Fleet {
            try_join_all(places().map(|(agent, _)| check_private_network(agent))).await?;
        }

        let machines = agents.iter().map(|agent| agent.machine().clone()).collect();
        let setup_notes = notes.to_vec();
        bundle.warn_of_other_builds(&plan.store);
        plan.store.digests = bundle.digests();
        let run_spec = RunSpec {
            ran_as: Default::default(),
            plan,
            mode,
            on_failure,
            began,
            bundle,
            machines,
            setup_notes,
            past: Default::default(),
        };
        let found = store.transaction().put(&Layout::KEY, &layout).put(&Placement::KEY, &placement);
        run_spec.add_to(found, store).await?.commit().await?;
        let launch = async |instance: &RoleInstance| {
            let agent = agents.iter().find(|agent| agent.machine().name == instance.machine);
            agent.context("no such machine")?.launch(instance.launch(&run_spec)?).await
        };
        let controllers =
            placement.instances.iter().filter(|instance| instance.slot.kind == RoleKind::Controller);
        require_a_controller(mode, join_all(controllers.map(launch)).await)?;
        Ok(run_spec)
    }
}

/// One controller is enough, since it replaces the other. On a fleet, so is one that may have started: another set-up
/// would erase what it has found. If it has not, whoever follows the run finds it without a leader.
fn require_a_controller(mode: Mode, launches: Vec<Result<()>>) -> Result<()> {
    let is_in_doubt = |error: &anyhow::Error| {
        matches!(error.downcast_ref(), Some(rpc::Error::Broken(_) | rpc::Error::Late(_)))
    };
    if mode == Mode::Fleet && launches.iter().any(|launch| launch.as_ref().is_err_and(is_in_doubt)) {
        return Ok(());
    }
    launches.into_iter().reduce(Result::or).context("no controller")?
}

/// Checks that every machine can run the plan, and then gives each a sandbox and its nodes.
async fn admit(plan: &Plan, mode: Mode, agents: &[Agent], machines: &[Description]) -> Result<Layout> {
    let nodes_at = |index: usize| -> Vec<NodeId> {
        plan.store.provisioned().filter(|node| mode == Mode::Local || usize::from(node.0) == index).collect()
    };
    for (index, (agent, machine)) in agents.iter().zip(machines).enumerate() {
        check_fitness(plan, mode, !nodes_at(index).is_empty(), machine)
            .map_err(|why| unfit(mode, agent, why))?;
    }

    let admit = async |(index, agent): (usize, &Agent)| {
        let tunnel = agent.admit(plan.store.provisioned().len() as u16).await?;
        anyhow::Ok(Place {
            machine: agent.machine().clone(),
            tunnel,
            nodes: nodes_at(index),
            clients: Vec::new(),
        })
    };
    Ok(Layout { places: try_join_all(agents.iter().enumerate().map(admit)).await? })
}

pub(crate) async fn set_up_machine(agent: &Agent, place: &Place, layout: &Layout, plan: &Plan) -> Result<()> {
    agent.connect(&layout.peers_of(place)).await?;
    let topology = Topology::founding(&plan.store);
    let add = async |&id: &NodeId| agent.add_node(NewNode::of(plan, id, &topology)?).await;
    for nodes in place.nodes.chunks(NODES_AT_ONCE) {
        try_join_all(nodes.iter().map(add)).await?;
    }
    Ok(())
}

fn check_fitness(plan: &Plan, mode: Mode, hosts_nodes: bool, machine: &Description) -> Result<(), String> {
    if let Some(problem) = machine.problems.iter().find(|problem| problem.cause.may_drop_data()) {
        return Err(format!("{problem}: make room on that disk, repair it, or use another"));
    }
    let can = &machine.capabilities;
    can.nodes.clone().map_err(|why| format!("can't make the namespaces of a run: {why}"))?;
    if mode == Mode::Fleet {
        can.overlay.clone().map_err(|why| format!("can't join a run's private network: {why}"))?;
    }
    if hosts_nodes {
        require_abilities(plan, &|ability| can.of(ability).err())?;
    }
    for kind in plan.faults.planned_kinds().into_iter().filter(|_| hosts_nodes) {
        can.of(ability_for(plan, kind))
            .map_err(|why| format!("can't inject {kind}: {why}. Or leave {kind} out of the plan's faults"))?;
    }
    if mode == Mode::Local {
        let (nodes, clients) =
            (plan.store.provisioned().len() as u64, u64::from(plan.role_counts().drivers) + 1);
        let has_fuse_disks = plan.persistence().is_some_and(plan::Persistence::needs_fuse);
        sandbox::ClusterSize { nodes, clients, has_fuse_disks }.check_room()?;
    }
    let (needed, free) = (ByteSize(disk_needed(plan, mode, hosts_nodes)), ByteSize(machine.free_disk_bytes));
    match needed <= free {
        true => Ok(()),
        false => Err(format!(
            "has {free} free, and the record needs about {needed}: make room, or shorten the run"
        )),
    }
}

/// Decides what depends on the nodes' machines: the default disk.
fn fit_to_machines(plan: &mut Plan, mode: Mode, machines: &[Description]) {
    let hosts = if mode == Mode::Local { machines } else { &machines[..plan.store.provisioned().len()] };
    let lack_of = |ability| hosts.iter().find_map(|host| host.capabilities.of(ability).err());
    if plan.either_disk_will_do() && lack_of(Ability::Fuse).is_some() && lack_of(Ability::PowerLoss).is_none()
    {
        plan.store.persistence = Some(plan::Persistence::Ext4);
    }
}

/// The first program, of any group or build, that must be found on the default `PATH` and is not on this machine.
fn missing_program(plan: &Plan) -> Option<String> {
    let missing = |node: NodeId, build: usize| {
        let topology = Topology { builds: [(node, build)].into(), ..Topology::founding(&plan.store) };
        let plan::Launch { command, env, .. } =
            plan.renderer(node, &topology, sandbox::node_address).launch().ok()?;
        let name =
            command.into_iter().next().filter(|name| !name.contains('/') && !env.contains_key("PATH"))?;
        (!plan.store.shipped().contains_key(&name) && !sandbox::is_system_program(&name)).then_some(name)
    };
    plan.store.groups().iter().filter(|group| plan.store.spec(group).image.is_none()).find_map(|group| {
        (0..plan.store.spec(group).builds.len().max(1)).find_map(|build| missing(group.nodes[0], build))
    })
}

fn unfit(mode: Mode, agent: &Agent, why: String) -> Unfit {
    match mode {
        Mode::Local => Unfit(format!("this machine {why}")),
        Mode::Fleet => Unfit(format!("machine {} {why}", agent.machine().name)),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_set_up_has_not_failed_if_a_controller_may_have_started() {
        let failed = |error: rpc::Error| Err(error).context("machine m1");
        let reset = || std::io::Error::from(std::io::ErrorKind::ConnectionReset);
        let refused = || failed(rpc::Error::Refused("no room".into()));
        for in_doubt in [rpc::Error::Late(Duration::ZERO), rpc::Error::Broken(reset())] {
            require_a_controller(Mode::Fleet, vec![failed(in_doubt), refused()]).unwrap();
        }
        let unsent = rpc::Error::Unreachable { address: ([127, 0, 0, 1], 1).into(), cause: reset() };
        require_a_controller(Mode::Fleet, vec![refused(), failed(unsent)]).unwrap_err();
    }

    #[test]
    fn on_a_fleet_all_kinds_need_machines_that_have_them() {
        let text = "store = { nodes = 3, port = 1, command = ['db'], adapter.kind = 'refstore' }\nfaults.kinds = 'all'";
        let Needs { abilities, .. } =
            needs(&Plan::parse(text, "p.toml".as_ref(), &Default::default()).unwrap());
        assert!(abilities.contains("fuse") && abilities.contains("delay"), "{abilities:?}");
    }
}
