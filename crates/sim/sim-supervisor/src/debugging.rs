//! Lets a debugger watch a simulation from within [`Simulation::run_until`], whose caller can't tell.

use std::ops::{ControlFlow, Range};
use std::time::Duration;

use sim_protocol::{
    Answer, Command, DebugCommand, Interest, MemoryPiece, Observation, Observed, ProcessImage, Report,
};

use crate::commands::ask;
use crate::{Error, Simulation};

pub trait Debugger: Send {
    /// Called at each pause, with what has happened since the last. It may ask the simulation questions, and must neither
    /// run nor change it. A simulator that a guest has taken over can send observations without end, so it must have a limit.
    /// Once it breaks, it is detached.
    fn attend(&mut self, simulation: &mut Simulation, observations: Vec<Observation>) -> ControlFlow<()>;
}

impl Simulation {
    pub fn attach(&mut self, debugger: impl Debugger + 'static, interest: Interest) -> Result<(), Error> {
        self.debugger = Some(Box::new(debugger));
        self.observe(interest)
    }

    /// Replaces what the debugger is told of.
    pub fn observe(&mut self, interest: Interest) -> Result<(), Error> {
        self.pause_at = interest.pause_at;
        self.order(Command::Debug(DebugCommand::Observe(interest)))
    }

    /// Returns the program's number.
    pub fn probe_calls(&mut self, path: &str, offsets: Vec<u64>) -> Result<u64, Error> {
        ask!(self, Command::Debug(DebugCommand::ProbeCalls { path: path.to_owned(), offsets }), Count)
    }

    pub fn set_breakpoint(&mut self, pid: u32, address: u64) -> Result<(), Error> {
        self.order(Command::Debug(DebugCommand::SetBreakpoint(pid, address)))
    }

    pub fn single_step(&mut self, thread: Option<u32>) -> Result<(), Error> {
        self.order(Command::Debug(DebugCommand::SingleStep(thread)))
    }

    pub fn describe_process(&mut self, pid: u32) -> Result<ProcessImage, Error> {
        ask!(self, Command::Debug(DebugCommand::DescribeProcess(pid)), Image)
    }

    /// The piece is within the range, which must not be empty, and ends after the range's start.
    pub fn read_memory(&mut self, pid: u32, range: Range<u64>) -> Result<MemoryPiece, Error> {
        let is_within = |piece: &MemoryPiece| {
            let end = piece.address.checked_add(piece.bytes.len() as u64);
            range.start <= piece.address && end.is_some_and(|end| range.start < end && end <= range.end)
        };
        self.ask(Command::Debug(DebugCommand::ReadMemory(pid, range.clone())), |answer| match answer {
            Answer::Memory(piece) if is_within(&piece) => Some(piece),
            _ => None,
        })
    }

    /// Checks a pause that interrupts a run, and hands it to the debugger.
    pub(crate) fn serve_pause(&mut self, report: Report) -> Result<(), &'static str> {
        let (mut debugger, observations) =
            self.debugger.take().zip(report.pause).ok_or("it paused although no debugger waits")?;
        let is_known = |observation: &Observation| match &observation.what {
            Observed::Packet(packet) | Observed::Release(packet) => packet.receiver.max(observation.node),
            _ => observation.node,
        }
        .0 < self.nodes;
        let is_time = self.pause_at.take_if(|time| *time <= report.now).is_some();
        if observations.is_empty() && !is_time {
            return Err("it paused for no reason");
        } else if !observations.iter().all(|it| is_known(it) && it.time <= report.now) {
            return Err("it observed a node that does not exist, or a time that has not come");
        }
        self.is_paused = true;
        match debugger.attend(self, observations) {
            ControlFlow::Continue(()) => self.debugger = Some(debugger),
            // If this fails, so has the simulation.
            ControlFlow::Break(()) => {
                _ = self.observe(Interest { from: Duration::MAX, ..Interest::default() })
            }
        }
        self.is_paused = false;
        Ok(())
    }
}
