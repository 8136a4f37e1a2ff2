//! The node's uptime, which a power loss or a wipe starts again.
//!
//! A store may detect a reboot by it. So from the first reboot on, each program that init starts gets a time namespace whose
//! `CLOCK_BOOTTIME` is behind the host's. Init stays outside it, and subtracts [`lag`] wherever it deals in the store's
//! deadlines. The monotonic clock goes on: `journal/bugs/J-65-uptime-survives-a-power-loss.md` says why.

use std::convert::Infallible;
use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::atomic::AtomicI64;
use std::sync::atomic::Ordering::SeqCst;

use anyhow::{Context, Result};
use nix::sched::{CloneFlags, setns, unshare};
use nix::sys::time::TimeValLike;
use nix::sys::wait::{WaitStatus, waitpid};
use nix::time::{ClockId, clock_gettime};

use super::{launch, log};

/// The file in a persistent folder that holds the [`lag`], since a restart of the agent is no reboot.
const KEPT: &str = "uptime-lag";
const NANOS: i64 = 1_000_000_000;
/// No real machine starts a store at an uptime of 0, so a store may rightly take 0 for long ago.
const UPTIME_AT_BOOT: i64 = 30 * NANOS;
const OFFSETS: &str = "/proc/self/timens_offsets";

static LAG: AtomicI64 = AtomicI64::new(0);

pub struct Uptime {
    kept: Option<File>,
}

impl Uptime {
    /// Call it before the root is entered.
    pub fn open(persistent: Option<&Path>) -> Result<Uptime> {
        let open = |folder: &Path| {
            File::options().read(true).write(true).create(true).truncate(false).open(folder.join(KEPT))
        };
        let (kept, mut lag) = (persistent.map(open).transpose()?, [0; 8]);
        if kept.as_ref().is_some_and(|file| file.read_exact_at(&mut lag, 0).is_ok()) {
            LAG.store(i64::from_ne_bytes(lag), SeqCst);
        }
        Ok(Uptime { kept })
    }

    /// The store must be dead. `lost` are the nanoseconds by which a fault has left its clocks behind, which must not take
    /// its uptime below 0.
    pub fn reset(&self, lost: i64) -> Result<()> {
        let lag = clock_gettime(ClockId::CLOCK_BOOTTIME)?.num_nanoseconds() - UPTIME_AT_BOOT - lost;
        if LAG.swap(lag, SeqCst) == 0 && !can_enter()? {
            LAG.store(0, SeqCst);
            log::note("the uptime goes on, since this kernel gives the node no time namespace");
            return Ok(());
        }
        Ok(self.kept.iter().try_for_each(|file| file.write_all_at(&lag.to_ne_bytes(), 0))?)
    }
}

/// The nanoseconds by which the node's `CLOCK_BOOTTIME` is behind init's.
pub fn lag() -> i64 {
    LAG.load(SeqCst)
}

/// Gives the node's uptime to a [fork](launch::fork) that still has its privileges.
pub fn enter() -> Result<()> {
    if lag() == 0 {
        return Ok(());
    }
    let time_namespace = CloneFlags::from_bits_retain(libc::CLONE_NEWTIME);
    unshare(time_namespace)?;
    // The new namespace begins with init's own offsets, which are 0 unless the tester runs in a container that has some.
    let shifted = |line: &str| {
        let ["boottime", seconds, nanos] = line.split_whitespace().collect::<Vec<_>>()[..] else {
            return None;
        };
        let offset = seconds.parse::<i64>().ok()? * NANOS + nanos.parse::<i64>().ok()? - lag();
        Some(format!("boottime {} {}\n", offset.div_euclid(NANOS), offset.rem_euclid(NANOS)))
    };
    let offset = fs::read_to_string(OFFSETS)?.lines().find_map(shifted);
    fs::write(OFFSETS, offset.with_context(|| format!("cannot understand {OFFSETS}"))?)?;
    setns(File::open("/proc/self/ns/time_for_children")?, time_namespace).context("cannot reset the uptime")
}

/// Tries it in a child, since a kernel may lack time namespaces and a container may forbid them.
fn can_enter() -> Result<bool> {
    // SAFETY: `_exit` only ends the process, before any destructor can undo what the parent owns.
    let attempt = || -> Result<Infallible> { enter().map(|()| unsafe { libc::_exit(0) }) };
    let child = launch::fork(attempt, drop)?;
    Ok(waitpid(child, None)? == WaitStatus::Exited(child, 0))
}
