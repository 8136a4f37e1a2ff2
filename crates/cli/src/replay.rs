//! `faultline replay`: makes a simulated run again from its folder, and says whether it was identical.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Result;
use controller::Mode;
use coordination::RunId;
use serde::Serialize;
use simulated_run::{Difference, Pinned, changed_system_files, first_difference};
use verdict::{RunDir, RunResult, Verdict};

use crate::claim::{Claim, Purpose};
use crate::exit::usage;
use crate::output::Output;
use crate::run::{Interrupts, Options, simulated};
use crate::summary;
use crate::version::BUILD;

#[derive(clap::Args)]
pub struct Arguments {
    /// The folder of a run that was made with `--engine simulated`.
    #[arg(value_name = "RUN")]
    folder: PathBuf,

    /// Where to keep the replay's own record, logs and result [default: nowhere].
    #[arg(long, value_name = "DIR")]
    out: Option<PathBuf>,
}

#[derive(Serialize)]
struct Replayed {
    verdict: Verdict,
    headline: String,
    trace: Option<String>,
    /// Whether the trace, the history and the verdict are those of the run.
    identical: bool,
    original_trace: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    first_difference: Option<Difference>,
    /// What is known to be other than it was in the run.
    changed: Vec<String>,
}

pub fn run(Arguments { folder, out }: Arguments, output: Output) -> Result<ExitCode> {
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
    let pinned = Pinned::load(&run_dir).and_then(|pinned| pinned.check().map(|()| pinned)).map_err(usage)?;
    simulated_run::installed_programs().map_err(usage)?;

    let scratch = tempfile::Builder::new().prefix("faultline-replay-").tempdir()?;
    let replay_dir = RunDir::at(out.as_deref().unwrap_or(scratch.path()));
    let _claim = Claim::of(replay_dir.folder(), Purpose::Runs)?;
    let result = tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
        let (inputs, mut interrupts) = (pinned.inputs.clone(), Interrupts::catch(Mode::Local, None)?);
        let copy = pinned.pin_with(simulated_run::Inputs { build: BUILD.into(), ..inputs }, &replay_dir)?;
        simulated::conduct(&copy, &RunId::random(), &Options::default(), &replay_dir, &mut interrupts).await
    })?;
    let result = simulated::with_control_of(&run_dir, result, &replay_dir)?;
    if let Some(out) = &out {
        crate::folder::publish(&result, out);
    }

    let first_difference = first_difference((&run_dir, &original), (&replay_dir, &result))?;
    let replayed = Replayed {
        verdict: result.run_verdict.verdict(),
        headline: result.run_verdict.headline().to_owned(),
        trace: result.trace.clone(),
        identical: first_difference.is_none(),
        original_trace,
        first_difference,
        changed: changes(&pinned, &run_dir, &replay_dir)?,
    };
    output.print(&replayed, || render(&replayed, &result))?;
    Ok(ExitCode::from(if replayed.identical { replayed.verdict.exit_code() } else { verdict::EXIT_INTERNAL }))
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

fn render(replayed: &Replayed, result: &RunResult) -> String {
    let trace = replayed.trace.as_deref().unwrap_or("none");
    let mut rows = vec![match replayed.identical {
        true => ("replay", format!("identical, with trace {trace}")),
        false => {
            ("replay", format!("NOT identical: trace {trace}, where the run had {}", replayed.original_trace))
        }
    }];
    rows.extend(replayed.changed.iter().map(|change| ("changed", change.clone())));
    let text = summary::render(&result.run_verdict, &result.header(), &rows, &result.store_failures);
    text + &replayed.first_difference.as_ref().map(|difference| format!("\n{difference}")).unwrap_or_default()
}
