//! The store's `syncfs`, which init carries out.
//!
//! Linux saves only the file system of the call's descriptor. It reports a failure once to each descriptor that was open on
//! that file system, since the pages that were dropped may have been written through any of them.

use std::collections::HashSet;

use anyhow::Result;
use nix::errno::Errno;
use nix::unistd::Pid;
use rustix::fs::{AtFlags, CWD, StatxFlags, statx};

use super::fuse::Daemon;
use super::root::DISK;
use super::seccomp::Call;
use super::{disk, processes};
use crate::daemon::protocol::Command;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Descriptor {
    process: Pid,
    number: i32,
    inode: u64,
}

/// What a call of `sync` or `syncfs` is to save.
#[derive(Clone, Copy)]
pub enum Target {
    /// With the descriptor that an error is for. `sync` has none, and a process may hide its own.
    Disk(Option<Descriptor>),
    /// Nothing that the store can write, so the call only has this outcome.
    Elsewhere(nix::Result<i64>),
}

/// The descriptors that have yet to be told of a failed `syncfs`.
#[derive(Default)]
pub struct Untold(HashSet<Descriptor>);

impl Target {
    pub fn of(call: &Call) -> Target {
        match processes::process_of(call.thread).filter(|_| i64::from(call.data.nr) == libc::SYS_syncfs) {
            Some(process) => Target::of_descriptor(process, call.thread, call.data.args[0] as i32),
            None => Target::Disk(None),
        }
    }

    fn of_descriptor(process: Pid, thread: Pid, number: i32) -> Target {
        let path = format!("/proc/{thread}/fd/{number}");
        match identify(&path) {
            _ if is_on_disk(&path) == Some(false) => Target::Elsewhere(Ok(0)),
            Err(rustix::io::Errno::NOENT) => Target::Elsewhere(Err(Errno::EBADF)),
            file => Target::Disk(file.ok().map(|(_, inode)| Descriptor { process, number, inode })),
        }
    }
}

/// Whether the file is on the node's disk. `None` if init may not look at it.
pub fn is_on_disk(path: &str) -> Option<bool> {
    Some(identify(path).ok()?.0 == identify(DISK).ok()?.0)
}

/// A file's device and inode. This makes no request to the disk, which may be stalled.
fn identify(path: &str) -> rustix::io::Result<((u32, u32), u64)> {
    let found = statx(CWD, path, AtFlags::STATX_DONT_SYNC, StatxFlags::INO)?;
    Ok(((found.stx_dev_major, found.stx_dev_minor), found.stx_ino))
}

impl Untold {
    /// Syncs a FUSE disk for a call on this `descriptor`, and returns the call's outcome.
    pub fn sync(&mut self, daemon: &Daemon, descriptor: Option<Descriptor>) -> Result<nix::Result<i64>> {
        let fails = descriptor.is_some() && daemon.ask(Command::FailsSyncfs)?;
        if fails {
            self.0 = open_on_disk()?;
        } else {
            disk::sync_all(daemon)?;
        }
        match descriptor.is_some_and(|it| self.0.remove(&it)) || fails {
            true => daemon.ask(Command::NoteIoError).map(|()| Err(Errno::EIO)),
            false => Ok(Ok(0)),
        }
    }
}

fn open_on_disk() -> Result<HashSet<Descriptor>> {
    let mut found = HashSet::new();
    for process in processes::list_processes()? {
        let thread = process.threads[0].id;
        for number in processes::numbered(&format!("/proc/{thread}/fd")).unwrap_or_default() {
            if let Target::Disk(descriptor) = Target::of_descriptor(process.pid, thread, number.as_raw()) {
                found.extend(descriptor);
            }
        }
    }
    Ok(found)
}
