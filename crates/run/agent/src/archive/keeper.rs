//! A keeper's care of its own directory: it checks its copy, restores it from the other keepers, and removes what
//! failed attempts left.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use coordination::MachineName;
use serde::{Deserialize, Serialize};
use tokio::sync::Mutex;
use tokio::time::sleep;
use tracing::{info, warn};
use walkdir::WalkDir;

use super::entry::ARCHIVING;
use super::fetch::{Copy, Sources};
use super::manifest::{parse, unless_lost};
use super::superseded::lacked_files;
use super::{
    ATTEMPT_PREFIX, Archive, Archived, COPIES, KEEPERS_TRIED, MANIFEST, MAX_MANIFEST_BYTES, Manifest, SPARE,
    TRIMMED, TRIMMED_NOTE, TooLarge, ask_all, has_hash, hash_of, is_at_top, is_older, read_limited,
};
use crate::RelativePath;
use crate::path::is_hidden;
use crate::server::{blocking, folder};

/// Lists the files of a copy that were damaged when its contents were last checked, if any were. The time of that check
/// is the modification time of the copy's folder.
const DAMAGED: &str = ".damaged.json";
/// Marks a copy in a directory as finished, even if it loses its manifest. Earlier builds marked only the copies that they
/// listed as superseded.
pub(super) const FINISHED: &str = ".listed";
const ROOM_CHECK_INTERVAL: Duration = Duration::from_millis(100);

/// How much of a copy is checked.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Depth {
    /// The manifest's hash, that each file exists, and the files that were damaged when last checked.
    Names,
    /// Every file's hash.
    Contents,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Condition {
    Whole,
    /// Retention has deleted the folders, and the rest is good.
    Trimmed,
    /// The manifest is good, and some files are lost or damaged.
    Partial,
    /// The manifest is lost or damaged.
    Damaged,
}

impl Condition {
    pub fn is_good(self) -> bool {
        matches!(self, Condition::Whole | Condition::Trimmed)
    }
}

/// One machine's directory for one run.
pub struct Keeper<'a> {
    pub archive: &'a Archive,
    pub name: &'a MachineName,
    /// Holds a folder for each attempt.
    pub folder: PathBuf,
    /// Held while the folder is changed, so that a copy is not removed while it is being made.
    pub lock: &'a Mutex<()>,
    /// Fails if that many more bytes would use the machine's reserve.
    pub check_room: Box<dyn Fn(u64) -> Result<()> + Send + Sync + 'a>,
    /// A restore that meets a larger manifest fails with [`TooLarge`], unless this is [`MAX_MANIFEST_BYTES`].
    pub max_manifest_bytes: u64,
}

/// What a check of a copy found.
struct Audit {
    /// False if it is lost or damaged.
    has_manifest: bool,
    is_trimmed: bool,
    damaged: Manifest,
}

impl Keeper<'_> {
    /// Checks this machine's copy of the committed attempt, and takes what it lacks from the other keepers. A
    /// machine that was not a keeper becomes one.
    pub async fn restore(&self, depth: Depth) -> Result<Condition> {
        let _lock = self.lock.lock().await;
        let archived = self.archive.entry().await?.context("the run is not archived")?.value;
        ensure!(!archived.is_in_bucket(), "the run is archived in a bucket");
        let mut audit = self.audit(&archived, depth).await?;
        if !audit.condition().is_good() {
            match self.pull(&archived, audit).await {
                Err(error) if error.is::<TooLarge>() => return Err(error),
                Err(error) => warn!("can't restore the copy of run {}: {error:#}", self.archive.run),
                Ok(()) => {}
            }
            audit = self.audit(&archived, Depth::Names).await?;
        }
        if !audit.has_manifest && self.rebuild_manifest(&archived).await? {
            audit = self.audit(&archived, Depth::Names).await?;
        }
        if audit.has_manifest && !archived.keepers.contains(self.name) {
            let join = |now: Option<Archived>| {
                let mut now = now.filter(|now| now.attempt == archived.attempt)?;
                now.keepers.retain(|keeper| keeper != self.name);
                now.keepers.push(self.name.clone());
                Some(now)
            };
            let joined = self.archive.store.update(&Archived::ALL.key(&self.archive.run), join).await?;
            joined.context("the run's archive was replaced or deleted meanwhile")?;
        }
        // Every machine has this check made before it prunes its own files.
        if depth == Depth::Contents && audit.condition().is_good() {
            match self.keep_spare(&archived, audit.condition()).await {
                Err(error) if error.is::<TooLarge>() => return Err(error),
                Err(error) => warn!("can't keep a spare copy of run {}: {error:#}", self.archive.run),
                Ok(()) => {}
            }
        }
        Ok(audit.condition())
    }

    /// Takes the manifest from this copy's spare, or else makes it again from the files. Returns false unless that has the
    /// hash in the run's entry.
    async fn rebuild_manifest(&self, archived: &Archived) -> Result<bool> {
        let (copy, archived) = (archived.attempt.under(&self.folder), archived.clone());
        let max_bytes = self.max_manifest_bytes;
        blocking(move || {
            let is_right = |json: &Vec<u8>| archived.manifest.is_some() && archived.accepts_manifest(json);
            let mut json =
                unless_lost(read_limited(&copy.join(SPARE).join(MANIFEST), max_bytes))?.filter(is_right);
            if json.is_none() {
                let files = files_on_disk(&copy, std::slice::from_ref(&copy), max_bytes);
                json = unless_lost(files.and_then(|files| Ok(serde_json::to_vec(&files)?)))?.filter(is_right);
            }
            Ok(json.is_some_and(|json| replace(&copy, MANIFEST, &json).is_ok()))
        })
        .await
    }

    /// Whether this machine is a keeper, and has not checked its copy's contents for `interval`.
    pub fn is_check_due(&self, archived: &Archived, interval: Duration) -> bool {
        let checked = fs::metadata(archived.attempt.under(&self.folder)).and_then(|copy| copy.modified());
        archived.keepers.contains(self.name) && checked.ok().is_none_or(|at| is_older(at, interval))
    }

    /// Sweeps, unless a fetch is archiving the run. A sweep would fail the commit of that attempt, and the copies that it
    /// left would fail the next.
    pub async fn sweep_if_idle(&self, min_age: Duration) -> Result<()> {
        let is_archiving = self.archive.store.get(&ARCHIVING.key(&self.archive.run)).await?.is_some();
        if is_archiving { Ok(()) } else { self.sweep(min_age).await }
    }

    /// Removes the copies here that the run's entry does not name and that have not changed for `min_age`, if the
    /// keepers have as much. Lists in the entry those that have more, so that a fetch brings them.
    pub(super) async fn sweep(&self, min_age: Duration) -> Result<()> {
        let Some(entry) = self.archive.entry().await? else { return Ok(()) };
        let (folder, mut archived) = (self.folder.clone(), entry.value.clone());
        let kept = archived.keepers.contains(self.name).then(|| archived.attempt.clone());
        let mut strays = blocking(move || Stray::all_in(&folder, kept.as_ref(), min_age)).await?;
        let is_committed = |stray: &Stray| stray.attempt == archived.attempt;
        if strays.iter().any(is_committed) && !self.is_apart_from(&archived.keepers).await.unwrap_or(false) {
            strays.retain(|stray| !is_committed(stray));
        }
        if strays.is_empty() {
            return Ok(());
        }
        // A full disk may have had no room for the mark.
        for stray in &mut strays {
            stray.is_finished |= archived.superseded.contains(&(self.name.clone(), stray.attempt.clone()));
        }
        let keepers = &archived.keepers[..archived.keepers.len().min(COPIES)];
        let committed = self.archive.sources_on(keepers, &archived, MAX_MANIFEST_BYTES).await?;
        let (good, whole) = if archived.is_in_bucket() {
            let is_whole = self.archive.is_whole_in_bucket(keepers, &archived, Depth::Names).await?;
            (is_whole, is_whole)
        } else {
            let conditions = self.archive.conditions(&archived, Depth::Names).await;
            let count =
                |counts: fn(Condition) -> bool| conditions.iter().filter(|(_, one)| counts(*one)).count();
            (count(Condition::is_good) >= COPIES, count(|one| one == Condition::Whole) >= COPIES)
        };
        let attempt = archived.attempt.clone();
        let superseded: Vec<_>;
        (strays, superseded) = blocking(move || {
            let committed = committed.manifest.map(|json| parse(&json)).transpose()?;
            let (within, beyond): (Vec<_>, Vec<_>) =
                strays.into_iter().partition(|stray| stray.is_within(&attempt, committed.as_ref()));
            Ok((within, beyond.into_iter().filter(|_| committed.is_some()).collect()))
        })
        .await?;
        strays.retain(|stray| if stray.is_finished { whole } else { good });
        for copy in superseded.into_iter().map(|stray| (self.name.clone(), stray.attempt)) {
            if !archived.superseded.contains(&copy) && archived.superseded.len() < KEEPERS_TRIED {
                archived.superseded.push(copy);
            }
        }
        if strays.is_empty() && archived.superseded == entry.value.superseded {
            return Ok(());
        }
        // Rewriting the entry shows that this machine has not become a keeper, and fails the commit of any attempt
        // that is only slow.
        let (_lock, key) = (self.lock.lock().await, Archived::ALL.key(&self.archive.run));
        let fence = self.archive.store.transaction().require(&key, entry.revision).put(&key, &archived);
        if fence.commit().await?.is_none() || strays.is_empty() {
            return Ok(());
        }
        let folder = self.folder.clone();
        blocking(move || {
            for path in strays.into_iter().flat_map(|stray| stray.paths) {
                if path.is_dir() {
                    folder::remove(&path)?;
                } else if let Err(error) = fs::remove_file(&path) {
                    // A machine that shares the directory may have removed it.
                    ensure!(error.kind() == ErrorKind::NotFound, error);
                }
            }
            fs::remove_dir(folder).ok();
            Ok(())
        })
        .await?;
        info!("removed an unused copy of run {}", self.archive.run);
        Ok(())
    }

    /// Whether this machine is among the `keepers`, and another of them has another directory.
    pub(super) async fn is_one_of_two_copies(&self, keepers: &[MachineName]) -> bool {
        for other in keepers.iter().filter(|other| *other != self.name && keepers.contains(self.name)) {
            if self.is_apart_from(std::slice::from_ref(other)).await.unwrap_or(false) {
                return true;
            }
        }
        false
    }

    /// Whether none of the `keepers` uses this same directory, as on a network file system. Each must say that it lacks a
    /// file that has just been made here.
    async fn is_apart_from(&self, keepers: &[MachineName]) -> Result<bool> {
        let sightings = self.sightings_of_a_new_file(keepers).await?;
        Ok(sightings.len() == keepers.len() && !sightings.contains(&true))
    }

    /// For each of the `keepers` that answers, whether it sees a file that has just been made in this directory.
    pub(super) async fn sightings_of_a_new_file(&self, keepers: &[MachineName]) -> Result<Vec<bool>> {
        let folder = self.folder.clone();
        let probe =
            blocking(move || Ok(tempfile::Builder::new().prefix(".probe").tempfile_in(folder)?)).await?;
        let name = RelativePath::within(&self.folder, probe.path())?;
        let asked = &keepers[..keepers.len().min(KEEPERS_TRIED)];
        let answers = ask_all(asked, |keeper| self.archive.has_file(keeper, &name)).await;
        // Another machine's sweep may have removed the probe before the keepers looked for it.
        blocking(move || Ok(probe.close()?)).await?;
        Ok(answers.into_iter().map(|(_, has_it)| has_it).collect())
    }

    /// The condition of this machine's copy, with no repair.
    pub(super) async fn condition(&self, archived: &Archived, depth: Depth) -> Result<Condition> {
        Ok(self.audit(archived, depth).await?.condition())
    }

    async fn audit(&self, archived: &Archived, depth: Depth) -> Result<Audit> {
        let (copy, archived) = (archived.attempt.under(&self.folder), archived.clone());
        let max_bytes = self.max_manifest_bytes;
        blocking(move || Audit::of(&copy, &archived, depth, max_bytes)).await
    }

    pub(super) fn other_keepers(&self, archived: &Archived) -> Vec<MachineName> {
        // A team writes the list, and each entry costs the read of a manifest.
        let mut others: Vec<_> = archived.keepers.iter().take(KEEPERS_TRIED).cloned().collect();
        let mut seen = BTreeSet::from([self.name.clone()]);
        others.retain(|keeper| seen.insert(keeper.clone()));
        others
    }

    async fn pull(&self, archived: &Archived, audit: Audit) -> Result<()> {
        let others = self.other_keepers(archived);
        let Sources { copies, manifest } =
            self.archive.sources_on(&others, archived, self.max_manifest_bytes).await?;
        ensure!(!copies.is_empty(), "no other keeper answers");
        let copy = archived.attempt.under(&self.folder);
        if audit.has_manifest && self.pull_files(&copies, audit.damaged, &copy).await? {
            return Ok(());
        }
        // The manifest is lost, or in an earlier archive may be what is damaged.
        let json = manifest.context("no other keeper has the manifest")?;
        let is_source_trimmed = copies[0].is_trimmed;
        // This copy's folders may be the only ones left. An earlier build's trimming took them out of the manifest.
        let is_trimmed = audit.is_trimmed || is_source_trimmed && !has_folders(&copy);
        ensure!(
            is_trimmed || !is_source_trimmed || archived.manifest.is_some(),
            "no other keeper can say whether this copy's folders are good"
        );
        if !copy.exists() && !is_trimmed {
            (self.check_room)(archived.bytes)?;
        }
        let (mut wanted, json) = blocking(move || Ok((parse::<Manifest>(&json)?, json))).await?;
        wanted.retain(|path, _| is_at_top(path) || !is_trimmed);
        let is_whole = self.pull_files(&copies, wanted, &copy).await?;
        // With the manifest, a fetch finds the files that did arrive. Only a hash in the entry shows that it is the right one.
        ensure!(is_whole || archived.manifest.is_some() && copy.exists(), "some files are good on no keeper");
        blocking(move || {
            if is_trimmed {
                replace(&copy, TRIMMED, TRIMMED_NOTE.as_bytes())?;
            }
            replace(&copy, MANIFEST, &json).inspect(|()| mark_if_finished(&copy))
        })
        .await
    }

    /// Returns whether all the files are now good, and on disk.
    pub(super) async fn pull_files(&self, copies: &[Copy], mut wanted: Manifest, to: &Path) -> Result<bool> {
        let run_out_of_room = async {
            loop {
                (self.check_room)(0)?;
                sleep(ROOM_CHECK_INTERVAL).await;
            }
        };
        let missing = tokio::select! {
            biased;
            full = run_out_of_room => return full,
            missing = self.archive.withdraw_each(copies, &wanted, to, RelativePath::in_archive) => missing,
        };
        let is_good = missing.is_empty();
        // The team's folder and the archive's may have new entries too.
        let (top, to) = (self.folder.ancestors().nth(2).unwrap_or(&self.folder).to_owned(), to.to_owned());
        blocking(move || {
            wanted.retain(|path, _| !missing.contains(path));
            // The files are in order, so a folder is synced with the first of its files.
            let mut previous = PathBuf::new();
            for file in wanted.paths().map(|path| path.in_archive(&to)) {
                let is_unsynced = |path: &&Path| path.starts_with(&top) && !previous.starts_with(path);
                file.ancestors().take_while(is_unsynced).try_for_each(|path| File::open(path)?.sync_all())?;
                previous = file;
            }
            Ok(())
        })
        .await?;
        Ok(is_good)
    }
}

impl Audit {
    fn of(copy: &Path, archived: &Archived, depth: Depth, max_bytes: u64) -> Result<Audit> {
        let read = |name| unless_lost(read_limited(&copy.join(name), max_bytes));
        let parse = |json: Vec<u8>| parse::<Manifest>(&json).ok();
        let manifest = read(MANIFEST)?.filter(|json| archived.accepts_manifest(json)).and_then(parse);
        let suspects = read(DAMAGED)?.and_then(parse).unwrap_or_default();
        let (has_manifest, is_trimmed) = (manifest.is_some(), copy.join(TRIMMED).exists());
        let mut damaged = manifest.unwrap_or_default();
        damaged.retain(|path, hash| match path.in_archive(copy) {
            _ if is_trimmed && !is_at_top(path) => false,
            file if depth == Depth::Contents || suspects.contains(path) => !has_hash(&file, hash),
            file => !file.is_file(),
        });
        damaged.retain(|path, hash| !recover_misnamed(copy, path, hash));
        if depth == Depth::Contents {
            File::open(copy).and_then(|copy| copy.set_modified(SystemTime::now())).ok();
        }
        if has_manifest && damaged.is_empty() {
            fs::remove_file(copy.join(DAMAGED)).ok();
        } else if has_manifest && depth == Depth::Contents {
            let json = serde_json::to_vec(&damaged);
            let noted = json.map_err(Into::into).and_then(|json| replace(copy, DAMAGED, &json));
            // With no note, a damaged file would pass the next check of names.
            if noted.is_err() && archived.manifest.is_some() {
                damaged.paths().for_each(|path| drop(fs::remove_file(path.in_archive(copy))));
            }
        }
        Ok(Audit { has_manifest, is_trimmed, damaged })
    }

    fn condition(&self) -> Condition {
        match self.is_trimmed {
            _ if !self.has_manifest => Condition::Damaged,
            _ if !self.damaged.is_empty() => Condition::Partial,
            true => Condition::Trimmed,
            false => Condition::Whole,
        }
    }
}

/// An earlier build restored a file under its plain name, which no reader asks for. Returns whether the file is now in place.
fn recover_misnamed(copy: &Path, path: &RelativePath, hash: &blake3::Hash) -> bool {
    let (plain, stored) = (path.under(copy), path.in_archive(copy));
    // The plain name may be where another file belongs, so it stays.
    let link = || {
        stored.parent().map_or(Ok(()), fs::create_dir_all)?;
        fs::remove_file(&stored).ok();
        fs::hard_link(&plain, &stored)
    };
    plain != stored && has_hash(&plain, hash) && link().is_ok()
}

/// A copy that the run's entry does not name.
struct Stray {
    attempt: RelativePath,
    paths: Vec<PathBuf>,
    is_finished: bool,
    manifest: PathBuf,
}

impl Stray {
    fn of(folder: &Path, attempt: RelativePath, paths: Vec<PathBuf>) -> Stray {
        let manifest = attempt.under(folder).join(MANIFEST);
        let is_finished = manifest.exists() || manifest.with_file_name(FINISHED).exists();
        Stray { attempt, paths, is_finished, manifest }
    }

    fn read_manifest(&self) -> Option<Manifest> {
        parse(&read_limited(&self.manifest, MAX_MANIFEST_BYTES).ok()?).ok()
    }

    /// Whether the committed attempt has all that this copy could add. An attempt that was made while this machine was
    /// away may not.
    fn is_within(&self, committed_attempt: &RelativePath, committed: Option<&Manifest>) -> bool {
        let own = match self.read_manifest() {
            Some(own) => own,
            None if !self.is_finished || self.attempt == *committed_attempt => return true,
            // The manifest is damaged, and any file beside it may be the only copy.
            None => match files_on_disk(&self.manifest.with_file_name(""), &self.paths, MAX_MANIFEST_BYTES) {
                Ok(files) => files,
                Err(_) => return false,
            },
        };
        lacked_files(&self.attempt, own, |path| committed?.get(path)).is_empty()
    }

    fn all_in(folder: &Path, kept: Option<&RelativePath>, min_age: Duration) -> Result<Vec<Stray>> {
        let (mut strays, mut unnamed) = (Vec::new(), Vec::new());
        mark_if_finished(folder);
        for entry in fs::read_dir(folder).into_iter().flatten() {
            let (path, name) = entry.map(|entry| (entry.path(), entry.file_name()))?;
            mark_if_finished(&path);
            match name.to_str() {
                Some(name) if kept.is_some_and(|kept| kept.parts().next() == Some(name)) => {}
                Some(name) if name.starts_with(ATTEMPT_PREFIX) => {
                    strays.push(Stray::of(folder, name.parse().unwrap_or_default(), vec![path]));
                }
                _ => unnamed.push(path),
            }
        }
        if !unnamed.is_empty() && kept != Some(&RelativePath::default()) {
            // These go first, so that a partial copy never looks finished.
            unnamed.sort_by_key(|path| !path.ends_with(MANIFEST) && !path.ends_with(FINISHED));
            strays.push(Stray::of(folder, RelativePath::default(), unnamed));
        }
        strays.retain(|stray| stray.last_change().is_none_or(|at| is_older(at, min_age)));
        Ok(strays)
    }

    fn last_change(&self) -> Option<SystemTime> {
        let entries = self.paths.iter().flat_map(WalkDir::new).flatten();
        entries.filter_map(|entry| entry.metadata().ok()?.modified().ok()).max()
    }
}

/// The manifest of what a `copy` has at these `paths`. Fails if that takes over `max_bytes`.
pub(super) fn files_on_disk(copy: &Path, paths: &[PathBuf], max_bytes: u64) -> Result<Manifest> {
    let mut bytes = 0;
    let is_listed = |entry: &walkdir::DirEntry| {
        entry.path().strip_prefix(copy).is_ok_and(|path| !is_hidden(path) && path != Path::new(TRIMMED))
    };
    let entries = paths.iter().flat_map(|path| WalkDir::new(path).into_iter().filter_entry(is_listed));
    let describe = |entry: walkdir::Result<walkdir::DirEntry>| {
        let file = entry?.into_path();
        let path = RelativePath::within_archive(copy, &file)?;
        bytes += (path.as_str().len() + size_of::<blake3::Hash>()) as u64;
        ensure!(bytes <= max_bytes, TooLarge { max_bytes });
        Ok((path, hash_of(&file, u64::MAX)?))
    };
    entries.filter(|entry| !entry.as_ref().is_ok_and(|it| it.file_type().is_dir())).map(describe).collect()
}

/// A full disk may have no room for the mark, so each sweep tries again.
fn mark_if_finished(copy: &Path) {
    if copy.join(MANIFEST).exists() {
        File::create_new(copy.join(FINISHED)).ok();
    }
}

/// Whether a copy has any file below its top.
pub(crate) fn has_folders(copy: &Path) -> bool {
    let is_ours = |entry: &walkdir::DirEntry| {
        let name = entry.file_name();
        entry.depth() != 1 || name != SPARE && !name.as_encoded_bytes().starts_with(ATTEMPT_PREFIX.as_bytes())
    };
    let mut entries = WalkDir::new(copy).into_iter().filter_entry(is_ours).flatten();
    entries.any(|entry| entry.depth() > 1 && entry.file_type().is_file())
}

/// Writes a file of a copy, atomically and durably.
pub(crate) fn replace(copy: &Path, name: &str, bytes: &[u8]) -> Result<()> {
    fs::create_dir_all(copy)?;
    let draft = tempfile::Builder::new().prefix(".partial").tempfile_in(copy)?;
    fs::write(&draft, bytes)?;
    draft.persist(copy.join(name))?.sync_all()?;
    Ok(File::open(copy)?.sync_all()?)
}
