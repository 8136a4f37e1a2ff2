//! Starves a store of CPU, by stopping it for most of the time.

use std::time::Instant;

use anyhow::Result;
use fault_protocol::{Evidence, State};
use node_model::Observation;
use node_model::duty_cycle::DutyCycle;
use rand::Rng;
use sim_supervisor::{NodeIndex, Simulation};

#[derive(Default)]
pub struct Throttle {
    cycle: Option<DutyCycle>,
    /// During a stop, how many calls the node had made when that began.
    stopped_after: Option<u64>,
}

impl Throttle {
    pub fn set(
        &mut self,
        simulation: &mut Simulation,
        node: NodeIndex,
        percent: u8,
        is_running: bool,
        now: Instant,
    ) -> Result<Evidence> {
        self.cycle = DutyCycle::new(percent, now)?;
        if self.stopped_after.take().is_some() {
            simulation.resume(node)?;
        }
        Ok(match is_running && simulation.inspect(node)?.is_paused {
            true => Evidence::unconfirmed("something else has stopped the store"),
            false => Evidence::confirmed("no process is kept from the CPU"),
        })
    }

    /// It is due only while the store is running.
    pub fn next_switch(&self) -> Option<Instant> {
        self.cycle.as_ref().map(|cycle| cycle.switch_at)
    }

    pub fn is_imposed(&self) -> bool {
        self.stopped_after.is_some()
    }

    /// A pause has taken over the present stop, or a kill has ended it.
    pub fn note_release(&mut self) {
        self.stopped_after = None;
    }

    pub fn switch(
        &mut self,
        simulation: &mut Simulation,
        node: NodeIndex,
        now: Instant,
        random: &mut impl Rng,
    ) -> Result<()> {
        let Some(cycle) = &mut self.cycle else { return Ok(()) };
        let calls = simulation.inspect(node)?.calls;
        self.stopped_after.take().into_iter().for_each(|before| cycle.note_stop(calls == before));
        cycle.switch(now, random);
        self.stopped_after = cycle.is_stopping.then_some(calls);
        Ok(if cycle.is_stopping { simulation.pause(node) } else { simulation.resume(node) }?)
    }

    pub fn probe(&self, store: &State) -> Observation {
        DutyCycle::probe(self.cycle.as_ref(), store)
    }
}
