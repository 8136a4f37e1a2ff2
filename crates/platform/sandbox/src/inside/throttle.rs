//! Starves a store of CPU, by stopping it for most of the time.
//!
//! That is what a container's CPU quota or a busy hypervisor does. A real quota needs root and a controller that the host may
//! not delegate. Rival load would waste a core, and would stall the tester's own processes, which counts as a sick host.
//!
//! Init goes on serving a stopped store as it does a paused one. Whatever needs the store to run [lifts](Throttle::lift) the stop
//! first, and the stop is imposed again before init sleeps.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use rand::Rng;

use super::pause::Freezer;
use crate::channel::Observation;
use crate::{Evidence, State};

/// The lengths of stops are log-uniform between these, so that they fall on both sides of a store's short timeouts.
const SHORTEST_STOP: Duration = Duration::from_millis(5);
const LONGEST_STOP: Duration = Duration::from_millis(200);
/// On a busy host, a thread may not get the CPU that it needs to stop. So only this many failures in a row refute the fault.
const MAX_FAILED_STOPS: u32 = 8;

pub struct Throttle {
    freezer: Arc<Freezer>,
    cycle: Option<DutyCycle>,
    is_imposed: bool,
}

struct DutyCycle {
    percent: u8,
    is_stopping: bool,
    /// The length of the present stop, or of the last.
    stop: Duration,
    switch_at: Instant,
    held_stops: u64,
    /// Since the last stop that held.
    failed_stops: u32,
}

impl Throttle {
    pub fn new(freezer: Arc<Freezer>) -> Throttle {
        Throttle { freezer, cycle: None, is_imposed: false }
    }

    pub fn set(&mut self, percent: u8) -> Result<()> {
        ensure!((1..=100).contains(&percent), "a store's share of the CPU must be from 1% to 100%");
        self.cycle = (percent < 100).then(|| DutyCycle {
            percent,
            is_stopping: false,
            stop: Duration::ZERO,
            switch_at: Instant::now(),
            held_stops: 0,
            failed_stops: 0,
        });
        self.lift()
    }

    pub fn next_switch(&self, store: &State) -> Option<Instant> {
        self.cycle.as_ref().filter(|_| *store == State::Running).map(|cycle| cycle.switch_at)
    }

    pub fn is_imposed(&self) -> bool {
        self.is_imposed
    }

    /// Lets the store run until the next [`enforce`](Self::enforce).
    pub fn lift(&mut self) -> Result<()> {
        if std::mem::take(&mut self.is_imposed) { self.freezer.release() } else { Ok(()) }
    }

    pub fn enforce(&mut self, store: &State) -> Result<()> {
        let Some(cycle) = self.cycle.as_mut().filter(|_| *store == State::Running) else {
            return self.lift();
        };
        if cycle.switch_at <= Instant::now() {
            if self.is_imposed {
                cycle.note_stop(self.freezer.holds_all()?);
            }
            cycle.switch();
        }
        if !cycle.is_stopping {
            return self.lift();
        }
        if std::mem::replace(&mut self.is_imposed, true) { Ok(()) } else { self.freezer.begin() }
    }

    pub fn probe(&self, store: &State) -> Observation {
        let Some(DutyCycle { percent, held_stops, failed_stops, .. }) = self.cycle else {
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
}

impl DutyCycle {
    fn note_stop(&mut self, has_held: bool) {
        self.held_stops += u64::from(has_held);
        self.failed_stops = if has_held { 0 } else { self.failed_stops.saturating_add(1) };
    }

    fn switch(&mut self) {
        self.is_stopping = !self.is_stopping;
        if self.is_stopping {
            self.stop = match self.held_stops > 0 && self.failed_stops == 0 {
                true => SHORTEST_STOP
                    .mul_f64(LONGEST_STOP.div_duration_f64(SHORTEST_STOP).powf(rand::rng().random())),
                // A probe may be waiting. The first stop is short, and each failure gives a busy host more time.
                false => (self.stop * 2).clamp(SHORTEST_STOP, LONGEST_STOP),
            };
        }
        let run = self.stop * self.percent.into() / (100 - self.percent).into();
        self.switch_at = Instant::now() + if self.is_stopping { self.stop } else { run };
    }
}
