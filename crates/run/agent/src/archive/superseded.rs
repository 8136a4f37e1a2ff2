//! The finished copies of other attempts than the committed one.
//!
//! Such a copy may have a result that the archive lacks, as when the run was archived while the only machines with its
//! result were away. A fetch puts those files under `superseded/ATTEMPT/`. Once that folder is archived, the copy can go.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;

use anyhow::{Result, ensure};
use blake3::Hash;
use coordination::MachineName;

use super::fetch::{Copy, MACHINES_TRIED};
use super::keeper::FINISHED;
use super::manifest::MAX_FETCHED_MANIFEST_BYTES;
use super::{
    ATTEMPT_PREFIX, Archive, Archived, Manifest, SUPERSEDED, TRIMMED, ask_all, file_of, hash_of, is_at_top,
    is_log, is_under,
};
use crate::RelativePath;
use crate::server::blocking;

/// Each fetch makes it anew from the result.
const REPORT: &str = "report.html";

type Attempts = BTreeMap<RelativePath, Vec<MachineName>>;

impl Archive {
    /// Adds to `to`, which has the committed attempt or what the run's machines hold, what the other finished attempts
    /// have beyond it. Returns whether it added any file, and what it could not read, in words.
    pub(super) async fn fetch_superseded(
        &self,
        archived: Option<&Archived>,
        to: &Path,
    ) -> Result<(bool, Vec<String>)> {
        let Some(others) = self.other_attempts(archived).await? else {
            return Ok((false, vec![format!("can't fetch {SUPERSEDED}/: no machine could list the bucket")]));
        };
        let is_in_bucket = archived.is_some_and(Archived::is_in_bucket);
        let (mut has_added, mut failures) = (false, Vec::new());
        for (attempt, machines) in &others {
            let (mut failure, mut is_fetched) = (None, false);
            for machine in machines.iter().take(MACHINES_TRIED) {
                let copy = self.read_copy(machine, attempt, MAX_FETCHED_MANIFEST_BYTES, |_| true).await?;
                if copy.manifest.is_none() && !self.may_be_finished(&copy, archived).await {
                    // All machines see the same bucket.
                    failure.take_if(|_| is_in_bucket);
                    continue;
                }
                let (is_whole, is_checked) = (copy.is_whole(), copy.manifest.is_some());
                match self.fetch_other(copy, to).await {
                    Ok(true) if !is_checked => {
                        (has_added, failure) = (true, Some(unchecked(machine, attempt)))
                    }
                    Ok(added) => (has_added, is_fetched) = (has_added || added, is_fetched || is_checked),
                    Err(error) => {
                        failure = Some(format!("can't fetch {} from {machine}: {error:#}", place(attempt)));
                        continue;
                    }
                }
                if is_whole {
                    break;
                }
            }
            failures.extend(failure.filter(|_| !is_fetched));
        }
        Ok((has_added, failures))
    }

    /// Adds to `to` the files of the committed attempt, of which no manifest can be read. Returns that in words, if it
    /// found any.
    pub(super) async fn fetch_committed_unchecked(
        &self,
        archived: &Archived,
        to: &Path,
    ) -> Result<Option<String>> {
        let (mut machines, mut note) = (self.fleet.machines().await?, None);
        machines.retain(|machine| archived.is_in_bucket() || archived.keepers.contains(machine));
        for machine in machines.iter().take(MACHINES_TRIED) {
            if let Ok(has_more) = self.fetch_unchecked(machine, &archived.attempt, to).await {
                note = note.or(has_more.then(|| unchecked(machine, &archived.attempt)));
                if archived.is_in_bucket() {
                    break;
                }
            }
        }
        Ok(note)
    }

    /// Whether a `copy` whose manifest can't be read may be more than what a failed attempt left.
    async fn may_be_finished(&self, copy: &Copy, archived: Option<&Archived>) -> bool {
        let Copy { machine, attempt, is_unfinished, .. } = copy;
        let is_known = match archived.filter(|archived| !archived.is_in_bucket()) {
            Some(archived) => archived.superseded.contains(&(machine.clone(), attempt.clone())),
            None => !is_unfinished,
        };
        is_known || self.has_file(machine, &file_of(attempt, FINISHED)).await.unwrap_or(false)
    }

    /// Each attempt that the run's entry does not name, and the machines that can read it. `None` if the run is in a
    /// bucket that can't be listed.
    async fn other_attempts(&self, archived: Option<&Archived>) -> Result<Option<Attempts>> {
        let in_bucket = archived.filter(|archived| archived.is_in_bucket());
        let mut machines = self.fleet.machines().await?;
        machines.truncate(if in_bucket.is_some() { MACHINES_TRIED } else { usize::MAX });
        let listings = ask_all(&machines, |machine| self.fleet.attempts(machine)).await;
        // The agents that wrote an entry with no hash could not list attempts.
        if listings.is_empty() && in_bucket.is_some_and(|archived| archived.manifest.is_some()) {
            return Ok(None);
        }
        // The entry also names the copies of machines that are away.
        let listed = archived.into_iter().flat_map(|archived| archived.superseded.clone());
        let found =
            listings.into_iter().flat_map(|(machine, all)| all.into_iter().map(|it| (machine.clone(), it)));
        let mut others = Attempts::new();
        for (machine, attempt) in found.chain(listed) {
            let holders = others.entry(attempt).or_default();
            holders.extend((!holders.contains(&machine)).then_some(machine));
        }
        others.retain(|attempt, _| archived.is_none_or(|archived| archived.attempt != *attempt));
        Ok(Some(others))
    }

    /// Returns whether the copy has any file that `to` lacked.
    async fn fetch_other(&self, mut copy: Copy, to: &Path) -> Result<bool> {
        let Some((_, mut own)) = copy.manifest.take() else {
            return self.fetch_unchecked(&copy.machine, &copy.attempt, to).await;
        };
        own.retain(|path, _| is_at_top(path) || !copy.is_trimmed);
        let (wanted, to) = (lacked_in(to, &copy.attempt, own).await?, place(&copy.attempt).under(to));
        let missing = self.withdraw_all(&[copy], &wanted, &to).await;
        ensure!(missing.is_empty(), "{} of its files can't be read", missing.len());
        Ok(!wanted.is_empty())
    }

    /// As `fetch_other`, for a copy with no manifest.
    async fn fetch_unchecked(
        &self,
        machine: &MachineName,
        attempt: &RelativePath,
        to: &Path,
    ) -> Result<bool> {
        fs::create_dir_all(to)?;
        let (draft, mut files) = (tempfile::Builder::new().prefix(".partial").tempdir_in(to)?, Vec::new());
        let is_of_run = |path: &RelativePath| {
            let is_hidden = crate::path::is_hidden(path.as_str().as_ref());
            !is_hidden && !is_under(path, &[TRIMMED]) && !path.as_str().starts_with(ATTEMPT_PREFIX)
        };
        for path in self.fleet.archived_files(machine, attempt).await?.into_iter().filter(is_of_run) {
            let file = path.under(draft.path());
            self.fleet.withdraw(machine, &attempt.join(&path), None, &file).await?;
            files.push((path, blocking(move || Ok(hash_of(&file, u64::MAX)?)).await?));
        }
        let lacked = lacked_in(to, attempt, Manifest::from_iter(files)).await?;
        for path in lacked.paths() {
            let file = place(attempt).join(&path).under(to);
            // An unchecked file may be damaged, and the one that is here may have no other copy.
            if !file.exists() {
                file.parent().map(fs::create_dir_all).transpose()?;
                fs::rename(path.under(draft.path()), file)?;
            }
        }
        Ok(!lacked.is_empty())
    }
}

fn unchecked(machine: &MachineName, attempt: &RelativePath) -> String {
    format!("{} is unchecked, and may be partial: {machine} can't read its manifest", place(attempt))
}

async fn lacked_in(folder: &Path, attempt: &RelativePath, files: Manifest) -> Result<Manifest> {
    let (attempt, folder) = (attempt.clone(), folder.to_owned());
    let hash_here = move |path: &RelativePath| hash_of(&path.under(&folder), u64::MAX).ok();
    blocking(move || Ok(lacked_files(&attempt, files, hash_here))).await
}

/// Those of an attempt's `files` that a run's folder needs under `superseded/`. The folder needs none if it has them all,
/// of which only the logs, which grow between attempts, and the report may differ. Otherwise it needs all that differ.
pub(super) fn lacked_files(
    attempt: &RelativePath,
    mut files: Manifest,
    hash_in_folder: impl Fn(&RelativePath) -> Option<Hash>,
) -> Manifest {
    let (place, mut is_within) = (place(attempt), true);
    files.retain(|path, hash| {
        let found = hash_in_folder(path);
        let may_differ = is_log(path) || is_under(path, &[REPORT]);
        is_within &= found == Some(*hash) || found.is_some() && may_differ;
        found != Some(*hash) && hash_in_folder(&place.join(path)) != Some(*hash)
    });
    if is_within { Manifest::default() } else { files }
}

/// An archive from before attempts had names has an empty one.
fn place(attempt: &RelativePath) -> RelativePath {
    let superseded = file_of(&RelativePath::default(), SUPERSEDED);
    match attempt.parts().next() {
        Some(_) => superseded.join(attempt),
        None => file_of(&superseded, &format!("{ATTEMPT_PREFIX}0")),
    }
}
