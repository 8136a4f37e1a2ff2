//! Keeps the load from ending while a key is failing.
//!
//! The last recovery window waits only for the keys that were failing at its samples. The load may go on long after
//! those, while that window is extended or the controller makes up for a shortfall, and may only then meet a shard that
//! is down. So a key that lingers after the schedule begins one more wait for service. A healthy store has no such key.

use std::time::Duration;

use anyhow::Result;
use history::Time;
use parking_lot::Mutex;
use tokio::time::sleep;

use crate::episode::recovery_window::ServiceHistory;
use crate::executor::Executor;

/// A correct store that fails some requests may always have some key waiting. So after this many waits in a row, each
/// of which the store has passed, the load may end even so.
const MAX_WAITS: u32 = 3;
/// For how long it may end then. The controller asks four times a second.
const OPEN_TIME: Duration = Duration::from_secs(2);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Default)]
pub(crate) struct LoadEnd(Mutex<Gate>);

#[derive(Clone, Copy, Default)]
enum Gate {
    /// The schedule, or a wait for service, is not over.
    #[default]
    Closed,
    UnlessAKeyLingers,
    Open,
}

impl LoadEnd {
    pub fn is_allowed(&self, executor: &Executor) -> bool {
        match *self.0.lock() {
            Gate::Closed => false,
            Gate::UnlessAKeyLingers => !executor.traffic.has_lingering_key(executor.cluster.now().latest),
            Gate::Open => true,
        }
    }

    /// For a run in which no wait for service could change the verdict.
    pub fn allow(&self) {
        *self.0.lock() = Gate::Open;
    }

    /// Returns once the store has missed a limit, and the load may end at any time.
    pub async fn guard(&self, executor: &Executor, history: &mut ServiceHistory) -> Result<()> {
        let (traffic, now) = (&executor.traffic, || -> Time { executor.cluster.now().latest });
        let mut waits = 0;
        while !history.has_failed {
            if !traffic.has_lingering_key(now()) {
                (*self.0.lock(), waits) = (Gate::UnlessAKeyLingers, 0);
                sleep(POLL_INTERVAL).await;
            } else if waits < MAX_WAITS {
                (*self.0.lock(), waits) = (Gate::Closed, waits + 1);
                executor.await_service(now(), history).await?;
            } else {
                (*self.0.lock(), waits) = (Gate::Open, 0);
                // Only a later report shows that the load has not ended, and that another wait could be served.
                let until = now() + OPEN_TIME;
                while traffic.as_of(now()).0 < until.0 {
                    sleep(POLL_INTERVAL).await;
                }
            }
        }
        self.allow();
        Ok(())
    }
}
