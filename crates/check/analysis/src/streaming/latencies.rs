//! Counts the operations that met the plan's limit on latency, exactly. The charts' histogram is too coarse for a verdict.

use std::time::Duration;

use history::{Interval, Op, Outcome};
use rustc_hash::FxHashMap;
use verdict::{Coverage, CoverageQuestions, Latencies, Sent, Stalls};

use crate::streaming::service::observes;

pub(crate) struct LatencyCounts {
    limit: Duration,
    timeout: Duration,
    /// The writes, and the reads.
    classes: [Class; 2],
}

#[derive(Default)]
struct Class {
    by_tick: FxHashMap<i64, Latencies>,
    stalls: Stalls,
}

impl LatencyCounts {
    pub fn new(limit: Duration, timeout: Duration) -> LatencyCounts {
        LatencyCounts { limit, timeout, classes: Default::default() }
    }

    pub fn note(&mut self, op: &Op) {
        // A poll waits for a message for as long as its client likes.
        if op.call.is_buffered() {
            return;
        }
        let Class { by_tick, stalls } = &mut self.classes[usize::from(observes(&op.call))];
        let tick = op.start.0 >> Stalls::TICK_BITS;
        let overdue =
            |waited: Duration| tick..(op.start + waited.saturating_sub(self.limit)).0 >> Stalls::TICK_BITS;
        let counts = by_tick.entry(tick).or_default();
        match op.outcome {
            Outcome::Ok { end, .. } if end.since(op.start) <= self.limit => {
                counts.within += 1;
                stalls.note_prompt(tick);
            }
            Outcome::Ok { end, .. } => {
                counts.over += 1;
                // Only a driver that stood still waits for longer than its timeout.
                stalls.note_waiting(overdue(end.since(op.start).min(self.timeout)), true);
            }
            Outcome::Unknown => {
                counts.unknown += 1;
                stalls.note_waiting(overdue(self.timeout), false);
            }
            Outcome::Failed => stalls.note_prompt(tick),
        }
    }

    pub fn conclude(self, questions: &CoverageQuestions, coverage: &mut Coverage) {
        coverage.stalls = self.classes.map(|mut class| {
            class.stalls.fault_free =
                class.add_up(&questions.fault_free, self.limit, &mut coverage.all_latencies);
            class.stalls.timed = class.add_up(&questions.timed, self.limit, &mut coverage.latencies);
            class.stalls
        });
    }
}

impl Class {
    /// Adds the operations whose whole `limit` lay within one of the `intervals` to `sum`.
    fn add_up(&self, intervals: &[Interval], limit: Duration, sum: &mut Latencies) -> Sent {
        let (ticks, mut sent) = (intervals.iter().flat_map(|it| Stalls::ticks(it, limit)), Sent::default());
        for &counts in ticks.filter_map(|tick| self.by_tick.get(&tick)) {
            *sum += counts;
            *if counts.within == 0 { &mut sent.in_silence } else { &mut sent.otherwise } += counts.total();
        }
        sent
    }
}
