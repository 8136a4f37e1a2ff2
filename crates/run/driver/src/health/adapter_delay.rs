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
    /// The store's limit runs for the requests that wait behind a measured call.
    heal_limit: Duration,
    /// How long a call may take if the workers are to keep up with the plan's rate.
    call_at_full_rate: Duration,
    is_measuring: AtomicBool,
    ended: CancellationToken,
    calls: Mutex<Calls>,
    turn: tokio::sync::Mutex<()>,
}

#[derive(Default)]
struct Calls {
    /// The mean length of the load's calls.
    in_load: Duration,
    /// The program's own time in each delayed call so far.
    delays: Vec<Duration>,
    others: usize,
    spent: Duration,
}

impl AdapterDelay {
    pub fn new(plan: &Plan) -> AdapterDelay {
        let (is_measuring, ended, calls, turn) = Default::default();
        let workers = Duration::from_secs(plan.workload.workers.into());
        let call_at_full_rate = workers.checked_div(plan.workload.rate).unwrap_or_default();
        AdapterDelay {
            heal_limit: plan.store.ready.heal,
            call_at_full_rate,
            is_measuring,
            ended,
            calls,
            turn,
        }
    }

    /// The load through a program has ended with these `counts`.
    pub fn load_ended(&self, counts: &Counts) {
        if counts.issued * 100 < counts.offered * MAX_SENT_PERCENT && !self.ended.is_cancelled() {
            self.calls.lock().in_load =
                self.call_at_full_rate.mul_f64(counts.offered as f64 / counts.issued.max(1) as f64);
            self.is_measuring.store(true, Ordering::Relaxed);
        }
    }

    /// A longer call ends the measurement. One that is as long as the load's is no hang, and gets its time while half of
    /// the store's limit is left.
    fn longest_call(&self) -> Duration {
        let Calls { in_load, spent, .. } = *self.calls.lock();
        (2 * in_load).min((self.heal_limit / 2).saturating_sub(spent)).max(self.heal_limit / 8)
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

    /// Returns the program's shortest delay, if the calls so far show that it waits. A few do so only if each delay
    /// explains much of the load's calls, which a hiccup of the host seldom does.
    fn end(&self) -> Option<Duration> {
        let was_measuring = self.is_measuring.swap(false, Ordering::Relaxed);
        self.ended.cancel();
        let Calls { in_load, delays, others, .. } = &*self.calls.lock();
        let shortest = delays.iter().min().copied().filter(|_| was_measuring)?;
        (delays.len() == DELAYED_CALLS || delays.len() > *others && shortest * 2 >= *in_load)
            .then_some(shortest)
    }

    /// Returns whether enough calls have been measured.
    fn note(&self, own: Duration, whole: Duration) -> bool {
        let mut calls = self.calls.lock();
        match own >= MIN_DELAY && own * 2 >= whole {
            true => calls.delays.push(own),
            false => calls.others += 1,
        }
        calls.spent += whole;
        calls.delays.len() == DELAYED_CALLS || calls.others == OTHER_CALLS
    }
}

impl WorkerContext {
    /// Ends any measurement, as when no call is left, and reports what it shows.
    pub fn conclude_adapter_delay(&self) {
        if self.adapter_delay.is_measuring()
            && let Some(delay) = self.adapter_delay.end()
        {
            let now = self.follower.now().middle();
            let event = RunEvent::Health(HealthEvent::AdapterWaits { delay });
            self.log.append(history::Interval { from: now, until: now }, event);
        }
    }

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
            if polled - began > self.adapter_delay.longest_call() {
                // A call that has yet to send anything has been the program's own throughout.
                if latest.sent == before.sent {
                    self.adapter_delay.note(polled - began, polled - began);
                }
                self.conclude_adapter_delay();
                return call.await;
            }
        };
        let Segments { sent, received } = latest;
        let is_exchange = outcome.is_ok() && sent != before.sent && received != before.received;
        let own = if is_exchange { (unsent_at - began) + received_by.elapsed() } else { Duration::ZERO };
        if self.adapter_delay.note(own, began.elapsed()) {
            self.conclude_adapter_delay();
        }
        outcome
    }
}
