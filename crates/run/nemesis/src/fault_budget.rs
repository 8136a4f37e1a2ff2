//! The nodes that have been killed or damaged, by faults or by outages, and have not yet recovered.
//!
//! A store may lose data if it takes more damage than it claims to survive, and the tester would then have caused the
//! violation. So a node that died with its machine is recreated only if the plan's own faults could have done as much.
//! If they kill as many nodes but not those, the run goes on, and the journal says that later violations don't count.

use std::collections::BTreeMap;

use adapters::Shard;
use agent::SurvivingState;
use coordination::{Coordinator, Key};
use history::NodeId;
use plan::{Fault, FaultKind, Plan, Role, Script, Store};
use results::journal::{Episode, Injection, Nodes, names};
use serde::{Deserialize, Serialize};

use crate::schedule::{binds_outside, in_no_shard, max_victims, may_fall_on};

const KEY: Key<FaultBudget> = Key::new("faults/budget");

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct FaultBudget {
    pub damaged: Nodes,
    /// The nodes that have lost what they held in memory.
    pub killed: Nodes,
    /// Those of them that have lost unsynced writes too.
    lost_power: Nodes,
}

impl FaultBudget {
    /// Reads the budget as of the last outage. What episodes did is in the journal.
    pub async fn read(store: &Coordinator) -> Result<FaultBudget, coordination::Error> {
        Ok(store.value(&KEY).await?.unwrap_or_default())
    }

    pub async fn write(&self, store: &Coordinator) -> Result<(), coordination::Error> {
        store.put(&KEY, self).await
    }

    pub fn add(&mut self, other: FaultBudget) {
        self.damaged.extend(other.damaged);
        self.killed.extend(other.killed);
        self.lost_power.extend(other.lost_power);
    }

    /// All that the episode intended to kill or damage, however far it got. Damage to a current leader counts only once
    /// its step has begun, since the node is not known before.
    pub fn of_episode(plan: &Plan, episode: &Episode) -> FaultBudget {
        let faults = || episode.faults.iter().map(|injection| &injection.fault);
        let killing = faults().filter(|fault| kills(fault.kind()) || fault.kind().damages_disk());
        let cutting =
            faults().filter(|fault| matches!(fault.kind(), FaultKind::PowerLoss | FaultKind::CrashPoint));
        let is_bound = |(index, injection): &(usize, &Injection)| {
            injection.begun.is_some() || !episode.script.follows_the_leader(*index)
        };
        let bound = episode.faults.iter().enumerate().filter(is_bound).map(|(_, injection)| &injection.fault);
        FaultBudget {
            damaged: damaged_by(&plan.store, bound),
            killed: killing.flat_map(Fault::groups).flatten().copied().collect(),
            lost_power: cutting.flat_map(Fault::groups).flatten().copied().collect(),
        }
    }

    /// Adds the nodes that died with their agents, or returns why they must not be recreated.
    pub fn admit(
        &mut self,
        plan: &Plan,
        lost_nodes: &BTreeMap<NodeId, SurvivingState>,
    ) -> Result<(), String> {
        let emptied =
            lost_nodes.iter().filter(|(_, surviving_state)| **surviving_state == SurvivingState::Nothing);
        self.damaged.extend(emptied.map(|(node, _)| *node));
        self.killed.extend(lost_nodes.keys());
        let lost_power = lost_nodes.iter().filter(|(_, state)| **state == SurvivingState::DiskAfterPowerLoss);
        let lost_power: Nodes = lost_power.map(|(node, _)| *node).collect();
        self.lost_power.extend(&lost_power);
        // If the store tolerates the loss of a disk, it tolerates the loss of its unsynced writes.
        if self.lost_power.len() > max_at_once(plan, |kind| kind == FaultKind::PowerLoss) {
            self.damaged.extend(lost_power);
        }
        let (damaged, killed) = (names(&self.damaged).join(" "), names(&self.killed).join(" "));
        if !plan.store.tolerates_damage(&self.damaged) {
            return Err(format!(
                "that would leave {damaged} with a lost or damaged disk, more than store.tolerates allows"
            ));
        }
        // If the store tolerates the loss of these nodes' disks, it tolerates their being killed.
        let counts_as_damage = plan.store.tolerates_damage(&(&self.damaged | &self.killed));
        match self.killed.len() {
            count if count <= max_at_once(plan, kills) => Ok(()),
            _ if counts_as_damage => {
                self.damaged.extend(&self.killed);
                Ok(())
            }
            _ => Err(format!("{killed} would have been killed, which is more than the plan's own faults do")),
        }
    }

    /// Notes that the store has been seen ready.
    pub fn note_recovery(&mut self, plan: &Plan) {
        self.killed.clear();
        self.lost_power.clear();
        self.damaged.retain(|node| !plan.store.group_of(*node).tolerates.repairs);
    }

    pub fn is_fresh(&self) -> bool {
        !self.killed.is_empty()
    }
}

pub(crate) fn damaged_by<'a>(store: &Store, faults: impl IntoIterator<Item = &'a Fault<Nodes>>) -> Nodes {
    let damaging = faults.into_iter().filter(|fault| store.is_damaged_by_fault(fault));
    damaging.flat_map(Fault::groups).flatten().copied().collect()
}

/// Whether a drawn fault, or one step of the plan's scripts, may be of such a kind and fall on all these `nodes`.
pub(crate) fn plans_kill_of(
    plan: &Plan,
    nodes: &Nodes,
    leaders: &Nodes,
    shards: &[Shard],
    is_such: fn(FaultKind) -> bool,
) -> bool {
    let is_drawn = |kind: &FaultKind| is_such(*kind) && may_fall_on(plan, *kind, nodes, leaders, shards);
    nodes.is_empty()
        || plan.faults.kinds.iter().any(is_drawn)
        || plan.faults.scripts.iter().any(|script| may_kill(plan, script, nodes, leaders, shards, is_such))
}

/// Whether one step of `script` may kill all these `nodes`, by name or by role. The `leaders` among them may lead.
fn may_kill(
    plan: &Plan,
    script: &Script,
    nodes: &Nodes,
    leaders: &Nodes,
    shards: &[Shard],
    is_such: fn(FaultKind) -> bool,
) -> bool {
    let is_eligible =
        |node: &NodeId| script.group.as_ref().is_none_or(|name| plan.store.group_of(*node).name == *name);
    let followers =
        script.fixed_roles().filter(|(_, role)| !matches!(role, Role::Leader | Role::Any)).count();
    let reaches_outside = binds_outside(shards, followers, is_eligible);
    let killing = script.steps.iter().map(|step| &step.fault).filter(|fault| is_such(fault.kind()));
    killing.flat_map(Fault::groups).any(|names| {
        let unnamed = nodes - &names.bind(&BTreeMap::new(), plan.store.nodes);
        let roles = || names.0.iter().filter_map(|name| script.roles.get(name));
        let leading = roles().filter(|role| matches!(role, Role::Leader | Role::CurrentLeader | Role::Any));
        let following = roles().filter(|role| !matches!(role, Role::Leader | Role::CurrentLeader));
        let outside = if reaches_outside { Nodes::new() } else { in_no_shard(&unnamed, shards) };
        unnamed.iter().all(is_eligible)
            && unnamed.len() <= roles().count()
            && outside.len() <= roles().filter(|role| **role == Role::Any).count()
            && (&(&unnamed & leaders) | &outside).len() <= leading.count()
            && (&unnamed - leaders).len() <= following.count()
    })
}

pub(crate) fn kills(kind: FaultKind) -> bool {
    matches!(kind, FaultKind::Kill | FaultKind::PowerLoss | FaultKind::CrashPoint)
}

/// How many nodes the plan certainly allows such faults to hit at once. Its own scripts count as one, although they may
/// hit more.
fn max_at_once(plan: &Plan, is_such: fn(FaultKind) -> bool) -> usize {
    let drawn = plan.faults.kinds.iter().filter(|kind| is_such(**kind)).map(|kind| max_victims(plan, *kind));
    let scripted = plan.faults.planned_kinds().into_iter().any(is_such);
    drawn.max().unwrap_or(scripted.into()).into()
}
