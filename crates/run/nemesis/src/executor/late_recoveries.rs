//! Repeats a batch from which the store recovered late, if it waited for CPU time for long enough to explain that.
//!
//! The late recovery earns nothing. The verdict accepts it only if its batch is void, and only by its own measure of the delay.

use std::sync::atomic::Ordering;
use std::time::Duration;

use history::{Interval, Time};
use parking_lot::Mutex;
use results::event_log::{LoadEvent, RunEvent};
use results::spans::length;

use super::Executor;

/// A store that is late this often in a row needs a calmer host.
const MAX_REPEATS_IN_A_ROW: u32 = 4;

#[derive(Default)]
pub(crate) struct LateRecoveries {
    /// The longest wait for the store since the last batch began, if it came near the limit.
    longest: Mutex<Option<Interval>>,
    /// The last wait that was compared with `objectives.recovery`.
    last_timed: Mutex<Option<Interval>>,
    /// How many batches in a row were repeated, and how many episodes there had been by the last of them.
    repeats_in_a_row: Mutex<(u32, usize)>,
}

impl Executor {
    /// The store has been waited for `since` then. The verdict's wait may be a little longer.
    pub(crate) fn note_wait(&self, since: Time) {
        let (wait, mut longest) = (self.since(since), self.late_recoveries.longest.lock());
        if length(wait) > longest.map_or(self.plan.store.ready.heal / 8 * 7, length) {
            *longest = Some(wait);
        }
    }

    /// Whether the last batch of so many `episodes` is to be repeated. Call it once the whole store has served since.
    pub(crate) async fn was_late_for_starvation(&self, episodes: usize) -> bool {
        let LateRecoveries { longest, repeats_in_a_row, .. } = &self.late_recoveries;
        let ((repeats, repeated_at), longest) = (*repeats_in_a_row.lock(), longest.lock().take());
        if episodes > repeated_at {
            *repeats_in_a_row.lock() = (0, episodes);
        }
        let late = longest.map(|wait| (wait, self.plan.store.ready.heal)).or_else(|| self.missed_objective());
        let Some((wait, limit)) = late.filter(|_| !self.has_stopped_waiting()) else { return false };
        if self.finishing.run_until_cancelled(self.await_news_of_starvation(wait.from)).await.is_none() {
            return false;
        }
        let (is_starved, undelayed) = {
            let clock = self.starvation.clock.lock();
            (clock.starvation().touches(wait), clock.starvation().undelayed(wait))
        };
        let is_repeated = is_starved
            && episodes > 0
            && undelayed <= limit + limit / 8
            && repeats < MAX_REPEATS_IN_A_ROW
            && !self.is_extension_spent.load(Ordering::Relaxed);
        if is_repeated {
            *repeats_in_a_row.lock() = (repeats + 1, episodes);
            self.windows.log_event(self.since(wait.from), RunEvent::Load(LoadEvent::Repeated));
        } else if is_starved
            && longest.is_some()
            && length(wait) > limit + limit / 4
            && self.was_whole_during(wait)
        {
            let why = format!(
                "the store took {:.1?} to serve, and store.ready.heal allows {limit:?}",
                length(wait)
            );
            self.invalid_reason.set(why).ok();
        }
        is_repeated
    }

    /// The wait for readiness in the open window and `objectives.recovery`, if that was missed and has not been looked at.
    fn missed_objective(&self) -> Option<(Interval, Duration)> {
        let limit = self.plan.store.objectives.recovery?;
        let wait = Interval { from: self.windows.opened(), until: self.windows.ready_at()? };
        let is_new = self.late_recoveries.last_timed.lock().replace(wait) != Some(wait);
        (is_new && length(wait) > limit).then_some((wait, limit))
    }

    /// Whether all of a `wait` counts against the limit: it lay in one window, and the drivers kept asking.
    fn was_whole_during(&self, wait: Interval) -> bool {
        let lapses =
            self.traffic.last_absence().into_iter().chain(self.traffic.last_incident().map(|it| it.until));
        lapses.chain([self.windows.opened()]).all(|at| at.0 <= wait.from.0)
    }
}
