//! Restarts a traced thread's system call, if only a trap or the tracing let it be interrupted.

use std::ffi::{CStr, OsStr};
use std::fs::File;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{FileExt, FileTypeExt};
use std::path::Path;

use libc::user_regs_struct;
use nix::sys::ptrace;
use nix::unistd::Pid;

use super::tracer::{ERESTARTNOINTR, ERESTARTSYS, call_number};
use super::{exceptions, space, volatile_state, woken};

/// The thread must have stopped for a signal, or because init interrupted it.
pub fn undo(thread: Pid, stays_traced: bool) -> nix::Result<()> {
    let registers = ptrace::getregs(thread)?;
    let restart = user_regs_struct { rax: ERESTARTNOINTR.cast_unsigned(), ..registers };
    let changed = was_withdrawn(thread, &registers).then_some(restart);
    changed
        .or_else(|| woken::resumed(thread, registers, stays_traced))
        .map_or(Ok(()), |it| ptrace::setregs(thread, it))
}

/// Whether a signal has ended a call that Linux would not let it interrupt.
fn was_withdrawn(thread: Pid, registers: &user_regs_struct) -> bool {
    /// Trapped calls that Linux itself never ends with `ERESTARTSYS`. A sleep would not be told its time left.
    const ONLY_BY_A_TRAP: [i64; 27] = [
        libc::SYS_sync,
        libc::SYS_syncfs,
        libc::SYS_execve,
        libc::SYS_execveat,
        libc::SYS_clock_gettime,
        libc::SYS_gettimeofday,
        libc::SYS_time,
        libc::SYS_adjtimex,
        libc::SYS_clock_adjtime,
        libc::SYS_timerfd_settime,
        libc::SYS_timer_settime,
        libc::SYS_alarm,
        libc::SYS_setitimer,
        libc::SYS_setsockopt,
        libc::SYS_io_uring_setup,
        libc::SYS_nanosleep,
        libc::SYS_clock_nanosleep,
        libc::SYS_rt_sigaction,
        libc::SYS_kill,
        libc::SYS_tkill,
        libc::SYS_tgkill,
        libc::SYS_rt_sigqueueinfo,
        libc::SYS_rt_tgsigqueueinfo,
        libc::SYS_pidfd_send_signal,
        libc::SYS_timer_create,
        libc::SYS_prctl,
        libc::SYS_ptrace,
    ];
    let call = call_number(registers.orig_rax);
    registers.rax.cast_signed() == ERESTARTSYS
        && (ONLY_BY_A_TRAP.contains(&call)
            || space::FREEING.contains(&call)
            || exceptions::FIRST_CALLS.contains(&call)
            || volatile_state::CALLS.contains(&call)
            || exceptions::FORKS.contains(&call)
            || locks_with_priority(registers)
            || truncates_a_file(thread, registers)
            || polls_for_a_child(call, registers))
}

/// Whether the thread waits for a mutex that inherits priority. Linux always restarts one.
pub fn locks_with_priority(registers: &user_regs_struct) -> bool {
    let operation = registers.rsi as i32 & libc::FUTEX_CMD_MASK;
    call_number(registers.orig_rax) == libc::SYS_futex
        && [libc::FUTEX_LOCK_PI, libc::FUTEX_LOCK_PI2].contains(&operation)
}

/// Whether the thread is in a wait for a child that does not block. Linux interrupts only one that does.
fn polls_for_a_child(call: i64, registers: &user_regs_struct) -> bool {
    let arguments = [registers.rdi, registers.rsi, registers.rdx, registers.r10];
    let polls =
        |&(reaper, options): &(i64, usize)| reaper == call && arguments[options] & libc::WNOHANG as u64 != 0;
    super::signals::REAPERS.iter().any(polls)
}

/// Whether the thread is in a trapped `open`, unless that is of a FIFO, which Linux does interrupt.
fn truncates_a_file(thread: Pid, registers: &user_regs_struct) -> bool {
    let (call, arguments) = (call_number(registers.orig_rax), [registers.rdi, registers.rsi, registers.rdx]);
    let is_trapped = |&(opening, flags): &(i64, Option<usize>)| {
        opening == call && flags.is_none_or(|index| arguments[index] & libc::O_TRUNC as u64 != 0)
    };
    let is_fifo = || {
        let is_relative = [libc::SYS_openat, libc::SYS_openat2].contains(&call);
        let (directory, name) =
            if is_relative { (arguments[0] as i32, arguments[1]) } else { (libc::AT_FDCWD, arguments[0]) };
        let mut bytes = [0; libc::PATH_MAX as usize];
        File::open(format!("/proc/{thread}/mem")).ok()?.read_at(&mut bytes, name).ok()?;
        let name = OsStr::from_bytes(CStr::from_bytes_until_nul(&bytes).ok()?.to_bytes());
        let directory =
            if directory == libc::AT_FDCWD { "cwd".to_owned() } else { format!("fd/{directory}") };
        let path = Path::new(&format!("/proc/{thread}/{directory}")).join(name);
        Some(path.metadata().ok()?.file_type().is_fifo())
    };
    space::OPENING.iter().any(is_trapped) && is_fifo() != Some(true)
}
