//! A second check of the store's readiness, for a limit that ends while the nemesis is being replaced.
//!
//! A store may serve every request and not be ready, as when a replica is out of sync. So a driver that hears nothing
//! of a nemesis asks in its place, and logs each yes.

use std::sync::Arc;
use std::time::Duration;

use adapters::{Launcher, Operator, Retries};
use agent::TOPOLOGY;
use anyhow::Result;
use coordination::Coordinator;
use history::Interval;
use plan::Plan;
use results::event_log::{RunEvent, ServiceEvent};
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};
use tracing::warn;

use crate::engine::context::WorkerContext;

/// How many slots of drivers ask. One of them may be lost with the nemesis's machine.
pub const CHECKING_DRIVERS: u32 = 2;
/// Twice the interval at which the controller passes on word of the nemesis.
const MIN_SILENCE: Duration = Duration::from_millis(500);
const RETRIES: Retries = Retries { pause: Duration::from_millis(100), first_wait: Duration::from_secs(2) };

pub struct ReadinessCheck<'a> {
    pub plan: &'a Plan,
    pub store: &'a Coordinator,
    pub worker_context: &'a WorkerContext,
    pub launcher: Arc<dyn Launcher>,
}

impl ReadinessCheck<'_> {
    /// `heard` is notified whenever the nemesis has answered the controller.
    pub async fn run(&self, heard: &Notify) -> ! {
        let silence = MIN_SILENCE.max(self.plan.store.ready.heal / 4);
        loop {
            heard.notified().await;
            while timeout(silence, heard.notified()).await.is_ok() {}
            tokio::select! {
                biased;
                () = heard.notified() => heard.notify_one(),
                Err(error) = self.keep_checking() => warn!("can't check whether the store is ready: {error:#}"),
            }
        }
    }

    async fn keep_checking(&self) -> Result<()> {
        let (WorkerContext { follower, log, .. }, limit) = (self.worker_context, self.plan.store.ready.heal);
        // With an adapter of its own, so that a check which hangs or crashes does not disturb the load.
        let operator = Operator::new(self.plan, self.launcher.clone())?;
        if let Some(topology) = self.store.value(&TOPOLOGY).await? {
            operator.set_topology(topology);
        }
        let check = || async {
            let asked = follower.now().earliest;
            operator.ready().await.map(|()| asked)
        };
        loop {
            follower.fresh().await;
            if let Ok(from) = RETRIES.run(limit, check).await {
                let ready = ServiceEvent::Readiness { is_ready: true, detail: String::new() };
                log.append(Interval { from, until: follower.now().latest }, RunEvent::Service(ready));
            }
            sleep(limit / 8).await;
        }
    }
}
