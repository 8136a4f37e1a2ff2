//! The nodes that have been killed or damaged, by faults or by outages, and have not yet recovered.
//!
//! A store may lose data if it takes more damage than it claims to survive, and the tester would then have caused the
//! violation. So a node that died with its machine is recreated only if the plan's own faults could have done as much.
//! If they kill as many nodes but not those, the run goes on, and the verdict says that later violations don't count.

use std::collections::BTreeMap;

use agent::SurvivingState;
use coordination::{Coordinator, Key};
use history::NodeId;
use plan::{Fault, FaultKind, Plan, Store};
use results::journal::{Episode, Injection, Nodes, names};
use serde::{Deserialize, Serialize};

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
        let killing = faults().filter(|fault| fault.kind().kills() || fault.kind().damages_disk());
        let cutting =
            faults().filter(|fault| matches!(fault.kind(), FaultKind::PowerLoss | FaultKind::CrashPoint));
        let is_bound = |(index, injection): &(usize, &Injection)| {
            injection.begun.is_some() || !episode.script.is_bound_late(*index)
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
            count if count <= max_at_once(plan, FaultKind::kills) => Ok(()),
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

/// How many nodes the plan certainly allows such faults to hit at once. Its own scripts count as one, although they may
/// hit more.
fn max_at_once(plan: &Plan, is_such: fn(FaultKind) -> bool) -> usize {
    let drawn = plan.faults.kinds.iter().filter(|kind| is_such(**kind)).map(|kind| plan.max_victims(*kind));
    let scripted = plan.faults.planned_kinds().into_iter().any(is_such);
    drawn.max().unwrap_or(scripted.into()).into()
}
