//! `faultline fleet`: sets a fleet up, and looks after the runs on it.

mod certs;
mod runs;
mod status;
mod up;

use std::path::PathBuf;
use std::process::ExitCode;

use fleet::{Access, Location};
use wire::Credentials;

use crate::exit;
use crate::output::Output;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Issue a fleet's certificates, or more of them.
    Certs(certs::Arguments),
    /// Run a small fleet on this machine, etcd included, until Ctrl-C.
    Up(up::Arguments),
    /// Show the machines, and which are free.
    Status(Entrance),
    /// List your team's runs: waiting, running and archived.
    Runs(Entrance),
    /// Follow a run to its verdict, and fetch its folder. Ctrl-C leaves the run alone.
    Attach(crate::run::Attach),
    /// End a run early, or take it out of the queue.
    Cancel(runs::Cancel),
    /// Copy a run's folder to this machine, to read it or to check it again.
    Fetch(runs::Fetch),
}

pub fn run(command: Command, output: Output) -> anyhow::Result<ExitCode> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    runtime.block_on(async {
        let done = match command {
            Command::Attach(arguments) => return crate::run::attach(arguments, output).await,
            Command::Certs(arguments) => certs::run(&arguments, output),
            Command::Up(arguments) => up::run(&arguments, output).await,
            Command::Status(entrance) => status::machines(&entrance.access()?, output).await,
            Command::Runs(entrance) => status::runs(&entrance.access()?, output).await,
            Command::Cancel(arguments) => runs::cancel(&arguments, output).await,
            Command::Fetch(arguments) => runs::fetch(&arguments, output).await,
        };
        done.map(|()| ExitCode::SUCCESS)
    })
}

/// Which fleet, and as whom.
#[derive(clap::Args)]
pub struct Entrance {
    /// Any of the fleet's agents, as HOST:PORT,HOST:PORT.
    #[arg(long, env = "FAULTLINE_FLEET", value_name = "ENDPOINTS")]
    fleet: Location,

    #[command(flatten)]
    keys: Keys,
}

impl Entrance {
    pub fn access(&self) -> anyhow::Result<Access> {
        self.keys.access(self.fleet.clone())
    }
}

#[derive(clap::Args)]
pub struct Keys {
    /// Your team's folder from `faultline fleet certs` [default: ~/.config/faultline].
    #[arg(long, env = "FAULTLINE_CREDENTIALS", value_name = "DIR")]
    credentials: Option<PathBuf>,
}

impl Keys {
    pub fn access(&self, fleet: Location) -> anyhow::Result<Access> {
        let default = || std::env::home_dir().unwrap_or_default().join(".config/faultline");
        let credentials = Credentials::load(&self.credentials.clone().unwrap_or_else(default));
        Access::new(fleet, credentials.map_err(exit::usage)?)
    }
}
