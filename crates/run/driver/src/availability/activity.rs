//! When this driver has recently been sending, so that the nemesis can wait out a stall.
//!
//! This is only a hint. Whether a fault or a recovery window counts is decided from the record alone.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use history::{Interval, Time};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::availability::outstanding::Outstanding;
use crate::availability::successes::RecentSuccesses;

/// A longer gap between two requests ends an interval of activity.
const MAX_GAP: Duration = Duration::from_millis(50);
/// Whatever the request rate, this many intervals reach back further than the controller's last poll.
const RECENT_INTERVALS: usize = 64;

/// A driver's latest requests, roughly placed on the run's timeline.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct RecentActivity {
    /// The intervals in which requests were sent.
    pub stretches: Vec<Interval>,
    /// The spans since the last poll in which a request was outstanding.
    pub outstanding: Vec<Interval>,
    /// What the store has served, limited to operations that are certain to be in the record.
    pub served: RecentSuccesses,
    /// The latest unbroken interval for which the log has this driver probing. It is empty while a key needs more probes,
    /// which keeps the nemesis waiting.
    pub probed: Option<Interval>,
    pub is_paused: bool,
}

#[derive(Default)]
pub struct Activity(Mutex<Sends>);

#[derive(Default)]
struct Sends {
    stretches: VecDeque<Range<Instant>>,
}

impl Activity {
    /// Notes that a request is being sent, and returns when.
    pub fn record_send(&self) -> Instant {
        let (stretches, now) = (&mut self.0.lock().stretches, Instant::now());
        if let Some(last) = stretches.back_mut().filter(|last| now - last.end < MAX_GAP) {
            last.end = now;
            return now;
        }
        if stretches.len() == RECENT_INTERVALS {
            stretches.pop_front();
        }
        stretches.push_back(now..now);
        now
    }

    /// `now` is called only if something has been sent, since the run's time may be unknown before that.
    pub fn recent(&self, outstanding: &Outstanding, now: impl FnOnce() -> Time) -> RecentActivity {
        if self.0.lock().stretches.is_empty() {
            return RecentActivity::default();
        }
        let place = placing(now());
        let place = |span: &Range<Instant>| Interval { from: place(span.start), until: place(span.end) };
        RecentActivity {
            stretches: self.0.lock().stretches.iter().map(place).collect(),
            outstanding: outstanding.take().iter().map(place).collect(),
            ..RecentActivity::default()
        }
    }

    pub fn last_send(&self) -> Option<Instant> {
        self.0.lock().stretches.back().map(|last| last.end)
    }
}

/// Converts to the run's timeline, on which it is `now`.
pub fn placing(now: Time) -> impl Fn(Instant) -> Time + Copy {
    let instant = Instant::now();
    move |then| Time(now.0 - (instant - then).as_nanos() as i64)
}
