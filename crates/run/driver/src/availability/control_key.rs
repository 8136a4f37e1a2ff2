//! The key that a paused load keeps writing and reading beside its probes, as their [control](crate::availability::waits).
//!
//! It is the key that last took a write, so it is in a shard that serves, however few of those are left. Its requests
//! come at a steady rate, so that a store which serves in bursts fails them between the bursts too.

use std::time::Duration;

use adapters::Key;
use tokio::time::Instant;

/// How many requests the key gets in the time of one limit.
const REQUESTS_A_LIMIT: u32 = 256;

pub struct ControlKey {
    /// `None` once a write of it has failed.
    writable: Option<Key>,
    /// The last control that was written, so that no value goes unread and no queue grows. Else any key that was read.
    readable: Option<Key>,
    has_unread_write: bool,
    was_write: bool,
    /// When the request in flight was issued. There is only one, so that a store that hangs leaves the workers to the probes.
    in_flight: Option<(Key, Instant)>,
    due: Instant,
    interval: Duration,
}

/// The next request of a [`ControlKey`].
pub enum Control {
    Read(Key),
    Write(Key),
    WriteAnyKey,
}

impl ControlKey {
    pub fn new(limit: Duration, now: Instant) -> ControlKey {
        let (writable, readable, has_unread_write, was_write, in_flight) = Default::default();
        ControlKey {
            writable,
            readable,
            has_unread_write,
            was_write,
            in_flight,
            due: now,
            interval: limit / REQUESTS_A_LIMIT,
        }
    }

    /// Writes and reads take turns.
    pub fn take_due(&mut self, now: Instant) -> Option<Control> {
        (self.in_flight.is_none() && now >= self.due).then_some(())?;
        (self.due, self.was_write) = (now + self.interval, !self.was_write);
        match self.was_write {
            true => Some(self.writable.map_or(Control::WriteAnyKey, Control::Write)),
            false => self.readable.map(Control::Read),
        }
    }

    pub fn issued(&mut self, key: Key, now: Instant) {
        (self.in_flight, self.has_unread_write) = (Some((key, now)), false);
    }

    /// Call it for each request for a key that may be written at will.
    pub fn settled(&mut self, key: Key, issued: Instant, is_write: bool, is_ok: bool) {
        let is_control = self.in_flight.take_if(|sent| *sent == (key, issued)).is_some();
        let last = if is_write { &mut self.writable } else { &mut self.readable };
        if !is_ok {
            last.take_if(|last| *last == key);
        } else if is_write || !self.has_unread_write {
            *last = Some(key);
        }
        // An adapter that has never read may be unable to.
        if is_control && is_write && is_ok && self.readable.is_some() {
            (self.readable, self.has_unread_write) = (Some(key), true);
        }
    }
}
