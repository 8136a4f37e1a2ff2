//! `faultline agent`: lends this machine to a fleet.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use agent::{Config, Folders, Vault};
use anyhow::Context;
use fleet::{Access, MachineName, Store};
use wire::{Credentials, Dialer, Identity};

use crate::exit;
use crate::version::BUILD;

#[derive(clap::Args)]
pub struct Arguments {
    /// Serve only the run of the process that started us.
    #[arg(long, hide = true)]
    local: bool,

    /// The fleet's etcd members, as HOST:PORT,HOST:PORT.
    #[arg(long, value_name = "ENDPOINTS", env = "FAULTLINE_ETCD", required_unless_present = "local")]
    etcd: Option<String>,

    /// The address at which other machines reach this one. The port is used for TCP and for UDP.
    #[arg(long, env = "FAULTLINE_LISTEN", value_name = "IP:PORT", required_unless_present = "local")]
    listen: Option<SocketAddr>,

    /// This machine's name in the fleet [default: its host name].
    #[arg(long, env = "FAULTLINE_NAME")]
    name: Option<MachineName>,

    /// The `agent` folder that `faultline fleet certs` made.
    #[arg(long, value_name = "DIR", default_value = "/etc/faultline/agent")]
    credentials: PathBuf,

    /// Where to keep runs' records, nodes' disks and shipped files.
    #[arg(long, value_name = "DIR", default_value = "/var/lib/faultline")]
    data: PathBuf,

    /// Where to archive finished runs: s3://BUCKET/PREFIX, or a directory [default: DATA/archive].
    #[arg(long, env = "FAULTLINE_ARCHIVE", value_name = "PLACE")]
    archive: Option<String>,

    /// How long a run stays on the machines that it ran on, once it is archived.
    #[arg(long, value_name = "TIME", env = "FAULTLINE_KEEP", default_value = "1h", value_parser = humantime::parse_duration)]
    keep: Duration,
}

pub fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    sandbox::gain_privilege()?;
    // One thread, since a thousand agents may share a machine and all that is slow blocks elsewhere.
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    runtime.block_on(async {
        if arguments.local {
            agent::Local::serve(BUILD).await
        } else {
            agent::serve(arguments.config().map_err(exit::usage)?, agent::termination()?).await
        }
    })?;
    Ok(ExitCode::SUCCESS)
}

impl Arguments {
    fn config(self) -> anyhow::Result<Config> {
        let (etcd, listen) = self.etcd.zip(self.listen).context("give --etcd and --listen")?;
        anyhow::ensure!(!listen.ip().is_unspecified(), "--listen needs an address that others can reach");
        let credentials = Credentials::load(&self.credentials)?;
        anyhow::ensure!(credentials.identity()? == Identity::Agent, "--credentials needs the `agent` folder");
        let dialer = Dialer::new(&credentials)?;
        let data = std::path::absolute(self.data)?;
        let archive = self.archive.unwrap_or_else(|| data.join("archive").display().to_string());
        Ok(Config {
            name: self.name.map_or_else(host_name, Ok)?,
            listen,
            access: Access {
                store: Store::etcd(fleet::resolve(&etcd)?, dialer.clone()),
                dialer,
                credentials,
            },
            program: std::env::current_exe()?,
            build: BUILD.into(),
            vault: Some(Vault::open(&archive)?),
            secrets: [self.credentials, archive.into()].iter().flat_map(|path| path.canonicalize()).collect(),
            folders: Folders::Fleet(data),
            keep: self.keep,
        })
    }
}

fn host_name() -> anyhow::Result<MachineName> {
    let name = std::fs::read_to_string("/proc/sys/kernel/hostname")?.trim().to_lowercase().replace('.', "-");
    name.parse().context("the host name won't do, so give --name")
}
