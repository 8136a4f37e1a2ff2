//! Keeps the load from ending while a key, a node or a class of request is failing.
//!
//! The last recovery window waits only for the keys that were failing at its samples. The load may go on long after
//! those, while that window is extended or the controller makes up for a shortfall, and may only then meet a shard that
//! is down. So a key that lingers after the schedule begins one more wait for service. A healthy store has no such key.

use std::time::Duration;

use history::Time;
use parking_lot::Mutex;
use results::journal::last_quarter;
use tokio::time::{Instant, sleep};

use super::recovery_window::Keys;
use crate::executor::Executor;
use crate::observe::traffic::LINGER_TIME;

/// A correct store that fails some requests may always have some key waiting. So after this many waits in a row, each
/// of which the store has passed, the load may end even so.
const MAX_WAITS: u32 = 3;
/// For how long it may end then. The controller asks four times a second.
const OPEN_TIME: Duration = Duration::from_secs(2);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Default)]
pub(crate) struct LoadEnd {
    gate: Mutex<Gate>,
    /// When the store was last seen to be recovering from a kill by a host.
    last_in_incident: Mutex<Option<Instant>>,
}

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
        let mut last_in_incident = self.last_in_incident.lock();
        *last_in_incident = executor.failures.is_in_incident().then(Instant::now).or(*last_in_incident);
        let has_unreported_incident =
            last_in_incident.is_some_and(|at| at.elapsed() < verdict::INCIDENT_REPORT_LAG);
        match *self.gate.lock() {
            Gate::Open => true,
            Gate::Closed => false,
            _ if executor.machine_monitor.is_alarmed() || has_unreported_incident => false,
            Gate::UnlessAKeyLingers => has_served() && !is_anything_failing(executor),
            Gate::EvenIfAKeyLingers => has_served(),
        }
    }

    /// For a run in which no wait for service could change the verdict.
    pub fn allow(&self) {
        *self.gate.lock() = Gate::Open;
    }

    /// For a schedule or a recovery that goes on after all. It does not undo [`allow`](Self::allow).
    pub fn put_off(&self) {
        let mut gate = self.gate.lock();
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
            if traffic.has_served(plan, recently) && !is_anything_failing(executor) {
                (*self.gate.lock(), waits) = (Gate::UnlessAKeyLingers, 0);
                sleep(POLL_INTERVAL).await;
            } else if waits < MAX_WAITS {
                (*self.gate.lock(), waits) = (Gate::Closed, waits + 1);
                let since = executor.failing_since(LINGER_TIME).unwrap_or_else(now);
                executor.await_service(since, Keys::Sampled).await;
            } else {
                (*self.gate.lock(), waits) = (Gate::EvenIfAKeyLingers, 0);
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

fn is_anything_failing(executor: &Executor) -> bool {
    executor.traffic.lingering_since(LINGER_TIME, executor.cluster.now().latest).is_some()
        || executor.failing_since(LINGER_TIME).is_some()
}
