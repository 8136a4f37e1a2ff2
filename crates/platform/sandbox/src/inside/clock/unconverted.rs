//! The timers that the kernel keeps for the store, which run in true time and so end early by a slow clock.
//!
//! A converted interval or socket option would be read back wrong, and init can't see a ring's requests. So init only
//! [notes](deviations) which processes have them.

use std::time::Duration;

use libc::sock_filter;
use linux_raw_sys::net::{SO_RCVTIMEO_NEW, SO_RCVTIMEO_OLD, SO_SNDTIMEO_NEW, SO_SNDTIMEO_OLD};

use super::waits;
use crate::inside::seccomp::{Call, Test, compile};
use crate::inside::{deviations, tracee};

/// The calls that set a timer with an interval are trapped already.
pub fn filter(variable_rate: bool) -> Vec<sock_filter> {
    use Test::{Is, IsNot};
    let (is, argument) = (|call: i64| Is(0, call as u32), |index: u32| 16 + 8 * index);
    let makes_ring = vec![is(libc::SYS_io_uring_setup)];
    if !variable_rate {
        return compile(&makes_ring, libc::SECCOMP_RET_USER_NOTIF);
    }
    let mut clauses = vec![
        vec![is(libc::SYS_alarm), IsNot(argument(0), 0)],
        vec![is(libc::SYS_setitimer), Is(argument(0), libc::ITIMER_REAL as u32)],
        makes_ring,
    ];
    for option in [SO_RCVTIMEO_OLD, SO_SNDTIMEO_OLD, SO_RCVTIMEO_NEW, SO_SNDTIMEO_NEW] {
        let is_of_socket = Is(argument(1), libc::SOL_SOCKET as u32);
        clauses.push(vec![is(libc::SYS_setsockopt), is_of_socket, Is(argument(2), option)]);
    }
    clauses.iter().flat_map(|tests| compile(tests, libc::SECCOMP_RET_USER_NOTIF)).collect()
}

pub fn note(call: &Call, variable_rate: bool) {
    if i64::from(call.data.nr) == libc::SYS_io_uring_setup {
        deviations::note_ring();
    }
    if !variable_rate {
        return;
    }
    if let Some((name, length)) = timer_of(call).filter(|(_, length)| !length.is_zero()) {
        deviations::note_timer(call.thread, name, length);
    }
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
