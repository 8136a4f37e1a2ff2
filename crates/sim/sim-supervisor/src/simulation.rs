//! Advances a simulation, and checks each report.

use std::time::Duration;

use fault_protocol::Party;
use sim_protocol::{
    Answer, Command, Config, Counters, Event, Failure, GuestId, Report, Request, Timed, TraceRecord,
    WORK_PER_REPORT, WorkBudget, WorkLimit,
};

use crate::simulator::Simulator;
use crate::{Debugger, Launcher};

/// A run may end this far past its time, since a step is not split, and a call takes under 1 µs.
pub const MAX_OVERSHOOT: Duration = Duration::from_micros(sim_protocol::MAX_CALLS_PER_STEP as u64);
/// The most input in one request, which must fit in a message.
const MAX_INPUT_BYTES: usize = 1 << 20;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The simulation goes on.
    #[error("{0}")]
    Refused(String),
    /// The simulation is over, and every later run fails in the same way.
    #[error(transparent)]
    Failed(#[from] Failure),
}

/// Dropping it kills the simulator.
pub struct Simulation {
    simulator: Simulator,
    lists_calls: bool,
    now: Duration,
    trace: u64,
    counters: Counters,
    calls: Vec<TraceRecord>,
    events: Vec<Timed>,
    inputs: Vec<(GuestId, Vec<u8>)>,
    failure: Option<Failure>,
    idle_until: Duration,
    /// The least work that the simulator must have done to report as early as it has. It bounds how long a run takes.
    work: WorkBudget,
    /// How many of each have been asked for, and so may be named in a report.
    pub(crate) nodes: u16,
    pub(crate) guests: u32,
    pub(crate) hosts: Vec<(String, Party)>,
    pub(crate) debugger: Option<Box<dyn Debugger>>,
    pub(crate) pause_at: Option<Duration>,
    /// Whether the debugger is attending to a pause, so that a request is one of its questions.
    pub(crate) is_paused: bool,
}

impl Simulation {
    pub fn start(launcher: Launcher, config: &Config) -> Result<Simulation, Failure> {
        Simulation::on(Simulator::start(launcher)?, config)
    }

    /// On a `simulator` that was started beforehand, as by a process that has since dropped its privileges.
    pub fn on(simulator: Simulator, config: &Config) -> Result<Simulation, Failure> {
        let burst = config.work_limit.burst;
        let mut simulation = Simulation {
            simulator,
            lists_calls: config.lists_calls,
            now: Duration::ZERO,
            trace: 0,
            counters: Counters::default(),
            calls: Vec::new(),
            events: Vec::new(),
            inputs: Vec::new(),
            failure: None,
            idle_until: Duration::ZERO,
            // Work is charged here only when it is reported, which may be in a later second.
            work: WorkBudget::new(WorkLimit {
                burst: burst.saturating_add(WORK_PER_REPORT),
                ..config.work_limit
            }),
            nodes: 0,
            guests: 0,
            hosts: Vec::new(),
            debugger: None,
            pause_at: None,
            is_paused: false,
        };
        simulation.exchange(config, Duration::ZERO).map(|_| simulation)
    }

    pub fn now(&self) -> Duration {
        self.now
    }

    /// No event will come before this time, unless a command or an input causes one.
    pub fn idle_until(&self) -> Duration {
        if self.inputs.is_empty() && self.events.is_empty() { self.idle_until } else { self.now }
    }

    /// A hash of every call, trap, input and written byte so far.
    pub fn trace(&self) -> u64 {
        self.trace
    }

    pub fn counters(&self) -> Counters {
        self.counters
    }

    /// Each node's name, and what it is to the network's rules, in the order of their indexes.
    pub fn hosts(&self) -> &[(String, Party)] {
        &self.hosts
    }

    /// Why the simulation is over, if it is.
    pub fn failure(&self) -> Option<&Failure> {
        self.failure.as_ref()
    }

    /// The events that commands have caused since the last run.
    pub fn take_events(&mut self) -> Vec<Timed> {
        std::mem::take(&mut self.events)
    }

    /// The calls since this was last asked, if [`Config::lists_calls`].
    pub fn take_calls(&mut self) -> Vec<TraceRecord> {
        std::mem::take(&mut self.calls)
    }

    /// Appends to the guest's standard input, which has no limit on its size, before the next run.
    pub fn write_stdin(&mut self, guest: GuestId, bytes: &[u8]) {
        self.inputs.extend(bytes.chunks(MAX_INPUT_BYTES).map(|piece| (guest, piece.to_vec())));
    }

    pub fn close_stdin(&mut self, guest: GuestId) {
        self.inputs.push((guest, Vec::new()));
    }

    /// Runs until the time, or until there are events. So it returns none only once the time has come. Idle time is skipped
    /// with no message to the simulator.
    ///
    /// All events that came before a failure are returned before it.
    pub fn run_until(&mut self, time: Duration) -> Result<Vec<Timed>, Failure> {
        while self.events.is_empty() && (self.now < time || !self.inputs.is_empty() || self.failure.is_some())
        {
            let is_idle = time <= self.idle_until() && self.inputs.is_empty();
            if self.failure.is_none() && is_idle && self.pause_at.is_none_or(|pause| time < pause) {
                self.now = time;
                break;
            }
            let mut bytes = 0;
            let fits = |(_, input): &&(GuestId, Vec<u8>)| {
                bytes += input.len() + 8;
                bytes <= 2 * MAX_INPUT_BYTES
            };
            let count = self.inputs.iter().take_while(fits).count();
            let inputs = self.inputs.drain(..count).collect();
            // All of the inputs arrive at the same instant.
            let until = if self.inputs.is_empty() { time.max(self.now) } else { self.now };

            if let Err(failure) = self.exchange(&(self.now, Request::Run { inputs, until }), until)
                && self.events.is_empty()
            {
                return Err(failure);
            }
        }
        Ok(std::mem::take(&mut self.events))
    }

    /// Ends every process in order, so that this process's children's CPU time includes the guests'.
    pub fn finish(&mut self) -> Result<(), Failure> {
        self.failure.clone().filter(|_| self.simulator.is_reaped).map_or(Ok(()), Err)?;
        if !self.simulator.finish(&(self.now, Request::Finish)) {
            return Err(self
                .failure
                .clone()
                .unwrap_or_else(|| self.distrust("it did not exit when it was told to")));
        }
        self.stop(&Failure::Ended("the simulation is over".to_owned()));
        Ok(())
    }

    /// `accept` picks out the answer that the command should have.
    pub(crate) fn ask<T>(
        &mut self,
        command: Command,
        accept: impl FnOnce(Answer) -> Option<T>,
    ) -> Result<T, Error> {
        match self.exchange(&(self.now, Request::Command(command)), self.now)? {
            Some(Answer::Refused(reason)) => Err(Error::Refused(reason)),
            answer => Ok(answer
                .and_then(accept)
                .ok_or_else(|| self.distrust("it gave an answer of the wrong kind"))?),
        }
    }

    fn exchange(
        &mut self,
        message: &impl serde::Serialize,
        until: Duration,
    ) -> Result<Option<Answer>, Failure> {
        self.failure.clone().map_or(Ok(()), Err)?;
        let began = self.now;
        let mut report = self.send(message, began, until)?;
        while report.pause.is_some() {
            (self.now, self.trace, self.counters) = (report.now, report.trace, report.counters);
            if self.is_paused {
                return Ok(report.answer);
            }
            self.serve_pause(report).map_err(|reason| self.distrust(reason))?;
            self.failure.clone().map_or(Ok(()), Err)?;
            report = self.send(&(self.now, Request::Resume), began, until)?;
        }
        let work = if report.events.is_empty() { WORK_PER_REPORT } else { 1 };
        if report.now < until && report.failure.is_none() && !self.work.spend(work, report.now) {
            return Err(self.distrust("it went on past its limit of work"));
        }
        self.idle_until = report.idle_until.max(report.now);
        (self.now, self.trace, self.counters, self.failure) =
            (report.now, report.trace, report.counters, report.failure);
        self.events.extend(report.events);
        self.calls.extend(report.calls);
        self.failure.clone().map_or(Ok(report.answer), Err)
    }

    /// Events that were waiting at a pause are reported later, so they need only be no older than `began`.
    fn send(
        &mut self,
        message: &impl serde::Serialize,
        began: Duration,
        until: Duration,
    ) -> Result<Report, Failure> {
        let report = self.simulator.exchange(message).inspect_err(|failure| self.stop(failure))?;
        self.check(&report, began, until).map_err(|reason| self.distrust(reason)).map(|()| report)
    }

    fn check(&self, report: &Report, began: Duration, until: Duration) -> Result<(), &'static str> {
        let times = report.events.iter().map(|timed| timed.time);
        let is_known = |timed: &Timed| match timed.event {
            Event::Output { guest, .. }
            | Event::Exited { guest, .. }
            | Event::ChildExited { guest, .. }
            | Event::NewServer { guest, .. }
            | Event::MayNotReplay { guest } => guest.0 < self.guests,
            Event::TriggerFired { node, .. } | Event::IoError { node } | Event::DiskTooSmall { node } => {
                node.0 < self.nodes
            }
        };
        if report.now < self.now
            || ![began]
                .into_iter()
                .chain(times)
                .chain([report.now, until.saturating_add(MAX_OVERSHOOT)])
                .is_sorted()
        {
            Err("it reported a time outside the one that it was to run for")
        } else if !report.events.iter().all(is_known) {
            Err("it reported an event of a node or a guest that does not exist")
        } else if !report.calls.is_empty() && !self.lists_calls {
            Err("it listed calls that were not asked for")
        } else {
            Ok(())
        }
    }

    fn distrust(&mut self, reason: &str) -> Failure {
        let failure = Failure::Misbehaved(reason.to_owned());
        self.stop(&failure);
        failure
    }

    fn stop(&mut self, failure: &Failure) {
        self.simulator.kill();
        self.failure = Some(failure.clone());
    }
}
