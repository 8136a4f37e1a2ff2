//! A failure of the store that is no violation: it crashed by itself, did not serve again after a heal, or failed a check.

use std::fmt;

use history::{Interval, NodeId};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "kebab-case")]
pub enum StoreFailureKind {
    /// A node's process ended, and neither the tester nor the plan accounts for that.
    Crash,
    /// The store, or a part of it, did not serve within the plan's limit while no fault was in force.
    NoRecovery,
    /// One of the plan's check commands failed, although it had passed before any fault.
    Check,
    /// Too many operations took longer than `store.objectives.latency`.
    Latency,
    /// A recovery took longer than `store.objectives.recovery`.
    SlowRecovery,
    /// The store did not come up after a crash in its first start, although it does without one.
    FirstStart,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct StoreFailure {
    pub kind: StoreFailureKind,
    /// The nodes that failed. All of them, if the evidence singles none out.
    pub nodes: Vec<String>,
    /// A crash happened within this interval. A store that did not recover was waited for throughout it.
    pub during: Interval,
    /// The exit status or the missed limit, as a sentence that names its subject.
    pub evidence: String,
    /// For a crash, the id with which the node's log marks that exit.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub exit_id: Option<String>,
    /// For a crash, how the node ended, as in "SIGABRT" or "exit code 2".
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub exit_status: Option<String>,
    /// For a failed check, its name.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub check: Option<String>,
    /// The last faults that were injected before it, if there were any.
    pub after_fault: Option<String>,
    /// The last lines that the nodes logged before it, each after its node's name. Empty for a repeated `no-recovery`.
    /// For a check, what the command printed.
    pub log: Vec<String>,
    /// Archives of the nodes' disks as of their first failure, relative to the run's folder.
    pub disks: Vec<String>,
    /// For a store that did not recover, the files with its nodes' stacks, relative to the run's folder.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub stacks: Vec<String>,
    /// For a store that did not recover, the first line of a panic or the like that one of the nodes had logged since it was
    /// last started, after that node's name.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub first_fatal_line: Option<String>,
    /// Of a store that was not ready, the nodes that served nothing while others served. They replace `nodes` once the verdict
    /// is reached, since an excuse for any node must cover the wait.
    #[serde(skip)]
    pub silent_nodes: Vec<NodeId>,
}

impl StoreFailure {
    pub fn new(
        kind: StoreFailureKind,
        nodes: impl IntoIterator<Item = NodeId>,
        during: Interval,
        evidence: impl Into<String>,
    ) -> StoreFailure {
        let nodes = nodes.into_iter().map(|node| node.to_string()).collect();
        StoreFailure {
            kind,
            nodes,
            during,
            evidence: evidence.into(),
            exit_id: None,
            exit_status: None,
            check: None,
            after_fault: None,
            log: Vec::new(),
            disks: Vec::new(),
            stacks: Vec::new(),
            first_fatal_line: None,
            silent_nodes: Vec::new(),
        }
    }

    /// As in "after kill of n2".
    pub fn context(&self) -> String {
        match (&self.after_fault, self.kind) {
            (Some(fault), _) => format!("after {fault}"),
            (None, StoreFailureKind::Latency) => "over the whole load".to_owned(),
            (None, _) => "before any fault".to_owned(),
        }
    }

    /// The first of `failures` with each evidence, and how many have that evidence.
    pub fn distinct(failures: &[StoreFailure]) -> Vec<(&StoreFailure, u64)> {
        let mut distinct: Vec<(&StoreFailure, u64)> = Vec::new();
        for failure in failures {
            match distinct.iter_mut().find(|(first, _)| first.evidence == failure.evidence) {
                Some((_, times)) => *times += 1,
                None => distinct.push((failure, 1)),
            }
        }
        distinct
    }
}

impl fmt::Display for StoreFailureKind {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(match self {
            StoreFailureKind::Crash => "crash",
            StoreFailureKind::NoRecovery => "no-recovery",
            StoreFailureKind::Check => "check",
            StoreFailureKind::Latency => "latency",
            StoreFailureKind::SlowRecovery => "slow-recovery",
            StoreFailureKind::FirstStart => "first-start",
        })
    }
}
