//! When this driver has lately been sending, so that a fault that nothing met can be had again.
//!
//! It is a hint. Whether a fault counts is decided from the record alone.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use history::{Interval, Time};
use parking_lot::Mutex;
use tokio::time::Instant;

/// A longer rest between two requests ends a stretch.
const LULL: Duration = Duration::from_millis(50);
/// At any rate, this many reach back further than the controller's last poll.
const STRETCHES: usize = 64;

#[derive(Default)]
pub struct Pulse(Mutex<VecDeque<Range<Instant>>>);

impl Pulse {
    pub fn beat(&self) {
        let (mut stretches, now) = (self.0.lock(), Instant::now());
        if let Some(last) = stretches.back_mut().filter(|last| now - last.end < LULL) {
            last.end = now;
            return;
        }
        if stretches.len() == STRETCHES {
            stretches.pop_front();
        }
        stretches.push_back(now..now);
    }

    /// On the run's timeline. `now` is called only if something has been sent, for until then nobody may know it.
    pub fn stretches(&self, now: impl FnOnce() -> Time) -> Vec<Interval> {
        let stretches = self.0.lock();
        if stretches.is_empty() {
            return Vec::new();
        }
        let (time, instant) = (now(), Instant::now());
        let place = |then: Instant| Time(time.0 - (instant - then).as_nanos() as i64);
        stretches.iter().map(|each| Interval { from: place(each.start), until: place(each.end) }).collect()
    }
}
