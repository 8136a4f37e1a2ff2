//! The hashes that a controller leaves beside its own files: those of its record and evidence before it saves its
//! result, and all of them when it begins to archive them.
//!
//! A fetch that has no entry, or reaches no keeper, takes the result from the controller's machine. Nothing else could
//! tell it that a file there has been damaged or lost since.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use blake3::Hash;
use coordination::MachineName;
use record::Record;

use super::gather::draft_in;
use super::manifest::{MAX_FETCHED_MANIFEST_BYTES, parse, read_limited};
use super::{
    Archive, Manifest, has_hash, hash_of, is_log, is_record_manifest, is_under, is_under_in_any_segment,
    replace,
};
use crate::server::{blocking, folder};
use crate::{FileInfo, RelativePath};

/// The file is among the evidence, so that a controller that withdraws a result removes its hashes too. It is neither
/// archived nor left in a fetched folder.
const FILE: &str = "hashes.json";

pub(super) fn path() -> RelativePath {
    format!("{}/{FILE}", history::evidence::FOLDER).parse().expect("a plain path")
}

/// Hashes the record and the evidence in a run's `folder`, which must be final. It blocks.
pub fn hash_record_and_evidence(folder: &Path) -> Result<()> {
    let mut files = folder::list(folder, &RelativePath::default())?;
    files.retain(|file| is_under(&file.path, &[Record::FOLDER, history::evidence::FOLDER]));
    files.retain(|file| !is_a_recorders(&file.path) && file.path != path());
    let hash = |file: &FileInfo| Ok((file.path.clone(), hash_of(&file.path.under(folder), file.bytes)?));
    write(folder, files.iter().map(hash).collect::<Result<_>>()?)
}

/// Writes the hashes of those of the `files` in a run's `folder` that never change.
pub(super) fn write(folder: &Path, mut files: Manifest) -> Result<()> {
    files.retain(|path, _| !is_log(path) && !is_a_recorders(path));
    replace(&folder.join(history::evidence::FOLDER), FILE, &serde_json::to_vec(&(checksum(&files)?, files))?)
}

fn read(file: &Path) -> Result<Manifest> {
    let (expected, files): (Hash, Manifest) = parse(&read_limited(file, MAX_FETCHED_MANIFEST_BYTES)?)?;
    ensure!(checksum(&files)? == expected, "the checksum does not match");
    Ok(files)
}

/// Without it, a damaged hash would condemn a good file.
fn checksum(files: &Manifest) -> Result<Hash> {
    Ok(blake3::hash(&serde_json::to_vec(files)?))
}

/// A recorder may still change or remove its own files. Each frame in them has a checksum.
fn is_a_recorders(path: &RelativePath) -> bool {
    is_under(path, &[Record::FOLDER])
        && !is_record_manifest(path)
        && path.parts().nth(1) != Some(Record::COLLECTED)
}

impl Archive {
    /// Compares `to` with the hashes that `machine` has, and takes each file that differs from any finished attempt in
    /// which it is good. Returns the files that still differ.
    pub(super) async fn check_against_own_hashes(
        &self,
        machine: &MachineName,
        to: &Path,
        left_out: &[&str],
    ) -> Result<Manifest> {
        let (draft, folder) = (draft_in(to)?, to.to_owned());
        if self.fleet.download(machine, &path(), &draft).await.is_err() {
            self.fleet.download(machine, &path(), &draft).await?;
        }
        let mut files =
            blocking(move || read(&draft)).await.with_context(|| format!("{} is damaged", path()))?;
        files.retain(|path, _| !is_under_in_any_segment(path, left_out));
        let damaged = blocking(move || {
            files.retain(|path, hash| !has_hash(&path.under(&folder), hash));
            Ok(files)
        })
        .await?;
        if damaged.is_empty() {
            return Ok(damaged);
        }
        Ok(self.withdraw_all(&self.finished_copies().await?, &damaged, to).await)
    }
}
