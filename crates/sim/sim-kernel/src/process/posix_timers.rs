//! The timers of `timer_create`, which send signals. `timeout` and PostgreSQL use them.

use std::collections::BTreeMap;

use libc::*;

use super::{MAX_SIGNAL, Pid, SignalInfo};
use crate::Kernel;
use crate::abi::{Outcome, ensure, fail, time_words, unsupported};
use crate::clock::{Clock, Deadline, NEVER, Nanos};
use crate::timers::{Timer, TimerKey};

#[derive(Default)]
pub struct PosixTimers {
    all: BTreeMap<i32, PosixTimer>,
    next_id: i32,
}

struct PosixTimer {
    /// `None` for a clock of CPU time.
    clock: Option<Clock>,
    /// `None` if it sends nothing.
    signal: Option<SignalInfo>,
    thread: Option<Pid>,
    deadline: Option<Deadline>,
    interval: Nanos,
    /// The expirations that were merged into the last signal to be taken.
    overruns: u64,
    key: Option<TimerKey>,
}

impl SignalInfo {
    /// The id and the overruns, if a timer sent it.
    pub(super) fn timer(&self) -> Option<(i32, u64)> {
        (self.code == SI_TIMER).then_some((self.fields[0] as i32, self.fields[0] >> 32))
    }

    fn add_overruns(&mut self, more: u64) {
        let total = (self.fields[0] >> 32).saturating_add(more).min(i32::MAX as u64);
        self.fields[0] = self.fields[0] & u64::from(u32::MAX) | total << 32;
    }
}

impl Kernel {
    fn posix_timer(&mut self, id: i32) -> Outcome<&mut PosixTimer> {
        Ok(self.process_mut().posix_timers.all.get_mut(&id).ok_or(EINVAL)?)
    }

    pub(crate) fn timer_create(&mut self, clock: i32, event: u64, id_address: u64) -> Outcome {
        let (clock, id) = (self.clock_for_timers(clock)?, self.process().posix_timers.next_id);
        let default = [id as u64, SIGALRM as u64 | (SIGEV_SIGNAL as u64) << 32, 0];
        let [value, how, thread] = if event == 0 { default } else { self.read_words(event)? };
        let (signal, notice, thread) = (how as i32, (how >> 32) as i32, Pid(thread as u32));
        let thread = match notice {
            SIGEV_NONE | SIGEV_SIGNAL | SIGEV_THREAD => None,
            SIGEV_THREAD_ID if self.process().threads.contains(&thread) => Some(thread),
            _ => return fail(EINVAL),
        };
        ensure(notice == SIGEV_NONE || (1..=MAX_SIGNAL).contains(&signal), EINVAL)?;
        self.write_u32(id_address, id as u32)?;
        let signal = (notice != SIGEV_NONE).then_some(SignalInfo {
            signal,
            code: SI_TIMER,
            fields: [id as u64, value],
        });
        let timers = &mut self.process_mut().posix_timers;
        timers.next_id = id.checked_add(1).ok_or(EAGAIN)?;
        timers.all.insert(
            id,
            PosixTimer { clock, signal, thread, deadline: None, interval: 0, overruns: 0, key: None },
        );
        Ok(0)
    }

    /// Also `timer_gettime`, if `new` is `None`.
    pub(crate) fn timer_settime(&mut self, id: i32, flags: i32, new: Option<u64>, old: u64) -> Outcome {
        ensure(new != Some(0), EINVAL)?;
        let read = |address: u64| self.read_time(address, 1).map(|time| time.min(NEVER));
        let setting = new.map(|new| Outcome::Ok((read(new)?, read(new.wrapping_add(16))?))).transpose()?;
        self.on_posix_timer(self.current.process, id);
        let &mut PosixTimer { clock, deadline, interval, .. } = self.posix_timer(id)?;
        let left =
            deadline.map_or(0, |deadline| deadline.time.saturating_sub(self.read_clock(deadline.clock)));
        let [[a, b], [c, d]] = [interval, left].map(|time| time_words(time, 1));
        if let Some((interval, time)) = setting {
            let deadline = match clock {
                _ if time == 0 => None,
                None => return unsupported("a timer of CPU time"),
                Some(clock) if flags & TIMER_ABSTIME != 0 => Some(Deadline { clock, time }),
                Some(_) => Some(self.deadline_after(time)),
            };
            let timer = self.posix_timer(id)?;
            (timer.deadline, timer.interval, timer.overruns) =
                (deadline, if time == 0 { 0 } else { interval }, 0);
            self.on_posix_timer(self.current.process, id);
        }
        self.offer_words(old, [a, b, c, d]).map(|()| 0)
    }

    pub(crate) fn timer_getoverrun(&mut self, id: i32) -> Outcome {
        Ok(self.posix_timer(id)?.overruns)
    }

    pub(crate) fn timer_delete(&mut self, id: i32) -> Outcome {
        let mut timer = self.process_mut().posix_timers.all.remove(&id).ok_or(EINVAL)?;
        self.timers.cancel(&mut timer.key);
        Ok(0)
    }

    /// At an `execve`, and at the process's end.
    pub(super) fn delete_posix_timers(&mut self, pid: Pid) {
        for mut timer in std::mem::take(&mut self.processes[pid].posix_timers.all).into_values() {
            self.timers.cancel(&mut timer.key);
        }
    }

    /// After a change of the node's clocks.
    pub(crate) fn update_posix_timers(&mut self, pid: Pid) {
        for id in Vec::from_iter(self.processes[pid].posix_timers.all.keys().copied()) {
            self.on_posix_timer(pid, id);
        }
    }

    pub(super) fn note_taken_signal(&mut self, info: SignalInfo) {
        if let Some((id, overruns)) = info.timer()
            && let Ok(timer) = self.posix_timer(id)
        {
            timer.overruns = overruns;
        }
    }

    /// Sends the signal if it is due, and sets the timer for the next.
    pub(crate) fn on_posix_timer(&mut self, pid: Pid, id: i32) {
        let process = &mut self.processes[pid];
        let Some(timer) = process.posix_timers.all.get_mut(&id) else { return };
        let clocks = &self.nodes[process.node].clocks;
        let mut expirations = 0;
        if let Some(deadline) = timer.deadline
            && let Some(late) = clocks.read(deadline.clock, self.now).checked_sub(deadline.time)
        {
            let periods = late.checked_div(timer.interval).map(|missed| missed + 1);
            timer.deadline = periods
                .map(|periods| Deadline { time: deadline.time + periods * timer.interval, ..deadline });
            expirations = periods.unwrap_or(1);
        }
        self.timers.cancel(&mut timer.key);
        let due =
            timer.deadline.filter(|_| timer.signal.is_some()).map(|deadline| clocks.true_time(deadline));
        timer.key = due.map(|due| self.timers.set(due, Timer::Posix(pid, id)));

        let (Some(mut info), thread) = (timer.signal.filter(|_| expirations > 0), timer.thread) else {
            return;
        };
        // A timer has one signal pending at most.
        if let Some(pending) = self.find_pending(pid, |pending| pending.timer().is_some_and(|it| it.0 == id))
        {
            return pending.add_overruns(expirations);
        }
        info.add_overruns(expirations - 1);
        match thread {
            None => self.signal_process(pid, info),
            Some(thread) if self.processes[pid].threads.contains(&thread) => self.signal_thread(thread, info),
            Some(_) => {}
        }
    }
}
