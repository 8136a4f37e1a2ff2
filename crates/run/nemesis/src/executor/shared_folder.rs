//! Keeps each machine's copy of `/shared` whole through outages.
//!
//! A command may build on what earlier ones left there, as an incremental backup does, and its copy then replaces the
//! others. So no command may begin on a copy that lacks anything.

use agent::SurvivingState;
use anyhow::{Context, Result};
use coordination::Key;
use history::NodeId;
use serde::{Deserialize, Serialize};

use crate::executor::Executor;

const LAST_CHANGE: Key<Change> = Key::new("faults/shared-folder");

#[derive(Serialize, Deserialize)]
struct Change {
    node: NodeId,
    /// Whether every machine has the node's copy.
    is_spread: bool,
}

impl Executor {
    /// Call it before a command inside `node`. It first spreads a change that an outage or a failover has interrupted.
    pub(super) async fn begin_shared_change(&self, node: NodeId) -> Result<()> {
        if let Some(last) = self.store.value(&LAST_CHANGE).await?.filter(|last| !last.is_spread) {
            self.spread_shared_change(last.node).await?;
        }
        self.store.put(&LAST_CHANGE, &Change { node, is_spread: false }).await?;
        Ok(())
    }

    pub(super) async fn spread_shared_change(&self, node: NodeId) -> Result<()> {
        self.cluster.spread_shared_folder(node).await.context("can't copy /shared to the other machines")?;
        self.store.put(&LAST_CHANGE, &Change { node, is_spread: true }).await?;
        Ok(())
    }

    /// Gives the latest copy to a machine that has lost a node's disk, and so may have lost its copy too. Call it before
    /// that node is recreated: a machine's copy is trusted if its node exists or its disk is intact.
    pub(crate) async fn restore_shared_folder(&self) -> Result<()> {
        let _alone = self.shared_folder.lock().await;
        let Some(last) = self.store.value(&LAST_CHANGE).await? else { return Ok(()) };
        for node in [last.node].into_iter().chain(self.plan.store.provisioned()) {
            if self.cluster.surviving_state(node).await? != SurvivingState::Nothing {
                return self.spread_shared_change(node).await;
            }
        }
        Ok(())
    }
}
