//! A node whose clocks all run a whole number of times faster, for as long as it exists.
//!
//! The speed is applied on top of a drift and beneath a jump, so clock faults need no code of their own for it. Every node
//! counts its gain from one instant of the true wall clock. So their clocks agree, and a restart sets none back.

use std::time::UNIX_EPOCH;

use anyhow::{Result, ensure};

use crate::{ClockSpeed, MAX_CLOCK_SPEED};

/// With this, the wall clock's nanoseconds stay within 63 bits.
const MAX_AGE: i64 = 365 * 24 * 3600 * 1_000_000_000;

/// Maps the nanoseconds of one clock to those of its faster form. The shim has its own copy of [`Scale::reading`].
#[derive(Clone, Copy, Debug)]
pub struct Scale {
    pub factor: i64,
    /// The one time at which the two agree.
    pub origin: i64,
}

#[derive(Clone, Copy, Debug)]
pub struct Speed {
    pub wall: Scale,
    pub monotonic: Scale,
}

impl Scale {
    pub fn reading(self, unscaled: i64) -> i64 {
        (unscaled - self.origin).saturating_mul(self.factor).saturating_add(self.origin)
    }

    /// The unscaled time by which the faster clock has reached `reading`.
    pub fn reaches(self, reading: i128) -> i128 {
        i128::from(self.origin) + self.shorten(reading - i128::from(self.origin))
    }

    pub fn shorten(self, length: i128) -> i128 {
        (length + i128::from(self.factor - 1)).div_euclid(self.factor.into())
    }
}

impl Speed {
    /// `wall` and `monotonic` are the true clocks now.
    pub fn new(speed: Option<ClockSpeed>, wall: i64, monotonic: i64) -> Result<Speed> {
        let (factor, origin) = match speed {
            None => (1, wall),
            Some(ClockSpeed { factor, origin }) => {
                (factor, origin.duration_since(UNIX_EPOCH)?.as_nanos().try_into()?)
            }
        };
        ensure!(
            (1..=MAX_CLOCK_SPEED).contains(&factor),
            "clocks can run from 1 to {MAX_CLOCK_SPEED} times as fast"
        );
        ensure!(
            (wall - origin).abs() < MAX_AGE,
            "this machine's clock is over a year from the run's; set it"
        );
        let scale = |origin| Scale { factor: factor.into(), origin };
        Ok(Speed { wall: scale(origin), monotonic: scale(monotonic - (wall - origin).max(0)) })
    }

    pub fn is_true(self) -> bool {
        self.wall.factor == 1
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_deadline_is_met_exactly_on_either_side_of_the_origin() {
        for (factor, deadline) in (1..=16).flat_map(|factor| (900..1100).map(move |it| (factor, it))) {
            let scale = Scale { factor, origin: 1000 };
            let due = scale.reaches(deadline.into()) as i64;
            assert!(
                scale.reading(due - 1) < deadline && deadline <= scale.reading(due),
                "{scale:?} {deadline}"
            );
        }
    }
}
