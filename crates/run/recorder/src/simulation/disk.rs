//! An in-memory disk, and the faults that can be injected into it.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::sync::{Arc, Mutex};

use rand::Rng;
use rand::seq::IteratorRandom;
use record::FileName;

use crate::lock;
use crate::server::{Disk, Version};

#[derive(Clone, Default)]
pub struct Memory(Arc<Mutex<DiskContents>>);

#[derive(Default)]
struct DiskContents {
    files: Files,
    full: bool,
    unreadable: bool,
    tamperings: i64,
}

pub type Files = BTreeMap<FileName, Vec<u8>>;

impl Memory {
    pub fn files(&self) -> Files {
        lock(&self.0).files.clone()
    }

    pub fn replace(&self, files: Files) {
        let mut contents = lock(&self.0);
        contents.files = files;
        contents.tamperings += 1;
    }

    /// Flips a bit in some files, and cuts others short.
    pub fn damage(&self, rng: &mut impl Rng) {
        let mut files = self.files();
        for bytes in files.values_mut().filter(|bytes| !bytes.is_empty()).choose_multiple(rng, 4) {
            let at = rng.random_range(0..bytes.len());
            if rng.random() { bytes[at] ^= 1 << rng.random_range(0..8) } else { bytes.truncate(at) }
        }
        self.replace(files);
    }

    pub fn set_full(&self, full: bool) {
        lock(&self.0).full = full;
    }

    /// Makes reads fail, as when the machine is out of file descriptors. No byte changes.
    pub fn set_unreadable(&self, unreadable: bool) {
        lock(&self.0).unreadable = unreadable;
    }
}

impl Disk for Memory {
    fn create(&self, name: FileName, bytes: &[u8]) -> io::Result<()> {
        let mut contents = lock(&self.0);
        if contents.full {
            return Err(ErrorKind::StorageFull.into());
        }
        if contents.files.contains_key(&name) {
            return Err(ErrorKind::AlreadyExists.into());
        }
        contents.files.insert(name, bytes.to_vec());
        Ok(())
    }

    fn extend(&self, name: FileName, length: u64, bytes: &[u8]) -> io::Result<()> {
        let DiskContents { files, full, .. } = &mut *lock(&self.0);
        let file =
            files.get_mut(&name).filter(|file| file.len() as u64 == length).ok_or(ErrorKind::NotFound)?;
        if *full {
            file.extend(&bytes[..bytes.len() / 2]);
            return Err(ErrorKind::StorageFull.into());
        }
        file.extend(bytes);
        Ok(())
    }

    fn read(&self, name: FileName, range: Range<u64>) -> io::Result<Vec<u8>> {
        let contents = lock(&self.0);
        if contents.unreadable {
            return Err(io::Error::other("too many open files"));
        }
        let file = contents.files.get(&name).ok_or(ErrorKind::NotFound)?;
        let within = |offset: u64| file.len().min(offset as usize);
        Ok(file[within(range.start)..within(range.end)].to_vec())
    }

    fn version(&self, name: FileName) -> io::Result<Version> {
        let contents = lock(&self.0);
        let file = contents.files.get(&name).ok_or(ErrorKind::NotFound)?;
        Ok(Version { inode: 0, length: file.len() as u64, changed: (contents.tamperings, 0) })
    }
}
