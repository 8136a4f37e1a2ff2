//! Free space and I/O errors of a file system.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use nix::fcntl::{PosixFadviseAdvice, posix_fadvise};
use nix::sys::stat::{major, minor};
use nix::sys::statvfs::statvfs;

use super::{Cause, Counters, Problem};

/// A write can fail while some space is left, since stores allocate their logs megabytes at a time.
const MIN_FREE_BYTES: u64 = 16 << 20;
/// A busy disk can take seconds over a sync, and a store is expected to tolerate that.
const STALL: Duration = Duration::from_secs(10);

/// One of the host's file systems, known by a folder on it.
pub struct FileSystem {
    folder: PathBuf,
    pub device: u64,
    errors: Option<Ext4Errors>,
}

/// The kernel's error counters for a mounted ext4. Unlike a failed call, they include other processes'
/// errors.
pub struct Ext4Errors {
    counters: [File; 2],
    seen: u64,
}

impl FileSystem {
    /// The file system that holds `folder`, or that will once the folder is made.
    pub fn of(folder: &Path) -> io::Result<FileSystem> {
        let folder = folder.ancestors().find(|folder| folder.exists()).unwrap_or(folder).to_owned();
        let device = fs::metadata(&folder)?.dev();
        Ok(FileSystem { folder, device, errors: Ext4Errors::of(device) })
    }

    pub fn folder(&self) -> &Path {
        &self.folder
    }

    /// Reads counters only, so it does not wait for the disk.
    pub fn sample(&mut self) -> Vec<Problem> {
        let at = |detail| format!("{}: {detail}", self.folder.display());
        let full = shortage(&self.folder, MIN_FREE_BYTES).map(|left| Problem::new(Cause::DiskFull, at(left)));
        let errors = self.errors.as_mut().and_then(Ext4Errors::new_errors);
        full.into_iter().chain(errors.map(|errors| Problem::new(Cause::DiskError, at(errors)))).collect()
    }
}

/// Writes a block to a new file in `folder`, syncs it, and reads it back from the disk.
pub fn probe(folder: &Path) -> Option<Problem> {
    let began = Instant::now();
    let (cause, detail) = match write_and_read(folder) {
        Ok(()) if began.elapsed() < STALL => return None,
        Ok(()) => (Cause::DiskStall, format!("one write took {:.0?}", began.elapsed())),
        Err(error) if error.kind() == ErrorKind::QuotaExceeded => (Cause::DiskFull, error.to_string()),
        // ENOSPC alone is not trusted, since ext4 also returns it when it can't read its bitmaps.
        Err(error) if shortage(folder, MIN_FREE_BYTES).is_some() => (Cause::DiskFull, error.to_string()),
        Err(error) => (Cause::DiskError, error.to_string()),
    };
    Some(Problem::new(cause, format!("{}: {detail}", folder.display())))
}

fn write_and_read(folder: &Path) -> io::Result<()> {
    let file = tempfile::tempfile_in(folder)?;
    let (written, mut read) = ([rand::random::<u8>() | 1; 4096], [0; 4096]);
    file.write_all_at(&written, 0)?;
    file.sync_data()?;
    posix_fadvise(&file, 0, 0, PosixFadviseAdvice::POSIX_FADV_DONTNEED)?;
    file.read_exact_at(&mut read, 0)?;
    if read == written { Ok(()) } else { Err(io::Error::other("a synced block read back changed")) }
}

/// Counts the syncs that fail with `EIO`, in the calling thread and all that it starts later. It needs root.
pub fn count_failed_syncs() -> nix::Result<Counters> {
    use libc::{SYS_fdatasync, SYS_fsync, SYS_msync, SYS_sync_file_range, SYS_syncfs};
    let syncs = [SYS_fsync, SYS_fdatasync, SYS_msync, SYS_sync_file_range, SYS_syncfs];
    let is_sync = syncs.map(|call| format!("id == {call}")).join(" || ");
    Counters::open([("raw_syscalls/sys_exit", format!("ret == {} && ({is_sync})", -libc::EIO))])
}

/// What is left on the file system of `folder` for a user other than root, if it is too little.
pub fn shortage(folder: &Path, min_bytes: u64) -> Option<String> {
    let space = statvfs(folder).ok()?;
    let free = space.blocks_available() * space.fragment_size();
    // A file system with no limit reports a total of 0.
    if space.blocks() > 0 && free < min_bytes {
        Some(format!("{} KiB free", free >> 10))
    } else {
        (space.files() > 0 && space.files_available() == 0).then(|| "no free inodes".to_owned())
    }
}

impl Ext4Errors {
    /// Counts from now. `None` unless ext4 is mounted from `device`.
    pub fn of(device: u64) -> Option<Ext4Errors> {
        let link = fs::read_link(format!("/sys/dev/block/{}:{}", major(device), minor(device))).ok()?;
        let open = |name| File::open(Path::new("/sys/fs/ext4").join(link.file_name()?).join(name)).ok();
        // A failed write of a file's data is only a warning to ext4.
        let mut errors = Ext4Errors { counters: [open("errors_count")?, open("warning_count")?], seen: 0 };
        errors.seen = errors.count();
        Some(errors)
    }

    /// Describes the errors since the last call, if there were any.
    pub fn new_errors(&mut self) -> Option<String> {
        let new = self.count().saturating_sub(self.seen);
        self.seen += new;
        (new > 0).then(|| format!("ext4 reported {}; see dmesg", history::count(new, "error")))
    }

    fn count(&self) -> u64 {
        let read = |counter: &File| {
            let mut text = [0; 24];
            let length = counter.read_at(&mut text, 0).ok()?;
            str::from_utf8(&text[..length]).ok()?.trim().parse::<u64>().ok()
        };
        self.counters.iter().filter_map(read).sum()
    }
}
