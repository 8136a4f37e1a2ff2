//! The time at which the daemon's timer thread next wakes.
//!
//! Waking a thread costs more than serving a request. A `timerfd`'s deadline can be moved without waking the thread that
//! waits for it, and a condition variable's can't.

use std::sync::Mutex;
use std::time::{Duration, Instant};

use nix::sys::timerfd::{ClockId, Expiration, TimerFd, TimerFlags, TimerSetTimeFlags};

use super::fail;
use crate::lock;

/// Change it only with the disk locked, so that no deadline replaces an earlier one unseen.
pub struct Alarm {
    timer: TimerFd,
    due: Mutex<Instant>,
}

impl Alarm {
    pub fn new() -> nix::Result<Alarm> {
        let timer = TimerFd::new(ClockId::CLOCK_MONOTONIC, TimerFlags::TFD_CLOEXEC)?;
        Ok(Alarm { timer, due: Mutex::new(Instant::now()) })
    }

    pub fn set(&self, due: Instant) {
        *lock(&self.due) = due;
        // Zero would disarm the timer.
        let wait = due.saturating_duration_since(Instant::now()).max(Duration::from_nanos(1));
        (self.timer.set(Expiration::OneShot(wait.into()), TimerSetTimeFlags::empty()))
            .unwrap_or_else(|error| fail(error));
    }

    pub fn bring_forward(&self, due: Instant) {
        if due < *lock(&self.due) {
            self.set(due);
        }
    }

    pub fn wait(&self) {
        self.timer.wait().unwrap_or_else(|error| fail(error));
    }
}
