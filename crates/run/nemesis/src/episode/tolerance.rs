//! Whether a step's fault may be injected, given what is in force on the nodes at that moment.
//!
//! A plan's validation and the schedulers see one fault at a time, and roles that are not yet bound. So the limits are
//! enforced here, for drawn and scripted faults alike.

use std::collections::BTreeMap;

use plan::{CrashEffect, Fault, FaultKind, NodeGroup, Script};
use results::journal::{Nodes, names};

use crate::executor::Executor;
use crate::fault_budget::damaged_by;

/// The nodes that one episode's steps may have left without their unsynced writes, and without what they held in memory.
#[derive(Default)]
pub(crate) struct Losses {
    power: Nodes,
    memory: Nodes,
}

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

    /// Keeps a drawn `fault` of `script` within the plan's targets, or says why it must not be injected. A crash point that
    /// may not cut the power of its nodes only kills them.
    pub(crate) async fn limit_crash_point(
        &self,
        script: &Script,
        fault: &mut Fault<Nodes>,
    ) -> Result<(), String> {
        let Fault::CrashPoint { nodes, effect, .. } = fault else { return Ok(()) };
        if !self.plan.faults.limits_crash_points_of(script) {
            return Ok(());
        }
        // Another step could move the leadership before the trigger fires.
        let is_alone = script.steps.len() == 1;
        let is_limited = !self.plan.faults.named_targets(FaultKind::PowerLoss).is_empty();
        if *effect == CrashEffect::PowerLoss
            && is_limited
            && !self.may_draw(FaultKind::PowerLoss, nodes, is_alone).await
        {
            *effect = CrashEffect::Kill;
        }
        let is_limited = *effect == CrashEffect::Kill && self.plan.faults.limits_crash_points_as_kills();
        if is_limited && !self.may_draw(FaultKind::Kill, nodes, is_alone || !script.optional).await {
            return Err(format!("tune.kill.targets rules out a kill of {}", names(&*nodes).join(" ")));
        }
        Ok(())
    }

    /// Whether a drawn fault of this kind could fall on these `nodes`: in any roles, or in today's if those are `lasting`.
    async fn may_draw(&self, kind: FaultKind, nodes: &Nodes, lasting: bool) -> bool {
        let allows = |leaders: &Nodes| self.plan.may_draw(kind, nodes, leaders, &self.leaders.last_known());
        allows(nodes) && allows(&Nodes::new())
            || lasting && self.every_leader().await.is_some_and(|leaders| allows(&(&leaders & nodes)))
    }

    /// Adds the nodes of `fault` to the `losses` of its episode, or says why it must not be injected. A node that has only
    /// just restarted has yet to get back what it lost, so faults that follow one another add up.
    pub(crate) fn add_losses(
        &self,
        script: &Script,
        fault: &Fault<Nodes>,
        losses: &mut Losses,
    ) -> Result<(), String> {
        let (faults, nodes) =
            (&self.plan.faults, Nodes::from_iter(fault.groups().into_iter().flatten().copied()));
        let with = |is_such: bool, earlier: &Nodes| if is_such { earlier | &nodes } else { earlier.clone() };
        let after = Losses {
            power: with(fault.cuts_power(), &losses.power),
            memory: with(fault.kind().kills(), &losses.memory),
        };
        let is_drawn_kill = fault.kind() == FaultKind::CrashPoint
            && !fault.cuts_power()
            && faults.limits_crash_points_of(script);
        let limits = [
            (FaultKind::PowerLoss, &after.power, fault.cuts_power() && faults.limits_power_cuts_of(script)),
            (FaultKind::Kill, &after.memory, is_drawn_kill && faults.limits_crash_points_as_kills()),
        ];
        for (kind, all, _) in limits.into_iter().filter(|(_, all, applies)| *applies && **all != nodes) {
            let is_over = |(group, most): (NodeGroup, u16)| {
                all.iter().filter(|node| group.contains(**node)).count() > most.into()
            };
            if all.len() > self.plan.max_victims(kind).into()
                || self.plan.max_victims_by_group(kind).any(is_over)
            {
                return Err(format!(
                    "with the earlier steps it would reach {}, more than tune.{kind}.targets allows",
                    names(all).join(" ")
                ));
            }
        }
        *losses = after;
        Ok(())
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
