//! The requests of the final reads.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use adapters::Key;
use anyhow::Context;
use history::NodeId;
use tokio::time::Instant;

use crate::{Disturbances, HasUnanswered, ReadFinally, ReadSettled, Reconnect, Unrecovered};

use super::Driver;

impl Driver {
    pub(super) async fn read_finally(
        self: Arc<Self>,
        ReadFinally { keys, silent }: ReadFinally,
    ) -> anyhow::Result<BTreeSet<NodeId>> {
        self.note_lost_nodes().await?;
        let mut idle = self.stop_load().await;
        let workload = idle.as_mut().context("the stream is closed")?;
        self.worker_context.catch_up_on_old_keys().await?;
        let silent = self.or_die(workload.read_finally(keys, silent).await)?;
        self.worker_context.conclude_adapter_delay();
        self.flush().await?;
        Ok(silent)
    }

    pub(super) async fn note_unrecovered(self: Arc<Self>, _: Unrecovered) -> anyhow::Result<()> {
        self.worker_context.is_unrecovered.store(true, Ordering::Relaxed);
        Ok(())
    }

    pub(super) async fn read_settled(
        self: Arc<Self>,
        ReadSettled { inherited }: ReadSettled,
    ) -> anyhow::Result<()> {
        let resumed = self.suspension.turn_of_a_drain()?;
        let mut idle = self.workload.lock().await;
        let workload = idle.as_mut().context("the stream is closed")?;
        self.or_die(workload.read_settled(inherited, resumed).await)
    }

    pub(super) async fn note_lost_nodes(&self) -> anyhow::Result<()> {
        let lost = self.store.value(&agent::LOST_NODES).await?;
        *self.lost_nodes.lock() = lost.unwrap_or_default();
        Ok(())
    }

    pub(super) async fn note_disturbances(self: Arc<Self>, report: Disturbances) -> anyhow::Result<()> {
        self.worker_context.settling.lock().hear(report, Instant::now());
        Ok(())
    }

    pub(super) async fn has_unanswered(self: Arc<Self>, _: HasUnanswered) -> anyhow::Result<bool> {
        Ok(self.worker_context.waits.lock().has_unanswered_final_request())
    }

    pub(super) async fn reconnect(
        self: Arc<Self>,
        Reconnect { undelivered }: Reconnect,
    ) -> anyhow::Result<()> {
        let _idle = self.stop_load().await;
        undelivered
            .into_iter()
            .for_each(|queue| self.worker_context.unacknowledged.note_lost_delivery(Key(queue)));
        self.worker_context.adapter.close_consumers().await;
        Ok(())
    }
}
