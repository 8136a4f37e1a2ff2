//! A second check of the store's readiness, for a limit that ends while the nemesis is being replaced.
//!
//! A store may serve every request and not be ready, as when a replica is out of sync. A driver can't tell that the
//! nemesis has frozen, so it asks in the second half of any wait for readiness, which most waits never reach.

use std::future::pending;
use std::sync::Arc;
use std::time::Duration;

use adapters::{Operator, Retries};
use agent::{Awaited, READY_IN_TIME, RECOVERY_WAIT, TOPOLOGY};
use anyhow::Result;
use clock_sync::Follower;
use coordination::Coordinator;
use history::Time;
use plan::Plan;
use sandbox::Launcher;
use tokio::time::sleep;
use tracing::warn;

/// How many slots of drivers ask. One of them may be lost with the nemesis's machine.
pub const CHECKING_DRIVERS: u32 = 2;
const RETRY_PAUSE: Duration = Duration::from_millis(100);
const RETRIES: Retries = Retries { pause: RETRY_PAUSE, first_wait: Duration::from_secs(2) };

pub struct ReadinessCheck<'a> {
    pub plan: &'a Plan,
    pub store: &'a Coordinator,
    pub follower: &'a Follower,
    pub launcher: Arc<Launcher>,
}

impl ReadinessCheck<'_> {
    pub async fn run(&self) -> ! {
        let (mut waits, mut wait) = (self.store.watch(&RECOVERY_WAIT), None);
        loop {
            let check = async {
                if let Some((Awaited::Readiness, since)) = wait
                    && let Err(error) = self.check(since).await
                {
                    warn!("can't check whether the store is ready: {error:#}");
                }
                pending().await
            };
            match tokio::select! { changed = waits.next() => changed, never = check => never } {
                Ok(entry) => wait = entry.and_then(|entry| entry.value),
                // The driver's lease decides whether an outage of the coordination store ends it.
                Err(_) => sleep(RETRY_PAUSE).await,
            }
        }
    }

    /// Notes it if the store is ready within the limit that began at `since`.
    async fn check(&self, since: Time) -> Result<()> {
        self.follower.fresh().await;
        let (limit, waited) = (self.plan.store.ready.heal, || self.follower.now().latest.since(since));
        sleep((limit / 2).saturating_sub(waited())).await;
        // With an adapter of its own, so that a check which hangs or crashes does not disturb the load.
        let operator = Operator::new(self.plan, self.launcher.clone())?;
        if let Some(topology) = self.store.value(&TOPOLOGY).await? {
            operator.set_topology(topology);
        }
        let left = limit.saturating_sub(waited());
        if !left.is_zero() && RETRIES.run(left, || operator.ready()).await.is_ok() && waited() <= limit {
            self.store.put(&READY_IN_TIME, &since).await?;
        }
        Ok(())
    }
}
