//! `eventfd` and `timerfd`: files that are read as one 64-bit count.

use libc::*;

use super::{Events, FileId, Kind, READABLE, Transfer, WRITABLE, events_if};
use crate::Kernel;
use crate::abi::{Outcome, ensure, fail, only_flags, time_words};
use crate::clock::{Clock, Deadline, NEVER, Nanos};
use crate::timers::{Timer, TimerKey};

const MAX_COUNT: u64 = u64::MAX - 1;

pub struct EventCounter {
    count: u64,
    is_semaphore: bool,
}

impl EventCounter {
    pub fn readiness(&self) -> Events {
        events_if(self.count > 0, READABLE) | events_if(self.count < MAX_COUNT, WRITABLE)
    }
}

pub struct TimerFile {
    clock: Clock,
    deadline: Option<Deadline>,
    interval: Nanos,
    pub expirations: u64,
    pub timer: Option<TimerKey>,
}

impl Kernel {
    pub(crate) fn eventfd(&mut self, count: u32, flags: i32) -> Outcome {
        ensure(flags & !(EFD_CLOEXEC | EFD_NONBLOCK | EFD_SEMAPHORE) == 0, EINVAL)?;
        let counter = EventCounter { count: count.into(), is_semaphore: flags & EFD_SEMAPHORE != 0 };
        self.install_new(Kind::Event(counter), flags & !EFD_SEMAPHORE | O_RDWR)
    }

    pub(super) fn read_counter(&mut self, transfer: &Transfer) -> Outcome {
        ensure(transfer.buffers.length() >= 8, EINVAL)?;
        self.count_expirations(transfer.file);
        let taken = match &mut self.files[transfer.file].kind {
            Kind::Event(counter) => {
                let taken = if counter.is_semaphore { counter.count.min(1) } else { counter.count };
                counter.count -= taken;
                taken
            }
            Kind::Timer(timer) => std::mem::take(&mut timer.expirations),
            _ => return fail(EINVAL),
        };
        if taken == 0 {
            return self.wait_for_file(transfer.file, true, None);
        }
        self.notify(transfer.file, WRITABLE);
        self.update_timer_file(transfer.file);
        self.scatter(&transfer.buffers, 0, &taken.to_le_bytes()).map(|()| 8)
    }

    pub(super) fn add_to_counter(&mut self, transfer: &Transfer) -> Outcome {
        ensure(transfer.buffers.length() >= 8, EINVAL)?;
        let added = self.gather(&transfer.buffers, 0, 8)?.try_into().map_or(0, u64::from_le_bytes);
        let Kind::Event(counter) = &mut self.files[transfer.file].kind else { return fail(EINVAL) };
        ensure(added <= MAX_COUNT, EINVAL)?;
        if added > MAX_COUNT - counter.count {
            return self.wait_for_file(transfer.file, true, None);
        }
        counter.count += added;
        self.notify(transfer.file, READABLE);
        Ok(8)
    }

    pub(crate) fn timerfd_create(&mut self, clock: i32, flags: i32) -> Outcome {
        ensure(flags & !(TFD_CLOEXEC | TFD_NONBLOCK) == 0, EINVAL)?;
        let clock = self.clock_for_timers(clock).ok().flatten().ok_or(EINVAL)?;
        let timer = TimerFile { clock, deadline: None, interval: 0, expirations: 0, timer: None };
        let id = self.files.next_id();
        self.node_mut().timer_files.insert(id);
        self.install_new(Kind::Timer(timer), flags | O_RDWR)
    }

    /// Also `timerfd_gettime`, if `new` is `None`.
    pub(crate) fn timerfd_settime(&mut self, fd: i32, flags: i32, new: Option<u64>, old: u64) -> Outcome {
        only_flags(flags, TFD_TIMER_ABSTIME)?;
        let read = |at: u64| {
            Outcome::Ok((
                self.read_time(at, 1)?.min(NEVER),
                self.read_time(at.wrapping_add(16), 1)?.min(NEVER),
            ))
        };
        let (setting, file) = (new.map(read).transpose()?, self.file_at(fd)?);
        self.count_expirations(file);
        let (clocks, now) = (&self.nodes[self.current.node].clocks, self.now);
        let Kind::Timer(timer) = &mut self.files[file].kind else { return fail(EINVAL) };
        let left = timer.deadline.map_or(0, |deadline| deadline.time - clocks.read(deadline.clock, now));
        let [[a, b], [c, d]] = [timer.interval, left].map(|time| time_words(time, 1));
        if let Some((interval, time)) = setting {
            let deadline = match flags {
                TFD_TIMER_ABSTIME => Deadline { clock: timer.clock, time },
                _ => Deadline { clock: Clock::Monotonic, time: clocks.read(Clock::Monotonic, now) + time },
            };
            (timer.deadline, timer.interval, timer.expirations) =
                ((time != 0).then_some(deadline), interval, 0);
            self.update_timer_file(file);
        }
        self.offer_words(old, [a, b, c, d]).map(|()| 0)
    }

    /// Moves the deadline past the present.
    fn count_expirations(&mut self, id: FileId) {
        let file = &mut self.files[id];
        let Kind::Timer(timer) = &mut file.kind else { return };
        let Some(deadline) = timer.deadline else { return };
        if let Some(late) =
            self.nodes[file.node].clocks.read(deadline.clock, self.now).checked_sub(deadline.time)
        {
            let periods = late.checked_div(timer.interval).map(|missed| missed + 1);
            timer.expirations += periods.unwrap_or(1);
            timer.deadline = periods
                .map(|periods| Deadline { time: deadline.time + periods * timer.interval, ..deadline });
            self.notify(id, READABLE);
        }
    }

    /// As in Linux, a timer that has expired is set again only once it has been read.
    pub(crate) fn update_timer_file(&mut self, id: FileId) {
        self.count_expirations(id);
        let file = &mut self.files[id];
        let Kind::Timer(timer) = &mut file.kind else { return };
        self.timers.cancel(&mut timer.timer);
        let due = timer
            .deadline
            .filter(|_| timer.expirations == 0)
            .map(|it| self.nodes[file.node].clocks.true_time(it));
        timer.timer = due.map(|due| self.timers.set(due, Timer::Expiry(id)));
    }
}
