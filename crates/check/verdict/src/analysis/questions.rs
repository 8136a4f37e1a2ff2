//! What the validity rules ask of the record, and the answers.

use std::collections::{BTreeMap, BTreeSet};

use history::{Interval, NodeId, Time};
use serde::{Deserialize, Serialize};

use super::Compactions;

/// The inputs to an analysis that are known only at the end of a run.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Questions {
    /// Whether the queues were shown to be empty.
    pub drained: bool,
    /// As [`Facts::drained_at`](crate::Facts::drained_at).
    pub drained_at: BTreeMap<u64, Time>,
    /// A final read counts only if it began after this, when the last fault had been healed.
    pub healed: Option<Time>,
    /// The intervals for [`had_request`](super::Analysis::had_request).
    pub intervals: Vec<Interval>,
    /// When each fault was in force, for [`audited_through`](super::Analysis::audited_through).
    pub faults: Vec<Interval>,
    pub coverage: CoverageQuestions,
    /// The intervals in each of which the store owed a write, a read and an answer from each node.
    pub waits: Vec<Interval>,
}

/// The intervals over which the validity rules need the outcomes of operations.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CoverageQuestions {
    /// Disjoint intervals in which no fault was in force.
    pub fault_free: Vec<Interval>,
    /// Each time that a node was dead or frozen.
    pub stops: Vec<(NodeId, Interval)>,
}

/// The answers to [`CoverageQuestions`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Coverage {
    /// The attempts in all fault-free intervals, by the operation's [kind](history::Call::kind).
    pub fault_free: BTreeMap<String, Attempts>,
    /// The indices of the stops within which an operation on that node both began and succeeded.
    pub answered_stops: BTreeSet<usize>,
    /// In the whole run, how many of the `cas` that succeeded swapped, and how many did not.
    pub swaps: u64,
    pub refusals: u64,
    /// How many replies wrote or showed a register's value, and how many of those had no revision.
    pub values_shown: u64,
    pub without_revision: u64,
    pub compactions: Compactions,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attempts {
    pub total: u64,
    pub ok: u64,
}

impl Coverage {
    /// Adds the answers for another part of the record.
    pub fn merge(&mut self, other: Coverage) {
        for (name, attempts) in other.fault_free {
            *self.fault_free.entry(name).or_default() += attempts;
        }
        self.answered_stops.extend(other.answered_stops);
        self.swaps += other.swaps;
        self.refusals += other.refusals;
        self.values_shown += other.values_shown;
        self.without_revision += other.without_revision;
        self.compactions.merge(other.compactions);
    }
}

impl std::ops::AddAssign for Attempts {
    fn add_assign(&mut self, other: Attempts) {
        (self.total, self.ok) = (self.total + other.total, self.ok + other.ok);
    }
}
