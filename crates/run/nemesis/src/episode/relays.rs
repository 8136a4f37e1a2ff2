//! Logs when an agent that relays the nodes' packets stands still.
//!
//! With `[network]`, the packets between regions pass through the agents. A frozen agent then cuts its nodes off, although
//! no fault is in force. The machine monitor notices that only after seconds, so each agent also gets a quick heartbeat, if
//! the plan has a limit or a check that so short a cut could fail.

use std::time::Duration;

use history::{Interval, Time};
use plan::Network;
use results::event_log::{HealthEvent, RunEvent};
use tokio::time::{sleep, timeout};

use crate::executor::Executor;

/// The heartbeat's interval is a tenth of the plan's limit on latency, within these bounds.
const MIN_INTERVAL: Duration = Duration::from_millis(20);
const MAX_INTERVAL: Duration = Duration::from_millis(100);

impl Executor {
    pub(crate) async fn keep_watching_relays(&self) -> ! {
        let (store, limits) = (&self.plan.store, self.plan.store.objectives);
        let is_sensitive = limits.latency.is_some() || limits.recovery.is_some() || !store.checks.is_empty();
        if self.plan.network == Network::default() || !is_sensitive {
            std::future::pending::<()>().await;
        }
        let interval =
            limits.latency.map_or(MAX_INTERVAL, |limit| (limit / 10).clamp(MIN_INTERVAL, MAX_INTERVAL));
        loop {
            let from = self.cluster.now().earliest;
            sleep(interval).await;
            let mut answered = self.cluster.ping_agents();
            if timeout(interval, &mut answered).await.is_err() {
                // A lag that only a limit on latency can show must not excuse a failed check.
                if timeout(MAX_INTERVAL, &mut answered).await.is_err() {
                    *self.relay_lags.0.lock() = Some(Time(i64::MAX));
                    answered.await;
                    *self.relay_lags.0.lock() = Some(self.cluster.now().latest);
                }
                let during = Interval { from, until: self.cluster.now().latest };
                self.windows.log_event(during, RunEvent::Health(HealthEvent::RelayLagged));
            }
        }
    }
}
