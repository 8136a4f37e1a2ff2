//! Waits for the adapter to find the store ready, and logs what a wait in vain has shown.

use std::future::pending;
use std::time::Duration;

use anyhow::{Result, bail};
use history::{Interval, Time};
use results::event_log::ServiceEvent;
use results::journal::Nodes;
use sandbox::Evidence;
use tokio::time::{Instant, sleep, timeout};

use crate::deadlines::grace_after_a_miss;
use crate::executor::Executor;
use crate::retries::retry_for;
use crate::wait_pace::{self, Health, Pace, later};

/// The timeout for the one attempt after the limit, on which a verdict against the store rests.
const LAST_ATTEMPT_TIMEOUT: Duration = Duration::from_secs(5);
const WATCH_INTERVAL: Duration = Duration::from_millis(100);

impl Executor {
    pub(crate) async fn keep_watching(&self) -> ! {
        loop {
            sleep(WATCH_INTERVAL).await;
            self.windows.watch(self.machine_monitor.is_alarmed());
        }
    }

    /// Logs when the store is ready again after an exit or a pause between two faults, since no limit counts the time until then.
    pub(crate) async fn keep_checking_after_exits(&self) -> ! {
        loop {
            sleep(WATCH_INTERVAL).await;
            let window = self.windows.ready_at();
            if window.is_none() || self.failures.has_recovered() {
                continue;
            }
            let check = || async {
                let asked = Instant::now();
                // An answer that comes after the next fault has begun says nothing of the recovery from that.
                let is_calm = || self.windows.ready_at() == window;
                if is_calm() {
                    self.cluster.ready().await?;
                }
                Ok(is_calm().then_some(asked))
            };
            if let Ok(Some(asked)) = retry_for(self.plan.store.ready.heal, check).await {
                self.failures.note_ready(asked, self.pending_change().is_some()).await;
                self.windows.flush().await;
            }
        }
    }

    /// The pace of a wait whose limit began at `since`.
    pub(crate) fn pace(&self, since: Time) -> Pace {
        let watched = self.windows.watch(self.machine_monitor.is_alarmed());
        // Once the load has ended no report comes, and the controller has the drivers log that they are out of the way.
        let probed = if self.finishing.is_cancelled() { Some(watched) } else { self.traffic.probed() };
        wait_pace::pace(
            self.plan.store.ready.heal,
            since,
            Health { watched, probed, last_absence: self.traffic.last_absence() },
            &self.starvation.clock.lock(),
        )
    }

    /// Opens a recovery window, unless one is open. Nothing restarts a node while there is no nemesis, so a store that
    /// needed that gets a whole new limit.
    pub(crate) async fn open_window(&self) {
        if let Some(inherited) = self.windows.inherited() {
            self.watchdog.inspect(&self.all()).await;
            if self.failures.has_started_a_node() {
                self.windows.close(ServiceEvent::Interrupted, Some(inherited.opened));
            }
        }
        self.windows.open(ServiceEvent::Healed);
    }

    /// Waits for a script's `ready`, and says what ended the wait. The whole store may never be ready while other
    /// episodes run, and then it is enough that the script's own `nodes` answer the load.
    pub(crate) async fn await_ready_for_step(&self, nodes: &Nodes, limit: Duration) -> Option<String> {
        let since = self.cluster.now().latest;
        let answered = async {
            while self.running.count() == 1 {
                sleep(WATCH_INTERVAL).await;
            }
            self.traffic.await_answers(nodes, since).await
        };
        tokio::select! {
            biased;
            ready = retry_for(limit, || self.cluster.ready()) => ready.ok().map(|()| "the store was ready".to_owned()),
            () = answered => Some("the episode's nodes answered, while other episodes ran".to_owned()),
        }
    }

    /// Call it once the cluster is healed.
    pub(crate) async fn await_ready(&self) -> Evidence {
        loop {
            self.open_window().await;
            let ready = self.await_ready_since(self.cluster.now().latest).await;
            let limit = self.plan.store.ready.heal;
            if ready.confirmed || !self.restart_after_disk_faults(&self.all(), limit, true).await {
                return ready;
            }
        }
    }

    /// Pauses the load once the store is overdue, and then begins new checks beside any that is still under way. That
    /// may be only slow, or may be waiting for a connection that the load held.
    pub(crate) async fn await_ready_since(&self, since: Time) -> Evidence {
        let limit = self.plan.store.ready.heal;
        let left = |part: Duration| part.saturating_sub(self.cluster.now().latest.since(since));
        let under_load = async {
            match self.check_ready_until(limit, since, left(limit)).await {
                Ok(ready) => ready,
                Err(_) => pending().await,
            }
        };
        let alone = async {
            sleep(left(limit / 2)).await;
            let _paused = self.windows.pause_load();
            loop {
                match self.check_ready_for(limit / 16).await {
                    Ok(ready) => return ready,
                    Err(error) if self.pace(since) == Pace::Stop => return Executor::unready(limit, &error),
                    Err(_) => {}
                }
            }
        };
        let overdue = async {
            while !self.is_overdue_for_good() {
                sleep(WATCH_INTERVAL).await;
            }
            // The store may have recovered since it was last asked.
            self.check_ready_for(limit / 16).await.unwrap_or_else(|error| Executor::unready(limit, &error))
        };
        let ready = async {
            tokio::select! {
                biased;
                ready = under_load => ready,
                ready = alone => ready,
                ready = overdue => ready,
            }
        };
        self.noting_held_checks(Box::pin(ready)).await
    }

    /// Checks for the time that is `left` of a `limit` that began at `since`, and for longer if a machine is starved.
    pub(crate) async fn check_ready_until(
        &self,
        limit: Duration,
        since: Time,
        left: Duration,
    ) -> Result<Evidence> {
        let mut ready = self.check_ready_for(left).await;
        while ready.is_err() && self.is_prolonged(limit, since) {
            ready = self.check_ready_for(limit).await;
        }
        ready
    }

    /// If a `recovery` that began at `since` has failed, asks once more and logs the outcome. Returns whether the store
    /// itself is still not ready, with no fault left.
    pub(crate) async fn log_if_unready(&self, since: Time, recovery: &Evidence) -> bool {
        let limit = self.plan.store.ready.heal;
        if recovery.confirmed || self.cluster.now().latest.since(since) < limit {
            return false;
        }
        let mut why = format!("{:.600}", recovery.detail);
        let examine = async {
            let _paused = self.windows.pause_load();
            let error = self.last_attempt().await.err()?;
            let detail = format!("{:.400}", format!("{error:#}"));
            if adapters::is_own_failure(&error) {
                why = format!("the store's recovery could not be checked: {detail}");
                return None;
            }
            let asked = self.since(later(since, self.windows.opened()));
            self.log_watched_since(self.windows.opened()).await?;
            self.windows.append(asked, ServiceEvent::Readiness { is_ready: false, detail });
            Some(())
        };
        let Some(examined) = self.machine_monitor.unless_outage(examine).await else { return false };
        self.stop_waiting(why).await;
        examined.is_some()
    }

    /// Asks once more whether the store is ready. A yes that comes late counts only if the next check is slow too. If that
    /// is quick, the first was waiting for the store.
    async fn last_attempt(&self) -> Result<()> {
        let wait = LAST_ATTEMPT_TIMEOUT.max(adapters::hang_detection_time(&self.plan));
        let mut check = self.cluster.ready();
        if let Some(answer) = self.within_limit(wait, &mut check).await {
            return answer;
        }
        match timeout(self.plan.store.ready.heal.saturating_sub(wait), check).await {
            Ok(Ok(())) if timeout(wait, self.cluster.ready()).await.is_err() => Ok(()),
            _ => bail!("no answer"),
        }
    }

    /// Logs for how long the cluster has been watched, at most `since` then, unless a fault is left or a machine is out.
    pub(crate) async fn log_watched_since(&self, since: Time) -> Option<Interval> {
        self.machine_monitor.unless_outage(self.is_free_of_faults()).await.filter(|&is_free| is_free)?;
        let watched = self.windows.watch(false);
        let watched = Interval { from: later(since, watched.from), ..watched };
        self.windows.log_watched(watched);
        Some(watched)
    }

    pub(crate) async fn stop_waiting(&self, why: String) {
        tracing::warn!("no longer waiting for the store: {why}");
        self.windows.stop_waiting(why.clone()).await;
        self.evidence.note_hang();
        // Only now, or `--fail-fast` could end the load without the time that it allows after a missed limit.
        if !verdict::known::lists_missed_recovery(&self.plan) {
            self.invalid_reason.set(why).ok();
        }
    }

    /// Whether the store has missed its limit, and has stayed unready for so long since that the run is to end.
    pub(crate) fn is_overdue_for_good(&self) -> bool {
        let is_over = |missed| self.cluster.now().latest.since(missed) >= grace_after_a_miss(&self.plan);
        self.windows.overdue_since().is_some_and(is_over) && !self.machine_monitor.is_alarmed()
    }

    /// Once a miss has decided the run, to wait in each later window would only delay a violation. A known miss
    /// ends only its own window's waits.
    pub(crate) fn has_stopped_waiting(&self) -> bool {
        self.windows.stopped_waiting().is_some_and(|at| {
            at.0 >= self.windows.opened().0 || !verdict::known::lists_missed_recovery(&self.plan)
        })
    }
}
