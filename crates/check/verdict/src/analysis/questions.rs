//! What the validity rules ask of the record, and the answers.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use history::{Interval, NodeId, Time};
use serde::{Deserialize, Serialize};

use super::{Compactions, Stalls};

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
    /// The parts of those in which no driver lagged, if the plan limits the latency.
    pub timed: Vec<Interval>,
    /// Each time that a node was dead or frozen.
    pub stops: Vec<(NodeId, Interval)>,
    /// Disjoint intervals in which some node's clock was in a gentle slew, if the plan limits the latency.
    #[serde(default)]
    pub slewed: Vec<Interval>,
}

impl CoverageQuestions {
    /// Whether a request that had to `wait` may have met the `limit` but for the time that is not [timed](Self::timed).
    pub fn lags_explain(&self, wait: Interval, limit: Duration) -> bool {
        let first = self.timed.partition_point(|it| it.until.0 <= wait.from.0);
        let parts = self.timed[first..].iter().take_while(|it| it.from.0 < wait.until.0);
        let timed: Duration =
            parts.map(|it| Time(it.until.0.min(wait.until.0)).since(Time(it.from.0.max(wait.from.0)))).sum();
        timed <= limit
    }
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
    /// Of the [timed](CoverageQuestions::timed) intervals, if the plan limits the latency.
    #[serde(default)]
    pub latencies: Latencies,
    /// Of all the fault-free intervals, those in which a driver lagged included.
    #[serde(default)]
    pub all_latencies: Latencies,
    /// The same, without the slow operations that [lags explain](CoverageQuestions::lags_explain).
    #[serde(default)]
    pub unexplained_latencies: Latencies,
    /// Of the writes and of the reads, if the plan limits the latency.
    #[serde(default)]
    pub stalls: [Stalls; 2],
}

/// Operations by whether they succeeded within `store.objectives.latency`. Those that were refused in time are left out.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, schemars::JsonSchema)]
pub struct Latencies {
    pub within: u64,
    pub over: u64,
    pub unknown: u64,
}

impl Latencies {
    pub fn total(self) -> u64 {
        self.within + self.over + self.unknown
    }
}

impl std::ops::AddAssign for Latencies {
    fn add_assign(&mut self, other: Latencies) {
        self.within += other.within;
        self.over += other.over;
        self.unknown += other.unknown;
    }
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
        self.latencies += other.latencies;
        self.all_latencies += other.all_latencies;
        self.unexplained_latencies += other.unexplained_latencies;
        self.stalls.iter_mut().zip(other.stalls).for_each(|(own, more)| own.merge(more));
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
