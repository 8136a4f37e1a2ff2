//! What the supervisor can learn of a node and of the network. A fault's effect is confirmed by these.

use std::ffi::OsString;
use std::net::Ipv4Addr;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::GuestId;

/// Each count is since the node was added.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeState {
    pub processes: u64,
    pub is_paused: bool,
    pub listening_ports: Vec<u16>,
    /// The far end of each connection, open or closed, that has sent what is not yet acknowledged.
    pub unacked_peers: Vec<Ipv4Addr>,
    pub calls: u64,
    pub last_clock_reading: Option<ClockReading>,
    /// Whether a thread waits for a sync while the disk is slow.
    pub waits_for_slow_disk: bool,
    pub is_full_disk_unnoticed: bool,
    /// When the last damage since the node was wiped was done that a guest may have read.
    pub read_damage_at: Option<Duration>,
    /// Of the packets that the node sent, those that a rule dropped.
    pub packets_dropped: u64,
    pub stalls: StallCount,
}

/// What [stalls](crate::Command::SetStalls) have begun since the fault was last injected.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StallCount {
    pub stalls: u64,
    /// Unless the heal cut it short.
    pub longest: Duration,
}

/// How a node's clocks stood when a guest read one of them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClockReading {
    pub at: Duration,
    /// The nanoseconds by which each clock was ahead of where it would be without faults.
    pub wall_ahead: i64,
    pub monotonic_ahead: i64,
}

/// A process that has not ended.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ProcessEntry {
    pub pid: u32,
    /// `None` if the supervisor started it, or if its parent has ended.
    pub parent: Option<u32>,
    pub guest: GuestId,
    pub program: OsString,
    pub threads: u32,
    /// Whether it was the last to begin to listen on its node's [port](crate::NodeSpec::port).
    pub is_server: bool,
    pub catches_sigterm: bool,
    /// Whether any of its threads does.
    pub blocks_sigterm: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FileEntry {
    pub path: OsString,
    pub kind: FileKind,
    /// The same for all names of one file.
    pub inode: u64,
    pub mode: u16,
    /// The time since 1970.
    pub modified: Duration,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FileKind {
    Regular { bytes: u64, has_holes: bool },
    Directory,
    Symlink(OsString),
}

/// The size of the datagrams of a [survey](crate::Command::Survey).
pub const SURVEY_BYTES: usize = 1200;

/// What became of a survey's datagrams between one pair.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Transit {
    pub arrived: u32,
    /// The least time that one takes on an idle link, if nothing drops or holds it.
    pub time: Duration,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct HeldPackets {
    pub is_in_force: bool,
    pub packets: u64,
    /// How many of those were TCP resets.
    pub resets: u64,
    /// How many have been sent on their way since, and when the last of those arrives that no other rule stops.
    pub released: u64,
    pub delivered_by: Duration,
}
