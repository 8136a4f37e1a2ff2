//! Timed waits and timers, whose timeouts were worked out on the node's clocks and must be converted to the kernel's.

use anyhow::{Context, Result};
use libc::user_regs_struct;
use nix::errno::Errno;
use nix::time::ClockId;
use nix::unistd::Pid;

use super::page::{self, Clocks};
use super::shim::{self, FRAME_DEPTH, Frame};
use super::vdso;
use crate::inside::processes::{self, status_field};
use crate::inside::seccomp::Call;
use crate::inside::tracee::{self, Tracee};
use crate::inside::tracer::Tracer;

pub const NANOS: i128 = 1_000_000_000;
const NANOS_PER_MILLI: i64 = 1_000_000;
/// Converting a shorter sleep would take about as long as the error that it removes.
const SHORTEST_SCALED: i64 = NANOS_PER_MILLI;

/// These calls point to an interval and then a timeout.
pub const TIMERS: [i64; 2] = [libc::SYS_timerfd_settime, libc::SYS_timer_settime];
/// Marks a call whose timeout has been converted, so that the filter does not trap it again.
pub const CONVERTED: u32 = 0xfa17_11e5;

/// How a call gives its timeout.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Timeout {
    WallDeadline(libc::clockid_t),
    MonotonicDeadline,
    BootDeadline,
    Duration,
    /// The timeout is the argument itself. The other forms point to a `timespec`.
    Milliseconds,
}

/// A trapped call, and its timeout.
#[derive(Clone, Copy)]
pub struct Request {
    pub thread: Pid,
    pub call: libc::seccomp_data,
    /// Which argument holds the timeout.
    index: usize,
    pub kind: Timeout,
    /// By the node's clock. For a length of time, by its monotonic one.
    deadline: i128,
    /// A timer's interval, which is left as it is.
    interval: Option<i128>,
}

/// The argument whose upper half holds [`CONVERTED`]. The kernel reads only its lower half.
pub fn marked_argument(call: i64) -> usize {
    if call == libc::SYS_clock_nanosleep || TIMERS.contains(&call) { 0 } else { 2 }
}

pub fn marked(argument: u64) -> u64 {
    u64::from(CONVERTED) << 32 | u64::from(argument as u32)
}

/// Lets the call go on, with its timeout converted if the node's clock differs from the true one. `stub` is the offset
/// of the trampoline's stub in the vDSO.
pub fn serve(
    call: Call,
    request: Option<Request>,
    clocks: Clocks,
    stub: Option<u64>,
    tracer: &mut Tracer,
) -> Result<()> {
    let request = request.filter(|request| !request.kind.is_true(clocks));
    let Some((request, trampoline)) = request.and_then(|it| Some((it, trampoline(call.thread, stub)?)))
    else {
        call.proceed();
        return Ok(());
    };
    let mut tracee = match Tracee::seize(call.thread, tracer) {
        Ok(tracee) => tracee,
        Err(error) => {
            call.proceed();
            return Err(error).context("a timed wait could not be traced");
        }
    };
    call.answer(Err(Errno::EINTR));
    tracee.wait()?;
    let registers = request.redirect(&tracee, tracee.registers()?, clocks)?;
    let (rax, orig_rax) = (request.call.nr as u64, u64::MAX);
    Ok(tracee.set_registers(user_regs_struct { rip: trampoline, rax, orig_rax, ..registers })?)
}

/// `None` for a program that has escaped the shim, which reads the true time anyway.
pub fn trampoline(thread: Pid, stub: Option<u64>) -> Option<u64> {
    let address = stub.map_or(Some(shim::TRAMPOLINE), |stub| Some(vdso::address_in(thread).ok()? + stub))?;
    let mut found = [0; 2];
    tracee::read(thread, address, &mut found).ok()?;
    (found == vdso::SYSCALL).then_some(address)
}

/// Which argument holds the timeout, and in what form.
fn timeout_of(call: &Call) -> Option<(usize, Timeout)> {
    let [first, second, ..] = call.data.args.map(|argument| argument as i32);
    let deadline_on = |clock| match clock {
        libc::CLOCK_REALTIME | libc::CLOCK_TAI => Some(Timeout::WallDeadline(clock)),
        libc::CLOCK_MONOTONIC => Some(Timeout::MonotonicDeadline),
        libc::CLOCK_BOOTTIME => Some(Timeout::BootDeadline),
        _ => None,
    };
    let is_absolute = second & libc::TIMER_ABSTIME != 0;
    let on =
        |clock| deadline_on(clock).map(|deadline| if is_absolute { deadline } else { Timeout::Duration });
    Some(match i64::from(call.data.nr) {
        libc::SYS_futex if second & libc::FUTEX_CLOCK_REALTIME != 0 => {
            (3, Timeout::WallDeadline(libc::CLOCK_REALTIME))
        }
        libc::SYS_futex => (3, Timeout::MonotonicDeadline),
        libc::SYS_clock_nanosleep => (2, on(first)?),
        // An event loop may set thousands a second, and each of its clocks measures a length alike.
        libc::SYS_timerfd_settime if !is_absolute => (2, Timeout::Duration),
        libc::SYS_timerfd_settime => {
            let timer = processes::read(call.thread, &format!("fdinfo/{first}"))?;
            (2, on(status_field(&timer, "clockid")?.parse().ok()?)?)
        }
        libc::SYS_timer_settime => {
            let timers = processes::read(call.thread, "timers")?;
            let (_, timer) = timers.split_once(&format!("ID: {first}\nsignal:"))?;
            (2, on(status_field(timer, "ClockID")?.parse().ok()?)?)
        }
        libc::SYS_nanosleep => (0, Timeout::Duration),
        libc::SYS_poll => (2, Timeout::Milliseconds),
        libc::SYS_epoll_wait | libc::SYS_epoll_pwait => (3, Timeout::Milliseconds),
        _ => return None,
    })
}

impl Timeout {
    fn is_true(self, clocks: Clocks) -> bool {
        match self {
            Timeout::WallDeadline(_) => clocks.offset == 0,
            _ => clocks.drift.is_over(page::monotonic_now()),
        }
    }

    /// The time by the kernel's clock for this kind.
    pub fn true_now(self) -> i128 {
        i128::from(page::now(match self {
            Timeout::WallDeadline(clock) => ClockId::from_raw(clock),
            Timeout::BootDeadline => ClockId::CLOCK_BOOTTIME,
            _ => ClockId::CLOCK_MONOTONIC,
        }))
    }

    fn is_length(self) -> bool {
        matches!(self, Timeout::Duration | Timeout::Milliseconds)
    }
}

impl Request {
    /// `None` if the caller's timeout is never converted, or is invalid.
    pub fn of(call: &Call, clocks: Clocks) -> Option<Request> {
        let (index, kind) = timeout_of(call)?;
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
        let deadline = match kind {
            Timeout::WallDeadline(_) => given,
            Timeout::MonotonicDeadline | Timeout::BootDeadline => i64::try_from(given).ok()?.into(),
            Timeout::Duration | Timeout::Milliseconds => {
                let length = i64::try_from(given).ok().filter(|&length| length >= SHORTEST_SCALED)?;
                clocks.drift.reading(page::monotonic_now()).checked_add(length)?.into()
            }
        };
        Some(Request { thread: call.thread, call: call.data, index, kind, deadline, interval })
    }

    /// When the node's clock reaches the deadline, by [the kernel's](Timeout::true_now).
    pub fn due(&self, Clocks { offset, drift, suspended }: Clocks) -> i128 {
        match self.kind {
            Timeout::WallDeadline(_) => self.deadline - i128::from(offset),
            Timeout::BootDeadline => {
                drift.reaches(self.deadline as i64 - suspended).saturating_add(suspended).into()
            }
            _ => drift.reaches(self.deadline as i64).into(),
        }
    }

    /// The timeout in true nanoseconds, in the caller's form.
    fn nanos(&self, clocks: Clocks, now: i64) -> i128 {
        (self.due(clocks) - if self.kind.is_length() { now.into() } else { 0 }).max(0)
    }

    /// A `timespec`, or a timer's interval and then its timeout.
    pub fn for_kernel(&self, clocks: Clocks, now: i64) -> [i64; 4] {
        let nanos = self.nanos(clocks, now);
        let [first, second] =
            self.interval.map_or([nanos, 0], |interval| [interval, nanos.max(1)]).map(timespec);
        [first[0], first[1], second[0], second[1]]
    }

    /// The caller's timeout may be shared or read-only, so the thread is sent to the shim's trampoline, to make the
    /// same call with a copy. `registers` have the caller's stack. Returns them with the trampoline's, and its arguments.
    pub fn redirect(
        &self,
        tracee: &Tracee,
        mut registers: user_regs_struct,
        clocks: Clocks,
    ) -> nix::Result<user_regs_struct> {
        let (now, drift) = (page::monotonic_now(), clocks.drift);
        let (timeout, nanos) = (self.for_kernel(clocks, now), self.nanos(clocks, now));
        let drifted = (i128::from(drift.span) - i128::from(now - drift.from)).max(0);
        let undrifted = (nanos - drifted).clamp(0, i64::MAX.into()) as i64;
        // Both kinds of sleep take it just after their length.
        let is_sleep = self.kind == Timeout::Duration && self.interval.is_none();
        let remainder = if is_sleep { self.call.args[self.index + 1] } else { 0 };
        let ([rdi, rsi, rdx, r10, ..], rip) = (self.call.args, self.call.instruction_pointer);
        registers.rsp -= FRAME_DEPTH;
        let frame = Frame { timeout, remainder, rate: drift.rate, undrifted, rdi, rdx, r10, rip };
        tracee.write(registers.rsp, &frame.bytes())?;

        let mut arguments = [rdi, rsi, rdx, r10];
        arguments[self.index] = match self.kind {
            Timeout::Milliseconds => (nanos as u64).div_ceil(NANOS_PER_MILLI as u64).min(i32::MAX as u64),
            _ => registers.rsp,
        };
        let mark_at = marked_argument(self.call.nr.into());
        arguments[mark_at] = marked(arguments[mark_at]);
        let [rdi, rsi, rdx, r10] = arguments;
        Ok(user_regs_struct { rdi, rsi, rdx, r10, ..registers })
    }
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
