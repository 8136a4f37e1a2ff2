//! `faultline replay`: makes a simulated run again from its folder, and says whether it was identical. It can also stop
//! the run, and look inside.

mod gdb;
mod looking;
mod probes;
mod until;

use std::fs;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::Result;
use controller::{Mode, Unfit};
use coordination::RunId;
use futures::FutureExt;
use futures::future::OptionFuture;
use history::Time;
use results::timeline::Entry;
use serde::Serialize;
use sim_debugger::{Findings, Inspection, Until};
use simulated_run::{
    Difference, Inputs, Parent, Pinned, changed_system_files, first_difference, first_difference_so_far,
};
use verdict::{RunDir, RunResult, Verdict};

use self::looking::{Look, Looking, Seen};
use crate::claim::{Claim, Purpose};
use crate::exit::usage;
use crate::output::Output;
use crate::run::{Interrupts, Options, simulated};
use crate::summary;
use crate::version::BUILD;

pub use self::until::command_to_look;

const INTERRUPTED: &str = "the replay was interrupted";

#[derive(clap::Args)]
pub struct Arguments {
    /// The folder of a run that was made with `--engine simulated`.
    #[arg(value_name = "RUN")]
    folder: PathBuf,

    /// Where to keep the replay's own record, logs and result [default: nowhere].
    #[arg(long, value_name = "DIR")]
    out: Option<PathBuf>,

    #[command(flatten)]
    looking: Looking,
}

#[derive(Serialize)]
struct Replayed {
    /// The run's own, if the replay was stopped.
    verdict: Verdict,
    headline: String,
    trace: Option<String>,
    /// Whether the trace, the history and the verdict are those of the run. Of a replay that was stopped, only the trace so far.
    identical: bool,
    original_trace: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    first_difference: Option<Difference>,
    /// What is known to be other than it was in the run.
    changed: Vec<String>,
    #[serde(flatten)]
    seen: Seen,
}

pub fn run(Arguments { folder, out, looking }: Arguments, output: Output) -> Result<ExitCode> {
    let run_dir = RunDir::at(&folder);
    let original = run_dir
        .result()
        .map_err(|error| usage(format!("{error:#}; give the folder of a run that has ended")))?;
    let Some(original_trace) = original.trace.clone() else {
        return Err(usage(match original.engine.is_real() {
            true => {
                "only a simulated run can be replayed; to try a real one's faults again, run its schedule.toml"
            }
            false => "that run's supervisor did not reach its end, so it has no trace; run its plan.toml",
        }));
    };
    let pinned = simulated::load_pinned(&run_dir)?;

    let look = looking.prepare(&run_dir, &original, &pinned)?;

    let scratch = scratch_folder()?;
    let replay_dir = RunDir::at(out.as_deref().unwrap_or(scratch.path()));
    let _claim = Claim::of(replay_dir.folder(), Purpose::Runs)?;
    let copy = pinned.pin_with(Inputs { build: BUILD.into(), ..pinned.inputs.clone() }, &replay_dir)?;
    let (result, findings) =
        tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
            let mut interrupts = Interrupts::catch(Mode::Local, None)?;
            let Some(look) = &look else {
                let options = Options::default();
                let result =
                    simulated::conduct(&copy, &RunId::random(), &options, &replay_dir, &mut interrupts).await;
                // The signal has cancelled the replay, so it would differ from its run.
                anyhow::ensure!(!interrupts.has_had_signal, INTERRUPTED);
                return anyhow::Ok((Some(result?), None));
            };
            let findings = look_until_interrupt(look, &replay_dir, interrupts).await?;
            let has_ended = findings.stopped_at.is_none() && findings.error.is_none();
            Ok((has_ended.then(|| replay_dir.result()).transpose()?, Some(findings)))
        })?;

    let result =
        result.map(|result| simulated::with_control_of(&run_dir, result, &replay_dir)).transpose()?;
    if let Some((result, out)) = result.as_ref().zip(out.as_ref()) {
        crate::folder::publish(result, out);
    }
    let (trace, first_difference) = match &result {
        Some(result) => {
            (result.trace.clone(), first_difference((&run_dir, &original), (&replay_dir, result))?)
        }
        None => first_difference_so_far(&run_dir, &replay_dir)?,
    };
    let seen = match look.zip(findings).map(|(look, findings)| look.conclude(findings, &run_dir)) {
        // A replay that has parted from its run may never reach the stop, and the difference is then what matters.
        Some(Err(_)) if first_difference.is_some() => Seen::default(),
        seen => seen.transpose()?.unwrap_or_default(),
    };
    let result = result.unwrap_or(original);
    let replayed = Replayed {
        verdict: result.run_verdict.verdict(),
        headline: result.run_verdict.headline().to_owned(),
        trace,
        identical: first_difference.is_none(),
        original_trace,
        first_difference,
        changed: changes(&pinned, &run_dir, &replay_dir)?,
        seen,
    };
    output.print(&replayed, || render(&replayed, &result, &folder))?;
    Ok(ExitCode::from(if replayed.identical { replayed.verdict.exit_code() } else { verdict::EXIT_INTERNAL }))
}

/// The messages, syncs and log lines within a `window` of the run that these `inputs` make with the files that are `pinned`.
pub async fn timeline(pinned: &Pinned, inputs: Inputs, window: Range<Time>) -> Result<Vec<Entry>> {
    let scratch = scratch_folder()?;
    let (run_dir, [from, until]) =
        (RunDir::at(scratch.path()), [window.start, window.end].map(|it| it.since(Time(0))));
    pinned.pin_with(inputs, &run_dir)?;
    let inspection =
        Inspection { from, until: Some(Until::Time(until)), has_timeline: true, ..Inspection::default() };
    let Findings { timeline, error, .. } = inspect(&run_dir, &inspection).await?;
    error.map_or(Ok(timeline), |error| Err(anyhow::anyhow!(error)))
}

async fn look_until_interrupt(look: &Look, run_dir: &RunDir, mut interrupts: Interrupts) -> Result<Findings> {
    let mut inspecting = std::pin::pin!(inspect(run_dir, &look.inspection));
    let gdb = OptionFuture::from(look.gdb.as_ref().map(async |gdb| gdb.await_stop().map(|()| gdb).await));
    tokio::select! {
        findings = &mut inspecting => findings,
        () = interrupts.next() => anyhow::bail!(INTERRUPTED),
        // From here on Ctrl-C is gdb's. The replay ends soon after gdb does.
        Some(gdb) = gdb => tokio::try_join!(inspecting, gdb.run()).map(|(findings, ())| findings),
    }
}

fn scratch_folder() -> std::io::Result<tempfile::TempDir> {
    tempfile::Builder::new().prefix("faultline-replay-").tempdir()
}

/// Makes the run that is pinned in `run_dir`, up to the inspection's stop.
async fn inspect(run_dir: &RunDir, inspection: &Inspection) -> Result<Findings> {
    simulated_run::ask_for_inspection(run_dir, inspection)?;
    let mut supervisor =
        Parent::ThisProcess.start(&RunId::random(), &Pinned::load(run_dir)?, run_dir).await?;
    let as_usage = |error: anyhow::Error| if error.is::<Unfit>() { usage(error) } else { error };
    while supervisor.next_status().await.map_err(as_usage)?.is_some() {}
    fs::remove_dir_all(run_dir.folder().join(controller::WORK)).ok();
    run_dir.remove_confirmed();
    simulated_run::take_findings(run_dir)
}

fn changes(pinned: &Pinned, run: &RunDir, replay: &RunDir) -> Result<Vec<String>> {
    let build = &pinned.inputs.build;
    let of_build = (build != BUILD)
        .then(|| format!("the run was made by build {build} of Faultline, and this is {BUILD}"));
    let of_files =
        pinned.changed_files()?.into_iter().map(|name| format!("simulation/files/{name} has been changed"));
    let of_system = changed_system_files(run, replay)
        .into_iter()
        .map(|path| format!("{path} is not the one that the run had"));
    Ok(of_build.into_iter().chain(of_files).chain(of_system).collect())
}

fn render(replayed: &Replayed, result: &RunResult, folder: &Path) -> String {
    let trace = replayed.trace.as_deref().unwrap_or("none");
    let mut rows = vec![match replayed.identical {
        true => ("replay", format!("identical, with trace {trace}")),
        false => {
            ("replay", format!("NOT identical: trace {trace}, where the run had {}", replayed.original_trace))
        }
    }];
    rows.extend(replayed.changed.iter().map(|change| ("changed", change.clone())));
    let text = match replayed.seen.rows() {
        seen if seen.is_empty() => {
            rows.extend(command_to_look(result, folder).map(|command| ("to look", command)));
            summary::render(&result.run_verdict, &result.header(), &rows, &result.store_failures)
        }
        seen => {
            let table = summary::table(&result.run_verdict, &[rows, seen].concat());
            format!("{}{table}\n{}", replayed.seen.listing(), replayed.seen.commands())
        }
    };
    text + &replayed.first_difference.as_ref().map(|difference| format!("\n{difference}")).unwrap_or_default()
}
