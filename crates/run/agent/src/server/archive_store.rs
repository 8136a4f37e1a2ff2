//! This agent's part of the archive: a directory of its own, or a bucket that all agents share.

use std::collections::BTreeSet;
use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use bytes::Bytes;
use coordination::{RunId, Team};
use futures::future::OptionFuture;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryFutureExt, TryStreamExt};
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey};
use object_store::buffered::BufWriter;
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{ClientConfigKey, GetOptions, GetRange, ObjectStore, ObjectStoreExt, RetryConfig};
use plan::ByteSize;
use tokio::io::AsyncWriteExt;
use tokio::sync::Mutex;
use tokio::time::timeout;
use tokio_util::io::StreamReader;
use tracing::warn;

use super::blocking;
use super::folder::{self, Space};
use crate::RelativePath;
use crate::archive::{ATTEMPT_PREFIX, FinishedAttempt, MANIFEST, PART_BYTES};
use crate::transfer::{Message, NO_SUCH_FILE, Transfer};

/// In the agent's data folder: a link to the last directory that was its archive.
const LAST_DIRECTORY: &str = ".archive";
/// Runs share this many locks.
const LOCKS: usize = 256;
/// How long a bucket may send nothing during a read, before the rest is asked for again.
const READ_SILENCE_LIMIT: Duration = Duration::from_secs(10);

#[derive(Clone)]
pub struct ArchiveStore {
    objects: Arc<dyn ObjectStore>,
    /// The same objects, with no limit on the time that a whole response takes.
    slow_reads: Arc<dyn ObjectStore>,
    locks: Arc<[Mutex<()>; LOCKS]>,
    /// A path with no links. `None` for a bucket.
    pub(super) directory: Option<PathBuf>,
    /// For a bucket, the directory in which the agent archived runs before. Those are still read, repaired and deleted.
    earlier: Option<Arc<ArchiveStore>>,
}

impl ArchiveStore {
    /// Within the agent's data folder.
    pub const DEFAULT_DIRECTORY: &str = "archive";

    /// `place` is a directory, or `s3://BUCKET/PREFIX` with the usual `AWS_*` variables set.
    pub fn open(place: &str) -> anyhow::Result<Self> {
        let open = || match place.strip_prefix("s3://") {
            Some(bucket) => Self::bucket(bucket),
            None => {
                let directory = std::path::absolute(place)?;
                // An agent whose disk is full or read-only still joins the fleet, to say so.
                if let Err(error) = std::fs::create_dir_all(&directory) {
                    warn!("can't make the archive at {place} yet: {error}");
                }
                Self::in_directory(directory)
            }
        };
        open().with_context(|| format!("can't open the archive at {place}"))
    }

    /// Adds to a bucket the directory that the agent with this `data` folder last had.
    pub fn with_earlier_directory(self, data: &std::path::Path) -> anyhow::Result<Self> {
        if self.directory.is_some() {
            return Ok(self);
        }
        let last = data.join(LAST_DIRECTORY).read_link().unwrap_or(data.join(Self::DEFAULT_DIRECTORY));
        Ok(Self { earlier: Some(Arc::new(Self::in_directory(last)?)), ..self })
    }

    /// Notes a directory in the agent's `data` folder, for [`with_earlier_directory`](Self::with_earlier_directory).
    pub(super) fn note_directory(&self, data: &std::path::Path) -> io::Result<()> {
        let link = data.join(LAST_DIRECTORY);
        let Some(new) = self.directory.as_ref().filter(|_| link.read_link().ok() != self.directory) else {
            return Ok(());
        };
        std::fs::remove_file(&link).ok();
        std::os::unix::fs::symlink(new, link)
    }

    /// The part of the archive that is on this machine, which is the earlier directory if the agent has a bucket.
    pub(super) fn local(&self) -> &ArchiveStore {
        self.earlier.as_deref().unwrap_or(self)
    }

    pub fn local_directory(&self) -> Option<PathBuf> {
        self.local().directory.clone()
    }

    /// The part of the archive that has this file or folder, if either has.
    async fn holder_of(&self, name: &Path) -> &ArchiveStore {
        let earlier = self.earlier.as_ref().and_then(|earlier| earlier.directory.as_ref());
        match earlier {
            Some(top) if tokio::fs::metadata(top.join(name.as_ref())).await.is_ok() => self.local(),
            _ => self,
        }
    }

    fn in_directory(directory: PathBuf) -> anyhow::Result<Self> {
        let directory = directory.canonicalize().unwrap_or(directory);
        let prefix = Path::from_absolute_path(&directory)?;
        let objects = Arc::new(PrefixStore::new(LocalFileSystem::new().with_fsync(true), prefix));
        Ok(Self::new(objects.clone(), objects, Some(directory)))
    }

    fn bucket(place: &str) -> anyhow::Result<Self> {
        rpc::install_default_crypto();
        let (bucket, prefix) = place.split_once('/').unwrap_or((place, ""));
        let builder = AmazonS3Builder::from_env().with_bucket_name(bucket);
        // Later retries would wait for longer than a read may be silent.
        let retry = RetryConfig { max_retries: 4, ..RetryConfig::default() };
        let timeout = AmazonS3ConfigKey::Client(ClientConfigKey::Timeout);
        let [objects, slow_reads] =
            [builder.clone(), builder.with_config(timeout, "30days").with_retry(retry)]
                .map(|builder| anyhow::Ok(Arc::new(PrefixStore::new(builder.build()?, prefix))));
        Ok(Self::new(objects?, slow_reads?, None))
    }

    fn new(
        objects: Arc<dyn ObjectStore>,
        slow_reads: Arc<dyn ObjectStore>,
        directory: Option<PathBuf>,
    ) -> Self {
        Self {
            objects,
            slow_reads,
            directory,
            earlier: None,
            locks: Arc::new(std::array::from_fn(|_| Mutex::new(()))),
        }
    }

    /// Held while this agent restores or removes the run's files.
    pub(super) fn lock(&self, team: &Team, run: &RunId) -> &Mutex<()> {
        &self.locks[usize::from(blake3::hash(format!("{team}/{run}").as_bytes()).as_bytes()[0]) % LOCKS]
    }

    /// The attempts of which there are files here.
    pub(super) async fn attempts(&self, team: &Team, run: &RunId) -> anyhow::Result<Vec<RelativePath>> {
        let prefix = Self::name(team, run, &RelativePath::default());
        let mut listing = self.objects.list_with_delimiter(Some(&prefix)).await?;
        if let Some(earlier) = &self.earlier {
            listing
                .common_prefixes
                .extend(earlier.objects.list_with_delimiter(Some(&prefix)).await?.common_prefixes);
        }
        let names =
            listing.common_prefixes.iter().chain(listing.objects.iter().map(|object| &object.location));
        let names = names.filter_map(|name| Some(name.prefix_match(&prefix)?.next()?.as_ref().to_owned()));
        let names: BTreeSet<_> = names.filter(|name| name.starts_with(ATTEMPT_PREFIX)).collect();
        Ok(names.iter().flat_map(|name| name.parse()).collect())
    }

    /// The files that are here of one attempt, by their paths within it.
    pub(super) async fn files_of(
        &self,
        team: &Team,
        run: &RunId,
        attempt: &RelativePath,
        max_bytes: u64,
    ) -> anyhow::Result<Vec<RelativePath>> {
        let prefix = Self::name(team, run, attempt);
        let (mut objects, mut files, mut bytes) =
            (self.holder_of(&prefix).await.objects.list(Some(&prefix)), Vec::new(), 0);
        while let Some(object) = objects.try_next().await? {
            let name = object.location.as_ref().get(prefix.as_ref().len() + 1..).unwrap_or_default();
            bytes += name.len() as u64;
            ensure!(bytes <= max_bytes, "the attempt has too many files to list");
            files.extend(
                Path::from_url_path(name).ok().and_then(|name| name.as_ref().parse::<RelativePath>().ok()),
            );
        }
        Ok(files)
    }

    /// The team's runs whose ids begin with `prefix`. A bucket lists its objects in order, so no other run is read.
    pub(super) async fn runs_in_bucket(&self, team: &Team, prefix: &str) -> anyhow::Result<BTreeSet<RunId>> {
        let (top, first) = (Path::from(team.as_str()), Path::from_iter([team.as_str(), prefix]));
        let (mut objects, mut runs) = (self.objects.list_with_offset(Some(&top), &first), BTreeSet::new());
        while let Some(object) = objects.try_next().await?
            && object.location.as_ref().starts_with(first.as_ref())
        {
            runs.extend(object.location.parts().nth(1).and_then(|run| run.as_ref().parse::<RunId>().ok()));
        }
        Ok(runs)
    }

    /// Every team's runs in a bucket.
    pub(super) async fn all_in_bucket(&self) -> anyhow::Result<Vec<(Team, RunId)>> {
        let mut runs = Vec::new();
        for folder in self.objects.list_with_delimiter(None).await?.common_prefixes {
            let Some(team) = folder.filename().and_then(|name| name.parse::<Team>().ok()) else { continue };
            let of_team = self.objects.list_with_delimiter(Some(&folder)).await?.common_prefixes;
            runs.extend(of_team.iter().filter_map(|run| Some((team.clone(), run.filename()?.parse().ok()?))));
        }
        Ok(runs)
    }

    /// The run's latest attempt in a bucket that has a manifest.
    pub(super) async fn last_in_bucket(
        &self,
        team: &Team,
        run: &RunId,
    ) -> anyhow::Result<Option<FinishedAttempt>> {
        for name in self.attempts(team, run).await?.into_iter().rev() {
            let prefix = Self::name(team, run, &name);
            let manifest = Self::name(team, run, &name.join(&MANIFEST.parse()?));
            let (mut objects, mut bytes, mut finished) = (self.objects.list(Some(&prefix)), 0, None);
            while let Some(object) = objects.try_next().await? {
                match object.location == manifest {
                    true => finished = Some(object.last_modified.into()),
                    false => bytes += object.size,
                }
            }
            if let Some(at) = finished {
                return Ok(Some(FinishedAttempt { name, at, bytes }));
            }
        }
        Ok(None)
    }

    pub(super) fn name(team: &Team, run: &RunId, path: &RelativePath) -> Path {
        [team.as_str(), run.as_str()].into_iter().chain(path.parts()).collect()
    }

    /// Fails if `bytes` more in a directory would take the room that runs need.
    pub(super) fn check_room(&self, bytes: u64, reserve: Option<u64>) -> anyhow::Result<()> {
        let Some(directory) = &self.directory else { return Ok(()) };
        let space = Space::at(directory.ancestors().find(|folder| folder.exists()).unwrap_or(directory))?;
        let free = ByteSize(space.free);
        ensure!(
            !space.is_short_after(bytes, reserve),
            "the machine has {free} free, which is reserved for runs"
        );
        Ok(())
    }

    /// Deletes the run's copy, and returns whether there was one. The manifest is deleted first, so that a
    /// partial copy never looks complete.
    pub(super) async fn delete(&self, team: &Team, run: &RunId) -> anyhow::Result<bool> {
        let _lock = self.lock(team, run).lock().await;
        let was_in_earlier =
            OptionFuture::from(self.earlier.as_ref().map(|it| it.delete_objects(team, run))).await;
        Ok(self.delete_objects(team, run).await? | was_in_earlier.transpose()?.unwrap_or(false))
    }

    async fn delete_objects(&self, team: &Team, run: &RunId) -> anyhow::Result<bool> {
        let prefix = Self::name(team, run, &RelativePath::default());
        let mut names: Vec<Path> =
            self.objects.list(Some(&prefix)).map_ok(|one| one.location).try_collect().await?;
        names.sort_by_key(|name| name.filename() != Some(MANIFEST));
        for name in &names {
            self.objects.delete(name).await?;
        }
        if let Some(folder) = self.directory.as_ref().map(|top| top.join(format!("{team}/{run}"))) {
            blocking(move || folder::remove(&folder)).await?;
        }
        Ok(!names.is_empty())
    }

    /// The object appears only once all of it has arrived, and `permission` has then been given.
    pub(super) async fn deposit(
        &self,
        name: Path,
        reserve: Option<u64>,
        transfer: &mut Transfer,
        permission: impl Future<Output = anyhow::Result<()>>,
    ) -> anyhow::Result<()> {
        self.check_room(0, reserve)?;
        transfer.send_message(Message::Ready).await?;
        let mut object = self.writer(name);
        // Whatever size the sender declared, it can't write past the reserve.
        let received = transfer.receive_while(&mut object, || self.check_room(0, reserve));
        if let Err(error) = received.and_then(|_| permission).await {
            object
                .abort()
                .await
                .with_context(|| format!("a partial upload is left behind after: {error:#}"))?;
            return Err(error);
        }
        object.shutdown().await?;
        transfer.confirm().await
    }

    /// The writer takes nothing while a part is in flight. So a deposit holds one part in memory, and its sender sees
    /// how fast the archive takes it.
    fn writer(&self, name: Path) -> BufWriter {
        BufWriter::with_capacity(self.objects.clone(), name, PART_BYTES as usize).with_max_concurrency(1)
    }

    pub(super) async fn withdraw(&self, name: Path, transfer: &mut Transfer) -> anyhow::Result<()> {
        let chunks = self.holder_of(&name).await.read(&name).await?.map_err(io::Error::other);
        transfer.send_message(Message::Ready).await?;
        transfer.send(StreamReader::new(chunks)).await.map(drop)
    }

    /// An object is read no faster than the user fetches it, which may take hours. So only silence is limited, and a
    /// response that breaks off is resumed for as long as each one brings something.
    async fn read<'a>(&'a self, name: &'a Path) -> anyhow::Result<BoxStream<'a, anyhow::Result<Bytes>>> {
        let open = move |offset: u64| async move {
            let options = GetOptions::new().with_range((offset > 0).then_some(GetRange::Offset(offset)));
            let response = timeout(2 * READ_SILENCE_LIMIT, self.slow_reads.get_opts(name, options)).await;
            match response.context("the archive does not answer")? {
                Err(object_store::Error::NotFound { .. }) => anyhow::bail!(NO_SUCH_FILE),
                response => anyhow::Ok(response?),
            }
        };
        let first = open(0).await?;
        let size = first.meta.size;
        let next = move |(mut chunks, offset): (BoxStream<'static, object_store::Result<Bytes>>, u64)| async move {
            if offset >= size {
                return Ok(None);
            }
            let chunk = match timeout(READ_SILENCE_LIMIT, chunks.next()).await {
                Ok(Some(Ok(chunk))) => chunk,
                _ => {
                    chunks = open(offset).await?.into_stream();
                    timeout(READ_SILENCE_LIMIT, chunks.next())
                        .await
                        .ok()
                        .flatten()
                        .context("the read stalled")??
                }
            };
            let offset = offset + chunk.len() as u64;
            Ok(Some((chunk, (chunks, offset))))
        };
        Ok(stream::try_unfold((first.into_stream(), 0), next).boxed())
    }
}

#[cfg(test)]
mod tests {
    use object_store::memory::InMemory;
    use object_store::throttle::{ThrottleConfig, ThrottledStore};
    use tokio::time::Instant;

    use super::*;

    #[tokio::test]
    async fn a_directory_has_a_file_where_its_keeper_looks_and_serves_it_from_behind_a_bucket() {
        let (top, memory) = (tempfile::tempdir().unwrap(), Arc::new(InMemory::new()));
        let directory = ArchiveStore::in_directory(top.path().to_owned()).unwrap();
        let path: RelativePath = "a[1]/é %41~#2".parse().unwrap();
        let name = ArchiveStore::name(&"red".parse().unwrap(), &"r1".parse().unwrap(), &path);
        directory.objects.put(&name, "bytes".into()).await.unwrap();
        let copy = top.path().join("red/r1");
        assert!(path.in_archive(&copy).is_file());
        assert_eq!(RelativePath::within_archive(&copy, &path.in_archive(&copy)).unwrap(), path);
        let bucket = ArchiveStore {
            earlier: Some(directory.into()),
            ..ArchiveStore::new(memory.clone(), memory, None)
        };
        assert!(bucket.holder_of(&name).await.directory.is_some());
    }

    #[tokio::test(start_paused = true)]
    async fn a_deposit_has_one_part_in_flight() {
        let (part_time, began) = (Duration::from_secs(1), Instant::now());
        let throttle = ThrottleConfig { wait_put_per_call: part_time, ..ThrottleConfig::default() };
        let bucket = Arc::new(ThrottledStore::new(InMemory::new(), throttle));
        let mut object = ArchiveStore::new(bucket.clone(), bucket, None).writer("file".into());
        for _ in 0..4 * (PART_BYTES >> 20) {
            object.write_all(&vec![0; 1 << 20]).await.unwrap();
        }
        assert!(began.elapsed() >= 3 * part_time, "the fourth part was taken after {:?}", began.elapsed());
    }
}
