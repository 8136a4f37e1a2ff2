//! The timers that the kernel keeps for the store, which run in true time whatever the node's clocks say.
//!
//! A converted interval or socket option would be read back wrong, and init can't move a deadline that a ring has taken. So
//! init keeps a table of them, and records a [deviation](deviations) once one may have expired by a clock that was not true.

use std::cell::LazyCell;
use std::collections::{HashMap, HashSet};
use std::fs;
use std::io::ErrorKind;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use libc::sock_filter;
use linux_raw_sys::net::{SO_RCVTIMEO_NEW, SO_RCVTIMEO_OLD, SO_SNDTIMEO_NEW, SO_SNDTIMEO_OLD};
use nix::unistd::Pid;
use results::DeviationKind;

use super::waits;
use crate::inside::deviations::{self, Scope};
use crate::inside::seccomp::{Call, Test, compile};
use crate::inside::{processes, tracee};

const SETUP_SQPOLL: u64 = 1 << 1;
const ENTER_REGISTERED_RING: u32 = 1 << 4;
const ENTER_ABS_TIMER: u32 = 1 << 5;
const TIMEOUT_ABS: u32 = 1;
const TIMEOUT_REALTIME: u32 = 1 << 3;
const PRUNE_INTERVAL: Duration = Duration::from_secs(1);

/// How the node's clocks differ from the true ones.
#[derive(Clone, Copy)]
pub struct ClockError {
    pub is_offset: bool,
    pub is_drifting: bool,
    pub is_slow: bool,
}

#[derive(Default)]
pub struct Timers {
    /// Those whose clock has been true since they were set, and the earliest time at which each may expire.
    on_time: HashMap<(Pid, Timer), Expiry>,
    /// Those whose clock has not, until they expire or are cancelled.
    off_time: HashMap<(Pid, Timer), Expiry>,
    pruned_at: Option<Instant>,
    next_ring_read: Option<Instant>,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Timer {
    /// That of `alarm` and `setitimer`.
    Alarm,
    /// The interval of the POSIX timer with this id.
    Interval(i32),
    /// The interval of the `timerfd` with this descriptor.
    Descriptor(i32),
    /// One of a socket's timeouts, which belongs to no one process.
    Socket {
        inode: u64,
        option: u32,
    },
    RingTimeout,
    RingMonotonicDeadline,
    RingWallDeadline,
    UnreadRing,
}

#[derive(Clone, Copy)]
struct Expiry {
    first: Instant,
    repeats: bool,
}

/// The calls that set a timer with an interval are trapped already.
pub fn filter(variable_rate: bool) -> Vec<sock_filter> {
    use Test::{Is, IsNot};
    let (is, argument) = (|call: i64| Is(0, call as u32), |index: u32| 16 + 8 * index);
    let makes_ring = vec![is(libc::SYS_io_uring_setup)];
    let mut clauses = vec![makes_ring, vec![is(libc::SYS_io_uring_enter), IsNot(argument(1), 0)]];
    if variable_rate {
        clauses.extend([
            vec![is(libc::SYS_alarm)],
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

impl Timers {
    /// Call it for every trapped call.
    pub fn note(&mut self, call: &Call, variable_rate: bool, error: ClockError) {
        let now = Instant::now();
        let at_any_time = Some(Expiry { first: now, repeats: true });
        let mut changes: Vec<_> = self.ring_timers(call).into_iter().map(|it| (it, at_any_time)).collect();
        changes.extend(variable_rate.then(|| timer_set_by(call, now)).flatten());
        let Some(process) = (!changes.is_empty()).then(|| processes::process_of(call.thread)).flatten()
        else {
            return;
        };
        for (timer, expiry) in changes {
            let process = if let Timer::Socket { .. } = timer { Pid::this() } else { process };
            self.record_expired();
            self.on_time.remove(&(process, timer));
            self.off_time.remove(&(process, timer));
            let table = if timer.is_wrong_under(error) { &mut self.off_time } else { &mut self.on_time };
            table.extend(expiry.map(|expiry| ((process, timer), expiry)));
        }
        self.record_expired();
    }

    /// Call it after each change of the node's clocks.
    pub fn note_change(&mut self, error: ClockError) {
        let now = Instant::now();
        self.prune();
        for (key, expiry) in self.on_time.extract_if(|(_, timer), _| timer.is_wrong_under(error)) {
            self.off_time.insert(key, Expiry { first: expiry.first.max(now), ..expiry });
        }
        self.record_expired();
    }

    /// Call it before any exit of the store is looked at.
    pub fn look(&mut self) {
        self.record_expired();
        if self.pruned_at.is_none_or(|at| at.elapsed() >= PRUNE_INTERVAL) {
            self.prune();
        }
    }

    fn record_expired(&mut self) {
        let now = Instant::now();
        for ((process, timer), expiry) in self.off_time.extract_if(|_, expiry| expiry.first <= now) {
            let (kind, scope) = match timer {
                Timer::Alarm | Timer::Interval(_) => (DeviationKind::EarlyTimer, Scope::Process(process)),
                Timer::Descriptor(_) | Timer::Socket { .. } | Timer::RingTimeout => {
                    (DeviationKind::EarlyTimer, Scope::Node)
                }
                Timer::RingMonotonicDeadline | Timer::RingWallDeadline => {
                    (DeviationKind::RingDeadline, Scope::Node)
                }
                Timer::UnreadRing => (DeviationKind::UnreadRing, Scope::Node),
            };
            deviations::record(kind, scope, expiry.first);
        }
    }

    /// Forgets the timers that can't expire any more.
    fn prune(&mut self) {
        self.record_expired();
        // A descriptor outlives its setter's copy in a child, or under another number.
        let open_files: LazyCell<Option<HashSet<PathBuf>>> = LazyCell::new(processes::all_open_files);
        let is_open =
            |name: &str| open_files.as_ref().is_none_or(|files| files.contains(&PathBuf::from(name)));
        let exists = |(process, timer): &(Pid, Timer)| match timer {
            Timer::Descriptor(_) => is_open("anon_inode:[timerfd]"),
            Timer::Socket { inode, .. } => is_open(&format!("socket:[{inode}]")),
            _ => !fs::metadata(format!("/proc/{process}"))
                .is_err_and(|error| error.kind() == ErrorKind::NotFound),
        };
        self.on_time.retain(|key, expiry| (expiry.repeats || Instant::now() < expiry.first) && exists(key));
        self.off_time.retain(|key, expiry| exists(key) || expiry.first <= Instant::now());
        self.pruned_at = Some(Instant::now());
    }

    /// What a call that makes a ring, or submits to one, may give it.
    fn ring_timers(&mut self, call: &Call) -> Vec<Timer> {
        let [_, second, _, flags, ..] = call.data.args;
        let mut timers = Vec::new();
        match i64::from(call.data.nr) {
            libc::SYS_io_uring_setup => {
                // The flags are the third 32 bits. A ring that the kernel polls is submitted to with no call.
                let is_polled =
                    tracee::read_words(call.thread, second).is_some_and(|[_, it]| it & SETUP_SQPOLL != 0);
                timers.push(Timer::RingTimeout);
                timers.extend(is_polled.then_some(Timer::UnreadRing));
            }
            libc::SYS_io_uring_enter => {
                let requests = if second as u32 == 0 { Some(Vec::new()) } else { self.ring_timeouts(call) };
                timers.extend(requests.is_none().then_some(Timer::UnreadRing));
                let own = (flags as u32 & ENTER_ABS_TIMER != 0).then_some(TIMEOUT_ABS);
                let deadlines = requests.into_iter().flatten().chain(own).filter(|it| it & TIMEOUT_ABS != 0);
                timers.extend(deadlines.map(|flags| match flags & TIMEOUT_REALTIME {
                    0 => Timer::RingMonotonicDeadline,
                    _ => Timer::RingWallDeadline,
                }));
            }
            _ => {}
        }
        timers
    }

    /// The flags of the timeouts that a ring is about to be given, or `None` if its `fdinfo` does not name its requests.
    /// That also lists each registered file and each poll, so after a long one, none is read for 1 µs a byte.
    fn ring_timeouts(&mut self, call: &Call) -> Option<Vec<u32>> {
        const LONG: usize = 16 << 10;
        let is_registered = call.data.args[3] as u32 & ENTER_REGISTERED_RING != 0;
        if is_registered || self.next_ring_read.is_some_and(|next| Instant::now() < next) {
            return None;
        }
        let text = processes::read(call.thread, &format!("fdinfo/{}", call.data.args[0] as i32))?;
        self.next_ring_read =
            (text.len() > LONG).then(|| Instant::now() + Duration::from_micros(text.len() as u64));
        timeouts_in(&text)
    }
}

impl Timer {
    /// Linux lets a timeout end late, so a fast clock matters only to a deadline.
    fn is_wrong_under(self, error: ClockError) -> bool {
        match self {
            Timer::RingWallDeadline | Timer::UnreadRing => error.is_offset,
            Timer::RingMonotonicDeadline => error.is_drifting,
            _ => error.is_slow,
        }
    }
}

/// A request is listed as "0: opcode:TIMEOUT, fd:-1, ..., rw_flags:0x9, ...". An older Linux gives the opcode as a number.
fn timeouts_in(fdinfo: &str) -> Option<Vec<u32>> {
    let field = |line: &str, name: &str| Some(line.split_once(name)?.1.split(',').next()?.to_owned());
    let is_named = |line: &&str| field(line, "opcode:").is_some_and(|it| it.starts_with(char::is_alphabetic));
    let mut requests = fdinfo.lines().filter(is_named).peekable();
    requests.peek()?;
    let flags = |line| u32::from_str_radix(&field(line, "rw_flags:0x")?, 16).ok();
    requests.filter(|line| line.contains("TIMEOUT")).map(flags).collect()
}

/// The timer that a call sets, and when that expires. With no expiry, the call cancels it.
fn timer_set_by(call: &Call, now: Instant) -> Option<(Timer, Option<Expiry>)> {
    let read = |address: u64, fraction: fn(u64) -> Duration| {
        let [seconds, rest] = tracee::read_words(call.thread, address)?;
        Duration::from_secs(seconds).checked_add(fraction(rest))
    };
    let timeval = |address| read(address, Duration::from_micros);
    let [first, second, third, fourth, ..] = call.data.args;
    let (timer, length, repeats) = match i64::from(call.data.nr) {
        libc::SYS_alarm => (Timer::Alarm, Duration::from_secs((first as u32).into()), false),
        // The interval comes first.
        libc::SYS_setitimer => (Timer::Alarm, timeval(second.checked_add(16)?)?, !timeval(second)?.is_zero()),
        libc::SYS_setsockopt => {
            let file = fs::read_link(format!("/proc/{}/fd/{}", call.thread, first as i32)).ok();
            let inode =
                |file: PathBuf| file.to_str()?.strip_prefix("socket:[")?.strip_suffix(']')?.parse().ok();
            // A process that hides its descriptors keeps every timer from being pruned, so any number will do.
            let inode = file.and_then(inode).unwrap_or(first);
            (Timer::Socket { inode, option: third as u32 }, timeval(fourth)?, true)
        }
        libc::SYS_timerfd_settime => {
            (Timer::Descriptor(first as i32), read(third, Duration::from_nanos)?, true)
        }
        libc::SYS_timer_settime => {
            // A profiler's timer counts CPU time.
            waits::timeout_of(call)?;
            (Timer::Interval(first as i32), read(third, Duration::from_nanos)?, true)
        }
        _ => return None,
    };
    let first = now.checked_add(length).filter(|_| !length.is_zero());
    Some((timer, first.map(|first| Expiry { first, repeats })))
}
