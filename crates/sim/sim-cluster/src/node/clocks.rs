//! Sets a node's clocks, and confirms each setting by what the store was given when it last read one.

use std::time::{Duration, Instant};

use anyhow::Result;
use fault_protocol::{Clock, Evidence, State};
use node_model::Observation;
use node_model::clocks::{Rate, Witnessed, offset_and_period, while_stalled};
use node_model::drift::Drift;
use sim_supervisor::{NodeIndex, NodeState, Simulation};

use super::store::describe;

const NANOS_PER_MILLI: i64 = 1_000_000;

pub struct Clocks {
    setting: Clock,
    /// Where the wall clock is now. A strobe changes it at each `next_jump`.
    offset_millis: i64,
    pub next_jump: Option<Instant>,
    /// When the offset last changed, unless a reading since then has been counted.
    unwitnessed_since: Option<Duration>,
    witnessed: Witnessed,
    rate: Rate,
    /// What the monotonic clock should be doing.
    drift: Drift,
}

impl Default for Clocks {
    fn default() -> Clocks {
        let (witnessed, rate, drift) = Default::default();
        let unwitnessed_since = Some(Duration::ZERO);
        Clocks {
            setting: Clock::True,
            offset_millis: 0,
            next_jump: None,
            unwitnessed_since,
            witnessed,
            rate,
            drift,
        }
    }
}

impl Clocks {
    pub fn set(
        &mut self,
        simulation: &mut Simulation,
        node: NodeIndex,
        setting: Clock,
        now: Instant,
    ) -> Result<()> {
        let (millis, period) = offset_and_period(setting)?;
        (self.setting, self.next_jump, self.witnessed) =
            (setting, period.map(|it| now + it), Witnessed::default());
        self.jump(simulation, node, millis)
    }

    pub fn strobe(&mut self, simulation: &mut Simulation, node: NodeIndex, now: Instant) -> Result<()> {
        let Clock::Strobe { millis, period } = self.setting else { return Ok(()) };
        self.next_jump = Some(now + period);
        self.collect_witness(&simulation.inspect(node)?);
        self.jump(simulation, node, if self.offset_millis == 0 { millis } else { 0 })
    }

    fn jump(&mut self, simulation: &mut Simulation, node: NodeIndex, millis: i64) -> Result<()> {
        (self.offset_millis, self.unwitnessed_since) = (millis, Some(simulation.now()));
        Ok(simulation.set_clock_offset(node, millis)?)
    }

    pub fn set_rate(&mut self, simulation: &mut Simulation, node: NodeIndex, percent: i32) -> Result<()> {
        self.rate.set(percent)?;
        self.drift = self.drift.changed(nanos(simulation.now()), percent);
        Ok(simulation.set_clock_rate(node, percent)?)
    }

    fn collect_witness(&mut self, state: &NodeState) {
        let given =
            state.last_clock_reading.filter(|it| it.wall_ahead == self.offset_millis * NANOS_PER_MILLI);
        if self.unwitnessed_since.take_if(|since| given.is_some_and(|reading| reading.at > *since)).is_some()
        {
            self.witnessed.note(self.offset_millis != 0);
        }
    }

    pub fn probe(
        &mut self,
        simulation: &mut Simulation,
        node: NodeIndex,
        expected: Clock,
        store: State,
    ) -> Result<Observation> {
        if expected != self.setting {
            return Ok(Evidence::unconfirmed(format!("the clock is set to {:?}", self.setting)).into());
        }
        let state = simulation.inspect(node)?;
        let is_other = |given: i64| given != self.offset_millis * NANOS_PER_MILLI;
        let since = self.unwitnessed_since.unwrap_or(Duration::ZERO);
        if let Some(reading) = state.last_clock_reading.filter(|it| it.at > since && is_other(it.wall_ahead))
        {
            let millis = reading.wall_ahead / NANOS_PER_MILLI;
            return Ok(Evidence::unconfirmed(format!(
                "the store was given a time {millis:+} ms from the truth"
            ))
            .into());
        }
        self.collect_witness(&state);
        let all = format!("{} on that clock", describe(&simulation.list_processes(node)?));
        unless_stalled(
            simulation,
            node,
            &state,
            self.witnessed.probe(expected, &store, &all),
            expected == Clock::True,
        )
    }

    pub fn probe_rate(
        &self,
        simulation: &mut Simulation,
        node: NodeIndex,
        expected: i32,
        store: State,
    ) -> Result<Observation> {
        let state = simulation.inspect(node)?;
        let witness = |since| {
            let reading =
                state.last_clock_reading.filter(|it| nanos(it.at) >= since && it.at <= simulation.now())?;
            Some((nanos(reading.at), nanos(reading.at) + reading.monotonic_ahead.clamp(-(1 << 60), 1 << 60)))
        };
        let seen = self.rate.probe(expected, self.drift, witness, true, store);
        unless_stalled(simulation, node, &state, seen, expected == 0)
    }
}

fn unless_stalled(
    simulation: &mut Simulation,
    node: NodeIndex,
    state: &NodeState,
    seen: Observation,
    is_heal: bool,
) -> Result<Observation> {
    if seen.settled || !state.waits_for_slow_disk {
        return Ok(seen);
    }
    Ok(while_stalled(is_heal, simulation.list_processes(node)?.iter().map(|it| it.threads as usize).sum()))
}

fn nanos(time: Duration) -> i64 {
    time.as_nanos() as i64
}
