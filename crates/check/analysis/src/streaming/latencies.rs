//! Counts the operations that met the plan's limit on latency, exactly. The charts' histogram is too coarse for a verdict.

use std::time::Duration;

use history::{Interval, Op, Outcome, Time};
use plan::Objectives;
use rustc_hash::FxHashMap;
use verdict::{Coverage, CoverageQuestions, Latencies, Sent, Stalls};

pub(crate) struct LatencyCounts {
    limit: Duration,
    timeout: Duration,
    /// The writes, and the reads.
    classes: [Class; 2],
}

#[derive(Default)]
struct Class {
    by_tick: FxHashMap<i64, Tick>,
    stalls: Stalls,
}

/// The operations that began in one tick.
#[derive(Default)]
struct Tick {
    counts: Latencies,
    /// How many of the slow ones were in time by a slewing clock.
    barely_over: u64,
    /// When the last of the slow ones ended or timed out.
    slow_until: Option<i64>,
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
        let Class { by_tick, stalls } = &mut self.classes[usize::from(op.call.observes())];
        let tick = op.start.0 >> Stalls::TICK_BITS;
        let overdue =
            |waited: Duration| tick..(op.start + waited.saturating_sub(self.limit)).0 >> Stalls::TICK_BITS;
        let Tick { counts, barely_over, slow_until } = by_tick.entry(tick).or_default();
        match op.outcome {
            Outcome::Ok { end, .. } if end.since(op.start) <= self.limit => {
                counts.within += 1;
                stalls.note_prompt(tick);
            }
            Outcome::Ok { end, .. } => {
                counts.over += 1;
                *barely_over += u64::from(end.since(op.start) <= Objectives::by_a_slewing_clock(self.limit));
                *slow_until = Some(end.0).max(*slow_until);
                // Only a driver that stood still waits for longer than its timeout.
                stalls.note_waiting(overdue(end.since(op.start).min(self.timeout)), true);
            }
            Outcome::Unknown => {
                counts.unknown += 1;
                *slow_until = Some((op.start + self.timeout).0).max(*slow_until);
                stalls.note_waiting(overdue(self.timeout), false);
            }
            Outcome::Failed => stalls.note_prompt(tick),
        }
    }

    pub fn conclude(self, questions: &CoverageQuestions, coverage: &mut Coverage) {
        coverage.stalls = self.classes.map(|mut class| {
            class.allow_for_slews(&questions.slewed);
            coverage.unexplained_latencies += class.unexplained(questions, self.limit);
            class.stalls.fault_free =
                class.add_up(&questions.fault_free, self.limit, &mut coverage.all_latencies);
            class.stalls.timed = class.add_up(&questions.timed, self.limit, &mut coverage.latencies);
            class.stalls
        });
    }
}

impl Class {
    fn allow_for_slews(&mut self, slewed: &[Interval]) {
        for tick in slewed.iter().flat_map(|it| Stalls::ticks(it, Duration::ZERO)) {
            if let Some(Tick { counts, barely_over: in_time @ 1.., .. }) = self.by_tick.get_mut(&tick) {
                (counts.within, counts.over) = (counts.within + *in_time, counts.over - *in_time);
                *in_time = 0;
                self.stalls.note_prompt(tick);
            }
        }
    }

    /// The ticks whose operations had their whole `limit` within one of the `intervals`.
    fn ticks(&self, intervals: &[Interval], limit: Duration) -> impl Iterator<Item = (i64, &Tick)> {
        let ticks = intervals.iter().flat_map(move |it| Stalls::ticks(it, limit));
        ticks.filter_map(|tick| Some((tick, self.by_tick.get(&tick)?)))
    }

    fn add_up(&self, intervals: &[Interval], limit: Duration, sum: &mut Latencies) -> Sent {
        let mut sent = Sent::default();
        for (_, &Tick { counts, .. }) in self.ticks(intervals, limit) {
            *sum += counts;
            *if counts.within == 0 { &mut sent.in_silence } else { &mut sent.otherwise } += counts.total();
        }
        sent
    }

    fn unexplained(&self, questions: &CoverageQuestions, limit: Duration) -> Latencies {
        let mut sum = Latencies::default();
        for (tick, &Tick { counts, slow_until, .. }) in self.ticks(&questions.fault_free, limit) {
            let wait = slow_until.map(|until| Interval { from: Stalls::time(tick), until: Time(until) });
            sum += match wait.is_some_and(|wait| questions.lags_explain(wait, limit)) {
                true => Latencies { within: counts.within, ..Latencies::default() },
                false => counts,
            };
        }
        sum
    }
}
