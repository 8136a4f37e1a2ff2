//! What the supervisor can do to a simulation. A command takes no virtual time, and a question changes nothing in the trace.

use std::ffi::OsString;
use std::time::Duration;

use disk_model::FaultMet;
use fault_protocol::{DiskFault, DiskFaultKind, Evidence, Rule, Traced, Trigger};
use node_model::canary;
use serde::{Deserialize, Serialize};

use crate::{
    DebugCommand, FileEntry, GuestId, GuestSpec, HeldPackets, MemoryPiece, NodeIndex, NodeSpec, NodeState,
    ProcessEntry, ProcessImage, Transit,
};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Request {
    /// The report has its [`Answer`].
    Command(Command),
    /// Appends each input to its guest's standard input, where an empty one closes that, and then runs. The report may
    /// come before `until`.
    Run { inputs: Vec<(GuestId, Vec<u8>)>, until: Duration },
    /// Ends a [pause](crate::Report::pause), and goes on with the last run.
    Resume,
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
    /// Stalls single threads of the node's store for up to so long each. 0 heals, and ends the stalls that have begun.
    SetStalls(NodeIndex, Duration),
    /// Sends SIGTERM to a process of the node.
    Terminate(NodeIndex, u32),
    /// Kills and reboots the node, and loses what the seed picks of its unsynced changes. Its peers get no FIN or reset.
    PowerLoss {
        node: NodeIndex,
        seed: u64,
    },
    /// During an outage a node answers no other node, and refuses clients. At its end the node resets what its peers still
    /// take for connections: at once if a peer waits for it or is a client, and otherwise after 2 s.
    SetOutage(NodeIndex, bool),
    /// Kills and reboots the node, and empties its disk.
    Wipe(NodeIndex),
    /// Damages the disk of a node that has no process.
    Damage {
        node: NodeIndex,
        damage: Damage,
        seed: u64,
    },
    /// Makes another seed decide every later switch of threads, latency and random byte. What the first seed drew once for
    /// the whole simulation, such as how often threads switch, stays.
    Reseed(u64),
    /// Replaces all of the network's rules.
    SetRules(Vec<Rule>),
    /// Tries each pair of a sender and a receiver with so many datagrams, which disturb no other packet.
    Survey(Vec<(NodeIndex, NodeIndex, u32)>),
    /// What the hold with this id has done to the node's packets.
    CountHeld(NodeIndex, u64),
    /// Resets the node's connections with those parties, and counts them.
    ResetConnections {
        node: NodeIndex,
        of_nodes: bool,
        of_clients: bool,
    },
    /// Sets how many milliseconds the wall clock is from true time.
    SetClockOffset(NodeIndex, i64),
    /// Sets by what percentage the monotonic clock runs fast, within 90 either way. At 0 it slews until it is true.
    SetClockRate(NodeIndex, i32),
    InjectDiskFault(NodeIndex, DiskFault),
    HealDiskFault(NodeIndex, DiskFaultKind),
    DiskFaultMet(NodeIndex, DiskFaultKind),
    /// Makes a request on a file of the tester's own, and answers with its error number, or 0.
    TryCanary(NodeIndex, canary::Request),
    /// How long ago the store last had an injected `EIO`, if it has had one since this was last asked.
    TakeIoError(NodeIndex),
    /// Makes all that is on the disk durable.
    Flush(NodeIndex),
    /// Durably replaces a file that guests can write, and makes the folders above it.
    WriteFile {
        node: NodeIndex,
        path: String,
        contents: Vec<u8>,
    },
    /// Reads up to 1 MiB of such a file.
    ReadFile {
        node: NodeIndex,
        path: OsString,
        offset: u64,
    },
    /// All that is on the node's disk, with each directory before what it holds.
    ListFiles(NodeIndex),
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
    /// Each file of the host's that a guest has looked up, unless it is under this folder.
    HashHostFiles {
        except: String,
    },
    /// The paths under `/proc`, `/sys` and `/dev` that guests have looked up, and that are not emulated.
    ListMissingFiles,
    /// Whether the simulation stops at each write to the log of the node's store, so that a trigger on a line can act at once.
    WatchLog(NodeIndex, bool),
    Inspect(NodeIndex),
    ListProcesses(NodeIndex),
    Debug(DebugCommand),
    /// From now on, notes when a guest first runs the instruction at each of these ascending offsets in a program, which is
    /// named as the simulator sees it. The trace stays as it would have been. The answer numbers the program.
    AddProbes {
        path: String,
        offsets: Vec<u64>,
    },
    /// When each probe of the program with this number was first hit.
    FirstHits(u64),
}

/// As the [`Action`](fault_protocol::Action) of the same name, where `files` are the paths to choose from.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Damage {
    FlipBits { bits: u32, files: Vec<OsString> },
    Truncate { bytes: u64, files: Vec<OsString> },
    LoseWrite { is_misdirected: bool },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Answer {
    Done,
    /// The command can't be carried out, as when it names no node or no program. The simulation goes on.
    Refused(String),
    Node(NodeIndex),
    Guest(GuestId),
    Count(u64),
    Evidence(Evidence),
    Hits(Vec<Option<Duration>>),
    Age(Option<Duration>),
    Transits(Vec<Transit>),
    Held(HeldPackets),
    Files(Vec<FileEntry>),
    Processes(Vec<ProcessEntry>),
    Bytes(Vec<u8>),
    Image(ProcessImage),
    Memory(MemoryPiece),
    DiskFaultMet(Option<FaultMet>),
    FileEvents(Vec<Traced>),
    /// By path.
    Hashes(Vec<(String, u64)>),
    Paths(Vec<String>),
    State(NodeState),
}
