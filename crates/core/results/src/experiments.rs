//! What experiments on a failed simulated run have shown: which faults mattered, and when the failure became certain.
//!
//! An experiment repeats the run exactly up to a moment. From there it has a new seed, or lacks one fault, or both. Any change
//! upsets the order of all later events, so a rare failure would vanish with whichever fault was left out. A fault is therefore
//! said to have mattered only if the failure is rarer without it than in runs that part at the same moment and have it.

use std::path::Path;
use std::time::Duration;

use history::{Interval, Time};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::FailureRate;
use crate::timeline::Entry;

/// Its name in a run's folder.
pub const FILE: &str = "experiments.json";
/// A fault mattered if so large a difference would come by chance less often than this. A run's faults are many, and each is
/// looked at after several numbers of runs.
const SIGNIFICANCE: f64 = 0.005;
/// A failure is called certain only after it has come in this many runs of as many.
pub const RUNS_FOR_CERTAINTY: u64 = 12;
/// No study has more moments or faults, or more runs of one.
const MOST_OF_ANY: u64 = 1000;
/// Two moments that are further apart have too much between them to draw.
const LONGEST_TURNING_POINT: Duration = Duration::from_millis(50);

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Experiments {
    /// The trace of the run that they repeated.
    pub trace: String,
    /// The failures that counted as the same.
    pub signatures: Vec<String>,
    /// When the run had shown one.
    pub shown: Time,
    /// In order of time.
    pub chances: Vec<Chance>,
    /// In order of time.
    pub faults: Vec<TestedFault>,
    /// How many earlier faults were not tested.
    pub untested_faults: usize,
    pub runs: u64,
    /// What the run itself did around each of its [turning points](Self::turning_points).
    pub windows: Vec<Window>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Window {
    /// Why this time is shown, and the time itself.
    pub change: Change,
    pub during: Interval,
    /// In order of time. They begin a little earlier and end a little later.
    pub entries: Vec<Entry>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Change {
    /// The chance rose, and the failure was still in doubt.
    Rise,
    Certainty,
    /// The last fault that mattered began.
    Fault,
}

/// How often the failure came in runs that had a new seed from this time on, and the same faults.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Chance {
    pub at: Time,
    pub rate: FailureRate,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TestedFault {
    /// As in "kill of n2".
    pub fault: String,
    pub begun: Time,
    pub until: Time,
    /// Whether the failure came with no other change than leaving the fault out. `None` if that was not tried.
    pub failed_with_the_same_seed: Option<bool>,
    /// Of runs that had a new seed from just before the fault.
    pub with: FailureRate,
    pub without: FailureRate,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[schemars(rename = "ExperimentFinding")]
#[serde(rename_all = "kebab-case")]
pub enum Finding {
    /// The failure is rarer without the fault, by more than chance explains.
    Mattered,
    /// Not so, and the failure came without it.
    NotNeeded,
    /// Too few runs failed, with or without it.
    Undecided,
}

impl TestedFault {
    pub fn finding(&self) -> Finding {
        if self.with.chance_beside(self.without) < SIGNIFICANCE {
            Finding::Mattered
        } else if self.failed_with_the_same_seed == Some(true) || self.without.failed > 0 {
            Finding::NotNeeded
        } else {
            Finding::Undecided
        }
    }
}

/// The failure became certain between two moments that were tested.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Certainty {
    /// The last moment from which some run did not fail. `None` if all did, from the start of the load.
    pub after: Option<Chance>,
    pub by: Chance,
}

impl Experiments {
    /// Those that are saved in the `folder` of the run with this `trace`. A file that is damaged, or of another run, gives none.
    pub fn saved_in(folder: &Path, trace: &str) -> Option<Experiments> {
        let saved: Experiments = serde_json::from_slice(&history::read_in(folder, FILE).ok()?).ok()?;
        let of_faults = saved.faults.iter().flat_map(|fault| [fault.with, fault.without]);
        let mut rates = saved.chances.iter().map(|chance| chance.rate).chain(of_faults);
        let is_possible = rates.all(|rate| rate.failed <= rate.tries && rate.tries <= MOST_OF_ANY)
            && saved.chances.iter().all(|chance| chance.rate.tries > 0)
            && saved.chances.len().max(saved.faults.len()) as u64 <= MOST_OF_ANY;
        (saved.trace == trace && is_possible).then_some(saved)
    }

    /// `None` unless enough runs from some moment failed, and all from later ones did too.
    pub fn certainty(&self) -> Option<Certainty> {
        let doubtful = self.chances.iter().rposition(|it| it.rate.failed < it.rate.tries);
        let later = &self.chances[doubtful.map_or(0, |index| index + 1)..];
        let by = *later.iter().find(|it| it.rate.tries >= RUNS_FOR_CERTAINTY)?;
        Some(Certainty { after: doubtful.map(|index| self.chances[index]), by })
    }

    /// The short times in which the run took its course, in order.
    pub fn turning_points(&self) -> Vec<(Change, Interval)> {
        let between = |before: Chance, after: Chance| Interval { from: before.at, until: after.at };
        let rise = self.steepest_rise().map(|[before, after]| (Change::Rise, between(before, after)));
        let certainty = self.certainty().and_then(|it| Some((Change::Certainty, between(it.after?, it.by))));
        let mut points = Vec::from_iter(rise.into_iter().chain(certainty));
        points.retain(|(_, during)| during.until.since(during.from) <= LONGEST_TURNING_POINT);
        let fault = self
            .faults
            .iter()
            .rfind(|fault| fault.finding() == Finding::Mattered)
            .filter(|_| points.is_empty());
        points.extend(fault.map(|fault| (Change::Fault, Interval { from: fault.begun, until: fault.begun })));
        points
    }

    /// The two neighbouring moments between which the chance rose most while the failure was in doubt, if that was by more than
    /// chance explains.
    pub fn steepest_rise(&self) -> Option<[Chance; 2]> {
        let share = |chance: &Chance| chance.rate.failed as f64 / chance.rate.tries as f64;
        let doubtful = self.chances.iter().rposition(|it| it.rate.failed < it.rate.tries)?;
        let rises = self.chances[..=doubtful]
            .windows(2)
            .filter(|it| it[1].rate.chance_beside(it[0].rate) < 4.0 * SIGNIFICANCE);
        let steepest =
            rises.max_by(|a, b| (share(&a[1]) - share(&a[0])).total_cmp(&(share(&b[1]) - share(&b[0]))));
        steepest.map(|pair| [pair[0], pair[1]])
    }
}
