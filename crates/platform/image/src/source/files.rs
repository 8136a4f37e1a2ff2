//! The files of a directory or of a tar archive, by name. An archive is read in place and never extracted.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::{Read, Seek, SeekFrom, Take};
use std::ops::Range;
use std::path::{Component, Path, PathBuf};

use anyhow::{Context, Result, ensure};

use super::Source;
use super::reference::named;
use crate::Digest;
use crate::format::{Index, read_document};

pub struct Files {
    path: PathBuf,
    /// Where each file is in the archive. `None` for a directory.
    members: Option<BTreeMap<PathBuf, Range<u64>>>,
}

impl Files {
    pub fn open(path: &Path) -> Result<Files> {
        let members = (!path.is_dir()).then(|| members(path)).transpose();
        let members =
            members.with_context(|| format!("{} is not an uncompressed tar archive", path.display()))?;
        Ok(Files { path: path.to_owned(), members })
    }

    pub fn read(&self, name: &str) -> Result<Take<File>> {
        let missing = || format!("{} has no {name}", self.path.display());
        let name = normalize(Path::new(name));
        let Some(members) = &self.members else {
            let file = File::open(self.path.join(name)).with_context(missing)?;
            let length = file.metadata()?.len();
            return Ok(file.take(length));
        };
        let (range, mut file) = (members.get(&name).with_context(missing)?, File::open(&self.path)?);
        file.seek(SeekFrom::Start(range.start))?;
        Ok(file.take(range.end - range.start))
    }
}

fn members(archive: &Path) -> Result<BTreeMap<PathBuf, Range<u64>>> {
    let (mut members, mut links) = (BTreeMap::new(), Vec::new());
    for entry in tar::Archive::new(File::open(archive)?).entries_with_seek()? {
        let entry = entry?;
        let (name, start) = (normalize(&entry.path()?), entry.raw_file_position());
        match entry.link_name()? {
            // `docker save` writes a repeated layer as a symbolic link.
            Some(target) => links.push((normalize(&name.with_file_name(&*target)), name)),
            None => drop(members.insert(name, start..start.saturating_add(entry.size()))),
        }
    }
    for (target, name) in links {
        let range = members.get(&target).cloned();
        members.extend(range.map(|range| (name, range)));
    }
    Ok(members)
}

/// A relative path without `.` or `..`.
fn normalize(path: &Path) -> PathBuf {
    let mut normal = PathBuf::new();
    for part in path.components() {
        match part {
            Component::Normal(name) => normal.push(name),
            Component::ParentDir => drop(normal.pop()),
            _ => {}
        }
    }
    normal
}

const TAG: &str = "org.opencontainers.image.ref.name";
/// Docker and containerd put only the part after the colon in [`TAG`].
const FULL_NAME: &str = "io.containerd.image.name";

/// An OCI image layout, as a directory or a tar archive.
pub struct Layout {
    pub files: Files,
    pub tag: Option<String>,
}

impl Source for Layout {
    fn top(&mut self) -> Result<Vec<u8>> {
        let document = read_document(self.files.read("index.json")?)?;
        let Index { manifests } = serde_json::from_slice(&document).context("its index.json is malformed")?;
        let Some(tag) = &self.tag else {
            let tags =
                BTreeSet::from_iter(manifests.iter().filter_map(|entry| entry.annotations.get(TAG))).len();
            ensure!(tags <= 1, "it has {tags} tags; name one, as in oci:PATH:TAG");
            return Ok(document);
        };
        // A tag may have an entry for each platform.
        let manifests = named(manifests, tag, |entry| {
            [TAG, FULL_NAME].into_iter().filter_map(|key| entry.annotations.get(key)).collect()
        });
        ensure!(!manifests.is_empty(), "it has no tag {tag}");
        Ok(serde_json::to_vec(&Index { manifests })?)
    }

    fn blob(&mut self, digest: Digest) -> Result<Box<dyn Read>> {
        Ok(Box::new(self.files.read(&format!("blobs/sha256/{}", digest.hex()))?))
    }
}
