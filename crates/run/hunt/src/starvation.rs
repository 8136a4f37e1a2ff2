//! Makes up for the time in which a hunt's machines were starved of CPU.
//!
//! Such time can earn a pass, and can't cost one. A run that only tested too little in it is made again. A search that lacks
//! something for a pass when its time is up goes on for as much load as was starved, and a shrink's time limit leaves that
//! time out. Each has a bound, since the store's own load may be what starves it.

use std::time::Duration;

use results::spans::length;
use results::starvation::Starvation;
use serde::{Deserialize, Serialize};
use verdict::Facts;

use crate::ledger::Attempt;
use crate::{Hunt, Summary};

/// After this many starved runs of one seed, the next would starve too.
const MAX_STARVATIONS: u8 = 10;
pub(crate) const ADVICE: &str = "lower the plan's rate, or use larger or less busy machines";

/// The time that starvation has taken from a hunt.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Overtime {
    /// What the search has yet to make up: its starved runs, and the starved time of those that count.
    pub runs: u64,
    pub load: Duration,
    /// Set once one seed has always starved, or the hunt has no machine left.
    pub is_given_up: bool,
    /// What is added to the time for shrinking.
    pub shrinking: Duration,
}

impl Overtime {
    /// The most load for the next run that makes up time.
    pub fn next_load(&self) -> Duration {
        if self.runs > 0 { Duration::MAX } else { self.load }
    }

    pub fn spend(&mut self, load: Duration) {
        match self.runs {
            0 => self.load = self.load.saturating_sub(load),
            _ => self.runs -= 1,
        }
    }
}

/// The most that starvation adds to a time `limit`.
pub fn longest_overtime(limit: Duration) -> Duration {
    limit.clamp(Duration::from_secs(5 * 60), Duration::from_secs(30 * 60))
}

/// How long some machine of a run was starved, by its agents' reports.
pub(crate) fn starved_time(facts: &Facts) -> Duration {
    Vec::from(Starvation::of(&facts.log).anywhere().clone()).into_iter().map(length).sum()
}

impl Summary {
    /// All of a starved run's load is lost, and of any other run the time for which it was starved.
    pub fn time_lost(&self) -> Duration {
        if self.is_starved { self.load.max(self.starved_for) } else { self.starved_for }
    }
}

impl Hunt {
    /// Takes in a trial that is still under way. The others are losing the same time.
    pub(crate) fn note_starvation_of_trial(&mut self, summary: &Summary) {
        let share = summary.time_lost() / self.ledger.under_way.len().max(1) as u32;
        let (most, overtime) =
            (longest_overtime(self.settings.shrink.unwrap_or_default()), &mut self.ledger.overtime);
        overtime.shrinking = overtime.shrinking.saturating_add(share).min(most);
    }

    pub(crate) fn repeat_starved(&mut self, attempt @ Attempt { seed, .. }: Attempt, summary: &Summary) {
        self.note_starved_run();
        self.ledger.overtime.runs += 1;
        let (tally, starvations) = (&mut self.ledger.tally, attempt.starvations + 1);
        tally.starved += 1;
        tally.add_uncounted(summary);
        tally.last_setback = summary.shortfall.clone();
        match starvations {
            ..MAX_STARVATIONS => self.repeat(Attempt { starvations, ..attempt }),
            _ if attempt.replay.is_some() => {
                self.stop(&format!("{MAX_STARVATIONS} replays of seed {seed} were starved; {ADVICE}"))
            }
            // The seed stays owed, which rules out a pass.
            _ => (self.ledger.is_closed, self.ledger.overtime.is_given_up) = (true, true),
        }
    }

    /// Whether a search that is closed begins another run at `now`, which only a hunt that may yet pass does.
    pub(crate) fn makes_up_time(&self, now: Duration) -> bool {
        let (settings, ledger, tally) = (&self.settings, &self.ledger, &self.ledger.tally);
        let has_time = !ledger.overtime.next_load().is_zero()
            && !ledger.overtime.is_given_up
            && now < settings.time.saturating_add(longest_overtime(settings.time));
        let is_stopped = ledger.is_cancelling || ledger.searched_for.is_some() || !tally.problems.is_empty();
        let may_pass = tally.passed() == tally.runs() && tally.unsaved_failure.is_none();
        let has_a_seed = self.wants_seeds() || ledger.repeats.iter().any(|it| it.replay.is_none());
        ledger.is_closed
            && has_time
            && !is_stopped
            && may_pass
            && has_a_seed
            && !tally.shortfalls(settings).is_empty()
    }
}
