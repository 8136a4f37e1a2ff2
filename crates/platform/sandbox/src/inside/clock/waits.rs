//! Timed waits and timers, whose timeouts were worked out on the node's clocks and must be converted to the kernel's.

use anyhow::{Context, Result};
use nix::errno::Errno;

use super::page::{self, Page};
use super::shim::{self, FRAME_DEPTH, Frame};
use super::tracee::{self, Tracee};
use super::vdso;
use crate::inside::processes::{self, Event, status_field};
use crate::inside::seccomp::Call;

const NANOS: i128 = 1_000_000_000;
const NANOS_PER_MILLI: i64 = 1_000_000;
/// Converting a shorter sleep would take about as long as the error that it removes.
const SHORTEST_SCALED: i64 = NANOS_PER_MILLI;

/// These calls point to an interval and then a timeout.
pub const TIMERS: [i64; 2] = [libc::SYS_timerfd_settime, libc::SYS_timer_settime];
/// Marks a call whose timeout has been converted, so that the filter does not trap it again.
pub const CONVERTED: u32 = 0xfa17_11e5;

/// How a call gives its timeout.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Timeout {
    WallDeadline,
    MonotonicDeadline,
    BootDeadline,
    Duration,
    /// The timeout is the argument itself. The other forms point to a `timespec`.
    Milliseconds,
}

/// A call's timeout, as the kernel must be given it.
struct Converted {
    /// Which argument holds it.
    index: usize,
    kind: Timeout,
    nanos: i128,
    /// A timer's interval, which is left as it is.
    interval: Option<i128>,
    /// For a sleep, how much of it comes after the drift has ended.
    undrifted: i64,
}

/// The argument whose upper half holds [`CONVERTED`]. The kernel reads only its lower half.
pub fn marked_argument(call: i64) -> usize {
    if call == libc::SYS_clock_nanosleep || TIMERS.contains(&call) { 0 } else { 2 }
}

/// Lets the call go on, with its timeout converted if the node's clock differs from the true one. `stub` is the offset
/// of the trampoline's stub in the vDSO.
pub fn serve(call: Call, page: &Page, stub: Option<u64>, exits: &mut Vec<Event>) -> Result<()> {
    match convert(&call, page).and_then(|converted| Some((converted, trampoline(&call, stub)?))) {
        Some((converted, trampoline)) => repeat_with(call, converted, page, trampoline, exits),
        None => {
            call.proceed();
            Ok(())
        }
    }
}

/// `None` for a program that has escaped the shim, which reads the true time anyway.
fn trampoline(call: &Call, stub: Option<u64>) -> Option<u64> {
    let address =
        stub.map_or(Some(shim::TRAMPOLINE), |stub| Some(vdso::address_in(call.thread).ok()? + stub))?;
    let mut found = [0; 2];
    tracee::read(call.thread, address, &mut found).ok()?;
    (found == vdso::SYSCALL).then_some(address)
}

/// Which argument holds the timeout, and in what form.
fn timeout_of(call: &Call) -> Option<(usize, Timeout)> {
    let [first, second, ..] = call.data.args.map(|argument| argument as i32);
    let deadline_on = |clock| match clock {
        libc::CLOCK_REALTIME | libc::CLOCK_TAI => Some(Timeout::WallDeadline),
        libc::CLOCK_MONOTONIC => Some(Timeout::MonotonicDeadline),
        libc::CLOCK_BOOTTIME => Some(Timeout::BootDeadline),
        _ => None,
    };
    Some(match i64::from(call.data.nr) {
        libc::SYS_futex if second & libc::FUTEX_CLOCK_REALTIME != 0 => (3, Timeout::WallDeadline),
        libc::SYS_futex => (3, Timeout::MonotonicDeadline),
        libc::SYS_clock_nanosleep if second & libc::TIMER_ABSTIME != 0 => (2, deadline_on(first)?),
        libc::SYS_clock_nanosleep => deadline_on(first).map(|_| (2, Timeout::Duration))?,
        libc::SYS_timerfd_settime => {
            let timer = processes::read(call.thread, &format!("fdinfo/{first}"))?;
            (2, deadline_on(status_field(&timer, "clockid")?.parse().ok()?)?)
        }
        libc::SYS_timer_settime => {
            let timers = processes::read(call.thread, "timers")?;
            let (_, timer) = timers.split_once(&format!("ID: {first}\nsignal:"))?;
            (2, deadline_on(status_field(timer, "ClockID")?.parse().ok()?)?)
        }
        libc::SYS_nanosleep => (0, Timeout::Duration),
        libc::SYS_poll => (2, Timeout::Milliseconds),
        libc::SYS_epoll_wait | libc::SYS_epoll_pwait => (3, Timeout::Milliseconds),
        _ => return None,
    })
}

/// `None` if the caller's timeout needs no conversion, or is invalid.
fn convert(call: &Call, page: &Page) -> Option<Converted> {
    let (drift, now) = (page.drift(), page::monotonic_now());
    let (is_wall_true, is_monotonic_true) = (page.offset() == 0, drift.is_over(now));
    if is_wall_true && is_monotonic_true {
        return None;
    }
    let (index, kind) = timeout_of(call)?;
    let is_true = if kind == Timeout::WallDeadline { is_wall_true } else { is_monotonic_true };
    if is_true {
        return None;
    }
    let argument = call.data.args[index];
    let (interval, given) = match kind {
        Timeout::Milliseconds => (None, i128::from(argument as i32) * i128::from(NANOS_PER_MILLI)),
        // A deadline of 0 disarms a timer.
        _ if TIMERS.contains(&call.data.nr.into()) => {
            let deadline = read_timespec(call, argument.checked_add(size_of::<libc::timespec>() as u64)?);
            (Some(read_timespec(call, argument)?), deadline.filter(|&deadline| deadline != 0)?)
        }
        _ => (None, read_timespec(call, argument)?),
    };
    let nanos = match kind {
        Timeout::WallDeadline => given - i128::from(page.offset()),
        Timeout::MonotonicDeadline => drift.reaches(given.try_into().ok()?).into(),
        Timeout::BootDeadline => {
            let deadline = i64::try_from(given).ok()? - page.suspended();
            drift.reaches(deadline).saturating_add(page.suspended()).into()
        }
        Timeout::Duration | Timeout::Milliseconds => {
            let length = i64::try_from(given).ok().filter(|&length| length >= SHORTEST_SCALED)?;
            (drift.reaches(drift.reading(now).checked_add(length)?) - now).into()
        }
    };
    let drifted = i128::from(drift.span) - i128::from(now - drift.from);
    let undrifted = (nanos - drifted).clamp(0, i64::MAX.into()) as i64;
    Some(Converted { index, kind, nanos, interval, undrifted })
}

/// The caller's timeout may be shared or read-only, so the thread is sent to the shim's trampoline, to make the
/// same call with a copy.
fn repeat_with(
    call: Call,
    converted: Converted,
    page: &Page,
    trampoline: u64,
    exits: &mut Vec<Event>,
) -> Result<()> {
    let Converted { index, kind, nanos, interval, undrifted } = converted;
    let number = i64::from(call.data.nr);
    // Both kinds of sleep take it just after their length.
    let remainder = if kind == Timeout::Duration { call.data.args[index + 1] } else { 0 };
    let mut tracee = match Tracee::seize(call.thread, exits) {
        Ok(tracee) => tracee,
        Err(error) => {
            call.proceed();
            return Err(error).context("a timed wait could not be traced");
        }
    };
    call.answer(Err(Errno::EINTR));
    tracee.wait()?;

    let mut registers = tracee.registers()?;
    let libc::user_regs_struct { rdi, rdx, r10, rip, .. } = registers;
    let [first, second] = interval.map_or([nanos, 0], |interval| [interval, nanos.max(1)]).map(timespec);
    let (timeout, rate) = ([first[0], first[1], second[0], second[1]], page.drift().rate);
    registers.rsp -= FRAME_DEPTH;
    tracee
        .write(registers.rsp, &Frame { timeout, remainder, rate, undrifted, rdi, rdx, r10, rip }.bytes())?;
    let argument = match kind {
        Timeout::Milliseconds => (nanos as u64).div_ceil(NANOS_PER_MILLI as u64).min(i32::MAX as u64),
        _ => registers.rsp,
    };
    let arguments = [&mut registers.rdi, &mut registers.rsi, &mut registers.rdx, &mut registers.r10];
    *arguments[index] = argument;
    let marked = marked_argument(number);
    *arguments[marked] = u64::from(CONVERTED) << 32 | u64::from(*arguments[marked] as u32);
    (registers.rip, registers.rax, registers.orig_rax) = (trampoline, number as u64, u64::MAX);
    Ok(tracee.set_registers(registers)?)
}

/// `None` if it is not valid.
fn read_timespec(call: &Call, address: u64) -> Option<i128> {
    let mut fields = [[0; 8]; 2];
    tracee::read(call.thread, address, fields.as_flattened_mut()).ok()?;
    let [seconds, nanos] = fields.map(|field| i128::from(i64::from_ne_bytes(field)));
    (seconds >= 0 && (0..NANOS).contains(&nanos)).then_some(seconds * NANOS + nanos)
}

/// Seconds and nanoseconds, clamped to the range of a `timespec`.
pub fn timespec(nanos: i128) -> [i64; 2] {
    let nanos = nanos.max(0);
    [i64::try_from(nanos / NANOS).unwrap_or(i64::MAX), (nanos % NANOS) as i64]
}
