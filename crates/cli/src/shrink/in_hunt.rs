//! Shrinking by the coordinator of a fleet's hunt, which makes the runs itself.

use std::path::Path;
use std::time::Duration;

use anyhow::Result;
use hunt::{Reduction, Shrinking};
use plan::Plan;
use shrink::{Best, Origin, Search, is_reproduced};
use verdict::RunDir;

use super::plan_file::PlanFile;
use super::{DEFAULT_FILE, Shrunk, has_other_known_failure, signatures};

/// The search for the `wanted` failures of the hunt's run of this `number`, whose files are in `original`.
pub fn begin(number: u64, original: &RunDir, wanted: &[String], time: Duration) -> Result<Shrinking> {
    let (facts, result) = (original.facts()?, original.result()?);
    let signatures = signatures(&facts, &result, wanted)?;
    let record = record::Record::in_run_folder(original.folder()).ok();
    let search = Search::new(
        Plan { variation: None, ..facts.plan.clone() },
        Origin::of(&facts, &result, &signatures, record.as_ref()),
        time,
    );
    let goes_on = has_other_known_failure(&result, &signatures);
    Ok(Shrinking { run: number, signatures, original_steps: result.faults.len(), goes_on, search })
}

/// Writes the reduction's `plan`, if it has one that failed again or names its seed, in the `folder` of the run that was shrunk.
pub fn save(reduction: Reduction, plan: Option<&Plan>, folder: &Path) -> Result<Shrunk> {
    let Reduction { signatures, original_steps, steps, reproduced, tries, fresh, trials: runs, took } =
        reduction;
    let (seconds, file) = (took.as_secs_f64(), folder.join(DEFAULT_FILE));
    let shrunk = Shrunk { signatures, original_steps, runs, seconds, ..Shrunk::default() }.without_plan();
    let fails_again = |plan: &&Plan| plan.variation.is_some() || is_reproduced(reproduced, fresh);
    match plan.filter(fails_again).zip(steps) {
        Some((plan, steps)) => {
            PlanFile::at(&file).write(Best { plan, steps, reproduced, tries, fresh }, shrunk)
        }
        None => Ok(shrunk),
    }
}
