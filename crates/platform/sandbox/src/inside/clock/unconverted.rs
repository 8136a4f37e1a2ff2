//! The timers that the kernel keeps for the store, which run in true time and so end early by a slow clock.
//!
//! A converted interval or socket option would be read back wrong, and init can't move a deadline that a ring
//! has taken. So init only [notes](deviations) which processes have them.

use std::cell::Cell;
use std::time::{Duration, Instant};

use libc::sock_filter;
use linux_raw_sys::net::{SO_RCVTIMEO_NEW, SO_RCVTIMEO_OLD, SO_SNDTIMEO_NEW, SO_SNDTIMEO_OLD};

use super::page::{Clocks, monotonic_now};
use super::waits;
use crate::inside::seccomp::{Call, Test, compile};
use crate::inside::{deviations, processes, tracee};

const ENTER_ABS_TIMER: u32 = 1 << 5;
const TIMEOUT_ABS: u32 = 1;
const TIMEOUT_REALTIME: u32 = 1 << 3;

/// The calls that set a timer with an interval are trapped already.
pub fn filter(variable_rate: bool) -> Vec<sock_filter> {
    use Test::{Is, IsNot};
    let (is, argument) = (|call: i64| Is(0, call as u32), |index: u32| 16 + 8 * index);
    let makes_ring = vec![is(libc::SYS_io_uring_setup)];
    let mut clauses = vec![makes_ring, vec![is(libc::SYS_io_uring_enter), IsNot(argument(1), 0)]];
    if variable_rate {
        clauses.extend([
            vec![is(libc::SYS_alarm), IsNot(argument(0), 0)],
            vec![is(libc::SYS_setitimer), Is(argument(0), libc::ITIMER_REAL as u32)],
            vec![is(libc::SYS_io_uring_enter), Test::HasBit(argument(3), ENTER_ABS_TIMER)],
        ]);
        for option in [SO_RCVTIMEO_OLD, SO_SNDTIMEO_OLD, SO_RCVTIMEO_NEW, SO_SNDTIMEO_NEW] {
            let is_of_socket = Is(argument(1), libc::SOL_SOCKET as u32);
            clauses.push(vec![is(libc::SYS_setsockopt), is_of_socket, Is(argument(2), option)]);
        }
    }
    clauses.iter().flat_map(|tests| compile(tests, libc::SECCOMP_RET_USER_NOTIF)).collect()
}

pub fn note(call: &Call, variable_rate: bool, clocks: Clocks) {
    match i64::from(call.data.nr) {
        libc::SYS_io_uring_setup => deviations::note_ring(),
        libc::SYS_io_uring_enter => {
            note_deadlines(call, variable_rate && !clocks.drift.is_over(monotonic_now()))
        }
        _ => {}
    }
    if !variable_rate {
        return;
    }
    if let Some((name, length)) = timer_of(call).filter(|(_, length)| !length.is_zero()) {
        deviations::note_timer(call.thread, name, length);
    }
}

/// Notes the absolute deadlines that a ring is about to be given.
fn note_deadlines(call: &Call, is_drifting: bool) {
    let ring = describe_ring(call);
    let own = (call.data.args[3] as u32 & ENTER_ABS_TIMER != 0).then_some(TIMEOUT_ABS);
    for flags in ring.iter().flat_map(|it| it.lines()).filter_map(timeout_flags).chain(own) {
        match (flags & TIMEOUT_ABS != 0, flags & TIMEOUT_REALTIME != 0) {
            (true, true) => deviations::note_wall_deadline_in_ring(),
            (true, false) => deviations::note_monotonic_deadline_in_ring(is_drifting),
            _ => {}
        }
    }
}

/// The ring's `fdinfo`. That also lists each registered file and each poll, so after a long one, none is read for 1 µs a byte.
fn describe_ring(call: &Call) -> Option<String> {
    const LONG: usize = 16 << 10;
    thread_local!(static NEXT_READ: Cell<Option<Instant>> = const { Cell::new(None) });
    if NEXT_READ.get().is_some_and(|next| Instant::now() < next) {
        return None;
    }
    let text = processes::read(call.thread, &format!("fdinfo/{}", call.data.args[0] as i32))?;
    NEXT_READ.set((text.len() > LONG).then(|| Instant::now() + Duration::from_micros(text.len() as u64)));
    Some(text)
}

/// The flags of a request that `fdinfo` lists, if it is a timeout: "0: opcode:TIMEOUT, fd:-1, ..., rw_flags:0x9, ...".
fn timeout_flags(request: &str) -> Option<u32> {
    let field = |name: &str| request.split_once(name)?.1.split(',').next();
    field("opcode:").filter(|opcode| opcode.contains("TIMEOUT"))?;
    u32::from_str_radix(field("rw_flags:0x")?, 16).ok()
}

fn timer_of(call: &Call) -> Option<(&'static str, Duration)> {
    let read = |address: u64, fraction: fn(u64) -> Duration| {
        let [seconds, rest] = tracee::read_words(call.thread, address)?;
        Duration::from_secs(seconds).checked_add(fraction(rest))
    };
    let timeval = |address| read(address, Duration::from_micros);
    let [first, second, third, fourth, ..] = call.data.args;
    Some(match i64::from(call.data.nr) {
        libc::SYS_alarm => ("alarm", Duration::from_secs((first as u32).into())),
        // The interval comes first. Without a timeout, the call disarms the timer.
        libc::SYS_setitimer => {
            let timeout = timeval(second.checked_add(16)?).filter(|timeout| !timeout.is_zero())?;
            ("setitimer", timeout.max(timeval(second)?))
        }
        libc::SYS_setsockopt => ("a socket's timeout", timeval(fourth)?),
        libc::SYS_io_uring_setup => ("io_uring's timeouts", deviations::RING_TIMEOUT),
        number if waits::TIMERS.contains(&number) => {
            let interval = read(third, Duration::from_nanos).filter(|interval| !interval.is_zero())?;
            // A profiler's timer counts CPU time.
            waits::timeout_of(call).map(|_| ("a timer's interval", interval))?
        }
        _ => return None,
    })
}
