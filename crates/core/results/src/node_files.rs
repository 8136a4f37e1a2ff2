//! The files that a run keeps for each node: its log, the index that dates the log, and a copy of its disk.

use std::io::{self, BufRead, BufReader};
use std::ops::Range;
use std::path::{Path, PathBuf};

use history::{Folder, NodeId, Time};
use serde::{Deserialize, Serialize};

/// Part of the line that a node's log has for each exit, after all of the store's own output.
pub const EXIT_LOG_LINE: &str = "the store ended by itself";
/// Follows a number, on the line that a node logs in place of output for which its log had no room.
pub const LOG_GAP_LINE: &str = "bytes are left out here";

/// An exit's id as it ends that line.
pub fn exit_id(id: u64) -> String {
    format!("#{id:016x}")
}

/// The folder for copies of failed nodes' disks, within a run's folder.
pub const SAVED_DISKS: &str = "disks";
/// The folder, in a run's, of every node's disk at the end. A later run can start from it.
pub const FINAL_DISKS: &str = "disks/final";

/// The bytes that a node logged between two polls of its log's length.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogSpan {
    /// None of it was written before this.
    pub after: Time,
    /// All of it was written by then, or by when a message sent then had reached the node's machine.
    pub by: Time,
    pub bytes: Range<u64>,
}

impl LogSpan {
    /// The spans of one node's log, in order, from a run's folder of logs. They end at a line that a crash cut off.
    pub fn all(logs: &Path, node: NodeId) -> io::Result<Vec<LogSpan>> {
        let lines = BufReader::new(Folder::open_part(logs)?.file(log_index(Path::new(""), node))?).lines();
        Ok(lines.map_while(|line| serde_json::from_str(&line.ok()?).ok()).collect())
    }
}

/// Opens a node's log, in a run's folder of logs.
pub fn open_log(logs: &Path, node: NodeId) -> io::Result<std::fs::File> {
    Folder::open_part(logs)?.file(format!("{node}.log"))
}

pub fn log_index(logs: &Path, node: NodeId) -> PathBuf {
    logs.join(format!("{node}.times.jsonl"))
}

/// The path of the copy of a node's disk, relative to the run's folder.
pub fn saved_disk(node: NodeId) -> String {
    format!("{SAVED_DISKS}/{node}.tar.zst")
}

/// The path of the stacks of a node's processes, relative to the run's folder.
pub fn saved_stacks(node: NodeId) -> String {
    format!("logs/{node}.stacks.txt")
}
