//! What a proposal may depend on, besides the episodes so far.
//!
//! In a store with several shards, a turn may be wanted while other episodes run. A scheduler that ignores those is only
//! slower: the nemesis runs a turn beside them only if it is admitted, and otherwise asks again once they have ended.

use std::time::Duration;

use adapters::Shard;
use history::NodeId;
use plan::{FaultKind, Names, Plan, Script, Step};
use results::journal::Episode;

#[derive(Clone, Copy)]
pub struct Situation<'a> {
    /// The time left of the load. Only a required turn may outlast it.
    pub time_left: Duration,
    /// The store's shards, the busiest first. There is at least one.
    pub shards: &'a [Shard],
    /// The episodes that have begun, and that the scheduler has yet to observe as standing. It should propose another.
    pub under_way: &'a [Episode],
    /// The nodes that belong to other episodes.
    pub busy: &'a [NodeId],
    /// Whether no more disks may be damaged for now. The limit holds for the whole cluster, since a store may have moved
    /// its replicas unseen.
    pub has_damage: bool,
}

impl<'a> Situation<'a> {
    /// The store is healthy, and no episode is under way.
    pub fn alone(time_left: Duration, shards: &'a [Shard]) -> Situation<'a> {
        Situation { time_left, shards, under_way: &[], busy: &[], has_damage: false }
    }

    /// The indices of the shards that have no busy node. There is at least one.
    pub fn free_shards(&self) -> Vec<usize> {
        let is_free = |index: &usize| !self.shards[*index].nodes.iter().any(|node| self.busy.contains(node));
        (0..self.shards.len()).filter(is_free).collect()
    }

    /// Whether `script` may begin now.
    pub fn admits(&self, plan: &Plan, script: &Script) -> bool {
        self.under_way.is_empty()
            || keeps_to_its_shard(script)
                && script.shard.is_some_and(|shard| self.free_shards().contains(&shard))
                && !(self.has_damage && damages_a_disk(plan, script))
    }
}

/// Whether all of the script's faults fall on its roles, and it leaves the other shards their load.
pub(crate) fn keeps_to_its_shard(script: &Script) -> bool {
    script.idle_time().is_zero()
        && script.steps.iter().all(|Step { fault, .. }| {
            // To cut a node off from the rest leaves their own links alone.
            let is_own = |name: &String| {
                script.roles.contains_key(name) || name == Names::REST && fault.groups().len() > 1
            };
            fault.kind() != FaultKind::Action && fault.groups().iter().all(|names| names.0.iter().all(is_own))
        })
}

pub(crate) fn damages_a_disk(plan: &Plan, script: &Script) -> bool {
    script.steps.iter().any(|step| plan.store.is_damaged_by_fault(&step.fault))
}
