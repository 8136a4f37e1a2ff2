//! A node's clocks, as functions of true virtual time.

use std::time::Duration;

use node_model::drift::Drift;
use sim_protocol::ClockReading;

/// A length of time, or a time on one clock.
pub type Nanos = u64;

pub const MICROSECOND: Nanos = 1_000;
pub const MILLISECOND: Nanos = 1_000_000;
pub const SECOND: Nanos = 1_000_000_000;
/// No run gets this far, 146 years, and sums of a few such times don't overflow.
pub const NEVER: Nanos = 1 << 62;

pub fn nanos(duration: Duration) -> Nanos {
    duration.as_nanos().min(NEVER.into()) as Nanos
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Clock {
    Monotonic,
    /// The time since the boot, whose rate no fault changes.
    Raw,
    Wall,
}

/// It stays on its node's clock, so a change of that clock moves it.
#[derive(Clone, Copy, Debug)]
pub struct Deadline {
    pub clock: Clock,
    pub time: Nanos,
}

pub struct Clocks {
    /// What a correct wall clock shows at true time 0.
    start_time: Nanos,
    wall_ahead: i64,
    /// What is added to the drifting time to give the monotonic clock.
    monotonic_origin: i64,
    /// What is added to true time to give the raw clock.
    raw_origin: i64,
    drift: Drift,
}

impl Clocks {
    pub fn new(start_time: Nanos, uptime: Nanos) -> Clocks {
        let (monotonic_origin, raw_origin) = (uptime as i64, uptime as i64);
        Clocks { start_time, wall_ahead: 0, monotonic_origin, raw_origin, drift: Drift::default() }
    }

    pub fn read(&self, clock: Clock, now: Nanos) -> Nanos {
        match clock {
            Clock::Wall => self.wall_origin() + now,
            Clock::Raw => now.saturating_add_signed(self.raw_origin),
            Clock::Monotonic => self.drift.reading(now as i64).saturating_add(self.monotonic_origin) as Nanos,
        }
    }

    pub fn has_true_rate(&self, now: Nanos) -> bool {
        self.drift.is_over(now as i64)
    }

    pub fn reading(&self, now: Nanos) -> ClockReading {
        let ahead =
            |clock, origin| (self.read(clock, now) as i64).wrapping_sub(origin).wrapping_sub(now as i64);
        ClockReading {
            at: Duration::from_nanos(now),
            wall_ahead: ahead(Clock::Wall, self.start_time as i64),
            monotonic_ahead: ahead(Clock::Monotonic, self.monotonic_origin),
        }
    }

    /// The first true time at which the clock shows the deadline, unless the clock is set before that.
    pub fn true_time(&self, Deadline { clock, time }: Deadline) -> Nanos {
        let time = match clock {
            Clock::Wall => time.saturating_sub(self.wall_origin()),
            Clock::Raw => time.saturating_add_signed(-self.raw_origin),
            Clock::Monotonic if time >= NEVER => NEVER,
            Clock::Monotonic => self.drift.reaches(time as i64 - self.monotonic_origin) as Nanos,
        };
        time.min(NEVER)
    }

    pub fn set_offset(&mut self, millis: i64) {
        self.wall_ahead = millis.saturating_mul(MILLISECOND as i64);
    }

    pub fn set_rate(&mut self, now: Nanos, percent: i32) {
        self.drift = self.drift.changed(now as i64, percent);
    }

    /// Steps the monotonic clock, which only a node with no process may see.
    pub fn reboot(&mut self, now: Nanos, uptime: Nanos) {
        self.monotonic_origin = uptime as i64 - self.drift.reading(now as i64);
        self.raw_origin = uptime as i64 - now as i64;
    }

    fn wall_origin(&self) -> Nanos {
        self.start_time.saturating_add_signed(self.wall_ahead)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_deadline_is_due_at_its_true_time_and_not_before_at_any_rate() {
        for percent in [-90, -67, 0, 1, 90] {
            let mut clocks = Clocks::new(0, 5 * SECOND);
            clocks.set_rate(777, percent);
            for time in (6 * SECOND..).step_by(37).take(100) {
                let due = clocks.true_time(Deadline { clock: Clock::Monotonic, time });
                assert!(clocks.read(Clock::Monotonic, due) >= time);
                assert!(clocks.read(Clock::Monotonic, due - 1) < time);
            }
        }
    }

    #[test]
    fn a_change_of_rate_does_not_step_the_monotonic_clock() {
        let mut clocks = Clocks::new(0, 0);
        clocks.set_rate(10 * SECOND, 50);
        clocks.set_rate(20 * SECOND, -50);
        assert_eq!(clocks.read(Clock::Monotonic, 22 * SECOND), 26 * SECOND);
    }
}
