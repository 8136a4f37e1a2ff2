//! Repeats an episode that misfired while a machine was starved, without using one of its turn's retries.
//!
//! A short fault may be over before a starved store has done anything, and a starved nemesis is late with its steps. The
//! agents report starvation only afterwards, so an episode that the run can't pass without waits for those reports.

use std::time::Duration;

use history::{Interval, Time};
use plan::{Engine, Plan};
use results::event_log::{LoadEvent, RunEvent};
use results::journal::{Episode, Injection};
use tokio::sync::watch;
use tokio::time::timeout;

use crate::executor::Executor;
use crate::schedule::Turn;
use crate::schedule_state::ScheduleState;

/// A fault that misfires this often in a row would do so on a calm host too. Without a limit, a run that can never pass
/// would take all of `tester.max_extension` to say so.
const MAX_STARVED_ATTEMPTS: u32 = 12;
/// How long after its end starved time may become known here.
const REPORT_LAG: Duration = Duration::from_millis(2500);

/// See [`Begin::starved_until`](crate::Begin::starved_until).
#[derive(Default)]
pub(crate) struct StarvedAttempts(watch::Sender<Option<Time>>);

impl StarvedAttempts {
    pub fn note_starvation(&self, until: Option<Time>) {
        self.0.send_replace(until);
    }

    /// Whether a machine has been starved `since` then, as far as is known `within` that time.
    async fn was_starved(&self, since: Time, within: Duration) -> bool {
        let is_recent = |until: &Option<Time>| until.is_some_and(|until| since.since(until) < REPORT_LAG);
        is_recent(&self.0.borrow())
            || !within.is_zero() && timeout(within, self.0.subscribe().wait_for(is_recent)).await.is_ok()
    }
}

impl Executor {
    /// Marks an `episode` of that `turn` which is about to end, if it is to be repeated for starvation.
    pub(crate) async fn discount_starvation(
        &self,
        episode: &mut Episode,
        turn: &Turn,
        past: &ScheduleState<'_>,
    ) {
        let is_unreached = episode.was_unreached() && must_be_reached(&self.plan, episode, turn);
        if !(episode.needs_retry() || is_unreached) || past.starved_attempts(episode) >= MAX_STARVED_ATTEMPTS
        {
            return;
        }
        let is_own_script = episode.turn < self.plan.faults.scripts.len() && !episode.script.repeat;
        let is_last_chance = match episode.needs_retry() {
            true => !past.has_retry_left(episode),
            false => is_own_script,
        };
        let waits = is_last_chance && self.plan.engine != Engine::Simulated;
        let was_starved = self.starved_attempts.was_starved(episode.began, REPORT_LAG * u32::from(waits));
        episode.was_starved = self.finishing.run_until_cancelled(was_starved).await == Some(true);
        if episode.was_starved {
            let during = Interval { from: episode.began, until: self.cluster.now().latest };
            self.windows.log_event(during, RunEvent::Load(LoadEvent::Repeated));
        }
    }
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
