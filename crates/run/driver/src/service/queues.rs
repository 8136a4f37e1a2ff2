//! The requests that only queues need: the drain, and what the drivers tell each other of their queues.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use anyhow::Context;
use history::NodeId;
use tokio_util::sync::CancellationToken;

use crate::queues::unsent_bytes;
use crate::{Drain, Drained, HangUp, RetiredQueues, Search, Searched};

use super::Driver;

impl Driver {
    /// Stops the load for the last drain. For one that `is_early`, returns what ends that drain instead.
    pub(super) fn begin_draining(&self, is_early: bool) -> anyhow::Result<Option<CancellationToken>> {
        if !is_early {
            self.stopping.cancel();
        }
        is_early.then(|| self.suspension.turn_of_a_drain()).transpose()
    }

    pub(super) async fn hang_up(self: Arc<Self>, HangUp { within, is_early }: HangUp) -> anyhow::Result<u64> {
        let resumed = self.begin_draining(is_early)?.unwrap_or_default();
        let _idle = self.workload.lock().await;
        self.has_hung_up.fetch_or(!is_early, Ordering::Relaxed);
        let what = format!("consumers to close and timed-out requests to arrive (gives up after {within:?})");
        self.scoreboard.set_waiting(Some(what));
        self.worker_context.adapter.close_consumers().await;
        // No request to a node that is lost for good will ever arrive.
        self.note_lost_nodes().await?;
        let nodes = (0..).map(NodeId).zip(self.settings.target.nodes.iter().copied());
        let survivors = Vec::from_iter(
            nodes.filter(|(node, _)| !self.lost_nodes.lock().contains(node)).map(|(_, address)| address),
        );
        let left = resumed
            .run_until_cancelled(unsent_bytes::wait_until_sent(
                &*self.worker_context.host,
                &survivors,
                within,
            ))
            .await;
        self.scoreboard.set_waiting(None);
        left.context("the load has resumed")?
    }

    pub(super) async fn drain(self: Arc<Self>, drain: Drain) -> anyhow::Result<Drained> {
        self.note_lost_nodes().await?;
        let resumed = self.begin_draining(drain.is_early)?;
        let mut idle = self.workload.lock().await;
        let workload = idle.as_mut().context("the stream is closed")?;
        let drained = self.or_die(workload.drain(drain, resumed).await)?;
        self.flush().await.map(|()| drained)
    }

    pub(super) async fn search(self: Arc<Self>, search: Search) -> anyhow::Result<Searched> {
        self.note_lost_nodes().await?;
        let resumed = self.begin_draining(search.is_early)?;
        let mut idle = self.workload.lock().await;
        let workload = idle.as_mut().context("the stream is closed")?;
        let searched = self.or_die(workload.search(search, resumed).await)?;
        self.flush().await.map(|()| searched)
    }

    pub(super) async fn retire_queues(self: Arc<Self>, told: RetiredQueues) -> anyhow::Result<RetiredQueues> {
        let queues = self.worker_context.shared_queues.as_ref().context("the plan retires no queues")?;
        Ok(queues.lock().exchange(told))
    }
}
