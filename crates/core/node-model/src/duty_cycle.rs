//! When a store that is starved of CPU is stopped, and the evidence that it was.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use fault_protocol::{Evidence, State};
use rand::Rng;

use crate::Observation;

/// The lengths of stops are log-uniform between these, so that they fall on both sides of a store's short timeouts.
const SHORTEST_STOP: Duration = Duration::from_millis(5);
const LONGEST_STOP: Duration = Duration::from_millis(200);
/// On a busy host, a thread may not get the CPU that it needs to stop. So only this many failures in a row refute the fault.
const MAX_FAILED_STOPS: u32 = 8;

pub struct DutyCycle {
    percent: u8,
    pub is_stopping: bool,
    /// The length of the present stop, or of the last.
    stop: Duration,
    pub switch_at: Instant,
    held_stops: u64,
    /// Since the last stop that held.
    failed_stops: u32,
}

impl DutyCycle {
    /// `None` for a share of 100%.
    pub fn new(percent: u8, now: Instant) -> Result<Option<DutyCycle>> {
        ensure!((1..=100).contains(&percent), "a store's share of the CPU must be from 1% to 100%");
        Ok((percent < 100).then_some(DutyCycle {
            percent,
            is_stopping: false,
            stop: Duration::ZERO,
            switch_at: now,
            held_stops: 0,
            failed_stops: 0,
        }))
    }

    pub fn probe(cycle: Option<&DutyCycle>, store: &State) -> Observation {
        let Some(&DutyCycle { percent, held_stops, failed_stops, .. }) = cycle else {
            return Evidence::unconfirmed("the store has all the CPU that it wants").into();
        };
        if *store != State::Running {
            store.refutation().into()
        } else if held_stops > 0 && failed_stops == 0 {
            let stops = history::count(held_stops, "stop");
            Evidence::confirmed(format!(
                "the store runs for {percent}% of the time, and no process was running at the end of {stops}"
            ))
            .into()
        } else {
            let evidence = Evidence::unconfirmed(format!(
                "the store was running at the end of its last {failed_stops} stops"
            ));
            Observation { evidence, settled: failed_stops >= MAX_FAILED_STOPS }
        }
    }

    pub fn note_stop(&mut self, has_held: bool) {
        self.held_stops += u64::from(has_held);
        self.failed_stops = if has_held { 0 } else { self.failed_stops.saturating_add(1) };
    }

    pub fn switch(&mut self, now: Instant, random: &mut impl Rng) {
        self.is_stopping = !self.is_stopping;
        if self.is_stopping {
            self.stop = match self.held_stops > 0 && self.failed_stops == 0 {
                true => {
                    SHORTEST_STOP.mul_f64(LONGEST_STOP.div_duration_f64(SHORTEST_STOP).powf(random.random()))
                }
                // A probe may be waiting. The first stop is short, and each failure gives a busy host more time.
                false => (self.stop * 2).clamp(SHORTEST_STOP, LONGEST_STOP),
            };
        }
        let run = self.stop * self.percent.into() / (100 - self.percent).into();
        self.switch_at = now + if self.is_stopping { self.stop } else { run };
    }
}
