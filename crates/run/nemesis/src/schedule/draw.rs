//! Draws one fault of a given kind: its victims and its size.
//!
//! The leader is not known until the fault is due, so the victims are node slots. Slot 0 is the target's, and the slots
//! are bound to nodes when the episode begins. The victims of a region or a zone are the nodes themselves.

use std::ops::Range;
use std::time::Duration;

use history::NodeId;
use plan::{Between, CrashEffect, Fault, FaultKind, NodeGroup, Plan, Shape, Target};
use rand::Rng;
use rand::seq::IndexedRandom;
use results::journal::{Covers, Injection, Nodes};

use super::aim::Aim;
use crate::faults;

pub(crate) struct Draw {
    pub kind: FaultKind,
    pub target: Target,
    /// The group that an action is for, or that a minority or a majority is of, if the store has several.
    pub group: Option<String>,
    pub covers: Covers,
    pub fault: Fault<Nodes>,
}

impl Draw {
    /// A minority or a majority is of the group `within`, or else of any that votes.
    pub fn new(
        plan: &Plan,
        kind: FaultKind,
        Aim { target, shape, action, group: owed }: Aim,
        within: Option<&NodeGroup>,
        rng: &mut impl Rng,
    ) -> Draw {
        // A location may have no node of the group.
        let target = if owed.is_some() && target.is_location() { Target::One } else { target };
        let is_on_target = owed.is_none() && plan.faults.named_targets(kind).contains(&target);
        let group = match target {
            _ if owed.is_some() => owed,
            Target::Minority | Target::Majority if plan.store.groups.len() > 1 => {
                within.cloned().or_else(|| plan.quorums().choose(rng).cloned())
            }
            _ => None,
        };
        let victims = match plan.locations_for(kind, target).choose(rng) {
            Some((_, nodes)) => nodes.clone(),
            None => slots(0..plan.victims(kind, target, group.as_ref())),
        };
        let fault = match action {
            Some(name) => faults::action(plan, name, victims),
            None => fault(plan, kind, victims, shape, rng),
        };
        let fault =
            if within.is_some() && !target.is_location() { with_slot_0_as_a_victim(fault) } else { fault };
        let covers = Covers {
            target: is_on_target.then_some(target),
            shape: plan.faults.named_shapes(kind).contains(&shape).then_some(shape),
        };
        Draw { kind, target, group: group.map(|group| group.name), covers, fault }
    }
}

/// Only slot 0 is sure to be bound within a group, and the victims of a partition are its smaller side.
fn with_slot_0_as_a_victim(fault: Fault<Nodes>) -> Fault<Nodes> {
    let (zero, victims) = (NodeId(0), Injection::intended(fault.clone(), Covers::default()).nodes());
    let first = victims.first().copied().unwrap_or(zero);
    let swap = |&slot: &NodeId| match slot {
        _ if slot == zero => first,
        _ if slot == first => zero,
        _ => slot,
    };
    fault.map(|slots| slots.iter().map(swap).collect())
}

/// As [`faults::draw`], but a crash point cuts the power of no more nodes than a drawn power loss may, whichever group they
/// are bound in.
pub(crate) fn fault(
    plan: &Plan,
    kind: FaultKind,
    victims: Nodes,
    shape: Shape,
    rng: &mut impl Rng,
) -> Fault<Nodes> {
    let mut fault = faults::draw(plan, kind, victims, shape, rng);
    if let Fault::CrashPoint { nodes, effect, .. } = &mut fault
        && plan.max_victims_by_group(FaultKind::PowerLoss).any(|(_, most)| nodes.len() > most.into())
    {
        *effect = CrashEffect::Kill;
    }
    fault
}

/// Whether the plan aims this kind at a leader or a follower.
pub(crate) fn needs_named_roles(plan: &Plan, kind: FaultKind) -> bool {
    let by_role = |target: &Target| matches!(target, Target::Leader | Target::Follower);
    plan.faults.limiting_targets(kind).iter().any(by_role)
}

/// Whether the plan aims this kind at a minority or a majority of one of several groups, or at a region or a zone. Each
/// group's own actions are aimed at it too.
pub(crate) fn needs_a_group(plan: &Plan, kind: FaultKind) -> bool {
    let by_group = |target: &Target| matches!(target, Target::Minority | Target::Majority);
    kind == FaultKind::Action && plan.store.groups.len() > 1
        || plan
            .faults
            .limiting_targets(kind)
            .iter()
            .any(|it| it.is_location() || plan.store.groups.len() > 1 && by_group(it))
}

fn slots(range: Range<u16>) -> Nodes {
    range.map(NodeId).collect()
}

/// Draws a uniform duration, in whole milliseconds so that a saved schedule is easy to read.
pub(crate) fn duration(rng: &mut impl Rng, between: Between) -> Duration {
    let spare = (between.most - between.least).as_millis() as u64;
    between.least + Duration::from_millis(rng.random_range(0..=spare))
}
