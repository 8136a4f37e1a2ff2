//! Logs the nodes that an outage has killed.

use std::collections::BTreeMap;

use agent::SurvivingState;
use history::NodeId;
use plan::FaultKind;
use results::event_log::LogError;
use results::journal::{Injection, Nodes};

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

    /// A power loss is logged before it happens, and a node that is created again can't say whether it did.
    pub(crate) async fn note_recreation(
        &self,
        lost_nodes: &BTreeMap<NodeId, SurvivingState>,
        faults: &[Injection],
    ) -> Result<(), LogError> {
        let reached = |each: &Injection| match each.fault.kind() {
            FaultKind::PowerLoss if each.injected.as_ref().is_some_and(|seen| seen.confirmed) => each.nodes(),
            _ => each.fired.keys().copied().collect(),
        };
        let seen: Nodes = faults.iter().filter(|each| each.fault.cuts_power()).flat_map(reached).collect();
        let has_lost_power =
            |node: &NodeId| seen.contains(node) || lost_nodes[node] == SurvivingState::DiskAfterPowerLoss;
        let nodes = || lost_nodes.keys().copied();
        self.failures.note_recreation(nodes().collect(), nodes().filter(has_lost_power).collect()).await
    }
}
