//! The intervals in which a part of the tester was seen to work. Time that none covers is not known to be healthy.
//!
//! They are needed only to blame the store, so they are logged only while it is overdue.

use std::collections::BTreeSet;
use std::ops::Add;
use std::time::Duration;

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
    /// What became of a driver's requests whose keys were not already failing. It is logged while the driver probes or a
    /// request fails after the load, and for one `store.ready.heal` of its requests before that.
    Controls(Controls),
    /// A driver or its adapter ran so late that it may have timed replies as slower than they were. Logged only if the plan has objectives.
    DriverLagged,
    /// An agent that relays the nodes' packets may have stood still. Logged only if the plan has objectives or checks.
    RelayLagged,
    /// After a load that fell short, several calls that were alone in flight spent most of their time in the adapter's program,
    /// and each at least this long.
    AdapterWaits { delay: Duration },
    /// Something outside the run took CPU time from this `machine`, whose processes got only `share_percent` of what they
    /// wanted. The `nodes` run there. Unlike the others, this is logged whenever it happens. See [`crate::starvation`].
    Starved {
        machine: String,
        nodes: BTreeSet<NodeId>,
        share_percent: u8,
        latest_wakeup: Duration,
        /// For how long that kept the store's threads from running.
        #[serde(default)]
        store_delay: Duration,
    },
    /// For how long starvation kept each node's own threads from running. It is logged with a machine's [`Starved`](Self::Starved) events.
    NodesDelayed { delays: Vec<(NodeId, Duration)> },
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Controls {
    /// The writes of the load.
    pub writes: Tally,
    pub others: Tally,
    /// How many requests succeeded although their keys were failing. They are no controls.
    pub recoveries: u32,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Tally {
    pub answered: u32,
    /// Those that were refused, timed out or were abandoned.
    pub failed: u32,
}

impl Controls {
    pub fn all(self) -> Tally {
        self.writes + self.others
    }
}

impl Add for Tally {
    type Output = Tally;

    fn add(self, other: Tally) -> Tally {
        Tally {
            answered: self.answered.saturating_add(other.answered),
            failed: self.failed.saturating_add(other.failed),
        }
    }
}
