//! `faultline selftest`: checks that the tester catches the reference store's seeded bugs, and reports
//! nothing else.
//!
//! Each trial is a whole `faultline run`, started as a user would start it and judged by what it
//! prints. The plan is chosen by the models of the bug's data and disk, and by whether it needs operator actions, so
//! it knows nothing of where to look.

mod table;
#[cfg(test)]
mod tests;
mod trial;

use std::num::NonZero;
use std::path::{Path, PathBuf};
use std::process::{Command, ExitCode};

use anyhow::{Context, ensure};
use controller::Mode;
use futures::{StreamExt, TryStreamExt, stream};
use tokio_util::sync::CancellationToken;

use self::table::Table;
use self::trial::{Runner, Subject, Trial};
use crate::exit;
use crate::flags::EngineFlag;
use crate::output::{Output, say};
use crate::run::{Interrupts, runs_at_once};

const REFSTORE: &str = "faultline-refstore";

#[derive(clap::Args)]
pub struct Arguments {
    /// Test only this bug and its control; may be repeated. `none` is every control alone.
    #[arg(long, value_name = "NAME")]
    bug: Vec<String>,
    /// How many seeds each bug and each control is run on.
    #[arg(long, value_name = "N", default_value = "3")]
    seeds: NonZero<u32>,
    /// The first of those seeds.
    #[arg(long, value_name = "N", default_value_t = 1)]
    first_seed: u32,
    #[command(flatten)]
    engine: EngineFlag,
    /// Print the bugs' names, one a line.
    #[arg(long)]
    list: bool,
    /// How many runs go on at once [default: one for every two cores, or for each core in simulation].
    #[arg(long, value_name = "N")]
    jobs: Option<NonZero<usize>>,
    /// Where to keep the runs that go wrong [default: a temporary folder].
    #[arg(long, value_name = "DIR")]
    out: Option<PathBuf>,
}

pub fn run(arguments: Arguments, output: Output) -> anyhow::Result<ExitCode> {
    let faultline = std::env::current_exe()?;
    let bugs = catalogue(&faultline)?;
    if arguments.list {
        let names: Vec<&str> = bugs.iter().map(|subject| subject.bug.as_str()).collect();
        output.print(&serde_json::json!({ "bugs": names }), || names.join("\n") + "\n")?;
        return Ok(ExitCode::SUCCESS);
    }
    let subjects = choose(&bugs, &arguments.bug)?;
    let engine = arguments.engine.engine.unwrap_or_default();
    let runner = Runner::new(faultline, engine, arguments.out.as_deref())?;
    let seeds = (0..arguments.seeds.get()).map(|nth| u64::from(arguments.first_seed) + u64::from(nth));
    let jobs = arguments.jobs.map_or(runs_at_once(engine)?, NonZero::get);

    let wanted = subjects.iter().flat_map(|subject| seeds.clone().map(move |seed| (subject, seed)));
    let interrupted = CancellationToken::new();
    let trials = stream::iter(wanted.take_while(|_| !interrupted.is_cancelled()))
        .map(|(subject, seed)| runner.run(subject, seed, &interrupted))
        .buffer_unordered(jobs)
        .try_filter_map(futures::future::ok)
        .inspect_ok(|trial| say!("{trial}"));
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let trials: Vec<Trial> = runtime.block_on(async {
        let (mut interrupts, interrupted) = (Interrupts::catch(Mode::Local, None)?, interrupted.clone());
        tokio::spawn(async move {
            interrupts.next().await;
            interrupted.cancel();
        });
        trials.try_collect().await
    })?;
    if interrupted.is_cancelled() {
        const MESSAGE: &str = "the selftest was interrupted, and its runs have ended";
        say!("{MESSAGE}");
        output.print(&exit::as_json(MESSAGE, 1), String::new)?;
        return Ok(ExitCode::FAILURE);
    }

    let table = Table::of(&subjects, &trials);
    output.print(&table, || table.to_string())?;
    Ok(if table.passed { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

/// Asks the reference store for its list of bugs, since the tester treats it as a black box.
fn catalogue(faultline: &Path) -> anyhow::Result<Vec<Subject>> {
    let beside = faultline.with_file_name(REFSTORE);
    let program = if beside.exists() { beside } else { REFSTORE.into() };
    let listed = Command::new(program).arg("--list-bugs").output().map_err(|error| {
        exit::usage(format!("can't run {REFSTORE} ({error}); install it beside faultline or on the PATH"))
    })?;
    ensure!(listed.status.success(), "{REFSTORE} --list-bugs ended with {}", listed.status);
    let bugs = serde_json::Deserializer::from_slice(&listed.stdout).into_iter();
    let bugs: Vec<Subject> = bugs.collect::<Result<_, _>>().context("can't read the list of bugs")?;
    ensure!(!bugs.is_empty(), "{REFSTORE} lists no bugs");
    Ok(bugs)
}

/// The named bugs, or else all, after a control for each of their models. The controls take longest,
/// so they go first.
fn choose(bugs: &[Subject], names: &[String]) -> anyhow::Result<Vec<Subject>> {
    let is_known =
        |name: &&String| *name == Subject::CLEAN || bugs.iter().any(|subject| subject.bug == **name);
    if let Some(unknown) = names.iter().find(|name| !is_known(name)) {
        return Err(exit::usage(format!(
            "no bug is called {unknown}; `faultline selftest --list` names them"
        )));
    }
    let named = |bug: &str| names.is_empty() || names.iter().any(|name| name == bug);
    let mut subjects = Vec::new();
    for subject in bugs.iter().filter(|subject| named(&subject.bug) || named(Subject::CLEAN)) {
        let control = subject.control();
        if !subjects.contains(&control) {
            subjects.push(control);
        }
    }
    subjects.extend(bugs.iter().filter(|subject| named(&subject.bug)).cloned());
    Ok(subjects)
}
