//! A FUSE disk's image and index, as files on the host. If the host fails a request for either, the daemon exits.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use disk_model::{FileSystem, Inodes, Record, Storage};

use super::fail;
use super::index::Index;
use crate::FuseSpec;

pub struct HostFiles {
    image: File,
    capacity: u64,
    /// Only a persistent disk has one.
    index: Option<Index>,
}

/// Loads the file system that `index` describes if that file exists, and otherwise starts empty.
pub fn open(image: File, index: Option<PathBuf>, spec: &FuseSpec) -> io::Result<FileSystem<HostFiles>> {
    let inodes = index.as_deref().filter(|path| path.exists()).map(Index::read).transpose()?;
    let storage = HostFiles { capacity: image.metadata()?.len(), image, index: index.map(Index::at) };
    Ok(match inodes {
        Some(inodes) => FileSystem::load(storage, inodes, spec.persistence, spec.survival),
        None => FileSystem::new(storage, spec.persistence, spec.survival),
    })
}

impl HostFiles {
    fn update_index(&mut self, update: impl FnOnce(&mut Index) -> io::Result<()>) {
        self.index.as_mut().map_or(Ok(()), update).unwrap_or_else(|error| fail(error));
    }
}

impl Storage for HostFiles {
    fn capacity(&self) -> u64 {
        self.capacity
    }

    fn read(&self, offset: u64, buffer: &mut [u8]) {
        self.image.read_exact_at(buffer, offset).unwrap_or_else(|error| fail(error));
    }

    fn write(&mut self, offset: u64, data: &[u8]) {
        self.image.write_all_at(data, offset).unwrap_or_else(|error| fail(error));
    }

    fn wall_time(&self) -> Duration {
        since_1970(SystemTime::now())
    }

    fn append_to_index(&mut self, record: impl FnOnce() -> Record, inodes: &Inodes) {
        self.update_index(|index| index.append(&record(), inodes));
    }

    fn invalidate_index(&mut self) {
        self.update_index(Index::invalidate);
    }

    fn rewrite_index(&mut self, inodes: &Inodes) {
        self.update_index(|index| index.rewrite(inodes));
    }
}

/// An earlier time becomes 1970.
pub fn since_1970(time: SystemTime) -> Duration {
    time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default()
}
