//! The offset of a node's monotonic clock from the true one, as a function of true time.
//!
//! A monotonic clock can't be stepped back, and a step forward would break a lease that is safe under the rate
//! that the store tolerates. So a heal slews, as NTP does: the clock runs the other way by as much, until it is
//! true again. Only then can the store's deadlines go to the kernel unchanged.

/// A rate is the nanoseconds gained in each true one, as a fixed-point number with this many fractional bits.
pub const RATE_BITS: u32 = 32;
const ONE: i128 = 1 << RATE_BITS;

/// A linear drift. Times are nanoseconds on the true monotonic clock. The shim has its own copy of
/// [`Drift::reading`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Drift {
    pub from: i64,
    /// How far ahead the clock is at `from`.
    pub ahead: i64,
    pub rate: i64,
    /// For how long after `from` the rate holds.
    pub span: i64,
}

impl Drift {
    /// Carries on from `now` with no step, `percent` fast. With 0, it slews until the clock is true.
    pub fn changed(self, now: i64, percent: i32) -> Drift {
        let ahead = self.reading(now) - now;
        if percent != 0 {
            return Drift { from: now, ahead, rate: rate_of(percent), span: i64::MAX };
        }
        let would_crawl =
            ahead > 0 && self.rate.abs() > rate_of(fault_protocol::STEEPEST_SLEW_PERCENT.into());
        let speed =
            if would_crawl { rate_of(fault_protocol::GENTLE_SLEW_PERCENT.into()) } else { self.rate.abs() };
        let span = (i128::from(ahead.abs()) * ONE).checked_div(speed.into()).unwrap_or(0);
        Drift { from: now, ahead, rate: -ahead.signum() * speed, span: span as i64 }
    }

    /// What the node's clock reads at the true time `now`.
    pub fn reading(self, now: i64) -> i64 {
        let elapsed = now.saturating_sub(self.from).clamp(0, self.span);
        let gained = (i128::from(elapsed) * i128::from(self.rate)) >> RATE_BITS;
        now.saturating_add(self.ahead).saturating_add(gained as i64)
    }

    /// The true time by which the node's clock has reached `reading`.
    pub fn reaches(self, reading: i64) -> i64 {
        let (to_go, speed) =
            (i128::from(reading) - i128::from(self.from + self.ahead), ONE + i128::from(self.rate));
        let at_rate = (to_go * ONE + speed - 1).div_euclid(speed).clamp(0, self.span.into());
        let covered = at_rate + ((at_rate * i128::from(self.rate)) >> RATE_BITS);
        let rest = if at_rate == self.span.into() || to_go < 0 { to_go - covered } else { 0 };
        (i128::from(self.from) + at_rate + rest).clamp(0, i64::MAX.into()) as i64
    }

    /// Whether the clock is true from `now` on, but for a nanosecond of rounding.
    pub fn is_over(self, now: i64) -> bool {
        now - self.from >= self.span
    }
}

fn rate_of(percent: i32) -> i64 {
    (i128::from(percent) * ONE / 100) as i64
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    #[test]
    fn the_clock_never_steps_and_deadlines_are_met_exactly() {
        let (mut rng, mut drift, mut now) = (ChaCha8Rng::seed_from_u64(1), Drift::default(), 1 << 40);
        for _ in 0..100_000 {
            let percent = if rng.random() { 0 } else { rng.random_range(-90..=90) };
            let changed = drift.changed(now, percent);
            assert_eq!(changed.reading(now), drift.reading(now));
            drift = changed;

            let deadline = drift.reading(now) + rng.random_range(1..5_000_000_000);
            let due = drift.reaches(deadline);
            assert!(
                drift.reading(due - 1) < deadline && deadline <= drift.reading(due),
                "{drift:?} {deadline}"
            );
            now += rng.random_range(0..3_000_000_000);
            assert!(!drift.is_over(now) || (drift.reading(now) - now).abs() <= 1, "{drift:?}");
        }
        assert!(drift.reaches(i64::MAX) > now);
    }

    #[test]
    fn a_clock_that_ran_very_fast_does_not_crawl_after_any_heal() {
        let fast = Drift::default().changed(0, 90);
        for fault in [fast, fast.changed(1_000_000, -90)] {
            let healed = fault.changed(1_100_000, 0);
            assert!((healed.reading(2_100_000) - healed.reading(1_100_000) - 900_000).abs() <= 1);
            assert!(healed.is_over(11_100_000));
        }
    }

    #[test]
    fn a_heal_takes_as_long_as_the_fault_did() {
        for percent in [-10, 10] {
            let fault = Drift::default().changed(1000, percent);
            assert!((fault.reading(1_001_000) - 1_001_000 - 10_000 * i64::from(percent)).abs() <= 1);
            let healed = fault.changed(1_001_000, 0);
            assert!(!healed.is_over(2_000_000) && healed.is_over(2_002_000));
        }
    }
}
