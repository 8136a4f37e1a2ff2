//! `faultline shrink --measure`: the rate at which the variations of a simulated run fail, which `--confirm` needs.
//!
//! A rare race takes hundreds of runs to fail a few times, which is more than a shrink has. They use the programs that the run's
//! folder has pinned, so the rate can still be measured once the fix has been built.

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::Result;
use controller::OnFailure;
use history::count;
use plan::{ByteSize, Overrides, Plan};
use shrink::{Best, has_enough_fresh_runs};
use simulated_run::{Inputs, Pinned};
use tokio::time::Instant;

use super::other_failures::{Seen, folder_beside};
use super::plan_file::PlanFile;
use super::shrinker::cannot_start;
use super::{Shrunk, TimeLimit, shows_any};
use crate::exit::usage;
use crate::run::{Event, Finished, Group};
use crate::status_line::{StatusLine, clock};
use crate::version::BUILD;

/// A plan's heading can't count more.
const MAX_RUNS: u64 = u16::MAX as u64;

pub(super) struct Measurement<'a> {
    pub pinned: Pinned,
    pub group: Group<(u64, Instant)>,
    pub on_failure: OnFailure,
    pub shrunk: Shrunk,
    pub seen: Seen,
    pub out: &'a Path,
    pub scratch: &'a Path,
    pub limit: TimeLimit,
}

/// Whether each run has failed, by its number.
#[derive(Default)]
struct Outcomes(BTreeMap<u64, bool>);

impl Outcomes {
    /// The number of the first run that failed, and how many of how many later ones did. Runs that fail finish first, so none
    /// counts behind one that is unfinished.
    fn rate(&self) -> Option<(u64, usize, usize)> {
        let finished = (0..).zip(&self.0).take_while(|(next, (number, _))| next == *number);
        let mut from_first = finished.map(|(number, (_, &failed))| (number, failed)).skip_while(|run| !run.1);
        let (first, _) = from_first.next()?;
        let (failures, tries) = from_first.fold((0, 0), |sum, run| (sum.0 + usize::from(run.1), sum.1 + 1));
        Some((first, failures, tries))
    }
}

impl Measurement<'_> {
    /// Writes the `plan` with the first variation that fails, which is its own if it names one.
    pub async fn make(mut self, plan: Plan) -> Result<Shrunk> {
        let steps = self.shrunk.original_steps;
        let draft = self.scratch.join("plan.toml");
        PlanFile::at(&draft)
            .write(Best { plan: &plan, steps, reproduced: 1, tries: 1, fresh: false }, Shrunk::default())?;
        let as_written = plan_with_copies(&std::fs::read_to_string(&draft)?, &draft, &self.pinned)?;
        let outcomes = self.vary(&as_written).await?;
        let (seconds, cpu_s) = (self.limit.spent().as_secs_f64(), self.limit.cpu_seconds());
        let shrunk = Shrunk { seconds, cpu_s, ..self.shrunk }.without_plan();
        let Some((first, failures, tries)) = outcomes.rate() else { return Ok(shrunk) };
        let (reproduced, tries) = if failures > 0 { (failures, tries) } else { (1, tries + 1) };
        let plan = &variation_of(&plan, first);
        PlanFile::at(self.out).write(Best { plan, steps, reproduced, tries, fresh: failures > 0 }, shrunk)
    }

    async fn vary(&mut self, plan: &Plan) -> Result<Outcomes> {
        let (mut outcomes, mut begun, mut line) = (Outcomes::default(), 0, StatusLine::new());
        loop {
            let (_, failures, tries) = outcomes.rate().unwrap_or_default();
            let is_over = self.limit.left().is_zero()
                || self.shrunk.interrupted
                || has_enough_fresh_runs(failures, tries);
            self.group.running().filter(|_| is_over).for_each(|run| run.give_up());
            while !is_over && self.group.has_room() && begun < MAX_RUNS {
                let mut inputs = Inputs::new(BUILD, variation_of(plan, begun), self.on_failure);
                inputs.plan.tester.keep_disks = ByteSize(0);
                let folder = self.scratch.join(begun.to_string());
                self.group.start_pinned(self.pinned.clone(), inputs, folder, (begun, Instant::now()));
                begun += 1;
            }
            if self.group.is_idle() {
                return Ok(outcomes);
            }
            match self.group.next().await {
                Event::Finished(run) => outcomes.0.extend(self.judge(*run)?),
                Event::Interrupted => self.shrunk.interrupted = true,
                Event::Tick => {
                    let (elapsed, time) = (clock(self.limit.spent()), clock(self.limit.time));
                    let tries = count(tries as u64, "other variation");
                    line.show(format!("measuring · {elapsed} of {time} · {failures} of {tries} failed"));
                }
            }
        }
    }

    /// A run that went wrong counts as one that did not fail, which can only make `--confirm` ask for more passes.
    fn judge(&mut self, run: Finished<(u64, Instant)>) -> Result<Option<(u64, bool)>> {
        let Finished { tag: (number, began), folder, result, was_cancelled, .. } = run;
        if let Some(why) = self.group.why_runs_cannot_start() {
            return Err(cannot_start(&why, &result?));
        }
        if let Ok(result) = &result {
            self.limit.note(began, result);
            let kept = folder_beside(self.out, "other", result);
            self.shrunk.other_failures.extend(self.seen.keep_if_new(&folder, result, &kept)?);
        }
        tokio::task::spawn_blocking(move || std::fs::remove_dir_all(folder));
        self.shrunk.runs += usize::from(!was_cancelled);
        let has_failed = result.is_ok_and(|result| shows_any(&result, &self.shrunk.signatures));
        Ok((!was_cancelled).then_some((number, has_failed)))
    }
}

/// The plan with this `text`, as it would be loaded if the `pinned` run's files were still where that found them.
pub(super) fn plan_with_copies(text: &str, file: &Path, pinned: &Pinned) -> Result<Plan> {
    let (mut plan, Plan { store, workload, .. }) =
        (Plan::parse(text, file, &Overrides::default()).map_err(usage)?, pinned.inputs.plan.clone());
    (plan.store.ship, plan.store.first_key) = (store.ship, store.first_key);
    (plan.store.saved_damage, plan.workload.model) = (store.saved_damage, workload.model);
    Ok(plan)
}

fn variation_of(plan: &Plan, number: u64) -> Plan {
    Plan { variation: Some(plan.variation.unwrap_or(0).wrapping_add(number)), ..plan.clone() }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_rate_counts_neither_the_run_that_is_chosen_nor_any_behind_an_unfinished_one() {
        let rate = |runs: &[(u64, bool)]| Outcomes(runs.iter().copied().collect()).rate();
        assert_eq!(rate(&[(0, false), (1, true), (2, false), (3, true), (5, true)]), Some((1, 1, 2)));
        assert_eq!(rate(&[(0, true)]), Some((0, 0, 0)));
        assert_eq!(rate(&[(0, false), (2, true)]), None);
    }
}
