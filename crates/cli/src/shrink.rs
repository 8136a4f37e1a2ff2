//! `faultline shrink`: from a failed run to a small plan that fails the same way.
//!
//! The crate `shrink` chooses the runs, and `shrinker` makes them. In simulation, `exact` then finds the seed with which the
//! plan always fails, and the rest of the time goes to experiments on that run.

mod exact;
pub mod in_hunt;
mod measure;
mod other_failures;
pub mod plan_file;
mod shrinker;
mod shrunk;
mod signatures;
mod time_limit;

use std::fs::File;
use std::io::Read;
use std::num::NonZero;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::Duration;

use anyhow::Result;
use controller::OnFailure;
use history::count;
use plan::{Engine, Overrides, Plan};
use record::Record;
use shrink::{Origin, Search};
use verdict::{Facts, RunDir, RunResult, Verdict};

use self::measure::Measurement;
use self::plan_file::{HEADER, PlanFile};
use self::shrinker::Shrinker;
use self::time_limit::{LONG_TIME, seconds};
use crate::claim::require_utf8;
use crate::exit::usage;
use crate::flags::{self, EngineFlag, ModeFlags};
use crate::output::{Output, say};
use crate::run::{Fleet, Group, simulated};
use crate::status_line::StatusLine;

pub use self::other_failures::{OtherFailure, Seen};
pub use self::shrunk::Shrunk;
pub use self::signatures::{shows_any, signatures};
pub use self::time_limit::TimeLimit;

const DEFAULT_FILE: &str = "shrunk.toml";

#[derive(clap::Args)]
pub struct Arguments {
    /// The folder of a run that had a violation or a store failure.
    run: PathBuf,

    /// Where to write the plan. Only an earlier shrunk plan is replaced [default: shrunk.toml, in the run's folder].
    #[arg(long, value_name = "PLAN")]
    out: Option<PathBuf>,

    /// The time limit for shrinking [default: 10m; for a simulated search, 55s with 8 jobs or more, and longer in proportion
    /// with fewer].
    #[arg(long = "for", value_name = "TIME", value_parser = flags::duration)]
    time: Option<Duration>,

    /// How many runs go on at once [default: one for every two cores, for each core in simulation, or as many as the fleet has room for].
    #[arg(long, value_name = "N")]
    jobs: Option<NonZero<usize>>,

    /// Accept only this one of the run's failures [default: any that has the verdict of its first new one].
    #[arg(long, value_name = "SIGNATURE")]
    signature: Option<String>,

    /// Leave a simulated run's faults as they are, and count how often its variations fail, which `hunt --confirm` needs. It
    /// runs the programs that the run's folder has kept.
    // On, a plan that fails too seldom for a rate within a shrink's time gets one. Off because a run is shrunk first. Turn it
    // on when `shrink` or `--confirm` says so. See journal/simulated-shrinking.md.
    #[arg(long, conflicts_with_all = ["engine", "fleet"])]
    measure: bool,

    #[command(flatten)]
    engine: EngineFlag,

    #[command(flatten)]
    mode: ModeFlags,
}

/// The run to shrink, and the resources to use.
pub struct Request<'a> {
    pub run: &'a Path,
    pub out: Option<&'a Path>,
    /// The run's failures to choose among. If there are none, its new ones, or else all.
    pub signatures: &'a [String],
    /// `None` for the engine's default.
    pub time: Option<Duration>,
    pub jobs: Option<NonZero<usize>>,
    pub fleet: Option<Fleet>,
    /// `None` for that of the run.
    pub engine: Option<Engine>,
    pub only_measures: bool,
}

pub fn run(arguments: Arguments, output: Output) -> Result<ExitCode> {
    let Arguments { run, out, time, jobs, signature, measure, engine, mode } = &arguments;
    let (out, signatures, fleet) = (out.as_deref(), signature.as_slice(), mode.access()?);
    let request = Request {
        run,
        out,
        signatures,
        time: *time,
        jobs: *jobs,
        fleet,
        engine: engine.engine,
        only_measures: *measure,
    };
    let shrunk =
        tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(shrink(request))?;
    output.print(&shrunk, || shrunk.render())?;
    Ok(if shrunk.plan.is_some() { ExitCode::SUCCESS } else { ExitCode::from(Verdict::Unknown.exit_code()) })
}

/// The folder of a run that has ended, which may have come from anywhere.
pub fn read_ended(folder: &Path) -> Result<(RunDir, Facts, RunResult)> {
    history::require_plain_files(folder).map_err(usage)?;
    let run_dir = RunDir::at(folder);
    let (facts, result) = (run_dir.facts().map_err(unreadable)?, run_dir.result().map_err(unreadable)?);
    Ok((run_dir, facts, result))
}

fn unreadable(error: anyhow::Error) -> anyhow::Error {
    usage(format!("{error:#}; give the folder of a run that has ended"))
}

pub async fn shrink(request: Request<'_>) -> Result<Shrunk> {
    let (original, facts, result) = read_ended(request.run)?;
    let signatures = signatures(&facts, &result, request.signatures)?;
    let text = original.plan_text().map_err(unreadable)?;
    let overrides = Overrides { engine: request.engine, ..Overrides::default() };
    let plan = match Plan::load_text(&text, &original.plan(), &overrides) {
        // The checkout's files serve only to give the new plan its links.
        Err(_) if request.only_measures && result.trace.is_some() => {
            measure::plan_with_copies(&text, &original.plan(), &simulated::load_pinned(&original)?)?
        }
        loaded => loaded.map_err(usage)?,
    };

    let out = request.out.map_or_else(|| request.run.join(DEFAULT_FILE), Path::to_owned);
    require_utf8(&out)?;
    require_replaceable(&out)?;
    let folder = std::path::absolute(&out)?.with_file_name("");
    let scratch = std::fs::create_dir_all(&folder)
        .and_then(|()| tempfile::Builder::new().prefix(".shrink-").tempdir_in(&folder))
        .map_err(|error| {
            usage(format!("can't write in {} ({error}); give --out another path", folder.display()))
        })?;
    let on_failure =
        if has_other_known_failure(&result, &signatures) { OnFailure::Continue } else { OnFailure::ReadBack };
    let (seen, scratch, out) = (Seen::in_run(&result, &signatures), scratch.path(), out.as_path());
    let (engine, original_steps) = (plan.engine, result.faults.len());
    let shrunk =
        Shrunk { signatures: signatures.clone(), original_steps, ..Shrunk::default() }.without_plan();
    if request.only_measures {
        if result.trace.is_none() || engine.is_real() {
            return Err(usage(
                "--measure needs a simulated run that has ended; shrink a real one again, with more time",
            ));
        }
        let (pinned, group) =
            (simulated::load_pinned(&original)?, Group::new(None, request.jobs, &plan).await?);
        let limit = TimeLimit::new(request.time.or(Some(LONG_TIME)), engine, group.jobs());
        // A shrunk plan's scripts repeat, so its run has more faults than it has steps.
        let scripted = plan.faults.scripts.iter().map(|script| script.steps.len()).sum();
        let original_steps = if plan.faults.kinds.is_empty() { scripted } else { original_steps };
        let shrunk = Shrunk { original_steps, ..shrunk };
        return Measurement { pinned, group, on_failure, shrunk, seen, out, scratch, limit }.make(plan).await;
    }

    let group = Group::new(request.fleet, request.jobs, &plan).await?;
    let (steps, jobs) = (count(original_steps as u64, "step"), count(group.jobs() as u64, "run"));
    say!("shrinking {steps} for {}, with {jobs} at once", signatures.join(" or "));
    let limit = TimeLimit::new(request.time, engine, group.jobs());
    let origin = Origin::of(&facts, &result, &signatures, Record::in_run_folder(request.run).ok().as_ref());
    let search = Search::new(Plan { variation: None, ..plan.clone() }, origin, limit.load_within(limit.time));
    group.examined.skip_replays_of(signatures);
    let (out, line, example) = (PlanFile::at(out), StatusLine::new(), None);
    let last_run =
        seconds(result.cost.total_cpu_s.filter(|_| result.engine.is_simulated()).unwrap_or_default());
    let mut shrinker = Shrinker {
        search,
        engine,
        group,
        on_failure,
        shrunk,
        out,
        scratch,
        limit,
        example,
        last_run,
        seen,
        line,
        repeats: Vec::new(),
    };
    shrinker.search().await?;
    if engine.is_simulated() {
        shrinker.settle_on_a_seed(result.engine.is_simulated().then_some(&plan)).await?;
    }
    shrinker.keep_example();
    if engine.is_simulated() {
        shrinker.explain().await;
    }
    Ok(Shrunk {
        seconds: shrinker.limit.spent().as_secs_f64(),
        cpu_s: shrinker.limit.cpu_seconds(),
        ..shrinker.shrunk
    })
}

/// A trial that ended at such a failure might never come to the one that is wanted.
fn has_other_known_failure(result: &RunResult, wanted: &[String]) -> bool {
    result.failures.iter().any(|failure| failure.known.is_some() && !wanted.contains(&failure.signature))
}

fn require_replaceable(out: &Path) -> Result<()> {
    let mut start = [0; HEADER.len()];
    let mut is_shrunk_plan = || {
        File::open(out).and_then(|mut file| file.read_exact(&mut start)).is_ok() && start == HEADER.as_bytes()
    };
    match out.symlink_metadata().is_ok_and(|found| !found.is_file() || !is_shrunk_plan()) {
        true => Err(usage(format!(
            "{} is there already, and is no shrunk plan; give --out another path",
            out.display()
        ))),
        false => Ok(()),
    }
}
