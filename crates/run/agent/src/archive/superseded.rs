//! The finished copies of other attempts than the committed one.
//!
//! Such a copy may have a result that the archive lacks, as when the run was archived while the only machines with its
//! result were away. A fetch puts those files under `superseded/ATTEMPT/`. Once that folder is archived, the copy can go.

use std::collections::BTreeSet;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use blake3::Hash;
use coordination::MachineName;

use super::fetch::MACHINES_TRIED;
use super::manifest::MAX_FETCHED_MANIFEST_BYTES;
use super::{ATTEMPT_PREFIX, Archive, Archived, Manifest, SUPERSEDED, file_of, hash_of, is_at_top, is_under};
use crate::RelativePath;
use crate::server::blocking;

impl Archive {
    /// Adds to `to`, which has the committed attempt, what the other finished attempts have beyond it. Returns whether
    /// it added any file, and what it could not read, in words.
    pub(super) async fn fetch_superseded(
        &self,
        archived: &Archived,
        to: &Path,
    ) -> Result<(bool, Vec<String>)> {
        let mut copies = archived.superseded.clone();
        // No keeper looks after a bucket, and any machine can list it.
        if archived.is_in_bucket() {
            for machine in self.fleet.machines().await?.into_iter().take(MACHINES_TRIED) {
                let Ok(attempts) = self.fleet.attempts(&machine).await else { continue };
                let others = attempts.into_iter().filter(|attempt| *attempt != archived.attempt);
                copies.extend(others.map(|attempt| (machine.clone(), attempt)));
                break;
            }
        }
        let (mut has_added, mut fetched, mut failures) = (false, BTreeSet::new(), Vec::new());
        for (machine, attempt) in &copies {
            match self.fetch_other(machine, attempt, to).await {
                Err(error) if error.is::<Unfinished>() && archived.is_in_bucket() => {}
                Err(error) => failures.push((machine, attempt, error)),
                Ok(added) => {
                    has_added |= added;
                    fetched.insert(attempt);
                }
            }
        }
        failures.retain(|(_, attempt, _)| !fetched.contains(attempt));
        let describe =
            |(machine, attempt, error)| format!("can't fetch {} from {machine}: {error:#}", place(attempt));
        Ok((has_added, failures.into_iter().map(describe).collect()))
    }

    async fn fetch_other(&self, machine: &MachineName, attempt: &RelativePath, to: &Path) -> Result<bool> {
        let mut copy = self.read_copy(machine, attempt, MAX_FETCHED_MANIFEST_BYTES, |_| true).await?;
        let (_, mut own) = copy.manifest.take().context(Unfinished)?;
        own.retain(|path, _| is_at_top(path) || !copy.is_trimmed);
        let (name, folder) = (attempt.clone(), to.to_owned());
        let hash_here = move |path: &RelativePath| hash_of(&path.under(&folder), u64::MAX).ok();
        let wanted = blocking(move || Ok(lacked_files(&name, own, hash_here))).await?;
        let missing = self.withdraw_all(&[copy], &wanted, &place(attempt).under(to)).await;
        ensure!(missing.is_empty(), "{} of its files can't be read", missing.len());
        Ok(!wanted.is_empty())
    }
}

#[derive(Debug)]
struct Unfinished;

impl std::fmt::Display for Unfinished {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("its manifest can't be read")
    }
}

/// Those of an attempt's `files` that a run's folder needs under `superseded/`. The folder needs none if it has the same
/// result and a file for each of the others, since a log grows between attempts. Otherwise it needs all that differ.
pub(super) fn lacked_files(
    attempt: &RelativePath,
    mut files: Manifest,
    hash_in_folder: impl Fn(&RelativePath) -> Option<Hash>,
) -> Manifest {
    let (place, mut is_within) = (place(attempt), true);
    files.retain(|path, hash| {
        let found = hash_in_folder(path);
        is_within &= found == Some(*hash) || found.is_some() && !is_under(path, &[verdict::RESULT_FILE]);
        found != Some(*hash) && hash_in_folder(&place.join(path)) != Some(*hash)
    });
    if is_within { Manifest::new() } else { files }
}

/// An archive from before attempts had names has an empty one.
fn place(attempt: &RelativePath) -> RelativePath {
    let superseded = file_of(&RelativePath::default(), SUPERSEDED);
    match attempt.parts().next() {
        Some(_) => superseded.join(attempt),
        None => file_of(&superseded, &format!("{ATTEMPT_PREFIX}0")),
    }
}
