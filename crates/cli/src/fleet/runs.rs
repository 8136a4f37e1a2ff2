//! `faultline fleet cancel`, `fetch` and `delete`.

use std::path::{Path, PathBuf};

use agent::archive::{Archive, Deletion};
use agent::{Reservation, Survey};
use anyhow::ensure;
use controller::RunSpec;
use coordination::{Access, Claim, MachineName, RunId, Team, cancellation};
use rpc::Identity;
use serde_json::json;
use tracing::warn;
use verdict::RunDir;

use crate::claim::{self, Purpose};
use crate::exit;
use crate::flags::FleetFlags;
use crate::folder::add_report;
use crate::hunt::fleet::{is_hunt, manage};
use crate::nights;
use crate::output::Output;
use crate::run::Retrieved;

#[derive(clap::Args)]
pub struct Cancel {
    /// The run's id, as `faultline fleet runs` lists it.
    run: RunId,

    /// Free the run's machines at once. The run then reaches no verdict and is not archived.
    // On, the machines don't wait for the verdict or the archive, which a silent bucket holds up for 120 s; the usual
    // saving was not measured. Off because the run gets neither. Turn it on for a run that is stuck, or whose result
    // nobody needs. See journal/bugs/O-6-silent-bucket.md.
    #[arg(long)]
    force: bool,

    #[command(flatten)]
    flags: FleetFlags,
}

#[derive(clap::Args)]
pub struct Fetch {
    /// The run's id, as `faultline fleet runs` lists it.
    run: RunId,

    /// Where to put the run's folder [default: its id, under runs/].
    #[arg(long, value_name = "DIR")]
    out: Option<PathBuf>,

    /// Archive whatever the run's archive lacks, so that the machines that gave their files can prune it.
    // On, files that only one machine has get into the archive; no gain was measured. Off because it uploads the run
    // again, and lets those machines delete their files, where a fetch otherwise only copies. Turn it on for a run that
    // died, or was archived while a machine was away. See journal/bugs/F-6-absent-machine-pruned.md.
    #[arg(long)]
    archive: bool,

    #[command(flatten)]
    flags: FleetFlags,
}

#[derive(clap::Args)]
pub struct Delete {
    /// The run's id, as `faultline fleet runs` lists it.
    run: RunId,

    /// The team that owns the run. Only the operator needs this.
    #[arg(long, value_name = "NAME")]
    team: Option<Team>,

    #[command(flatten)]
    flags: FleetFlags,
}

pub async fn delete(Delete { run, team, flags }: &Delete, output: Output) -> anyhow::Result<()> {
    let access = flags.access()?;
    let team = team.clone().or(access.credentials.team().ok());
    let team = team.ok_or_else(|| exit::usage("give --team, to say whose run it is"))?;
    if !is_hunt(run) {
        if !delete_run(&access, &team, run).await? {
            return Err(exit::usage(format!("no machine has anything of run {run} of team {team}")));
        }
        return output.print(&json!({"deleted": run}), || format!("Run {run} has been deleted.\n"));
    }
    for kept in manage::kept_runs(&access, &team, run).await? {
        delete_run(&access, &team, &kept).await?;
    }
    manage::forget(&access.store, &team, run).await?;
    output.print(&json!({"deleted": run}), || format!("{run} has been deleted, with its runs.\n"))
}

/// Returns whether the fleet had anything of the run.
async fn delete_run(access: &Access, team: &Team, run: &RunId) -> anyhow::Result<bool> {
    if claim_of(access, run).await?.is_some_and(|claim| claim.team == *team) {
        return Err(exit::usage(format!("run {run} has not ended; cancel it first")));
    }
    // A spec that another build wrote may be unreadable, and the run must still be deletable.
    let run_spec = RunSpec::load(&access.store.of_run(team, run)).await.unwrap_or_default();
    let machines = run_spec.as_ref().map(RunSpec::machine_names).unwrap_or_default();
    let Deletion { was_found, pending } =
        Archive::of_team(access, team, run).delete(&machines).await.map_err(exit::usage)?;
    nights::forget(&access.store.of_team(team), run).await?;
    let pending: Vec<_> = pending.iter().map(MachineName::as_str).collect();
    ensure!(
        pending.is_empty(),
        "run {run} can no longer be fetched, but may still have files on {}, which did not confirm the deletion. \
         A machine that was away deletes its files by itself; run this command again once they are all back",
        pending.join(", ")
    );
    Ok(was_found)
}

pub async fn cancel(Cancel { run, force, flags }: &Cancel, output: Output) -> anyhow::Result<()> {
    let access = flags.access()?;
    if is_hunt(run) {
        manage::cancel(&access, run).await?;
        return output.print(&json!({"cancelled": run, "freed": false}), || {
            format!("{run} will end its runs and stop.\n")
        });
    }
    let Some(claim) = claim_of(&access, run).await? else {
        return Err(exit::usage(format!(
            "you have no run {run} under way; `faultline fleet runs` lists them"
        )));
    };
    let freed = *force || claim.is_waiting();
    if !claim.is_waiting() && !cancellation::request(&access.store.of_run(&claim.team, run)).await? {
        let late = format!("too late to cancel run {run}: it has its verdict, which may be a pass");
        if !freed {
            return Err(exit::usage(format!("{late}; `faultline fleet attach {run}` shows it")));
        }
        warn!("{late}");
    }
    match access.credentials.identity()? {
        _ if !freed => {}
        Identity::Operator => Claim::release(&access.store, &claim.team, run).await?,
        _ => Reservation::release(&access, run).await?,
    }
    let summary = if freed { "has been stopped" } else { "will heal its faults, reach a verdict and stop" };
    output.print(&json!({"cancelled": run, "freed": freed}), || format!("Run {run} {summary}.\n"))
}

pub async fn fetch(Fetch { run, out, archive, flags }: &Fetch, output: Output) -> anyhow::Result<()> {
    let access = flags.access()?;
    access.credentials.team().map_err(exit::usage)?;
    if is_hunt(run) {
        return Err(exit::usage(format!("{run} is a hunt; `faultline fleet attach {run}` fetches it")));
    }
    let folder = out.clone().unwrap_or_else(|| Path::new("runs").join(run.as_str()));
    let _claim = claim::Claim::of(&folder, Purpose::Runs)?;
    if Archive::of(&access, run)?.entry().await?.is_none() && claim_of(&access, run).await?.is_some() {
        return Err(exit::usage(format!("run {run} has not ended; `faultline fleet attach` waits for it")));
    }
    let run_spec = RunSpec::load(&access.run(run)?).await?;
    let run_dir = RunDir::at(&folder);
    let retrieved = Retrieved::bring(&access, run, run_spec.as_ref(), &run_dir, &[]).await?;
    let decided =
        retrieved.decide(&access, run_spec.as_ref(), Default::default(), results::Problem::NoResult).await?;
    // Such a pass gets no report. Nor is it archived again, since a trimmed run's new attempt would not show what it lacks.
    retrieved.refuse_unsealed_pass()?;
    let has_facts = decided.is_none_or(|decided| decided.has_facts);
    if report::html::holds_result(&folder) {
        add_report(&folder);
    }
    let retrieval = &retrieved.retrieval;
    if *archive && retrieval.adds_to_archive() {
        ensure!(
            has_facts,
            "run {run} is not archived, since its facts could not be read from etcd; try again"
        );
        Archive::of(&access, run)?.save_retrieved(retrieval, &folder).await?;
    } else if retrieval.archived.is_none() {
        warn!("run {run} is not recorded as archived; `faultline fleet fetch --archive` archives it");
    }
    let whole = retrieved.ensure_whole();
    if let Ok(result) = run_dir.result() {
        nights::record_run(&access, run, &result, &run_dir).await;
    }
    whole?;
    let is_archived = retrieval.archived.is_some();
    let what = if is_archived { "Run" } else { "It was never archived. What is left of run" };
    let result = json!({"run": run, "folder": folder, "from_archive": is_archived});
    output.print(&result, || format!("{what} {run} is in {}.\n", folder.display()))
}

async fn claim_of(access: &Access, run: &RunId) -> anyhow::Result<Option<Claim>> {
    Ok(Survey::take(access).await?.claims.into_iter().find(|claim| claim.run == *run))
}
