//! The requests that prepare, start, pace, suspend and stop the load.

use std::future::pending;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use adapters::{Retries, Unsupported};
use anyhow::Context;
use history::{Interval, Time};
use plan::HomeKeys;
use tokio::time::{Instant, sleep, timeout};

use crate::availability::activity::{RecentActivity, placing};
use crate::engine::context::WorkerContext;
use crate::{
    Begin, Burst, Pacing, Prepare, Prepared, Progress, Settings, Shares, Starved, Stop, Suspend, Undelivered,
};

use super::Driver;

/// The timeout for one attempt to prepare the store, and the pause between two attempts.
const PREPARE_RETRIES: Retries =
    Retries { pause: Duration::from_millis(20), first_wait: Duration::from_secs(10) };
/// How long a poll waits for the latest service to be recorded. After that it reports the last that was.
const RECORDING_WAIT: Duration = Duration::from_millis(100);
const MIN_RENEWAL_INTERVAL: Duration = Duration::from_millis(500);

impl Driver {
    pub(super) async fn send_owed(self: Arc<Self>, crate::Owed(wanted): crate::Owed) -> anyhow::Result<()> {
        let WorkerContext { served, owed, .. } = &*self.worker_context;
        let served = served.lock();
        owed.lock().want(&wanted, &served, Instant::now());
        Ok(())
    }

    pub(super) async fn prepare(self: Arc<Self>, Prepare { within }: Prepare) -> anyhow::Result<Prepared> {
        let attempt = || async {
            match self.worker_context.adapter.prepare().await {
                Err(error) if error.is::<Unsupported>() => Ok(Prepared::Never { why: error.to_string() }),
                outcome => outcome.map(|()| Prepared::Yes),
            }
        };
        let Settings { plan, target, .. } = &self.settings;
        let prepared = match adapters::prepare_all_registers(plan, target, self.launcher.clone()).await {
            Ok(()) => PREPARE_RETRIES.run(within, attempt).await,
            Err(error) => Err(error),
        };
        Ok(prepared.unwrap_or_else(|error| Prepared::No { why: format!("{error:#}") }))
    }

    pub(super) async fn begin(self: Arc<Self>, Begin { since }: Begin) -> anyhow::Result<RecentActivity> {
        if !self.begun.swap(true, Ordering::Relaxed) {
            self.paced.notify_one();
            let driver = self.clone();
            let load = tokio::spawn(async move { driver.load(since).await });
            tokio::spawn(async move { self.or_die(async { load.await? }.await) });
            return Ok(RecentActivity::default());
        }
        let mut recorded = self.recorded.subscribe();
        self.polled.notify_one();
        timeout(RECORDING_WAIT, recorded.changed()).await.ok();
        let now = || self.worker_context.follower.now().middle();
        let served =
            recorded.borrow().as_ref().map(|served| served.placed(placing(now()))).unwrap_or_default();
        let lacks_probes = self.worker_context.waits.lock().lacks_probes(Instant::now());
        let counted = |it: Interval| if lacks_probes { Interval { until: it.from, ..it } } else { it };
        Ok(RecentActivity {
            served,
            probed: self.wait_log.probed().map(counted),
            is_paused: self.worker_context.pause.since().is_some(),
            ..self.worker_context.activity.recent(&self.worker_context.outstanding, now)
        })
    }

    pub(super) async fn load(&self, since: Time) -> anyhow::Result<()> {
        self.barrier().await?;
        self.worker_context.catch_up_on_old_keys().await?;
        while let Some(over) = self.suspension.turn_of_the_load().await {
            let Some(workload) = &mut *self.workload.lock().await else { return Ok(()) };
            // The search of an early drain takes many requests, and only this shows that it has ended.
            self.scoreboard.set_waiting(None);
            workload.load(since, over).await?;
            self.worker_context.latency_probes.stop();
            self.worker_context.pause.set(false, Instant::now());
            self.last_writes.lock().extend(self.worker_context.waits.lock().release_all(Instant::now()));
        }
        Ok(())
    }

    /// A successful operation is reported only once a later clock exchange is recorded, since until then it
    /// has no upper time bound. A driver that reported it sooner, and then died, could end the load too
    /// early.
    pub(super) async fn record_service(&self) -> ! {
        loop {
            self.polled.notified().await;
            let WorkerContext { served, waits, adapter, .. } = &*self.worker_context;
            let served = served.lock().snapshot(&waits.lock(), &**adapter);
            if self.record_exchange().await.is_ok() {
                self.recorded.send_replace(Some(served));
            }
        }
    }

    pub(super) async fn pace(self: Arc<Self>, Pacing { is_paused }: Pacing) -> anyhow::Result<()> {
        let WorkerContext { pause, adapter, .. } = &*self.worker_context;
        if is_paused != pause.since().is_some() && !self.stopping.is_cancelled() {
            adapter.set_paused(is_paused);
            let adapter = adapter.clone();
            tokio::spawn(async move { adapter.close_idle_connections().await });
        }
        pause.set(is_paused, Instant::now());
        self.paced.notify_one();
        Ok(())
    }

    pub(super) async fn hear_of_starvation(self: Arc<Self>, Starved(news): Starved) -> anyhow::Result<()> {
        let WorkerContext { follower, limit_clock, .. } = &*self.worker_context;
        if follower.is_fresh() {
            limit_clock.hear(news, follower.now().middle());
        }
        Ok(())
    }

    pub(super) async fn burst(self: Arc<Self>, Burst { until }: Burst) -> anyhow::Result<()> {
        let WorkerContext { follower, burst_until, .. } = &*self.worker_context;
        if follower.is_fresh() {
            *burst_until.lock() = Some(Instant::now() + until.since(follower.now().middle()));
        }
        Ok(())
    }

    pub(super) async fn take_share(self: Arc<Self>, Shares(shares): Shares) -> anyhow::Result<f64> {
        let WorkerContext { share, saturation, adapter, .. } = &*self.worker_context;
        *share.lock() = *shares.get(self.settings.slot() as usize).context("this slot has no share")?;
        Ok(saturation.busy_share(&**adapter))
    }

    /// A client that never reconnects fails just as it would if the store were down. So while nothing succeeds, the
    /// store is given several new clients within its limit.
    pub(super) async fn keep_renewing_clients(&self) -> ! {
        let WorkerContext { served, adapter, .. } = &*self.worker_context;
        let interval = MIN_RENEWAL_INTERVAL.max(self.settings.plan.store.ready.heal / 4);
        while self.stopping.run_until_cancelled(sleep(interval)).await.is_some() {
            if served.lock().has_failed_for(interval) {
                served.lock().needs_new_clients = true;
                adapter.renew();
            }
        }
        served.lock().needs_new_clients = false;
        pending().await
    }

    pub(super) async fn suspend(self: Arc<Self>, Suspend { is_suspended }: Suspend) -> anyhow::Result<u64> {
        Ok(self.suspension.set(is_suspended))
    }

    /// Separates two clocks' use of the home keys. Whatever this driver or its predecessors have finished
    /// lies before the stamp, both in real time and on the timeline, and whatever begins later lies after it.
    pub(super) async fn barrier(&self) -> anyhow::Result<()> {
        if self.settings.plan.tester.home_keys != HomeKeys::None {
            self.writer.outlive(|workers| self.settings.shares_home_with(workers)).await?;
            self.worker_context.follower.stamp().await;
        }
        Ok(())
    }

    pub(super) async fn undelivered(
        self: Arc<Self>,
        Undelivered { oldest }: Undelivered,
    ) -> anyhow::Result<Option<u64>> {
        Ok(self.compactions.lock().exchange(oldest))
    }

    pub(super) async fn stop(self: Arc<Self>, Stop { is_hurried }: Stop) -> anyhow::Result<Progress> {
        drop(self.stop_load().await);
        let WorkerContext { latency_probes, log, follower, .. } = &*self.worker_context;
        latency_probes.log(&**log, || follower.now().middle());
        if matches!(self.settings.plan.store.adapter, plan::Adapter::Program { .. }) && !is_hurried {
            self.worker_context.adapter_delay.load_ended(&self.progress().counts);
        }
        self.flush().await?;
        if is_hurried {
            self.worker_context.late_replies.give_up();
        }
        // An operation on a home key must end before the barrier.
        self.worker_context.late_replies.settle().await;
        self.barrier().await?;
        Ok(self.progress())
    }
}
