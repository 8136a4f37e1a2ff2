//! Reading manifests within a limit on memory. A team writes its manifests, and so chooses their size.

use std::fs::File;
use std::io::Read;
use std::path::Path;

use anyhow::Result;

/// The largest file that an agent reads into memory. A manifest of this size lists 400,000 files, and a night's has a
/// few megabytes.
pub const MAX_MANIFEST_BYTES: u64 = 80 << 20;
/// The largest that a user's command reads. Earlier builds archived a manifest of any size.
pub(super) const MAX_FETCHED_MANIFEST_BYTES: u64 = 256 << 20;
/// A restore holds at most this many times the size of its largest manifest: the text of two, and two parsed ones,
/// each of which takes up to twice its text.
pub const MEMORY_PER_MANIFEST_BYTE: u64 = 6;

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
    anyhow::ensure!(length <= max_bytes, TooLarge { max_bytes });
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
    use super::*;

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
