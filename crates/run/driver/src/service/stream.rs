//! Keeps the driver's stream of the record: writes the clock's exchanges into it, publishes it and closes it.

use std::future::pending;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use anyhow::Context;
use coordination::ActiveTime;
use coordination::timeouts::DRIVER_CLOCK_TIMEOUT;
use results::event_log::{EventLog, IncidentKind, RunEvent};
use tokio::time::Instant;
use tracing::info;

use crate::health::wide_skew::WideSkew;
use crate::{Close, Progress, Publish};

use super::Driver;

impl Driver {
    /// Writes the clock's exchanges into the stream, and at the end closes it.
    pub(super) async fn keep_stream(&self, time: &ActiveTime) -> anyhow::Result<()> {
        let mut exchanges = self.worker_context.follower.exchanges();
        let plan = &self.settings.plan;
        let mut wide_skew = WideSkew::new(plan.tester.skew_limit, plan.workload.duration);
        let mut write = |exchange: clock::Exchange| {
            self.writer.exchange(exchange);
            if let Some(during) = wide_skew.push(exchange) {
                self.log.append(during, RunEvent::incident(IncidentKind::WideSkew, WideSkew::WHAT));
            }
            if self.begun.load(Ordering::Relaxed) && wide_skew.gives_up(exchange.stamp) {
                self.is_skew_over_limit.store(true, Ordering::Relaxed);
            }
        };
        loop {
            tokio::select! {
                biased;
                next = time.timeout(DRIVER_CLOCK_TIMEOUT, exchanges.recv()) => {
                    let next = next.with_context(|| format!("no clock has answered for {DRIVER_CLOCK_TIMEOUT:?}"))?;
                    let exchange = next.context("the clock's follower has died")?;
                    write(exchange);
                    self.exchanged.send_replace(exchange.stamp);
                }
                stopped = self.writer.stopped() => return Err(stopped.into()),
                () = self.closing.cancelled() => break,
            }
        }
        // The last operations have no bounds until an exchange follows them.
        let closed_at = self.worker_context.follower.stamp().await;
        while let Ok(exchange) = exchanges.try_recv() {
            write(exchange);
        }
        self.writer.close(closed_at).await?;
        let recorder::Waits { median, p99, longest, failovers, .. } = self.writer.waits();
        info!(?median, ?p99, ?longest, failovers, "starts waited to be recorded");
        self.closed.cancel();
        pending().await
    }

    /// Returns once the record has a clock exchange that follows everything so far.
    pub(super) async fn record_exchange(&self) -> anyhow::Result<()> {
        let stamp = self.worker_context.follower.stamp().await;
        self.exchanged.subscribe().wait_for(|written| written.0 >= stamp.0).await.ok();
        Ok(self.writer.clone().flush().await?)
    }

    /// A recorder gives out a frame only once the next has told it that the first was acknowledged.
    pub(super) async fn publish(self: Arc<Self>, _: Publish) -> anyhow::Result<()> {
        self.record_exchange().await?;
        self.record_exchange().await
    }

    pub(super) async fn close(self: Arc<Self>, _: Close) -> anyhow::Result<Progress> {
        if self.stop_load().await.take().is_some() {
            self.worker_context.pause.set(false, Instant::now());
            self.worker_context.waits.lock().release_all(Instant::now());
            self.wait_log.flush(&self.worker_context).await?;
        }
        self.scoreboard.set_waiting(None);
        // The adapter reports whatever is still open after that as unanswered.
        self.worker_context.adapter.await_abandoned().await;
        self.worker_context.late_replies.give_up();
        self.worker_context.late_replies.settle().await;
        self.closing.cancel();
        self.closed.cancelled().await;
        self.worker_context.replies.flush().await;
        self.log.flush().await?;
        Ok(self.progress())
    }
}
