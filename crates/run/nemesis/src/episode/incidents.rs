//! Makes sure that an episode earns nothing if an incident of the tester touched it.
//!
//! Its faults may have met no load, and a store that was slow to recover may have had the whole incident to do so. So the
//! episode is void, and the scheduler takes its turn again. What the store did wrong meanwhile still counts.

use anyhow::Result;
use history::Interval;
use results::event_log::{IncidentKind, RunEvent};
use results::journal::{Ending, Episode, Journal};

use crate::executor::Executor;
use crate::journal;

impl Executor {
    /// Voids an `episode` that is about to end as recovered, if an incident overlapped it. If one of its own heals had to be
    /// repeated, logs that incident instead: such an episode is retried, but only a few times.
    pub(crate) fn discount_incidents(&self, episode: &mut Episode) {
        let Some(Ending::Recovered(recovered)) = episode.ending else { return };
        let repeated = episode.faults.iter().filter(|fault| fault.has_unconfirmed_heal());
        if let Some((fault, window)) = repeated.filter_map(|fault| Some((fault, fault.window?))).next() {
            let what = format!("the heal of {fault} had to be repeated");
            let during = Interval { from: window.until, until: recovered };
            return self.windows.log_event(during, RunEvent::incident(IncidentKind::RepeatedHeal, what));
        }
        let was_overlapped = self.traffic.last_incident().is_some_and(|it| it.until.0 > episode.began.0);
        if was_overlapped || self.machine_monitor.was_paused() {
            episode.ending = Some(Ending::Interrupted(recovered));
        }
    }

    /// Whether the tester has paused after the last batch, before the whole store was seen to serve.
    pub(crate) fn is_last_batch_interrupted(&self) -> bool {
        self.machine_monitor.was_paused() && self.last_service.lock().is_none()
    }

    /// Voids the episodes of the `last` batch that ended with the recovery of the whole store. The batch begins at the place
    /// `first` in the journal.
    pub(crate) async fn void(&self, last: &mut Journal, first: usize, was_starved: bool) -> Result<()> {
        let ending = last.batches().next_back().and_then(|batch| batch.last_to_end().ending.clone());
        for (number, episode) in (first..).zip(&mut last.episodes) {
            if episode.ending == ending && matches!(ending, Some(Ending::Recovered(_))) {
                episode.ending = Some(Ending::Interrupted(self.cluster.now().latest));
                episode.was_starved = was_starved;
                journal::write_episode(&self.store, number, episode).await?;
            }
        }
        Ok(())
    }
}

/// Whether a fault lay wholly in an `incident` that was reported only after its batch, the `last`, had ended.
pub(crate) fn is_within(last: &Journal, incident: Interval) -> bool {
    let Some(batch) = last.batches().next_back() else { return false };
    let last = batch.last_to_end();
    let mut windows = last.faults.iter().filter_map(|fault| fault.window);
    matches!(last.ending, Some(Ending::Recovered(_)))
        && windows.any(|it| incident.from.0 <= it.from.0 && it.until.0 <= incident.until.0)
}
