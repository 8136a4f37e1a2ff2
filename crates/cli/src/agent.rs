//! `faultline agent`: adds this machine to a fleet.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::{Duration, SystemTime};

use agent::{ArchiveStore, Config, Folders, HealthLimits, Retention};
use anyhow::Context;
use bytesize::ByteSize;
use coordination::{Access, Coordinator, MachineName, Member};
use report::summary::Endpoint;
use rpc::{Credentials, Dialer, Identity};
use tokio::time::{sleep, timeout};

use crate::exit;
use crate::flags::duration;
use crate::version::BUILD;

#[derive(clap::Args)]
pub struct Arguments {
    /// Serve only the run of the parent process.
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

    /// How many cores a hunt may count on here. With 0 the machine can only coordinate one [default: all that the agent may use].
    #[arg(long, env = "FAULTLINE_CORES", value_name = "N")]
    cores: Option<u16>,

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

    /// Trim runs in a directory archive to their results after this long, unless they found a bug [default: never].
    // On, old runs stop filling the disk, where an operation takes about 19 bytes; the saving was not measured. Off
    // because a trimmed run has no record or evidence, so nobody can verify it again. Set it once passes of that age
    // need no audit. No journal entry covers the choice; see journal/bugs/O-7-trimmed-copy-spreads.md for a risk.
    #[arg(long, value_name = "TIME", env = "FAULTLINE_RETAIN_FOR", value_parser = duration)]
    retain_for: Option<Duration>,

    /// Trim runs to their results, oldest passes first, while this machine's archive is larger than this
    /// [default: no limit].
    // As `retain_for`, with the same cost, but by size; the saving was not measured. Off because a trimmed run can't be
    // verified again. Set it if the archive would otherwise grow to the disk's reserve. No journal entry covers it.
    #[arg(long, value_name = "SIZE", env = "FAULTLINE_RETAIN_SIZE")]
    retain_size: Option<ByteSize>,

    /// The disk space that archives must leave for runs [default: a tenth of the disk, up to 5GiB].
    #[arg(long, value_name = "SIZE", env = "FAULTLINE_RESERVE")]
    reserve: Option<ByteSize>,

    /// How long a sick machine must pass every check before it is given to runs again.
    #[arg(long, value_name = "TIME", env = "FAULTLINE_PROBATION", default_value = "1m", value_parser = duration)]
    probation: Duration,

    /// Mark the machine sick if, while it is free, five small synced writes each take longer than this.
    #[arg(long, value_name = "TIME", env = "FAULTLINE_MAX_SYNC_TIME", default_value = "300ms", value_parser = duration)]
    max_sync_time: Duration,

    /// Mark the machine sick if its fastest probe to other machines takes longer than this.
    #[arg(long, value_name = "TIME", env = "FAULTLINE_MAX_ROUND_TRIP", default_value = "100ms", value_parser = duration)]
    max_round_trip: Duration,

    /// Serve Prometheus metrics at this address, to those who present `FAULTLINE_METRICS_TOKEN`. Only a loopback address does without one.
    // On, alerts can follow a machine's health, disk and certificate; no gain was measured. Off because the port has no
    // encryption, and the agent is root. Turn it on for a fleet that Prometheus watches, at an address that only it
    // can reach. See journal/bugs/S-9-metrics-port.md.
    #[arg(long, value_name = "IP:PORT", env = "FAULTLINE_METRICS")]
    metrics: Option<SocketAddr>,
}

const METRICS_INTERVAL: Duration = Duration::from_secs(5);

pub fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    sandbox::gain_privilege()?;
    sandbox::deny_unconfined_vsock(arguments.local)?;
    sandbox::share_one_heap();
    // One thread, since 1,000 agents may share a machine and all slow work runs on blocking threads.
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    runtime.block_on(async {
        if arguments.local {
            agent::Local::serve(BUILD).await
        } else {
            let metrics =
                arguments.metrics.map(crate::flags::metrics_endpoint).transpose().map_err(exit::usage)?;
            let config = arguments.config().map_err(exit::usage)?;
            if let Some(endpoint) = metrics {
                let expiry = config.access.credentials.expiry()?;
                tokio::spawn(keep_showing(
                    endpoint,
                    config.access.store.clone(),
                    config.name.clone(),
                    expiry,
                ));
            }
            agent::serve(config, Box::pin(agent::termination()?)).await
        }
    })?;
    Ok(ExitCode::SUCCESS)
}

/// Keeps the metrics up to date. They are read back from etcd, so that they show what the scheduler sees.
async fn keep_showing(endpoint: Endpoint, store: Coordinator, name: MachineName, expiry: SystemTime) {
    loop {
        let member = timeout(METRICS_INTERVAL, Member::named(&store, &name)).await;
        endpoint
            .replace(crate::agent_metrics::page(member.ok().and_then(Result::ok).flatten().as_ref(), expiry));
        sleep(METRICS_INTERVAL).await;
    }
}

impl Arguments {
    fn config(self) -> anyhow::Result<Config> {
        let (etcd, listen) = self.etcd.zip(self.listen).context("give --etcd and --listen")?;
        anyhow::ensure!(!listen.ip().is_unspecified(), "--listen needs an address that others can reach");
        let credentials = Credentials::load(&self.credentials)?;
        anyhow::ensure!(credentials.identity()? == Identity::Agent, "--credentials needs the `agent` folder");
        let (dialer, etcd) = (Dialer::new(&credentials)?, coordination::resolve(&etcd)?);
        let data = std::path::absolute(self.data)?;
        let archive =
            self.archive.unwrap_or_else(|| data.join(ArchiveStore::DEFAULT_DIRECTORY).display().to_string());
        let archive = ArchiveStore::open(&archive)?.with_earlier_directory(&data)?;
        Ok(Config {
            name: self.name.map_or_else(host_name, Ok)?,
            listen,
            access: Access { store: Coordinator::etcd(etcd.clone(), dialer.clone()), dialer, credentials },
            etcd,
            program: std::env::current_exe()?,
            build: BUILD.into(),
            revoked: Some(std::path::absolute(self.credentials.join(rpc::Revocations::FILE))?),
            secrets: ([self.credentials].into_iter().chain(archive.local_directory()))
                .flat_map(|path| path.canonicalize())
                .collect(),
            archive_store: Some(archive),
            folders: Folders::Fleet(data),
            cores: self.cores.map(usize::from),
            keep: self.keep,
            reserve: self.reserve.map(|size| size.as_u64()),
            retention: Retention {
                max_age: self.retain_for,
                max_bytes: self.retain_size.map(|size| size.as_u64()),
            },
            limits: HealthLimits {
                probation: self.probation,
                max_sync_time: self.max_sync_time,
                max_round_trip: self.max_round_trip,
            },
        })
    }
}

fn host_name() -> anyhow::Result<MachineName> {
    let name = std::fs::read_to_string("/proc/sys/kernel/hostname")?.trim().to_lowercase().replace('.', "-");
    name.parse().context("the host name is not a valid machine name; give --name")
}
