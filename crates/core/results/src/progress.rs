//! How far a run has come, and what it has cost.

use std::fmt;
use std::time::Duration;

use record::Position;
use serde::{Deserialize, Serialize};

/// The phases of a run, in order. A run that goes wrong skips ahead, and never goes back.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Phase {
    #[default]
    Starting,
    Loading,
    Healing,
    /// The final reads, or the drain.
    Reading,
    Checking,
    /// The verdict is known, and the run's files are being gathered.
    Saving,
    /// A segment has ended, and a fresh cluster is being set up for the next.
    Replacing,
    Done,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Status {
    pub phase: Phase,
    /// How long the load has run.
    pub elapsed: Duration,
    /// The part of `elapsed` that lay in incidents.
    #[serde(default)]
    pub uncounted: Duration,
    /// The latest incidents, earliest first.
    #[serde(default)]
    pub incidents: Vec<crate::incidents::Incident>,
    pub counts: Counts,
    /// The longest that any driver has waited for a start to be recorded.
    pub record_wait_longest: Duration,
    /// How many operations' starts the controller has acknowledged as durable.
    pub acknowledged: u64,
    pub faults_in_force: Vec<String>,
    /// How far the slowest checker is behind.
    pub checking_lag: Option<Duration>,
    pub violated_keys: u64,
    /// Crashes and missed recoveries so far.
    #[serde(default)]
    pub store_failures: u64,
    /// Whether the run has seen anything else that more testing can't make up for, such as an unreadable reply.
    #[serde(default)]
    pub has_suspicion: bool,
    /// Why the run can no longer pass, even if it finds no violation.
    pub cannot_pass: Option<String>,
    /// The request to one of the run's processes that has been unanswered for longest, if that is over 5 s.
    pub waiting_for: Option<String>,
    /// The verdict's headline, while the run's files are being gathered and archived.
    #[serde(default)]
    pub headline: Option<String>,
}

impl fmt::Display for Phase {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(match self {
            Phase::Starting => "starting",
            Phase::Loading => "running",
            Phase::Healing => "healing",
            Phase::Reading => "final reads",
            Phase::Checking => "checking",
            Phase::Saving => "saving",
            Phase::Replacing => "replacing the cluster",
            Phase::Done => "done",
        })
    }
}

/// Totals since the driver started.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct DriverProgress {
    pub counts: Counts,
    /// How long the starts of operations waited to become durable.
    pub waits: Waits,
    /// The most frequent first.
    pub errors: Vec<ErrorCount>,
    /// Completes "waiting for …".
    pub waiting: Option<String>,
    /// Whether the load has met a skew bound over the plan's limit that is no incident. Only the live view reads it.
    #[serde(default)]
    pub is_skew_over_limit: bool,
    /// Whether an at-least-once queue has just passed over a message, as this store seldom does.
    #[serde(default)]
    pub suspects_a_loss: bool,
    /// The key groups that need settled reads. If the driver is lost, its successor makes them.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub suspects: Vec<SuspectGroup>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SuspectGroup {
    pub group: u64,
    pub is_retired: bool,
    /// What the model's workload must know to tell whether the group is still damaged.
    pub evidence: serde_json::Value,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Counts {
    /// What the plan's rate called for, whether or not a worker and a node were free to take it.
    pub offered: u64,
    /// The part of `offered` that was never issued by the tester's own fault.
    #[serde(default)]
    pub missed: u64,
    /// The operations that were sent, including the final reads and the drain.
    pub issued: u64,
    /// The part of `issued` that asked a node which had just recovered for keys at risk.
    #[serde(default)]
    pub rereads: u64,
    pub ok: u64,
    pub failed: u64,
    pub unknown: u64,
}

impl std::ops::AddAssign for Counts {
    fn add_assign(&mut self, other: Counts) {
        self.offered += other.offered;
        self.missed += other.missed;
        self.issued += other.issued;
        self.rereads += other.rereads;
        self.ok += other.ok;
        self.failed += other.failed;
        self.unknown += other.unknown;
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ErrorCount {
    /// Begins with the outcome that it led to: `unknown: timed out`.
    pub text: String,
    pub count: u64,
}

/// What recording has cost so far. A start is charged the longest wait in its frame.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Waits {
    pub median: Duration,
    pub p99: Duration,
    pub longest: Duration,
    pub failovers: u64,
    pub acknowledged: Position,
    /// The size of one copy of the stream.
    pub bytes: u64,
}

/// The CPU time and memory of one process of the tester, by the operating system's count.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Usage {
    /// A role's name, `agent`, or a node's name for its supervisor.
    pub process: String,
    pub cpu: Duration,
    pub peak_memory_bytes: u64,
}
