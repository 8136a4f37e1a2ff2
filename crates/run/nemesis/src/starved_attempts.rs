//! Repeats an episode that misfired while a machine was starved, without using one of its turn's retries.
//!
//! A short fault may be over before a starved store has done anything, and a starved nemesis is late with its steps.
//! Starvation seldom explains a fault that a probe saw fail, so that has only the usual retries.

use std::sync::atomic::Ordering;

use plan::Plan;
use results::event_log::{LoadEvent, RunEvent};
use results::journal::{Episode, Injection};

use crate::executor::Executor;
use crate::schedule::Turn;
use crate::schedule_state::ScheduleState;

/// A fault that misfires this often in a row would do so on a calm host too. Without a limit, a run that can never pass
/// would take all of `tester.max_extension` to say so.
const MAX_STARVED_ATTEMPTS: u32 = 12;
/// The same for a misfire that has the usual retries as well.
const MAX_STARVED_RETRIES: u32 = 4;

impl Executor {
    /// Marks an `episode` of that `turn` which is about to end, if it is to be repeated for starvation.
    pub(crate) async fn discount_starvation(
        &self,
        episode: &mut Episode,
        turn: &Turn,
        past: &ScheduleState<'_>,
    ) {
        let is_unreached = episode.was_unreached() && must_be_reached(&self.plan, episode, turn);
        let most = if episode.needs_retry() { MAX_STARVED_RETRIES } else { MAX_STARVED_ATTEMPTS };
        // A store that has crashed has its verdict, which no repeat can change.
        let may_repeat = self.failures.summary().count == 0
            && !episode.faults.iter().any(was_refuted)
            && past.starved_attempts(episode) < most
            && !self.is_extension_spent.load(Ordering::Relaxed);
        if !(may_repeat && (episode.needs_retry() || is_unreached)) {
            return;
        }
        let during = self.since(episode.began);
        let has_heard =
            self.finishing.run_until_cancelled(self.await_news_of_starvation(episode.began)).await;
        episode.was_starved =
            has_heard.is_some() && self.starvation.clock.lock().starvation().touches(during);
        if episode.was_starved {
            self.windows.log_event(during, RunEvent::Load(LoadEvent::Repeated));
        }
    }
}

fn was_refuted(fault: &Injection) -> bool {
    !fault.not_reached && fault.probes().iter().any(|(_, seen)| seen.is_some_and(|seen| !seen.confirmed))
}

/// `kinds = "all"` leaves out what the store never reaches.
fn must_be_reached(plan: &Plan, episode: &Episode, turn: &Turn) -> bool {
    match episode.turn < plan.faults.scripts.len() {
        true => !episode.script.optional,
        false => {
            turn.is_required
                && !plan.faults.kinds.is_all()
                && !episode.faults.iter().any(Injection::is_confirmed)
        }
    }
}
