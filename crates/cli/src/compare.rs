//! `faultline compare`: what differs between two runs.
//!
//! Two runs of one plan draw different faults, so a difference is no finding, and this gives no verdict.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::Duration;

use serde::Serialize;
use verdict::{RunDir, RunResult, Verdict};

use crate::exit::usage;
use crate::output::Output;

#[derive(clap::Args)]
pub struct Arguments {
    /// The folder of the earlier run.
    before: PathBuf,
    /// The folder of the later run.
    after: PathBuf,
}

/// Each pair has the earlier run's value first.
#[derive(Serialize)]
struct Comparison {
    verdicts: [Verdict; 2],
    /// Only those that differ.
    settings: BTreeMap<String, [Option<String>; 2]>,
    /// How often each signature was seen.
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

const FIGURES: [(&str, Measure); 10] = [
    ("load_s", |run| Some(run.load.seconds)),
    ("faults_confirmed", |run| Some(run.faults.iter().filter(|fault| fault.confirmed).count() as f64)),
    ("median_ops_per_s", |run| Some(run.load.median_ops_per_s as f64)),
    ("ok", |run| Some(run.load.ok as f64)),
    ("failed", |run| Some(run.load.failed as f64)),
    ("unknown", |run| Some(run.load.unknown as f64)),
    ("median_latency_s", |run| run.load.median_latency_s),
    ("p99_latency_s", |run| run.load.p99_latency_s),
    ("median_recovery_s", |run| run.timing.median_recovery_s),
    ("longest_recovery_s", |run| run.timing.longest_recovery_s),
];

/// The fields of a plan that a result has too, under the names that `settings` gives them.
const FIELDS_IN_RESULT: [&str; 6] = ["name", "seed", "vars", "substituted", "store.nodes", "workload.rate"];

/// The width of a value's column, in characters.
const COLUMN: usize = 20;

type Settings = BTreeMap<String, String>;

pub fn run(Arguments { before, after }: Arguments, output: Output) -> anyhow::Result<ExitCode> {
    let runs = [&read(&before)?, &read(&after)?];
    let plans = plan_fields(&before).and_then(|first| Ok([first, plan_fields(&after)?]));
    let plans = plans.inspect_err(|error| tracing::warn!("the plans' fields are not compared: {error:#}"));
    let comparison = Comparison::of(runs, plans.unwrap_or_default());
    output.print(&comparison, || comparison.render())?;
    Ok(ExitCode::SUCCESS)
}

fn read(folder: &Path) -> anyhow::Result<RunResult> {
    let not_a_run = |error| usage(format!("{error:#}; give the folder of a run that has ended"));
    RunDir::at(folder).result().map_err(not_a_run)
}

/// Reads the plan as plain TOML, since another version may have saved it, and the files that it ships may be gone.
fn plan_fields(folder: &Path) -> anyhow::Result<Settings> {
    let mut fields = Settings::new();
    for (name, value) in RunDir::at(folder).plan_text()?.parse::<toml::Table>()? {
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
    let own = [
        ("plan", run.name.clone()),
        ("model", run.model.to_string()),
        ("nodes", run.nodes.to_string()),
        ("rate", result.load.offered_ops_per_s.to_string()),
        ("seed", run.seed.to_string()),
    ];
    own.map(|(name, value)| (name.to_owned(), value)).into_iter().chain(vars).chain(builds).collect()
}

impl Comparison {
    fn of(runs: [&RunResult; 2], mut each: [Settings; 2]) -> Comparison {
        each.iter_mut().zip(runs).for_each(|(fields, run)| fields.extend(settings(run)));
        let names = BTreeSet::from_iter(each.iter().flat_map(BTreeMap::keys));
        let settings =
            names.into_iter().map(|name| (name.clone(), each.each_ref().map(|it| it.get(name).cloned())));
        let mut failures = BTreeMap::<String, [u64; 2]>::new();
        for (side, run) in runs.into_iter().enumerate() {
            for failure in &run.failures {
                failures.entry(failure.signature.clone()).or_default()[side] += failure.count;
            }
        }
        Comparison {
            verdicts: runs.map(|run| run.run_verdict.verdict()),
            settings: settings.filter(|(_, [before, after])| before != after).collect(),
            failures,
            figures: FIGURES.map(|(name, measure)| Figure { name, values: runs.map(measure) }).into(),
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
        self.figures.iter().fold(text, |text, figure| text + &figure.render())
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
