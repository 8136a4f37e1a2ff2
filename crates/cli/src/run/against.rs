//! `--against`: what earlier runs found in another build of the store, and how a run compares with that.

use std::collections::BTreeMap;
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

/// The sum of the runs with this build's name, as far as they are known to be of the same build as the latest. A name such as a
/// branch's passes from build to build, and only the shipped files or a common batch show that it has not.
fn of_name(name: &str, plan: &Plan, mut runs: Vec<Digest>) -> Option<Build> {
    runs.retain(|run| {
        (run.kind, run.engine, run.build.as_deref()) == (Kind::Run, plan.engine, Some(name))
            && run.plan == Some(hunt::clip(&plan.name))
    });
    let mut commands = BTreeMap::<_, Vec<_>>::new();
    for (index, run) in runs.iter().enumerate() {
        commands.entry(run.batch.as_ref().map(|place| &place.id).ok_or(index)).or_default().push(run);
    }
    let commands = Vec::from_iter(commands.into_values().map(runs_that_stand));
    let (last_command, latest) = (commands.iter().enumerate())
        .flat_map(|(index, runs)| runs.iter().map(move |run| (index, run)))
        .max_by_key(|(_, run)| run.submitted)?;
    let files = &latest.figures.files;
    let same = if files.is_some() { &commands[..] } else { &commands[last_command..=last_command] };
    let mut build = Build { name: name.to_owned(), engine: plan.engine, ..Build::default() };
    same.iter()
        .flatten()
        .filter(|run| run.figures.files == *files)
        .for_each(|run| build.add_runs(&run.figures));
    Some(build)
}

/// Those of one command's `runs` that show what their build is like. One that neither passed nor failed does not. A command
/// that was compared with its own name must have passed that gate, or a second try would take its failure for known.
fn runs_that_stand(mut runs: Vec<&Digest>) -> Vec<&Digest> {
    let has_failed_own_gate = runs.iter().any(|run| run.against == run.build && !run.has_looked);
    runs.retain(|run| {
        !has_failed_own_gate && (run.has_looked || run.failures.iter().any(|it| it.known.is_none()))
    });
    runs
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
    use crate::nights::PlaceInBatch;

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

    /// The runs and the signatures of `main`, after runs that shipped nothing. Each has a batch, a failure and a gate, or none.
    fn main_after(runs: &[(Option<&str>, Option<&str>, Option<&str>)]) -> (u64, Vec<String>) {
        let text = "store = { nodes = 1, port = 1, command = ['db'], adapter.kind = 'refstore' }";
        let overrides = plan::Overrides { build: Some("main".into()), ..Default::default() };
        let plan = Plan::parse(text, Path::new("plan.toml"), &overrides).unwrap();
        let digests = (0..).zip(runs).map(|(second, &(batch, signature, against))| {
            let verdict = Verdict::Violation;
            let failure = |it: &str| Failure {
                signature: it.into(),
                verdict,
                count: 1,
                example: "".into(),
                known: None,
            };
            let failures = signature.iter().map(|it| (it.to_string(), 1)).collect();
            Digest {
                has_looked: signature.is_none(),
                against: against.map(Into::into),
                batch: batch.map(|id| PlaceInBatch { id: id.parse().unwrap(), runs_to_follow: 0 }),
                failures: signature.map(failure).into_iter().collect(),
                figures: Build { runs: 1, failures, ..Build::default() },
                ..Digest::of_submission(&plan, SystemTime::UNIX_EPOCH + Duration::from_secs(second))
            }
        });
        let build = of_name("main", &plan, digests.collect()).unwrap();
        (build.runs, build.failures.into_keys().collect())
    }

    #[test]
    fn runs_that_ship_nothing_are_one_build_only_within_a_batch() {
        let fixed = (None, Some("fixed"), None);
        assert_eq!(main_after(&[fixed, (None, None, None)]), (1, vec![]));
        let batch = [fixed, (Some("b1"), Some("a"), None), (Some("b1"), None, None)];
        assert_eq!(main_after(&batch), (2, vec!["a".into()]));
    }

    #[test]
    fn no_run_of_a_batch_that_failed_against_its_own_name_stands_for_it() {
        let gate = |signature| (Some("b1"), signature, Some("main"));
        let runs = [(None, Some("old"), None), gate(Some("regression")), gate(None)];
        assert_eq!(main_after(&runs), (1, vec!["old".into()]));
    }
}
