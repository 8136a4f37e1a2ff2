//! Finds the intervals in which this driver's skew bound may be over the plan's limit, so that they are logged as incidents.
//!
//! Only a passing state is an incident. A bound that has never been within the limit, or stays over it, would only extend
//! the load for nothing, so it is logged only if it does come back. One that keeps flapping may about double the load.

use std::time::Duration;

use clock::Exchange;
use coordination::timeouts::{CLOCK_FRESHNESS, MAX_SILENCE};
use history::{Interval, Skew, Time};

pub(crate) struct WideSkew {
    limit: Skew,
    last_two: Option<[Exchange; 2]>,
    last_narrow: Option<Time>,
    unreported_since: Option<Time>,
    reported_until: Time,
    /// How much more time may be reported.
    allowance: Duration,
}

impl WideSkew {
    pub const WHAT: &str = "the skew bound was over tester.skew_limit";

    pub fn new(limit: Duration, load: Duration) -> WideSkew {
        WideSkew {
            limit: Skew(limit.as_nanos() as u64),
            last_two: None,
            last_narrow: None,
            unreported_since: None,
            reported_until: Time(i64::MIN),
            allowance: load.max(MAX_SILENCE),
        }
    }

    /// Gives up on a bound that has been wide from the start until `now`. Returns whether some wide time will never be
    /// reported.
    pub fn gives_up(&mut self, now: Time) -> bool {
        let Some(since) = self.unreported_since else { return false };
        if self.last_narrow.is_none() && now.since(since) > CLOCK_FRESHNESS {
            self.allowance = Duration::ZERO;
        }
        self.allowance.is_zero()
    }

    /// Takes the next exchange, and returns the interval to log, if there is one.
    pub fn push(&mut self, next: Exchange) -> Option<Interval> {
        let [first, second] = self.last_two.unwrap_or([next; 2]);
        self.last_two.replace([second, next])?;
        if clock::widest_skew([first, second, next]) > self.limit {
            self.unreported_since.get_or_insert(first.stamp);
        } else {
            self.last_narrow = Some(next.stamp);
        }
        let is_passing = self.last_narrow.is_some_and(|narrow| first.stamp.since(narrow) < MAX_SILENCE);
        let from = self.unreported_since.take_if(|_| is_passing && !self.allowance.is_zero())?;
        // A long time with no exchange is an incident of another kind.
        let new = next.stamp.since(Time(from.0.max(self.reported_until.0))).min(CLOCK_FRESHNESS);
        (self.allowance, self.reported_until) = (self.allowance.saturating_sub(new), next.stamp);
        Some(Interval { from, until: next.stamp })
    }
}

#[cfg(test)]
mod tests {
    use clock::{Local, Timeline};
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    const MS: i64 = 1_000_000;
    const LIMIT: Duration = Duration::from_millis(100);

    fn exchange(sent: i64, round_trip: i64, offset: i64) -> Exchange {
        let stamp = Time(sent + round_trip / 2 + offset);
        Exchange { sent: Local(sent), received: Local(sent + round_trip), stamp, leap_ns: 0 }
    }

    #[test]
    fn every_reading_with_a_wide_bound_lies_in_a_reported_interval() {
        let mut wide_readings = 0;
        for seed in 0..200 {
            let (mut rng, mut now, mut offset) = (SmallRng::seed_from_u64(seed), 0, 0);
            let (mut watch, mut timeline, mut reported) =
                (WideSkew::new(LIMIT, Duration::MAX), Timeline::default(), Vec::new());
            for turn in 0..60 {
                let mut rarely = |most: i64| {
                    if turn < 55 && rng.random_bool(0.04) { rng.random_range(0..most) } else { 0 }
                };
                let (gap, round_trip) = (100 * MS + rarely(900_000 * MS), MS + rarely(1500 * MS));
                offset += rarely(50 * MS);
                let next = exchange(now + gap, round_trip, offset);
                now = next.received.0;
                timeline.push(next).unwrap();
                reported.extend(watch.push(next));
            }
            let bounds = (0..2000).filter_map(|_| timeline.bounds(Local(rng.random_range(0..now))));
            for wide in bounds.filter(|bounds| bounds.skew() > watch.limit) {
                wide_readings += 1;
                let holds = |it: &Interval| (it.from.0..=it.until.0).contains(&wide.middle().0);
                assert!(reported.iter().any(holds), "seed {seed}: {wide:?} is not in {reported:?}");
            }
        }
        assert!(wide_readings > 1000);
    }

    #[test]
    fn a_bound_that_keeps_flapping_does_not_extend_a_short_load_for_long() {
        let mut watch = WideSkew::new(LIMIT, Duration::from_secs(30));
        let flapping =
            (0..1000).map(|turn| exchange(turn * 500 * MS, if turn % 10 < 3 { MS } else { 400 * MS }, 0));
        let last = flapping.filter_map(|next| watch.push(next)).map(|it| it.until.0 / 1000 / MS).max();
        assert!((80..100).contains(&last.unwrap()), "{last:?}");
    }

    #[test]
    fn a_bound_that_is_always_narrow_or_always_wide_is_no_incident() {
        for round_trip in [MS, 400 * MS] {
            let mut watch = WideSkew::new(LIMIT, Duration::MAX);
            assert!((0..100).all(|turn| watch.push(exchange(turn * 500 * MS, round_trip, 0)).is_none()));
            assert_eq!(watch.gives_up(Time(50_000 * MS)), round_trip > MS);
        }
    }
}
