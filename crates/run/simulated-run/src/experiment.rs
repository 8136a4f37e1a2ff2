//! A run that repeats another up to a moment, and then parts from it.
//!
//! The prefix is executed again, since a simulation's processes have no snapshot. Nothing of the experiment may act before its
//! moment, or wake a task before it, since the two runs would then differ from there.

use std::path::Path;
use std::time::Duration;

use anyhow::Result;
use history::{Draft, Time};
use nemesis::{Alteration, Turns};
use serde::{Deserialize, Serialize};
use verdict::RunDir;

use crate::{FOLDER, trace_log};

const TURNS: &str = "turns.json";

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Experiment {
    pub faults: Alteration,
    /// Decides the simulation's every choice, and the load's, from [`Alteration::from`] on. With none, the run's own seed goes on doing so.
    pub seed: Option<u64>,
}

impl Experiment {
    /// When the simulation gets which seed.
    pub(crate) fn reseeding(&self) -> Option<(Duration, u64)> {
        Some((self.faults.from.since(Time(0)), self.seed?))
    }

    /// Whether the guests of this experiment's `run` did just what those of the `original` did, until the experiment's moment.
    pub fn kept_to(&self, original: &RunDir, run: &RunDir) -> Result<bool> {
        let steps = (self.faults.from.since(Time(0)).as_nanos().saturating_sub(1)
            / trace_log::STEP.as_nanos()) as usize;
        Ok(trace_log::lines(original)?.take(steps).eq(trace_log::lines(run)?.take(steps)))
    }
}

/// The turns that the nemesis of an experiment took.
pub fn turns_taken(run_dir: &RunDir) -> Result<Turns> {
    Ok(serde_json::from_slice(&history::read_in(run_dir.folder(), Path::new(FOLDER).join(TURNS))?)?)
}

pub(crate) fn save_turns(turns: &Turns, run_dir: &RunDir) -> Result<()> {
    Ok(Draft::replace(&run_dir.folder().join(FOLDER).join(TURNS), &serde_json::to_vec(turns)?)?)
}
