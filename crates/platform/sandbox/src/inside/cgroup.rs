//! A version 2 cgroup for the store, which is used to freeze it and to recognise its signals.
//!
//! The cgroup is the only resource that the kernel does not free by itself. Init removes it on exit, and
//! holds a lock on it until then, so that its sandbox or a later node can recognise and remove one that was left behind.

use std::fs::{self, File};
use std::io::{ErrorKind, Read, Write};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use nix::unistd::{Pid, UnlinkatFlags, unlinkat};
use rustix::fs::{FlockOperation, OFlags, flock};

use crate::{Beneath, wait};

const PREFIX: &str = "faultline-node-";
/// A process may stay in its cgroup for a moment after it has been reaped.
const EMPTYING_TIME: Duration = Duration::from_secs(1);

pub struct Cgroup {
    parent: Beneath,
    name: String,
    directory: Beneath,
}

impl Cgroup {
    /// `None` where the host has no such hierarchy, or does not let us use it. The caller must own its mount
    /// namespace.
    pub fn create() -> Option<Cgroup> {
        let parent = own_cgroup().ok()?;
        sweep(&parent);
        // Another node's sweep can take a new cgroup before it is locked.
        (0..8).find_map(|_| Cgroup::create_in(&parent).ok())
    }

    /// As BPF programs are given it.
    pub fn id(&self) -> Option<u64> {
        rustix::fs::fstat(&self.directory).ok().map(|stat| stat.st_ino)
    }

    /// Moves the calling process in.
    pub fn join(&self) -> Result<()> {
        self.write("cgroup.procs", "0").context("cannot join the node's cgroup")
    }

    pub fn set_frozen(&self, frozen: bool) -> Result<()> {
        self.write("cgroup.freeze", if frozen { "1" } else { "0" })
    }

    /// Whether its threads have been told to stop. One that waits for the disk does so only once it is answered.
    pub fn is_freezing(&self) -> Result<bool> {
        Ok(self.read("cgroup.freeze")?.starts_with('1'))
    }

    /// Whether every thread in it has stopped.
    pub fn is_frozen(&self) -> Result<bool> {
        Ok(self.read("cgroup.events")?.contains("frozen 1"))
    }

    pub fn members(&self) -> Result<Vec<Pid>> {
        self.read("cgroup.procs")?.lines().map(|pid| Ok(Pid::from_raw(pid.parse()?))).collect()
    }

    fn create_in(parent: &Path) -> Result<Cgroup> {
        let name = format!("{PREFIX}{:016x}", rand::random::<u64>());
        let detached = Beneath::detach(parent)?;
        fs::create_dir(parent.join(&name))?;
        let cgroup = Cgroup { directory: detached.directory(&name)?, parent: detached, name };
        flock(&cgroup.directory, FlockOperation::NonBlockingLockExclusive)?;
        cgroup.set_frozen(false)?;
        // Moving a process also takes the right to write here.
        File::options().write(true).open(parent.join("cgroup.procs"))?;
        Ok(cgroup)
    }

    fn read(&self, name: &str) -> Result<String> {
        let mut text = String::new();
        self.directory.read(name)?.read_to_string(&mut text)?;
        Ok(text)
    }

    fn write(&self, name: &str, text: &str) -> Result<()> {
        Ok(self.directory.file(name, OFlags::WRONLY)?.write_all(text.as_bytes())?)
    }
}

impl Drop for Cgroup {
    fn drop(&mut self) {
        // If this fails, the sandbox removes the cgroup.
        let _ = unlinkat(&self.parent, self.name.as_str(), UnlinkatFlags::RemoveDir);
    }
}

fn own_cgroup() -> Result<PathBuf> {
    let mounts = ["/sys/fs/cgroup", "/sys/fs/cgroup/unified"].map(Path::new);
    let mount = mounts.into_iter().find(|mount| mount.join("cgroup.controllers").exists());
    let memberships = fs::read_to_string("/proc/self/cgroup")?;
    let own = memberships.lines().find_map(|line| line.strip_prefix("0::/"));
    mount.zip(own).map(|(mount, own)| mount.join(own)).context("there is no version 2 hierarchy")
}

/// Call it once an init has been reaped, since one that was killed has left its cgroup behind.
pub fn remove_abandoned_cgroups() {
    if let Ok(parent) = own_cgroup() {
        let _ = wait::within(EMPTYING_TIME, || Ok(sweep(&parent)));
    }
}

/// Removes abandoned cgroups, and returns whether none was still in use. Several nodes may do so at once, so any step can
/// find its work already done.
fn sweep(parent: &Path) -> bool {
    let mut are_all_empty = true;
    for entry in fs::read_dir(parent).into_iter().flatten().flatten() {
        if entry.file_name().to_string_lossy().starts_with(PREFIX)
            && let Ok(directory) = File::open(entry.path())
            && directory.try_lock().is_ok()
        {
            are_all_empty &=
                !fs::remove_dir(entry.path()).is_err_and(|it| it.kind() == ErrorKind::ResourceBusy);
        }
    }
    are_all_empty
}
