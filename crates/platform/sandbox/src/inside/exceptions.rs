//! Detects the crash of any process of the node, such as a database's log writer that its parent replaces.
//!
//! Linux tells only a parent how a process ended. With root, a tracepoint counts each of the [`SIGNALS`] that is delivered
//! with no handler, so a runtime that handles its own faults, as the JVM does, is not counted. Without root, init traps a
//! call with which each process begins, and takes a pidfd for it, which gives the status on Linux 6.15 or later. On an older
//! kernel it traces the process instead. On any kernel it traces a thread that forks in another way than glibc's `fork`.
//! Where no call can be trapped it traces every process, and where that fails too it says so, which rules out a pass.
//!
//! A count does not say which process it was. The crashes of the first process and of the server are reported with their
//! exits, so what is left over is a helper's. A correct helper may abort when it loses another process, so only a hardware
//! exception counts if it comes with a kill or with one of those exits.
//!
//! An operator's command may say no by an abort. So it has counters of its own, which are subtracted. Without root, its
//! processes are told by their process groups.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::os::fd::{AsFd, OwnedFd};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use libc::sock_filter;
use nix::poll::{PollFd, PollFlags, PollTimeout, poll};
use nix::sys::ptrace;
use nix::sys::signal::Signal::{self, SIGABRT, SIGBUS, SIGFPE, SIGILL, SIGSEGV};
use nix::unistd::{Pid, getpgid};

use super::alerts::DiskKill;
use super::processes::{self, Event, Thread};
use super::seccomp::{Call, Test, compile};
use super::supervised::{open_pidfd, wait_status, zombie_status};
use super::tracer::{self, Tracer};
use super::{deviations, tracee};
use crate::health::{Cause, Counters};
use crate::{ExitStatus, WRAPPER_DELAY};

const SIGNALS: [Signal; 5] = [SIGSEGV, SIGFPE, SIGABRT, SIGBUS, SIGILL];
/// How long after the delivery a process shows that it is ending.
const SETTLING_TIME: Duration = Duration::from_millis(200);
/// Each takes one of init's descriptors. Any more processes are traced.
const MAX_WATCHED: usize = 256;
/// Glibc makes the first in each new program and fork, musl the second, and any program with thread-local data the third.
#[cfg(target_arch = "x86_64")]
pub const FIRST_CALLS: &[i64] = &[libc::SYS_set_robust_list, libc::SYS_set_tid_address, libc::SYS_arch_prctl];
#[cfg(not(target_arch = "x86_64"))]
pub const FIRST_CALLS: &[i64] = &[];
/// A child that glibc's `fork` has not made may crash before it makes any of the [`FIRST_CALLS`].
#[cfg(target_arch = "x86_64")]
pub const FORKS: &[i64] = &[libc::SYS_fork, libc::SYS_vfork, libc::SYS_clone, libc::SYS_clone3];
#[cfg(not(target_arch = "x86_64"))]
pub const FORKS: &[i64] = &[];
/// The flags of a thread, of glibc's `fork`, and of a child that no tracer may meet.
const MET_LATER: u32 = (libc::CLONE_THREAD | libc::CLONE_CHILD_SETTID | libc::CLONE_UNTRACED) as u32;
const UNTRACEABLE: &str = "ptrace is not allowed, so a crash of one of its processes could go unseen; run as root, or \
    on Linux 6.15 or later";

thread_local! {
    /// For each of [`SIGNALS`], whether a traced thread has ended by it since the last look.
    static TRACED: Cell<[bool; SIGNALS.len()]> = const { Cell::new([false; _]) };
    /// The process group of the operator's command that runs in the node.
    static COMMAND: Cell<Option<Pid>> = const { Cell::new(None) };
}

/// The tracepoints' counts of each of [`SIGNALS`].
pub struct Deliveries(Vec<Counters>);

/// What had crashed by some moment. Init's second thread can take this, as it needs no descriptor of a process.
#[derive(Default)]
pub struct Snapshot {
    counts: Vec<u64>,
    unreaped: Vec<Pid>,
}

pub struct Exceptions {
    source: Source,
    disk_kill: Option<Arc<DiskKill>>,
    /// For each of [`SIGNALS`], since when a crash has not been reported.
    unreported: [Option<Instant>; SIGNALS.len()],
    due: Option<Instant>,
    /// From the beginning of a kill until the store has been reaped.
    is_killed: bool,
    commands: Commands,
    /// When the server's or the first process's end was last reported.
    reported_at: Option<Instant>,
}

/// The share of the operator's commands in what the [`Source`] shows.
#[derive(Default)]
struct Commands {
    running: Option<Deliveries>,
    /// The counts of those that have ended.
    ended: [u64; SIGNALS.len()],
    /// Those among the watched processes.
    processes: BTreeSet<Pid>,
}

enum Source {
    /// With the counts at the last look.
    Tracepoints(Arc<Deliveries>, Vec<u64>),
    /// A process whose status has been taken has none, and stays listed until it is reaped.
    Pidfds(BTreeMap<Pid, Option<OwnedFd>>),
}

/// Meets each new process before it can crash, where there are no tracepoints.
pub struct NewProcesses {
    needs_tracing: bool,
    /// How many more pidfds may be taken.
    room: usize,
    found: BTreeMap<Pid, OwnedFd>,
}

impl Deliveries {
    /// Covers all that init starts later. `None` without root, or without tracepoints.
    pub fn open() -> Option<Arc<Deliveries>> {
        Deliveries::of_thread(Pid::from_raw(0)).map(Arc::new)
    }

    fn of_thread(thread: Pid) -> Option<Deliveries> {
        let count = |signal: Signal| {
            let filter = format!("sig == {} && sa_handler == {}", signal as i32, libc::SIG_DFL);
            Counters::of_thread(thread, [("signal/signal_deliver", filter)])
                .ok()
                .filter(|counters| !counters.is_empty())
        };
        SIGNALS.into_iter().map(count).collect::<Option<_>>().map(Deliveries)
    }
}

impl Commands {
    fn count(&self, index: usize) -> u64 {
        self.ended[index] + self.running.as_ref().map_or(0, |running| running.0[index].count())
    }
}

impl Snapshot {
    pub fn take(deliveries: Option<&Arc<Deliveries>>) -> Snapshot {
        match deliveries {
            Some(it) => {
                Snapshot { counts: it.0.iter().map(Counters::count).collect(), ..Snapshot::default() }
            }
            None => {
                Snapshot { unreaped: processes::numbered("/proc").unwrap_or_default(), ..Snapshot::default() }
            }
        }
    }
}

impl NewProcesses {
    pub fn new(needs_tracing: bool) -> NewProcesses {
        NewProcesses { needs_tracing, room: MAX_WATCHED, found: BTreeMap::new() }
    }

    /// Call it while the store's first process waits to load its program.
    pub fn begin(&self, first_process: Pid, has_traps: bool, tracer: &mut Tracer) {
        if !has_traps || FIRST_CALLS.is_empty() {
            tracer::attach_for_good(first_process, tracer);
            report_unless_traced(first_process);
        }
    }

    pub fn filter(&self) -> Vec<sock_filter> {
        let trap = |call: &i64| compile(&[Test::Is(0, *call as u32)], libc::SECCOMP_RET_USER_NOTIF);
        let is_met_later = [Test::Is(0, libc::SYS_clone as u32), Test::HasBit(16, MET_LATER)];
        let mut filter = compile(&is_met_later, libc::SECCOMP_RET_ALLOW);
        filter.extend(FIRST_CALLS.iter().chain(FORKS).flat_map(trap));
        filter
    }

    /// Returns the call if it is none of those in the [filter](Self::filter).
    pub fn serve<'a>(&mut self, call: Call<'a>, tracer: &mut Tracer) -> Option<Call<'a>> {
        if FORKS.contains(&call.data.nr.into()) {
            // The flags are the first word of a `clone_args`.
            let is_met_later = i64::from(call.data.nr) == libc::SYS_clone3
                && tracee::read_words(call.thread, call.data.args[0])
                    .is_some_and(|[flags, _]| flags as u32 & MET_LATER != 0);
            if !is_met_later {
                // Only its parent's tracer meets such a child before it runs.
                tracer::attach_thread(call.thread, tracer);
            }
            call.proceed();
            return None;
        }
        if !FIRST_CALLS.contains(&call.data.nr.into()) {
            return Some(call);
        }
        // A process's later threads have no pidfd, and init reaps its own children.
        let has_other_parent = |status: String| processes::status_field(&status, "PPid") != Some("1");
        if let Ok(pidfd) = open_pidfd(call.thread)
            && processes::read(call.thread, "status").is_some_and(has_other_parent)
        {
            match self.needs_tracing || self.found.len() >= self.room {
                true => {
                    tracer::attach(call.thread, tracer);
                    report_unless_traced(call.thread)
                }
                false => _ = self.found.insert(call.thread, pidfd),
            }
        }
        call.proceed();
        None
    }

    pub fn has_found_any(&self) -> bool {
        !self.found.is_empty()
    }
}

/// A process that the store itself traces is left to the store.
fn report_unless_traced(process: Pid) {
    if Thread::read(process, process).is_some_and(|it| it.tracer.is_none())
        && !processes::has_begun_to_exit(process)
    {
        deviations::report(Cause::HiddenServer, UNTRACEABLE);
    }
}

/// Call it when a traced thread has stopped at its exit.
pub fn note_exit(thread: Pid) {
    if let Some(index) = ptrace::getevent(thread).ok().and_then(|status| index_of(status as i32))
        && counts_for_store(index, may_be_of_command(thread))
    {
        let mut traced = TRACED.get();
        traced[index] = true;
        TRACED.set(traced);
    }
}

/// Whether the process or an ancestor is in the group of the command that runs, or has gone before that is known.
fn may_be_of_command(mut process: Pid) -> bool {
    let Some(group) = COMMAND.get() else { return false };
    while process != Pid::this() {
        match processes::parent_of(process) {
            Some(parent) if getpgid(Some(process)).is_ok_and(|it| it != group) && parent.as_raw() != 0 => {
                process = parent
            }
            _ => return true,
        }
    }
    false
}

/// No correct program has a hardware exception, and a command's program may be the store's.
fn counts_for_store(index: usize, is_of_command: bool) -> bool {
    !is_of_command || status_of(index).is_hardware_exception()
}

impl Exceptions {
    pub fn new(deliveries: Option<Arc<Deliveries>>, disk_kill: Option<Arc<DiskKill>>) -> Exceptions {
        disk_kill.iter().zip(&deliveries).for_each(|(kill, it)| _ = kill.deliveries.set(it.clone()));
        let counts = Snapshot::take(deliveries.as_ref()).counts;
        let source = deliveries.map_or(Source::Pidfds(BTreeMap::new()), |it| Source::Tracepoints(it, counts));
        Exceptions {
            source,
            disk_kill,
            unreported: [None; _],
            due: None,
            is_killed: false,
            commands: Commands::default(),
            reported_at: None,
        }
    }

    /// Takes over the pidfds of the processes that have begun.
    pub fn watch(&mut self, new: &mut NewProcesses) {
        if new.has_found_any() && new.found.len() >= new.room {
            self.look();
        }
        let Source::Pidfds(watched) = &mut self.source else { return };
        for (pid, pidfd) in std::mem::take(&mut new.found) {
            watched.entry(pid).or_insert(Some(pidfd));
        }
        new.room = MAX_WATCHED.saturating_sub(watched.len());
    }

    fn snapshot(&self) -> Snapshot {
        Snapshot::take(if let Source::Tracepoints(deliveries, _) = &self.source {
            Some(deliveries)
        } else {
            None
        })
    }

    /// Notes the crashes since the last look.
    fn look(&mut self) {
        let now = self.snapshot();
        // Init's second thread leaves its snapshot before it kills, so if there is none yet, `now` precedes that kill.
        match self.disk_kill.as_ref().and_then(|kill| kill.take_snapshot()) {
            Some(at_kill) => {
                self.note_until(at_kill);
                self.is_killed = true;
                self.note_until(self.snapshot());
            }
            None => self.note_until(now),
        }
    }

    fn note_until(&mut self, Snapshot { counts, unreaped }: Snapshot) {
        let (mut seen, traced) = (Vec::new(), TRACED.take());
        match &mut self.source {
            Source::Tracepoints(_, earlier) => {
                for (index, (count, earlier)) in counts.into_iter().zip(earlier).enumerate() {
                    let of_commands =
                        if counts_for_store(index, true) { 0 } else { self.commands.count(index) };
                    let count = count.saturating_sub(of_commands);
                    seen.extend((count > *earlier).then_some(index));
                    *earlier = count.max(*earlier);
                }
            }
            Source::Pidfds(watched) => {
                seen.extend((0..SIGNALS.len()).filter(|&index| traced[index]));
                for (pid, pidfd) in watched.extract_if(.., |pid, _| !unreaped.contains(pid)) {
                    let is_of_command = self.commands.processes.remove(&pid);
                    let crash = pidfd.as_ref().and_then(wait_status).and_then(index_of);
                    seen.extend(crash.filter(|&index| counts_for_store(index, is_of_command)));
                }
                for pid in unreaped {
                    if watched.len() < MAX_WATCHED
                        && !watched.contains_key(&pid)
                        && let Ok(pidfd) = open_pidfd(pid)
                    {
                        watched.insert(pid, Some(pidfd));
                        self.commands.processes.extend(may_be_of_command(pid).then_some(pid));
                    }
                }
            }
        }
        seen.into_iter().for_each(|index| self.note(index));
    }

    /// As [`look`](Self::look), and also reads the status of each process that its parent has yet to reap.
    pub fn look_closely(&mut self) {
        let mut seen = Vec::new();
        if let Source::Pidfds(watched) = &mut self.source {
            let has_ended = |it: &OwnedFd| {
                poll(&mut [PollFd::new(it.as_fd(), PollFlags::POLLIN)], PollTimeout::ZERO) == Ok(1)
            };
            for (&pid, pidfd) in watched.iter_mut().filter(|(_, pidfd)| pidfd.as_ref().is_some_and(has_ended))
            {
                let crash = zombie_status(pid).inspect(|_| *pidfd = None).and_then(index_of);
                seen.extend(
                    crash.filter(|&index| counts_for_store(index, self.commands.processes.contains(&pid))),
                );
            }
        }
        self.look();
        seen.into_iter().for_each(|index| self.note(index));
    }

    /// Call it just before every process is killed.
    pub fn begin_kill(&mut self) {
        self.look_closely();
        self.is_killed = true;
    }

    /// Call it before the first process of an operator's command has loaded its program.
    pub fn begin_command(&mut self, first_process: Pid) -> Result<()> {
        self.end_command();
        if let Source::Tracepoints(..) = self.source {
            let counters =
                Deliveries::of_thread(first_process).context("cannot count the command's crashes")?;
            self.commands.running = Some(counters);
        }
        COMMAND.set(Some(first_process));
        Ok(())
    }

    /// Whatever outlives the command is the store's from now on.
    pub fn end_command(&mut self) {
        if COMMAND.get().is_some() {
            self.look_closely();
            self.commands.ended = std::array::from_fn(|index| self.commands.count(index));
            self.commands.running = None;
            COMMAND.set(None);
        }
    }

    pub fn end_kill(&mut self) {
        (self.is_killed, self.reported_at) = (false, None);
    }

    /// Init has reaped this process, and so knows its status on any kernel.
    pub fn note_reaped(&mut self, end: Event) {
        let Source::Pidfds(watched) = &mut self.source else { return };
        let was_of_command = self.commands.processes.remove(&end.pid);
        let is_of_command = match watched.remove(&end.pid) {
            Some(None) => return,
            Some(Some(_)) => was_of_command,
            None => COMMAND.get().is_some(),
        };
        if let Some(index) = index_of(end.status).filter(|&index| counts_for_store(index, is_of_command)) {
            self.note(index);
        }
    }

    /// The exit of this process is being reported, and stands for the crashes that came with it.
    pub fn note_reported(&mut self, process: Pid, status: &ExitStatus) {
        if let Source::Pidfds(watched) = &mut self.source {
            watched.insert(process, None);
        }
        self.reported_at = Some(Instant::now());
        self.look();
        for (index, at) in self.unreported.iter_mut().enumerate() {
            at.take_if(|_| status.is_hardware_exception() || !status_of(index).is_hardware_exception());
        }
    }

    /// When the crashes that have been noted may be taken, if there are any.
    pub fn due(&self) -> Option<Instant> {
        self.due.filter(|_| self.unreported.iter().any(Option::is_some))
    }

    /// They may be those of a process that is still ending.
    pub fn put_off(&mut self) {
        self.due = Some(Instant::now() + SETTLING_TIME);
    }

    /// When a helper's abort no longer goes with the last reported exit. [Look](Self::look_if_due) then.
    pub fn next_look(&self) -> Option<Instant> {
        self.reported_at.map(|at| at + WRAPPER_DELAY)
    }

    pub fn look_if_due(&mut self) {
        if self.next_look().is_some_and(|at| at <= Instant::now()) {
            self.look_closely();
            self.reported_at = None;
        }
    }

    /// The status of each kind of crash that has not been reported, and how long ago it was first seen.
    pub fn take(&mut self) -> Vec<(ExitStatus, Duration)> {
        self.look();
        let unreported = std::mem::take(&mut self.unreported).into_iter().enumerate();
        unreported.filter_map(|(index, at)| Some((status_of(index), at?.elapsed()))).collect()
    }

    fn note(&mut self, index: usize) {
        if status_of(index).is_hardware_exception() || !(self.is_killed || self.reported_at.is_some()) {
            self.due = self.due().or(Some(Instant::now() + SETTLING_TIME));
            self.unreported[index].get_or_insert_with(Instant::now);
        }
    }
}

fn status_of(index: usize) -> ExitStatus {
    ExitStatus::Signal(SIGNALS[index].to_string())
}

/// Which of [`SIGNALS`] ended a process with this raw `status`.
fn index_of(status: i32) -> Option<usize> {
    SIGNALS.iter().position(|&signal| libc::WIFSIGNALED(status) && libc::WTERMSIG(status) == signal as i32)
}
