//! `faultline run`: one run, from its plan to its verdict.
//!
//! This process only sets the run up and watches it. The controller does the work, so on a fleet the run
//! continues if this process exits. On one machine the run's agent is a child of this process, and everything
//! ends with it.

mod against;
mod batch;
mod group;
mod hold;
mod interrupts;
mod local;
mod metrics;
mod remote;
mod retrieval;
mod runner;
mod salvage;
mod silence;
pub mod simulated;
mod view;
mod watch;

use std::path::{Path, PathBuf};
use std::process::ExitCode;

use controller::OnFailure;
use coordination::RunId;
use verdict::RunDir;

use crate::ci::{CiFlags, Outcome};
use crate::claim::{Claim, Purpose};
use crate::exit::usage;
use crate::flags::{FetchFlags, FleetFlags, ModeFlags, PlanFlags};
use crate::folder::new_under_runs;
use crate::nights;
use crate::output::Output;
use crate::summary::announce;

pub use self::group::{Event, Finished, Group, Running, runs_at_once};
pub use self::interrupts::Interrupts;
pub use self::local::{PrivateAgent, run_on};
pub use self::metrics::{Metrics, add_failures};
pub use self::remote::{Fleet, fetch_ended};
pub use self::retrieval::Retrieved;
pub use self::runner::{Options, Runner};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    plan: PlanFlags,

    /// End the run at the first confirmed violation, or a minute after the first store failure.
    // On, a failing run ends soon: five seeded bugs had their first witness after 0.7 to 19.3 s. Off because later bugs
    // go unseen, and with no final reads a lost write may be called a stale read. Turn it on when only the exit code
    // matters. See journal/checking-live.md, journal/shrinking.md and journal/store-failures.md.
    #[arg(long)]
    fail_fast: bool,

    /// End the load at the first failure, and leave the cluster up until Ctrl-C, with commands to enter its nodes.
    // On, a failed store can be examined as it is. Off because the command then waits for a person. Turn it on at a
    // terminal, for a failure that recurs. See journal/evidence-of-real-runs.md.
    #[arg(long)]
    hold: bool,

    /// Take the failures of an earlier build as known, and list those that are gone. Give the folder of that build's runs
    /// or hunt or, on a fleet, its --build.
    #[arg(long, value_name = "BUILD")]
    against: Option<String>,

    #[command(flatten)]
    mode: ModeFlags,

    #[command(flatten)]
    ci: CiFlags,

    #[command(flatten)]
    sweep: batch::Sweep,
}

#[derive(clap::Args)]
pub struct Attach {
    /// The id of the run or the hunt, as `faultline fleet runs` lists it.
    run: RunId,

    /// Where to keep the run once it has ended [default: its id, under runs/].
    #[arg(long, value_name = "DIR")]
    out: Option<PathBuf>,

    #[command(flatten)]
    fetch: FetchFlags,

    #[command(flatten)]
    flags: FleetFlags,

    #[command(flatten)]
    ci: CiFlags,
}

pub fn run(arguments: Arguments, output: Output) -> anyhow::Result<ExitCode> {
    let Arguments { plan: flags, fail_fast, hold, against, mode, ci, sweep } = arguments;
    let variants = sweep.variants(&flags.file, &flags.overrides())?;
    let plan = match &variants {
        Some(variants) => variants[0].plan.clone(),
        None => flags.load()?,
    };
    let fleet = mode.access()?;
    if hold && (fleet.is_some() || variants.is_some() || plan.engine.is_simulated()) {
        return Err(usage(
            "--hold is for one real run on this machine; to look inside a simulated run, use `faultline replay --until`",
        ));
    }
    let on_failure = match (fail_fast, hold) {
        (true, _) => OnFailure::Stop,
        (false, true) => OnFailure::ReadBack,
        (false, false) => OnFailure::Continue,
    };
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let against = against.map(|build| runtime.block_on(against::find(&build, &plan, fleet.as_ref())));
    let runner = Runner {
        fleet,
        corpus: flags.corpus.clone(),
        options: Options {
            on_failure,
            holds_cluster: hold,
            against: against.transpose()?,
            code_coverage: flags.meter(),
            metrics: flags.serve_metrics()?,
            ..Options::default()
        },
    };
    let folder = flags.out.unwrap_or_else(|| new_under_runs(&plan.name));
    let _claim = Claim::of(&folder, Purpose::Runs)?;

    runtime.block_on(async {
        if let Some(variants) = variants {
            let batch = batch::run(variants, &runner, &folder, output).await?;
            let results: Vec<_> = batch.runs().iter().map(|run| &run.result).collect();
            return Ok(ci
                .conclude(&Outcome::of(&plan.name, &results, !batch.left_out().is_empty(), &folder))
                .await);
        }
        let result = runner.run(plan.clone(), &RunId::random(), &RunDir::at(&folder)).await?;
        announce(&result, Some(&folder), output)?;
        Ok(ci.conclude(&Outcome::of(&plan.name, &[&result], false, &folder)).await)
    })
}

/// `faultline fleet attach`, which ends as `faultline run` would have.
pub async fn attach(
    Attach { run, out, fetch, flags, ci }: Attach,
    output: Output,
) -> anyhow::Result<ExitCode> {
    let access = flags.access()?;
    let run_dir = RunDir::at(out.unwrap_or_else(|| Path::new("runs").join(run.as_str())));
    let _claim = Claim::of(run_dir.folder(), Purpose::Runs)?;
    if crate::hunt::fleet::is_hunt(&run) {
        return crate::hunt::fleet::attach(&access, &run, (fetch.limit, run_dir.folder()), &ci, output).await;
    }
    let team = access.team().map_err(usage)?;
    let mut result = remote::attach(&access, &run, fetch.limit, &run_dir).await?;
    if let Some(gate) = nights::pending_gate(&team, &run, &result, &run_dir).await? {
        against::judge(&gate, &mut result, &run_dir);
    }
    nights::record_run(&access, &run, &result, &run_dir).await;
    announce(&result, Some(run_dir.folder()), output)?;
    Ok(ci.conclude(&Outcome::of(&result.run.name, &[&result], false, run_dir.folder())).await)
}
