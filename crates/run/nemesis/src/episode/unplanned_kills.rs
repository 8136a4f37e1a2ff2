//! Logs the nodes that an outage has killed.

use std::collections::BTreeMap;

use agent::SurvivingState;
use history::NodeId;
use results::event_log::LogError;

use crate::executor::Executor;

impl Executor {
    /// Call it before the admitted `lost_nodes` are recreated, which they must not be if this fails.
    pub(crate) async fn note_deaths(
        &self,
        lost_nodes: &BTreeMap<NodeId, SurvivingState>,
    ) -> Result<(), LogError> {
        // The loss of a disk that is counted already covers a node's kill.
        let nodes = &lost_nodes.keys().copied().collect() - &self.failures.damaged();
        let has_lost_power = |node: &NodeId| lost_nodes[node] == SurvivingState::DiskAfterPowerLoss;
        let without_power = nodes.iter().copied().filter(has_lost_power).collect();
        for (nodes, lost_power) in [(nodes, false), (without_power, true)] {
            if let Some(since) = self.machine_monitor.last_seen(&nodes) {
                self.failures.note_deaths(nodes, lost_power, since).await?;
            }
        }
        Ok(())
    }
}
