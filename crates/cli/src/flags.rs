//! The flags that several subcommands have, so that each is spelled and parsed one way.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use clap::builder::{PossibleValuesParser, TypedValueParser};
use coordination::{Access, Location};
use plan::{Engine, Overrides, Plan};
use report::summary::Endpoint;
use rpc::Credentials;

use crate::code_coverage::Meter;
use crate::exit;
use crate::output::say;
use crate::run::{Fleet, Metrics};

/// Which plan, what to change in it, and where its results go.
#[derive(clap::Args)]
pub struct PlanFlags {
    /// The plan, in TOML.
    #[arg(value_name = "PLAN")]
    pub file: PathBuf,

    /// Where to keep the results [default: a new folder under runs/].
    #[arg(long, value_name = "DIR")]
    pub out: Option<PathBuf>,

    /// The seed for the faults, the workload and the drawn variables [default: the plan's, or a new one].
    #[arg(long, value_name = "N")]
    seed: Option<u64>,

    /// How long the load runs, in place of the plan's.
    #[arg(long, value_name = "TIME", value_parser = duration)]
    pub duration: Option<Duration>,

    /// Operations offered each second, in place of the plan's, and of those that a hunt draws. 0 means no limit.
    #[arg(long, value_name = "N")]
    rate: Option<u32>,

    #[command(flatten)]
    pub engine: EngineFlag,

    /// Set one of the plan's variables. May be repeated.
    #[arg(long = "var", value_name = "NAME=VALUE", value_parser = variable)]
    vars: Vec<(String, String)>,

    /// Name this build of the store, such as by its commit, for a fleet's lists and for a later --against.
    #[arg(long, value_name = "NAME", value_parser = crate::hunt::builds::name)]
    pub build: Option<String>,

    /// Begin from what earlier runs kept in this folder, and add what this one learns and covers.
    // On, a run skips the first failover and tries what the last ones left out; the gain was not measured. Off because a
    // run then depends on more than its plan and seed. Turn it on in CI and for nightly runs. See journal/corpus.md.
    #[arg(long, value_name = "DIR")]
    pub corpus: Option<PathBuf>,

    /// Measure which functions and blocks of the shipped programs run. On the real engine it needs root.
    // On, the report names the code that the plan never exercises. Off because it needs root and BPF, and each start of a
    // node takes up to half a second longer. Turn it on while widening a plan. See journal/code-coverage.md.
    #[arg(long, conflicts_with = "fleet")]
    code_coverage: bool,

    /// Serve Prometheus metrics at this address while the command lasts, to those who present `FAULTLINE_METRICS_TOKEN`. Only a loopback address does without one.
    // On, a dashboard shows a run's failures before it ends; no gain was measured. Off because the port has no
    // encryption. Turn it on for a long run or hunt, at an address that only Prometheus can reach. See
    // journal/ci-outputs.md and journal/bugs/S-9-metrics-port.md.
    #[arg(long, value_name = "IP:PORT")]
    metrics: Option<SocketAddr>,
}

impl PlanFlags {
    pub fn overrides(&self) -> Overrides {
        Overrides {
            seed: self.seed,
            duration: self.duration,
            rate: self.rate,
            engine: self.engine.engine,
            vars: self.vars.clone(),
            build: self.build.clone(),
        }
    }

    pub fn load(&self) -> anyhow::Result<Plan> {
        Plan::load(&self.file, &self.overrides()).map_err(exit::usage)
    }

    pub fn meter(&self) -> Option<Arc<Meter>> {
        self.code_coverage.then(|| Meter::new(self.corpus.clone()))
    }

    pub fn serve_metrics(&self) -> anyhow::Result<Option<Metrics>> {
        let Some(address) = self.metrics else { return Ok(None) };
        let endpoint = metrics_endpoint(address)
            .map_err(|error| exit::usage(format!("{error}; give --metrics another address")))?;
        say!("metrics at {}", endpoint.url());
        Ok(Some(Metrics::at(endpoint)))
    }
}

#[derive(Clone, Copy, clap::Args)]
pub struct EngineFlag {
    /// What runs the nodes, in place of the plan's engine. A simulated run skips idle time, and replays exactly.
    #[arg(long, value_parser = PossibleValuesParser::new(["real", "simulated"]).try_map(|name| name.parse::<Engine>()))]
    pub engine: Option<Engine>,
}

/// Where to run: on this machine, or on a fleet.
#[derive(clap::Args)]
pub struct ModeFlags {
    /// Run on a fleet, named by any of its agents as HOST:PORT,HOST:PORT [default: on this machine].
    // On, the record survives the loss of a machine, and the load can outgrow one: 60 drivers sent 450,000 op/s. Off
    // because it needs a fleet and a team's certificate. Turn it on for a nightly run. See journal/real-machines.md.
    #[arg(long, value_name = "ENDPOINTS")]
    fleet: Option<Location>,

    /// How long to wait while too few of the fleet's machines are in service. Waiting for other runs has no limit.
    #[arg(long, value_name = "TIME", default_value = "30m", value_parser = duration)]
    max_wait: Duration,

    #[command(flatten)]
    fetch: FetchFlags,

    #[command(flatten)]
    credentials: CredentialFlags,
}

impl ModeFlags {
    /// `None` for this machine.
    pub fn access(&self) -> anyhow::Result<Option<Fleet>> {
        let open = |location| {
            Ok(Fleet {
                access: self.credentials.access(location)?,
                max_wait: self.max_wait,
                fetch_limit: self.fetch.limit,
            })
        };
        self.fleet.clone().map(open).transpose()
    }
}

/// How much of a fleet's run is brought to this machine.
#[derive(clap::Args)]
pub struct FetchFlags {
    /// If the run is larger than this, leave its record and certificates in the fleet's archive, for
    /// `faultline fleet fetch`.
    #[arg(long = "fetch-limit", value_name = "SIZE", default_value = "512MiB")]
    pub limit: bytesize::ByteSize,
}

/// The fleet's address, and the user's credentials.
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
    #[arg(long, env = "FAULTLINE_CREDENTIALS", hide_env_values = true, value_name = "DIR")]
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
    // Any longer could overflow when it is added to the time.
    const LONGEST: Duration = Duration::from_secs(100 * 365 * 24 * 3600);
    let duration = match text.parse() {
        Ok(seconds) => Duration::try_from_secs_f64(seconds)?,
        Err(_) => humantime::parse_duration(text)?,
    };
    anyhow::ensure!(duration <= LONGEST, "give less than 100 years");
    Ok(duration)
}

/// One of a plan's variables, and the value to give it.
pub fn variable(text: &str) -> Result<(String, String), &'static str> {
    let (name, value) = text.split_once('=').ok_or("write it as NAME=VALUE")?;
    Ok((name.to_owned(), value.to_owned()))
}

/// The token is no flag, since every user of the machine can read a command line.
pub fn metrics_endpoint(address: SocketAddr) -> anyhow::Result<Endpoint> {
    let token =
        std::env::var_os("FAULTLINE_METRICS_TOKEN").map(|token| token.into_string().unwrap_or_default());
    anyhow::ensure!(
        token.as_ref().is_none_or(|it| !it.is_empty()),
        "FAULTLINE_METRICS_TOKEN is empty, or is not text"
    );
    anyhow::ensure!(
        token.is_some() || address.ip().to_canonical().is_loopback(),
        "{address} is not a loopback address, and FAULTLINE_METRICS_TOKEN is not set"
    );
    Endpoint::listen(address, token)
}
