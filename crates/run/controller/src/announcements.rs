//! Has each failure saved before the run's status shows it.
//!
//! Whoever reads of a failure may kill the run at once, and the coordination store may be lost at any time. So the leader
//! first commits all that the failure's verdict needs, and then waits until the [`fallback`] copies have it. If that takes
//! long, the status says what it waits for.

use std::convert::Infallible;
use std::time::Duration;

use anyhow::Result;
use coordination::{Revision, RoleKind};
use futures::future::OptionFuture;
use results::{Phase, Status};
use tokio::time::{Instant, sleep, sleep_until, timeout};
use tracing::warn;

use crate::run::{FailureCounts, Reports, Run};
use crate::{Mode, fallback};

/// How long the nemesis may take to make its events durable, and then the copies to be saved.
const SAVE_TIMEOUT: Duration = Duration::from_secs(5);
const LOOK_RETRY_PAUSE: Duration = Duration::from_millis(200);
/// A broken store may fail all the time, and each save syncs a file on two machines.
const MIN_SAVE_INTERVAL: Duration = Duration::from_secs(1);
/// A failure is dated late by up to twice its clock's skew bound, and a check of health early by as much.
const SKEW_BOUNDS_BEFORE_CHECK: u32 = 4;
const MAX_WAIT_BEFORE_CHECK: Duration = Duration::from_secs(1);
/// The run's state must fit in one value of the coordination store.
const MISSES_KEPT: usize = 8;

impl FailureCounts {
    /// Those that a predecessor's last `status` showed. The `earlier` status is the previous segment's.
    pub fn shown_by(status: &Status, earlier: &Status) -> FailureCounts {
        FailureCounts {
            violated_keys: status.violated_keys.saturating_sub(earlier.violated_keys),
            store_failures: status.store_failures.saturating_sub(earlier.store_failures),
            has_lost_reply: false,
        }
    }
}

impl Reports {
    pub fn failures_seen(&self) -> FailureCounts {
        FailureCounts {
            violated_keys: self.checkers.values().map(|checker| checker.violated_keys).sum(),
            store_failures: self.store_failures.count
                + self.missed.iter().chain(&self.failed_first_start).count() as u64,
            has_lost_reply: self.lost_reply.is_some() || self.unexplained_hang.is_some(),
        }
    }

    /// After the saving phase, the segment's result has them all.
    pub fn failures_to_show(&self, phase: Phase) -> FailureCounts {
        if phase > Phase::Saving { self.failures_seen() } else { self.announced }
    }
}

impl Run {
    /// Keeps [`Reports::announced`] up with the failures that the roles report.
    pub(crate) async fn announce_failures(&self) -> Infallible {
        let (mut handled, mut unanswered) = (FailureCounts::default(), None);
        loop {
            let late_copies = OptionFuture::from(unanswered.map(|request| self.await_copies(request)));
            let seen = tokio::select! {
                biased;
                seen = self.failures_other_than(handled) => seen,
                Some(Ok(())) = late_copies => {
                    let reports = &mut *self.reports();
                    (unanswered, reports.announced, reports.has_unsaved_failures) = (None, handled, false);
                    continue;
                }
            };
            let next_save = Instant::now() + MIN_SAVE_INTERVAL;
            match self.request_copies(seen, handled).await {
                Ok(request) => {
                    let is_saved =
                        matches!(timeout(SAVE_TIMEOUT, self.await_copies(request)).await, Ok(Ok(())));
                    (handled, unanswered) = (seen, (!is_saved).then_some(request));
                    let reports = &mut *self.reports();
                    reports.announced = if is_saved { seen } else { reports.announced };
                    reports.has_unsaved_failures = !is_saved;
                }
                // No status can be published either.
                Err(error) => warn!("can't save the run's failures yet: {error:#}"),
            }
            sleep_until(next_save).await;
        }
    }

    /// Gives copies that are overdue one more chance, before the verdict shows the failures that they lack.
    pub(crate) async fn await_overdue_copies(&self) {
        let saved = async {
            while self.reports().has_unsaved_failures {
                sleep(LOOK_RETRY_PAUSE).await;
            }
        };
        timeout(SAVE_TIMEOUT, saved).await.ok();
    }

    /// What the status waits for, if a failure is not saved yet.
    pub(crate) fn awaited_copies(&self) -> &'static str {
        match self.run_spec.mode {
            Mode::Local => "the failures to be saved in the run's folder",
            Mode::Fleet => "the failures to be saved on two machines",
        }
    }

    async fn failures_other_than(&self, handled: FailureCounts) -> FailureCounts {
        loop {
            let seen = self.reports().failures_seen();
            if seen != handled {
                return seen;
            }
            self.polled.notified().await;
        }
    }

    /// The store is blamed for a failure only if its machines were found healthy afterwards. A problem or the loss of a node
    /// is dated from the last look before it, so without a look now it would excuse a violation that came first.
    async fn request_copies(&self, seen: FailureCounts, handled: FailureCounts) -> Result<Revision> {
        let has_new_store_failure = seen.store_failures > handled.store_failures;
        if has_new_store_failure {
            let skew = self.run_spec.plan.tester.skew_limit.saturating_mul(SKEW_BOUNDS_BEFORE_CHECK);
            let flush = self.roles.poll(RoleKind::Nemesis, &nemesis::FlushEvents, SAVE_TIMEOUT);
            _ = tokio::join!(flush, sleep(skew.min(MAX_WAIT_BEFORE_CHECK)));
        }
        if has_new_store_failure || seen.violated_keys > handled.violated_keys {
            // A nemesis that is being replaced, or a node that is being restarted, fails a look at once.
            let began = Instant::now();
            while self.look_at_cluster().await?.is_none() && began.elapsed() < SAVE_TIMEOUT {
                sleep(LOOK_RETRY_PAUSE).await;
            }
            self.commit_checks().await?;
            let missed = Vec::from_iter(self.reports().missed.iter().take(MISSES_KEPT).cloned());
            if missed.len() > self.state().missed.len() {
                self.update_state(|state| state.missed = missed).await?;
            }
        }
        fallback::request_copies(&self.store).await
    }

    async fn await_copies(&self, request: Revision) -> Result<()> {
        let machines = if self.run_spec.mode == Mode::Fleet { 2 } else { 1 };
        fallback::await_copies(&self.store, request, machines).await
    }
}
