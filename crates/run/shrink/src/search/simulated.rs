//! What the search does only in simulation, where it chooses each run's seed, and a seed gives the same run again.
//!
//! Leaving a fault out changes all that follows it, so a smaller schedule is as much a matter of chance as on the real engine.
//! The exception is whatever a failed run did not use. Without that, the same seed fails in the same way.

use std::time::Duration;

use history::Time;
use plan::Plan;
use results::journal::Journal;

use super::{
    Best, Candidate, FIRST_LOAD, FRESH_RUNS, LOAD_MARGIN, Outcome, SHORTEST_LOAD, Search, Trial,
    is_reproduced,
};
use crate::Schedule;

/// A cluster starts in no time, and a run's cost is that of its load. So loads are this many times as short.
const BREVITY: u32 = 3;
/// The fresh runs go on until so many have failed, within these limits. A rate that rests on two or three failures would take
/// hundreds of passes to confirm a fix.
const FRESH_FAILURES: usize = 8;
const FRESH_RUNS_WITHIN: (usize, usize) = (10, 200);
/// A schedule with more steps will be reduced further, so one failure is enough to go on from it.
const FEW_STEPS: usize = 6;
/// A result is tried as it would be written, and the next is used if that run has another signature.
const MAX_RESULTS: usize = 4;
const SHORT: Duration = Duration::from_secs(2);
/// A load is made no heavier than this, in operations a second.
const HIGHEST_RATE: u32 = 500;

#[derive(Clone, Copy, Default, PartialEq)]
pub(super) struct Seeds {
    seed: u64,
    variation: u64,
}

/// A schedule that a failed run suggests, to be tried once with that run's seeds.
pub(super) struct Shortcut {
    schedule: Schedule,
    load: Duration,
    seeds: Seeds,
    /// Set once it has been proposed.
    candidate: Option<usize>,
}

/// Whether a simulated plan's rate is known well enough after so many `failures` in so many fresh `runs`.
pub fn has_enough_fresh_runs(failures: usize, runs: usize) -> bool {
    failures >= FRESH_FAILURES && runs >= FRESH_RUNS_WITHIN.0
}

impl Search {
    /// Takes the `journal` of a simulated run that has been [observed](Self::observe) to fail, and had done so by `shown`.
    pub fn learn_from(&mut self, Trial(number): Trial, journal: &Journal, shown: Time) {
        let run = &self.runs[number];
        let (Outcome::Failed { after }, Candidate { schedule, plan }) =
            (run.outcome, &self.candidates[run.candidate])
        else {
            return;
        };
        let used = schedule.as_used(plan, journal, shown);
        let shortest = self.brief(SHORTEST_LOAD);
        let load = (after * LOAD_MARGIN).max(shortest).min(plan.workload.duration);
        let crashes = used.crashes_of_all_nodes(&self.original).into_iter().map(|it| (it, shortest));
        for (schedule, load) in crashes.chain([(used.at_rate(None), load), (used, load)]) {
            if self.shortcuts.iter().all(|known| known.schedule != schedule) {
                self.shortcuts.push(Shortcut { schedule, load, seeds: run.seeds, candidate: None });
            }
        }
    }

    /// The plans that the search may end with, each with its figures, the best first.
    ///
    /// A real plan must have [failed again](is_reproduced). In simulation each run that has failed is one, with its seeds: the
    /// fewest steps come first, then a plan that has a rate, and then the quickest to fail.
    pub fn results(&self) -> Vec<(Plan, Best<'_>)> {
        if self.original.engine.is_real() {
            let best = self.best().filter(|best| is_reproduced(best.reproduced, best.fresh));
            return Vec::from_iter(best.map(|best| (best.plan.clone(), best)));
        }
        let mut failed = Vec::new();
        for (number, run) in self.runs.iter().enumerate() {
            // The figures are those of the seed that the fresh runs had.
            if let Outcome::Failed { after } = run.outcome
                && self.fresh_runs(run.candidate).all(|fresh| fresh.seeds.seed == run.seeds.seed)
            {
                let (size, figures) =
                    (self.candidates[run.candidate].schedule.size(), self.measured(run.candidate));
                // If no fresh run has failed, there is no rate.
                let figures = match figures.reproduced {
                    0 => Best { reproduced: 1, tries: figures.tries + 1, fresh: false, ..figures },
                    _ => figures,
                };
                failed.push(((figures.steps, !figures.fresh, size, after), number, figures));
            }
        }
        failed.sort_by_key(|&(rank, ..)| rank);
        failed
            .into_iter()
            .take(MAX_RESULTS)
            .map(|(_, number, figures)| (self.plan_of(number), figures))
            .collect()
    }

    /// Gives a trial that has yet to begin another `variation`, for a caller that names its runs by that.
    pub fn set_variation(&mut self, Trial(number): Trial, variation: u64) {
        self.runs[number].seeds.variation = variation;
    }

    /// The smallest shortcut that has not been tried, if it is smaller than the best.
    pub(super) fn shortcut(&mut self) -> Option<usize> {
        let best = self.best.map(|best| self.candidates[best].schedule.size());
        let is_due =
            |it: &&mut Shortcut| it.candidate.is_none() && best.is_none_or(|best| it.schedule.size() < best);
        let shortcut = self.shortcuts.iter_mut().filter(is_due).min_by_key(|it| it.schedule.size())?;
        let (schedule, candidate) =
            (shortcut.schedule.clone(), *shortcut.candidate.insert(self.candidates.len()));
        let plan = schedule.plan(&self.original, shortcut.load);
        let is_valid = plan.check().is_ok();
        self.candidates.push(Candidate { schedule, plan });
        if is_valid { Some(candidate) } else { self.shortcut() }
    }

    /// A seed decides a run's load, its victims, what its power losses undo and how often its threads switch. One that has
    /// failed is therefore likelier to again, and a candidate keeps it. Half of the others get a new one, since a seed may rule
    /// the failure out for another schedule.
    pub(super) fn seeds_for(&self, candidate: usize) -> Seeds {
        let is_first = self.runs_of(candidate).next().is_none();
        if let Some(shortcut) = self.shortcuts.iter().find(|it| is_first && it.candidate == Some(candidate)) {
            return shortcut.seeds;
        }
        let of_failure = |candidate| Some(self.runs_of(candidate).find(|run| run.has_failed())?.seeds.seed);
        let of_fresh_runs = self.fresh_runs(candidate).next().map(|run| run.seeds.seed);
        let (number, of_best) =
            (self.runs.len() as u64, self.best.and_then(of_failure).unwrap_or(self.original.seed));
        // This has no period, so each of the origin's schedules gets both kinds in turn.
        let new = (number.count_ones() % 2 == 1).then(|| self.original.seed / 2 + number);
        Seeds { seed: of_fresh_runs.or(of_failure(candidate)).or(new).unwrap_or(of_best), variation: number }
    }

    /// The plan of the run with this `number`.
    pub(super) fn plan_of(&self, number: usize) -> Plan {
        let (run, Seeds { seed, variation }) = (&self.runs[number], self.runs[number].seeds);
        let plan = self.candidates[run.candidate].plan.clone();
        if plan.engine.is_real() { plan } else { Plan { seed, variation: Some(variation), ..plan } }
    }

    pub(super) fn fresh_runs_wanted(&self) -> usize {
        if self.original.engine.is_real() { FRESH_RUNS } else { FRESH_RUNS_WITHIN.0 }
    }

    /// Runs that are under way count as failures, so that the jobs begin no more than may be needed.
    pub(super) fn needs_fresh_runs(&self, best: usize) -> bool {
        let runs = self.fresh_runs(best).count();
        let hopeful =
            self.fresh_runs(best).filter(|run| run.has_failed() || run.outcome == Outcome::UnderWay).count();
        match self.original.engine.is_real() {
            true => runs < FRESH_RUNS,
            false => !has_enough_fresh_runs(hopeful, runs) && runs < FRESH_RUNS_WITHIN.1,
        }
    }

    pub(super) fn is_far_from_minimal(&self, candidate: usize) -> bool {
        self.original.engine.is_simulated() && self.candidates[candidate].schedule.steps() > FEW_STEPS
    }

    /// Shorter delays make a long schedule's runs cheaper. A short one's they only make less likely to fail.
    pub(super) fn is_short_enough(&self, schedule: &Schedule) -> bool {
        self.original.engine.is_simulated() && schedule.length() < SHORT
    }

    /// The load for the first run of one of the origin's schedules, with room for a short one to repeat.
    pub(super) fn first_load(&self, schedule: &Schedule) -> Duration {
        (2 * schedule.length()).clamp(self.brief(FIRST_LOAD), FIRST_LOAD)
    }

    /// The rate at which this `load` has as many operations as the original run had before it failed, if that is much higher
    /// than its own. Many bugs need a snapshot or a new segment first, and a store's idle work costs more than its requests.
    pub(super) fn rate_to_catch_up(&self, load: Duration) -> Option<u32> {
        let own = self.original.workload.rate;
        let rate = (f64::from(own) * self.origin.shown_after.div_duration_f64(load)) as u32;
        Some(rate.min(HIGHEST_RATE))
            .filter(|&rate| self.original.engine.is_simulated() && own > 0 && rate / 2 >= own)
    }

    /// A length of load for the real engine, as it is for this search's.
    pub(super) fn brief(&self, time: Duration) -> Duration {
        if self.original.engine.is_real() { time } else { time / BREVITY }
    }
}
