//! Pauses every process in a node, and proves that they stayed paused.
//!
//! The cgroup freezer is preferred to SIGSTOP because the store gets no signal. Either way, the scheduler's
//! statistics prove that a pause held: no thread woke, and no CPU was used.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use anyhow::Result;
use nix::errno::Errno;
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;

use super::cgroup::Cgroup;
use super::processes::{self, Process, Thread};
use super::tracer;
use crate::{Evidence, wait};

/// A thread counts as stopped just before it leaves the CPU, so it may still record one sleep and a little
/// CPU time. Being resumed for one request and stopped again records two sleeps.
const LAST_SLEEP: u64 = 1;
const LAST_MOMENT: Duration = Duration::from_millis(20);

pub enum Freezer {
    Freezer(Cgroup),
    Signals,
}

/// The scheduler's statistics for the node at the start of the pause.
pub struct PauseBaseline {
    since: Instant,
    sleeps: BTreeMap<Pid, u64>,
    /// The threads that were waiting for a slow disk, where Linux can't stop them. Each wakes when its wait ends, and
    /// stops before it leaves the kernel.
    blocked: BTreeSet<Pid>,
    cpu: Duration,
}

impl Freezer {
    pub fn best() -> Freezer {
        Cgroup::create().map_or(Freezer::Signals, Freezer::Freezer)
    }

    pub fn cgroup_id(&self) -> Option<u64> {
        match self {
            Freezer::Freezer(cgroup) => cgroup.id(),
            Freezer::Signals => None,
        }
    }

    /// Puts the calling process, and all that it starts, under the freezer's control.
    pub fn fit(&self) -> Result<()> {
        match self {
            Freezer::Freezer(cgroup) => cgroup.join(),
            Freezer::Signals => Ok(()),
        }
    }

    /// Starts to stop everything, and does not wait.
    pub fn begin(&self) -> Result<()> {
        match self {
            Freezer::Freezer(cgroup) => cgroup.set_frozen(true),
            Freezer::Signals => signal_all(Signal::SIGSTOP),
        }
    }

    /// Waits until everything has stopped, once that has [begun](Self::begin). A thread that waits for its tracer only
    /// seems to have. If the disk is slow, threads may stay [blocked](PauseBaseline::blocked) instead.
    pub fn settle(&self, is_disk_slow: bool) -> Result<PauseBaseline> {
        let mut blocked = BTreeSet::new();
        wait::until(|| {
            let has_stopped = match self {
                Freezer::Freezer(cgroup) => stays_frozen(cgroup)?,
                Freezer::Signals => self.stop_by_signal()?,
            };
            if is_disk_slow && !has_stopped {
                blocked = self.only_blocked()?;
            }
            Ok(has_stopped || !blocked.is_empty())
        })?;
        let processes = runners()?;
        let sleeps = threads(&processes).map(|thread| (thread.id, thread.sleeps)).collect();
        Ok(PauseBaseline {
            since: Instant::now(),
            sleeps,
            blocked,
            cpu: processes.iter().map(Process::cpu).sum(),
        })
    }

    /// The threads that are blocked in the kernel, once all the others have stopped. Until then, none.
    fn only_blocked(&self) -> Result<BTreeSet<Pid>> {
        if let Freezer::Signals = self {
            runners()?.iter().for_each(stop_each_thread);
        }
        let (first, second) = (runners()?, runners()?);
        let states = |processes| threads(processes).map(|thread| (thread.id, thread.state, thread.sleeps));
        let blocked = threads(&second).filter(|thread| thread.state == 'D').map(|thread| thread.id).collect();
        let is_still = !tracer::resume_all()
            && states(&first).eq(states(&second))
            && threads(&second).all(|thread| thread.state != 'R')
            && self.unrestrained(&second, &blocked)?.is_empty();
        Ok(if is_still { blocked } else { BTreeSet::new() })
    }

    pub fn release(&self) -> Result<()> {
        match self {
            Freezer::Freezer(cgroup) => cgroup.set_frozen(false),
            Freezer::Signals => signal_all(Signal::SIGCONT),
        }
    }

    /// Releases a frozen store, and returns whether it was frozen. SIGSTOP does not hold a thread that its tracer runs.
    pub fn thaw(&self) -> bool {
        matches!(self, Freezer::Freezer(cgroup) if cgroup.is_freezing().unwrap_or(false))
            && self.release().is_ok()
    }

    /// Whether any process is stopped, by the tester or by anything else.
    pub fn holds_any(&self, processes: &[Process]) -> Result<bool> {
        let frozen = matches!(self, Freezer::Freezer(cgroup) if cgroup.is_frozen()?);
        Ok(frozen || threads(processes).any(Thread::is_stopped))
    }

    /// Whether no process can run, without waiting for the store to [settle](Self::settle). A thread that waits for the
    /// disk stops as soon as it is answered.
    pub fn holds_all(&self) -> Result<bool> {
        let processes = runners()?;
        let waits = |process: &Process| process.threads.iter().any(|thread| thread.state == 'D');
        Ok(match self {
            Freezer::Freezer(cgroup) if cgroup.is_freezing()? && processes.iter().any(waits) => {
                let members = cgroup.members()?;
                processes.iter().all(|process| members.contains(&process.pid))
            }
            Freezer::Freezer(_) => self.unrestrained(&processes, &BTreeSet::new())?.is_empty(),
            Freezer::Signals => self.unrestrained(&processes, &BTreeSet::new())?.into_iter().all(waits),
        })
    }

    pub fn probe(&self, baseline: &PauseBaseline) -> Result<Evidence> {
        let processes = runners()?;
        let loose = self.unrestrained(&processes, &baseline.blocked)?;
        if !loose.is_empty() {
            return Ok(Evidence::unconfirmed(format!("{} not stopped", processes::describe(loose))));
        }
        let has_woken = |thread: &&Thread| {
            !baseline.blocked.contains(&thread.id)
                && baseline
                    .sleeps
                    .get(&thread.id)
                    .is_none_or(|&before| thread.sleeps > before + self.stray_sleeps(thread))
        };
        let woken = threads(&processes).filter(has_woken).count();
        let used = processes.iter().map(Process::cpu).sum::<Duration>().saturating_sub(baseline.cpu);
        if woken > 0 || used > LAST_MOMENT {
            let detail = format!("during the pause {woken} threads woke, and used {used:.1?} of CPU");
            return Ok(Evidence::unconfirmed(detail));
        }
        let how = if let Freezer::Freezer(_) = self { "frozen" } else { "stopped" };
        let (count, held) = (baseline.sleeps.len(), baseline.since.elapsed());
        Ok(Evidence::confirmed(format!("{count} threads {how}, and none has run in {held:.1?}")))
    }

    /// Sleeps that show that a thread ran. A frozen thread also wakes, within the kernel, once for each kind
    /// of signal that it is sent. Those wake-ups are discounted only while the signals are still pending,
    /// which they would not be had it run.
    fn stray_sleeps(&self, thread: &Thread) -> u64 {
        match self {
            Freezer::Freezer(_) => LAST_SLEEP + u64::from(thread.signals_due),
            Freezer::Signals => LAST_SLEEP,
        }
    }

    /// Listing processes takes time, so a list can miss a child and yet find its parent stopped, just after
    /// the fork. The node is paused only if a second list has no new process.
    fn stop_by_signal(&self) -> Result<bool> {
        signal_all(Signal::SIGSTOP)?;
        let (first, second) = (runners()?, runners()?);
        let ids = |processes| threads(processes).map(|thread| thread.id);
        Ok(!tracer::resume_all()
            && ids(&first).eq(ids(&second))
            && self.unrestrained(&first, &BTreeSet::new())?.is_empty()
            && self.unrestrained(&second, &BTreeSet::new())?.is_empty())
    }

    fn unrestrained<'a>(
        &self,
        processes: &'a [Process],
        blocked: &BTreeSet<Pid>,
    ) -> Result<Vec<&'a Process>> {
        let frozen = match self {
            Freezer::Freezer(cgroup)
                if cgroup.is_frozen()? || !blocked.is_empty() && cgroup.is_freezing()? =>
            {
                cgroup.members()?
            }
            _ => Vec::new(),
        };
        let is_still_in_kernel = |thread: &Thread| {
            matches!(self, Freezer::Signals) && blocked.contains(&thread.id) && thread.state != 'S'
        };
        let is_held = |process: &Process| {
            frozen.contains(&process.pid)
                || process.threads.iter().all(|thread| {
                    thread.is_stopped()
                        || thread.is_in_trace_stop()
                        || thread.awaits_child()
                        || is_still_in_kernel(thread)
                })
        };
        Ok(processes.iter().filter(|process| !is_held(process)).collect())
    }
}

/// A thread that its tracer has resumed counts as frozen until it gets a CPU, and then as thawed for a moment.
fn stays_frozen(cgroup: &Cgroup) -> Result<bool> {
    let is_any_runnable = || -> Result<bool> {
        let members: Vec<Process> = cgroup.members()?.into_iter().filter_map(Process::read).collect();
        Ok(threads(&members).any(|thread| thread.state == 'R'))
    };
    let is_frozen = cgroup.is_frozen()? && !is_any_runnable()? && cgroup.is_frozen()?;
    Ok(!tracer::resume_all() && is_frozen)
}

/// Linux gives a process's SIGSTOP to one thread, and if that one is blocked the others go on.
fn stop_each_thread(process: &Process) {
    for thread in process.threads.iter().filter(|thread| matches!(thread.state, 'R' | 'S')) {
        // SAFETY: the call takes only numbers. It fails if the thread has ended.
        unsafe { libc::syscall(libc::SYS_tgkill, process.pid.as_raw(), thread.id.as_raw(), libc::SIGSTOP) };
    }
}

/// Signals every process in the node except init.
pub fn signal_all(signal: Signal) -> Result<()> {
    assert_eq!(std::process::id(), 1, "outside a node, this would signal the whole machine");
    match kill(Pid::from_raw(-1), signal) {
        Ok(()) | Err(Errno::ESRCH) => Ok(()),
        Err(error) => Err(error.into()),
    }
}

/// The processes that could still run the store's code. An exiting thread never will, and can't be frozen
/// either: it leaves its cgroup shortly before it finishes.
fn runners() -> Result<Vec<Process>> {
    let mut processes = processes::list_processes()?;
    processes.iter_mut().for_each(|process| process.threads.retain(|thread| !thread.is_exiting()));
    processes.retain(|process| !process.threads.is_empty());
    Ok(processes)
}

fn threads(processes: &[Process]) -> impl Iterator<Item = &Thread> {
    processes.iter().flat_map(|process| &process.threads)
}
