//! Events from which the store's availability is judged, together with the operations.
//!
//! The record's operations show when the store took a write or a read, and when each node answered. They can't show
//! which of millions of failed keys was then retried, or that an answer such as `busy` was a refusal, so drivers log
//! those waits. `crates/check/verdict/README.md` has the rules.

use std::time::Duration;

use history::{Class, NodeId, Time};
use serde::{Deserialize, Serialize};

use crate::StoreFailure;
use crate::journal::Nodes;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum ServiceEvent {
    /// No fault is in force, and every node that should run has been started. This opens a recovery window, unless one
    /// is open.
    Healed,
    /// As [`Healed`](Self::Healed), between two steps of an operator action. Only readiness is owed.
    HealedWithinAction,
    /// The same, after a heal that a script goes on from. Only a plan that limits the time to recover has it.
    HealedWithinScript,
    /// The nemesis is about to inject a fault, or to go on with an action. This closes the window.
    Disturbed,
    /// A node ended, or its machine was out, at some time since the event's interval began. This closes the window,
    /// which owes only what was overdue by then.
    Interrupted,
    /// Nodes whose disks have failed are about to get the restart that a correct store may need. This closes the window.
    RestartedAfterDiskFault {
        nodes: Nodes,
        /// Whether another episode has run since the disk fault, and may be what stopped the store.
        follows_later_fault: bool,
    },
    /// A yes to one readiness check, or a stretch throughout which checks were made and none said yes.
    Readiness {
        is_ready: bool,
        detail: String,
    },
    /// Writes, reads and each member owe a success from this time on.
    Sampled,
    /// The nemesis has seen the whole store serve the load, which ends a recovery. Only a plan that limits the latency has it.
    Serving,
    /// The nodes that the adapter now finds in some shard.
    Members {
        nodes: Nodes,
        /// How many shards each owe a write after a heal. It is 0 unless the adapter places the keys in several.
        #[serde(default)]
        shards: usize,
    },
    /// Each of so many `shards` has taken a write that was sent within the interval. Operations don't name their shards.
    ShardsWritten {
        shards: usize,
    },
    /// A driver kept asking for `subject` throughout the interval, with no success. It is logged again as it grows.
    Unserved {
        subject: Subject,
        /// The requests that were sent in the interval.
        attempts: u32,
        /// Those of them that were sent while the driver was probing.
        probes: u32,
        /// Where the probes went, as far as the driver knew.
        #[serde(default)]
        probes_by_node: Vec<(NodeId, u32)>,
        /// Those that are known to have failed, for each class that they were in.
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        failures_by_class: Vec<(Class, Failures)>,
        /// For how much of the interval, from its beginning, the driver did not retry the subject and the load's own
        /// requests had failed too seldom to show anything. No fault waits for a subject in that time.
        #[serde(default)]
        sporadic_for: Duration,
    },
    /// The wait for `subject` ended with a success, at the end of the interval.
    Served {
        subject: Subject,
    },
    /// The wait for `subject` ended with nothing owed, since the request needs the state of a client that is gone.
    Released {
        subject: Subject,
    },
    /// Record version 5 estimated the latency from these two. Such a run [keeps its conclusion](super::LatencyEvent), so no
    /// rule reads them.
    Stalled {
        of_reads: bool,
        unsent: u32,
        was_answered: bool,
        #[serde(default)]
        follows_failure: bool,
    },
    RefusedSlowly {
        of_reads: bool,
        sent: Vec<(Time, u32)>,
    },
    /// The nemesis has given up on a wait, and holds no later window for the store. The run can't pass.
    StoppedWaiting {
        detail: String,
    },
    /// The run was made by a version that judged availability as it ran, with these conclusions.
    JudgedLive {
        missed: Vec<StoreFailure>,
        inconclusive: Option<String>,
    },
}

/// Some of the failed requests of one wait.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Failures {
    pub attempts: u32,
    /// Those of the attempts that were sent while the driver was probing.
    pub probes: u32,
}

/// A request that a driver repeats until it succeeds.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Subject {
    /// As in "write" or "transactional commit".
    pub kind: String,
    /// `None` if the request has failed for every key.
    pub key: Option<u64>,
    /// A part of a key group that one shard holds, such as a topic's partition.
    pub part: u16,
    /// `None` if any node could have answered.
    pub node: Option<NodeId>,
    /// Whether it belongs to the final reads or the drain.
    pub is_final: bool,
}

impl Subject {
    /// Fewer requests than this may all have been lost.
    pub const MIN_PROBES: u32 = 6;
    /// How often a driver logs a wait in the time of one `store.ready.heal`.
    pub const REPORTS_A_LIMIT: u32 = 8;
    /// The kind of every write of the load, and of the retries that follow it.
    pub const WRITE: &str = "write";
    /// The kind of every read and dequeue of the load.
    pub const READ: &str = "read";
}
