//! What a hunt was asked to do.

use std::collections::BTreeMap;
use std::time::Duration;

use plan::Plan;
use serde::{Deserialize, Serialize};

use crate::FailureRate;

/// One cluster of the slowest store that we have tested completes an episode in less.
const SLOWEST_EPISODE: Duration = Duration::from_secs(60);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Settings {
    pub first_seed: u64,
    /// How long the search lasts.
    pub time: Duration,
    /// The length of each run's load, if the user chose it.
    pub load: Option<Duration>,
    /// The most runs at once, on all machines together.
    pub jobs: usize,
    pub fail_fast: bool,
    pub keep_all: bool,
    /// How long the hunt itself shrinks its findings, after the search.
    pub shrink: Option<Duration>,
    pub min_episodes: u64,
    /// An earlier build, whose failures count as known.
    pub against: Option<Build>,
    /// Set if the hunt confirms a fix, and does not search.
    pub fix: Option<Fix>,
}

/// What a hunt found in one build of the store.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Build {
    pub name: String,
    pub runs: u64,
    pub episodes: u64,
    /// How many runs showed each signature.
    pub failures: BTreeMap<String, u64>,
}

/// A failure that is said to be fixed, and how often the plan showed it before.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Fix {
    pub signatures: Vec<String>,
    pub before: FailureRate,
    /// How many runs must pass. The number is fixed beforehand, since runs that fail end sooner than those that pass.
    pub runs: u64,
}

impl Settings {
    /// Bounds the size of the [`Ledger`](crate::Ledger).
    pub const MAX_JOBS: usize = 4096;

    /// The episodes that a single cluster of a slow store would complete in `time`. A plan that draws no fault needs none.
    pub fn default_min_episodes(plan: &Plan, time: Duration) -> u64 {
        let faults = &plan.faults;
        let Some(hold) = faults.kinds.iter().map(|&kind| faults.hold_of(kind).most).max() else { return 0 };
        let longest = hold.saturating_add(faults.quiet.most).saturating_add(plan.store.ready.heal);
        (time.div_duration_f64(longest.max(SLOWEST_EPISODE)) as u64).max(1)
    }
}
