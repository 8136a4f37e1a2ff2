//! The messages between a simulation's supervisor and its simulator.
//!
//! The supervisor sends a [`Config`]. From then on the two take turns: the simulator sends a [`Report`] and stands still, and the
//! supervisor sends a time and a [`Request`]. Times are virtual, and counted from the start of the simulation.
//!
//! Guests run inside the simulator's processes and can overwrite anything there. So the supervisor shares no memory with
//! them, and these messages are all that it reads.

mod command;
mod config;
mod framing;
mod inspection;
mod observation;
mod report;
mod work;

pub use command::{Answer, Command, Damage, Request};
pub use config::{Config, DiskSpec, GuestSpec, Mount, NodeSpec, Role};
pub use framing::{MAX_MESSAGE_BYTES, read_message, write_message};
pub use inspection::{
    ClockReading, FileEntry, FileKind, HeldPackets, NodeState, ProcessEntry, SURVEY_BYTES, StallCount,
    Transit,
};
pub use observation::{
    Call, DebugCommand, Interest, Mapping, MemoryPiece, Observation, Observed, PacketHeader, PacketKind,
    Passage, ProcessImage, SentPacket, ThreadImage,
};
pub use report::{Counters, Event, Exit, Failure, Report, Stream, Timed, TraceRecord};
use serde::{Deserialize, Serialize};
pub use work::{MAX_CALLS_PER_STEP, WORK_PER_REPORT, WorkBudget, WorkLimit};

/// The most files that a process can have open.
pub const MAX_DESCRIPTORS: u64 = 65536;

/// A simulated computer, which runs a store's node or clients. They are numbered in the order in which they were added.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct NodeIndex(pub u16);

/// A program that the supervisor has started, with all of its descendants.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct GuestId(pub u32);
