//! The page of a fleet's nights. What needs attention comes first, and the latest night is at the left of each row.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use askama::Template;
use askama::filters::HtmlSafe;

use crate::html::index::{INDEX, require_own_index};
use crate::html::overview::Sign;
use crate::html::words::{self, clip};
use crate::nights::{FailureHistory, Night, Nights, Outcome, Run, Series, Sighting, Status, Team, Tested};

/// A team that hunts in every commit has many more in a night. Those that did not pass are listed first.
const MAX_RUNS_OF_A_NIGHT: usize = 20;

/// Writes the page in `folder`, in place of any earlier one, and returns its path.
pub fn write_nights(nights: &Nights, folder: &Path) -> Result<PathBuf> {
    fs::create_dir_all(folder).with_context(|| format!("can't make {}", folder.display()))?;
    require_own_index(folder)?;
    let mut teams = Vec::from_iter(&nights.teams);
    teams.sort_by_key(|team| team.outcome().rank());
    super::save(folder, INDEX, &NightsPage { all: nights, teams }.render()?)
}

#[derive(Template)]
#[template(path = "nights/page.html")]
struct NightsPage<'a> {
    all: &'a Nights,
    /// The worst first.
    teams: Vec<&'a Team>,
}

/// An outcome's sign. Only a verdict's has a fill.
#[derive(Template)]
#[template(path = "nights/mark.html")]
struct Mark(Outcome);

impl HtmlSafe for Mark {}

impl Outcome {
    fn mark(self) -> Mark {
        Mark(self)
    }
}

impl Mark {
    fn sign(&self) -> Option<Sign> {
        if let Outcome::Verdict(verdict) = self.0 { Some(Sign(verdict)) } else { None }
    }
}

impl NightsPage<'_> {
    /// How many plans have each latest outcome, the worst first.
    fn tally(&self) -> Vec<(Outcome, usize)> {
        let mut latest = Vec::from_iter(self.all.series().filter_map(|series| series.latest));
        latest.sort_by_key(|outcome| outcome.rank());
        latest.chunk_by(Outcome::eq).map(|same| (same[0], same.len())).collect()
    }

    fn failures(&self) -> String {
        count_failures(self.all.series().flat_map(|series| &series.failures)).unwrap_or("no failures".into())
    }

    fn machine_hours(&self) -> String {
        let nights = self.all.series().flat_map(|series| &series.nights);
        machine_hours(nights.filter(|night| night.date >= self.all.last_night).flat_map(|night| &night.runs))
    }
}

/// As in "1 new, 2 known".
fn count_failures<'a>(failures: impl IntoIterator<Item = &'a FailureHistory>) -> Option<String> {
    let mut statuses = Vec::from_iter(failures.into_iter().map(|failure| failure.status));
    statuses.sort();
    let counts = statuses.chunk_by(Status::eq).map(|same| format!("{} {}", same.len(), same[0]));
    counts.reduce(|list, next| list + ", " + &next)
}

fn first_and_last(failure: &FailureHistory) -> [&Sighting; 2] {
    [&failure.first, &failure.last]
}

fn has_new_failure(series: &Series) -> bool {
    series.failures.iter().any(|failure| failure.status == Status::New)
}

fn machine_hours<'a>(runs: impl IntoIterator<Item = &'a Run>) -> String {
    let hours = runs.into_iter().filter_map(|run| run.machine_hours).fold(0.0, |sum, hours| sum + hours);
    if hours < 10.0 { format!("{hours:.1}") } else { words::number(hours.round() as u64) }
}

/// The build of the run that gave the night its outcome.
fn build_of(night: &Night) -> &str {
    let decisive = night.runs.iter().find(|run| Some(run.outcome) == night.outcome);
    decisive.and_then(|run| run.build.as_deref()).unwrap_or_default()
}

fn listed_runs(night: &Night) -> Vec<&Run> {
    let mut runs = Vec::from_iter(&night.runs);
    runs.sort_by_key(|run| run.outcome.rank());
    runs.truncate(MAX_RUNS_OF_A_NIGHT);
    runs
}

/// The characters `from..to` of a date or a time in RFC 3339.
fn part(time: &str, from: usize, to: usize) -> &str {
    time.get(from..to).unwrap_or(time)
}

fn faults(tested: &Tested) -> String {
    let each = tested.faults.iter().map(|(kind, faults)| format!("{kind} {}", words::number(faults)));
    each.reduce(|list, next| list + ", " + &next).unwrap_or("none".into())
}

/// The kinds that were not tested, grouped by their reason.
fn kinds_not_tested(tested: &Tested) -> Vec<(String, &str)> {
    let mut kinds = Vec::from_iter(&tested.kinds_not_tested);
    kinds.sort_by_key(|(_, why)| (why.is_none(), *why));
    let groups = kinds.chunk_by(|a, b| a.1 == b.1).map(|same| {
        let names = Vec::from_iter(same.iter().map(|(kind, _)| kind.to_string()));
        (names.join(", "), same[0].1.as_deref().unwrap_or("not in the plan, or never confirmed"))
    });
    groups.collect()
}

fn list<'a>(names: impl IntoIterator<Item = &'a String>) -> String {
    clip(&Vec::from_iter(names.into_iter().map(String::as_str)).join(", "), 600)
}
