//! A temporary file whose every page is checked when it is read.
//!
//! The B-tree checks its pages only when it recovers from a crash. A damaged page could hide an entry, and with it a lost
//! write, so the checksums are kept here, in memory: 8 bytes for each 4 KiB.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;

use parking_lot::Mutex;
use redb::{BackendError, StorageBackend};

const PAGE: usize = 4096;

#[derive(Debug)]
pub(super) struct CheckedFile {
    file: File,
    /// By page. Only the file's header is written and read in parts, and it holds no entry.
    checksums: Mutex<Vec<Option<u32>>>,
}

impl CheckedFile {
    pub fn new(file: File) -> CheckedFile {
        CheckedFile { file, checksums: Mutex::default() }
    }
}

/// The number and the checksum of each page of `bytes`, but for the header's.
fn pages(offset: u64, bytes: &[u8]) -> impl Iterator<Item = (usize, u32)> {
    let first = offset as usize / PAGE;
    let is_whole = (offset as usize).is_multiple_of(PAGE) && bytes.len().is_multiple_of(PAGE);
    assert!(first == 0 || is_whole, "{} bytes at {offset} are not whole pages", bytes.len());
    (first..).zip(bytes.chunks_exact(PAGE).map(crc32fast::hash)).filter(|(number, _)| *number > 0)
}

impl StorageBackend for CheckedFile {
    fn len(&self) -> Result<u64, BackendError> {
        Ok(self.file.metadata()?.len())
    }

    fn read(&self, offset: u64, out: &mut [u8]) -> Result<(), BackendError> {
        self.file.read_exact_at(out, offset)?;
        let checksums = self.checksums.lock();
        let differs = |(number, found)| matches!(checksums.get(number), Some(&Some(kept)) if kept != found);
        if pages(offset, out).any(differs) { Err(io::Error::other("it was damaged").into()) } else { Ok(()) }
    }

    fn set_len(&self, len: u64) -> Result<(), BackendError> {
        self.checksums.lock().truncate(len as usize / PAGE);
        Ok(self.file.set_len(len)?)
    }

    fn sync_data(&self) -> Result<(), BackendError> {
        Ok(())
    }

    fn write(&self, offset: u64, data: &[u8]) -> Result<(), BackendError> {
        let mut checksums = self.checksums.lock();
        for (number, checksum) in pages(offset, data) {
            if checksums.len() <= number {
                checksums.resize(number + 1, None);
            }
            checksums[number] = Some(checksum);
        }
        Ok(self.file.write_all_at(data, offset)?)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_page_that_the_disk_changed_or_did_not_write_is_not_read() {
        let (checked, offset) = (CheckedFile::new(tempfile::tempfile().unwrap()), PAGE as u64);
        checked.write(offset, &[1; 2 * PAGE]).unwrap();
        checked.write(offset, &[2; PAGE]).unwrap();
        assert!(checked.read(offset, &mut [0; 2 * PAGE]).is_ok());

        checked.file.write_all_at(&[1; PAGE], offset).unwrap();
        checked.file.write_all_at(&[0], 3 * offset - 1).unwrap();
        assert!([offset, 2 * offset].into_iter().all(|at| checked.read(at, &mut [0; PAGE]).is_err()));
    }
}
