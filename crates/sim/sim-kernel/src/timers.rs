//! All that is to happen at a later virtual time.

use std::collections::BTreeMap;

use sim_protocol::NodeIndex;

use crate::Kernel;
use crate::clock::Nanos;
use crate::files::FileId;
use crate::net::{EndId, Packet};
use crate::process::Pid;

pub enum Timer {
    Wake(Pid),
    Alarm(Pid),
    /// With its id in that process.
    Posix(Pid, i32),
    Expiry(FileId),
    Arrival(Box<Packet>),
    Retransmit(EndId),
    Idle(EndId),
    /// With how often it is still to be repeated.
    ResetHalfOpen(EndId, u8),
    SyncDue(NodeIndex),
    WriteBack(NodeIndex),
}

/// A timer's time, and a number that orders those of the same time as they were set.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct TimerKey(Nanos, u64);

#[derive(Default)]
pub struct Timers {
    pending: BTreeMap<TimerKey, Timer>,
    count: u64,
}

impl Timers {
    pub fn set(&mut self, time: Nanos, timer: Timer) -> TimerKey {
        self.count += 1;
        self.pending.insert(TimerKey(time, self.count), timer);
        TimerKey(time, self.count)
    }

    /// Does nothing to a timer that has fired.
    pub fn cancel(&mut self, key: &mut Option<TimerKey>) {
        if let Some(key) = key.take() {
            self.pending.remove(&key);
        }
    }

    pub fn next_time(&self) -> Option<Nanos> {
        self.pending.first_key_value().map(|(key, _)| key.0)
    }

    pub fn take_due(&mut self, now: Nanos) -> Option<Timer> {
        self.pending.first_entry().filter(|entry| entry.key().0 <= now).map(|entry| entry.remove())
    }
}

impl Kernel {
    pub(crate) fn fire(&mut self, timer: Timer) {
        self.charge(1);
        match timer {
            Timer::Wake(thread) => self.wake(thread),
            Timer::Alarm(process) => self.on_alarm(process),
            Timer::Posix(process, id) => self.on_posix_timer(process, id),
            Timer::Expiry(file) => self.update_timer_file(file),
            Timer::Arrival(packet) => self.receive_packet(*packet),
            Timer::Retransmit(end) => self.on_retransmit_timer(end),
            Timer::Idle(end) => self.on_idle_timer(end),
            Timer::ResetHalfOpen(end, repeats) => self.reset_half_open(end, repeats),
            Timer::SyncDue(node) => self.finish_due_syncs(node),
            Timer::WriteBack(node) => self.write_back(node),
        }
    }
}
