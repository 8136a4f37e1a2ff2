//! The pause of the load while the store is overdue.
//!
//! A store may fail only because the tester overloads it, or holds all of its connections. So once it has used half of
//! its limit, each driver closes its idle clients, abandons the requests that still hold its workers, and sends only a
//! fixed number of probes, each on a new client. They are ordinary recorded operations.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use plan::Plan;
use tokio::time::{Instant, timeout_at};
use tokio_util::sync::CancellationToken;

use crate::availability::limit_clock::LimitClock;

/// How many probes a driver sends in the time of one limit. A store that fails most requests at random serves one of so
/// many, and each may need a new connection.
const PROBES_A_LIMIT: u32 = 800;
const MIN_PROBE_INTERVAL: Duration = Duration::from_millis(5);
/// With so many probes in flight, the store is taken to hang.
const MAX_QUICK_PROBES: usize = 2;
const RESERVED_WORKERS: u32 = 2;

#[derive(Default)]
pub struct Pause(Mutex<State>);

#[derive(Default)]
struct State {
    since: Option<Instant>,
    /// Abandons the requests that are issued now.
    current: CancellationToken,
    /// Abandons those from before this pause, and is `None` once it has.
    earlier: Option<CancellationToken>,
}

impl Pause {
    pub fn set(&self, is_on: bool, now: Instant) {
        let state = &mut *self.0.lock();
        match (state.since, is_on) {
            (None, true) => {
                // A pause that ended early has left requests that the next must abandon too.
                let earlier = std::mem::take(&mut state.current);
                state.earlier.replace(earlier).inspect(CancellationToken::cancel);
                state.since = Some(now);
            }
            (Some(_), false) => state.since = None,
            _ => {}
        }
    }

    /// When the load was paused, unless it is running.
    pub fn since(&self) -> Option<Instant> {
        self.0.lock().since
    }

    /// Cancelled when a request that is issued now is to be given up, as if it had timed out.
    pub fn abandonment(&self) -> CancellationToken {
        self.0.lock().current.clone()
    }

    /// Abandons the load's requests once they have had the `grace` to be answered. Returns whether the load is paused
    /// and out of the way.
    pub fn clear_the_way(&self, grace: Duration, now: Instant) -> bool {
        let state = &mut *self.0.lock();
        let is_clear = state.since.is_some_and(|since| now - since >= grace);
        state.earlier.take_if(|_| is_clear).inspect(CancellationToken::cancel);
        is_clear
    }
}

/// When a request is given up.
pub struct Deadline {
    pub at: Instant,
    /// See [`Pause::abandonment`].
    pub abandonment: CancellationToken,
}

impl Deadline {
    pub async fn run<T>(&self, request: impl Future<Output = T>) -> Option<T> {
        tokio::select! {
            biased;
            done = timeout_at(self.at, request) => done.ok(),
            () = self.abandonment.cancelled() => None,
        }
    }
}

/// The fixed rate of the probes. Those that hang are spread over the limit, so that a worker is left for the next.
pub struct ProbeRate {
    interval: Duration,
    timeout: Duration,
    limit: Duration,
    workers: u32,
    clock: Arc<LimitClock>,
    last: Option<Instant>,
    /// As far as the driver can tell, from when the probes began to hang.
    limit_began: Option<Instant>,
}

impl ProbeRate {
    pub fn new(plan: &Plan, workers: usize, clock: Arc<LimitClock>) -> ProbeRate {
        let (timeout, limit) = (plan.workload.timeout, plan.store.ready.heal);
        let interval = MIN_PROBE_INTERVAL.max(limit / PROBES_A_LIMIT);
        ProbeRate {
            interval,
            timeout,
            limit,
            workers: workers.max(1) as u32,
            clock,
            last: None,
            limit_began: None,
        }
    }

    /// The load is paused by the wall clock, so a slow limit has more than its second half left.
    fn hanging_interval(&self) -> Duration {
        let spread = match self.clock.slowdown() {
            slowdown if slowdown > 1.0 => self.limit.mul_f64(1.5 * slowdown - 0.5),
            _ => self.limit,
        };
        self.interval.max(self.timeout.min(spread) / self.workers)
    }

    pub fn is_due(&mut self, in_flight: usize, now: Instant) -> bool {
        let paused_at_half = now.checked_sub(self.limit / 2).unwrap_or(now);
        if in_flight < MAX_QUICK_PROBES {
            self.limit_began = Some(paused_at_half);
            return self.has_idled(self.interval, now);
        }
        // The starvation may grow, and only a probe that is sent after the limit's end can show that it was missed.
        let since = *self.limit_began.get_or_insert(paused_at_half);
        let is_reserved = in_flight as u32 >= self.workers - (self.workers / 4).min(RESERVED_WORKERS);
        self.has_idled(self.hanging_interval(), now)
            && (!is_reserved || self.clock.has_run_out(self.limit, since, now))
    }

    pub fn has_idled(&self, time: Duration, now: Instant) -> bool {
        self.last.is_none_or(|last| now - last >= time)
    }

    pub fn spend(&mut self, now: Instant) {
        self.last = Some(now);
    }
}

#[cfg(test)]
mod tests {
    use std::path::Path;

    use history::{Interval, Time};
    use results::starvation::{News, Spell};

    use super::*;

    const MS: Duration = Duration::from_millis(1);

    #[test]
    fn only_the_requests_from_before_a_pause_are_abandoned_and_only_after_their_grace() {
        let (pause, start) = (Pause::default(), Instant::now());
        let load = pause.abandonment();
        assert!(!pause.clear_the_way(MS * 100, start));
        pause.set(true, start);
        let probe = pause.abandonment();
        pause.set(true, start + MS * 50);
        assert!(!pause.clear_the_way(MS * 100, start + MS * 99) && !load.is_cancelled());
        assert!(pause.clear_the_way(MS * 100, start + MS * 100));
        assert_eq!((load.is_cancelled(), probe.is_cancelled()), (true, false));
    }

    #[test]
    fn probes_that_hang_leave_a_worker_for_the_second_half_of_the_limit() {
        let text =
            "store = { nodes = 1, port = 1, command = ['db'], adapter.kind = 'refstore', ready.heal = '4s' }
            workload.timeout = '100s'";
        let plan = Plan::parse(text, Path::new("plan.toml"), &Default::default()).unwrap();
        let sent_in_2s = |hang: bool, clock| {
            let (mut rate, start, mut sent) = (ProbeRate::new(&plan, 10, clock), Instant::now(), 0);
            for now in (0..2000).map(|tick| start + MS * tick) {
                if rate.is_due(if hang { sent } else { 0 }, now) {
                    rate.spend(now);
                    sent += 1;
                }
            }
            sent
        };
        assert_eq!([false, true].map(|hang| sent_in_2s(hang, Arc::default())), [400, 6]);
        // The limit then lasts for 16 s.
        let (starved, during) =
            (LimitClock::default(), Interval { from: Time(0), until: Time(0) + MS * 9000 });
        let spell = Spell { during, share_percent: 50, latest_wakeup: MS, store_delay: MS };
        starved.hear(News { spells: vec![spell], known_until: during.until }, during.until);
        assert_eq!(sent_in_2s(true, starved.into()), 2);
    }

    #[test]
    fn a_worker_is_left_for_the_limits_end_after_a_burst_of_probes_and_in_starvation_that_grows() {
        let text =
            "store = { nodes = 1, port = 1, command = ['db'], adapter.kind = 'refstore', ready.heal = '2s' }
            workload.timeout = '100s'";
        let plan = Plan::parse(text, Path::new("plan.toml"), &Default::default()).unwrap();
        // The store hangs at 0 ms, and the load is paused at 1,000.
        for (share_percent, limit_ends) in [(None, 2000), (Some(25), 5500)] {
            let (clock, start) = (Arc::<LimitClock>::default(), Instant::now());
            let during = Interval { from: Time(0) + MS * 1500, until: Time(0) + MS * 60_000 };
            let spells = share_percent.map(|it| Spell {
                during,
                share_percent: it,
                latest_wakeup: MS,
                store_delay: MS,
            });
            clock.hear(News { spells: Vec::from_iter(spells), known_until: during.until }, Time(0));
            let (mut rate, mut sent) = (ProbeRate::new(&plan, 10, clock), vec![1000; 6]);
            rate.spend(start + MS * 1000);
            for at in 1000..20_000 {
                if sent.len() < 10 && rate.is_due(sent.len(), start + MS * at) {
                    rate.spend(start + MS * at);
                    sent.push(at);
                }
            }
            assert!(sent.len() == 10 && sent[7] < limit_ends && sent[8] == limit_ends, "{sent:?}");
        }
    }
}
