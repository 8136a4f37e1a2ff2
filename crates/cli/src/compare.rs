//! `faultline compare`: what differs between two runs, batches of runs or hunts.
//!
//! Two runs of one plan draw different faults, so a difference is no finding, and this gives no verdict.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::Duration;

use anyhow::Context;
use plan::Engine;
use serde::{Deserialize, Serialize};
use verdict::{Failure, RunDir, RunResult, Verdict};

use crate::exit::usage;
use crate::folder::Contents;
use crate::hunt;
use crate::output::Output;

#[derive(clap::Args)]
pub struct Arguments {
    /// The folder of the earlier run, of several, or of a hunt.
    before: PathBuf,
    /// The later one.
    after: PathBuf,
}

/// Each pair has the earlier run's value first.
#[derive(Serialize)]
struct Comparison {
    verdicts: [Verdict; 2],
    /// Only those that differ.
    settings: BTreeMap<String, [Option<String>; 2]>,
    /// How often each signature was seen: in so many keys or store failures, or for a hunt in so many runs.
    failures: BTreeMap<String, [u64; 2]>,
    figures: Vec<Figure>,
}

#[derive(Serialize)]
struct Figure {
    /// One that ends in `_s`, and is no rate, is in seconds.
    name: &'static str,
    values: [Option<f64>; 2],
}

type Measure = fn(&RunResult) -> Option<f64>;
/// Makes one figure of those of several runs, which are sorted and not empty.
type Combine = fn(&[f64]) -> f64;

const SUM: Combine = |values| values.iter().sum();
const MEDIAN: Combine = |values| values[values.len() / 2];
const MAX: Combine = |values| values[values.len() - 1];

const FIGURES: [(&str, Measure, Combine); 13] = [
    ("load_s", |run| Some(run.load.seconds), SUM),
    ("faults_confirmed", |run| Some(run.faults.iter().filter(|fault| fault.confirmed).count() as f64), SUM),
    ("median_ops_per_s", |run| Some(run.load.median_ops_per_s as f64), MEDIAN),
    ("ok", |run| Some(run.load.ok as f64), SUM),
    ("failed", |run| Some(run.load.failed as f64), SUM),
    ("unknown", |run| Some(run.load.unknown as f64), SUM),
    ("median_latency_s", |run| run.load.median_latency_s, MEDIAN),
    ("p99_latency_s", |run| run.load.p99_latency_s, MEDIAN),
    ("median_recovery_s", |run| run.timing.median_recovery_s, MEDIAN),
    ("longest_recovery_s", |run| run.timing.longest_recovery_s, MAX),
    ("runs", |_| Some(1.0), SUM),
    ("episodes", |run| Some(run.coverage.episodes as f64), SUM),
    ("operations", |run| Some(run.run_verdict.operations() as f64), SUM),
];

/// The fields of a plan that a result has too, under the names that `settings` gives them.
const FIELDS_IN_RESULT: [&str; 7] =
    ["name", "engine", "seed", "vars", "substituted", "store.nodes", "workload.rate"];

/// The width of a value's column, in characters.
const COLUMN: usize = 20;

type Settings = BTreeMap<String, String>;

/// What one of the two folders holds.
struct Side {
    verdict: Verdict,
    settings: Settings,
    plan_fields: anyhow::Result<Settings>,
    failures: Vec<Failure>,
    figures: BTreeMap<&'static str, f64>,
}

/// The part of `hunt.json` that is compared. An earlier version's lacks some of it.
#[derive(Deserialize)]
struct SavedHunt {
    verdict: Verdict,
    plan: Option<String>,
    #[serde(default)]
    engine: Engine,
    build: Option<String>,
    findings: Vec<SavedFinding>,
    runs: f64,
    episodes: Option<f64>,
    operations: Option<f64>,
    faults: Option<f64>,
}

#[derive(Deserialize)]
struct SavedFinding {
    #[serde(flatten)]
    failure: Failure,
    runs: u64,
}

pub fn run(Arguments { before, after }: Arguments, output: Output) -> anyhow::Result<ExitCode> {
    let comparison = Comparison::of([Side::read(&before)?, Side::read(&after)?]);
    output.print(&comparison, || comparison.render())?;
    Ok(ExitCode::SUCCESS)
}

impl Side {
    fn read(folder: &Path) -> anyhow::Result<Side> {
        let side = match folder.join(hunt::FILE).exists() {
            true => Side::of_hunt(folder),
            false => Contents::of(folder).map(Side::of_runs),
        };
        side.map_err(|error| {
            usage(format!("{error:#}; give the folder of a run, of several or of a hunt that has ended"))
        })
    }

    /// A hunt keeps few of its runs, so its figures are its own totals, and a failure is counted by the runs that showed it.
    fn of_hunt(folder: &Path) -> anyhow::Result<Side> {
        let read = || anyhow::Ok(serde_json::from_slice(&history::read_in(folder, hunt::FILE)?)?);
        let SavedHunt { verdict, plan, engine, build, findings, runs, episodes, operations, faults } =
            read().with_context(|| format!("can't read {}", folder.join(hunt::FILE).display()))?;
        let settings = [("plan", plan), ("engine", Some(engine.to_string())), ("build", build)];
        let figures = [
            ("runs", Some(runs)),
            ("episodes", episodes),
            ("operations", operations),
            ("faults_confirmed", faults),
        ];
        Ok(Side {
            verdict,
            settings: settings
                .into_iter()
                .filter_map(|(name, value)| Some((name.to_owned(), value?)))
                .collect(),
            plan_fields: Err(anyhow::anyhow!("each run of a hunt draws its own")),
            failures: findings.into_iter().map(|it| Failure { count: it.runs, ..it.failure }).collect(),
            figures: figures.into_iter().filter_map(|(name, value)| Some((name, value?))).collect(),
        })
    }

    fn of_runs(Contents { runs, lacking }: Contents) -> Side {
        let results = || runs.iter().map(|(_, result)| result);
        let figure = |(name, measure, combine): (_, Measure, Combine)| {
            let mut values = Vec::from_iter(results().filter_map(measure));
            values.sort_by(f64::total_cmp);
            (!values.is_empty()).then(|| (name, combine(&values)))
        };
        let verdicts = results().map(|result| result.run_verdict.verdict());
        let plans: anyhow::Result<Vec<_>> = runs.iter().map(|(run_dir, _)| plan_fields(run_dir)).collect();
        Side {
            verdict: verdicts
                .chain((lacking > 0).then_some(Verdict::Invalid))
                .min()
                .unwrap_or(Verdict::Invalid),
            settings: merge(results().map(settings)),
            plan_fields: plans.map(merge),
            failures: results().flat_map(|result| result.failures.clone()).collect(),
            figures: FIGURES.into_iter().filter_map(figure).collect(),
        }
    }
}

/// Lists each value that a setting has in any of the runs.
fn merge(runs: impl IntoIterator<Item = Settings>) -> Settings {
    let mut values = BTreeMap::<String, BTreeSet<String>>::new();
    runs.into_iter().flatten().for_each(|(name, value)| _ = values.entry(name).or_default().insert(value));
    values.into_iter().map(|(name, values)| (name, Vec::from_iter(values).join(", "))).collect()
}

/// Reads the plan as plain TOML, since another version may have saved it, and the files that it ships may be gone.
fn plan_fields(run_dir: &RunDir) -> anyhow::Result<Settings> {
    let mut fields = Settings::new();
    for (name, value) in run_dir.plan_text()?.parse::<toml::Table>()? {
        add_fields(name, value, &mut fields);
    }
    Ok(fields)
}

fn add_fields(path: String, value: toml::Value, fields: &mut Settings) {
    match value {
        _ if FIELDS_IN_RESULT.contains(&path.as_str()) => {}
        toml::Value::Table(table) if !table.is_empty() => {
            table.into_iter().for_each(|(name, value)| add_fields(format!("{path}.{name}"), value, fields));
        }
        toml::Value::Array(items) if !items.is_empty() => {
            (0..).zip(items).for_each(|(index, item)| add_fields(format!("{path}[{index}]"), item, fields));
        }
        _ => {
            fields.insert(path, value.as_str().map_or_else(|| value.to_string(), str::to_owned));
        }
    }
}

fn settings(result: &RunResult) -> Settings {
    let run = &result.run;
    let vars = run.vars.iter().map(|(name, value)| (format!("var {name}"), value.to_string()));
    let builds = run.digests.iter().map(|(name, digest)| (format!("build {name}"), digest.clone()));
    let name = run.build.clone().map(|build| ("build".to_owned(), build));
    let own = [
        ("plan", run.name.clone()),
        ("engine", result.engine.to_string()),
        ("model", run.model.to_string()),
        ("nodes", run.nodes.to_string()),
        ("rate", result.load.offered_ops_per_s.to_string()),
        ("seed", run.seed.to_string()),
    ];
    own.map(|(name, value)| (name.to_owned(), value))
        .into_iter()
        .chain(vars)
        .chain(builds)
        .chain(name)
        .collect()
}

impl Comparison {
    fn of(sides: [Side; 2]) -> Comparison {
        let mut each = match sides.each_ref().map(|side| &side.plan_fields) {
            [Ok(before), Ok(after)] => [before.clone(), after.clone()],
            [Err(error), _] | [_, Err(error)] => {
                tracing::warn!("the plans' fields are not compared: {error:#}");
                Default::default()
            }
        };
        each.iter_mut().zip(&sides).for_each(|(fields, side)| fields.extend(side.settings.clone()));
        let names = BTreeSet::from_iter(each.iter().flat_map(BTreeMap::keys));
        let settings =
            names.into_iter().map(|name| (name.clone(), each.each_ref().map(|it| it.get(name).cloned())));
        let mut failures = BTreeMap::<String, [u64; 2]>::new();
        for (index, side) in sides.iter().enumerate() {
            for failure in &side.failures {
                let count = &mut failures.entry(failure.signature.clone()).or_default()[index];
                *count = count.saturating_add(failure.count);
            }
        }
        Comparison {
            verdicts: sides.each_ref().map(|side| side.verdict),
            settings: settings.filter(|(_, [before, after])| before != after).collect(),
            failures,
            figures: FIGURES
                .map(|(name, ..)| Figure {
                    name,
                    values: sides.each_ref().map(|it| it.figures.get(name).copied()),
                })
                .into(),
        }
    }

    fn render(&self) -> String {
        let mut text = row("", ["before", "after"].map(String::from), "");
        text += &row("verdict", self.verdicts.map(|verdict| verdict.to_string()), "");
        for (signature, counts) in &self.failures {
            let change = match counts {
                [0, _] => "new",
                [_, 0] => "not seen again",
                _ => "",
            };
            text += &row(signature, counts.map(history::thousands), change);
        }
        for (name, values) in &self.settings {
            text += &row(name, values.clone().map(|value| value.unwrap_or("none".into())), "");
        }
        let figures = self.figures.iter().filter(|figure| figure.values != [None; 2]);
        figures.fold(text, |text, figure| text + &figure.render())
    }
}

impl Figure {
    fn render(&self) -> String {
        let time = self.name.strip_suffix("_s").filter(|name| !name.ends_with("_per"));
        let write = |value: Option<f64>| match (value, time) {
            (None, _) => "none".to_owned(),
            (Some(count), None) => history::thousands(count as u64),
            (Some(seconds), Some(_)) => {
                format!("{:.1?}", Duration::try_from_secs_f64(seconds).unwrap_or_default())
            }
        };
        let change = match self.values {
            [Some(before), Some(after)] if before > 0.0 && after != before => {
                format!("{:+.0}%", 100.0 * (after / before - 1.0))
            }
            _ => String::new(),
        };
        row(&time.unwrap_or(self.name).replace('_', " "), self.values.map(write), &change)
    }
}

fn row(name: &str, values: [String; 2], change: &str) -> String {
    let [name, before, after] = [name, &values[0], &values[1]].map(|text| text.escape_debug().to_string());
    // Long values are cut, unless that would hide their difference.
    let begin_alike = before.chars().take(COLUMN).eq(after.chars().take(COLUMN));
    let [before, after] =
        [before, after].map(|text| if begin_alike { text } else { format!("{text:.COLUMN$}") });
    format!("  {name:<28} {before:>COLUMN$} {after:>COLUMN$}  {change}").trim_end().to_owned() + "\n"
}
