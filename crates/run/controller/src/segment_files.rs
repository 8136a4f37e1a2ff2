//! Copies the folders of a run's ended segments between its controllers' machines.
//!
//! The leader that ends a segment has the only whole folder, and the fresh cluster ends the recorders from which another could
//! make it again. So the leader waits until the standby has a copy. That copy is in `work/`, since the top of the standby's
//! folder is still in use. Once the next segment has begun, every controller puts the folder in `segments/`, and the one that
//! ends the run must have it. `result.json` is copied last, so a folder that has the right one has the rest.

use std::convert::Infallible;
use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use agent::{Agent, FileInfo, Layout, RelativePath, WORK};
use anyhow::{Context, Result, anyhow, ensure};
use coordination::{Dir, Key, RoleContext};
use history::segments::FOLDER;
use serde::{Deserialize, Serialize};
use tokio::time::sleep;
use tracing::warn;
use verdict::segments::EarlierSegment;
use verdict::{RESULT_FILE, RunDir, RunResult};

use crate::RunSpec;
use crate::run::Run;
use crate::world::blocking;

/// The segment that is ending, whose files are still at the top of the leader's folder.
pub(crate) const ENDING: Key<SegmentId> = Key::new("segment-ending");
/// By machine, the latest ending segment that it has synced.
const RECEIPTS: Dir<SegmentId> = Dir::new("copies/segment");

const RETRY_PAUSE: Duration = Duration::from_secs(30);
/// The leader is waiting.
const QUICK_RETRY_PAUSE: Duration = Duration::from_secs(1);
/// The leader waits for a machine that is away, for this long to replace a standby, and for the files at this rate.
const COPY_TIMEOUT: Duration = Duration::from_secs(30);
const SLOWEST_COPY_BYTES_PER_S: u64 = 5_000_000;
const LOGS: &str = "logs";

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct SegmentId {
    number: usize,
    /// As [`EarlierSegment::digest`].
    digest: String,
}

impl SegmentId {
    fn all_of(run_spec: &RunSpec) -> impl Iterator<Item = SegmentId> {
        (1..).zip(&run_spec.past.segments).map(|(number, it)| SegmentId { number, digest: it.digest.clone() })
    }

    fn folder(&self) -> RelativePath {
        format!("{FOLDER}/{}", self.number).parse().expect("a plain path")
    }

    fn standbys_folder(&self) -> RelativePath {
        format!("{WORK}/{}", self.folder()).parse().expect("a plain path")
    }
}

impl Run {
    /// The result of each earlier segment, or `None` if no machine that answers has its folder.
    pub(crate) async fn earlier_results(&self) -> Vec<Option<RunResult>> {
        let download =
            |agent, path, to: PathBuf| async move { self.world.download(&agent, &path, &to).await };
        let (copier, mut results) = (Copier { context: &self.context, download }, Vec::new());
        for segment in SegmentId::all_of(&self.run_spec) {
            let fetched = copier.fetch_earlier(&segment).await;
            let result = fetched.and_then(|()| blocking(|| self.run_dir.segment(segment.number).result()));
            results.push(result.inspect_err(|error| warn!("{error:#}")).ok());
        }
        results
    }

    /// Waits until another machine has the folder of the segment that has `ended`. Returns false if none does, which is
    /// a problem that ends the run while its recorders still have their copies.
    pub(crate) async fn await_second_copy(&self, ended: EarlierSegment) -> Result<bool> {
        let segment = SegmentId { number: self.run_spec.past.segments.len() + 1, digest: ended.digest };
        self.store.put(&ENDING, &segment).await?;
        let own = &self.context.machine;
        let files = async { files_of_segment(&self.machines.agent(own)?, &RelativePath::default()).await };
        let bytes: u64 = files.await.iter().flatten().map(|file| file.bytes).sum();
        let for_a_machine = nemesis::outage_timeout(&self.run_spec.plan);
        let limit = for_a_machine + COPY_TIMEOUT + Duration::from_secs(bytes / SLOWEST_COPY_BYTES_PER_S);
        let copied = async {
            let mut receipts = self.store.watch_dir(&RECEIPTS);
            while !receipts.next().await?.iter().any(|(name, it)| name != own.as_str() && it.value == segment)
            {
            }
            Ok(true)
        };
        if let Some(copied) = self.context.active_time().timeout(limit, copied).await {
            return copied;
        }
        let number = segment.number;
        let why = format!("no other machine copied segment {number} from {own} within {limit:?}");
        self.note_problem(format!("no fresh cluster was set up: {why}")).await.map(|()| false)
    }
}

/// Keeps every ended segment on this controller's machine. Never returns.
pub(crate) async fn keep_copies(context: &RoleContext) -> Infallible {
    let download = |agent: Agent, path, to: PathBuf| async move { agent.download(&path, &to).await };
    let copier = Copier { context, download };
    futures::future::join(copier.copy_earlier_segments(), copier.copy_ending_segments()).await.1
}

pub(crate) fn digest(file: &Path) -> Result<String> {
    let bytes = fs::read(file).with_context(|| format!("can't read {}", file.display()))?;
    Ok(blake3::hash(&bytes).to_string())
}

/// Brings segments' folders to a controller's machine.
pub(crate) struct Copier<'a, D> {
    pub context: &'a RoleContext,
    pub download: D,
}

impl<D: Fn(Agent, RelativePath, PathBuf) -> F, F: Future<Output = Result<()>>> Copier<'_, D> {
    /// Returns once this machine has every earlier segment.
    pub async fn copy_earlier_segments(&self) {
        let Ok(Some(run_spec)) = RunSpec::load(&self.context.store).await else { return };
        for segment in SegmentId::all_of(&run_spec) {
            while let Err(error) = self.fetch_earlier(&segment).await {
                warn!("{error:#}");
                sleep(RETRY_PAUSE).await;
            }
        }
    }

    /// Copies each segment that a leader ends, and tells the leader. A successor may end the same one again.
    pub async fn copy_ending_segments(&self) -> Infallible {
        let (store, machine) = (&self.context.store, &self.context.machine);
        let follow = async || {
            let mut changes = store.watch(&ENDING);
            loop {
                let Some(segment) = changes.next().await?.map(|entry| entry.value) else { continue };
                let top = RelativePath::default();
                if !self.has(&segment, &top) {
                    self.fetch(&segment, &[top], &segment.standbys_folder()).await?;
                    store.put(&RECEIPTS.key(machine), &segment).await?;
                }
            }
        };
        loop {
            let Err(error): Result<Infallible> = follow().await;
            warn!("{error:#}");
            sleep(QUICK_RETRY_PAUSE).await;
        }
    }

    /// A standby's copy is removed only once its machine has the folder in `segments/`, so the sources are tried in that order.
    async fn fetch_earlier(&self, segment: &SegmentId) -> Result<()> {
        let (folder, standbys) = (segment.folder(), segment.standbys_folder());
        // An agent that found this folder would take it that the segment's files have been set aside.
        ensure!(folder.under(&self.context.run_folder).is_dir(), "this machine has no {folder} yet");
        self.fetch(segment, &[standbys.clone(), folder.clone()], &folder).await?;
        let standbys = RunDir::at(standbys.under(&self.context.run_folder));
        blocking(|| standbys.withdraw_result().map(|()| fs::remove_dir_all(standbys.folder()))).ok();
        Ok(())
    }

    /// Fills the folder `to` from the first machine that has the segment in one of the `sources`. This one is asked first.
    async fn fetch(&self, segment: &SegmentId, sources: &[RelativePath], to: &RelativePath) -> Result<()> {
        let context @ RoleContext { access, store, .. } = self.context;
        let (run, machine, run_folder) = (&context.run, &context.machine, &context.run_folder);
        // Two fetches on one machine would remove each other's files.
        let lock =
            fs::create_dir_all(to.under(run_folder)).and_then(|()| fs::File::open(to.under(run_folder)));
        let lock = lock.with_context(|| format!("can't make {to}"))?;
        while lock.try_lock().is_err() && !self.has(segment, to) {
            sleep(RETRY_PAUSE / 100).await;
        }
        let mut places = store.wait_for(&Layout::KEY).await?.places;
        // Only a controller's machine has the segment, and a node's is the likeliest not to answer.
        places.sort_by_key(|place| (place.machine.name != *machine, !place.nodes.is_empty()));
        let mut outcome = Err(anyhow!("no machine answers"));
        for (place, from) in places.iter().flat_map(|place| sources.iter().map(move |from| (place, from))) {
            if self.has(segment, to) {
                return Ok(());
            }
            outcome = self.copy(segment, &Agent::new(access, run, &place.machine), from, to).await;
        }
        outcome.with_context(|| format!("can't fetch {}", segment.folder()))
    }

    async fn copy(
        &self,
        segment: &SegmentId,
        agent: &Agent,
        from: &RelativePath,
        to: &RelativePath,
    ) -> Result<()> {
        let (top, result) = (&self.context.run_folder, from.join(&RESULT_FILE.parse()?));
        let own = RunDir::at(to.under(top));
        let draft = own.folder().join(".result");
        ensure!(!agent.files(&result).await?.is_empty(), "no machine that answers has it");
        let files = files_of_segment(agent, from).await?;
        self.bring(agent, &result, &draft).await?;
        ensure!(blocking(|| digest(&draft))? == segment.digest, "no machine that answers has it");
        blocking(|| own.withdraw_result())?;
        for FileInfo { path, bytes } in files.into_iter().filter(|file| file.path != result) {
            let local = RelativePath::within(&from.under(top), &path.under(top))?.under(own.folder());
            // The source may have only an early copy of one of this machine's logs.
            if !local.starts_with(own.logs()) || !local.metadata().is_ok_and(|here| here.len() >= bytes) {
                self.bring(agent, &path, &local).await?;
            }
        }
        // A source that lost its result meanwhile may have been listed in part.
        ensure!(!agent.files(&result).await?.is_empty(), "the folder was moved while it was copied");
        fs::rename(&draft, own.folder().join(RESULT_FILE))?;
        Ok(blocking(|| fs::File::open(own.folder())?.sync_all())?)
    }

    /// Makes `to` a durable copy of the agent's file.
    async fn bring(&self, agent: &Agent, path: &RelativePath, to: &Path) -> Result<()> {
        if agent.machine().name != self.context.machine {
            return (self.download)(agent.clone(), path.clone(), to.to_owned()).await;
        }
        let link = || {
            let folder = to.parent().context("a file needs a name")?;
            fs::create_dir_all(folder)?;
            fs::remove_file(to).ok();
            fs::hard_link(path.under(&self.context.run_folder), to)?;
            anyhow::Ok(fs::File::open(folder)?.sync_all()?)
        };
        blocking(link).with_context(|| format!("can't keep {path}"))
    }

    fn has(&self, segment: &SegmentId, folder: &RelativePath) -> bool {
        let result = folder.under(&self.context.run_folder).join(RESULT_FILE);
        blocking(|| digest(&result)).is_ok_and(|digest| digest == segment.digest)
    }
}

/// The files of the segment that is in `folder` on the agent's machine.
async fn files_of_segment(agent: &Agent, folder: &RelativePath) -> Result<Vec<FileInfo>> {
    let is_its = |name: &str| name == LOGS || RunDir::SEGMENT_FILES.contains(&name);
    let mut files = agent.files(folder).await?;
    files.retain(|file| file.path.parts().nth(folder.parts().count()).is_some_and(is_its));
    Ok(files)
}
