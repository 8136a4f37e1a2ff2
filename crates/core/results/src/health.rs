//! What can be wrong with a host.

use std::fmt;
use std::time::Duration;

use history::{NodeId, Time};
use serde::{Deserialize, Serialize};

/// Causes come before their usual consequences, so that the least of several is the one to report first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Cause {
    /// A simulation can't go on, as after a call that is not emulated. No guest runs again.
    SimulationEnded,
    DiskFull,
    OomKill,
    DiskError,
    /// The store has used all of the `store.disk` that its plan gives it.
    NodeDiskFull,
    /// So little of it is left that a store may have stopped taking writes.
    NodeDiskLow,
    LowMemory,
    DiskStall,
    Log,
    NodeLost,
    Network,
    /// The sandbox exposed a store to behaviour that Linux rules out, which may have lasting effects.
    Deviation,
    /// Init can't tell which process is the store's server, so a supervisor could hide its crash.
    HiddenServer,
    /// Threads that were ready to run had to wait long for a processor. Only old runs have it: see [`crate::starvation`].
    CpuShortage,
    /// The network between two machines failed, for too short a time to count as `Network`.
    BriefOutage,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Problem {
    pub cause: Cause,
    /// The node that it concerns, if not the whole machine. An unreachable node may be on another machine.
    pub node: Option<NodeId>,
    /// What was first seen.
    pub detail: String,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct HostProblem {
    pub problem: Problem,
    /// The problem began after this. `None` if that is not known.
    pub after: Option<Time>,
    /// When the problem was last seen. `None` if that is not known.
    pub until: Option<Time>,
}

impl Cause {
    /// A transient problem that returns after this long is a new occurrence, and excuses nothing in between.
    pub const MIN_GAP: Duration = Duration::from_secs(5);

    /// Whether a write that a node had synced may be gone.
    pub fn may_drop_data(self) -> bool {
        matches!(self, Cause::DiskFull | Cause::DiskError | Cause::Deviation)
    }

    /// Whether a store is as it was once the problem has passed. The others can leave damage for any later
    /// restart to meet, such as a file that was cut short.
    pub fn is_transient(self) -> bool {
        matches!(
            self,
            Cause::NodeDiskLow
                | Cause::LowMemory
                | Cause::DiskStall
                | Cause::Network
                | Cause::CpuShortage
                | Cause::BriefOutage
        )
    }
}

impl Problem {
    pub fn new(cause: Cause, detail: impl Into<String>) -> Problem {
        Problem { cause, node: None, detail: detail.into() }
    }

    pub fn of_node(self, node: NodeId) -> Problem {
        Problem { node: Some(node), ..self }
    }
}

/// Completes a sentence that begins with a machine's name.
impl fmt::Display for Problem {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let node = self.node.map_or("a node".to_owned(), |node| node.to_string());
        match self.cause {
            Cause::SimulationEnded => write!(f, "ended its simulation"),
            Cause::DiskFull => write!(f, "had a full disk"),
            Cause::OomKill => write!(f, "ran out of memory"),
            Cause::DiskError if self.node.is_some() => write!(f, "had disk errors under {node}"),
            Cause::DiskError => write!(f, "had disk errors"),
            Cause::NodeDiskFull => write!(f, "had no room on the disk of {node}"),
            Cause::NodeDiskLow => write!(f, "had little room on the disk of {node}"),
            Cause::LowMemory => write!(f, "was nearly out of memory"),
            Cause::CpuShortage => write!(f, "was short of CPU time"),
            Cause::DiskStall => write!(f, "had a stalled disk"),
            Cause::Log => write!(f, "could not write the log of {node}"),
            Cause::NodeLost => write!(f, "lost the init process of {node}"),
            Cause::Network => write!(f, "had a network failure"),
            Cause::BriefOutage => write!(f, "had a brief network failure"),
            Cause::Deviation => write!(f, "exposed {node} to behaviour that Linux rules out"),
            Cause::HiddenServer => write!(f, "could not watch the server of {node} for a crash"),
        }?;
        write!(f, " ({})", self.detail)
    }
}
