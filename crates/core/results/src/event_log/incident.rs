//! Trouble of the tester's own that can't have harmed the store. See [`crate::incidents`].

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

/// The tester could not test as planned throughout the event's interval. A long incident may be logged in pieces.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct IncidentEvent {
    pub kind: IncidentKind,
    pub what: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "kebab-case")]
pub enum IncidentKind {
    /// Processes of the tester were frozen or unreachable.
    Stall,
    /// The coordination store did not answer.
    CoordinationOutage,
    /// Something outside the run killed an adapter program.
    AdapterKilled,
    /// A driver's skew bound was over the plan's limit.
    WideSkew,
    /// A heal was not confirmed, and succeeded when it was repeated.
    RepeatedHeal,
    /// A host killed a node or its store, as the plan's own faults may, and the store had yet to recover.
    NodeKilled,
    /// The store may have been harmed, and the run went on with a fresh cluster.
    ClusterReplaced,
}
