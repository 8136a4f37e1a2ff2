//! Starves a store of CPU, by stopping it for most of the time.
//!
//! That is what a container's CPU quota or a busy hypervisor does. A real quota needs root and a controller that the host may
//! not delegate. Rival load would waste a core, and would stall the tester's own processes, which counts as a sick host.
//!
//! Init goes on serving a stopped store as it does a paused one. Whatever needs the store to run [lifts](Throttle::lift) the stop
//! first, and the stop is imposed again before init sleeps.

use std::sync::Arc;
use std::time::Instant;

use anyhow::Result;
use node_model::duty_cycle::DutyCycle;

use super::pause::Freezer;
use crate::State;
use crate::channel::Observation;

pub struct Throttle {
    freezer: Arc<Freezer>,
    cycle: Option<DutyCycle>,
    is_imposed: bool,
}

impl Throttle {
    pub fn new(freezer: Arc<Freezer>) -> Throttle {
        Throttle { freezer, cycle: None, is_imposed: false }
    }

    pub fn set(&mut self, percent: u8) -> Result<()> {
        self.cycle = DutyCycle::new(percent, Instant::now())?;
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
            cycle.switch(Instant::now(), &mut rand::rng());
        }
        if !cycle.is_stopping {
            return self.lift();
        }
        if std::mem::replace(&mut self.is_imposed, true) { Ok(()) } else { self.freezer.begin() }
    }

    pub fn probe(&self, store: &State) -> Observation {
        DutyCycle::probe(self.cycle.as_ref(), store)
    }
}
