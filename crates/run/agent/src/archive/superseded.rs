//! The finished copies of other attempts than the committed one.
//!
//! Such a copy may have a result that the archive lacks, as when the run was archived while the only machines with its
//! result were away. A fetch puts those files under `superseded/ATTEMPT/`. Once that folder is archived, the copy can go.

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use blake3::Hash;
use coordination::MachineName;

use super::fetch::{Copy, MACHINES_TRIED};
use super::keeper::LISTED;
use super::manifest::{MAX_FETCHED_MANIFEST_BYTES, parse};
use super::{
    ATTEMPT_PREFIX, Archive, Archived, Manifest, SUPERSEDED, ask_all, file_of, hash_of, is_at_top, is_log,
    is_under,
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
        // A keeper lists only a copy that was finished. Anything else may be what a failed attempt left.
        let may_be_unfinished = archived.is_none_or(Archived::is_in_bucket);
        let (mut has_added, mut failures) = (false, Vec::new());
        for (attempt, machines) in &others {
            let (mut failure, mut is_fetched) = (None, false);
            for machine in machines.iter().take(MACHINES_TRIED) {
                let copy = self.read_copy(machine, attempt, MAX_FETCHED_MANIFEST_BYTES, |_| true).await?;
                if copy.is_unfinished && may_be_unfinished {
                    // All machines see the same bucket.
                    failure.take_if(|_| archived.is_some());
                    continue;
                }
                let (is_whole, is_checked) = (copy.is_whole(), copy.manifest.is_some());
                match self.fetch_other(copy, to).await {
                    Ok(added) if !is_checked => {
                        has_added |= added;
                        let place = place(attempt);
                        failure = Some(format!(
                            "{place} is unchecked, and may be partial: {machine} can't read its manifest"
                        ));
                    }
                    Ok(added) => (has_added, is_fetched) = (has_added || added, true),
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

    /// Each attempt that the run's entry does not name, and the machines that can read it. `None` if the run is in a
    /// bucket that can't be listed.
    async fn other_attempts(&self, archived: Option<&Archived>) -> Result<Option<Attempts>> {
        let mut others = Attempts::new();
        let mut add = |machine: &MachineName, attempt: RelativePath| {
            if archived.is_none_or(|archived| archived.attempt != attempt) {
                others.entry(attempt).or_default().push(machine.clone());
            }
        };
        if let Some(archived) = archived.filter(|archived| !archived.is_in_bucket()) {
            archived.superseded.iter().for_each(|(machine, attempt)| add(machine, attempt.clone()));
            return Ok(Some(others));
        }
        // No keeper looks after a bucket, which any machine can list, nor after a run with no entry.
        let mut machines = self.fleet.machines().await?;
        machines.truncate(if archived.is_some() { MACHINES_TRIED } else { usize::MAX });
        let listings = ask_all(&machines, |machine| self.fleet.attempts(machine)).await;
        // The agents that wrote an entry with no hash could not list attempts.
        if listings.is_empty() && archived.is_some_and(|archived| archived.manifest.is_some()) {
            return Ok(None);
        }
        for (machine, attempts) in listings {
            attempts.into_iter().for_each(|attempt| add(machine, attempt));
        }
        Ok(Some(others))
    }

    async fn fetch_other(&self, mut copy: Copy, to: &Path) -> Result<bool> {
        let (mut own, is_checked) = match copy.manifest.take() {
            Some((_, own)) => (own, true),
            None => (self.read_listing(&copy).await.context("its manifest can't be read")?, false),
        };
        own.retain(|path, _| is_at_top(path) || !copy.is_trimmed);
        let attempt = &copy.attempt.clone();
        let (name, folder) = (attempt.clone(), to.to_owned());
        let hash_here = move |path: &RelativePath| hash_of(&path.under(&folder), u64::MAX).ok();
        let mut wanted = blocking(move || Ok(lacked_files(&name, own, hash_here))).await?;
        let to = place(attempt).under(to);
        // An unchecked file may be damaged, and the one that is here may have no other copy.
        wanted.retain(|path, _| is_checked || !path.under(&to).exists());
        let missing = self.withdraw_all(&[copy], &wanted, &to).await;
        ensure!(missing.is_empty(), "{} of its files can't be read", missing.len());
        Ok(!wanted.is_empty())
    }

    /// What the copy's keeper found on disk, once it could not read the manifest.
    async fn read_listing(&self, copy: &Copy) -> Option<Manifest> {
        let name = file_of(&copy.attempt, LISTED);
        let json = self.fleet.read(&copy.machine, &name, MAX_FETCHED_MANIFEST_BYTES).await.ok()?;
        blocking(move || parse(&json)).await.ok()
    }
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
