//! Finishes a blocking write to a pipe or a socket that was cut short only because its thread is traced, and in the same
//! way a `recv` with `MSG_WAITALL`.
//!
//! The thread writes the rest, one buffer at a time, and stops at each call's entry and exit. At any other stop it gets its
//! own registers back with the count so far, so a signal that has a handler cuts the write short as it does in Linux.
//! A transfer that init can't finish, such as `sendfile` or one with a timeout, is a [deviation](super::deviations).

use std::cell::RefCell;
use std::collections::HashMap;
use std::ffi::CString;
use std::mem;
use std::time::Instant;

use libc::user_regs_struct;
use nix::sys::ptrace;
use nix::sys::socket::sockopt::{self, ReceiveTimeout, SendTimeout};
use nix::sys::socket::{SockType, getsockopt};
use nix::unistd::Pid;
use results::DeviationKind;

use super::deviations::{self, Scope};
use super::processes::{self, Event, status_field};
use super::tracer::{AT_SYSCALL, ERESTARTSYS, call_number, signal_at};
use super::{tracee, woken};

const IGNORED_BY_DEFAULT: [i32; 4] = [libc::SIGCHLD, libc::SIGCONT, libc::SIGURG, libc::SIGWINCH];
const SYSCALL_LENGTH: u64 = 2;

thread_local!(static WRITES: RefCell<HashMap<Pid, Write>> = RefCell::default());

struct Write {
    /// As they were when the caller's own call returned, with the count so far.
    registers: user_regs_struct,
    /// The length of the buffer that is being written.
    length: u64,
    has_entered: bool,
}

/// Returns whether the thread goes on with a write, and so must stop at its next system call.
pub fn go_on(stop: Event) -> bool {
    let is_at_call = libc::WSTOPSIG(stop.status) == AT_SYSCALL;
    let enter = |write: &mut Write| is_at_call && !mem::replace(&mut write.has_entered, true);
    if WRITES.with_borrow_mut(|all| all.get_mut(&stop.pid).is_some_and(enter)) {
        return true;
    }
    let has_written_a_buffer = give_up(stop);
    let is_interruption = stop.status >> 8 == libc::PTRACE_EVENT_STOP << 8 | libc::SIGTRAP;
    let goes_on =
        (has_written_a_buffer || is_interruption || signal_at(stop) != 0) && write_next(stop).is_some();
    if !goes_on
        && signal_at(stop) != 0
        && was_cut_short(stop) == Some(true)
        && let Some(process) = processes::process_of(stop.pid)
    {
        deviations::record(DeviationKind::InterruptedWait, Scope::Process(process), Instant::now());
    }
    goes_on
}

/// Whether a blocking transfer has ended early, with a signal that its thread ignores.
fn was_cut_short(stop: Event) -> Option<bool> {
    let (thread, registers) = (stop.pid, ptrace::getregs(stop.pid).ok()?);
    let user_regs_struct { rax, rdi, rdx, r10, r8, .. } = registers;
    let is_below = |length: u64| (1..length).contains(&rax) || rax.cast_signed() == -i64::from(libc::EINTR);
    let (is_short, descriptors) = match call_number(registers.orig_rax) {
        libc::SYS_sendfile => (is_below(r10), vec![rdi]),
        libc::SYS_splice => (is_below(r8), vec![rdi, rdx]),
        _ => (next_buffer(thread, &registers)?.0 & libc::MSG_DONTWAIT == 0, vec![rdi]),
    };
    let may_block = |descriptor: u64| {
        file_type(thread, descriptor as i32) != Some(libc::S_IFREG)
            && blocks(thread, descriptor as i32) == Some(true)
    };
    // SIGPIPE comes because the transfer has ended.
    let signal = signal_at(stop);
    Some(
        is_short
            && signal != libc::SIGPIPE
            && descriptors.into_iter().any(may_block)
            && ignores(thread, signal)?,
    )
}

fn blocks(thread: Pid, descriptor: i32) -> Option<bool> {
    let file = processes::read(thread, &format!("fdinfo/{descriptor}"))?;
    Some(i32::from_str_radix(status_field(&file, "flags")?, 8).ok()? & libc::O_NONBLOCK == 0)
}

/// Gives the thread the result of its write so far, if init was finishing one. Returns whether the last buffer went whole.
pub fn give_up(stop: Event) -> bool {
    let Some(Write { mut registers, length, has_entered }) =
        WRITES.with_borrow_mut(|all| all.remove(&stop.pid))
    else {
        return false;
    };
    if ![0, libc::PTRACE_EVENT_STOP].contains(&(stop.status >> 16)) {
        return false;
    }
    let result = ptrace::getregs(stop.pid).map_or(0, |now| now.rax.cast_signed());
    let written = if has_entered { result.max(0).cast_unsigned() } else { 0 };
    registers.rax += written;
    let has_failed = has_entered && result <= 0 && result != ERESTARTSYS;
    if has_failed || (!has_entered && libc::WSTOPSIG(stop.status) == AT_SYSCALL) {
        // No later stop takes the write up again, and the kernel skips a call that was about to begin.
        registers.orig_rax = u64::MAX;
    }
    ptrace::setregs(stop.pid, registers).is_ok() && written == length
}

/// `None` unless the thread has just left a short write, and would not have if it were not traced.
fn write_next(stop: Event) -> Option<()> {
    let (thread, registers) = (stop.pid, ptrace::getregs(stop.pid).ok()?);
    let (flags, [address, length]) = next_buffer(thread, &registers)?;
    let descriptor = registers.rdi as i32;
    let (rax, r10) = match file_type(thread, descriptor)? {
        _ if call_number(registers.orig_rax) == libc::SYS_recvmsg => return None,
        libc::S_IFIFO => (libc::SYS_write, 0),
        // A timeout would begin again with each call.
        libc::S_IFSOCK if call_number(registers.orig_rax) == libc::SYS_recvfrom => {
            let kind = getsockopt(&woken::socket(thread, descriptor)?, sockopt::SockType).ok()?;
            let has_timeout = woken::socket_timeout(thread, descriptor, ReceiveTimeout).is_some();
            (kind == SockType::Stream && !has_timeout).then_some((libc::SYS_recvfrom, flags))?
        }
        libc::S_IFSOCK if woken::socket_timeout(thread, descriptor, SendTimeout).is_none() => {
            (libc::SYS_sendto, flags & libc::MSG_MORE | libc::MSG_NOSIGNAL)
        }
        _ => return None,
    };
    if !blocks(thread, descriptor)? || flags & libc::MSG_DONTWAIT != 0 || !ignores(thread, signal_at(stop))? {
        return None;
    }
    let (rip, orig_rax, rax, r10) = (registers.rip - SYSCALL_LENGTH, u64::MAX, rax as u64, r10 as u64);
    let call =
        user_regs_struct { rip, orig_rax, rax, rsi: address, rdx: length, r10, r8: 0, r9: 0, ..registers };
    ptrace::setregs(thread, call).ok()?;
    WRITES.with_borrow_mut(|all| all.insert(thread, Write { registers, length, has_entered: false }));
    Some(())
}

/// The flags of a write that has returned a short count, and the address and length of what comes next.
fn next_buffer(thread: Pid, registers: &user_regs_struct) -> Option<(i32, [u64; 2])> {
    let user_regs_struct { rax, rsi, rdx, r10, .. } = *registers;
    let mut written = Some(rax).filter(|count| count.cast_signed() > 0)?;
    let vector = |[address, count]: [u64; 2]| -> Option<Vec<[u64; 2]>> {
        (0..count).map(|index| tracee::read_words(thread, address + 16 * index)).collect()
    };
    let (flags, buffers) = match call_number(registers.orig_rax) {
        libc::SYS_write => (0, vec![[rsi, rdx]]),
        libc::SYS_sendto => (r10, vec![[rsi, rdx]]),
        libc::SYS_recvfrom if r10 as i32 == libc::MSG_WAITALL => (r10, vec![[rsi, rdx]]),
        libc::SYS_writev => (0, vector([rsi, rdx])?),
        // A `msghdr` has its vector after two words about the address.
        libc::SYS_sendmsg => (rdx, vector(tracee::read_words(thread, rsi + 16)?)?),
        libc::SYS_recvmsg if rdx as i32 & libc::MSG_WAITALL != 0 => {
            (rdx, vector(tracee::read_words(thread, rsi + 16)?)?)
        }
        _ => return None,
    };
    for [address, length] in buffers {
        if written < length {
            return Some((flags as i32, [address + written, length - written]));
        }
        written -= length;
    }
    None
}

/// Makes no request to the node's disk, which may be stalled.
fn file_type(thread: Pid, descriptor: i32) -> Option<libc::mode_t> {
    use linux_raw_sys::general::{AT_STATX_DONT_SYNC, STATX_TYPE, statx};
    let path = CString::new(format!("/proc/{thread}/fd/{descriptor}")).ok()?;
    // SAFETY: the structure is all integers. The kernel reads one string and writes one structure.
    let (result, found) = unsafe {
        let mut found: statx = mem::zeroed();
        let (path, place) = (path.as_ptr(), &raw mut found);
        (libc::syscall(libc::SYS_statx, libc::AT_FDCWD, path, AT_STATX_DONT_SYNC, STATX_TYPE, place), found)
    };
    (result == 0).then_some(libc::mode_t::from(found.stx_mode) & libc::S_IFMT)
}

/// No signal at all, which is 0, counts as ignored.
pub fn ignores(thread: Pid, signal: i32) -> Option<bool> {
    let status = processes::read(thread, "status")?;
    let is_in =
        |set| Some(u64::from_str_radix(status_field(&status, set)?, 16).ok()? >> (signal - 1) & 1 == 1);
    Some(signal == 0 || is_in("SigIgn")? || (IGNORED_BY_DEFAULT.contains(&signal) && !is_in("SigCgt")?))
}
