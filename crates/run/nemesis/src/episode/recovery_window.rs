//! Extends a recovery window until the whole store serves.
//!
//! A store that the adapter finds ready may still have a node that refuses every client, or a shard that refuses every
//! write. So the next fault waits until the drivers have seen each [obligation](results::obligations) met, and have no key
//! on which requests keep failing. It then waits for every request that was unserved at that moment, since a node may have
//! been sent its first write only just before. A healthy store shows all that within a few round trips. [`crate::wait_pace`]
//! says how long another gets.

use std::time::Duration;

use history::{Interval, Time};
use results::event_log::ServiceEvent;
use results::spans::earlier;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::executor::Executor;
use crate::observe::traffic::{LINGER_TIME, MARGIN, Unserved};
use crate::wait_pace::{Pace, later};

/// The shards are sampled by the writes among this many operations, or within this time if it is shorter.
const SAMPLE: (u32, Duration) = (40, Duration::from_millis(100));
/// The maximum age of the drivers' reports. Service this long before a window's end is known by its end.
const REPORT_LAG: Duration = Duration::from_millis(350);
/// The verdict places service only to within this.
const RECORD_TICK: Duration = Duration::from_millis(1);
/// How often a wait's pace is checked if no report arrives.
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// How long after a driver has resumed its load it may log as probing.
const RESUME_MARGIN: Duration = Duration::from_millis(50);

const MAX_STARVED_PAUSES: u32 = 8;

/// Which keys' waits must end in a wait for service.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Keys {
    None,
    /// Those that had begun when it did.
    Sampled,
    /// Those too that had begun when all else was served. That is for a wait which a fault may follow.
    Begun,
}

/// How one wait for service ended.
enum Waited {
    Served,
    ServedWhilePaused(Unserved),
    InVain(Unserved),
}

impl Executor {
    /// Injects nothing `until` then, and longer if necessary, so that the whole store serves both early and late in the
    /// window.
    pub(crate) async fn hold_window(&self, until: Instant) {
        if self.windows.ready_at().is_none() {
            // A predecessor opened this window, or the last episode was skipped.
            let (since, ready) = (self.cluster.now().latest, self.await_ready().await);
            self.log_if_unready(since, &ready).await;
        }
        let from = self.cluster.now().latest;
        let early = later(from, self.windows.ready_at().unwrap_or(from) + self.sample_time());
        let late = from + until.saturating_duration_since(Instant::now()).saturating_sub(REPORT_LAG);
        self.await_service(early, Keys::Begun).await;
        *self.last_service.lock() = Some(self.cluster.now().latest + RECORD_TICK);
        if Instant::now() < until || late.0 > early.0 {
            self.watch_service(early, until).await;
            if late.0 > early.0 {
                self.windows.append(Interval { from: late, until: late }, ServiceEvent::Sampled);
            }
            self.await_service(late, Keys::Begun).await;
        }
        if let Some(since) = self.failing_since(LINGER_TIME) {
            self.await_service(since, Keys::Begun).await;
        }
        // The record's window ends at the earliest time at which the next episode can have begun. The operation that
        // was awaited must lie before that, although it may have been reported only just now.
        let now = self.cluster.now();
        sleep(now.latest.since(now.earliest) + RECORD_TICK).await;
    }

    /// Waits for whatever begins to fail `until` then, in a store that has served since it was `sampled`.
    async fn watch_service(&self, mut sampled: Time, until: Instant) {
        let limit = self.plan.store.ready.heal;
        while Instant::now() < until {
            sleep_until(until.min(Instant::now() + POLL_INTERVAL)).await;
            // A node that was restarted has opened another window.
            if let Some(ready) = self.windows.ready_at().filter(|ready| ready.0 > sampled.0) {
                sampled = ready + self.sample_time();
                self.await_service(sampled, Keys::Begun).await;
            }
            let lingering = self.traffic.lingering_since(limit / 4, self.cluster.now().latest);
            if let Some(since) = lingering.into_iter().chain(self.failing_since(limit / 8)).reduce(earlier) {
                self.await_service(since, Keys::Sampled).await;
            }
        }
    }

    /// Since when a node, a class or a shard has been asked in vain, if that is for over `time`. Until the store is ready,
    /// it owes nothing else.
    pub(crate) fn failing_since(&self, time: Duration) -> Option<Time> {
        self.traffic.failing_since(&self.plan, self.windows.ready_at()?, time)
    }

    /// Returns once the whole store has served under load `since` then, or the nemesis has stopped waiting for it.
    pub(crate) async fn await_service(&self, mut since: Time, keys: Keys) {
        let (limit, mut pauses) = (self.plan.store.ready.heal, 0);
        while !self.has_stopped_waiting() {
            let began = self.cluster.now().latest;
            match self.wait_once(since, if pauses > 0 { Keys::None } else { keys }).await {
                Waited::Served => return,
                // On a starved machine the load may have been served, and only the drivers' reports late.
                Waited::ServedWhilePaused(_)
                    if pauses == 0 || pauses < MAX_STARVED_PAUSES && self.is_prolonged(limit / 2, began) =>
                {
                    pauses += 1
                }
                Waited::ServedWhilePaused(unserved) => {
                    self.stop_waiting(format!("{unserved} until the load was paused, twice in a row")).await
                }
                Waited::InVain(unserved) => {
                    if self.restart_after_disk_faults(&self.all(), limit, true).await {
                        drop(self.await_ready().await);
                        (since, pauses) = (self.cluster.now().latest + self.sample_time(), 0);
                    } else {
                        self.log_watched_since(self.windows.opened()).await;
                        self.stop_waiting(format!("{unserved} within {limit:?} (store.ready.heal)")).await;
                    }
                }
            }
        }
    }

    /// Waits for each obligation, and for those `keys`.
    async fn wait_once(&self, mut since: Time, keys: Keys) -> Waited {
        let (mut report, mut paused, mut served) = (self.traffic.subscribe(), None, None::<Time>);
        loop {
            // What the store serves to a probe it must serve to the load too.
            if let Some(resumed) = self.traffic.last_paused().filter(|_| paused.is_none()) {
                since = later(since, resumed + RESUME_MARGIN);
            }
            // A node may have been restarted during this wait, which opens another window.
            since = later(since, self.windows.ready_at().unwrap_or(since));
            served.take_if(|at| at.0 < since.0);
            let keys_at = (keys != Keys::None).then(|| served.unwrap_or(since));
            if let Some((unserved, began)) = self.traffic.unserved(&self.plan, since, keys_at) {
                self.traffic.want(since);
                match self.pace(later(began, self.windows.ready_at().unwrap_or(began))) {
                    Pace::Stop => return Waited::InVain(unserved),
                    Pace::Probe if paused.is_none() => {
                        // A success within the margin has not ended this wait, so it must not end the verdict's.
                        let from = since + 2 * MARGIN;
                        self.windows.append(Interval { from, until: from }, ServiceEvent::Sampled);
                        paused = Some((self.windows.pause_load(), unserved));
                    }
                    Pace::Load | Pace::Probe => {}
                }
            } else if keys == Keys::Begun && served.is_none() {
                served = Some(later(since, self.traffic.as_of(self.cluster.now().latest)));
                continue;
            } else if self.traffic.has_every_sample() {
                self.log_service(since);
                return paused.map_or(Waited::Served, |(_, unserved)| Waited::ServedWhilePaused(unserved));
            }
            timeout(POLL_INTERVAL, report.changed()).await.ok();
        }
    }

    fn log_service(&self, since: Time) {
        if self.plan.store.objectives.latency.is_some() {
            self.windows.append_now(ServiceEvent::Serving);
        }
        if let shards @ 1.. = self.traffic.shard_count() {
            self.windows.append(self.since(since), ServiceEvent::ShardsWritten { shards });
        }
    }

    /// Whether the whole store serves within `limit`. True if the load ends first.
    pub(crate) async fn serves_within(&self, limit: Duration) -> bool {
        let (since, mut report) = (self.cluster.now().latest + self.sample_time(), self.traffic.subscribe());
        while self.traffic.unserved(&self.plan, since, Some(since)).is_some()
            && !self.finishing.is_cancelled()
        {
            if self.traffic.has_been_sending_for(limit, &self.plan, self.since(since)) {
                return false;
            }
            self.traffic.want(since);
            timeout(POLL_INTERVAL, report.changed()).await.ok();
        }
        true
    }

    /// Holds an operator action's next step until the record can show whether the store met `objectives.recovery`.
    pub(crate) async fn await_timed_recovery(&self) {
        if let Some(limit) = self.plan.store.objectives.recovery {
            timeout(limit + REPORT_LAG, self.serves_within(limit + REPORT_LAG)).await.ok();
        }
    }

    fn sample_time(&self) -> Duration {
        let (operations, longest) = SAMPLE;
        let time = Duration::from_secs(operations.into()).checked_div(self.plan.workload.rate);
        time.unwrap_or_default().min(longest)
    }
}
