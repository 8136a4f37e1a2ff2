//! What the controller needs beyond calls and the coordination store: the run's clock, the record and bulk transfers.
//!
//! These use threads and streaming connections, so the simulation replaces them.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::path::Path;
use std::sync::Arc;

use agent::{Agent, RelativePath, Reservation, archive};
use anyhow::{Context, Result};
use async_trait::async_trait;
use clock::Bounds;
use clock_sync::Follower;
use coordination::{MachineName, Role, RoleContext};
use futures::future::BoxFuture;
use history::Time;
use record::{Listed, Manifest};
use recorder::{Policy, RecordedLog, StreamManager};
use results::event_log::{EventLog, LoggedEvent};
use tokio::runtime::{Handle, RuntimeFlavor};

use crate::early_copy::EarlyCopy;

#[async_trait]
pub(crate) trait World: Send + Sync {
    /// Bounds on the run's time. `None` if no clock has answered recently.
    fn now(&self) -> Option<Bounds>;
    /// A time that is certainly after this call began. Waits without limit.
    async fn stamp(&self) -> Time;

    fn log(&self) -> Arc<dyn EventLog>;
    /// The events that this process has read or appended, unless they are among the first so many of each source,
    /// which are `recorded`.
    fn known_events(&self, recorded: &BTreeMap<String, usize>) -> Vec<LoggedEvent>;
    fn record_health(&self) -> recorder::Health;
    /// Acknowledges the record and restores its copies. Returns only if the coordination store fails.
    async fn maintain_record(&self) -> Result<Infallible>;
    /// Whether the record would stay whole without these recorders.
    async fn can_spare_recorders(&self, silent: &[Role]) -> Result<bool>;
    /// As [`StreamManager::list`].
    async fn list_streams(&self) -> Result<Option<Vec<Listed>>>;
    async fn seal_record(&self) -> Result<Manifest>;
    /// Copies the sealed record's operations and manifest from the recorders into `folder`.
    async fn collect_record(&self, manifest: &Manifest, folder: &Path) -> Result<()>;
    /// Likewise for its events.
    async fn collect_events(&self, manifest: &Manifest, folder: &Path) -> Result<()>;
    /// Copies the evidence of a checker that has concluded to `to`.
    async fn collect_evidence(&self, agent: &Agent, path: &RelativePath, to: &Path) -> Result<()>;
    /// Reads all that was copied early, and drops what is damaged, so that it is collected again. Returns whether any was.
    async fn drop_damaged_copies(&self) -> bool;

    /// Copies a file of the run's folder on another machine to `to`.
    async fn download(&self, agent: &Agent, path: &RelativePath, to: &Path) -> Result<()>;
    /// Copies this machine's run folder to the fleet's archive. The folder lacks the files of the `absent` machines. The run
    /// needed that much `room` on a machine.
    async fn archive(&self, absent: &[MachineName], room: u64) -> Result<()>;
    /// Frees the run's machines, whose agents then stop every role.
    async fn release_machines(&self) -> Result<()>;
}

pub(crate) struct RealWorld {
    context: RoleContext,
    follower: Follower,
    log: Arc<RecordedLog>,
    streams: StreamManager,
    early_copy: Arc<EarlyCopy>,
}

impl RealWorld {
    pub fn start(context: &RoleContext, policy: Policy, early_copy: Arc<EarlyCopy>) -> Result<RealWorld> {
        let follower = Follower::start(context, context.clock.clone())?;
        let stamp = stamps_of(follower.clone());
        Ok(RealWorld {
            context: context.clone(),
            follower,
            log: Arc::new(RecordedLog::open(context, policy)),
            streams: StreamManager::of_run(&context.store, &context.dialer, policy, stamp),
            early_copy,
        })
    }
}

pub(crate) fn stamps_of(follower: Follower) -> impl Fn() -> BoxFuture<'static, Time> {
    move || {
        let follower = follower.clone();
        Box::pin(async move { follower.stamp().await })
    }
}

#[async_trait]
impl World for RealWorld {
    fn now(&self) -> Option<Bounds> {
        self.follower.is_fresh().then(|| self.follower.now())
    }

    async fn stamp(&self) -> Time {
        self.follower.stamp().await
    }

    fn log(&self) -> Arc<dyn EventLog> {
        self.log.clone()
    }

    fn known_events(&self, recorded: &BTreeMap<String, usize>) -> Vec<LoggedEvent> {
        self.log.known_beyond(recorded)
    }

    fn record_health(&self) -> recorder::Health {
        self.streams.health()
    }

    async fn maintain_record(&self) -> Result<Infallible> {
        tokio::select! {
            biased;
            failed = self.streams.tend() => failed,
            error = self.log.broken() => Err(error),
        }
    }

    async fn can_spare_recorders(&self, silent: &[Role]) -> Result<bool> {
        self.streams.can_spare(silent).await
    }

    async fn list_streams(&self) -> Result<Option<Vec<Listed>>> {
        self.streams.list().await
    }

    async fn seal_record(&self) -> Result<Manifest> {
        self.streams.seal().await
    }

    async fn collect_record(&self, manifest: &Manifest, folder: &Path) -> Result<()> {
        self.early_copy.collect(manifest, &manifest.streams, folder).await?;
        blocking(|| manifest.save(folder)).context("can't save the record's manifest")
    }

    async fn collect_events(&self, manifest: &Manifest, folder: &Path) -> Result<()> {
        self.early_copy.collect(manifest, &manifest.event_streams, folder).await
    }

    async fn collect_evidence(&self, agent: &Agent, path: &RelativePath, to: &Path) -> Result<()> {
        self.early_copy.collect_evidence(agent, path, to).await
    }

    async fn drop_damaged_copies(&self) -> bool {
        let staging = self.early_copy.staging.clone();
        on_other_thread(move || Ok(staging.remove_damaged())).await.unwrap_or(false)
    }

    async fn download(&self, agent: &Agent, path: &RelativePath, to: &Path) -> Result<()> {
        agent.download(path, to).await
    }

    async fn archive(&self, absent: &[MachineName], room: u64) -> Result<()> {
        archive::save_for(&self.context, &self.context.run_folder, absent, room).await.map(drop)
    }

    async fn release_machines(&self) -> Result<()> {
        Reservation::release(&self.context.access, &self.context.run).await
    }
}

/// Runs blocking file operations. On a runtime with several threads, other tasks move to another thread meanwhile.
pub(crate) fn blocking<T>(work: impl FnOnce() -> T) -> T {
    match Handle::current().runtime_flavor() {
        RuntimeFlavor::CurrentThread => work(),
        _ => tokio::task::block_in_place(work),
    }
}

/// As [`blocking`], and the caller's task goes on meanwhile too. The simulation has one thread, and must keep its order.
pub(crate) async fn on_other_thread<T: Send + 'static>(
    work: impl FnOnce() -> Result<T> + Send + 'static,
) -> Result<T> {
    match Handle::current().runtime_flavor() {
        RuntimeFlavor::CurrentThread => work(),
        _ => tokio::task::spawn_blocking(work).await?,
    }
}
