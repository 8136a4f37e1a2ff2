//! The flags that several subcommands have, so that each is spelled and parsed one way.

use std::path::PathBuf;
use std::time::Duration;

use fleet::{Access, Location};
use wire::Credentials;

use crate::exit;

/// Which fleet, and as whom.
#[derive(clap::Args)]
pub struct FleetFlags {
    /// Any of the fleet's agents, as HOST:PORT,HOST:PORT.
    #[arg(long, env = "FAULTLINE_FLEET", value_name = "ENDPOINTS")]
    fleet: Location,

    #[command(flatten)]
    credentials: CredentialFlags,
}

impl FleetFlags {
    pub fn access(&self) -> anyhow::Result<Access> {
        self.credentials.access(self.fleet.clone())
    }
}

#[derive(clap::Args)]
pub struct CredentialFlags {
    /// Your team's folder from `faultline fleet certs` [default: ~/.config/faultline].
    #[arg(long, env = "FAULTLINE_CREDENTIALS", value_name = "DIR")]
    credentials: Option<PathBuf>,
}

impl CredentialFlags {
    pub fn access(&self, fleet: Location) -> anyhow::Result<Access> {
        let default = || std::env::home_dir().unwrap_or_default().join(".config/faultline");
        let credentials = Credentials::load(&self.credentials.clone().unwrap_or_else(default));
        Access::new(fleet, credentials.map_err(exit::usage)?)
    }
}

/// `500ms`, `2m`, or a bare number of seconds.
pub fn duration(text: &str) -> anyhow::Result<Duration> {
    match text.parse() {
        Ok(seconds) => Ok(Duration::try_from_secs_f64(seconds)?),
        Err(_) => Ok(humantime::parse_duration(text)?),
    }
}

/// One of a plan's variables, and the value to give it.
pub fn variable(text: &str) -> Result<(String, String), &'static str> {
    let (name, value) = text.split_once('=').ok_or("write it as NAME=VALUE")?;
    Ok((name.to_owned(), value.to_owned()))
}
