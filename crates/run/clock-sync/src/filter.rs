//! Filters out exchanges with a slow round trip.
//!
//! One slow exchange sets the skew bound of a whole run, whereas skipping it adds only a little drift. So the
//! slower the best exchange so far, the longer the follower keeps trying for a faster one.

use std::time::Duration;

/// A slow exchange is held back for this multiple of its round trip, within the limits below.
const HOLD_FACTOR: u32 = 50;
const MIN_HOLD: Duration = Duration::from_millis(500);
const MAX_HOLD: Duration = Duration::from_secs(3);
const JITTER: Duration = Duration::from_micros(200);

/// Learns what round trip is usual.
#[derive(Default)]
pub struct RoundTripFilter {
    usual: Option<Duration>,
}

impl RoundTripFilter {
    /// Whether to accept `round_trip`, after trying for `so_far`.
    pub fn admits(&mut self, round_trip: Duration, so_far: Duration) -> bool {
        let usual = self.usual.unwrap_or(round_trip);
        let hold = (round_trip * HOLD_FACTOR).clamp(MIN_HOLD, MAX_HOLD);
        let admitted = round_trip <= usual * 2 + JITTER || so_far > hold;
        if admitted {
            self.usual = Some((usual * 3 + round_trip) / 4);
        }
        admitted
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn ms(millis: u64) -> Duration {
        Duration::from_millis(millis)
    }

    fn used_to(round_trip: Duration) -> RoundTripFilter {
        let mut filter = RoundTripFilter::default();
        assert!(filter.admits(round_trip, round_trip), "the first has nothing to be compared with");
        filter
    }

    #[test]
    fn a_machine_that_stalls_for_a_second_does_not_settle_for_the_slow_exchange_that_follows() {
        let mut filter = used_to(ms(2));
        assert!(!filter.admits(ms(130), ms(1000)));
        assert!(filter.admits(ms(3), ms(1020)));
    }

    #[test]
    fn a_slightly_slow_exchange_is_held_back_only_briefly() {
        let mut filter = used_to(ms(2));
        assert!(!filter.admits(ms(6), ms(400)));
        assert!(filter.admits(ms(6), ms(600)));
    }

    #[test]
    fn a_link_that_stays_slow_becomes_the_usual() {
        let mut filter = used_to(ms(2));
        for _ in 0..3 {
            assert!(filter.admits(ms(200), MAX_HOLD + ms(1)));
        }
        assert!(filter.admits(ms(200), ms(400)));
    }
}
