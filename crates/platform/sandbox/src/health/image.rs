//! Detects errors under a node's ext4, which may never be reported to the store.
//!
//! The loop device acknowledges a write once it is in the host's page cache. If the host then fails to write
//! that page, the node's synced data is lost as soon as the page is evicted, and no call of the store's fails.

use std::fs::{self, File};
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::Instant;

use nix::errno::Errno;
use nix::sys::statvfs::statvfs;

use super::disk::{Ext4Errors, shortage};
use super::refusals::Refusals;
use super::{Cause, Problem, ProblemLog, Report};

const MIN_FREE_BYTES: u64 = 1 << 20;
/// Stores stop taking writes at a watermark of free space. RabbitMQ's is 50 MB, and Elasticsearch's first is 15%.
/// Too high a guess only turns a store failure into an invalid run, so there is room to spare.
const WATERMARK_BYTES: u64 = 64 << 20;
const WATERMARK_PERCENT: u64 = 40;
/// A store that has served on an empty disk has no watermark near its size, however small that is.
const MAX_WATERMARK_PERCENT: u64 = 90;

pub struct ImageHealth {
    /// A separate open file from the loop device's, since the kernel reports an error once to each open file.
    image: File,
    /// The mount point, while the image is mounted.
    mount: Option<PathBuf>,
    errors: Option<Ext4Errors>,
    refusals: Refusals,
    sampled: Instant,
    /// What was left, if the disk was found full since the last sample.
    pub shortage: Option<String>,
    log: ProblemLog,
}

impl ImageHealth {
    pub fn watch(image: &File) -> io::Result<ImageHealth> {
        let image = File::open(format!("/proc/self/fd/{}", image.as_raw_fd()))?;
        Ok(ImageHealth {
            image,
            mount: None,
            errors: None,
            refusals: Refusals::default(),
            sampled: Instant::now(),
            shortage: None,
            log: ProblemLog::default(),
        })
    }

    /// Counts the requests that do not fit on the image's loop device, if the kernel can. Call it before the store starts.
    pub fn counting_refusals(self, device: &File) -> io::Result<ImageHealth> {
        Ok(ImageHealth { refusals: Refusals::on(device.metadata()?.rdev()).unwrap_or_default(), ..self })
    }

    /// Starts watching the mount. Call it after each mount of the image.
    pub fn mounted(&mut self, at: &Path) -> io::Result<()> {
        self.errors = Ext4Errors::of(fs::metadata(at)?.dev());
        self.mount = Some(at.to_owned());
        Ok(())
    }

    /// Stops watching the mount. Call it before a power loss, which resets the counters.
    pub fn unmounting(&mut self) {
        self.sample();
        (self.mount, self.errors) = (None, None);
    }

    pub fn sample(&mut self) {
        let last_sample = std::mem::replace(&mut self.sampled, Instant::now());
        let writeback =
            writeback_error(&self.image).map(|error| format!("writing the node's disk image: {error}"));
        let errors = writeback.into_iter().chain(self.errors.as_mut().and_then(Ext4Errors::new_errors));
        let full = self.mount.as_deref().and_then(image_shortage).or(self.shortage.take());
        let full = full.or(self.refusals.take().then(|| "a request of the store's did not fit".to_owned()));
        let full = full.map(|left| Problem::new(Cause::NodeDiskFull, format!("{left}; raise store.disk")));
        let problems = errors.map(|detail| Problem::new(Cause::DiskError, detail));
        let space = self.mount.as_deref().and_then(|mount| statvfs(mount).ok());
        let low = space.and_then(|it| {
            low_space(it.blocks_available() * it.fragment_size(), it.blocks() * it.fragment_size())
        });
        for problem in problems.chain(full).chain(low) {
            self.log.record(problem, last_sample);
        }
    }

    pub fn check(&mut self) -> Vec<Report> {
        self.sample();
        self.log.reports()
    }
}

/// What is left of a node's disk, if it counts as full.
pub fn image_shortage(mount: &Path) -> Option<String> {
    shortage(mount, MIN_FREE_BYTES)
}

/// The problem of a node's disk that has `free` bytes of `total` left, if a store's watermark may be above that.
pub fn low_space(free: u64, total: u64) -> Option<Problem> {
    let share = |percent: u64| total / 100 * percent;
    (free < WATERMARK_BYTES.clamp(share(WATERMARK_PERCENT), share(MAX_WATERMARK_PERCENT))).then(|| {
        let detail =
            format!("{} MiB free, at which a store may stop taking writes; raise store.disk", free >> 20);
        Problem::new(Cause::NodeDiskLow, detail)
    })
}

/// The error that writing back any page of `file` has met since the last call. Unlike `fsync`, it starts no write.
pub fn writeback_error(file: &File) -> Option<io::Error> {
    // Errors are kept for the file as a whole, so waiting on a range with no pages reports them at once.
    const PAST_THE_END: i64 = i64::MAX - 1;
    // SAFETY: the call takes no pointer.
    let result = unsafe {
        libc::sync_file_range(file.as_raw_fd(), PAST_THE_END, 1, libc::SYNC_FILE_RANGE_WAIT_BEFORE)
    };
    // Some sandboxed kernels lack the call, which says nothing of the disk.
    Errno::result(result)
        .err()
        .filter(|error| !matches!(error, Errno::ENOSYS | Errno::EINVAL))
        .map(io::Error::from)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_small_disk_is_low_only_once_the_store_has_used_some_of_it() {
        let is_low = |(free, total): (u64, u64)| low_space(free << 20, total << 20).is_some();
        assert_eq!(
            [(31, 32), (47, 60), (65, 128), (150, 1024), (409, 1024), (410, 1024)].map(is_low),
            [false, true, false, true, true, false]
        );
    }
}
