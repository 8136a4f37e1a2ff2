//! The trend of one plan's results from run to run.

use std::collections::BTreeMap;

use plan::Vars;
use verdict::{Failure, Verdict};

use crate::html::index::Summary;
use crate::html::words::{self, clip};

/// Each has a mark in the row of verdicts and a bar in the charts.
const MAX_RUNS: usize = 60;

pub struct Trend {
    pub plan: String,
    /// The latest runs, the oldest first.
    pub runs: Vec<Point>,
    pub measures: Vec<Measure>,
    /// The new ones first.
    pub failures: Vec<Sightings>,
}

/// One run of a plan.
pub struct Sample<'a> {
    pub plan: &'a str,
    /// As in "2026-01-05 01:00".
    pub began: String,
    pub folder: String,
    /// `None` if the run has no verdict.
    pub summary: Option<&'a Summary>,
}

pub struct Point {
    pub verdict: Option<Verdict>,
    pub began: String,
}

/// A figure of each of the runs.
pub struct Measure {
    pub name: &'static str,
    /// The height of each bar as a percentage of the highest, and its figure.
    pub bars: Vec<(f64, String)>,
}

/// One signature, over all the runs.
pub struct Sightings {
    pub signature: String,
    /// The plan's note on the signature, in the last run that showed it.
    pub known: Option<String>,
    pub runs: u64,
    pub first: String,
    pub last: String,
    /// The folder of the last run that showed it.
    pub folder: String,
    /// The variables of that run. A pass with others may be of another build, or of other settings.
    vars: Option<Vars>,
    /// How many runs with those variables have passed since.
    pub passes_since: u64,
}

impl Trend {
    /// One for each plan that has more than one run, or a failure. `samples` come the oldest first.
    pub fn all<'a>(samples: impl Iterator<Item = Sample<'a>>) -> Vec<Trend> {
        let mut plans = BTreeMap::<&str, Vec<_>>::new();
        samples.for_each(|sample| plans.entry(sample.plan).or_default().push(sample));
        let trends = plans.into_iter().map(|(plan, runs)| Trend::of(plan, &runs));
        trends.filter(|trend| trend.runs.len() > 1 || !trend.failures.is_empty()).collect()
    }

    fn of(plan: &str, runs: &[Sample]) -> Trend {
        let latest = &runs[runs.len().saturating_sub(MAX_RUNS)..];
        let measure = |name, figure: fn(&Summary) -> f64, write: fn(f64) -> String| {
            let figure = |run: &Sample| run.summary.map_or(0.0, figure);
            let highest = latest.iter().map(figure).fold(0.0, f64::max);
            let bar = |run: &Sample| (100.0 * figure(run) / highest, write(figure(run)));
            (highest > 0.0).then(|| Measure { name, bars: latest.iter().map(bar).collect() })
        };
        let whole = |figure: f64| words::number(figure as u64);
        // A run in which the store never recovered has no recovery time.
        let recovery = |seconds: f64| if seconds > 0.0 { words::span(seconds) } else { "none".into() };
        let measures = [
            measure("Operations", |summary| summary.operations as f64, whole),
            measure(
                "Faults confirmed",
                |summary| summary.faults.iter().filter(|fault| fault.confirmed).count() as f64,
                whole,
            ),
            measure("Median recovery", |summary| summary.timing.median_recovery_s.unwrap_or(0.0), recovery),
            measure("Longest recovery", |summary| summary.timing.longest_recovery_s.unwrap_or(0.0), recovery),
        ];
        Trend {
            plan: clip(plan, 80),
            runs: latest
                .iter()
                .map(|run| Point {
                    verdict: run.summary.map(|summary| summary.verdict),
                    began: run.began.clone(),
                })
                .collect(),
            measures: measures.into_iter().flatten().collect(),
            failures: sightings(runs),
        }
    }
}

fn sightings(runs: &[Sample]) -> Vec<Sightings> {
    let mut all = BTreeMap::<&str, Sightings>::new();
    for Sample { began, folder, summary, .. } in runs {
        let Some(summary) = summary else { continue };
        let vars = summary.run.as_ref().map(|run| run.vars.clone());
        for seen in all.values_mut().filter(|seen| seen.vars == vars) {
            seen.passes_since += u64::from(summary.verdict == Verdict::Pass);
        }
        for Failure { signature, known, .. } in &summary.failures {
            let (runs, first) = all
                .get(signature.as_str())
                .map_or((0, began.clone()), |seen| (seen.runs, seen.first.clone()));
            let seen = Sightings {
                signature: clip(signature, 100),
                known: known.as_ref().map(|note| clip(note, 200)),
                runs: runs + 1,
                first,
                last: began.clone(),
                folder: folder.clone(),
                vars: vars.clone(),
                passes_since: 0,
            };
            all.insert(signature, seen);
        }
    }
    let mut all: Vec<Sightings> = all.into_values().collect();
    all.sort_by_key(|seen| (seen.known.is_some(), seen.passes_since));
    all
}
