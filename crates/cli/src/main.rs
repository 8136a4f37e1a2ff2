//! The `faultline` command: arguments, progress and exit codes. One module for each subcommand,
//! beside the few that they share: `claim`, `exit`, `flags`, `folder`, `output` and `summary`.
//!
//! No thread or runtime is started here, since some subcommands must change namespaces first.

// The standard macros panic if the reader has gone. `output` has what to use instead.
#![deny(clippy::print_stderr, clippy::print_stdout)]

mod agent;
mod agent_metrics;
mod check;
mod ci;
mod claim;
mod code_coverage;
mod compare;
mod conform;
mod corpus;
mod doctor;
mod exit;
mod explain;
mod export;
mod flags;
mod fleet;
mod folder;
mod hunt;
mod init;
mod nights;
mod output;
mod reference;
mod render;
mod replay;
mod report;
mod role;
mod run;
mod selftest;
mod shrink;
mod status_line;
mod summary;
mod template_limits;
mod version;

use std::panic::{self, AssertUnwindSafe};
use std::path::PathBuf;
use std::process::ExitCode;

use clap::{CommandFactory, Parser, Subcommand};
use coordination::{RoleKind, RunId};
use verdict::RunDir;

use crate::output::Output;

/// Runs a replicated store under faults, and checks whether it kept its consistency guarantees.
#[derive(Parser)]
#[command(version = version::BUILD, after_help = reference::after_help())]
struct Arguments {
    #[command(subcommand)]
    command: Command,

    /// Print exactly one JSON object on stdout, in place of the summary.
    // On, a script gets the result or the error in a stable form; no gain was measured. Off because the summary is for
    // people. Turn it on whenever a program reads the output. No journal entry covers it.
    #[arg(long, global = true)]
    json: bool,
}

#[derive(Subcommand)]
enum Command {
    /// Run a store under faults, from a plan to a verdict.
    Run(run::Arguments),
    /// Make many short runs of one plan side by side, and list the distinct failures.
    Hunt(hunt::Arguments),
    /// Reduce a failed run to a small plan that fails the same way.
    Shrink(shrink::Arguments),
    /// Find by experiment which faults a simulated failure needed, and when it became certain.
    Explain(explain::Arguments),
    /// Make a simulated run again, and say whether it was identical.
    Replay(replay::Arguments),
    /// Check a history that is already recorded, or a run again.
    Check(check::Arguments),
    /// Explain a result on one page, or list a folder of results.
    Report(report::Arguments),
    /// Show what differs between two runs.
    Compare(compare::Arguments),
    /// Write a run's history for other tools.
    Export(export::Arguments),
    /// Test the tester, on the reference store's seeded bugs.
    Selftest(selftest::Arguments),
    /// Write a plan and an adapter to start from.
    Init(init::Arguments),
    /// Print the commands and files of each of a plan's nodes.
    Render(render::Arguments),
    /// Check a plan's adapter for bugs that would cause false violations.
    Conform(conform::Arguments),
    /// Show which faults this machine supports, and whether a plan can be simulated.
    Doctor(doctor::Arguments),
    /// Print the JSON Schema of a plan or of a result.
    Schema {
        /// What to describe.
        document: reference::Document,
    },
    /// Print a script that completes these commands.
    Completions {
        /// The shell that will read it.
        shell: clap_complete::Shell,
    },
    /// Write a man page for each command.
    Man {
        /// The folder to write in, such as /usr/local/share/man/man1.
        #[arg(long, value_name = "DIR")]
        out: PathBuf,
    },
    /// Add this machine to a fleet.
    Agent(agent::Arguments),
    /// Set up a fleet, and manage the runs on it.
    #[command(subcommand)]
    Fleet(fleet::Command),
    /// Supervise one store node. Agents start this.
    #[command(hide = true)]
    Node(sandbox::NodeArguments),
    /// Take a run through its phases. Agents start this.
    #[command(hide = true)]
    Controller(role::Arguments),
    /// Keep a copy of part of a run's record. Agents start this.
    #[command(hide = true)]
    Recorder(role::Arguments),
    /// Send a share of a run's load to the store. Agents start this.
    #[command(hide = true)]
    Driver(role::Arguments),
    /// Check a share of a run's keys. Agents start this.
    #[command(hide = true)]
    Checker(role::Arguments),
    /// Inject and probe a run's faults. Agents start this.
    #[command(hide = true)]
    Nemesis(role::Arguments),
    /// Serve a run's reference clock. Agents start this.
    #[command(hide = true)]
    Clock(role::Arguments),
    /// Make a hunt's runs on one machine of a fleet. Agents start this.
    #[command(hide = true)]
    Hunter(hunt::fleet::hunter::Arguments),
    /// Make one simulated run. The commands above start this.
    #[command(hide = true, name = simulated_run::SUBCOMMAND)]
    Supervisor {
        run: RunId,
        folder: PathBuf,
        #[arg(long)]
        assigned: bool,
        #[arg(long)]
        yield_core: bool,
    },
}

fn dispatch(command: Command, output: Output) -> anyhow::Result<ExitCode> {
    match command {
        Command::Run(arguments) => run::run(arguments, output),
        Command::Hunt(arguments) => hunt::run(arguments, output),
        Command::Shrink(arguments) => shrink::run(arguments, output),
        Command::Explain(arguments) => explain::run(arguments, output),
        Command::Replay(arguments) => replay::run(arguments, output),
        Command::Check(arguments) => check::run(arguments, output),
        Command::Report(arguments) => report::run(arguments, output),
        Command::Compare(arguments) => compare::run(arguments, output),
        Command::Export(arguments) => export::run(arguments, output),
        Command::Selftest(arguments) => selftest::run(arguments, output),
        Command::Init(arguments) => init::run(arguments, output),
        Command::Render(arguments) => render::run(arguments, output),
        Command::Conform(arguments) => conform::run(arguments, output),
        Command::Doctor(arguments) => doctor::run(arguments, output),
        Command::Schema { document } => reference::schema(document),
        Command::Completions { shell } => reference::completions(shell, &Arguments::command(), output),
        Command::Man { out } => reference::man(out, Arguments::command(), output),
        Command::Agent(arguments) => agent::run(arguments),
        Command::Fleet(command) => fleet::run(command, output),
        Command::Node(arguments) => Ok(sandbox::node_main(arguments)),
        Command::Controller(_) => role::run(RoleKind::Controller),
        Command::Recorder(_) => role::run(RoleKind::Recorder),
        Command::Driver(_) => role::run(RoleKind::Driver),
        Command::Checker(_) => role::run(RoleKind::Checker),
        Command::Nemesis(_) => role::run(RoleKind::Nemesis),
        Command::Clock(_) => role::run(RoleKind::Clock),
        Command::Hunter(_) => hunt::fleet::hunter::run(),
        Command::Supervisor { run, folder, assigned, yield_core } => {
            let options =
                simulated_run::SupervisorOptions { is_assigned: assigned, yields_its_core: yield_core };
            simulated_run::supervise(run, RunDir::at(folder), options).map(|()| ExitCode::SUCCESS)
        }
    }
}

fn main() -> ExitCode {
    sandbox::use_builtin_name_lookup();
    let parsed = Arguments::try_parse();
    if parsed.as_ref().is_err_and(clap::Error::use_stderr) {
        check::withdraw_verdict_of(std::env::args_os());
    }
    let arguments = match parsed {
        Ok(arguments) => arguments,
        Err(error) if error.use_stderr() && std::env::args_os().any(|word| word == "--json") => {
            let message = error.to_string();
            return exit::after(&exit::usage(message.trim_start_matches("error: ").trim_end()), Output::Json);
        }
        Err(error) => error.exit(),
    };
    let output = if arguments.json { Output::Json } else { Output::Text };
    output::log_to_stderr();
    template_limits::enforce(output);

    panic::catch_unwind(AssertUnwindSafe(|| dispatch(arguments.command, output)))
        .unwrap_or_else(|_| {
            Err(anyhow::anyhow!("faultline has a bug; please report it with the lines above"))
        })
        .unwrap_or_else(|error| exit::after(&error, output))
}
