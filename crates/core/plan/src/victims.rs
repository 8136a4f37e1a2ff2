//! Which nodes a plan's faults may fall on together.
//!
//! The nemesis draws within these limits. The verdict asks the same question of a kill that nobody planned, since a
//! store has promised to survive only what its plan may do to it.

use std::collections::{BTreeMap, BTreeSet};

use history::NodeId;
use serde::{Deserialize, Serialize};

use crate::{Fault, FaultKind, NodeGroup, Plan, Role, Script, Target};

type Nodes = BTreeSet<NodeId>;

/// A group of replicas, which holds some of the keys.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shard {
    /// The nodes that serve its keys.
    pub nodes: Vec<NodeId>,
    pub leader: Option<NodeId>,
}

/// The targets if the plan names none. The first is the likeliest to expose a bug.
fn default_targets(kind: FaultKind) -> &'static [Target] {
    use FaultKind::*;
    use Target::*;
    match kind {
        Partition | ClientCut | Pause | LinkHold => &[Leader, Minority, One],
        PacketLoss | Delay | CpuStarvation | ThreadStall => &[Leader, Minority, All],
        ConnectionReset => &[Leader, All, Follower],
        HalfOpen => &[Leader, Follower, Minority],
        ClockJump | ClockStrobe | ClockRate => &[Leader, Majority, Minority],
        Kill | SlowDisk => &[All, Leader, Majority, Minority],
        PowerLoss => &[All, Majority, Leader],
        CrashPoint => &[All, Leader, One],
        Wipe | BitFlip | Truncate | LostWrite => &[Minority, One],
        DiskError | DiskFull => &[All, Leader, Majority, One],
        Action => &[Leader, One, All],
    }
}

impl Plan {
    /// The targets that the plan limits this kind to, or else the kind's defaults.
    pub fn targets(&self, kind: FaultKind) -> &[Target] {
        match self.faults.limiting_targets(kind) {
            [] => default_targets(kind),
            named => named,
        }
    }

    /// The groups that vote, or all of them if none does.
    pub fn quorums(&self) -> Vec<NodeGroup> {
        let groups = self.store.groups();
        let any_votes = groups.iter().any(|group| group.votes);
        groups.into_iter().filter(|group| group.votes || !any_votes).collect()
    }

    /// How many nodes a fault with this target affects. A minority or a majority is of the `group`, if there is one.
    pub fn victims(&self, kind: FaultKind, target: Target, group: Option<&NodeGroup>) -> u16 {
        let nodes = group.map_or(self.store.nodes, |group| group.nodes.len() as u16);
        let wanted = match target {
            Target::One | Target::Leader | Target::Follower => 1,
            // A store that survives the loss of one location need not survive that of as many nodes elsewhere.
            Target::Region | Target::Zone => 1,
            Target::Minority => ((nodes - 1) / 2).max(1),
            Target::Majority => nodes / 2 + 1,
            Target::All => self.store.nodes,
        };
        wanted.min(self.store.max_victims(kind))
    }

    /// The most nodes that one drawn fault of this kind affects.
    pub fn max_victims(&self, kind: FaultKind) -> u16 {
        self.max_victims_by_group(kind).map(|(_, most)| most).max().unwrap_or_default()
    }

    /// Each group that has a quorum, with the most nodes that one fault of this kind affects if it is aimed at that group.
    pub fn max_victims_by_group(&self, kind: FaultKind) -> impl Iterator<Item = (NodeGroup, u16)> {
        self.quorums().into_iter().map(move |group| {
            let most =
                self.targets(kind).iter().map(|target| self.victims(kind, *target, Some(&group))).max();
            (group, most.unwrap_or_default())
        })
    }

    /// Whether a drawn fault, or one step of the plan's scripts, may be of such a kind and fall on all these `nodes`.
    /// `leaders` are those of them that may lead.
    pub fn may_fall_on(
        &self,
        nodes: &Nodes,
        leaders: &Nodes,
        shards: &[Shard],
        is_such: fn(FaultKind) -> bool,
    ) -> bool {
        let is_drawn = |kind: &FaultKind| is_such(*kind) && self.may_draw(*kind, nodes, leaders, shards);
        nodes.is_empty()
            || self.faults.kinds.iter().any(is_drawn)
            || self.faults.scripts.iter().any(|script| self.may_bind(script, nodes, leaders, shards, is_such))
    }

    /// Whether a drawn fault of this kind may fall on all these `nodes`, of which `leaders` lead.
    pub fn may_draw(&self, kind: FaultKind, nodes: &Nodes, leaders: &Nodes, shards: &[Shard]) -> bool {
        let fits = |target: Target, group: &NodeGroup| {
            let is_eligible = match target {
                Target::Region | Target::Zone => {
                    return self.locations_for(kind, target).iter().any(|(_, own)| nodes.is_subset(own));
                }
                Target::Follower => {
                    leaders.is_empty()
                        && (in_no_shard(nodes, shards).is_empty() || binds_outside(shards, 1, |_| true))
                }
                Target::Leader => leaders == nodes,
                Target::Minority | Target::Majority if self.store.groups.len() > 1 => {
                    nodes.iter().all(|node| group.contains(*node))
                }
                _ => true,
            };
            is_eligible && nodes.len() <= self.victims(kind, target, Some(group)).into()
        };
        self.quorums().iter().any(|group| self.targets(kind).iter().any(|target| fits(*target, group)))
    }

    /// Whether one step of `script` may fall on all these `nodes`, by name or by role.
    fn may_bind(
        &self,
        script: &Script,
        nodes: &Nodes,
        leaders: &Nodes,
        shards: &[Shard],
        is_such: fn(FaultKind) -> bool,
    ) -> bool {
        let group = script.node_group(&self.store);
        let is_eligible = |node: &NodeId| group.as_ref().is_none_or(|group| group.contains(*node));
        let followers =
            script.fixed_roles().filter(|(_, role)| !matches!(role, Role::Leader | Role::Any)).count();
        let reaches_outside = binds_outside(shards, followers, is_eligible);
        let such = script.steps.iter().map(|step| &step.fault).filter(|fault| is_such(fault.kind()));
        such.flat_map(Fault::groups).any(|names| {
            let unnamed = nodes - &names.bind(&BTreeMap::new(), self.store.nodes);
            let roles = || names.0.iter().filter_map(|name| script.roles.get(name));
            let leading =
                roles().filter(|role| matches!(role, Role::Leader | Role::CurrentLeader | Role::Any));
            let following = roles().filter(|role| !matches!(role, Role::Leader | Role::CurrentLeader));
            let outside = if reaches_outside { Nodes::new() } else { in_no_shard(&unnamed, shards) };
            unnamed.iter().all(is_eligible)
                && unnamed.len() <= roles().count()
                && outside.len() <= roles().filter(|role| **role == Role::Any).count()
                && (&(&unnamed & leaders) | &outside).len() <= leading.count()
                && (&unnamed - leaders).len() <= following.count()
        })
    }
}

fn in_no_shard(nodes: &Nodes, shards: &[Shard]) -> Nodes {
    nodes - &shards.iter().flat_map(|shard| &shard.nodes).copied().collect()
}

/// Whether some of so many roles for `followers` are bound outside the shard, whichever it is, for want of members.
fn binds_outside(shards: &[Shard], followers: usize, is_eligible: impl Fn(&NodeId) -> bool) -> bool {
    shards.iter().all(|shard| {
        shard.nodes.iter().filter(|node| is_eligible(node) && Some(**node) != shard.leader).count()
            < followers
    })
}
