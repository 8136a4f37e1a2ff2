//! What a debugger can see of a simulation, none of which changes its trace.
//!
//! Observations travel in *pauses*. A pause is a [`Report`](crate::Report) that takes no event and resets no count, so the
//! other reports come exactly as they would have without it. The simulation stays paused, and answers each command with
//! another pause, until it is told to [resume](crate::Request::Resume).

use std::ffi::OsString;
use std::net::SocketAddrV4;
use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{NodeIndex, Stream};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum DebugCommand {
    /// Replaces the last, and drops the observations that are waiting.
    Observe(Interest),
    /// From now on, each run of the instruction at one of these ascending offsets in a program is a [`Call`]. The program is
    /// named as the simulator sees it, and the answer numbers it.
    ProbeCalls {
        path: String,
        offsets: Vec<u64>,
    },
    DescribeProcess(u32),
    /// The first run of pages in this range of a process's memory that are readable and not all zeros.
    ReadMemory(u32, Range<u64>),
    /// Probes the instruction at this address of a process, for good.
    SetBreakpoint(u32, u64),
    /// Pauses once this thread has run an instruction and is about to run the next. Replaces the last.
    SingleStep(Option<u32>),
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Interest {
    /// Nothing is observed before this time.
    pub from: Duration,
    /// If packets are wanted, the most bytes of each one's payload.
    pub packet_bytes: Option<u32>,
    pub has_syncs: bool,
    pub has_output: bool,
    /// The simulation pauses once it has reached this time, before its timers that are due then.
    pub pause_at: Option<Duration>,
    /// Whether it pauses at once after each [`Observed::Output`], and before the first instruction of each [`Call`].
    pub pauses_at_output: bool,
    pub pauses_at_calls: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Observation {
    pub time: Duration,
    pub node: NodeIndex,
    pub what: Observed,
}

impl Observation {
    /// The length of its payload, path or output.
    pub fn bytes(&self) -> usize {
        match &self.what {
            Observed::Packet(packet) | Observed::Release(packet) => packet.payload.len(),
            Observed::SyncBegan { path, .. } => path.as_ref().map_or(0, |path| path.len()),
            Observed::Output { bytes, .. } => bytes.len(),
            Observed::SyncEnded { .. } | Observed::Call(_) | Observed::Stepped { .. } => 0,
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Observed {
    /// The node has sent it.
    Packet(SentPacket),
    /// A hold has let go of a packet that the node had sent.
    Release(SentPacket),
    /// With no path, it is a sync of the whole disk.
    SyncBegan {
        thread: u32,
        path: Option<OsString>,
    },
    SyncEnded {
        thread: u32,
        has_failed: bool,
    },
    /// Of the node's store.
    Output {
        stream: Stream,
        bytes: Vec<u8>,
    },
    Call(Call),
    Stepped {
        thread: u32,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SentPacket {
    pub receiver: NodeIndex,
    pub header: PacketHeader,
    /// As much of the payload as was asked for.
    pub payload: Vec<u8>,
    pub passage: Passage,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct PacketHeader {
    pub from: SocketAddrV4,
    pub to: SocketAddrV4,
    pub kind: PacketKind,
    pub payload_bytes: u32,
}

/// TCP's positions count a direction's bytes from 0, and its FIN as one more. Connections are numbered as they begin.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum PacketKind {
    Syn {
        connection: u64,
        window: u64,
    },
    SynAck {
        connection: u64,
        window: u64,
    },
    Reset {
        connection: u64,
    },
    Segment {
        connection: u64,
        position: u64,
        acknowledged: u64,
        window_end: u64,
        has_fin: bool,
    },
    Datagram,
    /// ICMP's answer to a datagram that was sent to `from`.
    PortUnreachable,
}

/// What the network does with a packet.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Passage {
    ArrivesAt(Duration),
    Dropped,
    Held,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Call {
    pub program: u64,
    pub offset: u64,
    pub address: u64,
    pub process: u32,
    pub thread: u32,
    /// By the numbers that instructions encode.
    pub registers: [u64; 16],
    /// The offset of the return address, if that is in the same program.
    pub returns_to: Option<u64>,
}

/// All that a core file has of a process, except its memory.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ProcessImage {
    pub arguments: Vec<OsString>,
    /// The entries of its auxiliary vector that say where its program and its interpreter are.
    pub auxiliary: Vec<(u64, u64)>,
    /// The one that ran last comes first.
    pub threads: Vec<ThreadImage>,
    /// In order. Code and shared mappings of files are left out, as Linux leaves them out of a core file.
    pub mappings: Vec<Mapping>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ThreadImage {
    pub id: u32,
    /// By the numbers that instructions encode.
    pub registers: [u64; 16],
    /// Always in the program's own code, and never in the simulator's stub for a call.
    pub rip: u64,
    pub flags: u64,
    pub fs: u64,
    /// The x87 and SSE registers, as FXSAVE stores them.
    pub floating_point: Vec<u8>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Mapping {
    pub addresses: Range<u64>,
    /// As for `mprotect`.
    pub protection: i32,
}

/// The bytes at an address. If there are none, the memory is zeros or unreadable up to that address.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MemoryPiece {
    pub address: u64,
    pub bytes: Vec<u8>,
}
