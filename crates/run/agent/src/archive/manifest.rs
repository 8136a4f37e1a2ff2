//! Manifests, and reading them within a limit on memory. A team writes its manifests, and so chooses their size.

use std::fs::File;
use std::io::Read;
use std::path::Path;

use anyhow::{Result, ensure};
use blake3::Hash;
use serde::de::{DeserializeOwned, MapAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::RelativePath;

/// The largest file that an agent reads into memory. A manifest of this size lists 400,000 files, and a night's has a
/// few megabytes.
pub const MAX_MANIFEST_BYTES: u64 = 80 << 20;
/// The largest that a user's command reads. Earlier builds archived a manifest of any size.
pub(super) const MAX_FETCHED_MANIFEST_BYTES: u64 = 256 << 20;
/// A restore holds at most this many times the size of its largest manifest: the text of two and three parsed ones,
/// none larger than its text, and a copy of one of those while it grows.
pub const MEMORY_PER_MANIFEST_BYTE: u64 = 6;
const MAX_STRING_BYTES: usize = 1 << 20;

/// The hashes of some files, in the order of their names.
///
/// It is two blocks of memory, which are together smaller than its JSON. A map would take twice its JSON, in a small
/// block for each name, and the allocator keeps small blocks long after they are freed.
#[derive(Clone, Default)]
pub struct Manifest {
    names: String,
    files: Vec<Listed>,
}

#[derive(Clone, Copy)]
struct Listed {
    /// Where the name is in `names`.
    start: u32,
    end: u32,
    hash: Hash,
}

impl Listed {
    fn name<'a>(&self, names: &'a str) -> &'a str {
        &names[self.start as usize..self.end as usize]
    }

    fn path(&self, names: &str) -> RelativePath {
        self.name(names).parse().expect("only paths are added")
    }
}

impl Manifest {
    pub fn len(&self) -> usize {
        self.files.len()
    }

    pub fn is_empty(&self) -> bool {
        self.files.is_empty()
    }

    pub fn get(&self, path: &RelativePath) -> Option<Hash> {
        let found = self.files.binary_search_by_key(&path.as_str(), |file| file.name(&self.names));
        found.ok().map(|index| self.files[index].hash)
    }

    pub fn contains(&self, path: &RelativePath) -> bool {
        self.get(path).is_some()
    }

    pub fn iter(&self) -> impl Iterator<Item = (RelativePath, Hash)> {
        self.files.iter().map(|file| (file.path(&self.names), file.hash))
    }

    pub fn paths(&self) -> impl Iterator<Item = RelativePath> {
        self.iter().map(|(path, _)| path)
    }

    pub fn retain(&mut self, mut keeps: impl FnMut(&RelativePath, &Hash) -> bool) {
        self.files.retain(|file| keeps(&file.path(&self.names), &file.hash));
    }
}

/// Of two files with one name, the later is kept.
impl FromIterator<(RelativePath, Hash)> for Manifest {
    fn from_iter<I: IntoIterator<Item = (RelativePath, Hash)>>(all: I) -> Manifest {
        let Manifest { mut names, mut files } = Manifest::default();
        let offset = |names: &str| u32::try_from(names.len()).expect("a manifest has under 4 GiB");
        for (path, hash) in all {
            let start = offset(&names);
            names.push_str(path.as_str());
            files.push(Listed { start, end: offset(&names), hash });
        }
        files.sort_unstable_by(|a, b| a.name(&names).cmp(b.name(&names)).then(b.start.cmp(&a.start)));
        files.dedup_by_key(|file| file.name(&names));
        Manifest { names, files }
    }
}

impl PartialEq for Manifest {
    fn eq(&self, other: &Manifest) -> bool {
        self.iter().eq(other.iter())
    }
}

impl Serialize for Manifest {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_map(self.iter())
    }
}

impl<'de> Deserialize<'de> for Manifest {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Manifest, D::Error> {
        deserializer.deserialize_map(ManifestVisitor)
    }
}

struct ManifestVisitor;

impl<'de> Visitor<'de> for ManifestVisitor {
    type Value = Manifest;

    fn expecting(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("a map of paths to hashes")
    }

    fn visit_map<A: MapAccess<'de>>(self, mut map: A) -> Result<Manifest, A::Error> {
        std::iter::from_fn(|| map.next_entry().transpose()).collect()
    }
}

/// Parses a file that a team wrote. An error would quote a misplaced string whole, escaped to up to six times its
/// length, so a long string is refused first.
pub fn parse<T: DeserializeOwned>(json: &[u8]) -> Result<T> {
    let (mut opened, mut index) = (None, 0);
    while index < json.len() {
        match (json[index], opened) {
            (b'\\', _) => index += 1,
            (b'"', None) => opened = Some(index),
            (b'"', Some(start)) => {
                ensure!(index - start <= MAX_STRING_BYTES, "a string has over {MAX_STRING_BYTES} bytes");
                opened = None;
            }
            _ => {}
        }
        index += 1;
    }
    Ok(serde_json::from_slice(json)?)
}

/// A file was not read into memory.
#[derive(Debug)]
pub struct TooLarge {
    pub max_bytes: u64,
}

impl std::fmt::Display for TooLarge {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "the file has more than {} bytes", self.max_bytes)
    }
}

impl std::error::Error for TooLarge {}

pub fn read_limited(path: &Path, max_bytes: u64) -> Result<Vec<u8>> {
    let (file, mut bytes) = (File::open(path)?, Vec::new());
    let length = file.metadata()?.len();
    ensure!(length <= max_bytes, TooLarge { max_bytes });
    bytes.reserve_exact(length as usize);
    file.take(length).read_to_end(&mut bytes)?;
    Ok(bytes)
}

/// A file that can't be read counts as lost. But if a higher limit might read it, that is an error.
pub(super) fn unless_lost(read: Result<Vec<u8>>) -> Result<Option<Vec<u8>>> {
    match read {
        Err(error)
            if error.downcast_ref().is_some_and(|TooLarge { max_bytes }| *max_bytes < MAX_MANIFEST_BYTES) =>
        {
            Err(error)
        }
        read => Ok(read.ok()),
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    #[test]
    fn a_manifest_is_read_and_written_as_a_map_is() {
        let files = [("b", 1), ("a/\"é\\", 2), ("b", 3), ("a", 4)];
        let files = files.map(|(name, byte)| (name.parse::<RelativePath>().unwrap(), Hash::from([byte; 32])));
        let (map, manifest) = (BTreeMap::from(files.clone()), Manifest::from_iter(files));
        let json = serde_json::to_vec(&map).unwrap();
        assert_eq!(serde_json::to_vec(&manifest).unwrap(), json);
        assert!(parse::<Manifest>(&json).unwrap() == manifest);
        assert!(map.iter().all(|(path, hash)| manifest.get(path) == Some(*hash)));
        assert!(!manifest.contains(&"a/b".parse().unwrap()));
        assert!(parse::<Manifest>(String::from_utf8(json).unwrap().replace("a/", "../").as_bytes()).is_err());
    }

    #[test]
    fn an_error_does_not_quote_a_long_string() {
        for piece in ["\u{7f}\u{7f}", "\\\""] {
            let json = format!(r#"{{"a\\":["{}"]}}"#, piece.repeat(MAX_STRING_BYTES));
            assert!(parse::<Manifest>(json.as_bytes()).err().unwrap().to_string().len() < 100);
        }
    }

    #[test]
    fn a_teams_file_is_not_read_if_it_is_too_large() {
        let file = tempfile::NamedTempFile::new().unwrap();
        file.as_file().set_len(3).unwrap();
        assert_eq!(read_limited(file.path(), 3).unwrap(), [0; 3]);
        assert!(unless_lost(read_limited(file.path(), 2)).is_err());
        file.as_file().set_len(MAX_MANIFEST_BYTES + 1).unwrap();
        assert_eq!(unless_lost(read_limited(file.path(), MAX_MANIFEST_BYTES)).unwrap(), None);
    }
}
