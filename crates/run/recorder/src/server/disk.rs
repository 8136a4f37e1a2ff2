//! The file system interface that a recorder needs.
//!
//! Files are opened by name for every use. That costs a few microseconds beside a sync, and means
//! that nothing is ever acknowledged into a file that has been deleted or replaced.

use std::fs::{self, File, OpenOptions};
use std::io::{self, ErrorKind, Read, Seek, SeekFrom, Write};
use std::ops::Range;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use record::FileName;
use rustix::fs::{Advice, fadvise};

/// The kernel keeps a page that a range covers only in part.
const PAGE_BYTES: u64 = 4096;

pub trait Disk: Send + Sync {
    /// Returns once both the bytes and the name would survive a power loss.
    fn create(&self, name: FileName, bytes: &[u8]) -> io::Result<()>;

    /// Returns once the bytes would survive a power loss. Fails unless the file is `length` long.
    fn extend(&self, name: FileName, length: u64, bytes: &[u8]) -> io::Result<()>;

    /// As much of the range as there is.
    fn read(&self, name: FileName, range: Range<u64>) -> io::Result<Vec<u8>>;

    fn version(&self, name: FileName) -> io::Result<Version>;

    /// Makes the next read of the synced bytes `from` that offset on come from the disk, and not from the page cache.
    fn evict(&self, _name: FileName, _from: u64) -> io::Result<()> {
        Ok(())
    }
}

/// Differs whenever anyone has changed or replaced the file.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Version {
    pub inode: u64,
    pub length: u64,
    pub changed: (i64, i64),
}

pub struct Folder {
    path: PathBuf,
    syncs: bool,
}

impl Folder {
    pub fn new(path: PathBuf) -> Folder {
        Folder { path, syncs: true }
    }

    /// For a simulation. Nothing that is written here need survive a power loss.
    pub fn unsynced(path: PathBuf) -> Folder {
        Folder { path, syncs: false }
    }

    fn sync(&self, sync: impl FnOnce() -> io::Result<()>) -> io::Result<()> {
        if self.syncs { sync() } else { Ok(()) }
    }

    fn path(&self, name: FileName) -> PathBuf {
        self.path.join(name.to_string())
    }
}

impl Disk for Folder {
    fn create(&self, name: FileName, bytes: &[u8]) -> io::Result<()> {
        make_folder(&self.path)?;
        let path = self.path(name);
        let mut file = File::create_new(&path)?;
        if let Err(error) = file.write_all(bytes).and_then(|()| self.sync(|| file.sync_data())) {
            // Otherwise a full disk would collect an empty file for every attempt.
            fs::remove_file(path)?;
            return Err(error);
        }
        self.sync(|| File::open(&self.path)?.sync_all())
    }

    fn extend(&self, name: FileName, length: u64, bytes: &[u8]) -> io::Result<()> {
        let mut file = OpenOptions::new().write(true).open(self.path(name))?;
        if file.seek(SeekFrom::End(0))? != length {
            return Err(io::Error::new(
                ErrorKind::InvalidData,
                "another process has changed the file's length",
            ));
        }
        file.write_all(bytes)?;
        self.sync(|| file.sync_data())
    }

    fn read(&self, name: FileName, range: Range<u64>) -> io::Result<Vec<u8>> {
        let (mut file, length) = (File::open(self.path(name))?, range.end - range.start);
        let mut bytes = Vec::with_capacity(length as usize);
        file.seek(SeekFrom::Start(range.start))?;
        file.take(length).read_to_end(&mut bytes)?;
        Ok(bytes)
    }

    fn version(&self, name: FileName) -> io::Result<Version> {
        let file = fs::metadata(self.path(name))?;
        Ok(Version { inode: file.ino(), length: file.len(), changed: (file.ctime(), file.ctime_nsec()) })
    }

    fn evict(&self, name: FileName, from: u64) -> io::Result<()> {
        Ok(fadvise(File::open(self.path(name))?, from - from % PAGE_BYTES, None, Advice::DontNeed)?)
    }
}

/// Makes a folder, and any missing above it, so that they too would survive a power loss.
fn make_folder(path: &Path) -> io::Result<()> {
    if path.is_dir() {
        return Ok(());
    }
    let path = std::path::absolute(path)?;
    let parent = path.parent().ok_or(ErrorKind::NotFound)?;
    make_folder(parent)?;
    fs::create_dir_all(&path)?;
    File::open(parent)?.sync_all()
}
