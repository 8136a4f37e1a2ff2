//! Counts the requests that fail with `ENOSPC` on a node's ext4, by the kernel's tracepoints.
//!
//! No sample of the free space need see these. Ext4 gives back a direct write's blocks before the call returns, and a ring
//! that the kernel polls frees space with no system call. No tracepoint of ext4's has the result of a buffered write.

use nix::sys::stat::{major, minor};

use super::Counters;

#[derive(Default)]
pub struct Refusals {
    counters: Counters,
    seen: u64,
}

impl Refusals {
    /// Covers the calling thread and all that it starts later.
    pub fn on(device: u64) -> nix::Result<Refusals> {
        let (device, full) = (major(device) << 20 | minor(device), -libc::ENOSPC);
        let tracepoints = [
            ("ext4/ext4_fallocate_exit", format!("dev == {device} && ret == {full}")),
            ("iomap/iomap_dio_complete", format!("dev == {device} && error == {full}")),
            ("io_uring/io_uring_complete", format!("res == {full}")),
        ];
        Ok(Refusals { counters: Counters::open(tracepoints)?, seen: 0 })
    }

    /// Whether there has been one since the last call.
    pub fn take(&mut self) -> bool {
        let total = self.counters.count();
        total > std::mem::replace(&mut self.seen, total)
    }
}
