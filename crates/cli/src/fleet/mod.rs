//! `faultline fleet`: sets up a fleet, and manages the runs on it.

mod certs;
mod drain;
mod nights;
mod quota;
mod runs;
mod status;
mod up;

use std::process::ExitCode;

use crate::flags::FleetFlags;
use crate::output::Output;

pub use self::nights::Reported;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Issue a fleet's certificates, or more of them.
    Certs(certs::Arguments),
    /// Run a small fleet on this machine, etcd included, until Ctrl-C.
    Up(up::Arguments),
    /// Show the machines, which are free, and what is wrong with any.
    Status(FleetFlags),
    /// Have machines finish their runs and take no more. For the operator.
    Drain(drain::Arguments),
    /// Let drained machines take runs again. For the operator.
    Resume(drain::Machines),
    /// Limit the machines of a team's hunts. For the operator.
    Quota(quota::Arguments),
    /// List your team's runs and hunts, with their verdicts and builds. The operator gets every team's.
    Runs(FleetFlags),
    /// Write one page on last night and the nights before, for your team or, as the operator, for all.
    Report(nights::Report),
    /// Follow a run or a hunt to its verdict, and fetch its folder. Ctrl-C leaves it alone.
    Attach(crate::run::Attach),
    /// End a run or a hunt early, or take a run out of the queue.
    Cancel(runs::Cancel),
    /// Copy a run's folder to this machine, to read it or to check it again.
    Fetch(runs::Fetch),
    /// Permanently delete a run or a hunt that has ended, with its archive and any evidence.
    Delete(runs::Delete),
}

pub fn run(command: Command, output: Output) -> anyhow::Result<ExitCode> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    runtime.block_on(async {
        let done = match command {
            Command::Attach(arguments) => return crate::run::attach(arguments, output).await,
            Command::Certs(arguments) => certs::run(&arguments, output),
            Command::Up(arguments) => up::run(&arguments, output).await,
            Command::Status(flags) => status::machines(&flags.access()?, output).await,
            Command::Drain(arguments) => drain::drain(&arguments, output).await,
            Command::Resume(machines) => drain::resume(&machines, output).await,
            Command::Quota(arguments) => quota::run(&arguments, output).await,
            Command::Runs(flags) => nights::runs(&flags.access()?, output).await,
            Command::Report(arguments) => nights::report(arguments, output).await,
            Command::Cancel(arguments) => runs::cancel(&arguments, output).await,
            Command::Delete(arguments) => runs::delete(&arguments, output).await,
            Command::Fetch(arguments) => runs::fetch(&arguments, output).await,
        };
        done.map(|()| ExitCode::SUCCESS)
    })
}
