//! Watches a simulation, stops it at a chosen point, and saves what a developer needs there.
//!
//! A [`Session`] runs inside the supervisor, on the thread whose random numbers follow from the run's seed. So nothing here
//! may draw one, as every new `HashMap` does, or the run would differ from the one that is being debugged.
//!
//! All that the simulator says may be a guest's invention. Each file has a limit on its size, and no guest chooses a path
//! outside the folders that the user named.

mod core_file;
mod disks;
mod live;
mod pcap;
mod session;
mod timeline;

use std::path::PathBuf;
use std::time::Duration;

use history::NodeId;
use results::timeline::Entry;
use serde::{Deserialize, Serialize};
pub use session::Session;
pub use sim_protocol::Call;
pub use sim_supervisor::MAX_OVERSHOOT;

/// What to look at. Times are virtual, and files and folders must not exist yet, or be empty.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Inspection {
    /// Nothing before this time is listed or captured, or stops the simulation.
    pub from: Duration,
    pub until: Option<Until>,
    /// If there are any, all other nodes are left out.
    pub nodes: Vec<NodeId>,
    /// Whether to list messages, syncs and log lines.
    pub has_timeline: bool,
    pub probes: Vec<ProbedProgram>,
    pub pcap: Option<PathBuf>,
    /// These two are saved at the stop, or else at the end, with a folder for each node.
    pub disks: Option<PathBuf>,
    pub cores: Option<PathBuf>,
    pub gdb: Option<GdbSetup>,
}

/// At the stop, gdb is given the process that made the call, or else the store of the node that logged the line or is the first.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GdbSetup {
    /// It appears at the stop, and the simulation then waits for a connection.
    pub socket: PathBuf,
    /// Where this machine has what guests see in `/files`.
    pub shipped: PathBuf,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Until {
    Time(Duration),
    /// Just after a store has written a line that holds this text.
    LogLine(String),
    /// Just before a store runs one of the [`stops`](ProbedProgram::stops).
    Call,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ProbedProgram {
    /// As the simulator sees it.
    pub path: String,
    /// Ascending offsets of instructions in the file.
    pub offsets: Vec<u64>,
    /// Some of those.
    pub stops: Vec<u64>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Findings {
    /// `None` if the simulation ended first.
    pub stopped_at: Option<Duration>,
    /// In order of time, as are the calls.
    pub timeline: Vec<Entry>,
    /// A call's `program` is an index of [`Inspection::probes`], and its `offset` is one of that program's.
    pub calls: Vec<(Duration, NodeId, Call)>,
    pub packets: u64,
    pub disks: Vec<PathBuf>,
    pub cores: Vec<CoreFile>,
    /// Why the session gave up. What it had found until then is kept.
    pub error: Option<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CoreFile {
    pub node: String,
    pub pid: u32,
    /// As the guest sees it.
    pub program: String,
    pub threads: usize,
    pub path: PathBuf,
}

fn time_of(virtual_time: Duration) -> history::Time {
    history::Time(virtual_time.as_nanos().try_into().unwrap_or(i64::MAX))
}
