//! Timed waits and timers, whose timeouts were worked out on the node's clocks and must be converted to the kernel's.

use anyhow::{Context, Result};
use libc::user_regs_struct;
use nix::errno::Errno;
use nix::time::ClockId;
use nix::unistd::Pid;

use super::page::{self, Clocks};
use super::shim::{self, FRAME_DEPTH, Frame, TIMEOUT_AT};
use super::vdso;
use crate::inside::processes::{self, status_field};
use crate::inside::seccomp::Call;
use crate::inside::tracee::{self, Tracee};
use crate::inside::tracer::Tracer;

pub const NANOS: i128 = 1_000_000_000;
const NANOS_PER_MILLI: i64 = 1_000_000;
/// On a fast clock a shorter wait is left to end late, as Linux allows. An event loop makes thousands of them a second.
const SHORTEST_HASTENED_SLEEP: i64 = NANOS_PER_MILLI;
const SHORTEST_HASTENED_WAIT: i64 = 101 * NANOS_PER_MILLI;
/// If a wait needs no more than this added to it, holding its call for that long is quicker than converting it.
const LONGEST_HOLD: i128 = 50_000;

/// These calls point to an interval and then a timeout.
pub const TIMERS: [i64; 2] = [libc::SYS_timerfd_settime, libc::SYS_timer_settime];
/// These take a number of milliseconds, in the given argument.
pub const POLLS: [(i64, usize); 3] =
    [(libc::SYS_poll, 2), (libc::SYS_epoll_wait, 3), (libc::SYS_epoll_pwait, 3)];
/// These point to a length of time, with the given argument.
pub const LENGTHS: [(i64, usize); 9] = [
    (libc::SYS_nanosleep, 0),
    (libc::SYS_select, 4),
    (libc::SYS_pselect6, 4),
    (libc::SYS_ppoll, 2),
    (libc::SYS_epoll_pwait2, 3),
    (libc::SYS_rt_sigtimedwait, 2),
    (libc::SYS_semtimedop, 3),
    (libc::SYS_io_getevents, 4),
    (linux_raw_sys::general::__NR_io_pgetevents as i64, 4),
];
/// These point to a deadline with the first argument given. It is on the clock that the second names, or else the wall clock.
pub const DEADLINES: [(i64, usize, Option<usize>); 4] = [
    (libc::SYS_mq_timedsend, 4, None),
    (libc::SYS_mq_timedreceive, 4, None),
    (libc::SYS_futex_waitv, 3, Some(4)),
    (linux_raw_sys::general::__NR_futex_wait as i64, 4, Some(5)),
];
/// These take a place for their time left, just after their length.
const SLEEPS: [i64; 2] = [libc::SYS_nanosleep, libc::SYS_clock_nanosleep];
/// These replace their length with their time left.
const SELECTS: [i64; 3] = [libc::SYS_select, libc::SYS_pselect6, libc::SYS_ppoll];
/// Marks a converted call of [`TIMERS`] or [`POLLS`], so that the filter does not trap it again. Any other is known by
/// [its timeout's address](TIMEOUT_AT).
pub const CONVERTED: u32 = 0xfa17_11e5;

/// How a call gives its timeout.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Timeout {
    WallDeadline(libc::clockid_t),
    MonotonicDeadline,
    BootDeadline,
    Duration,
    /// The timeout is the argument itself. The other forms point to a `timespec`, or to `select`'s `timeval`.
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
    /// The timeout as the caller gave it, in nanoseconds.
    given: i128,
    /// A timer's interval, which does not follow the node's drift.
    interval: Option<i128>,
}

/// The argument whose upper half holds [`CONVERTED`]. The kernel reads only its lower half.
pub fn marked_argument(call: i64) -> usize {
    if TIMERS.contains(&call) { 0 } else { 2 }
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
    let request = request.filter(|request| !request.kind.is_true(clocks) && !request.hold(clocks));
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
pub fn timeout_of(call: &Call) -> Option<(usize, Timeout)> {
    let [first, second, ..] = call.data.args.map(|argument| argument as i32);
    let deadline_on = |clock| match clock {
        libc::CLOCK_REALTIME | libc::CLOCK_TAI => Some(Timeout::WallDeadline(clock)),
        libc::CLOCK_MONOTONIC => Some(Timeout::MonotonicDeadline),
        libc::CLOCK_BOOTTIME => Some(Timeout::BootDeadline),
        _ => None,
    };
    let operation = second & libc::FUTEX_CMD_MASK;
    let is_absolute = second & libc::TIMER_ABSTIME != 0;
    let on =
        |clock| deadline_on(clock).map(|deadline| if is_absolute { deadline } else { Timeout::Duration });
    if let Some(&(_, index, clock)) = DEADLINES.iter().find(|it| it.0 == i64::from(call.data.nr)) {
        let clock = clock.map_or(libc::CLOCK_REALTIME, |clock| call.data.args[clock] as i32);
        return Some((index, deadline_on(clock)?));
    }
    Some(match i64::from(call.data.nr) {
        libc::SYS_futex if second & libc::FUTEX_CLOCK_REALTIME != 0 || operation == libc::FUTEX_LOCK_PI => {
            (3, Timeout::WallDeadline(libc::CLOCK_REALTIME))
        }
        libc::SYS_futex if operation == libc::FUTEX_WAIT => (3, Timeout::Duration),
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
        number => {
            let find = |calls: &[(i64, usize)], kind| Some((calls.iter().find(|it| it.0 == number)?.1, kind));
            find(&LENGTHS, Timeout::Duration).or(find(&POLLS, Timeout::Milliseconds))?
        }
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
                let length = i64::try_from(given).ok().filter(|&length| length > 0)?;
                clocks.monotonic().checked_add(length)?.into()
            }
        };
        Some(Request { thread: call.thread, call: call.data, index, kind, deadline, given, interval })
    }

    /// Returns true, after at most [`LONGEST_HOLD`], if the call can go on with the length that it has.
    fn hold(&self, clocks: Clocks) -> bool {
        let is_sleep = SLEEPS.contains(&self.call.nr.into()) || self.interval.is_some();
        let shortest = if is_sleep { SHORTEST_HASTENED_SLEEP } else { SHORTEST_HASTENED_WAIT };
        let missing = || self.due(clocks) - self.given - i128::from(page::monotonic_now());
        let can_hold = self.kind.is_length() && self.given < shortest.into() && missing() <= LONGEST_HOLD;
        while can_hold && missing() > 0 {
            std::hint::spin_loop();
        }
        can_hold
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
        let (nanos, unit) = (self.nanos(clocks, now) + i128::from(unit(&self.call)) - 1, unit(&self.call));
        let [first, second] =
            self.interval.map_or([nanos, 0], |interval| [interval, nanos.max(1)]).map(timespec);
        [first[0], first[1] / unit, second[0], second[1]]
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
        let (number, rip) = (i64::from(self.call.nr), self.call.instruction_pointer);
        let mut arguments = self.call.args;
        registers.rsp -= FRAME_DEPTH;
        let copy = registers.rsp + TIMEOUT_AT;
        let (remainder, true_remainder) = match self.kind {
            Timeout::Duration if SLEEPS.contains(&number) => {
                (arguments[self.index + 1], arguments[self.index + 1])
            }
            _ if SELECTS.contains(&number) && is_writable(self.thread, arguments[self.index]) => {
                (arguments[self.index], copy)
            }
            _ => (0, 0),
        };
        let ([rdi, _, rdx, r10, r8, _], [a, b, c, d]) = (arguments, timeout);
        let (timeout, unit, rate) = ([a, b, c, d, 0], unit(&self.call), drift.rate);
        let frame =
            Frame { timeout, remainder, true_remainder, unit, rate, undrifted, rdi, rdx, r10, r8, rip };
        tracee.write(registers.rsp, &frame.bytes())?;

        arguments[self.index] = match self.kind {
            Timeout::Milliseconds => (nanos as u64).div_ceil(NANOS_PER_MILLI as u64).min(i32::MAX as u64),
            _ => copy,
        };
        if self.kind == Timeout::Milliseconds || TIMERS.contains(&number) {
            arguments[marked_argument(number)] = marked(arguments[marked_argument(number)]);
        }
        let [rdi, rsi, rdx, r10, r8, _] = arguments;
        Ok(user_regs_struct { rdi, rsi, rdx, r10, r8, ..registers })
    }
}

/// Linux leaves a read-only timeout as it is, where the trampoline would fault.
fn is_writable(thread: Pid, timeout: u64) -> bool {
    let mut bytes = [0; size_of::<libc::timespec>()];
    tracee::read(thread, timeout, &mut bytes).and_then(|()| tracee::write(thread, timeout, &bytes)).is_ok()
}

/// The nanoseconds in a unit of a timeout's second field.
fn unit(call: &libc::seccomp_data) -> i64 {
    if i64::from(call.nr) == libc::SYS_select { 1000 } else { 1 }
}

/// `None` if it is not valid.
fn read_timespec(call: &Call, address: u64) -> Option<i128> {
    let [seconds, fraction] =
        tracee::read_words(call.thread, address)?.map(|it| i128::from(it.cast_signed()));
    let unit = i128::from(unit(&call.data));
    // `select` accepts more than a second's microseconds.
    let is_valid = seconds >= 0 && fraction >= 0 && (fraction < NANOS || unit > 1);
    is_valid.then_some(seconds * NANOS + fraction * unit)
}

/// Seconds and nanoseconds, clamped to the range of a `timespec`.
pub fn timespec(nanos: i128) -> [i64; 2] {
    let nanos = nanos.max(0);
    [i64::try_from(nanos / NANOS).unwrap_or(i64::MAX), (nanos % NANOS) as i64]
}
