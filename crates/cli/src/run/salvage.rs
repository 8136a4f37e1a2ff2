//! The verdict of a run that has lost both its controllers, or its machines.

use std::cmp::Reverse;
use std::time::Duration;

use anyhow::Result;
use controller::RunSpec;
use coordination::{Access, Coordinator, RunId};
use record::Manifest;
use tokio::time::timeout;
use tracing::warn;
use verdict::{Analysis, CheckConfig, ConfirmedSoFar, Facts, RunDir, RunResult};

use super::watch::Ending;

const FACTS_TIMEOUT: Duration = Duration::from_secs(5);

/// The run's state in the coordination store. Without it a result reads as if the run had never begun.
pub async fn agreed_facts(id: &RunId, run_spec: &RunSpec, store: &Coordinator) -> Option<Facts> {
    let read = async { timeout(FACTS_TIMEOUT, controller::last_known(id, run_spec, store)).await? };
    read.await.inspect_err(|error| warn!("can't tell how far the run had come: {error:#}")).ok()
}

/// All that is known of a run that died: the `agreed` facts, what its folder and its controllers' copies there hold, and
/// what this command has `seen`. Each may be of another segment, since the coordination store may have been restored from a
/// backup. The `first` facts are the last resort.
pub fn latest_facts(
    run_dir: &RunDir,
    agreed: Option<Facts>,
    seen: ConfirmedSoFar,
    first: impl FnOnce() -> Option<Facts>,
) -> Option<Facts> {
    let folders = [vec![run_dir.clone()], controller::fallback_copies(run_dir)].concat();
    let all = agreed.into_iter().chain(folders.iter().flat_map(RunDir::facts));
    let latest =
        all.map(|facts| run_dir.with_ended_segments(facts)).min_by_key(|it| Reverse(it.earlier.len()));
    let mut facts = latest.or_else(first)?;
    folders.iter().map(RunDir::confirmed).chain([seen]).for_each(|so_far| so_far.add_to(&mut facts));
    Some(facts)
}

/// The manifest of a run whose `ending` has left its recorders running, if it has recorded anything. If too few of them
/// answer, their files may go further than they say. With no manifest, those are read to their ends and judged as a prefix.
pub async fn seal(ending: &Ending, access: &Access, id: &RunId, run_spec: &RunSpec) -> Option<Manifest> {
    let Ending::Leaderless(_) = ending else { return None };
    let sealed = controller::seal_abandoned(access, id, run_spec).await;
    let manifest = sealed.inspect_err(|error| warn!("can't seal the record: {error:#}")).ok()?;
    (!manifest.streams.is_empty() && manifest.proves_every_end()).then_some(manifest)
}

/// Saves the manifest from [`seal`], unless a controller has saved its own.
pub fn save_manifest(manifest: Option<Manifest>, run_dir: &RunDir) {
    if let Some(manifest) = manifest.filter(|_| Manifest::load(&run_dir.record()).is_err())
        && let Err(error) = manifest.save(&run_dir.record())
    {
        warn!("can't save the record's manifest: {error}");
    }
}

/// Decides the verdict from the folder alone, when no controller is left. It is never a pass.
pub fn salvage(facts: &Facts, run_dir: &RunDir) -> Result<RunResult> {
    std::fs::remove_dir_all(run_dir.evidence()).ok();
    let facts = &mut facts.clone();
    run_dir.read_events(facts)?;
    let (facts, check_config) = (&*facts, CheckConfig::after(facts));
    let filed = || {
        run_dir.save_facts(facts)?;
        run_dir.remove_confirmed();
        let (result, analysis) =
            analysis::check_run(run_dir, facts, &check_config, Some(&run_dir.evidence()))?;
        run_dir.save_result(&result, &analysis).map(|()| result)
    };
    // A full disk may be what broke the run, and the verdict can still be printed.
    filed().or_else(|error| {
        let mut facts = facts.clone();
        facts.problems.push(format!("the result could not be saved: {error:#}").into());
        let checked = analysis::check_run(run_dir, &facts, &check_config, None);
        Ok(checked.map(|(result, _)| result).unwrap_or_else(|error| {
            facts.problems.push(format!("the record could not be checked: {error:#}").into());
            let last =
                verdict::conclude(&facts, None, &Analysis::none(&check_config, &verdict::questions(&facts)));
            verdict::segments::join(last, &facts, Vec::new())
        }))
    })
}
