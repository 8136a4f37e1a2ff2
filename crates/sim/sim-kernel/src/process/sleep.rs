//! Reading clocks, sleeping, and the alarm.

use libc::*;

use super::{Pid, SignalInfo};
use crate::Kernel;
use crate::abi::{Outcome, Restart, Stop, ensure, fail, time_words, unsupported};
use crate::clock::{Clock, Deadline, MICROSECOND, MILLISECOND, NEVER, Nanos, SECOND};
use crate::timers::{Timer, TimerKey};

/// The period of Linux's usual timer interrupt, at which its coarse clocks advance.
const JIFFY: Nanos = 4 * MILLISECOND;

fn resolution(id: i32) -> Nanos {
    if matches!(id, CLOCK_REALTIME_COARSE | CLOCK_MONOTONIC_COARSE) { JIFFY } else { 1 }
}

#[derive(Default)]
pub struct Alarm {
    /// On the monotonic clock.
    due: Option<Nanos>,
    interval: Nanos,
    pub timer: Option<TimerKey>,
}

impl Kernel {
    /// `None` for a clock of CPU time.
    pub(crate) fn clock_by_id(&self, id: i32) -> Outcome<Option<Clock>> {
        match id {
            CLOCK_REALTIME | CLOCK_REALTIME_COARSE | CLOCK_TAI => Ok(Some(Clock::Wall)),
            CLOCK_MONOTONIC | CLOCK_MONOTONIC_COARSE | CLOCK_BOOTTIME => Ok(Some(Clock::Monotonic)),
            CLOCK_MONOTONIC_RAW => Ok(Some(Clock::Raw)),
            CLOCK_PROCESS_CPUTIME_ID | CLOCK_THREAD_CPUTIME_ID | ..0 => Ok(None),
            _ => fail(EINVAL),
        }
    }

    /// As [`clock_by_id`](Self::clock_by_id), for a sleep or a timer. The raw and the coarse clocks can only be read.
    pub(crate) fn clock_for_timers(&self, id: i32) -> Outcome<Option<Clock>> {
        ensure(id != CLOCK_MONOTONIC_RAW && resolution(id) == 1, EOPNOTSUPP).and(self.clock_by_id(id))
    }

    pub(crate) fn clock_getres(&mut self, id: i32, address: u64) -> Outcome {
        self.clock_by_id(id)?;
        self.offer_words(address, [0, resolution(id)]).map(|()| 0)
    }

    pub(crate) fn time_on(&mut self, id: i32) -> Outcome<Nanos> {
        let Some(clock) = self.clock_by_id(id)? else { return Ok(self.process().cpu_time) };
        self.note_clock_reading();
        Ok(self.read_clock(clock) / resolution(id) * resolution(id))
    }

    pub(crate) fn note_clock_reading(&mut self) {
        let (now, node) = (self.now, self.node_mut());
        node.state.last_clock_reading = Some(node.clocks.reading(now));
    }

    pub(crate) fn clock_gettime(&mut self, id: i32, address: u64) -> Outcome {
        let time = self.time_on(id)?;
        self.write_words(address, time_words(time, 1)).map(|()| 0)
    }

    pub(crate) fn gettimeofday(&mut self, address: u64, zone: u64) -> Outcome {
        let time = self.time_on(CLOCK_REALTIME)?;
        self.offer_words(address, time_words(time, MICROSECOND)).and(self.offer_words(zone, [0])).map(|()| 0)
    }

    pub(crate) fn time(&mut self, address: u64) -> Outcome {
        let seconds = self.time_on(CLOCK_REALTIME)? / SECOND;
        self.offer_words(address, [seconds]).map(|()| seconds)
    }

    pub(crate) fn clock_nanosleep(&mut self, id: i32, flags: i32, request: u64, remaining: u64) -> Outcome {
        let Some(clock) = self.clock_for_timers(id)? else {
            return unsupported("sleeping on a clock of CPU time");
        };
        let (time, is_absolute) = (self.read_time(request, 1)?, flags & TIMER_ABSTIME != 0);
        let deadline = if is_absolute { Deadline { clock, time } } else { self.deadline_after(time) };
        let outcome = self.wait_until(Some(deadline), Restart::Never);
        if matches!(outcome, Err(Stop::Blocked)) && !is_absolute {
            self.defer_nap(time);
        }
        if matches!(outcome, Err(Stop::Interrupted(_))) && !is_absolute {
            self.offer_words(remaining, time_words(self.time_left(), 1))?;
        }
        outcome.map(|()| 0)
    }

    /// Until the current call's deadline.
    pub(crate) fn time_left(&self) -> Nanos {
        self.call()
            .deadline
            .map_or(0, |deadline| deadline.time.saturating_sub(self.read_clock(deadline.clock)))
    }

    /// The alarm's interval and the time until it is due, which is 0 only if it is not set.
    fn alarm_setting(&self) -> [Nanos; 2] {
        let (alarm, now) = (&self.process().alarm, self.read_clock(Clock::Monotonic));
        [alarm.interval, alarm.due.map_or(0, |due| due.saturating_sub(now).max(MICROSECOND))]
    }

    fn set_alarm(&mut self, interval: Nanos, delay: Nanos) {
        let due = (delay != 0).then(|| self.deadline_after(delay.min(NEVER)).time);
        let alarm = &mut self.process_mut().alarm;
        (alarm.due, alarm.interval) = (due, if delay == 0 { 0 } else { interval.min(NEVER) });
        self.on_alarm(self.current.process);
    }

    pub(crate) fn alarm(&mut self, seconds: u32) -> Outcome {
        let [_, left] = self.alarm_setting();
        self.set_alarm(0, u64::from(seconds) * SECOND);
        Ok(((left + SECOND / 2) / SECOND).max((left != 0).into()))
    }

    /// Also `getitimer`, if `new` is `None`.
    pub(crate) fn setitimer(&mut self, which: i32, new: Option<u64>, old: u64) -> Outcome {
        let read = |address: u64| if new == Some(0) { Ok(0) } else { self.read_time(address, MICROSECOND) };
        let setting = new.map(|new| Outcome::Ok((read(new)?, read(new.wrapping_add(16))?))).transpose()?;
        if which != ITIMER_REAL {
            return match setting {
                None | Some((_, 0)) => self.offer_words(old, [0; 4]).map(|()| 0),
                Some(_) => unsupported("a timer of CPU time"),
            };
        }
        let [[a, b], [c, d]] = self.alarm_setting().map(|time| time_words(time, MICROSECOND));
        if let Some((interval, delay)) = setting {
            self.set_alarm(interval, delay);
        }
        self.offer_words(old, [a, b, c, d]).map(|()| 0)
    }

    /// Sends the signal if it is due, and sets the timer for the next.
    pub(crate) fn on_alarm(&mut self, pid: Pid) {
        let process = &mut self.processes[pid];
        let (alarm, clocks) = (&mut process.alarm, &self.nodes[process.node].clocks);
        let now = clocks.read(Clock::Monotonic, self.now);
        let expired = alarm.due.filter(|&due| due <= now);
        if let Some(due) = expired {
            alarm.due =
                (now - due).checked_div(alarm.interval).map(|missed| due + (missed + 1) * alarm.interval);
        }
        self.timers.cancel(&mut alarm.timer);
        let due = alarm.due.map(|time| clocks.true_time(Deadline { clock: Clock::Monotonic, time }));
        alarm.timer = due.map(|due| self.timers.set(due, Timer::Alarm(pid)));
        if expired.is_some() {
            self.signal_process(pid, SignalInfo { signal: SIGALRM, code: SI_KERNEL, fields: [0; 2] });
        }
    }
}
