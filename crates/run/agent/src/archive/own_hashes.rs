//! The hashes that a controller leaves beside its own files: those of its record and evidence before it saves its
//! result, and all of them when it begins to archive them.
//!
//! A fetch that has no entry, or reaches no keeper, takes the result from the controller's machine. Nothing else could
//! tell it that a file there has been damaged or lost since. A log or a recorder's file may still grow, so its hash is of
//! its beginning.

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use blake3::Hash;
use coordination::MachineName;
use record::Record;
use serde::{Deserialize, Serialize};
use verdict::RunDir;

use super::gather::draft_in;
use super::manifest::{MAX_FETCHED_MANIFEST_BYTES, parse, read_limited};
use super::staging::{StagedHashes, Staging};
use super::{
    Archive, Manifest, hash_of, is_log, is_record_manifest, is_under, is_under_in_any_segment, replace,
};
use crate::server::{blocking, folder};
use crate::{FileInfo, RelativePath};

/// The file is among the evidence, so that a controller that withdraws a result removes its hashes too. It is neither
/// archived nor left in a fetched folder.
const FILE: &str = "hashes.json";

/// For each file that may grow, how many bytes its hash covers.
pub(super) type Lengths = BTreeMap<RelativePath, u64>;

/// The checksum of the rest, the hashes, and the lengths, which earlier builds did not write.
#[derive(Serialize, Deserialize)]
struct Stored(Hash, Manifest, #[serde(default)] Lengths);

pub(super) fn path() -> RelativePath {
    format!("{}/{FILE}", history::evidence::FOLDER).parse().expect("a plain path")
}

/// Hashes the record and the evidence in a run's `folder`, which must be final, and its logs so far. It blocks.
pub fn hash_record_and_evidence(folder: &Path) -> Result<()> {
    let mut files = folder::list(folder, &RelativePath::default())?;
    files.retain(|file| {
        is_under(&file.path, &[Record::FOLDER, history::evidence::FOLDER]) || is_log(&file.path)
    });
    let is_collected = has_whole_collected_record(folder);
    files.retain(|file| file.path != path() && !(is_collected && is_a_recorders(&file.path)));
    write(folder, &hash_all(folder, files, &Staging::of(folder).hashes())?)
}

/// Reads only those of the `files` of a run's `folder` that were not `staged`.
pub(super) fn hash_all(
    folder: &Path,
    files: Vec<FileInfo>,
    staged: &StagedHashes,
) -> Result<Vec<(FileInfo, Hash)>> {
    let hash = |file: FileInfo| {
        let hash = staged.of(&file, folder).map_or_else(|| hash_of(&file.path.under(folder), file.bytes), Ok);
        Ok((file.clone(), hash.with_context(|| format!("can't read {}", file.path))?))
    };
    files.into_iter().map(hash).collect()
}

/// Writes the hashes of these `files` of a run's `folder`.
pub(super) fn write(folder: &Path, files: &[(FileInfo, Hash)]) -> Result<()> {
    let hashes = files.iter().map(|(file, hash)| (file.path.clone(), *hash)).collect();
    let growing = files.iter().filter(|(file, _)| is_log(&file.path) || is_a_recorders(&file.path));
    let lengths = growing.map(|(file, _)| (file.path.clone(), file.bytes)).collect();
    let stored = Stored(checksum(&hashes, &lengths)?, hashes, lengths);
    replace(&folder.join(history::evidence::FOLDER), FILE, &serde_json::to_vec(&stored)?)
}

fn read(file: &Path) -> Result<(Manifest, Lengths)> {
    let Stored(expected, files, lengths) = parse(&read_limited(file, MAX_FETCHED_MANIFEST_BYTES)?)?;
    ensure!(checksum(&files, &lengths)? == expected, "the checksum does not match");
    Ok((files, lengths))
}

/// Whether the `file` has the `hash`, or begins with `length` bytes that have.
pub(super) fn is_intact(file: &Path, hash: &Hash, length: Option<u64>) -> bool {
    hash_of(file, length.unwrap_or(u64::MAX)).is_ok_and(|found| found == *hash)
}

/// Without it, a damaged hash would condemn a good file.
fn checksum(files: &Manifest, lengths: &Lengths) -> Result<Hash> {
    let json =
        if lengths.is_empty() { serde_json::to_vec(files) } else { serde_json::to_vec(&(files, lengths)) };
    Ok(blake3::hash(&json?))
}

/// A recorder may still extend or remove its own files. The record's manifest shows whether one is needed.
pub(super) fn is_a_recorders(path: &RelativePath) -> bool {
    is_under(path, &[Record::FOLDER])
        && !is_record_manifest(path)
        && path.parts().nth(1) != Some(Record::COLLECTED)
}

/// Whether a run's `folder` needs none of the recorders' own files, as it has if the controller shared a machine with one.
/// The record's manifest is saved only once all that it lists has been collected.
pub(super) fn has_whole_collected_record(folder: &Path) -> bool {
    let (run_dir, result) = (RunDir::at(folder), folder.join(verdict::RESULT_FILE));
    run_dir.record().join(Record::COLLECTED).is_dir()
        && record::Manifest::load(&run_dir.record()).is_ok_and(|manifest| manifest.gaps.is_empty())
        && (!result.exists() || run_dir.result().is_ok_and(|result| result.record.gaps.is_empty()))
}

impl Archive {
    /// Compares `to` with the hashes that `machine` has, and takes each file that differs from any finished attempt in
    /// which it is good. Returns the files that still differ, and the lengths of those that may grow.
    pub(super) async fn check_against_own_hashes(
        &self,
        machine: &MachineName,
        to: &Path,
        left_out: &[&str],
    ) -> Result<(Manifest, Lengths)> {
        let (draft, folder) = (draft_in(to)?, to.to_owned());
        if self.fleet.download(machine, &path(), &draft).await.is_err() {
            self.fleet.download(machine, &path(), &draft).await?;
        }
        let (mut files, lengths) =
            blocking(move || read(&draft)).await.with_context(|| format!("{} is damaged", path()))?;
        files.retain(|path, _| !is_under_in_any_segment(path, left_out));
        let (damaged, lengths) = blocking(move || {
            files.retain(|path, _| !is_a_recorders(path) || path.under(&folder).exists());
            files.retain(|path, hash| !is_intact(&path.under(&folder), hash, lengths.get(path).copied()));
            Ok((files, lengths))
        })
        .await?;
        if damaged.is_empty() {
            return Ok((damaged, lengths));
        }
        Ok((self.withdraw_all(&self.finished_copies().await?, &damaged, to).await, lengths))
    }
}
