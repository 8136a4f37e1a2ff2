//! `faultline fleet cancel`, `fetch` and `delete`.

use std::path::{Path, PathBuf};

use agent::{Reservation, Survey, archive};
use coordination::{Access, CANCELLED, Claim, RunId, Team};
use rpc::Identity;
use serde_json::json;

use crate::claim::{self, Purpose};
use crate::exit;
use crate::flags::FleetFlags;
use crate::folder::add_report;
use crate::output::Output;

#[derive(clap::Args)]
pub struct Cancel {
    /// The run's id, as `faultline fleet runs` lists it.
    run: RunId,

    /// Free the run's machines at once. The run then reaches no verdict and is not archived.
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

    /// If the run died before it was archived, archive what is left, so that it can be pruned.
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
    if !archive::delete(&access, &team, run).await.map_err(exit::usage)? {
        return Err(exit::usage(format!("no machine has anything of run {run} of team {team}")));
    }
    output.print(&json!({"deleted": run}), || format!("Run {run} has been deleted.\n"))
}

pub async fn cancel(Cancel { run, force, flags }: &Cancel, output: Output) -> anyhow::Result<()> {
    let access = flags.access()?;
    let Some(claim) = claim_of(&access, run).await? else {
        return Err(exit::usage(format!(
            "you have no run {run} under way; `faultline fleet runs` lists them"
        )));
    };
    let freed = *force || claim.is_waiting();
    match access.credentials.identity()? {
        _ if !freed => access.store.of_run(&claim.team, run).put(&CANCELLED, &()).await?,
        Identity::Operator => Claim::release(&access.store, &claim.team, run).await?,
        _ => Reservation::release(&access, run).await?,
    }
    let summary = if freed { "has been stopped" } else { "will heal its faults, reach a verdict and stop" };
    output.print(&json!({"cancelled": run, "freed": freed}), || format!("Run {run} {summary}.\n"))
}

pub async fn fetch(Fetch { run, out, archive, flags }: &Fetch, output: Output) -> anyhow::Result<()> {
    let access = flags.access()?;
    access.credentials.team().map_err(exit::usage)?;
    let folder = out.clone().unwrap_or_else(|| Path::new("runs").join(run.as_str()));
    let _claim = claim::Claim::of(&folder, Purpose::Runs)?;
    let whole = archive::fetch(&access, run, &folder).await?;
    if !whole {
        if claim_of(&access, run).await?.is_some() {
            return Err(exit::usage(format!(
                "run {run} has not ended; `faultline fleet attach` waits for it"
            )));
        }
        archive::salvage(&access, run, &folder).await.map_err(exit::usage)?;
        if *archive {
            archive::save(&access, run, &folder, &[]).await?;
        }
    }
    if report::html::holds_result(&folder) {
        add_report(&folder);
    }
    let what = if whole { "Run" } else { "It was never archived. What is left of run" };
    let result = json!({"run": run, "folder": folder, "from_archive": whole});
    output.print(&result, || format!("{what} {run} is in {}.\n", folder.display()))
}

async fn claim_of(access: &Access, run: &RunId) -> anyhow::Result<Option<Claim>> {
    Ok(Survey::take(access).await?.claims.into_iter().find(|claim| claim.run == *run))
}
