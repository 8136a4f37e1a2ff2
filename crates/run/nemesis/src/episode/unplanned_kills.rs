//! Counts the kills that no step makes, by a restart after a disk fault or by an outage, against the fault budget.

use std::collections::BTreeMap;

use agent::SurvivingState;
use history::NodeId;
use plan::FaultKind;
use results::journal::{Nodes, RESTART_AFTER_DISK_FAULT, names};

use crate::executor::Executor;
use crate::fault_budget::kills;
use crate::supervise::unplanned_kill::{RESTARTED, count_as_damage};

impl Executor {
    /// Whether the plan says that the store survives the kill of all these `nodes` at once.
    pub(crate) async fn tolerates_restart(&self, nodes: &Nodes) -> Result<bool, coordination::Error> {
        let earlier = &self.store.value(&RESTARTED).await?.unwrap_or_default() | &self.failures.damaged();
        Ok(self.plans_kill_of(nodes) || self.plan.store.tolerates_damage(&(&earlier | nodes)))
    }

    /// Call it before these `nodes` are killed for a restart, which they must not be if this fails.
    pub(crate) async fn note_restart(&self, nodes: &Nodes) -> Result<(), coordination::Error> {
        if self.plans_kill_of(nodes) {
            return Ok(());
        }
        let what = format!(
            "{RESTART_AFTER_DISK_FAULT} killed {}, which is more than the plan's own faults do",
            names(nodes).join(" ")
        );
        let (damaged, at) = (&self.failures.damaged() | nodes, self.cluster.now().earliest);
        Box::pin(count_as_damage(&self.plan, &self.store, &damaged, nodes, at, what)).await
    }

    /// Call it before the admitted `lost_nodes` are recreated, which they must not be if this fails.
    pub(crate) async fn note_deaths(
        &self,
        lost_nodes: &BTreeMap<NodeId, SurvivingState>,
    ) -> Result<(), coordination::Error> {
        // The loss of a disk that is counted already covers a node's kill.
        let nodes = &lost_nodes.keys().copied().collect() - &self.failures.damaged();
        let has_lost_power = |node: &NodeId| lost_nodes[node] == SurvivingState::DiskAfterPowerLoss;
        let lost_power = nodes.iter().copied().filter(has_lost_power).collect();
        let cuts_power: fn(FaultKind) -> bool = |kind| kind == FaultKind::PowerLoss;
        for (nodes, is_such) in [(nodes, kills as fn(FaultKind) -> bool), (lost_power, cuts_power)] {
            if let Some(since) = self.machine_monitor.last_seen(&nodes) {
                let what = format!("{} died in an outage", names(&nodes).join(" "));
                self.failures.note_unplanned_kill(&nodes, since, &what, is_such).await?;
            }
        }
        Ok(())
    }

    /// As [`plan::Plan::may_fall_on`], for the nodes' present roles.
    fn plans_kill_of(&self, nodes: &Nodes) -> bool {
        let shards = self.leaders.last_known();
        let may_lead =
            shards.iter().flat_map(|shard| shard.leader.map_or(shard.nodes.clone(), |leader| vec![leader]));
        self.plan.may_fall_on(nodes, &(&may_lead.collect() & nodes), &shards, kills)
    }
}
