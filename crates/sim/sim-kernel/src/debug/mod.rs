//! Shows a simulation to a debugger: what happens in it, and its processes while it is paused.
//!
//! Nothing here takes virtual time, draws a number or counts as work. So a run is the same whether or not it is observed.

mod images;
mod stepping;

use std::collections::VecDeque;
use std::os::unix::ffi::OsStringExt;
use std::time::Duration;

use sim_protocol::{Answer, DebugCommand, Interest, NodeIndex, Observation, Observed, Stream};

use self::stepping::SingleStep;
use crate::clock::{NEVER, Nanos, nanos};
use crate::fs::Place;
use crate::process::Pid;
use crate::{Kernel, SpaceId};

/// The simulation pauses once so much is waiting. One call can add much more, so a pause may carry half of a message.
const BYTES_PER_PAUSE: usize = 1 << 20;
const MAX_BYTES_PER_PAUSE: usize = sim_protocol::MAX_MESSAGE_BYTES / 2;
/// More than any observation takes in a message, apart from its own bytes.
const BYTES_PER_OBSERVATION: usize = 256;

pub struct Debugging {
    pub interest: Interest,
    pub pause_at: Nanos,
    /// Whether every report is a pause, as it is from the first until the supervisor resumes.
    pub is_paused: bool,
    waiting: VecDeque<Observation>,
    waiting_bytes: usize,
    pending: Option<(SpaceId, InProcess)>,
    pub single_step: Option<SingleStep>,
    pub connections: crate::net::ConnectionAddresses,
    pub call_probes: crate::memory::CallProbes,
}

/// Work on a guest's memory, which only the real process that has it can do.
enum InProcess {
    Read(std::ops::Range<u64>),
    SetBreakpoint(u64),
}

impl Default for Debugging {
    fn default() -> Debugging {
        Debugging {
            interest: Interest::default(),
            pause_at: NEVER,
            is_paused: false,
            waiting: VecDeque::new(),
            waiting_bytes: 0,
            pending: None,
            single_step: None,
            connections: Default::default(),
            call_probes: Default::default(),
        }
    }
}

fn size_of(observation: &Observation) -> usize {
    BYTES_PER_OBSERVATION + observation.bytes()
}

impl Kernel {
    pub(crate) fn carry_out_for_debugger(&mut self, command: DebugCommand) -> Result<Answer, String> {
        match command {
            DebugCommand::Observe(interest) => {
                self.debugging.pause_at = interest.pause_at.map_or(NEVER, nanos);
                (self.debugging.interest, self.debugging.waiting, self.debugging.waiting_bytes) =
                    (interest, VecDeque::new(), 0);
                Ok(Answer::Done)
            }
            DebugCommand::ProbeCalls { path, offsets } => {
                (self.probe_calls(&path, offsets).map(Answer::Count))
                    .map_err(|stop| crate::control::describe(&format!("probe {path}"), stop))
            }
            DebugCommand::DescribeProcess(pid) => Ok(Answer::Image(self.image_of(self.live_process(pid)?))),
            DebugCommand::ReadMemory(pid, range) => self.put_off(pid, InProcess::Read(range)),
            DebugCommand::SetBreakpoint(pid, address) => self.put_off(pid, InProcess::SetBreakpoint(address)),
            DebugCommand::SingleStep(thread) => {
                let step = |thread| Some(SingleStep { thread, from: self.threads.get(thread)?.context.rip });
                self.debugging.single_step = thread.map(Pid).and_then(step);
                Ok(Answer::Done)
            }
        }
    }

    /// The answer may be replaced once the work is done.
    fn put_off(&mut self, pid: u32, work: InProcess) -> Result<Answer, String> {
        self.debugging.pending = Some((self.processes[self.live_process(pid)?].space, work));
        Ok(Answer::Done)
    }

    pub(crate) fn is_observing(&self) -> bool {
        self.now >= nanos(self.debugging.interest.from)
    }

    pub(crate) fn observe(&mut self, node: NodeIndex, what: Observed) {
        let observation = Observation { time: Duration::from_nanos(self.now), node, what };
        let debugging = &mut self.debugging;
        debugging.waiting_bytes += size_of(&observation);
        let pauses = debugging.waiting_bytes >= BYTES_PER_PAUSE
            || match observation.what {
                Observed::Output { .. } => debugging.interest.pauses_at_output,
                Observed::Call(_) => debugging.interest.pauses_at_calls,
                Observed::Stepped { .. } => true,
                _ => false,
            };
        if pauses {
            debugging.pause_at = 0;
        }
        debugging.waiting.push_back(observation);
    }

    pub(crate) fn observe_output(&mut self, node: NodeIndex, stream: Stream, bytes: &[u8]) {
        if self.debugging.interest.has_output && self.is_observing() {
            for piece in bytes.chunks(BYTES_PER_PAUSE) {
                self.observe(node, Observed::Output { stream, bytes: piece.to_vec() });
            }
        }
    }

    /// The current thread has begun to sync the file, or else its whole disk.
    pub(crate) fn observe_sync(&mut self, file: Option<&Place>) {
        if self.debugging.interest.has_syncs && self.is_observing() {
            let path = file.map(|file| std::ffi::OsString::from_vec(self.path_of(file)));
            self.observe(self.current.node, Observed::SyncBegan { thread: self.current.thread.0, path });
        }
    }

    pub(crate) fn observe_end_of_sync(&mut self, has_failed: bool) {
        if self.debugging.interest.has_syncs && self.is_observing() {
            self.observe(
                self.current.node,
                Observed::SyncEnded { thread: self.current.thread.0, has_failed },
            );
        }
    }

    /// Call it before each report. Returns the space whose process must make that, if it is not `me`.
    pub(crate) fn prepare_report(&mut self, me: SpaceId) -> Option<SpaceId> {
        match self.debugging.pending.take() {
            Some((space, work)) if space != me => {
                return Some(self.debugging.pending.insert((space, work)).0);
            }
            Some((_, InProcess::Read(range))) => {
                self.outbox.answer = Some(Answer::Memory(self.read_own_memory(range)))
            }
            Some((space, InProcess::SetBreakpoint(address))) => {
                let current = std::mem::replace(&mut self.current.space, space);
                if !self.probe_address(address) {
                    self.outbox.answer =
                        Some(Answer::Refused(format!("{address:#x} can't have a breakpoint")));
                }
                self.current.space = current;
            }
            // An answer is never held up by a pause.
            None if self.outbox.answer.is_some() => {}
            None => self.debugging.is_paused |= self.is_pause_due() || !self.debugging.waiting.is_empty(),
        }
        None
    }

    pub(crate) fn is_pause_due(&self) -> bool {
        self.now >= self.debugging.pause_at
    }

    /// What the pause that is being reported carries. What does not fit makes another.
    pub(crate) fn take_observations(&mut self) -> Vec<Observation> {
        let (debugging, mut taken, mut bytes) = (&mut self.debugging, Vec::new(), 0);
        if self.outbox.answer.is_some() {
            return taken;
        }
        while bytes < MAX_BYTES_PER_PAUSE
            && let Some(observation) = debugging.waiting.pop_front()
        {
            bytes += size_of(&observation);
            taken.push(observation);
        }
        debugging.waiting_bytes -= bytes;
        let time = &mut debugging.interest.pause_at;
        time.take_if(|time| nanos(*time) <= self.now);
        debugging.pause_at = if debugging.waiting.is_empty() { time.map_or(NEVER, nanos) } else { 0 };
        taken
    }
}
