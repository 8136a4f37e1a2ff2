//! The rate of a node's monotonic clock, and the evidence that the store was given it.

use std::time::Duration;

use anyhow::{Result, ensure};

use super::page::Page;
use crate::channel::Observation;
use crate::{Evidence, MAX_CLOCK_RATE_PERCENT, State};

/// Over less time than this since the change, rounding would spoil the measured rate.
const MIN_BASELINE: i64 = 10_000;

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

    pub fn probe(&self, expected: i32, page: &Page, store: State) -> Observation {
        if expected != self.percent {
            return Evidence::unconfirmed(format!("the clock's rate is set to {:+}%", self.percent)).into();
        }
        let drift = page.drift();
        let slew = match Duration::from_nanos(drift.span.unsigned_abs()) {
            Duration::ZERO => "the clock runs true".to_owned(),
            span => format!("the clock slews back to true time within {span:.1?}"),
        };
        let Some((at, given)) = page.rate_witness(drift.from + MIN_BASELINE) else {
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
            _ if !page.holds_its_drift() => {
                Evidence::unconfirmed("something else has changed the clock's rate")
            }
            _ if given != drift.reading(at) => Evidence::unconfirmed(seen),
            0 => Evidence::confirmed(format!("{seen}, as {slew}")),
            _ => Evidence::confirmed(seen),
        })
    }
}
