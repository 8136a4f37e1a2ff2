//! Sets up a fresh cluster between two segments of a run, or after a false start.
//!
//! The run keeps its claim, its controllers and its clocks. Every other role is fenced, and every machine makes a new sandbox
//! on a new private network, so nothing of the old cluster or its clients can reach the new one. One commit then deletes the
//! old segment's keys and writes the new one's. Until that commit an attempt leaves nothing that the next depends on, so a
//! successor simply begins again.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use agent::{Agent, LOST_NODES, Layout, Place, SEGMENT, TOPOLOGY};
use anyhow::{Context, Result, bail};
use coordination::{Coordinator, Dir, Machine, MachineName, Role, RoleContext, RoleKind, Turn};
use futures::future::{join_all, try_join_all};
use history::NodeId;
use live_check::Confirmed;
use results::Phase;
use tokio::time::sleep;
use tracing::{info, warn};
use verdict::Event;

use crate::fallback::COPY_REQUEST;
use crate::placement::{Placement, RoleInstance, tester_machines};
use crate::provision::set_up_machine;
use crate::run::{COUNTS, ENDED, STATE, State};
use crate::segment_files::ENDING;
use crate::stored_state::HOST_PROBLEMS;
use crate::{RunSpec, STATUS};

/// Where the nemesis and the recorders keep their keys.
const SEGMENT_DIRS: [Dir<()>; 2] = [Dir::new("faults"), Dir::new("record")];
const RETRY_PAUSE: Duration = Duration::from_secs(2);
/// A machine that was just lost leaves the fleet long before it has failed so many set-ups.
const MAX_SET_UPS: usize = 30;
/// Longer than an agent waits for the old sandbox's requests and nodes to end.
const ADMIT_TIMEOUT: Duration = Duration::from_secs(30);

/// A machine, and the nodes that it is to host.
type Assignment = (Machine, Vec<NodeId>);

/// Takes the run to the start of a fresh cluster, if the last has been given up. `store` is the leader's fenced handle.
pub(crate) async fn complete(context: &RoleContext, store: &Coordinator) -> Result<()> {
    let Some(State { phase: Phase::Replacing, ended, checked, .. }) = store.value(&STATE).await? else {
        return Ok(());
    };
    let mut run_spec = RunSpec::load(store).await?.context("the run has no spec")?;
    if let Some(ended) = ended {
        let ended_at = checked.unwrap_or(ended.report.start);
        run_spec.past.segments.push(ended);
        run_spec.plan = verdict::segments::next_plan(&run_spec.plan, &run_spec.past.segments, ended_at);
    }
    let replacement = Replacement::new(context, store, &run_spec).await?;
    for _ in 1..MAX_SET_UPS {
        let Err(error) = replacement.set_up(replacement.await_machines().await?).await else { return Ok(()) };
        warn!("setting the cluster up again: {error:#}");
        sleep(RETRY_PAUSE).await;
    }
    replacement.set_up(replacement.await_machines().await?).await
}

pub(crate) struct Replacement<'a> {
    context: &'a RoleContext,
    store: &'a Coordinator,
    run_spec: &'a RunSpec,
    /// Those of the segment that has ended.
    layout: Layout,
    placement: Placement,
}

impl<'a> Replacement<'a> {
    pub async fn new(
        context: &'a RoleContext,
        store: &'a Coordinator,
        run_spec: &'a RunSpec,
    ) -> Result<Self> {
        let (layout, placement) =
            (store.wait_for(&Layout::KEY).await?, store.wait_for(&Placement::KEY).await?);
        Ok(Replacement { context, store, run_spec, layout, placement })
    }

    /// Waits until every node has a machine, for as long as the nemesis waits for one that is away.
    pub async fn await_machines(&self) -> Result<Vec<Assignment>> {
        let tries = nemesis::outage_timeout(&self.run_spec.plan).div_duration_f64(RETRY_PAUSE) as usize;
        for _ in 1..tries {
            match self.assign_machines().await {
                Ok(assignments) => return Ok(assignments),
                Err(error) => info!("{error:#}"),
            }
            sleep(RETRY_PAUSE).await;
        }
        self.assign_machines().await
    }

    /// A node stays on its machine if that is alive. Otherwise it goes to a spare of the fleet's, or failing that, to a machine
    /// that the tester can do without.
    async fn assign_machines(&self) -> Result<Vec<Assignment>> {
        let own = self.layout.places.iter().find(|place| place.machine.name == self.context.machine);
        let agent = Agent::new(
            &self.context.access,
            &self.context.run,
            &own.context("this machine has left the run")?.machine,
        );
        let nodes_of = |name: &MachineName| {
            let place = self.layout.places.iter().find(|place| place.machine.name == *name);
            place.map(|place| place.nodes.clone()).unwrap_or_default()
        };
        let known: BTreeSet<_> = self.run_spec.machines.iter().map(|machine| machine.name.clone()).collect();
        loop {
            let Turn::Granted(mut alive) = agent.take_turn().await? else {
                bail!("the run holds no machines")
            };
            alive.retain(|machine| machine.build == self.run_spec.machines[0].build);
            let is_alive = |place: &&Place| alive.iter().any(|machine| machine.name == place.machine.name);
            let lost = self.layout.places.iter().filter(|place| !place.nodes.is_empty() && !is_alive(place));
            let mut unplaced = VecDeque::from_iter(lost.map(|place| place.nodes.clone()));
            let mut assignments = Vec::new();
            for machine in alive {
                let nodes = if known.contains(&machine.name) {
                    nodes_of(&machine.name)
                } else {
                    unplaced.pop_front().unwrap_or_default()
                };
                assignments.push((machine, nodes));
            }
            if unplaced.is_empty() {
                return Ok(assignments);
            }
            // A machine of the tester's that is away may yet come back.
            let testers = known.iter().filter(|name| nodes_of(name).is_empty());
            let keep = assignments.iter().map(|(machine, _)| &machine.name).chain(testers).cloned().collect();
            if let Turn::Waiting(queue) = agent.take_spare(keep).await? {
                self.move_to_testers(&mut unplaced, &mut assignments).await?;
                match unplaced.front() {
                    Some(nodes) => bail!("the fleet has no spare for {} ({queue})", nodes[0]),
                    None => return Ok(assignments),
                }
            }
        }
    }

    /// Leaves the tester a machine for each copy of the record, and those of its controllers and clocks.
    async fn move_to_testers(
        &self,
        unplaced: &mut VecDeque<Vec<NodeId>>,
        assignments: &mut [Assignment],
    ) -> Result<()> {
        let staying = self.staying_roles().await?;
        let testers = Vec::from_iter(assignments.iter_mut().filter(|(_, nodes)| nodes.is_empty()));
        let spare = testers.len().saturating_sub(self.run_spec.policy().copies);
        let idle = testers.into_iter().filter(|(machine, _)| {
            machine.name != self.context.machine && staying.iter().all(|role| role.machine != machine.name)
        });
        idle.take(spare).for_each(|(_, nodes)| *nodes = unplaced.pop_front().unwrap_or_default());
        Ok(())
    }

    async fn staying_roles(&self) -> Result<Vec<RoleInstance>> {
        let live = self.store.values(&Role::ALL).await?;
        let stays = |instance: &&RoleInstance| {
            instance.slot.kind.outlives_a_segment() && live.iter().any(|role| role.name == instance.name())
        };
        Ok(self.placement.instances.iter().filter(stays).cloned().collect())
    }

    async fn set_up(&self, mut assignments: Vec<Assignment>) -> Result<()> {
        let RunSpec { plan, mode, bundle, past, .. } = self.run_spec;
        // A role on a machine that does not answer can't be killed, but it can be kept from writing.
        for role in self.store.values(&Role::ALL).await?.iter().filter(|role| !role.kind.outlives_a_segment())
        {
            Role::evict(self.store, role.kind, &role.name).await?;
        }
        self.store.put(&SEGMENT, &(past.segments.len() + 1)).await?;

        assignments.sort_by_key(|(_, nodes)| (nodes.is_empty(), nodes.clone()));
        let agent_of = |machine: &Machine| {
            Agent::new(&self.context.access, &self.context.run, machine)
                .commanded_by(RoleKind::Controller, self.store)
        };
        let sources = Vec::from_iter(assignments.iter().map(|(machine, _)| agent_of(machine)));
        let admit = async |(machine, nodes): &Assignment| {
            let agent = agent_of(machine);
            let tunnel = self
                .context
                .active_time()
                .timeout(ADMIT_TIMEOUT, agent.admit(plan.store.provisioned().len() as u16))
                .await
                .context("the agent does not answer")??;
            agent.install(bundle, &sources).await?;
            anyhow::Ok(Place { machine: machine.clone(), tunnel, nodes: nodes.clone(), clients: Vec::new() })
        };
        let mut layout = Layout::default();
        for (place, (machine, nodes)) in
            join_all(assignments.iter().map(admit)).await.into_iter().zip(&assignments)
        {
            match place.with_context(|| format!("can't set up machine {}", machine.name)) {
                // The supervisor readmits it once it answers.
                Err(error) if nodes.is_empty() && machine.name != self.context.machine => warn!("{error:#}"),
                place => layout.places.push(place?),
            }
        }
        let (testers, mut staying) = (tester_machines(&layout, *mode), self.staying_roles().await?);
        for left_behind in staying.extract_if(.., |role| !testers.contains(&role.machine)) {
            Role::evict(self.store, left_behind.slot.kind, &left_behind.name()).await?;
        }
        let placement = self.placement.renewed(plan, &testers, &staying)?;
        placement.place_clients(&mut layout);
        let build =
            async |place: &Place| set_up_machine(&agent_of(&place.machine), place, &layout, plan).await;
        try_join_all(layout.places.iter().map(build)).await?;
        self.commit(&assignments, &layout, &placement).await
    }

    async fn commit(&self, assignments: &[Assignment], layout: &Layout, placement: &Placement) -> Result<()> {
        let (mut run_spec, mut state) = (self.run_spec.clone(), State::default());
        state.earlier_status = self.store.value(&STATUS).await?.unwrap_or_default();
        if let Some(false_start) = self.store.value(&STATE).await?.filter(|last| last.ended.is_none()) {
            (state.false_starts, state.events) = (false_start.false_starts, false_start.events);
            state.failed_first_start = false_start.failed_first_start;
        }
        let old_machines = std::mem::replace(
            &mut run_spec.machines,
            assignments.iter().map(|(machine, _)| machine.clone()).collect(),
        );
        for away in old_machines
            .into_iter()
            .filter(|old| assignments.iter().all(|(machine, _)| machine.name != old.name))
        {
            let was = self
                .layout
                .places
                .iter()
                .find(|place| place.machine.name == away.name && !place.nodes.is_empty());
            match was.and_then(|was| layout.places.iter().find(|place| place.nodes == was.nodes)) {
                Some(Place { machine, nodes, .. }) => {
                    let what = format!(
                        "machine {} took the place of {}, as that of {}",
                        machine.name, away.name, nodes[0]
                    );
                    state.events.push(Event { at: None, what });
                    run_spec.past.machines.push(away.name);
                }
                None => run_spec.machines.push(away),
            }
        }
        let cleared =
            SEGMENT_DIRS.iter().fold(self.store.transaction(), |writes, dir| writes.delete_all(dir));
        let writes = (cleared
            .delete_all(&Confirmed::ALL)
            .delete_all(&HOST_PROBLEMS)
            .delete(&Confirmed::CLOCKS_ARE_SUSPECT)
            .delete_all(&Role::CRASHES))
        .delete(&COUNTS)
        .delete(&COPY_REQUEST)
        .delete(&ENDING)
        .delete(&TOPOLOGY)
        .delete(&LOST_NODES)
        .put(&Layout::KEY, layout)
        .put(&Placement::KEY, placement)
        .put(&STATE, &state)
        .put(&ENDED, &run_spec.past.segments.len());
        run_spec.add_to(writes, self.store).await?.commit().await?;
        info!("segment {} has a fresh cluster", run_spec.past.segments.len() + 1);
        Ok(())
    }
}
