//! Keeps writes leaving at a fixed rate while the store serves none, so that `store.objectives.recovery` can be judged.
//!
//! A store that holds its requests soon holds every worker, and then no write begins as the limit ends. The store may have
//! lost those requests and be serving again, so they prove nothing. The driver does not know when a fault is healed. So
//! whenever writes go unserved, a probe is due at each step, whatever the lanes' health. To make room for it within
//! `workers`, one call that is older than the limit is abandoned, since its success could no longer meet that limit.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

/// The verdict looks for a write in the last tenth of the limit.
const MAX_PROBES_A_LIMIT: usize = 10;

/// `None` unless the plan limits the time to recover.
pub struct RecoveryProbes(Option<Mutex<State>>);

struct State {
    limit: Duration,
    step: Duration,
    /// When the last write began or the last probe came due, unless a write has succeeded since.
    unserved_write: Option<Instant>,
    /// The same for calls of any kind. Some workloads must read before they can write.
    unserved_call: Option<Instant>,
    is_due: bool,
    has_abandoned: bool,
    /// The calls in flight, the oldest first.
    calls: Vec<InFlight>,
}

struct InFlight {
    worker: i64,
    began: Instant,
    is_write: bool,
    abandonment: CancellationToken,
}

impl RecoveryProbes {
    /// The probes that hang take at most half of the `workers`, which leaves the rest to the reads.
    pub fn new(limit: Option<Duration>, workers: usize) -> RecoveryProbes {
        RecoveryProbes(limit.map(|limit| {
            let step = limit / (workers / 2).clamp(1, MAX_PROBES_A_LIMIT) as u32;
            let (unserved_write, unserved_call, is_due, has_abandoned, calls) = Default::default();
            Mutex::new(State { limit, step, unserved_write, unserved_call, is_due, has_abandoned, calls })
        }))
    }

    /// Call it every few milliseconds while the load runs.
    pub fn tick(&self, now: Instant) {
        let Some(state) = &mut self.0.as_ref().map(Mutex::lock) else { return };
        let State { step, unserved_write, unserved_call, .. } = &mut **state;
        if [*unserved_write, *unserved_call].into_iter().flatten().all(|began| now - began < *step) {
            return;
        }
        unserved_write.iter_mut().chain(unserved_call).for_each(|began| *began = now);
        state.is_due = true;
        // The oldest calls keep their whole timeout, so a store that is only slow still serves some.
        let is_spent = |call: &&InFlight| now - call.began >= state.limit && !call.abandonment.is_cancelled();
        let spent = state.calls.iter().filter(is_spent).max_by_key(|call| call.is_write);
        state.has_abandoned |= spent.inspect(|call| call.abandonment.cancel()).is_some();
    }

    /// Whether the next call is a probe, and is to be sent even to a lane that is silent.
    pub fn take_due(&self, is_write: bool) -> bool {
        let Some(state) = &mut self.0.as_ref().map(Mutex::lock) else { return false };
        (is_write || state.unserved_call.is_some()) && std::mem::take(&mut state.is_due)
    }

    /// Whether a call has been abandoned since this was last asked.
    pub fn take_abandoned(&self) -> bool {
        self.0.as_ref().is_some_and(|state| std::mem::take(&mut state.lock().has_abandoned))
    }

    /// Returns what abandons the call, in place of the `abandonment` that it has.
    pub fn begins(&self, worker: i64, is_write: bool, abandonment: CancellationToken) -> CancellationToken {
        let Some(state) = &mut self.0.as_ref().map(Mutex::lock) else { return abandonment };
        let (began, abandonment) = (Instant::now(), abandonment.child_token());
        state.unserved_call = Some(began);
        if is_write {
            state.unserved_write = Some(began);
        }
        state.calls.push(InFlight { worker, began, is_write, abandonment: abandonment.clone() });
        abandonment
    }

    pub fn ended(&self, worker: i64, is_ok: bool) {
        let Some(state) = &mut self.0.as_ref().map(Mutex::lock) else { return };
        let Some(position) = state.calls.iter().position(|call| call.worker == worker) else { return };
        state.unserved_call.take_if(|_| is_ok);
        if state.calls.remove(position).is_write && is_ok {
            (state.unserved_write, state.is_due) = (None, false);
        }
    }
}
