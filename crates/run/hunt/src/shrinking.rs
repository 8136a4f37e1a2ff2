//! Shrinks a hunt's findings side by side, on the machines that found them. The crate `shrink` chooses the trials.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use plan::{Engine, Plan};
use serde::{Deserialize, Serialize};
use shrink::{Best, Search, Trial, is_reproduced};

use crate::{Hunt, Order, RunName, Summary, Tally};

/// Trials that run at once learn nothing from each other, so more would mostly be wasted.
const TRIALS_AT_ONCE: usize = 32;
const MAX_SHRUNK_RUNS: usize = 16;

/// The shrinking of one run.
pub struct Shrinking {
    /// The run's number.
    pub run: u64,
    /// The failures that count as the same.
    pub signatures: Vec<String>,
    pub original_steps: usize,
    /// Whether a trial goes on after a failure.
    pub goes_on: bool,
    pub search: Search,
}

/// How far one run has been shrunk.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Reduction {
    pub signatures: Vec<String>,
    pub original_steps: usize,
    /// The steps of the smallest plan that has failed, if any has.
    pub steps: Option<usize>,
    /// These three are as in [`Best`].
    pub reproduced: usize,
    pub tries: usize,
    pub fresh: bool,
    /// How many trials have finished, and how long after the search the latest did.
    pub trials: usize,
    pub took: Duration,
}

#[derive(Default)]
pub(crate) struct Shrinkings {
    /// Those that may have more to try, by the run's number.
    open: BTreeMap<u64, Shrinking>,
    /// The trials under way, by their own number.
    trials: BTreeMap<u64, Proposed>,
    /// Trials that were starved, or lost with their machines. A plan's failure rate counts no run that began after a missing one.
    repeats: Vec<Proposed>,
    /// The plans of the reductions that have changed since they were last taken.
    new_plans: BTreeMap<u64, Plan>,
    /// The runs whose reduction is this coordinator's, and no longer an earlier one's.
    overtaken: BTreeSet<u64>,
    now: Duration,
}

struct Proposed {
    /// The number of the run that is being shrunk.
    run: u64,
    trial: Trial,
    plan: Plan,
}

impl Shrinkings {
    pub fn demand(&self) -> usize {
        self.open.len() * TRIALS_AT_ONCE
    }

    fn trials_of(&self, run: u64) -> usize {
        self.trials.values().filter(|proposed| proposed.run == run).count()
    }
}

impl Tally {
    /// The runs that were the first to show some failure that is not known, each with those failures' signatures.
    pub fn runs_with_new_failures(&self) -> BTreeMap<RunName, Vec<String>> {
        let mut runs = BTreeMap::<_, Vec<_>>::new();
        for finding in self.findings.iter().filter(|finding| finding.failure.known.is_none()) {
            runs.entry(finding.run).or_default().push(finding.failure.signature.clone());
        }
        runs
    }
}

impl Hunt {
    /// The runs to give to [`begin_shrinking`](Self::begin_shrinking), if it is time for that.
    pub fn due_for_shrinking(&self) -> Option<Vec<(RunName, Vec<String>)>> {
        let is_due = self.ledger.searched_for.is_some() && !self.ledger.is_over && self.shrinkings.is_none();
        is_due.then(|| self.ledger.tally.runs_with_new_failures().into_iter().take(MAX_SHRUNK_RUNS).collect())
    }

    pub fn begin_shrinking(&mut self, all: Vec<Shrinking>) {
        for Shrinking { run, signatures, original_steps, .. } in &all {
            let (signatures, original_steps) = (signatures.clone(), *original_steps);
            let nothing = Reduction { signatures, original_steps, ..Reduction::default() };
            self.ledger.tally.reductions.entry(*run).or_insert(nothing);
        }
        let open = all.into_iter().map(|shrinking| (shrinking.run, shrinking)).collect();
        self.shrinkings = Some(Shrinkings { open, ..Shrinkings::default() });
    }

    /// The plan of each reduction that has changed since the last call. Commit them with the ledger.
    pub fn take_shrunk_plans(&mut self) -> BTreeMap<u64, Plan> {
        self.shrinkings
            .as_mut()
            .map(|shrinkings| std::mem::take(&mut shrinkings.new_plans))
            .unwrap_or_default()
    }

    pub fn time_to_shrink(&self, now: Duration) -> Duration {
        let overtime = self.ledger.overtime.shrinking;
        let end =
            self.settings.shrink.zip(self.ledger.searched_for).map(|(time, start)| start + time + overtime);
        end.unwrap_or_default().saturating_sub(now)
    }

    pub(crate) fn has_more_to_shrink(&self, now: Duration) -> bool {
        let tally = &self.ledger.tally;
        let has_work = match &self.shrinkings {
            Some(shrinkings) => !shrinkings.open.is_empty(),
            None => tally.problems.is_empty() && !tally.runs_with_new_failures().is_empty(),
        };
        has_work && !self.time_to_shrink(now).is_zero()
    }

    pub(crate) fn note_time(&mut self, now: Duration) {
        self.shrinkings.iter_mut().for_each(|shrinkings| shrinkings.now = now);
    }

    /// No run of the search has this seed, since there are no more seeds than earlier runs.
    pub(crate) fn seed_of_trial(&self, number: u64) -> u64 {
        self.settings.first_seed.wrapping_add(number)
    }

    /// A trial for the shrinking that has the fewest under way.
    pub(crate) fn next_trial(&mut self, now: Duration, number: u64) -> Option<Order> {
        let (left, seed) = (self.time_to_shrink(now), self.seed_of_trial(number));
        let shrinkings = self.shrinkings.as_mut().filter(|_| !left.is_zero())?;
        let jobs = (self.ledger.tally.most_runs / shrinkings.open.len().max(1)).clamp(1, TRIALS_AT_ONCE);
        let mut runs: Vec<_> = shrinkings.open.keys().map(|&run| (shrinkings.trials_of(run), run)).collect();
        runs.sort();
        for (under_way, run) in runs.into_iter().filter(|(under_way, _)| *under_way < TRIALS_AT_ONCE) {
            let Shrinking { search, goes_on, .. } = shrinkings.open.get_mut(&run)?;
            let repeat = shrinkings.repeats.extract_if(.., |it| it.run == run).next();
            match repeat.map(|it| (it.trial, it.plan)).or_else(|| search.propose(left, jobs)) {
                Some((trial, plan)) => {
                    shrinkings.trials.insert(number, Proposed { run, trial, plan: plan.clone() });
                    // A run is named by its seed, or in simulation by its variation of the seed that the search chose.
                    search.set_variation(trial, seed);
                    let plan = match plan.engine {
                        Engine::Real => Plan { seed, ..plan },
                        Engine::Simulated => Plan { variation: Some(seed), ..plan },
                    };
                    return Some(Order { number, plan, goes_on: *goes_on, is_extra: false });
                }
                None if under_way == 0 => drop(shrinkings.open.remove(&run)),
                None => {}
            }
        }
        None
    }

    /// A trial that has failed is about to end, and may be the only one that does.
    pub(crate) fn wants_trial(&self, number: u64, has_failed: bool) -> bool {
        self.shrinkings.as_ref().is_some_and(|Shrinkings { open, trials, now, .. }| {
            let is_useful = trials.get(&number).is_some_and(|it| !open[&it.run].search.is_obsolete(it.trial));
            is_useful && (has_failed || !self.time_to_shrink(*now).is_zero())
        })
    }

    pub(crate) fn observe_trial(&mut self, number: u64, summary: &Summary) -> Option<()> {
        self.shrinkings.as_ref()?.trials.get(&number)?;
        self.note_starvation_of_trial(summary);
        if summary.is_starved {
            self.repeat_trial(number);
        }
        let shrinkings = self.shrinkings.as_mut().filter(|_| summary.has_begun_load)?;
        let Proposed { run, trial, .. } = shrinkings.trials.remove(&number)?;
        let Shrinking { search, signatures, .. } = shrinkings.open.get_mut(&run)?;
        let is_same = summary.failures.iter().any(|failure| signatures.contains(&failure.signature));
        search.observe(trial, is_same.then_some(summary.load));

        let reduction = self.ledger.tally.reductions.get_mut(&run)?;
        reduction.trials += 1;
        reduction.took = shrinkings.now.saturating_sub(self.ledger.searched_for?);
        // An earlier coordinator may have come further, or measured a plan of as many steps.
        let rank = |steps, reproduced, tries, fresh| {
            (summary.engine.is_simulated() || is_reproduced(reproduced, fresh), Reverse(steps), fresh, tries)
        };
        let so_far =
            reduction.steps.map(|steps| rank(steps, reduction.reproduced, reduction.tries, reduction.fresh));
        let unreproduced = || search.best().map(|best| (best.plan.clone(), best));
        let (plan, Best { steps, reproduced, tries, fresh, .. }) =
            search.results().into_iter().next().or_else(unreproduced)?;
        if Some(rank(steps, reproduced, tries, fresh)) < so_far && !shrinkings.overtaken.contains(&run) {
            return None;
        }
        shrinkings.overtaken.insert(run);
        *reduction = Reduction { steps: Some(steps), reproduced, tries, fresh, ..reduction.clone() };
        shrinkings.new_plans.insert(run, plan);
        Some(())
    }

    pub(crate) fn repeat_trial(&mut self, number: u64) {
        self.shrinkings.iter_mut().for_each(|all| all.repeats.extend(all.trials.remove(&number)));
    }

    pub(crate) fn abandon_trial(&mut self, number: u64) {
        if let Some(Shrinkings { open, trials, .. }) = &mut self.shrinkings
            && let Some(Proposed { run, trial, .. }) = trials.remove(&number)
            && let Some(shrinking) = open.get_mut(&run)
        {
            shrinking.search.abandon(trial);
        }
    }
}
