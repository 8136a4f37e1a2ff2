//! Whether a load fell short because an adapter's program waits by itself, as one does that sleeps.
//!
//! Under load that can't be told from a slow store: both move the same bytes at the same rate. So if the load fell short,
//! the first calls after it go one at a time, and the driver watches its network's counters meanwhile. The time before a
//! call's first segment leaves, and after its last arrives, is the program's own. Other traffic only makes that seem shorter.

use std::pin::pin;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use plan::Plan;
use results::event_log::{HealthEvent, RunEvent};
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;

use crate::engine::call::Outcome;
use crate::engine::context::WorkerContext;
use crate::host::Segments;
use crate::progress::Counts;

const POLL_INTERVAL: Duration = Duration::from_millis(1);
/// A call is delayed if the program's own time is at least this long, and at least half of the call's.
const MIN_DELAY: Duration = Duration::from_millis(10);
/// The measurement ends at so many delayed calls, which show that the program waits, or at so many others.
const DELAYED_CALLS: usize = 4;
const OTHER_CALLS: usize = 3;
/// A load that had a greater percentage of its rate needs no explanation.
const MAX_SENT_PERCENT: u64 = 90;

pub struct AdapterDelay {
    /// A longer call ends the measurement. The store's limit runs for the requests that wait behind it.
    longest_call: Duration,
    is_measuring: AtomicBool,
    ended: CancellationToken,
    /// For each call so far, the program's own time if the call was delayed.
    calls: Mutex<Vec<Option<Duration>>>,
    turn: tokio::sync::Mutex<()>,
}

impl AdapterDelay {
    pub fn new(plan: &Plan) -> AdapterDelay {
        let (is_measuring, ended, calls, turn) = Default::default();
        AdapterDelay { longest_call: plan.store.ready.heal / 8, is_measuring, ended, calls, turn }
    }

    /// The load through a program has ended with these `counts`.
    pub fn load_ended(&self, counts: &Counts) {
        if counts.issued * 100 < counts.offered * MAX_SENT_PERCENT && !self.ended.is_cancelled() {
            self.is_measuring.store(true, Ordering::Relaxed);
        }
    }

    /// While this holds, the engines have one call in flight at most.
    pub fn is_measuring(&self) -> bool {
        self.is_measuring.load(Ordering::Relaxed)
    }

    /// A session holds this throughout a call.
    pub async fn turn(&self) -> Option<tokio::sync::MutexGuard<'_, ()>> {
        self.is_measuring().then_some(())?;
        self.ended.run_until_cancelled(self.turn.lock()).await
    }

    fn end(&self) {
        self.is_measuring.store(false, Ordering::Relaxed);
        self.ended.cancel();
    }

    /// Returns the program's shortest delay, once enough calls have been delayed.
    fn note(&self, own: Duration, whole: Duration) -> Option<Duration> {
        let mut calls = self.is_measuring().then(|| self.calls.lock())?;
        calls.push((own >= MIN_DELAY && own * 2 >= whole).then_some(own));
        let delayed = calls.iter().flatten().count();
        if delayed == DELAYED_CALLS || calls.len() - delayed == OTHER_CALLS {
            self.end();
        }
        calls.iter().flatten().min().copied().filter(|_| delayed == DELAYED_CALLS)
    }
}

impl WorkerContext {
    /// Awaits a `call` that is alone in flight.
    pub async fn measure_adapter(&self, call: impl Future<Output = Outcome>) -> Outcome {
        let (mut call, began, before) = (pin!(call), Instant::now(), self.host.tcp_segments());
        let (mut unsent_at, mut received_by, mut latest) = (began, began, before);
        let outcome = loop {
            let outcome = tokio::select! {
                biased;
                outcome = &mut call => Some(outcome),
                () = sleep(POLL_INTERVAL) => None,
            };
            let (polled, segments) = (Instant::now(), self.host.tcp_segments());
            unsent_at = if segments.sent == before.sent { polled } else { unsent_at };
            received_by = if segments.received == latest.received { received_by } else { Instant::now() };
            latest = segments;
            if let Some(outcome) = outcome {
                break outcome;
            }
            if polled - began > self.adapter_delay.longest_call {
                self.adapter_delay.end();
                return call.await;
            }
        };
        let Segments { sent, received } = latest;
        let is_exchange = outcome.is_ok() && sent != before.sent && received != before.received;
        let own = if is_exchange { (unsent_at - began) + received_by.elapsed() } else { Duration::ZERO };
        if let Some(delay) = self.adapter_delay.note(own, began.elapsed()) {
            let now = self.follower.now().middle();
            let event = RunEvent::Health(HealthEvent::AdapterWaits { delay });
            self.log.append(history::Interval { from: now, until: now }, event);
        }
        outcome
    }
}
