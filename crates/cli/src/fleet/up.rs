//! `faultline fleet up`: a whole fleet on one machine, with an agent standing in for each machine.

use std::fs::{self, File};
use std::net::Ipv4Addr;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::Duration;

use anyhow::Context;
use coordination::{Coordinator, EtcdCluster, Health, Machine};
use futures::future::{join_all, select_all};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use rpc::{Dialer, Identity, Team};
use tokio::process::{Child, Command};
use tokio::time::{sleep, timeout};

use super::certs;
use crate::claim::{Claim, Purpose};
use crate::exit;
use crate::output::Output;

const START_LIMIT: Duration = Duration::from_secs(120);
const STOP_LIMIT: Duration = Duration::from_secs(30);
/// Each agent makes two TLS handshakes with etcd, and tests the kernel. If 1,000 started at once they would
/// lose their leases.
const STARTED_AT_ONCE: usize = 32;
const ENDPOINTS_SHOWN: usize = 3;

#[derive(clap::Args)]
pub struct Arguments {
    /// Where to keep certificates, etcd's data, and each machine's data and log.
    #[arg(default_value = "fleet")]
    folder: PathBuf,

    /// How many agents to start.
    #[arg(long, value_name = "N", default_value_t = 15, value_parser = clap::value_parser!(u16).range(1..=2000))]
    machines: u16,

    /// How many members etcd has.
    #[arg(long, value_name = "N", default_value_t = 3, value_parser = clap::value_parser!(u8).range(1..=7))]
    etcd: u8,

    /// A team to issue credentials for. May be repeated.
    #[arg(long = "team", value_name = "NAME", default_value = "demo")]
    teams: Vec<Team>,
}

pub async fn run(arguments: &Arguments, output: Output) -> anyhow::Result<()> {
    let folder = &std::path::absolute(&arguments.folder)?;
    let _claim = prepare(folder).map_err(exit::usage)?;
    let stop = agent::termination()?;
    let certs = folder.join("certs");
    let authority = certs::authority(&certs)?;
    let teams = arguments.teams.iter().cloned().map(Identity::Team);
    for holder in teams.clone().chain([Identity::Operator, Identity::Agent]) {
        certs::issue(&authority, &certs, &holder, certs::DEFAULT_DAYS, &[])?;
    }
    let cluster = EtcdCluster::start(
        &authority,
        &folder.join("etcd"),
        Ipv4Addr::LOCALHOST.into(),
        arguments.etcd.into(),
    )?;
    let store = Coordinator::etcd(cluster.endpoints(), Dialer::new(&authority.issue(&Identity::Agent)?)?);
    // Agents that were killed are listed until their leases end.
    let earlier = store
        .values(&Machine::ALL)
        .await
        .with_context(|| format!("etcd did not start; see {}/etcd", folder.display()))?;

    let mut agents = Vec::new();
    let serve = async {
        let machines = start_all(arguments.machines, folder, &cluster, &store, &earlier, &mut agents).await;
        let machines = machines
            .with_context(|| format!("the fleet did not start; see the logs in {}", folder.display()))?;
        let credentials: Vec<_> = teams.map(|team| certs::place_of(&certs, &team)).collect();
        announce(&machines, &cluster, &credentials, output)?;
        std::future::pending().await
    };
    let served = tokio::select! {
        failed = serve => failed,
        () = stop => Ok(()),
    };
    join_all(agents.into_iter().map(stop_agent)).await;
    served
}

/// Everything stays, but the etcd of an earlier version, which did not keep its members' ports.
fn prepare(folder: &Path) -> anyhow::Result<Claim> {
    let has_etcd = std::process::Command::new("etcd").arg("--version").output().is_ok();
    anyhow::ensure!(has_etcd, "etcd is not installed; on Debian, `apt-get install etcd-server`");
    let claim = Claim::of(folder, Purpose::Fleet)?;
    // This folder has a marker of its own, since `rm -r fleet/*` leaves the one above for whatever comes next.
    let etcd = folder.join("etcd");
    drop(Claim::of(&etcd, Purpose::Fleet)?);
    if !etcd.join(EtcdCluster::PEER_PORTS_FILE).exists() {
        fs::remove_dir_all(&etcd)?;
        drop(Claim::of(&etcd, Purpose::Fleet)?);
    }
    Ok(claim)
}

async fn start_all(
    count: u16,
    folder: &Path,
    cluster: &EtcdCluster,
    store: &Coordinator,
    earlier: &[Machine],
    agents: &mut Vec<Child>,
) -> anyhow::Result<Vec<Machine>> {
    let (numbers, mut joined): (Vec<u16>, _) = ((1..=count).collect(), Vec::new());
    let cores = (std::thread::available_parallelism()?.get() / numbers.len()).max(1);
    for wave in numbers.chunks(STARTED_AT_ONCE) {
        for &number in wave {
            agents.push(start_agent(folder, number, cores, cluster)?);
        }
        joined = all_joined(store, earlier, agents).await?;
    }
    Ok(joined)
}

fn start_agent(folder: &Path, number: u16, cores: usize, cluster: &EtcdCluster) -> anyhow::Result<Child> {
    let name = format!("m{number}");
    let data = folder.join("machines").join(&name);
    fs::create_dir_all(&data)?;
    let mut command = Command::from(coordination::command_tied_to_thread(&std::env::current_exe()?));
    command.args(["agent", "--name", &name, "--listen", "127.0.0.1:0", "--etcd", &list(cluster.endpoints())]);
    command.arg("--credentials").arg(certs::place_of(&folder.join("certs"), &Identity::Agent));
    command.arg("--data").arg(&data);
    // The agents share this machine's cores, unless the user says how many each has.
    command.env("FAULTLINE_CORES", std::env::var("FAULTLINE_CORES").unwrap_or(cores.to_string()));
    command.stdin(Stdio::null()).stdout(Stdio::null()).stderr(File::create(data.join("agent.log"))?);
    Ok(command.kill_on_drop(true).spawn()?)
}

async fn all_joined(
    store: &Coordinator,
    earlier: &[Machine],
    agents: &mut [Child],
) -> anyhow::Result<Vec<Machine>> {
    let expected = agents.len();
    let joined = async {
        loop {
            let machines = store.values(&Machine::ALL).await?;
            let are_new = machines.iter().all(|machine| !earlier.contains(machine));
            if are_new && machines.len() == expected && store.list(&Health::ALL).await?.len() == expected {
                return Ok(machines);
            }
            sleep(Duration::from_millis(100)).await;
        }
    };
    tokio::select! {
        machines = timeout(START_LIMIT, joined) => machines?,
        (status, index, _) = select_all(agents.iter_mut().map(|agent| Box::pin(agent.wait()))) => {
            anyhow::bail!("the agent of m{} has ended ({})", index + 1, status?)
        }
    }
}

fn announce(
    machines: &[Machine],
    cluster: &EtcdCluster,
    credentials: &[PathBuf],
    output: Output,
) -> anyhow::Result<()> {
    let endpoints = list(machines.iter().take(ENDPOINTS_SHOWN).map(|machine| machine.agent.socket));
    let result = serde_json::json!({
        "fleet": endpoints,
        "etcd": list(cluster.endpoints()),
        "machines": machines.len(),
        "credentials": credentials,
    });
    output.print(&result, || {
        let export = |first: &PathBuf| format!("  export FAULTLINE_CREDENTIALS={}\n", first.display());
        format!(
            "{} machines are up, until Ctrl-C. In another terminal:\n\n  \
             export FAULTLINE_FLEET={endpoints}\n{}  \
             faultline run PLAN.toml --fleet $FAULTLINE_FLEET\n",
            machines.len(),
            credentials.first().map(export).unwrap_or_default(),
        )
    })
}

/// An agent that does not stop in time is killed as it is dropped.
async fn stop_agent(mut agent: Child) {
    if let Some(pid) = agent.id()
        && kill(Pid::from_raw(pid.cast_signed()), Signal::SIGTERM).is_ok()
    {
        timeout(STOP_LIMIT, agent.wait()).await.ok();
    }
}

fn list(addresses: impl IntoIterator<Item = std::net::SocketAddr>) -> String {
    addresses.into_iter().map(|address| address.to_string()).collect::<Vec<_>>().join(",")
}
