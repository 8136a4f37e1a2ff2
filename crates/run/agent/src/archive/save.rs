//! One attempt to archive a run: hash its files, give each keeper the same bytes, and commit.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, bail, ensure};
use blake3::Hash;
use coordination::{MachineName, Revision};
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tokio::time::Instant;
use tracing::warn;

use super::entry::DELETED;
use super::fleet::{Source, Upload};
use super::keeper::FINISHED;
use super::window::Window;
use super::{
    ATTEMPT_PREFIX, Archive, Archived, COPIES, Coverage, FILES_AT_ONCE, KEEPERS_TRIED, MANIFEST,
    MAX_MANIFEST_BYTES, Manifest, PART_BYTES, Staging, TRIMMED, UNARCHIVED, file_of, is_at_top, is_under,
    origin, own_hashes,
};
use crate::server::{blocking, folder};
use crate::{FileInfo, RelativePath, WORK};

const LINKS_AT_ONCE: usize = 1024;

/// How long a kind of archive may keep a saver waiting.
struct Timeouts {
    /// To store one file that has arrived.
    file: Duration,
    /// With nothing new stored, whichever machines were tried. The run's machines are held meanwhile.
    silence: Duration,
}

/// Every machine reaches the same bucket, so two silent ones are enough.
const BUCKET: Timeouts = Timeouts { file: Duration::from_secs(60), silence: Duration::from_secs(100) };
/// A keeper may have gigabytes to sync.
const DIRECTORY: Timeouts = Timeouts { file: Duration::from_secs(120), silence: Duration::from_secs(300) };

impl Timeouts {
    fn of(is_bucket: bool) -> Timeouts {
        if is_bucket { BUCKET } else { DIRECTORY }
    }
}

struct Attempt<'a> {
    name: RelativePath,
    folder: &'a Path,
    /// Each file at the length that it had when the attempt began. A log goes on growing.
    files: Vec<(FileInfo, Hash)>,
    /// Those that this machine has staged, as a keeper may have too.
    staged: BTreeSet<RelativePath>,
    manifest: Vec<u8>,
    last_stored: Mutex<Instant>,
    /// The most bytes of each file of the copy that is being made, whichever machines took them. If each machine stalls
    /// on another file, to store these again is no progress.
    stored: Mutex<BTreeMap<RelativePath, u64>>,
}

impl Archive {
    /// Archives the folder of a controller on `machine`, unless the run is archived already.
    pub(super) async fn save_own(
        &self,
        machine: &MachineName,
        folder: &Path,
        absent: &[MachineName],
    ) -> Result<Archived> {
        let mut absent = absent.to_vec();
        absent.extend(origin::has_joined_late(folder).then(|| machine.clone()));
        let is_collected = own_hashes::has_whole_collected_record(folder);
        let is_left_out =
            |path: &RelativePath| is_under(path, &[WORK]) || is_collected && own_hashes::is_a_recorders(path);
        let attempt = Attempt::begin(folder, is_left_out).await?;
        let (own, files) = (folder.to_owned(), attempt.files.clone());
        // A run on a full disk must still be archived.
        if let Err(error) = blocking(move || own_hashes::write(&own, &files)).await {
            warn!("can't keep the hashes of run {} on this machine: {error:#}", self.run);
        }
        self.store_and_commit(attempt, Coverage::AllBut(absent), None, Revision::ABSENT).await
    }

    /// Archives `folder`, except the top-level folders in `left_out`. The commit fails unless the run's entry is
    /// still at the revision `replaced`, which the caller read before this call.
    pub(super) async fn save(
        &self,
        folder: &Path,
        left_out: &[&str],
        coverage: Coverage,
        result_machine: Option<MachineName>,
        replaced: Revision,
    ) -> Result<Archived> {
        let attempt = Attempt::begin(folder, |path| is_under(path, left_out)).await?;
        self.store_and_commit(attempt, coverage, result_machine, replaced).await
    }

    async fn store_and_commit(
        &self,
        attempt: Attempt<'_>,
        coverage: Coverage,
        result_machine: Option<MachineName>,
        replaced: Revision,
    ) -> Result<Archived> {
        let run = &self.run;
        let archived = Archived {
            keepers: self.store_copies(&attempt).await?,
            bytes: attempt.bytes_without(&BTreeSet::new()),
            at: SystemTime::now(),
            attempt: attempt.name,
            manifest: Some(blake3::hash(&attempt.manifest).to_string()),
            coverage,
            result_machine,
            superseded: Vec::new(),
            checked: None,
        };
        let key = Archived::ALL.key(run);
        let commit =
            self.store.transaction().require(&key, replaced).require(&DELETED.key(run), Revision::ABSENT);
        let committed = commit.put(&key, &archived).delete(&UNARCHIVED.key(run)).commit().await?;
        committed.with_context(|| {
            format!("the archive of run {run} was changed or deleted meanwhile; try again")
        })?;
        Ok(archived)
    }

    /// Returns the keepers. A machine that shares the first keeper's directory is the second only if no other takes a
    /// copy, as when the whole fleet archives to one network file system.
    async fn store_copies(&self, attempt: &Attempt<'_>) -> Result<Vec<MachineName>> {
        let (mut keepers, mut sharer, run) = (Vec::new(), None, &self.run);
        let manifest = file_of(&attempt.name, MANIFEST);
        for machine in self.fleet.machines().await?.into_iter().take(KEEPERS_TRIED) {
            let offer = self.fleet.offer(&machine, attempt.bytes_without(&attempt.staged)).await;
            let is_bucket = matches!(offer, Ok(true));
            let is_second = matches!(offer, Ok(false)) && !keepers.is_empty();
            if is_second && self.has_file(&machine, &manifest).await.unwrap_or(false) {
                sharer.get_or_insert(machine);
                continue;
            }
            let stored = match offer {
                Ok(_) => self.deposit(&machine, attempt, is_bucket).await,
                Err(error) => Err(error),
            };
            match stored {
                Ok(()) if is_bucket => return Ok(vec![machine]),
                Ok(()) => {
                    keepers.push(machine);
                    attempt.stored.lock().clear();
                    *attempt.last_stored.lock() = Instant::now();
                }
                Err(error) => warn!("can't archive run {run} on {machine}: {error:#}"),
            }
            if keepers.len() == COPIES {
                return Ok(keepers);
            }
            let silence = attempt.last_stored.lock().elapsed();
            if silence > Timeouts::of(is_bucket).silence {
                let seconds = silence.as_secs();
                ensure!(
                    sharer.is_some(),
                    "run {run} is not archived: no new file was stored for {seconds} s"
                );
                break;
            }
        }
        if let Some(sharer) = sharer {
            warn!(
                "the archive has one copy of run {run}, since {} and {sharer} share a directory",
                keepers[0]
            );
            keepers.push(sharer);
            return Ok(keepers);
        }
        bail!(
            "run {run} is not archived: archiving needs a bucket or {COPIES} machines, and only {} stored it",
            keepers.len()
        )
    }

    /// Has a directory's keeper link what it has staged, and returns those files. Fails if it has no room for the others.
    async fn link_staged(
        &self,
        machine: &MachineName,
        attempt: &Attempt<'_>,
    ) -> Result<BTreeSet<RelativePath>> {
        let staged = attempt.files.iter().filter(|(file, _)| attempt.staged.contains(&file.path));
        let (staged, mut linked) =
            (Vec::from_iter(staged.map(|(file, hash)| (file.path.clone(), *hash))), BTreeSet::new());
        for files in staged.chunks(LINKS_AT_ONCE) {
            let are_linked = self.fleet.link_staged(machine, &attempt.name, files).await?;
            linked.extend(
                files.iter().zip(are_linked).filter(|(_, is)| *is).map(|((path, _), _)| path.clone()),
            );
        }
        if linked.len() < staged.len() {
            self.fleet.offer(machine, attempt.bytes_without(&linked)).await?;
        }
        Ok(linked)
    }

    async fn deposit(&self, machine: &MachineName, attempt: &Attempt<'_>, is_bucket: bool) -> Result<()> {
        let linked = if is_bucket { BTreeSet::new() } else { self.link_staged(machine, attempt).await? };
        let (mut sends, timeout, window) = (Vec::new(), Timeouts::of(is_bucket).file, &Window::new());
        for (FileInfo { path, bytes }, hash) in
            attempt.files.iter().filter(|(it, _)| !linked.contains(&it.path))
        {
            sends.push(async move {
                let (_room, so_far) = (window.admit(*bytes).await, Mutex::new(0));
                let note_stored = |stored: u64| {
                    window.note_stored(stored - std::mem::replace(&mut *so_far.lock(), stored));
                    attempt.note_stored(path, stored);
                };
                // The keeper holds one part, and the sockets may hold as much again.
                let on_sent = &|sent: u64| {
                    sent.checked_sub(2 * PART_BYTES).into_iter().for_each(note_stored);
                };
                let (name, file) = (attempt.name.join(path), path.under(attempt.folder));
                let source = Source::File(&file, *bytes);
                let upload = Upload { name: &name, source, hash: *hash, timeout, on_sent };
                self.fleet.deposit(machine, upload).await.with_context(|| format!("can't store {path}"))?;
                note_stored(*bytes);
                anyhow::Ok(())
            });
        }
        stream::iter(sends).buffer_unordered(FILES_AT_ONCE).try_collect::<()>().await?;
        let (name, json) = (file_of(&attempt.name, MANIFEST), &attempt.manifest);
        let (source, hash) = (Source::Bytes(json), blake3::hash(json));
        let upload = Upload { name: &name, source, hash, timeout, on_sent: &drop };
        self.fleet.deposit(machine, upload).await?;
        if !is_bucket {
            let (name, source) = (file_of(&attempt.name, FINISHED), Source::Bytes(&[]));
            let mark = Upload { name: &name, source, hash: blake3::hash(&[]), timeout, on_sent: &drop };
            // Otherwise the keeper adds the mark at its next sweep.
            self.fleet.deposit(machine, mark).await.ok();
        }
        Ok(())
    }
}

impl<'a> Attempt<'a> {
    async fn begin(folder: &'a Path, is_left_out: impl Fn(&RelativePath) -> bool) -> Result<Attempt<'a>> {
        let mut files = folder::list(folder, &RelativePath::default())?;
        let hashes = own_hashes::path();
        files.retain(|file| !is_left_out(&file.path) && file.path != hashes);
        // A reader looks for no folders in a copy that has the note.
        if !files.iter().all(|file| is_at_top(&file.path)) {
            files.retain(|file| !is_under(&file.path, &[TRIMMED]));
        }
        let root = folder.to_owned();
        let (files, staged) = blocking(move || {
            let staged = Staging::of(&root).hashes();
            let paths =
                files.iter().filter(|file| staged.of(file, &root).is_some()).map(|file| file.path.clone());
            let paths = paths.collect();
            Ok((own_hashes::hash_all(&root, files, &staged)?, paths))
        })
        .await?;
        let manifest: Manifest = files.iter().map(|(file, hash)| (file.path.clone(), *hash)).collect();
        // Names sort by time, for a reader that has no entry to go by.
        let seconds = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
        let name = format!("{ATTEMPT_PREFIX}{seconds:010}-{:012x}", rand::random::<u64>() >> 16).parse()?;
        let (manifest, last_stored) = (serde_json::to_vec(&manifest)?, Mutex::new(Instant::now()));
        ensure!(
            manifest.len() as u64 <= MAX_MANIFEST_BYTES,
            "the run has {} files, which is too many to archive",
            files.len()
        );
        Ok(Attempt { name, folder, files, staged, manifest, last_stored, stored: Mutex::default() })
    }

    fn note_stored(&self, path: &RelativePath, bytes: u64) {
        let mut stored = self.stored.lock();
        if stored.get(path).is_none_or(|most| bytes > *most) {
            stored.insert(path.clone(), bytes);
            *self.last_stored.lock() = Instant::now();
        }
    }

    fn bytes_without(&self, left_out: &BTreeSet<RelativePath>) -> u64 {
        self.files.iter().filter(|(file, _)| !left_out.contains(&file.path)).map(|(file, _)| file.bytes).sum()
    }
}
