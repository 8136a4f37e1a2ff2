//! Whether a step's fault may be injected, given what is in force on the nodes at that moment.
//!
//! A plan's validation and the schedulers see one fault at a time, and roles that are not yet bound. So the limits are
//! enforced here, for drawn and scripted faults alike.

use std::collections::BTreeMap;

use plan::{CrashEffect, Fault, FaultKind, NodeGroup, Script};
use results::journal::{Nodes, names};

use crate::executor::Executor;
use crate::fault_budget::damaged_by;

impl Executor {
    /// Whether a `fault` of `script` may join those `in_force`. If not, it may once some of them have been healed.
    pub(crate) fn has_room_for(
        &self,
        script: &Script,
        fault: &Fault<Nodes>,
        in_force: &BTreeMap<usize, Fault<Nodes>>,
    ) -> bool {
        let is_within = |limit: u16, group: Option<&NodeGroup>, is_alike: &dyn Fn(&Fault<Nodes>) -> bool| {
            let alike: Vec<_> = in_force.values().filter(|other| is_alike(other)).collect();
            let nodes: Nodes =
                alike.iter().chain([&fault]).flat_map(|each| each.groups()).flatten().copied().collect();
            let counted = nodes.iter().filter(|node| group.is_none_or(|group| group.contains(**node)));
            !is_alike(fault) || alike.is_empty() || counted.count() <= limit.into()
        };
        let (plan, kind) = (&self.plan, fault.kind());
        let limits_power = plan.faults.limits_power_cuts_of(script);
        !in_force.values().any(|other| other.clashes_with(fault))
            && (!kind.needs_fuse()
                || is_within(plan.store.max_victims(kind), None, &|other| other.kind() == kind))
            && (!limits_power
                || is_within(plan.max_victims(FaultKind::PowerLoss), None, &Fault::cuts_power)
                    && plan
                        .max_victims_by_group(FaultKind::PowerLoss)
                        .all(|(group, most)| is_within(most, Some(&group), &Fault::cuts_power)))
    }

    /// A drawn crash point that may not cut the power of these nodes only kills them.
    pub(crate) async fn limit_power_cut(&self, script: &Script, fault: &mut Fault<Nodes>) {
        let (plan, kind) = (&self.plan, FaultKind::PowerLoss);
        let Fault::CrashPoint { nodes, effect: effect @ CrashEffect::PowerLoss, .. } = fault else { return };
        if plan.faults.named_targets(kind).is_empty() || plan.faults.scripts.contains(script) {
            return;
        }
        let allows = |leaders: &Nodes| plan.may_draw(kind, nodes, leaders, &self.leaders.last_known());
        if allows(nodes) && allows(&Nodes::new()) {
            return;
        }
        // Another step could move the leadership before the trigger fires.
        let leaders = if script.steps.len() == 1 { self.every_leader().await } else { None };
        if !leaders.is_some_and(|leaders| allows(&(&leaders & nodes))) {
            *effect = CrashEffect::Kill;
        }
    }

    /// `None` unless each shard is found to have one.
    async fn every_leader(&self) -> Option<Nodes> {
        self.leaders.survey().await.ok()?.iter().map(|shard| shard.leader).collect()
    }

    /// Counts the damage of a `fault` whose nodes have only now been bound, or says why it must not be injected.
    pub(crate) fn admit(&self, fault: &Fault<Nodes>) -> Result<(), String> {
        let (kind, most) = (fault.kind(), self.plan.store.max_victims(fault.kind()));
        if kind.needs_fuse() && fault.groups().iter().any(|nodes| nodes.len() > most.into()) {
            return Err(format!("store.tolerates allows a {kind} on {most} nodes at once; name fewer"));
        }
        let before = self.failures.damaged();
        let damaged = &before | &damaged_by(&self.plan.store, [fault]);
        if damaged != before && !self.plan.store.tolerates_damage(&damaged) {
            let damaged = names(&damaged).join(" ");
            return Err(format!("the step would leave {damaged} damaged, more than the store tolerates"));
        }
        self.failures.note_damage(&damaged);
        Ok(())
    }
}
