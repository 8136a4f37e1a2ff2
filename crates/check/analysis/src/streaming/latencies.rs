//! Counts the operations that met the plan's limit on latency, exactly. The charts' histogram is too coarse for a verdict.

use std::time::Duration;

use history::{Interval, Op, Outcome, Time};
use rustc_hash::FxHashMap;
use verdict::Latencies;

use crate::streaming::outcomes::{TICK_BITS, inside};

pub(crate) struct LatencyCounts {
    limit: Duration,
    by_tick: FxHashMap<i64, Latencies>,
}

impl LatencyCounts {
    pub fn new(limit: Duration) -> LatencyCounts {
        LatencyCounts { limit, by_tick: FxHashMap::default() }
    }

    pub fn note(&mut self, op: &Op) {
        // A poll waits for a message for as long as its client likes.
        if op.call.is_buffered() {
            return;
        }
        let counts = self.by_tick.entry(op.start.0 >> TICK_BITS).or_default();
        match op.outcome {
            Outcome::Ok { end, .. } if end.since(op.start) <= self.limit => counts.within += 1,
            Outcome::Ok { .. } => counts.over += 1,
            Outcome::Unknown => counts.unknown += 1,
            Outcome::Failed => {}
        }
    }

    /// The operations whose whole limit lay within one of the `intervals`.
    pub fn during(&self, intervals: &[Interval]) -> Latencies {
        let limit = self.limit.as_nanos() as i64;
        let ticks =
            intervals.iter().flat_map(|it| inside(Interval { until: Time(it.until.0 - limit), ..*it }));
        let mut sum = Latencies::default();
        ticks.filter_map(|tick| self.by_tick.get(&tick)).for_each(|counts| sum += *counts);
        sum
    }
}
