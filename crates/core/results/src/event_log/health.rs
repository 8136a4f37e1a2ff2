//! The intervals in which a part of the tester was seen to work. Time that none covers is not known to be healthy.
//!
//! They are needed only to blame the store, so they are logged only while it is overdue.

use std::collections::BTreeSet;

use history::NodeId;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum HealthEvent {
    /// The nemesis ran without a stall, every node's machine answered it, and at the end no fault was left.
    ClusterWatched,
    /// The driver in this `slot` ran without a stall, had paused its load and closed its idle clients, and asked for
    /// what was lagging on new ones. The `unreachable` nodes took no connection from it. One piece of a longer interval
    /// begins no later than the last has ended.
    Probing { slot: u32, unreachable: BTreeSet<NodeId> },
    /// A driver or its adapter ran so late that it may have timed replies as slower than they were. Logged only if the plan limits latency.
    DriverLagged,
    /// An agent that relays the nodes' packets may have stood still. Logged only if the plan has objectives or checks.
    RelayLagged,
}
