//! The agent's server: it joins the fleet, and serves until it is told to stop.

mod archive_guard;
mod archive_store;
pub(crate) mod cache;
mod call_rates;
mod config;
pub(crate) mod disks;
mod driver_crashes;
pub(crate) mod fence;
mod findings;
pub(crate) mod folder;
mod headroom;
mod health;
mod host;
mod hosted_hunt;
pub(crate) mod hosted_run;
mod hunt_runs;
mod memory_guard;
mod memory_quota;
mod ownership;
mod process;
mod prune;
mod reserve;
pub(crate) mod retention;
mod revoked;
mod routes;
mod upkeep;

use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use coordination::{Machine, Membership};
use futures::future::LocalBoxFuture;
use procfs::{Current, Meminfo};
use rpc::{Identity, Listener};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::signal::unix::{SignalKind, signal};
use tokio::time::timeout;
use tracing::{debug, warn};

use self::health::Checks;
use self::host::Host;

pub use archive_store::ArchiveStore;
pub use config::Config;
pub use findings::may_hold_a_finding;
pub use folder::Folders;
pub use health::HealthLimits;
pub use hosted_run::segment::{set_earlier_files_aside, set_false_start_aside};
pub use retention::Retention;

/// How long nodes keep running while their agent can't rejoin the fleet. No run waits that long for them.
const ABSENCE_LIMIT: Duration = Duration::from_secs(30 * 60);

/// Serves until `stop`, and leaves nothing running. After a lost lease it joins again.
pub fn serve(config: Config, stop: LocalBoxFuture<'_, ()>) -> LocalBoxFuture<'_, anyhow::Result<()>> {
    Box::pin(serve_until(config, stop))
}

async fn serve_until(config: Config, stop: LocalBoxFuture<'_, ()>) -> anyhow::Result<()> {
    anyhow::ensure!(
        config.access.credentials.identity()? == Identity::Agent,
        "these are not an agent's credentials"
    );
    // Roles have a user of their own, and read what we write. The folders above keep everyone else out.
    rustix::process::umask(rustix::fs::Mode::from_raw_mode(0o022));
    // The listener's quotas are shares of this limit.
    let Rlimit { maximum, .. } = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })
        .context("can't raise the limit on open files")?;
    if let Some(archive) = config.archive_store.as_ref().and_then(|store| store.local().directory.as_ref()) {
        ownership::ensure_safe_for_archive(&config.folders, archive)?;
    }
    let _lock = config.folders.take_over()?;
    config.keep_private()?;
    if let Some(Err(error)) = config.archive_store.as_ref().map(|it| it.note_directory(config.folders.root()))
    {
        tracing::warn!("can't note where the archive is: {error}");
    }
    tokio::select! {
        never = config.access.store.expire_leases() => never,
        never = prune::keep_pruning(&config) => never,
        stopped = keep_joining(config.clone(), stop) => stopped,
    }
}

async fn keep_joining(mut config: Config, stop: impl Future<Output = ()>) -> anyhow::Result<()> {
    // Bound once, since a dropped listener frees its port only some time later.
    let may_connect = |peer: &Identity| *peer != Identity::Store;
    let listener =
        Listener::bind(config.listen, coordination::AGENT_SERVICE, &config.access.credentials, may_connect)
            .await?;
    revoked::read(&config, listener.revocations()).await?;
    config.listen = listener.address().socket;
    let (mut stop, checks) = (std::pin::pin!(stop), Arc::new(Checks::new(config.clone())));
    loop {
        let machine = describe(&config, &listener)?;
        let host = tokio::select! {
            joined = join(&config, &machine) => Arc::new(Host::new(config.clone(), machine.clone(), joined?, checks.clone())),
            () = &mut stop => return Ok(()),
        };
        let stopped = tokio::select! {
            never = routes::serve(&host, &listener) => match never {},
            never = revoked::keep_reading(&config, listener.revocations()) => match never {},
            never = host.keep_checking() => match never {},
            never = upkeep::keep_copies(&host) => match never {},
            () = keep_membership(&host, &machine) => false,
            () = &mut stop => true,
        };
        host.close().await;
        if stopped {
            return Ok(());
        }
        warn!("{} has lost its lease in the fleet, and has stopped all that it hosted", config.name);
    }
}

/// Returns on SIGTERM or SIGINT.
pub fn termination() -> anyhow::Result<impl Future<Output = ()>> {
    let (mut terminate, mut interrupt) = (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
    Ok(async move {
        tokio::select! {
            _ = terminate.recv() => {}
            _ = interrupt.recv() => {}
        }
    })
}

/// Describes this machine, with a new incarnation id.
fn describe(config: &Config, listener: &Listener) -> anyhow::Result<Machine> {
    Ok(Machine {
        name: config.name.clone(),
        agent: listener.address().clone(),
        incarnation: rand::random(),
        build: config.build.clone(),
        cores: config.cores.unwrap_or(std::thread::available_parallelism()?.get()),
        memory_bytes: Meminfo::current().context("can't read /proc/meminfo")?.mem_total,
    })
}

/// Keeps trying for as long as etcd is away.
async fn join(config: &Config, machine: &Machine) -> anyhow::Result<Membership> {
    loop {
        let attempt = async {
            driver_crashes::commit_saved(config).await?;
            machine.join(&config.access.store).await
        };
        match attempt.await {
            Err(error) if is_outage(&error) => {
                warn!("can't join the fleet yet: {error:#}");
            }
            joined => {
                return joined.inspect(|_| debug!("{} has joined at {}", machine.name, machine.agent.socket));
            }
        }
    }
}

fn is_outage(error: &anyhow::Error) -> bool {
    matches!(error.downcast_ref(), Some(coordination::Error::Unavailable(_)))
}

/// Returns when this incarnation must end. A lost lease ends it if the roles here have been replaced. A node is never
/// recreated elsewhere, so it needs no fencing and keeps running, and so does a role that its run has waited for.
async fn keep_membership(host: &Host, machine: &Machine) {
    loop {
        host.lease().lost().await;
        if !host.is_still_needed().await {
            return;
        }
        warn!(
            "{} has lost its lease in the fleet, and keeps what it hosts while it joins again",
            machine.name
        );
        match timeout(ABSENCE_LIMIT, join(&host.config, machine)).await.context("joining timed out").flatten()
        {
            Ok(membership) => host.rejoin(membership).await,
            Err(error) => return warn!("can't join again: {error:#}"),
        }
    }
}

/// Runs blocking work on another thread. An agent has one async thread, which must stay free to renew its
/// lease.
pub(crate) async fn blocking<T: Send + 'static>(
    work: impl FnOnce() -> anyhow::Result<T> + Send + 'static,
) -> anyhow::Result<T> {
    tokio::task::spawn_blocking(work).await?
}
