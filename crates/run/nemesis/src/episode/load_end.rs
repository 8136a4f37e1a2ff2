//! Keeps the load from ending while a key is failing.
//!
//! The last recovery window waits only for the keys that were failing at its samples. The load may go on long after
//! those, while that window is extended or the controller makes up for a shortfall, and may only then meet a shard that
//! is down. So a key that lingers after the schedule begins one more wait for service. A healthy store has no such key.

use std::time::Duration;

use history::Time;
use parking_lot::Mutex;
use results::journal::last_quarter;
use tokio::time::sleep;

use crate::executor::Executor;

/// A correct store that fails some requests may always have some key waiting. So after this many waits in a row, each
/// of which the store has passed, the load may end even so.
const MAX_WAITS: u32 = 3;
/// For how long it may end then. The controller asks four times a second.
const OPEN_TIME: Duration = Duration::from_secs(2);
/// A key that has waited this long is being retried.
const LINGER_TIME: Duration = Duration::from_millis(250);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Default)]
pub(crate) struct LoadEnd(Mutex<Gate>);

#[derive(Clone, Copy, Default)]
enum Gate {
    /// The schedule, or a wait for service, is not over.
    #[default]
    Closed,
    UnlessAKeyLingers,
    EvenIfAKeyLingers,
    Open,
}

impl LoadEnd {
    /// The store must also have served in the last quarter of a load that began at `start`.
    pub fn is_allowed(&self, executor: &Executor, start: Time) -> bool {
        let Executor { traffic, plan, .. } = executor;
        let has_served = || traffic.has_served(plan, last_quarter(executor.since(start)).from);
        match *self.0.lock() {
            Gate::Open => true,
            Gate::Closed => false,
            _ if executor.machine_monitor.is_alarmed() => false,
            Gate::UnlessAKeyLingers => {
                has_served() && traffic.lingering_since(LINGER_TIME, executor.cluster.now().latest).is_none()
            }
            Gate::EvenIfAKeyLingers => has_served(),
        }
    }

    /// For a run in which no wait for service could change the verdict.
    pub fn allow(&self) {
        *self.0.lock() = Gate::Open;
    }

    /// For a schedule or a recovery that goes on after all. It does not undo [`allow`](Self::allow).
    pub fn put_off(&self) {
        let mut gate = self.0.lock();
        if !matches!(*gate, Gate::Open) {
            *gate = Gate::Closed;
        }
    }

    /// Returns once the nemesis has stopped waiting for the store, and the load may end at any time.
    pub async fn guard(&self, executor: &Executor) {
        let (Executor { traffic, plan, .. }, now) = (executor, || -> Time { executor.cluster.now().latest });
        let mut waits = 0;
        while !executor.has_stopped_waiting() {
            let recently = Time(now().0.saturating_sub_unsigned(plan.store.ready.heal.as_nanos() as u64 / 2));
            if traffic.lingering_since(LINGER_TIME, now()).is_none() && traffic.has_served(plan, recently) {
                (*self.0.lock(), waits) = (Gate::UnlessAKeyLingers, 0);
                sleep(POLL_INTERVAL).await;
            } else if waits < MAX_WAITS {
                (*self.0.lock(), waits) = (Gate::Closed, waits + 1);
                executor.await_service(now()).await;
            } else {
                (*self.0.lock(), waits) = (Gate::EvenIfAKeyLingers, 0);
                // Only a later report shows that the load has not ended, and that another wait could be served.
                let until = now() + OPEN_TIME;
                while traffic.as_of(now()).0 < until.0 {
                    sleep(POLL_INTERVAL).await;
                }
            }
        }
        self.allow();
    }
}
