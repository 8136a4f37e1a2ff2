//! Notes which processes may have met behaviour that Linux rules out, where init can't prevent it.
//!
//! A correct store may assert on such behaviour. So if the process that crashes is one of these, its [exit](crate::Exit)
//! says why, and the run is invalid instead of a store failure. No pass is affected, and another process's crash only
//! if one that met an `EINTR` has just failed.
//!
//! A store may also hang or lose data instead. Where the exposure is one that ordinary stores never have, init
//! [reports](report) it as a problem of the host, which withdraws those too.

use std::cell::RefCell;
use std::collections::{BTreeMap, HashMap, HashSet};
use std::time::{Duration, Instant};

use nix::sys::ptrace;
use nix::unistd::Pid;
use results::health::{Cause, Problem};

use super::processes::{self, status_field};
use crate::ExitStatus;

/// How long a process may take to end after a failed assertion.
const DYING_TIME: Duration = Duration::from_secs(2);
/// The longest that a thread is taken to stay in the kernel after init has resumed it.
const RESUMING_TIME: Duration = Duration::from_millis(100);
/// Stands for the length of a ring's timeouts.
pub const RING_TIMEOUT: Duration = Duration::from_secs(10);
/// A crash reporter takes a thread and gives it back once, and only after the failure.
const HANDOVERS_OF_A_DUMP: u32 = 2;

thread_local! {
    static NOTED: RefCell<Deviations> = RefCell::default();
    static UNREPORTED: RefCell<BTreeMap<Cause, &'static str>> = RefCell::default();
}

#[derive(Default)]
struct Deviations {
    /// When the node's clock last ran slow, or will. `None` if it never has.
    slow_until: Option<Instant>,
    timers: HashMap<Pid, Timer>,
    is_offset: bool,
    /// When the node's wall clock last became true again.
    offset_ended: Option<Instant>,
    /// When any process first made an `io_uring`. Its end may be seen only as that of its parent or of a shell.
    first_ring: Option<Instant>,
    /// Whether the store has given a ring an absolute deadline on the wall clock.
    has_wall_deadline_in_ring: bool,
    /// The same for the monotonic clock.
    has_monotonic_deadline_in_ring: bool,
    /// The threads that have made a trapped `sync` or `syncfs`.
    syncers: HashSet<Pid>,
    /// When each traced thread was last resumed from the stop for a signal.
    signalled: HashMap<Pid, Instant>,
    /// How often each thread has passed between init and a tracer of the store's.
    handovers: HashMap<Pid, u32>,
    /// When and why a call of each process last may have failed with an `EINTR` that init could not undo.
    interrupted: HashMap<Pid, (Instant, &'static str)>,
    /// When such a process last failed, and that reason. The store's server may end because of it.
    failed_worker: Option<(Instant, &'static str)>,
    prune_at: usize,
}

/// The longest of a process's timers that run in true time.
struct Timer {
    name: &'static str,
    length: Duration,
    first_set: Instant,
}

/// Keeps a problem for the node's next report of its health.
pub fn report(cause: Cause, detail: &'static str) {
    UNREPORTED.with_borrow_mut(|all| _ = all.entry(cause).or_insert(detail))
}

pub fn take_problems() -> impl Iterator<Item = Problem> {
    UNREPORTED.take().into_iter().map(|(cause, detail)| Problem::new(cause, detail))
}

/// Notes that the node's clock runs slow for this long from now, or with `None` that it does not.
pub fn note_slow_clock(span: Option<Duration>) {
    NOTED.with_borrow_mut(|noted| {
        noted.slow_clock(span, Instant::now());
        noted.check_monotonic_deadlines(span.is_some());
    })
}

/// Notes that a thread sets a timer that runs in true time.
pub fn note_timer(thread: Pid, name: &'static str, length: Duration) {
    let Some(process) = status_number(thread, "Tgid").map(Pid::from_raw) else { return };
    NOTED.with_borrow_mut(|noted| {
        noted.prune();
        noted.timer(process, Timer { name, length, first_set: Instant::now() })
    })
}

/// Notes whether the node's wall clock is now offset or strobing.
pub fn note_offset_clock(is_offset: bool) {
    NOTED.with_borrow_mut(|noted| {
        noted.offset_clock(is_offset, Instant::now());
        noted.check_wall_deadlines();
    })
}

/// Notes that the store makes an `io_uring`, whose absolute deadlines are by the true clock.
pub fn note_ring() {
    NOTED.with_borrow_mut(|noted| _ = noted.first_ring.get_or_insert_with(Instant::now))
}

/// Notes that the store gives a ring an absolute deadline on the wall clock.
pub fn note_wall_deadline_in_ring() {
    NOTED.with_borrow_mut(|noted| {
        noted.has_wall_deadline_in_ring = true;
        noted.check_wall_deadlines();
    })
}

/// Notes that the store gives a ring an absolute deadline on the monotonic clock.
pub fn note_monotonic_deadline_in_ring(is_drifting: bool) {
    NOTED.with_borrow_mut(|noted| {
        noted.has_monotonic_deadline_in_ring = true;
        noted.check_monotonic_deadlines(is_drifting);
    })
}

/// Notes a trapped `sync` or `syncfs`.
pub fn note_sync(thread: Pid) {
    NOTED.with_borrow_mut(|noted| {
        noted.prune();
        noted.syncers.insert(thread);
        noted.check_syncs(thread);
    })
}

/// Notes that a traced thread has stopped for a signal.
///
/// Linux discards an ignored signal, unless its process is traced. One for a whole process then wakes a thread, but another
/// that is leaving a stop may take it first. The woken thread has nothing to stop for, so init can't restart its wait.
pub fn note_signal(thread: Pid, is_ignored: impl FnOnce() -> bool) {
    // Linux sends SIGPIPE to the thread that wrote.
    let is_for_process =
        |info: libc::siginfo_t| info.si_code != libc::SI_TKILL && info.si_signo != libc::SIGPIPE;
    NOTED.with_borrow_mut(|noted| {
        noted.prune();
        let now = Instant::now();
        if noted.signalled.insert(thread, now).is_some_and(|last| now - last <= RESUMING_TIME)
            && ptrace::getsiginfo(thread).is_ok_and(is_for_process)
            && is_ignored()
            && status_number(thread, "Threads") > Some(1)
        {
            noted.interruption(thread, "the store was traced, which lets signals that it ignores end a wait");
        }
    })
}

/// Notes that a thread passes from init to a tracer of the store's, or back. For a moment it has no tracer.
pub fn note_handover(thread: Pid) {
    NOTED.with_borrow_mut(|noted| {
        noted.prune();
        let count = noted.handovers.entry(thread).and_modify(|it| *it = it.saturating_add(1)).or_insert(1);
        if *count > HANDOVERS_OF_A_DUMP {
            noted.interruption(
                thread,
                "the store traced its own thread, which lets a signal end a trapped call",
            );
        }
        noted.check_syncs(thread);
    })
}

/// Notes that a traced thread has stopped at its exit.
pub fn note_exit(thread: Pid) {
    let is_failure = |status: i32| match libc::WIFEXITED(status) {
        true => libc::WEXITSTATUS(status) != 0,
        false => libc::WTERMSIG(status) == libc::SIGABRT,
    };
    NOTED.with_borrow_mut(|noted| {
        if !noted.interrupted.is_empty()
            && ptrace::getevent(thread).is_ok_and(|status| is_failure(status as i32))
            && let Some(process) = status_number(thread, "Tgid").map(Pid::from_raw)
            && let Some(&(at, why)) = noted.interrupted.get(&process)
            && at.elapsed() <= DYING_TIME
        {
            noted.failed_worker = Some((Instant::now(), why));
        }
    })
}

fn status_number(thread: Pid, field: &str) -> Option<i32> {
    status_field(&processes::read(thread, "status")?, field)?.parse().ok()
}

/// Why the end of this process may be the tester's doing, if it may.
pub fn doubt(process: Pid, status: &ExitStatus) -> Option<String> {
    NOTED
        .with_borrow(|noted| noted.doubt(process, Instant::now()))
        .filter(|_| !status.is_hardware_exception())
}

/// Call it once every process has ended.
pub fn forget_processes() {
    NOTED.with_borrow_mut(|noted| {
        let Deviations { slow_until, is_offset, offset_ended, .. } = *noted;
        *noted = Deviations { slow_until, is_offset, offset_ended, ..Default::default() };
    })
}

impl Deviations {
    fn prune(&mut self) {
        let size = |all: &Deviations| {
            all.timers.len() + all.signalled.len() + all.handovers.len() + all.syncers.len()
        };
        if size(self) > self.prune_at {
            let exists = |id: &Pid| processes::read(*id, "comm").is_some();
            self.timers.retain(|process, _| exists(process));
            self.handovers.retain(|thread, _| exists(thread));
            self.syncers.retain(exists);
            self.signalled.retain(|_, at| at.elapsed() <= RESUMING_TIME);
            self.interrupted.retain(|_, (at, _)| at.elapsed() <= DYING_TIME);
            self.prune_at = 2 * size(self) + 1000;
        }
    }

    /// `sync` returns no error, so a store can't tell that a signal ended it.
    fn check_syncs(&self, thread: Pid) {
        if self.syncers.contains(&thread) && self.handovers.get(&thread) > Some(&HANDOVERS_OF_A_DUMP) {
            report(Cause::Deviation, "the store traced its own thread, which lets a signal end its sync");
        }
    }

    fn check_wall_deadlines(&self) {
        if self.has_wall_deadline_in_ring && self.is_offset {
            report(Cause::Deviation, "an absolute deadline in an io_uring does not follow a clock's jump");
        }
    }

    fn check_monotonic_deadlines(&self, is_drifting: bool) {
        if self.has_monotonic_deadline_in_ring && is_drifting {
            report(Cause::Deviation, "an absolute deadline in an io_uring does not follow a clock's rate");
        }
    }

    fn interruption(&mut self, thread: Pid, why: &'static str) {
        let process = status_number(thread, "Tgid").map(Pid::from_raw);
        self.interrupted.extend(process.map(|process| (process, (Instant::now(), why))));
    }

    fn slow_clock(&mut self, span: Option<Duration>, now: Instant) {
        self.slow_until = span.map(|span| now + span).or(self.slow_until.map(|until| until.min(now)));
    }

    fn offset_clock(&mut self, is_offset: bool, now: Instant) {
        if std::mem::replace(&mut self.is_offset, is_offset) {
            self.offset_ended = Some(now);
        }
    }

    fn had_ring_on_offset_clock(&self, now: Instant) -> bool {
        self.first_ring.is_some_and(|made| {
            let is_recent = |ended: Instant| made < ended && now - ended <= RING_TIMEOUT + DYING_TIME;
            self.is_offset || self.offset_ended.is_some_and(is_recent)
        })
    }

    fn timer(&mut self, process: Pid, new: Timer) {
        let known = self.timers.entry(process).or_insert(Timer { ..new });
        if new.length > known.length {
            (known.name, known.length) = (new.name, new.length);
        }
    }

    fn doubt(&self, process: Pid, now: Instant) -> Option<String> {
        let mut interruptions = self.interrupted.get(&process).into_iter().chain(&self.failed_worker);
        if let Some((_, why)) = interruptions.find(|(at, _)| now - *at <= DYING_TIME) {
            return Some(format!("{why} with EINTR"));
        }
        if self.had_ring_on_offset_clock(now) {
            return Some(
                "the store used io_uring, whose absolute deadlines do not follow a clock's jump".into(),
            );
        }
        let (timer, slow_until) = (self.timers.get(&process)?, self.slow_until?);
        let is_recent = now.saturating_duration_since(slow_until) <= timer.length.saturating_add(DYING_TIME);
        (timer.first_set < slow_until && is_recent).then(|| {
            format!("the store used {}, which clock-rate lets end early by a slow clock", timer.name)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_ring_explains_a_crash_only_while_the_clock_is_offset_and_just_after() {
        let (start, store, other) = (Instant::now(), Pid::from_raw(2), Pid::from_raw(3));
        let at = |seconds| start + Duration::from_secs(seconds);
        let mut noted = Deviations { first_ring: Some(at(0)), ..Default::default() };
        noted.offset_clock(false, at(5));
        assert_eq!(noted.doubt(store, at(6)), None);

        noted.offset_clock(true, at(10));
        assert!(noted.doubt(store, at(100)).is_some());
        assert!(noted.doubt(other, at(100)).is_some());

        noted.offset_clock(false, at(100));
        noted.offset_clock(false, at(105));
        assert!(noted.doubt(store, at(112)).is_some());
        assert_eq!(noted.doubt(store, at(113)), None);
        noted.first_ring = Some(at(101));
        assert_eq!(noted.doubt(store, at(102)), None);
    }

    #[test]
    fn a_timer_explains_a_crash_only_if_it_may_have_run_on_the_slow_clock_and_just_ended() {
        let (start, store, other) = (Instant::now(), Pid::from_raw(2), Pid::from_raw(3));
        let at = |seconds| start + Duration::from_secs(seconds);
        let timer = |set| Timer { name: "alarm", length: Duration::from_secs(5), first_set: at(set) };
        let mut noted = Deviations::default();
        noted.timer(store, timer(0));
        noted.slow_clock(None, at(5));
        assert_eq!(noted.doubt(store, at(6)), None);

        noted.slow_clock(Some(Duration::from_secs(1000)), at(10));
        assert!(noted.doubt(store, at(15)).is_some());
        assert_eq!(noted.doubt(other, at(15)), None);

        noted.slow_clock(None, at(20));
        noted.timer(other, timer(21));
        noted.slow_clock(None, at(22));
        assert!(noted.doubt(store, at(27)).is_some());
        assert_eq!([noted.doubt(store, at(28)), noted.doubt(other, at(23))], [None, None]);
    }
}
