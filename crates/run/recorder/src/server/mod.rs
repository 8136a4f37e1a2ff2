//! The recorder role: `faultline recorder`.
//!
//! A recorder's name identifies one process, and is permanently claimed before the recorder answers anything.
//! Its promises (how far it stored each stream, and which it fenced) are kept in that process's memory. So a
//! stale, empty or foreign disk can't make it forget a fence or understate a stream's end. It reports as
//! *held* only the frames that it has recently seen on its disk.

mod disk;
mod file;
mod storage;
mod stream_store;

use std::ops::Range;
use std::sync::{Arc, Weak};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use coordination::{Dir, Role, RoleContext};
use futures::future::BoxFuture;
use record::{CHUNK_BYTES, FrameNo, Stream};
use rpc::Link;
use serde::{Deserialize, Serialize};
use tokio::task::{JoinSet, spawn_blocking};
use tokio::time::sleep;
use tracing::{debug, warn};

use crate::message::{Read, Request, Response};
use crate::world::{RealWorld, World, ask};

use disk::Folder;
#[cfg(test)]
pub(crate) use disk::{Disk, Version};
pub(crate) use storage::Storage;

pub(crate) const AUDIT_INTERVAL: Duration = Duration::from_secs(1);
const FETCH_LIMIT: Duration = Duration::from_secs(2);
/// With no such delay, a chain of requests that each wait only for the record would keep a paused clock from advancing.
const SIMULATED_SYNC: Duration = Duration::from_millis(1);
const LINKS_AT_ONCE: usize = 4096;

/// Every name that a recorder of the run has ever had.
const NAMES: Dir<bool> = Dir::new("record/recorders");

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Settings {
    /// The most bytes to store. Beyond that it refuses, as it does when its disk is full.
    pub limit: Option<u64>,
}

/// Runs a recorder for as long as it holds its lease.
pub fn serve(context: RoleContext) -> BoxFuture<'static, Result<()>> {
    Box::pin(serve_from(Folder::new(context.folder.clone()), true, context))
}

/// As [`serve`], with no thread, for a paused clock. The files are not synced or audited, since they are of no use once the
/// simulation's process has died. Each append takes 1 ms of simulated time.
pub fn serve_in_simulation(context: RoleContext) -> BoxFuture<'static, Result<()>> {
    Box::pin(serve_from(Folder::unsynced(context.folder.clone()), false, context))
}

async fn serve_from(disk: Folder, blocks: bool, context: RoleContext) -> Result<()> {
    let settings: Settings = context.settings()?;
    let unused = context.store.create(&NAMES.key(&context.name), &true).await?;
    ensure!(
        unused,
        "a recorder named {} has run before, and its fences are lost; use a new name",
        context.name
    );

    let storage = Arc::new(Storage::new(Box::new(disk), settings.limit));
    let recorder = Recorder { storage: storage.clone(), world: RealWorld::around(&context), blocks };

    let mut tasks = JoinSet::new();
    if blocks {
        let audited = Arc::downgrade(&storage);
        tasks.spawn_blocking(move || keep_auditing(&audited));
    }
    loop {
        tokio::select! {
            biased;
            Some(ended) = tasks.join_next() => ended.context("the recorder has a bug")??,
            connection = context.listener.accept(), if tasks.len() <= LINKS_AT_ONCE => {
                tasks.spawn(recorder.clone().serve_link(connection.into_link()));
            }
        }
    }
}

/// Audits the disk on one thread, because an audit reads whole files, and each thread's heap stays at its
/// peak size.
fn keep_auditing(storage: &Weak<Storage>) -> Result<()> {
    loop {
        thread::sleep(AUDIT_INTERVAL);
        let Some(storage) = storage.upgrade() else { return Ok(()) };
        storage.periodic_audit();
    }
}

#[derive(Clone)]
pub(crate) struct Recorder {
    pub storage: Arc<Storage>,
    pub world: Arc<dyn World>,
    /// Whether the disk makes its caller wait, and so needs a thread. A simulated one does not.
    pub blocks: bool,
}

impl Recorder {
    /// Fails only if the recorder itself can no longer be trusted.
    async fn serve_link(self, mut link: Link<Response, Request>) -> Result<()> {
        loop {
            let sent = match link.recv().await {
                Ok(request) => {
                    if !self.blocks && matches!(request, Request::Append(_)) {
                        sleep(SIMULATED_SYNC).await;
                    }
                    link.send(&self.answer(request).await?).await
                }
                Err(error) => Err(error),
            };
            match sent {
                Ok(()) => continue,
                Err(rpc::Error::Broken(error)) => debug!("a link ended: {error}"),
                Err(error) => warn!("a link ended: {error}"),
            }
            return Ok(());
        }
    }

    pub async fn answer(&self, request: Request) -> Result<Response> {
        match request {
            Request::Append(append) => self.on_disk(move |storage| storage.append(&append)).await,
            Request::Read(read) => {
                self.on_disk(move |storage| storage.read(read).map(Response::Frames)).await
            }
            Request::Fence(stream) => {
                self.on_disk(move |storage| Ok(Response::Fenced(storage.fence(stream)))).await
            }
            Request::Inventory { audit } => {
                self.on_disk(move |storage| Ok(Response::Inventory(storage.inventory(audit)))).await
            }
            Request::Restore { stream, frames, source } => self.restore(stream, frames, &source).await,
        }
    }

    async fn restore(&self, stream: Stream, frames: Range<FrameNo>, source: &Role) -> Result<Response> {
        let read = Read { stream, from: frames.start, settled: frames.end, bytes: CHUNK_BYTES };
        let fetched = ask(&*self.world, source, Request::Read(read), FETCH_LIMIT).await;
        self.on_disk(move |storage| match fetched? {
            Response::Frames(bytes) => storage.restore(stream, frames, &bytes).map(Response::Stored),
            other => Err(other.unexpected()),
        })
        .await
    }

    /// Runs disk work. An error from the work is returned to the peer as a refusal.
    async fn on_disk(
        &self,
        work: impl FnOnce(&Storage) -> Result<Response> + Send + 'static,
    ) -> Result<Response> {
        let storage = self.storage.clone();
        let work = move || work(&storage).unwrap_or_else(|error| Response::Refused(format!("{error:#}")));
        Ok(if self.blocks { spawn_blocking(work).await? } else { work() })
    }
}
