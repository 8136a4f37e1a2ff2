//! What a hunt was asked to do.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, SystemTime};

use plan::{Engine, Plan};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::{FailureRate, Sightings, Summary};

/// One cluster of the slowest store that we have tested completes an episode in less.
const SLOWEST_EPISODE: Duration = Duration::from_secs(60);
/// A fleet remembers no more of a team's hunts, so no earlier one can be recorded again.
const MAX_RECORDED_HUNTS: usize = 200;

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
    #[serde(default)]
    pub uncounted: Uncounted,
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
    /// When the latest hunts began that were recorded under this name, with these files or earlier ones.
    #[serde(default)]
    pub hunts: BTreeSet<SystemTime>,
}

/// The runs that were judged and earn no pass, such as the starved ones, and their episodes. Their failures stand, so a
/// failure's rate is taken over these too.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct Uncounted {
    pub runs: u64,
    pub episodes: u64,
}

impl Uncounted {
    pub(crate) fn add(&mut self, more: Uncounted) {
        self.runs = self.runs.saturating_add(more.runs);
        self.episodes = self.episodes.saturating_add(more.episodes);
    }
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
        self.uncounted.add(more.uncounted);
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

    /// What a name stands for once this hunt, which `began` then, is recorded over the `earlier` ones. `None` if that stays.
    ///
    /// Hunts of the same files are summed, each once. Other files replace them, since a name such as a branch's passes from
    /// build to build, and a failure that was fixed meanwhile must not stay known.
    pub fn recorded_after(mut self, earlier: Build, began: SystemTime, now: SystemTime) -> Option<Build> {
        let is_same = self.files.is_some() && self.files == earlier.files && self.engine == earlier.engine;
        // A time in the future is a wrong clock's.
        let is_outdated = earlier.hunts.iter().any(|other| (began..=now).contains(other));
        if earlier.hunts.contains(&began) || is_outdated && !is_same {
            return None;
        }
        if is_same {
            self.add_runs(&earlier);
            earlier.extra.iter().for_each(|extra| self.extra.get_or_insert_default().add_runs(extra));
            self.had_both_engines |= earlier.had_both_engines;
            self.pace = self.pace.into_iter().chain(earlier.pace).max_by_key(|pace| pace.episodes);
        }
        self.hunts = earlier.hunts.into_iter().rev().take(MAX_RECORDED_HUNTS).chain([began]).collect();
        Some(self)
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
    /// a busy fleet has slowed does not. A plan that draws no fault owes only that half, and a confirmation counts runs instead.
    pub fn default_min_episodes(&self, plan: &Plan, jobs: usize) -> u64 {
        let faults = &plan.faults;
        let of_slow_store = faults.kinds.iter().map(|&kind| faults.hold_of(kind).most).max().map(|hold| {
            let longest = hold.saturating_add(faults.quiet.most).saturating_add(plan.store.ready.heal);
            self.time.div_duration_f64(longest.max(SLOWEST_EPISODE))
        });
        let usual = self.against.as_ref().and_then(|build| build.pace).filter(|usual| usual.episodes > 0);
        let half_of_usual = usual.map(|usual| {
            let of_time = self.time.div_duration_f64(usual.time).min(1.0);
            usual.episodes as f64 / 2.0 * of_time * (jobs as f64 / usual.jobs as f64).min(1.0)
        });
        let owed = of_slow_store.into_iter().chain(half_of_usual).reduce(f64::max);
        owed.filter(|_| self.fix.is_none()).map_or(0, |episodes| (episodes as u64).max(1))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const STALE: &str = "register/stale-read";

    fn at(seconds: u64) -> SystemTime {
        SystemTime::UNIX_EPOCH + Duration::from_secs(seconds)
    }

    fn hunt(files: Option<&str>, failed_runs: u64, episodes: u64) -> Build {
        let pace = Some(Pace { episodes, time: Duration::from_secs(60), jobs: 1 });
        let failures = [(STALE.into(), failed_runs)].into();
        Build { files: files.map(Into::into), episodes, failures, pace, ..Build::default() }
    }

    #[test]
    fn hunts_of_the_same_files_are_summed_and_any_other_replaces_them() {
        let figures = |(own, earlier)| {
            let build = hunt(own, 3, 6).recorded_after(hunt(earlier, 18, 60), at(1), at(2)).unwrap();
            (build.failures[STALE], build.episodes, build.pace.unwrap().episodes)
        };
        assert_eq!(
            [(Some("a"), Some("a")), (Some("a"), Some("b")), (None, None)].map(figures),
            [(21, 66, 60), (3, 6, 6), (3, 6, 6)]
        );
    }

    #[test]
    fn a_hunt_is_recorded_once_and_never_over_the_other_files_of_a_later_one() {
        let recorded = hunt(Some("a"), 1, 1).recorded_after(Build::default(), at(5), at(6)).unwrap();
        let is_recorded = |(files, began, now)| {
            hunt(Some(files), 1, 1).recorded_after(recorded.clone(), at(began), at(now)).is_some()
        };
        assert_eq!(
            [("a", 5, 9), ("b", 4, 9), ("a", 4, 9), ("b", 7, 9), ("b", 2, 3)].map(is_recorded),
            [false, false, true, true, true]
        );
    }

    #[test]
    fn a_gate_of_a_plan_that_draws_no_fault_owes_half_of_the_earlier_builds_episodes() {
        let text =
            "store = { nodes = 1, port = 1, command = ['db'], adapter.kind = 'refstore' }\nfaults.kinds = []";
        let plan = Plan::parse(text, "plan.toml".as_ref(), &Default::default()).unwrap();
        let owed = |episodes| {
            let (against, time) = (Some(hunt(None, 0, episodes)), Duration::from_secs(60));
            Settings { against, time, ..Settings::default() }.default_min_episodes(&plan, 1)
        };
        assert_eq!([0, 1, 55].map(owed), [0, 1, 27]);
    }
}
