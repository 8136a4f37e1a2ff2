//! `--build` and `--against`: what earlier hunts found in other builds of the store.

use std::path::Path;
use std::time::Duration;

use anyhow::Result;
use coordination::{Dir, Key};
use hunt::{Build, Pace, Sightings};
use plan::{Engine, Plan};
use serde::Deserialize;
use verdict::RunDir;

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
    #[serde(default)]
    engine: Engine,
    build: Option<String>,
    seconds: Option<f64>,
    jobs: Option<usize>,
    runs: u64,
    #[serde(default)]
    episodes: u64,
    findings: Vec<SavedFinding>,
}

#[derive(Deserialize)]
struct SavedFinding {
    signature: String,
    runs: u64,
    sightings: Option<Sightings>,
}

pub fn name(text: &str) -> Result<String, String> {
    let is_plain = (1..=MAX_NAME_BYTES).contains(&text.len()) && !text.contains(char::is_control);
    is_plain.then(|| text.to_owned()).ok_or(format!("give 1 to {MAX_NAME_BYTES} bytes of plain text"))
}

/// No build's name has a newline, so no two pairs share a key.
pub fn key(plan: &str, build: &str) -> Key<Build> {
    ALL.key(format!("{build}\n{plan}"))
}

/// `wanted` is a build that the `fleet` has hunted with this `plan`, or else the folder of a hunt.
pub async fn find(wanted: &str, plan: &Plan, fleet: Option<&Fleet>) -> Result<Build> {
    let (engine, plan) = (plan.engine, plan.name.as_str());
    if let Some(fleet) = fleet
        && let Some(build) =
            fleet.access.team().map_err(usage)?.value(&key(plan, wanted)).await.map_err(usage)?
    {
        return Ok(build);
    }
    let file = Path::new(wanted).join(FILE);
    let read = || anyhow::Ok(serde_json::from_slice::<Saved>(&history::read_in(Path::new(wanted), FILE)?)?);
    let Saved { plan: its_plan, engine: its_engine, build, seconds, jobs, runs, episodes, findings } = read()
        .map_err(|error| {
            let on_fleet =
                fleet.map(|_| format!("your team has no hunt of {plan} with `--build {wanted}`, and "));
            let (on_fleet, file) = (on_fleet.unwrap_or_default(), file.display());
            usage(format!(
                "{on_fleet}{file} can't be read ({error}); hunt in that build first, or leave out --against"
            ))
        })?;
    if let Some(other) = its_plan.or_else(|| plan_of_runs(wanted.as_ref())).filter(|other| other != plan) {
        return Err(usage(format!(
            "{wanted} is a hunt of {other}, whose failures say nothing of {plan}; hunt in that build with this plan, or \
             give both plans one `name` if they differ only in the build"
        )));
    }
    if its_engine != engine {
        return Err(usage(format!(
            "{wanted} is a hunt on the {its_engine} engine, where failures come at other rates; give --engine {its_engine}"
        )));
    }
    let time = seconds.and_then(|seconds| Duration::try_from_secs_f64(seconds).ok());
    let pace = time.zip(jobs).map(|(time, jobs)| Pace { episodes, time, jobs });
    let sightings =
        findings.iter().filter_map(|it| Some((it.signature.clone(), it.sightings.clone()?))).collect();
    let failures = findings.into_iter().map(|finding| (finding.signature, finding.runs)).collect();
    Ok(Build {
        name: build.unwrap_or_else(|| wanted.to_owned()),
        runs,
        episodes,
        failures,
        sightings,
        files: None,
        pace,
    })
}

fn plan_of_runs(hunt: &Path) -> Option<String> {
    hunt.read_dir().ok()?.flatten().find_map(|run| Some(RunDir::at(run.path()).result().ok()?.run.name))
}
