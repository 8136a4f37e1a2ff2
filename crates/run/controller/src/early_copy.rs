//! Copies a fleet's record and evidence to a controller's machine while the load runs.
//!
//! The leader and its standby each keep a copy in their machine's [`Staging`]. At the run's end the leader has only the tail left
//! to collect, and the two machines become the archive's keepers by linking what they have. Nothing depends on these copies: the
//! recorders and the checkers keep theirs, and a controller that starts late or has lost a file reads it from them.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use agent::archive::{Draft, Staging};
use agent::{Agent, Layout, RelativePath, WORK};
use anyhow::{Context, Result, ensure};
use blake3::Hash;
use coordination::{Coordinator, Role, RoleContext, RoleKind};
use futures::FutureExt;
use futures::future::BoxFuture;
use live_check::{ANALYSIS_FILE, EVIDENCE_FILE};
use record::{Manifest, Record, Sealed};
use recorder::{ChunkId, ChunkStore, Collector};
use tokio::sync::{Mutex, Notify};
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};
use tracing::{debug, warn};

use crate::{Mode, RunSpec};

const INTERVAL: Duration = Duration::from_secs(10);
/// How much of a checker's evidence is held in memory.
const PIECE_BYTES: u64 = 8 << 20;
/// A controller that starts late catches up by this much in a round, so that it does not slow the checker.
const PIECES_PER_ROUND: usize = 8;

pub(crate) struct EarlyCopy {
    context: RoleContext,
    pub staging: Staging,
    collector: Collector,
    /// By its path on its checker's machine. A checker only appends to that file, and its successor has another.
    evidence: parking_lot::Mutex<BTreeMap<RelativePath, Arc<Mutex<Evidence>>>>,
}

#[derive(Default)]
enum Evidence {
    #[default]
    Absent,
    Partial(Box<Draft>),
    Whole(Hash),
}

struct StagedChunks(Staging);

impl ChunkStore for StagedChunks {
    fn put(&self, bytes: Vec<u8>) -> BoxFuture<'_, io::Result<ChunkId>> {
        let staging = self.0.clone();
        async { spawn_blocking(move || staging.put(&bytes).map(Into::into)).await? }.boxed()
    }

    fn has(&self, id: ChunkId) -> bool {
        self.0.has(&id.into())
    }
}

impl EarlyCopy {
    pub fn new(context: &RoleContext) -> EarlyCopy {
        let staging = Staging::of(&context.run_folder);
        let chunks = Arc::new(StagedChunks(staging.clone()));
        let collector = Collector::of_run(&context.store, &context.dialer, chunks);
        EarlyCopy { context: context.clone(), staging, collector, evidence: Default::default() }
    }

    /// Follows the record and the evidence, if the run is a fleet's. Never returns.
    pub async fn keep_up(
        &self,
        announce_saving: impl AsyncFnOnce(&Coordinator, &Notify) -> Infallible,
    ) -> Infallible {
        let store = &self.context.store;
        let is_local =
            async || RunSpec::load(store).await.is_ok_and(|it| it.is_some_and(|it| it.mode == Mode::Local));
        if self.context.clock.is_simulated() || is_local().await {
            return std::future::pending().await;
        }
        self.staging.remove_drafts();
        let record = async {
            loop {
                sleep(INTERVAL).await;
                self.collector
                    .catch_up()
                    .await
                    .unwrap_or_else(|error| warn!("can't copy the record yet: {error:#}"));
            }
        };
        // The checkers have concluded by then, and the standby has only seconds to finish its copy.
        let saving = Notify::new();
        let evidence = async {
            loop {
                timeout(INTERVAL, saving.notified()).await.ok();
                self.follow_checkers()
                    .await
                    .unwrap_or_else(|error| debug!("can't copy the evidence yet: {error:#}"));
            }
        };
        tokio::select! {
            never = record => never,
            never = announce_saving(store, &saving) => never,
            never = evidence => never,
        }
    }

    /// Puts one copy of these `streams` of a sealed record into the record's `folder`.
    pub async fn collect(&self, manifest: &Manifest, streams: &[Sealed], folder: &Path) -> Result<()> {
        let files = self.collector.complete(manifest, streams).await?;
        let files = files.into_iter().map(|(name, id)| (name.to_string(), id.into()));
        let (staging, folder) = (self.staging.clone(), folder.join(Record::COLLECTED));
        spawn_blocking(move || staging.place(files, &folder)).await?.context("can't save the record")
    }

    /// Copies to `to` the evidence of a checker that has concluded.
    pub async fn collect_evidence(&self, agent: &Agent, path: &RelativePath, to: &Path) -> Result<()> {
        // The first failure may be that of a damaged draft, which is then dropped.
        let hash = match self.extend(agent, path, true).await {
            Ok(hash) => hash,
            Err(_) => self.extend(agent, path, true).await?,
        };
        let (folder, name) = to.parent().zip(to.file_name()).context("a file needs a name")?;
        let (staging, folder) = (self.staging.clone(), folder.to_owned());
        let file = hash.map(|hash| (name.to_string_lossy().into_owned(), hash));
        spawn_blocking(move || staging.place(file, &folder))
            .await?
            .with_context(|| format!("can't keep {path}"))
    }

    async fn follow_checkers(&self) -> Result<()> {
        let (RoleContext { access, store, .. }, run) = (&self.context, &self.context.run);
        let checkers = store.values(&Role::of_kind(RoleKind::Checker)).await?;
        let file_of =
            |checker: &Role, name| format!("{WORK}/{}/{name}", checker.name).parse::<RelativePath>();
        let is_live = |path: &RelativePath| {
            checkers.iter().any(|checker| file_of(checker, EVIDENCE_FILE).is_ok_and(|own| own == *path))
        };
        self.evidence.lock().retain(|path, _| is_live(path));
        let layout = &store.value(&Layout::KEY).await?.unwrap_or_default();
        let follow = async |checker: &Role| {
            let place = layout.places.iter().find(|place| place.machine.name == checker.machine);
            let agent = Agent::new(access, run, &place.context("a checker's machine is lost")?.machine);
            // A checker writes its analysis after the last of its evidence.
            let has_concluded = !agent.files(&file_of(checker, ANALYSIS_FILE)?).await?.is_empty();
            self.extend(&agent, &file_of(checker, EVIDENCE_FILE)?, has_concluded).await.map(drop)
        };
        futures::future::join_all(checkers.iter().map(follow)).await.into_iter().collect()
    }

    /// Adds to the copy of a checker's evidence what that has grown by. Returns the copy's hash, if the file `is_final`.
    async fn extend(&self, agent: &Agent, path: &RelativePath, is_final: bool) -> Result<Option<Hash>> {
        let evidence = self.evidence.lock().entry(path.clone()).or_default().clone();
        let (mut evidence, staging) = (evidence.lock().await, self.staging.clone());
        if let Evidence::Whole(hash) = *evidence
            && staging.has(&hash)
        {
            return Ok(Some(hash));
        }
        let files = agent.files(path).await?;
        let length = files.first().with_context(|| format!("{} has no {path}", agent.machine().name))?.bytes;
        for _ in 0..if is_final { usize::MAX } else { PIECES_PER_ROUND } {
            let copied = if let Evidence::Partial(draft) = &*evidence { draft.bytes() } else { 0 };
            // A failed read keeps the draft, and a failed write drops it.
            let piece = match length.saturating_sub(copied).min(PIECE_BYTES) {
                0 => Vec::new(),
                bytes => agent.read_part(path, copied..copied + bytes).await?,
            };
            let mut draft = match std::mem::take(&mut *evidence) {
                Evidence::Partial(draft) => *draft,
                Evidence::Absent | Evidence::Whole(_) => staging.begin()?,
            };
            draft = spawn_blocking(move || draft.append(&piece).map(|()| draft)).await??;
            ensure!(draft.bytes() <= length, "{path} has become shorter on {}", agent.machine().name);
            let is_done = draft.bytes() == length;
            if is_done && is_final {
                let hash = spawn_blocking(move || staging.finish(draft)).await??;
                *evidence = Evidence::Whole(hash);
                return Ok(Some(hash));
            }
            *evidence = Evidence::Partial(Box::new(draft));
            if is_done {
                break;
            }
        }
        Ok(None)
    }
}
