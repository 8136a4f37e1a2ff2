//! What can be done to a node.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{Condition, DiskFault, DiskFaultKind, Trigger};

/// Something done to a node. Each is followed by its own probe.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Action {
    /// Runs the store, unless it is running already.
    Start,
    /// SIGKILL to every process. Confirmed only if the store was alive, running or paused, before.
    Kill,
    /// SIGTERM to the store's first process. It does not wait, and an orderly exit that follows is not an unplanned one.
    Terminate,
    /// Sets what the store's next start runs, and the files that the next wipe renders.
    Configure(Configuration),
    Pause,
    Resume,
    /// Kills the store if it is alive, and drops what it had not synced. It stays down until `Start`. On a FUSE
    /// disk the seed decides which unsynced changes survive.
    PowerLoss {
        seed: u64,
    },
    /// Empties a stopped node's disk, and renders its files again.
    Wipe,
    /// Flips a bit in each of this many bytes of a stopped node's files, drawn from the seed. The plan sets the limit.
    FlipBits {
        bits: u32,
        /// Patterns for the files to prefer.
        #[serde(default)]
        files: Vec<String>,
        seed: u64,
    },
    /// Cuts up to this many bytes off the end of one of a stopped node's files, drawn from the seed.
    Truncate {
        bytes: u64,
        /// Patterns for the files to prefer.
        #[serde(default)]
        files: Vec<String>,
        seed: u64,
    },
    /// Undoes one of the last writes that a stopped node's store synced to its FUSE disk, drawn from the seed. A misdirected
    /// write also replaces other bytes of the same file.
    LoseWrite {
        is_misdirected: bool,
        seed: u64,
    },
    /// Lets the store run for only this share of the time, across restarts too. 100 heals.
    SetCpuShare {
        percent: u8,
    },
    /// Stalls single threads of a simulated store for up to so long each, across restarts too. 0 heals.
    StallThreads {
        longest: std::time::Duration,
    },
    /// Sets the wall clock, which stays set across restarts. Only a running store can confirm it.
    SetClock(Clock),
    /// Makes the monotonic clock run this much fast, or slow if negative, across restarts too. The clock
    /// can't be stepped, so 0 slews it back at the opposite rate until it is correct.
    SetClockRate {
        percent: i32,
    },
    /// Confirmed by a canary connection, whether or not the store [had any](crate::Condition::ConnectionsReset).
    ResetConnections(Resets),
    StopResets,
    /// Makes all that is on the disk durable, as write-back would in time.
    Flush,
    /// Arms a trigger, which stays armed across restarts until it fires. Several can be armed at once.
    Arm {
        id: u64,
        trigger: Trigger,
    },
    /// Disarms a trigger. Whether it had fired can still be asked afterwards.
    Disarm {
        id: u64,
    },
    DisarmAll,
    /// Replaces any fault of the same kind, and stays in force across restarts and power losses. Confirmed once the disk
    /// is set to misbehave, and before the store has [met](crate::Condition::DiskFaultMet) that.
    InjectDiskFault(DiskFault),
    /// Confirmed once no request is held and a canary's succeed, whether or not the fault was in force.
    HealDiskFault(DiskFaultKind),
    Command(NodeCommand),
}

impl Action {
    /// For an action whose effect shows only once the store has run, the condition that confirms it.
    pub fn confirming_condition(&self) -> Option<Condition> {
        match *self {
            Action::SetClockRate { percent } => Some(Condition::ClockRate { percent }),
            Action::SetCpuShare { percent: ..100 } => Some(Condition::CpuStarved),
            Action::SetClock(clock) => Some(Condition::Clock(clock)),
            _ => None,
        }
    }
}

/// An operator's command inside a node. Unlike the store, it sees `/shared`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum NodeCommand {
    /// Starts a command beside the running store, in place of any earlier one. It does not wait.
    Begin(Vec<String>),
    /// Confirmed once that command has exited with 0, and the evidence is what it printed.
    Poll,
    Cancel,
    /// Wipes a stopped node. Its next start runs this command in place of `init`.
    Restore(Vec<String>),
    /// A stopped node's next start runs this command first, and then the store if the command succeeds.
    Repair(Vec<String>),
    /// Confirmed unless a restore or a repair has yet to succeed.
    ProbePrelude,
}

/// The most that [`Action::SetClockRate`] can change a clock's rate by, either way.
pub const MAX_CLOCK_RATE_PERCENT: u32 = 90;
/// The heal of a fast clock runs it slow by as much as it was fast, up to the first figure, and beyond that by the second. A
/// store whose clock all but stood could not recover in time.
pub const STEEPEST_SLEW_PERCENT: u8 = 50;
pub const GENTLE_SLEW_PERCENT: u8 = 10;

/// Which of a node's TCP connections are reset, at once and then periodically.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Resets {
    pub of_nodes: bool,
    pub of_clients: bool,
    /// `Duration::MAX` for only once.
    pub every: Duration,
}

/// What a node runs, and the text of its rendered files by path.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Configuration {
    pub init: Vec<String>,
    pub command: Vec<String>,
    pub env: BTreeMap<String, String>,
    pub rendered: BTreeMap<String, String>,
    /// The names of those that are written again at the next start. The others wait for a wipe.
    #[serde(default)]
    pub outdated: Vec<String>,
    /// An index into the images of the store's builds, if those differ.
    pub image: Option<usize>,
}

/// A node's wall clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Clock {
    True,
    Offset {
        millis: i64,
    },
    /// Jumps between true time and the offset, staying `period` at each.
    Strobe {
        millis: i64,
        period: Duration,
    },
}
