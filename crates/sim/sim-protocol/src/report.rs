//! What the simulator tells the supervisor.

use std::time::Duration;

use fault_protocol::Evidence;
use fault_protocol::events::Hit;
use serde::{Deserialize, Serialize};

use crate::{Answer, GuestId, NodeIndex, Observation};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Report {
    pub now: Duration,
    /// Nothing will happen before this time, unless the supervisor acts.
    pub idle_until: Duration,
    pub answer: Option<Answer>,
    pub events: Vec<Timed>,
    /// A hash of every call, trap and written byte so far.
    pub trace: u64,
    pub calls: Vec<TraceRecord>,
    pub counters: Counters,
    /// If set, no guest runs again.
    pub failure: Option<Failure>,
    /// If set, this is only a pause for a debugger, with these observations. It has no event, call or failure.
    pub pause: Option<Vec<Observation>>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Timed {
    pub time: Duration,
    pub event: Event,
}

/// The simulation stops at each of these, except at output that nothing waits for.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Event {
    Output {
        guest: GuestId,
        stream: Stream,
        bytes: Vec<u8>,
    },
    /// The guest's first process has ended, whatever ended it.
    Exited {
        guest: GuestId,
        exit: Exit,
    },
    /// Another process of a store has ended: its server, or any other by a signal.
    ChildExited {
        guest: GuestId,
        exit: Exit,
        is_server: bool,
    },
    /// Another process than the last has begun to listen on its node's port.
    NewServer {
        guest: GuestId,
        /// When that process was made.
        started_at: Duration,
    },
    /// A trigger has fired, and its reaction has been carried out. A hold is a pause, which the supervisor ends.
    TriggerFired {
        node: NodeIndex,
        hit: Hit,
        /// If the reaction was a power loss, what that did.
        loss: Option<Evidence>,
    },
    /// The store has been given an injected `EIO`. Of errors in quick succession, only some are reported.
    IoError {
        node: NodeIndex,
    },
    /// A write did not fit although no fault was in force.
    DiskTooSmall {
        node: NodeIndex,
    },
    /// The guest generates code, and this processor can't trap `cpuid` there. A replay on another core may differ.
    MayNotReplay {
        guest: GuestId,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Stream {
    Stdout,
    Stderr,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Exit {
    Code(u8),
    Signal(i32),
}

/// Why a simulation can't go on. None of these is the store's fault.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Failure {
    #[error(
        "{program} on {node} called {call}, and the simulator does not emulate {what}; use the real engine"
    )]
    Unsupported { node: String, program: String, call: String, what: String },
    #[error("{program} on {node} ran for {limit:?} of CPU time with no system call, near {address:#x}")]
    Spin { node: String, program: String, address: u64, limit: Duration },
    #[error(
        "the simulation reached its limit of work, as in a storm of messages; {busiest} made the most calls"
    )]
    Storm { busiest: String },
    #[error("the simulator's host failed: {0}")]
    Host(String),
    /// Only the supervisor concludes this and the next.
    #[error("the simulator ended: {0}")]
    Ended(String),
    #[error("the simulator was stopped because {0}")]
    Misbehaved(String),
}

/// Totals since the start. A replay has the same.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Counters {
    pub calls: u64,
    /// Calls from sites that were not rewritten, replaced instructions and faults. Each costs a real signal.
    pub traps: u64,
    pub thread_switches: u64,
    pub process_switches: u64,
    pub stalls_at_atomics: u64,
    /// How often a thread was found in a loop with no call that only another thread could end.
    pub busy_waits: u64,
    pub packets: u64,
}

/// A call that has returned, or a trap.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TraceRecord {
    pub time: Duration,
    pub node: NodeIndex,
    pub thread: u32,
    pub name: String,
    /// Not part of the hash, since a call need not use all six.
    pub arguments: [u64; 6],
    pub result: i64,
    pub instruction: u64,
    /// The trace's hash after this record.
    pub trace: u64,
}

impl std::fmt::Display for TraceRecord {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let TraceRecord { time, node: NodeIndex(node), thread, name, arguments, result, instruction, .. } =
            self;
        let ([a, b, c, d, ..], time) = (arguments, time.as_secs_f64());
        write!(f, "{time:.7} s, node {node}, thread {thread}, at {instruction:#x}: ")?;
        write!(f, "{name}({a:#x}, {b:#x}, {c:#x}, {d:#x}) = {result}")
    }
}
