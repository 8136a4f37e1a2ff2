//! Makes the runs that the search asks for, and keeps the best plan so far on disk.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Result;
use controller::OnFailure;
use history::count;
use hunt::Summary;
use plan::{ByteSize, Engine, Plan};
use shrink::{Best, Search, Trial, time_of_failure};
use tokio::time::Instant;
use tracing::debug;
use verdict::{RunDir, RunResult};

use super::TimeLimit;
use super::other_failures::{Seen, folder_beside};
use super::plan_file::PlanFile;
use super::shrunk::Shrunk;
use super::time_limit::seconds;
use crate::exit::usage;
use crate::folder::publish;
use crate::run::{Event, Finished, Group};
use crate::status_line::{StatusLine, clock};

/// The run of the written plan is allowed this many times its estimate, but no more than this share of the whole time.
const LAST_RUN_MARGIN: f64 = 1.5;
const LAST_RUN_SHARE: f64 = 0.4;

pub(super) struct Shrinker<'a> {
    pub search: Search,
    pub engine: Engine,
    pub group: Group<(Trial, Instant)>,
    pub on_failure: OnFailure,
    pub shrunk: Shrunk,
    pub out: PlanFile<'a>,
    pub scratch: &'a Path,
    pub limit: TimeLimit,
    /// The last run of the best plan that failed.
    pub example: Option<(PathBuf, RunResult)>,
    /// In simulation, about how long the run of the written plan will take.
    pub last_run: Duration,
    pub seen: Seen,
    pub line: StatusLine,
    /// The trials that were starved, which are made again.
    pub repeats: Vec<(Trial, Plan)>,
}

impl Shrinker<'_> {
    pub async fn search(&mut self) -> Result<()> {
        let mut error = None;
        loop {
            let left = self.limit.left().saturating_sub(self.reserve());
            let is_over = left.is_zero() || self.shrunk.interrupted || error.is_some();
            self.search.time = self.limit.load_within(self.limit.time);
            for run in self.group.running() {
                // A run that has failed is about to end, and may be the only one that does. But a simulated store that crashes
                // at each start may take minutes over that.
                let is_wanted = !self.search.is_obsolete(run.tag.0) && (run.has_failed() || !is_over);
                if self.engine.is_simulated() && (left.is_zero() || !is_wanted && !run.has_failed()) {
                    run.give_up();
                } else if !is_wanted {
                    run.cancel();
                }
            }
            while !is_over
                && self.group.has_room()
                && let Some((trial, mut plan)) = self
                    .repeats
                    .pop()
                    .or_else(|| self.search.propose(self.limit.load_within(left), self.group.jobs()))
            {
                match self.engine {
                    Engine::Real => plan.seed = rand::random::<u32>().into(),
                    // A replay can still save them.
                    Engine::Simulated => plan.tester.keep_disks = ByteSize(0),
                }
                let folder = self.scratch.join(trial.number().to_string());
                self.group.start(plan, self.on_failure, folder, (trial, Instant::now()));
            }
            if self.group.is_idle() {
                return error.filter(|_| self.shrunk.plan.is_none()).map_or(Ok(()), Err);
            }
            match self.group.next().await {
                Event::Finished(finished) => error = error.or(self.record_run(*finished).err()),
                Event::Interrupted => self.shrunk.interrupted = true,
                Event::Tick => self.show_progress(),
            }
        }
    }

    /// The time that the search leaves for the run of the written plan.
    fn reserve(&self) -> Duration {
        match self.engine {
            Engine::Real => Duration::ZERO,
            Engine::Simulated => self
                .last_run
                .min(self.limit.time.mul_f64(LAST_RUN_SHARE / LAST_RUN_MARGIN))
                .mul_f64(LAST_RUN_MARGIN),
        }
    }

    /// Records a finished run. Fails if no more runs should be made.
    fn record_run(
        &mut self,
        Finished { tag: (trial, began), folder, result, was_cancelled, .. }: Finished<(Trial, Instant)>,
    ) -> Result<()> {
        if let Ok(result) = &result {
            let (took, load, failures) =
                (self.limit.note(began, result), result.load.seconds, result.failures.len());
            debug!(
                "run {} had {} steps, {load:.1} s of load and {failures} failures, and took {took:.1?}",
                trial.number(),
                self.search.steps_of(trial)
            );
        }
        let starved_plan = result.as_ref().ok().and_then(|result| self.note_starvation(&folder, result));
        let is_same = |result: &RunResult| {
            result.failures.iter().any(|it| self.shrunk.signatures.contains(&it.signature))
        };
        let spare = match result {
            Ok(result) if is_same(&result) => {
                let load = seconds(result.load.seconds);
                self.search.observe(trial, Some(load));
                if self.engine.is_simulated()
                    && let Ok(facts) = RunDir::at(&folder).facts()
                    && let Some(shown) = time_of_failure(&facts, &result, &self.shrunk.signatures)
                {
                    self.search.learn_from(trial, &facts.journal, shown);
                }
                match self.search.is_of_the_best(trial) {
                    true => {
                        // The written plan goes on after its failure.
                        let rest = self.search.load_of(trial).saturating_sub(load);
                        self.last_run = began.elapsed() + self.limit.time_for(rest);
                        self.example.replace((folder, result)).map(|(older, result)| (older, Some(result)))
                    }
                    false => Some((folder, Some(result))),
                }
            }
            Ok(result) if !was_cancelled && starved_plan.is_some() => {
                self.repeats.extend(starved_plan.map(|plan| (trial, plan)));
                Some((folder, Some(result)))
            }
            Ok(result) if !was_cancelled && result.load.start.is_some() => {
                self.search.observe(trial, None);
                Some((folder, Some(result)))
            }
            result => {
                self.search.abandon(trial);
                if let Some(why) = self.group.why_runs_cannot_start() {
                    return Err(cannot_start(&why, &result?));
                }
                Some((folder, result.ok()))
            }
        };
        self.shrunk.runs += usize::from(!was_cancelled);
        if let Some((folder, result)) = spare {
            result.map_or(Ok(()), |result| self.keep_if_new(&folder, &result))?;
            tokio::task::spawn_blocking(move || std::fs::remove_dir_all(folder));
        }
        self.save()
    }

    /// Gives back the time that a real run lost to a starved machine. Returns the run's plan if it shows nothing for that.
    fn note_starvation(&mut self, folder: &Path, result: &RunResult) -> Option<Plan> {
        let facts = self.engine.is_real().then(|| RunDir::at(folder).facts().ok())??;
        let summary = Summary::of(result, Some(&facts), Duration::ZERO, false);
        self.limit.extend(summary.time_lost() / (self.group.running().count() as u32 + 1));
        (summary.is_starved && summary.has_begun_load).then_some(facts.plan)
    }

    /// Moves a run beside the plan if it is the first to show some new failure, which may never show again.
    pub fn keep_if_new(&mut self, folder: &Path, result: &RunResult) -> Result<()> {
        for other in self.seen.keep_if_new(folder, result, &folder_beside(self.out.path, "other", result))? {
            self.line.say(&format!(
                "another failure, {}, is kept in {}",
                other.signature,
                other.run.display()
            ));
            self.shrunk.other_failures.push(other);
        }
        Ok(())
    }

    fn save(&mut self) -> Result<()> {
        // A simulated plan is saved with the seeds of a run that has failed, in case this command is killed.
        let Some((plan, figures)) = self.search.results().into_iter().next() else {
            // A plan that failed twice in the search may since have passed its fresh runs.
            return self.withdraw();
        };
        let is_smaller = figures.steps < self.shrunk.steps || self.shrunk.plan.is_none();
        self.shrunk = self.out.write(Best { plan: &plan, ..figures }, self.shrunk.clone())?;
        if is_smaller {
            let (steps, kinds) = (count(figures.steps as u64, "step"), self.shrunk.kinds.join(", "));
            let kinds = if kinds.is_empty() { kinds } else { format!(" ({kinds})") };
            let (after, out) = (clock(self.limit.spent()), self.out.path.display());
            self.line.say(&format!("reproduced with {steps}{kinds}, after {after}; see {out}"));
        }
        Ok(())
    }

    /// Deletes the plan that has been written, if any.
    pub fn withdraw(&mut self) -> Result<()> {
        self.shrunk.plan.iter().try_for_each(std::fs::remove_file)?;
        self.shrunk = self.shrunk.clone().without_plan();
        Ok(())
    }

    fn show_progress(&mut self) {
        let Shrunk { plan, steps, reproduced, tries, runs, .. } = &self.shrunk;
        let best = match plan {
            Some(_) => format!("{} failed in {reproduced} of {tries}", count(*steps as u64, "step")),
            None => "not reproduced yet".to_owned(),
        };
        let (elapsed, time) = (clock(self.limit.spent()), clock(self.limit.time));
        self.line.show(format!(
            "shrinking · {elapsed} of {time} · {} finished · {best}",
            count(*runs as u64, "run")
        ));
    }

    /// Keeps the example beside the plan. An earlier example is a record that can't be made again, so it stays too.
    pub fn keep_example(&mut self) {
        if let Some((folder, result)) = self.example.take() {
            let mut kept = self.out.path.with_extension("run");
            if kept.exists() {
                kept = folder_beside(self.out.path, "run", &result);
            }
            if !kept.exists() && std::fs::rename(&folder, &kept).is_ok() {
                publish(&result, &kept);
                self.shrunk.run = Some(kept);
            } else if let Err(error) = self.keep_if_new(&folder, &result) {
                self.line.say(&format!("{error:#}"));
            }
        }
    }
}

pub(super) fn cannot_start(why: &str, last: &RunResult) -> anyhow::Error {
    usage(format!("{why}: {}", last.run_verdict.reasons().first().map_or("", |reason| &reason.why)))
}
