//! What the supervisor can do to a simulation. A command takes no virtual time, and a question changes nothing in the trace.

use std::net::Ipv4Addr;
use std::time::Duration;

use disk_model::FaultMet;
use fault_protocol::{DiskFault, DiskFaultKind, Rule, Traced, Trigger};
use serde::{Deserialize, Serialize};

use crate::{GuestId, GuestSpec, NodeIndex, NodeSpec};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Request {
    /// The report has its [`Answer`].
    Command(Command),
    /// Appends each input to its guest's standard input, where an empty one closes that, and then runs. The report may
    /// come before `until`.
    Run { inputs: Vec<(GuestId, Vec<u8>)>, until: Duration },
    /// Ends every process, with no report.
    Finish,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Command {
    AddNode(NodeSpec),
    Spawn(GuestSpec),
    /// To the guest's first process.
    Signal(GuestId, i32),
    /// Kills all of the guest's processes, and counts them.
    KillGuest(GuestId),
    /// Kills all of the node's processes, counts them, and ends a pause.
    Kill(NodeIndex),
    /// A paused node runs no thread. Its kernel still accepts connections and acknowledges data.
    SetPaused(NodeIndex, bool),
    /// Kills the node, and loses what the seed picks of its unsynced changes. If it is silent, its peers get no FIN or reset.
    PowerLoss {
        node: NodeIndex,
        seed: u64,
        is_silent: bool,
    },
    /// Kills the node, and empties its disk.
    Wipe(NodeIndex),
    /// Replaces all of the network's rules.
    SetRules(Vec<Rule>),
    /// Resets the node's connections with those parties, and counts them.
    ResetConnections {
        node: NodeIndex,
        of_nodes: bool,
        of_clients: bool,
    },
    /// Sets how far the wall clock is from true time, and how much faster the monotonic clock runs, within 90% either way.
    SetClock {
        node: NodeIndex,
        offset_millis: i64,
        rate_percent: i32,
    },
    InjectDiskFault(NodeIndex, DiskFault),
    HealDiskFault(NodeIndex, DiskFaultKind),
    DiskFaultMet(NodeIndex, DiskFaultKind),
    /// Makes all that is on the disk durable.
    Flush(NodeIndex),
    /// Durably replaces a file under `/data`, `/config` or `/tmp`, and makes the folders above it.
    WriteFile {
        node: NodeIndex,
        path: String,
        contents: Vec<u8>,
    },
    /// Reads up to 1 MiB of such a file.
    ReadFile {
        node: NodeIndex,
        path: String,
        offset: u64,
    },
    /// Arms a trigger on the node's file operations. Its reaction is carried out before the store has the operation's result.
    Arm {
        node: NodeIndex,
        id: u64,
        trigger: Trigger,
    },
    /// `None` disarms all.
    Disarm(NodeIndex, Option<u64>),
    /// The node's file operations since this was last asked.
    TakeFileEvents(NodeIndex),
    /// Whether the simulation stops at each write to the log of the node's store, so that a trigger on a line can act at once.
    WatchLog(NodeIndex, bool),
    Inspect(NodeIndex),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Answer {
    Done,
    /// The command can't be carried out, as when it names no node or no program. The simulation goes on.
    Refused(String),
    Node(NodeIndex),
    Guest(GuestId),
    Count(u64),
    /// What a power loss dropped.
    Description(String),
    Bytes(Vec<u8>),
    DiskFaultMet(Option<FaultMet>),
    FileEvents(Vec<Traced>),
    State(NodeState),
}

/// What a fault's effect is confirmed by. Each count is since the node was added.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeState {
    pub processes: u64,
    pub is_paused: bool,
    pub listening_ports: Vec<u16>,
    /// The far end of each connection, open or closed, that has sent what is not yet acknowledged.
    pub unacked_peers: Vec<Ipv4Addr>,
    pub calls: u64,
    pub clock_reads: u64,
    /// Of the packets that the node sent, those that a rule dropped, delayed or held.
    pub packets_dropped: u64,
    pub packets_delayed: u64,
    pub packets_held: u64,
}
