//! Chooses the next run, given those that have finished and those that are in progress.
//!
//! Each free job gets the first of these that applies:
//!
//! 1. A second run of a smaller schedule that has failed once. One lucky run must not replace a reliable schedule.
//! 2. While nothing has failed, the next of the origin's schedules. Each time round, the load is twice as long.
//! 3. A second run of the best schedule, if it has failed only once, since that may have been luck too.
//! 4. The best schedule less some steps, or else with its delays halved. Runs under way count as passes for this
//!    choice, so the jobs try different things.
//! 5. A fresh run of the best plan. Those are counted apart, since the search favours whatever happened to fail.
//!
//! `simulated` adds what a run that replays exactly allows.

mod simulated;

use std::collections::BTreeSet;
use std::time::Duration;

use plan::Plan;

use self::simulated::{Seeds, Shortcut};
use crate::{Origin, Schedule, removal};

pub use self::simulated::has_enough_fresh_runs;

const FRESH_RUNS: usize = 20;
const FIRST_LOAD: Duration = Duration::from_secs(15);
const SHORTEST_LOAD: Duration = Duration::from_secs(10);
const LONGEST_LOAD: Duration = Duration::from_secs(120);
/// A load lasts this many times as long as the best schedule takes to fail. If failures come at random, that is long
/// enough for 6 runs in 7.
const LOAD_MARGIN: u32 = 2;
/// A smaller schedule must fail twice within this many runs, if the best one fails more often than not.
const CONFIRMATION_RUNS: usize = 3;
/// A cap on the assumed chance of failure: a schedule with fewer steps may fail less often than the best one.
const HIGHEST_CHANCE: f64 = 0.8;
/// No more than one part in this many of the time is set aside for the fresh runs.
const MEASURING_SHARE: u32 = 3;
/// The time to start a cluster, make the final reads and reach a verdict.
const RUN_OVERHEAD: Duration = Duration::from_secs(3);

pub struct Search {
    original: Plan,
    origin: Origin,
    /// The time budget of the whole search.
    pub time: Duration,
    /// How many runs the origin's schedules have had.
    replays: usize,
    candidates: Vec<Candidate>,
    /// The smallest candidate that has failed often enough to be reduced further.
    best: Option<usize>,
    /// The candidates that have been the best, in that order.
    improvements: Vec<usize>,
    /// The runs, in the order in which they were proposed.
    runs: Vec<Run>,
    shortcuts: Vec<Shortcut>,
}

struct Candidate {
    schedule: Schedule,
    plan: Plan,
}

struct Run {
    candidate: usize,
    is_fresh: bool,
    seeds: Seeds,
    outcome: Outcome,
}

#[derive(Clone, Copy, PartialEq)]
enum Outcome {
    UnderWay,
    Failed { after: Duration },
    Passed,
    Abandoned,
}

/// A run that the search has asked for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Trial(usize);

impl Trial {
    pub fn number(self) -> usize {
        self.0
    }
}

/// A plan that has failed, and how often.
#[derive(Clone, Copy)]
pub struct Best<'a> {
    pub plan: &'a Plan,
    pub steps: usize,
    /// How many of `tries` fresh runs failed. Until one has finished, both count the runs that found the
    /// plan.
    pub reproduced: usize,
    pub tries: usize,
    /// Whether those are fresh runs.
    pub fresh: bool,
}

/// Whether a plan with the figures of a [`Best`] has failed again. The search picks a plan because it failed once, which
/// any of dozens of candidates may do by chance, so that failure does not count.
pub fn is_reproduced(reproduced: usize, fresh: bool) -> bool {
    reproduced > usize::from(!fresh)
}

impl Search {
    pub fn new(original: Plan, origin: Origin, time: Duration) -> Search {
        let (replays, candidates, best, improvements, runs, shortcuts) = Default::default();
        Search { original, origin, time, replays, candidates, best, improvements, runs, shortcuts }
    }

    /// The next run for one of `jobs`, if any is of use and can finish in the time that is `left`. A real plan needs a seed.
    pub fn propose(&mut self, left: Duration, jobs: usize) -> Option<(Trial, Plan)> {
        let may_search = self.best.is_none_or(|best| left > self.time_to_measure(best, jobs));
        let smaller = may_search
            .then(|| self.shortcut().or_else(|| self.to_confirm()).or_else(|| self.next_candidate()));
        let smaller = smaller.flatten();
        let unmeasured = self.best.filter(|&best| self.needs_fresh_runs(best));
        let candidate = smaller.or(unmeasured)?;
        let plan = &self.candidates[candidate].plan;
        // A search that has no result yet may as well use its last seconds.
        let has_result = self.best().is_some_and(|best| is_reproduced(best.reproduced, best.fresh));
        if has_result && plan.workload.duration + self.brief(RUN_OVERHEAD) > left {
            return None;
        }
        let (number, seeds) = (self.runs.len(), self.seeds_for(candidate));
        self.runs.push(Run { candidate, is_fresh: smaller.is_none(), seeds, outcome: Outcome::UnderWay });
        Some((Trial(number), self.plan_of(number)))
    }

    /// Records a finished run, and how far into its load the failure showed, if it did.
    pub fn observe(&mut self, Trial(number): Trial, failed_after: Option<Duration>) {
        let run = &mut self.runs[number];
        run.outcome = failed_after.map_or(Outcome::Passed, |after| Outcome::Failed { after });
        let candidate = run.candidate;
        if self.is_smaller(candidate) && self.failures(candidate).count() >= self.failures_needed(candidate) {
            self.best = Some(candidate);
            self.improvements.push(candidate);
        }
    }

    /// Records a run that was cancelled, and so is no evidence.
    pub fn abandon(&mut self, Trial(number): Trial) {
        self.runs[number].outcome = Outcome::Abandoned;
    }

    /// Whether nothing that this run could show would matter any more.
    pub fn is_obsolete(&self, trial: Trial) -> bool {
        !self.is_of_the_best(trial) && !self.is_smaller(self.runs[trial.0].candidate)
    }

    pub fn steps_of(&self, Trial(number): Trial) -> usize {
        self.candidates[self.runs[number].candidate].schedule.steps()
    }

    pub fn load_of(&self, Trial(number): Trial) -> Duration {
        self.candidates[self.runs[number].candidate].plan.workload.duration
    }

    pub fn is_of_the_best(&self, Trial(number): Trial) -> bool {
        self.best == Some(self.runs[number].candidate)
    }

    /// The smallest plan that [has failed again](is_reproduced), or else the smallest that has failed at all.
    pub fn best(&self) -> Option<Best<'_>> {
        let smallest_first = || self.improvements.iter().rev().map(|&candidate| self.measured(candidate));
        smallest_first().find(|it| is_reproduced(it.reproduced, it.fresh)).or_else(|| smallest_first().next())
    }

    fn measured(&self, best: usize) -> Best<'_> {
        // Runs that fail finish first, so counting those behind an unfinished one would overstate the failure
        // rate.
        let mut counted: Vec<&Run> = self.fresh_runs(best).take_while(|run| run.is_finished()).collect();
        let fresh = !counted.is_empty();
        if !fresh {
            counted = self.runs_of(best).filter(|run| run.is_finished()).collect();
        }
        let (Candidate { schedule, plan }, tries) = (&self.candidates[best], counted.len());
        let reproduced = counted.iter().filter(|run| run.has_failed()).count();
        Best { plan, steps: schedule.steps(), reproduced, tries, fresh }
    }

    fn to_confirm(&self) -> Option<usize> {
        let is_promising = |&candidate: &usize| {
            self.is_smaller(candidate)
                && self.failures(candidate).next().is_some()
                && self.runs_of(candidate).count() < CONFIRMATION_RUNS
        };
        (0..self.candidates.len()).filter(is_promising).min_by_key(|&it| self.candidates[it].schedule.size())
    }

    /// A schedule that is no valid plan, such as one whose faults now hide each other, counts as a pass.
    fn next_candidate(&mut self) -> Option<usize> {
        let mut replays_left = self.origin.schedules.len();
        loop {
            let (schedule, load) = match self.best {
                Some(best) => match self.first_guess_again(best) {
                    None if self.awaits_second_failure(best) => return Some(best),
                    guess => (guess.or_else(|| self.reduce(best))?, self.load_after(best)),
                },
                None => {
                    replays_left = replays_left.checked_sub(1)?;
                    self.next_replay()
                }
            };
            let (plan, candidate) = (schedule.plan(&self.original, load), self.candidates.len());
            let is_valid = plan.check().is_ok();
            self.candidates.push(Candidate { schedule, plan });
            if is_valid {
                return Some(candidate);
            }
            self.runs.push(Run {
                candidate,
                is_fresh: false,
                seeds: Seeds::default(),
                outcome: Outcome::Passed,
            });
        }
    }

    fn awaits_second_failure(&self, best: usize) -> bool {
        self.failures(best).count() == 1
            && !self.is_far_from_minimal(best)
            && self.runs_of(best).count() < CONFIRMATION_RUNS
            && self.runs_of(best).all(|run| run.outcome != Outcome::UnderWay)
    }

    /// A store may need a while to reach the state that the bug needs, but no longer than it took the first time.
    fn next_replay(&mut self) -> (Schedule, Duration) {
        let Origin { schedules, shown_after } = &self.origin;
        let (round, index) = (self.replays / schedules.len(), self.replays % schedules.len());
        self.replays += 1;
        let (schedule, first) = (&schedules[index], self.first_load(&schedules[index]));
        let load =
            (first * (1 << round.min(8))).min(shown_after.saturating_mul(2).clamp(first, LONGEST_LOAD));
        let rate = self.rate_to_catch_up(load.max(schedule.length())).filter(|_| round % 2 == 0);
        (schedule.at_rate(rate), load)
    }

    /// The origin's first schedule, if it is one step, and a longer schedule failed before it had had its runs.
    fn first_guess_again(&self, best: usize) -> Option<Schedule> {
        let guess = self.origin.schedules.first().filter(|guess| guess.steps() == 1)?;
        let is_due = self.candidates[best].schedule.steps() > 1
            && self.runs_with(guess).count() < CONFIRMATION_RUNS
            && self.runs_with(guess).all(|run| run.outcome != Outcome::UnderWay);
        is_due.then(|| guess.clone())
    }

    fn reduce(&self, best: usize) -> Option<Schedule> {
        let schedule = &self.candidates[best].schedule;
        // A schedule that has failed once has every needed step, whatever its other runs did.
        let has_failed: BTreeSet<usize> =
            self.runs.iter().filter(|run| run.has_failed()).map(|run| run.candidate).collect();
        let passed = self
            .runs
            .iter()
            .filter(|run| run.outcome != Outcome::Abandoned && !has_failed.contains(&run.candidate));
        let time_to_fail = self.time_to_fail(best);
        let passed = passed.map(|run| {
            let Candidate { schedule, plan } = &self.candidates[run.candidate];
            let chance = 1.0 - (-plan.workload.duration.div_duration_f64(time_to_fail)).exp();
            (schedule, chance.min(HIGHEST_CHANCE))
        });
        match removal::choose(schedule, passed) {
            Some(steps) => Some(schedule.without(&steps)),
            None if self.is_short_enough(schedule) => None,
            None => schedule.halved().filter(|halved| self.runs_with(halved).next().is_none()),
        }
    }

    fn load_after(&self, best: usize) -> Duration {
        let shortest = self.brief(SHORTEST_LOAD);
        let longest = (self.candidates[best].plan.workload.duration * 2).clamp(shortest, LONGEST_LOAD);
        (self.time_to_fail(best) * LOAD_MARGIN).clamp(shortest, longest)
    }

    /// How long to set aside for the fresh runs of `best`.
    fn time_to_measure(&self, best: usize, jobs: usize) -> Duration {
        let longest = self.candidates[best].plan.workload.duration + self.brief(RUN_OVERHEAD);
        let usual = self.time_to_fail(best).min(longest) + self.brief(RUN_OVERHEAD);
        let needed = longest + usual * (self.fresh_runs_wanted() / jobs) as u32;
        match self.original.engine.is_real() {
            true => needed.min(self.time / MEASURING_SHARE).max(longest),
            // A simulated plan fails every time whatever its rate, so that is worth measuring only once the plan is short.
            false if self.is_far_from_minimal(best) => Duration::ZERO,
            false => needed.min(self.time / MEASURING_SHARE),
        }
    }

    /// The mean load time for each failure. The first runs to finish are the quickest to fail, so this allows
    /// for one more that fails at its very end.
    fn time_to_fail(&self, candidate: usize) -> Duration {
        let passes = self.runs_of(candidate).filter(|run| run.outcome == Outcome::Passed).count() as u32;
        let whole_loads = self.candidates[candidate].plan.workload.duration * (passes + 1);
        (whole_loads + self.failures(candidate).sum::<Duration>())
            / (self.failures(candidate).count() as u32 + 1)
    }

    /// The probability that a run of the candidate fails, by Laplace's rule of succession.
    fn chance(&self, candidate: usize) -> f64 {
        let finished = self.runs_of(candidate).filter(|run| run.is_finished()).count();
        (self.failures(candidate).count() + 1) as f64 / (finished + 2) as f64
    }

    /// A simulated plan with fewer steps fails every time with its seed, however seldom it does with others.
    fn failures_needed(&self, candidate: usize) -> usize {
        let steps = |candidate: usize| self.candidates[candidate].schedule.steps();
        let is_worth_keeping = |best: usize| {
            let has_more_steps = self.original.engine.is_simulated() && steps(best) > steps(candidate);
            self.chance(best) > 0.5 && !self.is_far_from_minimal(best) && !has_more_steps
        };
        if self.best.is_some_and(is_worth_keeping) { 2 } else { 1 }
    }

    fn is_smaller(&self, candidate: usize) -> bool {
        let size = |candidate: usize| self.candidates[candidate].schedule.size();
        self.best.is_none_or(|best| size(candidate) < size(best))
    }

    fn runs_of(&self, candidate: usize) -> impl Iterator<Item = &Run> {
        self.runs.iter().filter(move |run| run.candidate == candidate)
    }

    fn runs_with(&self, schedule: &Schedule) -> impl Iterator<Item = &Run> {
        self.runs.iter().filter(move |run| self.candidates[run.candidate].schedule == *schedule)
    }

    fn fresh_runs(&self, candidate: usize) -> impl Iterator<Item = &Run> {
        self.runs_of(candidate).filter(|run| run.is_fresh)
    }

    fn failures(&self, candidate: usize) -> impl Iterator<Item = Duration> {
        self.runs_of(candidate).filter_map(|run| match run.outcome {
            Outcome::Failed { after } => Some(after),
            _ => None,
        })
    }
}

impl Run {
    fn has_failed(&self) -> bool {
        matches!(self.outcome, Outcome::Failed { .. })
    }

    fn is_finished(&self) -> bool {
        self.has_failed() || self.outcome == Outcome::Passed
    }
}

#[cfg(test)]
mod tests;
