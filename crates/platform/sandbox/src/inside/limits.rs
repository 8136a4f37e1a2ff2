//! Keeps a store within its memory and its cores, and an adapter within its memory.
//!
//! Init samples the store's memory and kills it itself, rather than leave that to a cgroup. So the limit holds without
//! root and under either version of cgroups, and a store that outgrew its limit is never confused with a host that ran out.

use std::collections::BTreeSet;
use std::fs;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use history::NodeId;
use nix::errno::Errno;
use nix::sched::{CpuSet, sched_getaffinity, sched_setaffinity};
use nix::sys::resource::{UsageWho, getrusage};
use nix::unistd::Pid;
use rustix::fs::{Mode, OFlags};

use super::processes::{self, Process, Thread, numbered, status_field};
use super::root::WRITABLE;
use crate::Limits;

/// The kernel's memory for one file of a tmpfs, even an empty one.
const BYTES_PER_INODE: u64 = 1024;
/// No store or adapter gets more of its machine's memory than this, whatever its plan says.
const MAX_MEMORY_PERCENT: u64 = 85;
/// About as fast as a process can touch new pages. The next sample is due before the limit could be reached at this rate.
const GROWTH_BYTES_PER_SECOND: f64 = 2e9;
const MIN_INTERVAL: Duration = Duration::from_millis(50);
const MAX_INTERVAL: Duration = Duration::from_secs(1);
/// Daemons such as earlyoom kill the largest process when about 10% of the memory is left.
const TIGHT_PERCENT: u64 = 15;
/// A store with less of the machine's memory than this is not what used it up.
const LARGE_PERCENT: u64 = 2;
/// An OOM kill on the machine is taken for that of a store which has been this large. The verdict has a stricter rule.
const OOM_VICTIM_KIB: i64 = 128 << 10;

pub struct Limiter {
    memory_bytes: u64,
    cores: Option<CpuSet>,
    next_check: Instant,
    /// When the store last held much of a machine that had little to spare.
    last_tight: Option<Instant>,
    /// The machine's count of OOM kills at the last two checks, the earlier first.
    oom_kills: [u64; 2],
}

impl Limiter {
    pub fn new(node: NodeId, limits: Limits) -> Result<Limiter> {
        let total =
            bytes(&fs::read_to_string("/proc/meminfo")?, "MemTotal").context("there is no MemTotal")?;
        Ok(Limiter {
            memory_bytes: limits.memory_bytes.unwrap_or(u64::MAX).min(total / 100 * MAX_MEMORY_PERCENT),
            cores: limits.cores.map(|count| choose_cores(node, count.get().into())).transpose()?,
            next_check: Instant::now(),
            last_tight: None,
            oom_kills: [count_oom_kills(); 2],
        })
    }

    /// Called in the store's process, before its first `exec`.
    pub fn pin_this_process(&self) -> Result<()> {
        self.cores
            .iter()
            .try_for_each(|cores| sched_setaffinity(Pid::from_raw(0), cores))
            .context("cannot set its cores")
    }

    /// Whether the store has just held so much memory that the host may have killed it for that.
    pub fn was_memory_tight(&self) -> bool {
        // A store can fill a cgroup between two checks.
        let was_large =
            getrusage(UsageWho::RUSAGE_CHILDREN).is_ok_and(|usage| usage.max_rss() > OOM_VICTIM_KIB);
        self.last_tight.is_some_and(|at| at.elapsed() < 5 * MAX_INTERVAL)
            || was_large && count_oom_kills() > self.oom_kills[0]
    }

    pub fn next_check(&self) -> Instant {
        self.next_check
    }

    /// If a check is due and the store is over its memory, returns the limit.
    pub fn check(&mut self) -> Result<Option<u64>> {
        self.check_processes(
            || Ok(numbered("/proc")?.into_iter().filter(|pid| pid.as_raw() != 1).collect()),
            || 0,
        )
    }

    /// As [`check`](Self::check), from outside a PID namespace whose first process is `first`. Its files are in memory.
    pub fn check_namespace(&mut self, first: Pid) -> Result<Option<u64>> {
        self.check_processes(|| Ok(with_descendants(first)), || bytes_in_files(first))
    }

    fn check_processes(
        &mut self,
        list: impl FnOnce() -> Result<Vec<Pid>>,
        files: impl FnOnce() -> u64,
    ) -> Result<Option<u64>> {
        if Instant::now() < self.next_check {
            return Ok(None);
        }
        let (pids, files) = (list()?, files());
        if let Some(cores) = &self.cores {
            pin_again(&pids, cores);
        }
        let mut used = files + pids.iter().map(|&pid| resident(pid)).sum::<u64>();
        // The sum counts a page once for each process that shares it. The exact figure needs a walk of the
        // page tables.
        if used > self.memory_bytes && pids.len() > 1 {
            used = files + exact_use(&pids);
            // A process that exits during a count leaves its share to those that are counted after it.
            if used > self.memory_bytes {
                used = files + exact_use(&pids);
            }
        }
        if used > self.memory_bytes / 2 || crowds_the_machine(used) {
            self.last_tight = Some(Instant::now());
        }
        self.oom_kills = [self.oom_kills[1], count_oom_kills()];
        let until_full = self.memory_bytes.saturating_sub(used) as f64 / GROWTH_BYTES_PER_SECOND;
        self.next_check =
            Instant::now() + Duration::from_secs_f64(until_full).clamp(MIN_INTERVAL, MAX_INTERVAL);
        Ok((used > self.memory_bytes).then_some(self.memory_bytes))
    }
}

fn count_oom_kills() -> u64 {
    let counters = crate::kernel_file::read("/proc/vmstat").unwrap_or_default();
    counters.lines().find_map(|line| line.strip_prefix("oom_kill ")?.parse().ok()).unwrap_or_default()
}

fn crowds_the_machine(used: u64) -> bool {
    let memory = fs::read_to_string("/proc/meminfo").unwrap_or_default();
    let percent = bytes(&memory, "MemTotal").unwrap_or_default() / 100;
    used > LARGE_PERCENT * percent
        && bytes(&memory, "MemAvailable").is_some_and(|left| left < TIGHT_PERCENT * percent)
}

/// The bytes in an adapter's writable folders. A file that is mapped counts here and for its process.
fn bytes_in_files(adapter: Pid) -> u64 {
    let used = |folder: &str| {
        let flags = OFlags::PATH | OFlags::CLOEXEC;
        let its = rustix::fs::open(format!("/proc/{adapter}/root{folder}"), flags, Mode::empty()).ok()?;
        // Until the adapter has entered its own root, these are the machine's folders.
        let device = rustix::fs::fstat(&its).ok()?.st_dev;
        let is_its_own = rustix::fs::stat(folder).ok().is_none_or(|ours| ours.st_dev != device);
        let space = rustix::fs::fstatvfs(&its).ok().filter(|_| is_its_own)?;
        Some(
            (space.f_blocks - space.f_bfree) * space.f_frsize
                + (space.f_files - space.f_ffree) * BYTES_PER_INODE,
        )
    };
    WRITABLE.into_iter().filter_map(used).sum()
}

pub(crate) fn with_descendants(first: Pid) -> Vec<Pid> {
    let (mut found, mut unvisited) = (BTreeSet::new(), vec![first]);
    while let Some(pid) = unvisited.pop() {
        if !found.insert(pid) {
            continue;
        }
        for thread in numbered(&format!("/proc/{pid}/task")).unwrap_or_default() {
            let children = processes::read(pid, &format!("task/{thread}/children")).unwrap_or_default();
            unvisited.extend(children.split_whitespace().flat_map(str::parse).map(Pid::from_raw));
        }
    }
    found.into_iter().collect()
}

/// Nodes that share a machine get different cores, as far as there are enough.
fn choose_cores(node: NodeId, count: usize) -> Result<CpuSet> {
    let allowed = members(&sched_getaffinity(Pid::from_raw(0))?);
    let (mut cores, first) = (CpuSet::new(), usize::from(node.0) * count % allowed.len());
    allowed.iter().cycle().skip(first).take(count).try_for_each(|&core| cores.set(core))?;
    Ok(cores)
}

/// Resets the affinity of any thread that has chosen other cores.
fn pin_again(pids: &[Pid], cores: &CpuSet) {
    let strays = |own: CpuSet| members(&own).into_iter().any(|core| cores.is_set(core) != Ok(true));
    for thread in pids.iter().flat_map(|pid| numbered(&format!("/proc/{pid}/task"))).flatten() {
        if sched_getaffinity(thread).is_ok_and(strays) {
            // The thread may have exited.
            sched_setaffinity(thread, cores).ok();
        }
    }
}

fn members(set: &CpuSet) -> Vec<usize> {
    (0..CpuSet::count()).filter(|&core| set.is_set(core) == Ok(true)).collect()
}

/// Counts each page once. A child is compared with its parent before it is measured, since it may leave its parent's
/// address space at any moment, and never returns to it.
fn exact_use(pids: &[Pid]) -> u64 {
    let owners = pids.iter().filter(|&&pid| !borrows_memory(pid));
    owners.map(|&pid| proportional(pid).unwrap_or_else(|| resident(pid))).sum()
}

/// Whether the process is in its parent's address space, as a child of `vfork` or `posix_spawn` is until its `exec`.
/// The kernel then shows all of that memory for both.
fn borrows_memory(pid: Pid) -> bool {
    const KCMP_VM: i32 = 1;
    let status = processes::read(pid, "status").unwrap_or_default();
    let Some(parent) = status_field(&status, "PPid").and_then(|id| id.parse::<i32>().ok()) else {
        return false;
    };
    // SAFETY: this comparison takes no pointers.
    match Errno::result(unsafe { libc::syscall(libc::SYS_kcmp, pid.as_raw(), parent, KCMP_VM, 0, 0) }) {
        Ok(order) => order == 0,
        // Some kernels and containers lack the call. This leaves out the parent's other children too, for a moment.
        Err(_) => Process::read(Pid::from_raw(parent))
            .is_some_and(|parent| parent.threads.iter().any(Thread::awaits_child)),
    }
}

/// Files' pages are left out, since the kernel can drop them.
fn resident(pid: Pid) -> u64 {
    let status = processes::read(pid, "status").unwrap_or_default();
    ["RssAnon", "RssShmem", "VmSwap"].iter().filter_map(|name| bytes(&status, name)).sum()
}

fn proportional(pid: Pid) -> Option<u64> {
    let maps = processes::read(pid, "smaps_rollup")?;
    ["Pss_Anon", "Pss_Shmem", "SwapPss"].iter().map(|name| bytes(&maps, name)).sum()
}

fn bytes(text: &str, name: &str) -> Option<u64> {
    Some(status_field(text, name)?.strip_suffix(" kB")?.parse::<u64>().ok()? << 10)
}
