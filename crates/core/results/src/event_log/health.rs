//! The intervals in which a part of the tester was seen to work. Time that none covers is not known to be healthy.

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum HealthEvent {
    /// The nemesis ran without a stall, every node's machine answered it, and the network was as it had set it.
    ClusterWatched,
}
