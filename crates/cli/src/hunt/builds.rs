//! `--build` and `--against`: what earlier hunts found in other builds of the store.

use std::path::Path;
use std::time::Duration;

use anyhow::Result;
use coordination::{Dir, Key};
use hunt::{Build, Pace, Seen, Sightings, Uncounted};
use plan::{Engine, Plan};
use serde::Deserialize;
use verdict::{RunDir, Verdict};

use super::result::FILE;
use crate::exit::usage;
use crate::run::Fleet;

const MAX_NAME_BYTES: usize = 200;
/// In a team's part of the coordination store.
pub const ALL: Dir<Build> = Dir::new("builds");

/// The part of `hunt.json` that a comparison needs. An earlier version's lacks the plan, and may lack the build and the episodes.
#[derive(Deserialize)]
struct Saved {
    plan: Option<String>,
    verdict_of_new_failures: Option<Verdict>,
    #[serde(default)]
    engine: Engine,
    build: Option<String>,
    seconds: Option<f64>,
    jobs: Option<usize>,
    runs: u64,
    #[serde(default)]
    episodes: u64,
    #[serde(default)]
    uncounted: Uncounted,
    findings: Vec<SavedFinding>,
    simulation: Option<SavedSimulation>,
}

#[derive(Deserialize)]
struct SavedSimulation {
    runs: u64,
    episodes: u64,
    #[serde(default)]
    uncounted: Uncounted,
    real_jobs: usize,
    problem: Option<String>,
}

#[derive(Deserialize)]
struct SavedFinding {
    signature: String,
    runs: u64,
    sightings: Option<Sightings>,
    simulation: Option<Seen>,
}

pub fn name(text: &str) -> Result<String, String> {
    let is_plain = (1..=MAX_NAME_BYTES).contains(&text.len()) && !text.contains(char::is_control);
    is_plain.then(|| text.to_owned()).ok_or(format!("give 1 to {MAX_NAME_BYTES} bytes of plain text"))
}

/// No build's name has a newline, so no two pairs share a key.
pub fn key(plan: &str, build: &str) -> Key<Build> {
    ALL.key(format!("{build}\n{plan}"))
}

/// Whether [`find`] has a hunt to read.
pub async fn has_hunt(wanted: &str, plan: &Plan, fleet: Option<&Fleet>) -> Result<bool> {
    Ok(on_fleet(wanted, plan, fleet).await?.is_some() || Path::new(wanted).join(FILE).exists())
}

async fn on_fleet(name: &str, plan: &Plan, fleet: Option<&Fleet>) -> Result<Option<Build>> {
    let Some(fleet) = fleet else { return Ok(None) };
    fleet.access.team().map_err(usage)?.value(&key(&plan.name, name)).await.map_err(usage)
}

/// `wanted` is a build that the `fleet` has hunted with this `plan`, or else the folder of a hunt.
pub async fn find(wanted: &str, plan: &Plan, fleet: Option<&Fleet>) -> Result<Build> {
    let build = on_fleet(wanted, plan, fleet).await?.map_or_else(|| read(wanted, &plan.name, fleet), Ok)?;
    match build.engine {
        engine if engine == plan.engine => Ok(build),
        other => Err(usage(format!(
            "{wanted} is a hunt on the {other} engine, where failures come at other rates; give --engine {other}"
        ))),
    }
}

fn read(wanted: &str, plan: &str, fleet: Option<&Fleet>) -> Result<Build> {
    let file = Path::new(wanted).join(FILE);
    let read = || anyhow::Ok(serde_json::from_slice::<Saved>(&history::read_in(Path::new(wanted), FILE)?)?);
    let saved = read().map_err(|error| {
        let unread = format!("{} can't be read ({error})", file.display());
        usage(match fleet {
            Some(_) => format!(
                "your team has no whole and valid hunt of {plan} with `--build {wanted}`, and {unread}; hunt in that build \
                 first, or leave out --against"
            ),
            None => format!("{unread}; give --against the folder of an earlier hunt, since only a fleet knows builds by name"),
        })
    })?;
    if let Some(verdict) = saved.verdict_of_new_failures.filter(|it| !hunt::is_baseline_verdict(*it)) {
        return Err(usage(format!(
            "the hunt in {wanted} is {verdict}, so its rates and its pace prove nothing; hunt in that build again"
        )));
    }
    let Saved {
        plan: its_plan,
        engine,
        build,
        seconds,
        jobs,
        runs,
        episodes,
        uncounted,
        findings,
        simulation,
        ..
    } = saved;
    if let Some(other) = its_plan.or_else(|| plan_of_runs(wanted.as_ref())).filter(|other| other != plan) {
        return Err(usage(format!(
            "{wanted} is a hunt of {other}, whose failures say nothing of {plan}; hunt in that build with this plan, or \
             give both plans one `name` if they differ only in the build"
        )));
    }
    let time = seconds.and_then(|seconds| Duration::try_from_secs_f64(seconds).ok());
    let jobs = simulation.as_ref().map(|it| it.real_jobs).or(jobs);
    let pace = time.zip(jobs).map(|(time, jobs)| Pace { episodes, time, jobs });
    let (mut own, mut extra) = (Build { runs, episodes, uncounted, ..Build::default() }, Build::default());
    for SavedFinding { signature, runs, sightings, simulation } in findings {
        let Seen { runs: extra_runs, sightings: extra_sightings } = simulation.unwrap_or_default();
        let each = [
            (&mut own, runs.saturating_sub(extra_runs), sightings),
            (&mut extra, extra_runs, Some(extra_sightings)),
        ];
        for (figures, runs, sightings) in each.into_iter().filter(|(_, runs, _)| *runs > 0) {
            figures.failures.insert(signature.clone(), runs);
            figures.sightings.extend(sightings.map(|sightings| (signature.clone(), sightings)));
        }
    }
    if let Some(SavedSimulation { runs, episodes, uncounted, problem, .. }) = simulation {
        (own.runs, own.had_both_engines) = (own.runs.saturating_sub(runs), runs > 0 && problem.is_none());
        own.extra = Some(Box::new(Build { runs, episodes, uncounted, ..extra }));
    }
    Ok(Build { name: build.unwrap_or_else(|| wanted.to_owned()), engine, pace, ..own })
}

fn plan_of_runs(hunt: &Path) -> Option<String> {
    hunt.read_dir().ok()?.flatten().find_map(|run| Some(RunDir::at(run.path()).result().ok()?.run.name))
}
