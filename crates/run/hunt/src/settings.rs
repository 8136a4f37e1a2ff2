//! What a hunt was asked to do.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use plan::{Engine, Plan};
use serde::{Deserialize, Serialize};

use crate::{FailureRate, Sightings, Summary};

/// One cluster of the slowest store that we have tested completes an episode in less.
const SLOWEST_EPISODE: Duration = Duration::from_secs(60);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Settings {
    pub first_seed: u64,
    /// The engine of the runs that count toward a pass.
    #[serde(default)]
    pub engine: Engine,
    /// Whether the hunt makes [extra runs](crate::ExtraRuns) too, unless it `cannot_simulate`.
    #[serde(default)]
    pub both_engines: bool,
    #[serde(default)]
    pub cannot_simulate: Option<String>,
    /// Until real runs have completed this many episodes, the hunt has as many of them at once as it would with no others.
    #[serde(default)]
    pub real_episodes_first: u64,
    /// How long the search lasts.
    pub time: Duration,
    /// The length of each run's load, if the user chose it.
    pub load: Option<Duration>,
    /// Whether the user chose the rate too.
    #[serde(default)]
    pub is_rate_fixed: bool,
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
    /// The engine of the runs that the figures are of.
    #[serde(default)]
    pub engine: Engine,
    pub runs: u64,
    pub episodes: u64,
    /// How many runs showed each signature.
    pub failures: BTreeMap<String, u64>,
    /// How each signature showed. A hunt of an earlier version has none.
    #[serde(default)]
    pub sightings: BTreeMap<String, Sightings>,
    /// A digest of the files and images that the hunt shipped, if it shipped any.
    #[serde(default)]
    pub files: Option<String>,
    #[serde(default)]
    pub pace: Option<Pace>,
    /// The same figures for the hunt's extra runs, and whether it made those to its end.
    #[serde(default)]
    pub extra: Option<Box<Build>>,
    #[serde(default)]
    pub had_both_engines: bool,
}

/// A hunt completed so many `episodes` in this `time`, with up to `jobs` runs at once. Neither counts its extra runs.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Pace {
    pub episodes: u64,
    pub time: Duration,
    pub jobs: usize,
}

impl Build {
    /// The figures of one run.
    pub fn of_run(summary: &Summary) -> Build {
        Build {
            engine: summary.engine,
            runs: 1,
            episodes: summary.coverage.episodes,
            failures: summary.failures.iter().map(|failure| (failure.signature.clone(), 1)).collect(),
            sightings: summary.sightings.clone(),
            ..Build::default()
        }
    }

    /// Sums the figures of `more` runs on the same engine with its own.
    pub fn add_runs(&mut self, more: &Build) {
        self.runs = self.runs.saturating_add(more.runs);
        self.episodes = self.episodes.saturating_add(more.episodes);
        for (signature, runs) in &more.failures {
            let own = self.failures.entry(signature.clone()).or_default();
            *own = own.saturating_add(*runs);
        }
        for (signature, sightings) in &more.sightings {
            self.sightings.entry(signature.clone()).or_default().add(sightings);
        }
    }

    /// Its own figures, and then those of its extra runs.
    pub(crate) fn by_engine(&self) -> impl Iterator<Item = &Build> {
        std::iter::once(self).chain(self.extra.as_deref())
    }

    /// The failures that any run showed.
    pub(crate) fn signatures(&self) -> BTreeSet<&str> {
        self.by_engine().flat_map(|figures| figures.failures.keys()).map(String::as_str).collect()
    }

    /// Adds the failures of an `earlier` hunt with the same name, if it had the same files. A name such as a branch's passes
    /// from build to build, and a failure that was fixed meanwhile must not stay known.
    ///
    /// The counts are not summed, since a coordinator's successor may add the same hunt again.
    pub fn add(&mut self, earlier: Build) {
        if self.files.is_some() && self.files == earlier.files && self.engine == earlier.engine {
            self.add_figures(earlier);
        }
    }

    fn add_figures(&mut self, earlier: Build) {
        self.had_both_engines |= earlier.had_both_engines;
        earlier.extra.into_iter().for_each(|extra| self.extra.get_or_insert_default().add_figures(*extra));
        (self.runs, self.episodes) = (self.runs.max(earlier.runs), self.episodes.max(earlier.episodes));
        self.pace = self.pace.into_iter().chain(earlier.pace).min_by_key(|pace| pace.episodes);
        for (signature, runs) in earlier.failures {
            self.failures.entry(signature).or_insert(runs);
        }
        for (signature, earlier) in earlier.sightings {
            let own = self.sightings.entry(signature).or_insert_with(|| earlier.clone());
            own.fatal_lines.extend(earlier.fatal_lines);
        }
    }
}

/// A failure that is said to be fixed, and how often the plan showed it before.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Fix {
    pub signatures: Vec<String>,
    pub before: FailureRate,
    /// How many runs must pass. The number is fixed beforehand, since runs that fail end sooner than those that pass.
    pub runs: u64,
    /// Those runs show that the failure has become over this many times as rare.
    #[serde(default)]
    pub fall: u32,
    /// The simulated plan's seed, if the rate is that of its variations. The hunt's seeds are then variations of it.
    #[serde(default)]
    pub varies: Option<u64>,
    /// Whether the hunt ends as soon as this failure recurs, and at no other.
    #[serde(default)]
    pub ends_at_recurrence: bool,
}

impl Settings {
    /// Bounds the size of the [`Ledger`](crate::Ledger).
    pub const MAX_JOBS: usize = 4096;

    /// The episodes that a single cluster of a slow store would complete in the hunt's time, or half of the earlier build's if
    /// that is more. A hunt that was given less time or fewer `jobs` than that one owes less in proportion, but one that
    /// a busy fleet has slowed does not. A plan that draws no fault needs none, and a confirmation counts runs instead.
    pub fn default_min_episodes(&self, plan: &Plan, jobs: usize) -> u64 {
        let faults = &plan.faults;
        let hold = faults.kinds.iter().map(|&kind| faults.hold_of(kind).most).max();
        let Some(hold) = hold.filter(|_| self.fix.is_none()) else { return 0 };
        let longest = hold.saturating_add(faults.quiet.most).saturating_add(plan.store.ready.heal);
        let half_of_usual = self.against.as_ref().and_then(|build| build.pace).map_or(0.0, |usual| {
            let of_time = self.time.div_duration_f64(usual.time).min(1.0);
            usual.episodes as f64 / 2.0 * of_time * (jobs as f64 / usual.jobs as f64).min(1.0)
        });
        (self.time.div_duration_f64(longest.max(SLOWEST_EPISODE)).max(half_of_usual) as u64).max(1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_build_keeps_an_earlier_hunts_failures_only_if_both_shipped_the_same_files() {
        let is_kept = |(own, earlier): (Option<&str>, Option<&str>)| {
            let mut build = Build { files: own.map(Into::into), ..Build::default() };
            let failures = [("register/stale-read".into(), 1)].into();
            build.add(Build { files: earlier.map(Into::into), failures, ..Build::default() });
            !build.failures.is_empty()
        };
        assert_eq!(
            [(Some("a"), Some("a")), (Some("a"), Some("b")), (None, None)].map(is_kept),
            [true, false, false]
        );
    }
}
