//! `--against`: what earlier runs found in another build of the store, and how a run compares with that.

use std::path::Path;

use anyhow::Result;
use hunt::{Build, Gate};
use plan::Plan;
use report::nights::Kind;
use tracing::warn;
use verdict::{RunDir, RunResult};

use super::Fleet;
use crate::exit::usage;
use crate::folder::Contents;
use crate::hunt::builds;
use crate::nights::Digest;
use crate::nights::catalog::{self, Scope};

/// `wanted` is the `--build` of the team's runs of this `plan` on the `fleet`, or else of its hunt there, or else the folder of
/// one run, of several or of a hunt.
pub async fn find(wanted: &str, plan: &Plan, fleet: Option<&Fleet>) -> Result<Build> {
    if let Some(Fleet { access, .. }) = fleet {
        access.credentials.team().map_err(usage)?;
        let mut runs = Vec::new();
        for team in catalog::read(access, Scope::WHOLE).await? {
            runs.extend(team.items?.into_iter().map(|item| item.digest));
        }
        if let Some(build) = of_name(wanted, plan, runs) {
            return Ok(build);
        }
    }
    if builds::has_hunt(wanted, plan, fleet).await? {
        return builds::find(wanted, plan, fleet).await;
    }
    let Contents { runs, .. } = Contents::of(Path::new(wanted)).map_err(|error| {
        let on_fleet = fleet
            .map(|_| format!("your team has no ended run of {} with `--build {wanted}`, and ", plan.name));
        usage(format!(
            "{}{error:#}; run that build first, or leave out --against",
            on_fleet.unwrap_or_default()
        ))
    })?;
    let mut build = Build { engine: plan.engine, ..Build::default() };
    for (run_dir, result) in &runs {
        let (its_plan, engine) = (&result.run.name, result.engine);
        if *its_plan != plan.name {
            return Err(usage(format!(
                "{wanted} has a run of {its_plan}, whose failures say nothing of {}; run that build with this plan, or give \
                 both plans one `name` if they differ only in the build",
                plan.name
            )));
        }
        if engine != plan.engine {
            return Err(usage(format!(
                "{wanted} has a run on the {engine} engine, where failures come at other rates; give --engine {engine}"
            )));
        }
        build.add_runs(&Digest::of_run(result, run_dir).figures);
    }
    let name = runs.iter().map(|(_, result)| &result.run.build).reduce(|a, b| if a == b { a } else { &None });
    Ok(Build { name: name.cloned().flatten().unwrap_or_else(|| wanted.to_owned()), ..build })
}

/// The sum of the runs with this build's name, as far as they shipped the same files as the latest. A name such as a branch's
/// passes from build to build. A run that neither passed nor failed shows nothing of its build. One that was compared with its own
/// name must have passed that gate, or a second try would take its failure for known.
fn of_name(name: &str, plan: &Plan, mut runs: Vec<Digest>) -> Option<Build> {
    runs.retain(|run| {
        let has_new_failure = run.failures.iter().any(|it| it.known.is_none());
        (run.kind, run.engine, run.build.as_deref()) == (Kind::Run, plan.engine, Some(name))
            && run.plan == Some(hunt::clip(&plan.name))
            && (run.has_looked || has_new_failure && run.against != run.build)
    });
    let files = &runs.iter().max_by_key(|run| run.submitted)?.figures.files;
    let mut build = Build { name: name.to_owned(), engine: plan.engine, ..Build::default() };
    runs.iter().filter(|run| run.figures.files == *files).for_each(|run| build.add_runs(&run.figures));
    Some(build)
}

/// Adds the comparison to the `result`, and to its file in `run_dir`.
pub fn judge(gate: &Gate, result: &mut RunResult, run_dir: &RunDir) {
    gate.judge(result, run_dir.facts().ok().as_ref());
    if let Err(error) = run_dir.replace_result(result) {
        warn!("the comparison with the earlier build was not saved: {error:#}");
    }
}

#[cfg(test)]
mod tests {
    use std::time::{Duration, SystemTime};

    use verdict::{Failure, Verdict};

    use super::*;

    #[test]
    fn a_name_stands_for_its_latest_files_and_never_for_a_run_that_failed_against_it() {
        let text = "store = { nodes = 1, port = 1, command = ['db'], adapter.kind = 'refstore' }";
        let overrides = plan::Overrides { build: Some("main".into()), ..Default::default() };
        let plan = Plan::parse(text, Path::new("plan.toml"), &overrides).unwrap();
        let run = |second, files: &str, signature: &str, against: Option<&str>| {
            let verdict = Verdict::Violation;
            let failure =
                Failure { signature: signature.into(), verdict, count: 1, example: "".into(), known: None };
            let failures = [(signature.into(), 1)].into();
            Digest {
                verdict: Some(verdict),
                against: against.map(Into::into),
                failures: vec![failure],
                figures: Build { runs: 1, failures, files: Some(files.into()), ..Build::default() },
                ..Digest::of_submission(&plan, SystemTime::UNIX_EPOCH + Duration::from_secs(second))
            }
        };
        let runs = vec![
            run(1, "old", "fixed", None),
            run(2, "new", "a", None),
            run(3, "new", "b", Some("v1")),
            run(4, "newer", "regression", Some("main")),
            Digest {
                verdict: Some(Verdict::Invalid),
                failures: Vec::new(),
                ..run(6, "cancelled", "c", None)
            },
            Digest { plan: Some("other".into()), ..run(5, "new", "of-another-plan", None) },
        ];
        let build = of_name("main", &plan, runs.clone()).unwrap();
        assert_eq!(
            (build.runs, Vec::from_iter(build.failures.into_keys())),
            (2, vec!["a".into(), "b".into()])
        );
        assert!(of_name("v1", &plan, runs).is_none());
    }
}
