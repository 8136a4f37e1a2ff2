//! The settings that a node's clocks can have, and the evidence that the store was given them.

use std::time::Duration;

use anyhow::{Result, ensure};
use fault_protocol::{Circumstance, Clock, Condition, Evidence, MAX_CLOCK_RATE_PERCENT, State};

use crate::Observation;
use crate::drift::Drift;

/// Keeps the shifted time after 1970, and its nanoseconds within 63 bits.
const FURTHEST_MILLIS: i64 = 50 * 365 * 24 * 3_600_000;
const SHORTEST_PERIOD: Duration = Duration::from_millis(1);
const LONGEST_PERIOD: Duration = Duration::from_secs(60);
/// How long a running store is given to read its clock.
const CLOCK_READ_TIMEOUT: Duration = Duration::from_secs(5);
/// Over less time than this since the change, rounding would spoil the measured rate.
const MIN_BASELINE: i64 = 10_000;

/// How long a probe is repeated while it is not settled.
pub fn probe_timeout(condition: Condition) -> Duration {
    match condition {
        Condition::Clock(Clock::Strobe { period, .. }) => CLOCK_READ_TIMEOUT.saturating_add(period),
        _ => CLOCK_READ_TIMEOUT,
    }
}

/// The offset in milliseconds, and the period of a strobe. Refuses a setting that could not be carried out.
pub fn offset_and_period(setting: Clock) -> Result<(i64, Option<Duration>)> {
    let (millis, period) = match setting {
        Clock::True => (0, None),
        Clock::Offset { millis } => (millis, None),
        Clock::Strobe { millis, period } => (millis, Some(period)),
    };
    ensure!(
        (-FURTHEST_MILLIS..=FURTHEST_MILLIS).contains(&millis),
        "a clock can be shifted by at most 50 years"
    );
    ensure!(millis != 0 || setting == Clock::True, "a clock offset must not be 0");
    ensure!(
        period.is_none_or(|period| (SHORTEST_PERIOD..=LONGEST_PERIOD).contains(&period)),
        "a strobe's period must be from {SHORTEST_PERIOD:?} to {LONGEST_PERIOD:?}"
    );
    Ok((millis, period))
}

/// A store that waits for a stalled sync may read no clock, like a paused one. As for that one, a heal needs no witness.
/// If the store has other threads, one of them is still worth waiting for. An injection always waits, as the sync may end.
pub fn while_stalled(is_heal: bool, threads: usize) -> Observation {
    let evidence = Evidence::new(is_heal, "the store has read no clock, and waits for its slow disk");
    Observation { evidence: evidence.with(Circumstance::WaitsForDisk), settled: is_heal && threads == 1 }
}

/// How often the store has been observed reading the shifted time and the true time since the wall clock was set.
#[derive(Clone, Copy, Default)]
pub struct Witnessed {
    shifted: u64,
    true_time: u64,
}

impl Witnessed {
    pub fn note(&mut self, is_shifted: bool) {
        *if is_shifted { &mut self.shifted } else { &mut self.true_time } += 1;
    }

    /// `all` says which processes have the clock.
    pub fn probe(self, expected: Clock, store: &State, all: &str) -> Observation {
        let Witnessed { shifted, true_time } = self;
        let seen = match expected {
            Clock::True if true_time > 0 => "the store's own thread was given the true time".to_owned(),
            Clock::True if *store != State::Running => {
                format!("the offset is gone, and {}", store.describe())
            }
            Clock::Offset { millis } if shifted > 0 => {
                format!("the store's own thread was given a time {millis:+} ms from the truth; {all}")
            }
            Clock::Strobe { millis, .. } if shifted > 0 && true_time > 0 => format!(
                "the store's own threads saw {shifted} jumps of {millis:+} ms and {true_time} back; {all}"
            ),
            _ => {
                let detail = format!("no thread has read a clock since it was set, and {}", store.describe());
                return Observation {
                    evidence: store.explaining(Evidence::unconfirmed(detail)),
                    settled: *store != State::Running,
                };
            }
        };
        Evidence::confirmed(seen).into()
    }
}

/// The rate of the monotonic clock.
#[derive(Default)]
pub struct Rate {
    percent: i32,
}

impl Rate {
    pub fn set(&mut self, percent: i32) -> Result<()> {
        ensure!(
            percent.unsigned_abs() <= MAX_CLOCK_RATE_PERCENT,
            "a clock can be at most {MAX_CLOCK_RATE_PERCENT}% fast or slow"
        );
        self.percent = percent;
        Ok(())
    }

    /// `witness` gives the true time of a reading from some time on, and what the store was given. `is_intact` if nothing
    /// else has changed the clock.
    pub fn probe(
        &self,
        expected: i32,
        drift: Drift,
        witness: impl FnOnce(i64) -> Option<(i64, i64)>,
        is_intact: bool,
        store: State,
    ) -> Observation {
        if expected != self.percent {
            return Evidence::unconfirmed(format!("the clock's rate is set to {:+}%", self.percent)).into();
        }
        let slew = match Duration::from_nanos(drift.span.unsigned_abs()) {
            Duration::ZERO => "the clock runs true".to_owned(),
            span => format!("the clock slews back to true time within {span:.1?}"),
        };
        let Some((at, given)) = witness(drift.from + MIN_BASELINE) else {
            if expected == 0 && store != State::Running {
                return Evidence::confirmed(format!("{slew}, and {}", store.describe())).into();
            }
            let detail =
                format!("no thread has read a clock since its rate was set, and {}", store.describe());
            return Observation {
                evidence: store.explaining(Evidence::unconfirmed(detail)),
                settled: store != State::Running,
            };
        };
        let percent = 100.0 * ((given - drift.from - drift.ahead) as f64 / (at - drift.from) as f64 - 1.0);
        let seen = format!("the store's own thread saw its monotonic clock run at {percent:+.1}%");
        Observation::from(match expected {
            _ if !is_intact => Evidence::unconfirmed("something else has changed the clock's rate"),
            _ if given != drift.reading(at) => Evidence::unconfirmed(seen),
            0 => Evidence::confirmed(format!("{seen}, as {slew}")),
            _ => Evidence::confirmed(seen),
        })
    }
}
