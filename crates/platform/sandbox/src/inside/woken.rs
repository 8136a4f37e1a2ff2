//! Waits that fail with `EINTR` whenever their thread is woken, as a traced thread is even for a signal that it ignores.
//!
//! Init restarts such a wait unless a handler runs. The call then has its whole timeout again, so init ends it at its
//! first deadline. Linux does not keep the time at which a wait began. Init takes the first time at which it saw the
//! thread asleep in that call, so the wait is late by at most the time between two [surveys](note_sleepers).

use std::cell::RefCell;
use std::collections::HashMap;
use std::fs;
use std::os::fd::OwnedFd;
use std::time::{Duration, Instant};

use libc::user_regs_struct;
use nix::errno::Errno;
use nix::sys::ptrace;
use nix::sys::socket::{GetSockOpt, getsockopt, sockopt};
use nix::sys::time::{TimeVal, TimeValLike};
use nix::unistd::Pid;
use results::DeviationKind;

use super::deviations::{self, Scope};
use super::processes::{self, Event, Process, Thread, status_field};
use super::tracer::{ERESTARTNOHAND, ERESTARTNOINTR, call_number, signal_at};
use super::{short_write, tracee};

/// Goes in the upper half of a restarted call's number, where it lasts exactly as long as the call does.
const RESTARTED: u64 = 0x7a17_11e5 << 32;
/// A restarted call sleeps once, and once more if it is trapped.
const SLEEPS_OF_A_RESTART: u64 = 2;

thread_local! {
    static SLEEPERS: RefCell<HashMap<Pid, Sleeper>> = RefCell::default();
    static RESTARTS: RefCell<HashMap<Pid, Restart>> = RefCell::default();
    /// Each traced thread's count of sleeps at its last stop, and the signal that it was given there, or 0.
    static LAST_STOPS: RefCell<HashMap<Pid, (u64, i32)>> = RefCell::default();
}

struct Sleeper {
    sleeps: u64,
    /// The call, its arguments and its place in the program, as `/proc` shows them.
    call: Option<String>,
    since: Instant,
}

/// A thread's last restarted wait, which may have ended since.
struct Restart {
    due: Instant,
    /// The thread's count of sleeps at the restart, and its call. `None` once init has tried to end the wait.
    waiting: Option<(u64, Option<String>)>,
}

enum Timeout {
    /// The wait has none, or has a deadline that a restart leaves as it is.
    Unaffected,
    /// A length, and the call's result at its end.
    After(Duration, i64),
}

/// The registers with which a stopped thread goes on with its wait, or times out. `None` if it is in no such wait.
pub fn resumed(thread: Pid, registers: user_regs_struct, stays_traced: bool) -> Option<user_regs_struct> {
    let is_restarted = registers.orig_rax >> 32 == RESTARTED >> 32;
    let result = registers.rax.cast_signed();
    if result != error(Errno::EINTR) && !(is_restarted && result == ERESTARTNOHAND) {
        return None;
    }
    let restart = user_regs_struct { rax: ERESTARTNOHAND.cast_unsigned(), ..registers };
    let Timeout::After(length, timed_out) = timeout(thread, &registers)? else { return Some(restart) };
    // Init could not end the wait of a thread that it lets go of.
    let Thread { sleeps, .. } = stays_traced.then(|| Thread::read(thread, thread))??;
    let call = processes::read(thread, "syscall");
    let known = RESTARTS.with_borrow(|all| all.get(&thread).filter(|_| is_restarted).map(|it| it.due));
    let Some(due) = known.or_else(|| began(thread, sleeps, &call).checked_add(length)) else {
        return Some(restart);
    };
    if due <= Instant::now() {
        RESTARTS.with_borrow_mut(|all| all.remove(&thread));
        return Some(user_regs_struct { rax: timed_out.cast_unsigned(), ..registers });
    }
    RESTARTS.with_borrow_mut(|all| all.insert(thread, Restart { due, waiting: Some((sleeps, call)) }));
    Some(user_regs_struct { orig_rax: registers.orig_rax | RESTARTED, ..restart })
}

/// A time by which a stopped thread's wait had begun. The stop itself counts as a sleep.
fn began(thread: Pid, sleeps: u64, call: &Option<String>) -> Instant {
    let is_same = |seen: &&Sleeper| seen.sleeps + 1 == sleeps && seen.call.is_some() && seen.call == *call;
    SLEEPERS.with_borrow(|all| all.get(&thread).filter(is_same).map_or_else(Instant::now, |it| it.since))
}

/// Notes since when each traced thread has been in its call.
pub fn note_sleepers(processes: &[Process]) {
    let mut earlier = SLEEPERS.take();
    let traced = processes.iter().flat_map(|it| &it.threads).filter(|it| it.tracer == Some(Pid::this()));
    let sleeper = |thread: &Thread| {
        let is_asleep = thread.state == 'S';
        let same = earlier.remove(&thread.id).filter(|it| it.sleeps == thread.sleeps && it.call.is_some());
        let new = || {
            let call = is_asleep.then(|| processes::read(thread.id, "syscall")).flatten();
            Sleeper { sleeps: thread.sleeps, call, since: Instant::now() }
        };
        (thread.id, same.unwrap_or_else(new))
    };
    let sleepers: HashMap<Pid, Sleeper> = traced.map(sleeper).collect();
    RESTARTS.with_borrow_mut(|all| all.retain(|id, it| it.waiting.is_some() || sleepers.contains_key(id)));
    SLEEPERS.set(sleepers);
}

/// Call it as a thread leaves a stop.
///
/// A signal for a whole process wakes one thread, but another that is leaving a stop may take it first. The woken thread then
/// has nothing to stop for, so init can't restart its wait. The taker shows it by stopping again before it has slept.
/// A thread also looks for the process's signals as it changes its mask.
pub fn note_stop(stop: Event, stays_traced: bool) {
    let (thread, signal) = (stop.pid, signal_at(stop));
    let earlier = LAST_STOPS.with_borrow_mut(|all| all.remove(&thread));
    if !stays_traced && earlier.is_none() {
        return;
    }
    // This request returns only once the stop has been counted as a sleep.
    let Ok(info) = ptrace::getsiginfo(thread) else { return };
    let Some(status) = processes::read(thread, "status") else { return };
    let number = |name| status_field(&status, name)?.parse::<u64>().ok();
    let Some(sleeps) = number("voluntary_ctxt_switches") else { return };
    LAST_STOPS.with_borrow_mut(|all| all.extend(stays_traced.then_some((thread, (sleeps, signal)))));
    // Linux sends SIGPIPE to the thread that wrote.
    let is_for_process = signal != 0 && signal != libc::SIGPIPE && info.si_code != libc::SI_TKILL;
    if is_for_process
        && number("Threads") > Some(1)
        && short_write::ignores(thread, signal) == Some(true)
        && (earlier.is_some_and(|(earlier, _)| sleeps <= earlier + 1)
            || (has_changed_mask(thread, earlier.map_or(0, |(_, signal)| signal)) == Some(true)
                && may_have_woken_another(thread, signal)))
        && let Some(process) = processes::process_of(thread)
    {
        deviations::record(DeviationKind::InterruptedWait, Scope::Process(process), Instant::now());
    }
}

/// Whether a thread has come to its stop from a call in which Linux gives it any signal that is pending for its process.
fn has_changed_mask(thread: Pid, last_signal: i32) -> Option<bool> {
    let user_regs_struct { orig_rax, rax, r10, r8, r9, .. } = ptrace::getregs(thread).ok()?;
    // A wait that the signal has ended shows that this thread is the woken one.
    let was_woken = [error(Errno::EINTR), ERESTARTNOHAND].contains(&rax.cast_signed());
    Some(match call_number(orig_rax) {
        libc::SYS_rt_sigprocmask => true,
        libc::SYS_rt_sigtimedwait => !was_woken,
        libc::SYS_ppoll => r10 != 0 && !was_woken,
        libc::SYS_epoll_pwait | libc::SYS_epoll_pwait2 => r8 != 0 && !was_woken,
        libc::SYS_pselect6 => !was_woken && r9 != 0 && tracee::read_words(thread, r9)?[0] != 0,
        libc::SYS_clone | libc::SYS_clone3 | libc::SYS_fork | libc::SYS_vfork => {
            rax.cast_signed() == ERESTARTNOINTR
        }
        // The return from a handler leaves no call's number.
        -1 => !short_write::ignores(thread, last_signal)?,
        _ => false,
    })
}

/// Linux wakes no thread that blocks the signal.
fn may_have_woken_another(taker: Pid, signal: i32) -> bool {
    let blocked =
        |thread| u64::from_str_radix(status_field(&processes::read(thread, "status")?, "SigBlk")?, 16).ok();
    let mut threads = processes::numbered(&format!("/proc/{taker}/task")).unwrap_or_default().into_iter();
    threads.any(|thread| thread != taker && blocked(thread).is_some_and(|set| set >> (signal - 1) & 1 == 0))
}

pub fn next_timeout() -> Option<Instant> {
    RESTARTS.with_borrow(|all| all.values().filter(|it| it.waiting.is_some()).map(|it| it.due).min())
}

/// Interrupts each thread whose restarted wait is due. At its stop, [that wait ends](resumed).
pub fn time_out() {
    RESTARTS.with_borrow_mut(|all| {
        for (&thread, restart) in all.iter_mut().filter(|(_, it)| it.due <= Instant::now()) {
            let (Some((sleeps, call)), Some(now)) = (restart.waiting.take(), Thread::read(thread, thread))
            else {
                continue;
            };
            let is_in_call =
                now.sleeps <= sleeps + SLEEPS_OF_A_RESTART && processes::read(thread, "syscall") == call;
            if is_in_call || now.sleeps == sleeps {
                // This fails if init no longer traces the thread.
                let _ = ptrace::interrupt(thread);
            }
        }
    })
}

fn error(error: Errno) -> i64 {
    -i64::from(error as i32)
}

/// `None` if Linux restarts the call itself, or init can't tell its timeout.
fn timeout(thread: Pid, registers: &user_regs_struct) -> Option<Timeout> {
    const EXT_ARG: u64 = 1 << 3;
    const ABS_TIMER: u64 = 1 << 5;
    const EXT_ARG_REG: u64 = 1 << 6;
    let user_regs_struct { rdi, rdx, r10, r8, .. } = *registers;
    let at = |address: u64, result: i64| {
        let Some(address) = Some(address).filter(|&it| it != 0) else { return Some(Timeout::Unaffected) };
        let [seconds, nanos] = tracee::read_words(thread, address)?;
        Some(Timeout::After(Duration::from_secs(seconds).checked_add(Duration::from_nanos(nanos))?, result))
    };
    let (again, socket) = (error(Errno::EAGAIN), rdi as i32);
    match call_number(registers.orig_rax) {
        libc::SYS_epoll_wait | libc::SYS_epoll_pwait => Some(match u64::try_from(r10 as i32) {
            Ok(millis) => Timeout::After(Duration::from_millis(millis), 0),
            Err(_) => Timeout::Unaffected,
        }),
        libc::SYS_epoll_pwait2 => at(r10, 0),
        libc::SYS_io_getevents => at(r8, 0),
        libc::SYS_rt_sigtimedwait => at(rdx, again),
        libc::SYS_semtimedop => at(r10, again),
        libc::SYS_semop => Some(Timeout::Unaffected),
        libc::SYS_io_uring_enter if r10 & (EXT_ARG | ABS_TIMER) != EXT_ARG => Some(Timeout::Unaffected),
        // The third word of an `io_uring_getevents_arg` points to the timeout.
        libc::SYS_io_uring_enter if r10 & EXT_ARG_REG == 0 => {
            at(tracee::read_words(thread, r8 + 8)?[1], error(Errno::ETIME))
        }
        libc::SYS_read
        | libc::SYS_readv
        | libc::SYS_recvfrom
        | libc::SYS_recvmsg
        | libc::SYS_recvmmsg
        | libc::SYS_accept
        | libc::SYS_accept4 => {
            Some(Timeout::After(socket_timeout(thread, socket, sockopt::ReceiveTimeout)?, again))
        }
        libc::SYS_write | libc::SYS_writev | libc::SYS_sendto | libc::SYS_sendmsg | libc::SYS_sendmmsg => {
            Some(Timeout::After(socket_timeout(thread, socket, sockopt::SendTimeout)?, again))
        }
        libc::SYS_connect => Some(Timeout::After(
            socket_timeout(thread, socket, sockopt::SendTimeout)?,
            error(Errno::EINPROGRESS),
        )),
        _ => None,
    }
}

/// `None` unless the descriptor is a socket that has this timeout.
pub fn socket_timeout(
    thread: Pid,
    descriptor: i32,
    option: impl GetSockOpt<Val = TimeVal>,
) -> Option<Duration> {
    let micros = getsockopt(&socket(thread, descriptor)?, option).ok()?.num_microseconds();
    (micros > 0).then(|| Duration::from_micros(micros.cast_unsigned()))
}

/// A copy of the descriptor, if it is a socket.
pub fn socket(thread: Pid, descriptor: i32) -> Option<OwnedFd> {
    // Closing a copy of a file on the node's disk would be a request to it.
    fs::read_link(format!("/proc/{thread}/fd/{descriptor}")).ok()?.to_str()?.strip_prefix("socket:")?;
    tracee::descriptor(processes::process_of(thread)?, descriptor).ok()
}
