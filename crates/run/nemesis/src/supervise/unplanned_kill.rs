//! Counts a kill that the plan's own faults may never make as damage, or journals that later violations don't count.

use adapters::Shard;
use coordination::{Coordinator, Key};
use history::Time;
use plan::{FaultKind, Plan};
use results::journal::{Incident, Nodes, names};

use crate::journal;
use crate::observe::leaders::PastLeaders;

/// The nodes whose unplanned kills, and restarts after disk faults, count as damage that they never repair.
pub(crate) const RESTARTED: Key<Nodes> = Key::new("faults/restarted");

/// Nodes that were killed, and not by a step of the plan.
pub(crate) struct UnplannedKill<'a> {
    pub nodes: &'a Nodes,
    pub leaders: PastLeaders,
    pub shards: Vec<Shard>,
    pub since: Time,
    /// A clause that says what happened.
    pub what: &'a str,
    /// Whether a fault of this kind does as much to a node.
    pub is_such: fn(FaultKind) -> bool,
}

impl UnplannedKill<'_> {
    /// Unless the plan kills these nodes whatever roles they may have had, they count as damaged or as an excess kill.
    pub async fn note(
        &self,
        plan: &Plan,
        store: &Coordinator,
        damaged: &Nodes,
    ) -> Result<(), coordination::Error> {
        let UnplannedKill { nodes, leaders: PastLeaders { certain, possible }, shards, since, what, is_such } =
            self;
        if [certain, possible].into_iter().all(|leaders| plan.may_fall_on(nodes, leaders, shards, *is_such)) {
            return Ok(());
        }
        let what =
            format!("{what}, and the plan's own faults may never do as much to {}", names(nodes).join(" "));
        count_as_damage(plan, store, &(damaged | nodes), nodes, *since, what).await
    }
}

/// Counts the kill of these `nodes` as the loss of their disks, or journals it if the store does not tolerate that.
/// `damaged` includes them.
pub(crate) async fn count_as_damage(
    plan: &Plan,
    store: &Coordinator,
    damaged: &Nodes,
    nodes: &Nodes,
    at: Time,
    what: String,
) -> Result<(), coordination::Error> {
    let earlier = store.value(&RESTARTED).await?.unwrap_or_default();
    if !plan.store.tolerates_damage(&(&earlier | damaged)) {
        return journal::write_excess_kill(store, &Incident { at, nodes: names(nodes), what }).await;
    }
    let mut restarted = &earlier | nodes;
    restarted.retain(|node| !plan.store.group_of(*node).tolerates.repairs);
    store.put(&RESTARTED, &restarted).await
}
