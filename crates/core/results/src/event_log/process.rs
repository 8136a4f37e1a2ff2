//! Events of the store's processes and their hosts, from which a crash or a loss is attributed.

use history::NodeId;
use plan::{FaultKind, Shard};
use serde::{Deserialize, Serialize};

use crate::health::HostProblem;
use crate::journal::Nodes;
use crate::{DeviationKind, Exit};

/// The nemesis logs all but those of hosts. Unless it says otherwise, an event is dated by when it was logged.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum ProcessEvent {
    /// The tester is about to start the commands of these nodes.
    Starting {
        nodes: Nodes,
    },
    /// A fault is about to stop them.
    Stopping {
        nodes: Nodes,
    },
    /// Dated by the exit.
    Exited {
        node: NodeId,
        exit: Exit,
        /// Whether a fault had filled the node's disk, and the store had neither met that nor asked for the room.
        #[serde(default)]
        full_disk_unnoticed: bool,
        /// Logged only if something other than the store may have ended the process.
        #[serde(default)]
        roles: Option<Roles>,
    },
    /// The node had more exits between two polls than it remembers.
    ExitsForgotten {
        node: NodeId,
    },
    /// A process of the node met behaviour that Linux rules out. Dated by that.
    Deviated {
        node: NodeId,
        id: u64,
        kind: DeviationKind,
    },

    /// `roles` are logged only if the store has not been ready since a node was stopped from outside, and go back to then.
    EpisodeBegins {
        #[serde(default)]
        roles: Option<Roles>,
    },
    /// Logged only for a kind after which the plan expects exits.
    FaultBegins {
        kind: FaultKind,
    },
    /// One such fault has been healed, or with no `kind` every fault.
    FaultEnds {
        kind: Option<FaultKind>,
    },
    /// The tester is about to expose these nodes.
    Exposed {
        hazard: Hazard,
        nodes: Nodes,
    },
    /// The last such exposure did not reach these nodes.
    NotReached {
        hazard: Hazard,
        nodes: Nodes,
    },
    /// A disk error or a full disk has been healed. Those of the nodes that are `unaware` never noticed a full disk.
    DiskHealed {
        hazard: Hazard,
        nodes: Nodes,
        #[serde(default)]
        unaware: Nodes,
    },
    /// The store was found ready, by a check that was asked and answered within the event's interval.
    StoreReady {
        /// Whether a change of members has yet to be finished.
        #[serde(default)]
        is_changing: bool,
    },
    /// A spare has run steadily in a ready store.
    Joined {
        node: NodeId,
    },
    /// The nodes whose disks the tester has damaged or is about to, and those that the current episode or outage kills.
    Budget {
        damaged: Nodes,
        killed: Nodes,
    },
    /// The store has recovered, so every node that the [budget](Self::Budget) does not have as damaged has a sound disk.
    Repaired,
    /// The plan's `repair` has yet to run on these damaged nodes, so [`Repaired`](Self::Repaired) leaves out each until it has found the damage.
    AwaitingRepair {
        nodes: Nodes,
    },

    /// The tester is about to kill and restart nodes that have not served since their disks failed.
    Restarting {
        nodes: Nodes,
        roles: Roles,
    },
    /// The tester is about to kill a node that has not stopped in time at the SIGTERM of a restart.
    StopForced {
        node: NodeId,
        roles: Roles,
    },
    /// These nodes died with their agents or their machines, within the event's interval.
    DiedInOutage {
        nodes: Nodes,
        lost_power: bool,
        roles: Roles,
    },
    /// The tester is about to create these dead nodes again. Those that `lost_power` are known to have done so.
    Recreating {
        nodes: Nodes,
        lost_power: Nodes,
    },
    /// These nodes were lost within the interval, and will not come back.
    Abandoned {
        nodes: Nodes,
        roles: Roles,
    },

    HostProblem {
        machine: String,
        found: HostProblem,
    },
    /// The machine's problems until the end of the event's interval have all been logged.
    HostChecked {
        machine: String,
        nodes: Vec<NodeId>,
    },

    /// What a run of record version 4 or earlier stored in place of the events above.
    Concluded(Conclusion),
}

/// Something that the tester does to a node, after which a correct store may stop.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Hazard {
    DiskError,
    DiskFull,
    /// The disk lost what the node had acknowledged, which a store notices as it starts.
    DataLoss,
    /// As `DataLoss`, in a store that does not sync. It is logged before the kill, so it concerns only the processes that
    /// the node has started since it lost power.
    PowerLoss,
    /// Files were corrupted, which a store may notice at any later time.
    Corruption,
    /// The node was asked to leave or to join.
    MembershipChange,
}

/// Who led at some time. A node whose role is unknown is in `may_have_led` alone.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Roles {
    pub led: Nodes,
    pub may_have_led: Nodes,
    pub shards: Vec<Shard>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Conclusion {
    /// No fault accounted for this exit. `doubt` is how the sandbox may have caused it.
    Crash { node: NodeId, exit: Exit, doubt: Option<String> },
    /// A supervised server was stopped from outside its node.
    OutsideStop { what: String },
    /// The first kill that the plan does not say the store survives.
    ExcessKill { what: String, is_restart: bool },
    /// At least this many failures or exits were not kept.
    LeftOut { count: u64 },
}

impl Hazard {
    pub fn of_disk_fault(kind: FaultKind) -> Option<Hazard> {
        let hazard = if kind == FaultKind::DiskFull { Hazard::DiskFull } else { Hazard::DiskError };
        kind.fails_disk_requests().then_some(hazard)
    }

    pub fn is_disk_fault(self) -> bool {
        matches!(self, Hazard::DiskError | Hazard::DiskFull)
    }

    pub fn is_damage(self) -> bool {
        self.is_data_loss() || self == Hazard::Corruption
    }

    pub fn is_data_loss(self) -> bool {
        matches!(self, Hazard::DataLoss | Hazard::PowerLoss)
    }
}
