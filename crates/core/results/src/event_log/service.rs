//! Events from which the store's availability is judged, together with the operations.

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum ServiceEvent {
    /// No fault is in force, and every node that should run has been started. The store's limit begins.
    Healed,
    /// One answer of the adapter's readiness check, which was asked and answered within the event's interval.
    Readiness { is_ready: bool, detail: String },
}
