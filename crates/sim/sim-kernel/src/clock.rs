//! A node's clocks, as functions of true virtual time.

use std::time::Duration;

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
    Wall,
}

/// It stays on its node's clock, so a change of that clock moves it.
#[derive(Clone, Copy, Debug)]
pub struct Deadline {
    pub clock: Clock,
    pub time: Nanos,
}

pub struct Clocks {
    /// The wall clock at true time 0.
    wall_origin: Nanos,
    /// The true time of the last change of rate, and the monotonic clock then.
    anchor: (Nanos, Nanos),
    /// The monotonic clock's rate, where 100 is correct.
    percent: u64,
}

impl Clocks {
    pub fn new(wall_origin: Nanos, uptime: Nanos) -> Clocks {
        Clocks { wall_origin, anchor: (0, uptime), percent: 100 }
    }

    pub fn read(&self, clock: Clock, now: Nanos) -> Nanos {
        let elapsed = now - self.anchor.0;
        match clock {
            Clock::Wall => self.wall_origin + now,
            Clock::Monotonic => {
                self.anchor.1 + elapsed / 100 * self.percent + elapsed % 100 * self.percent / 100
            }
        }
    }

    /// The first true time at which the clock shows the deadline, unless the clock is set before that.
    pub fn true_time(&self, deadline: Deadline) -> Nanos {
        let time = match deadline.clock {
            Clock::Wall => deadline.time.saturating_sub(self.wall_origin).into(),
            Clock::Monotonic => {
                let ahead = u128::from(deadline.time.saturating_sub(self.anchor.1));
                u128::from(self.anchor.0) + (ahead * 100).div_ceil(self.percent.into())
            }
        };
        time.min(NEVER.into()) as Nanos
    }

    pub fn set(&mut self, now: Nanos, wall_origin: Nanos, percent: u64) {
        *self = Clocks { wall_origin, anchor: (now, self.read(Clock::Monotonic, now)), percent };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_deadline_is_due_at_its_true_time_and_not_before_at_any_rate() {
        for percent in [10, 33, 100, 101, 190] {
            let mut clocks = Clocks::new(0, 5 * SECOND);
            clocks.set(777, 0, percent);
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
        clocks.set(10 * SECOND, 0, 150);
        clocks.set(20 * SECOND, 0, 50);
        assert_eq!(clocks.read(Clock::Monotonic, 22 * SECOND), 26 * SECOND);
    }
}
