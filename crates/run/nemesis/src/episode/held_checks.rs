//! Notices a store that makes a check of readiness wait, in place of saying no.
//!
//! A late yes alone shows nothing: the check may be slow by itself, or may have used a connection that a fault had broken.
//! So another check begins as `objectives.recovery` ends, and a third once the store is ready. The store was not ready for as
//! long as the second took beyond twice the third's time. Each has a new adapter, since the one in use may itself be waiting to
//! reconnect.

use std::pin::pin;
use std::time::Duration;

use history::Interval;
use results::event_log::ServiceEvent;
use sandbox::Evidence;
use tokio::time::{Instant, timeout};

use crate::executor::Executor;

/// By how much a busy host may delay any check.
const JITTER: Duration = Duration::from_millis(250);
/// A new adapter may take this long to start, however quickly the next one does.
const SLOWEST_START: Duration = Duration::from_secs(1);

impl Executor {
    /// Awaits `ready`, and logs a refusal if the store held a check beyond the plan's objective.
    pub(crate) async fn noting_held_checks(&self, ready: impl Future<Output = Evidence>) -> Evidence {
        let mut ready = pin!(ready);
        let timed = self.plan.store.objectives.recovery.zip(self.windows.unready_since());
        let Some((limit, healed)) = timed else { return ready.await };
        if let Ok(evidence) = timeout((healed + limit).since(self.cluster.now().earliest), &mut ready).await {
            return evidence;
        }
        let (asked, began) = (self.cluster.now().latest, Instant::now());
        let (waited, evidence) = tokio::select! {
            biased;
            evidence = &mut ready => (began.elapsed(), evidence),
            _ = self.cluster.ready_afresh() => (began.elapsed(), ready.await),
        };
        let (has_stalled, again) =
            (self.windows.watch(self.machine_monitor.is_alarmed()).from.0 > asked.0, Instant::now());
        if evidence.confirmed
            && !has_stalled
            && waited > SLOWEST_START
            && let Ok(Ok(())) = timeout(waited / 2, self.cluster.ready_afresh()).await
            && let Some(held) = waited.checked_sub(2 * again.elapsed() + JITTER)
        {
            let detail = format!("no answer for {waited:.1?}");
            self.windows.append(
                Interval { from: healed, until: asked + held },
                ServiceEvent::Readiness { is_ready: false, detail },
            );
        }
        evidence
    }
}
