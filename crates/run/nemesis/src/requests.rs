//! What the controller asks of the nemesis. Every request is safe to repeat.

use std::time::Duration;

use history::{Interval, NodeId, Time};
use plan::Plan;
use results::StoreFailure;
use results::journal::Nodes;
use sandbox::Evidence;
use serde::{Deserialize, Serialize};

/// The store's failures so far, for the live view.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FailureSummary {
    pub count: u64,
    pub first: Option<StoreFailure>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Settings {
    pub plan: Plan,
    pub policy: recorder::Policy,
}

/// Takes the store's groups through their first start and their setup, unless that has been done. The nemesis does
/// it because it alone has both the agents and a place on the store's network. Answered with why that failed.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct FoundCluster;

/// Starts the schedule, unless it has started. The controller also uses it as its poll, so a successor needs no other
/// message.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Begin {
    /// When the load began.
    pub start: Time,
    /// When the load is planned to end. Only a required turn may outlast it.
    pub end: Time,
}

/// The drivers' latest requests, which the controller forwards.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct DriverReport {
    /// The intervals in which requests were sent.
    pub stretches: Vec<Interval>,
    /// The intervals in which a request was outstanding. A fault that overlaps none of them is injected again.
    pub outstanding: Vec<Interval>,
    /// When some successful reads were sent. A recovery window lasts until it has had one, and a successful write.
    pub reads: Vec<Time>,
    pub writes: Vec<Time>,
    /// Each node that should serve, with when it was sent a request that succeeded. A node may appear often.
    pub nodes: Vec<(NodeId, Option<Time>)>,
    /// Keys on which a driver has been trying to write without success, and since when.
    pub unserved_keys: Vec<(u64, Time)>,
    /// The same for reads and dequeues.
    pub unreadable_keys: Vec<(u64, Time)>,
    /// Those of both lists whose failures may be chance, since few were tried or many other requests fail too.
    pub unlucky_keys: Vec<(u64, Time)>,
    /// Groups that have had no success since a call that can't be retried hung, and when that was sent. The call may
    /// only be lost, so this is no evidence against the store.
    #[serde(default)]
    pub hung_keys: Vec<(u64, Time)>,
    /// Each unserved key with its driver's latest writes of that key's shard, and each unreadable key with its reads.
    #[serde(default)]
    pub key_tries: Vec<(u64, Tries)>,
    pub overload: Overload,
    /// Whether any request has succeeded in the last `store.ready.heal`.
    pub has_successes: bool,
    /// A node may appear often.
    pub tries: Vec<Tries>,
    /// Service after this may not have been reported yet.
    pub as_of: Option<Time>,
    /// Whether some driver did not report, so that its keys may be waiting unseen.
    pub is_partial: bool,
}

/// The latest reads, or the latest other requests, that a driver sent to one node, whatever their outcomes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Tries {
    pub node: NodeId,
    pub observes: bool,
    pub issued: Vec<Time>,
    /// Whether one has long been outstanding, which keeps the driver from sending many more.
    pub hangs: bool,
}

/// Whether chance may be why no write, no read or nothing on some node has succeeded.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Overload {
    /// Whether some driver has recently had both successes and many failures.
    pub is_possible: bool,
    /// Whether over half of such a driver's requests have failed.
    #[serde(default)]
    pub fails_most: bool,
    /// What has failed too often for chance even so.
    pub fails_writes: bool,
    pub fails_reads: bool,
    pub failing_nodes: Nodes,
}

/// Answers [`Progress::unwatched`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PastReport {
    pub wait: Interval,
    /// What the drivers would have reported at the end of the wait, with all of their sending during it.
    pub report: DriverReport,
}

/// Returns true as soon as the next fault is waiting for a [`DriverReport`], or false if it is not `within` that time.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct AwaitsReport {
    pub within: Duration,
}

/// Cuts short whatever is in force, heals everything and waits for the store to be ready. Once it
/// is answered the journal is complete.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Finish;

/// After the last heal, a driver that was running and had new clients saw some request fail throughout the store's limit.
/// The nemesis journals a store failure, if the store is to blame. The reply is true if the nemesis has instead
/// restarted nodes that were owed that, and the store's limit begins again.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReportUnanswered {
    /// As in "no read of k7 succeeded".
    pub what: String,
    /// Empty if any node could have answered.
    pub nodes: Nodes,
    pub during: Interval,
}

/// Asks every node for its exits until it answers, for about `within`. The journal then has every crash up to this
/// request, except of the nodes that were silent.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct CollectExits {
    pub within: Duration,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CollectedExits {
    pub silent: Nodes,
    /// How often this nemesis has started nodes, or seen one exit. A successor counts from 0.
    pub starts: u64,
    /// No node has been started since then, and no server has exited.
    pub last_start: Time,
}

/// Asks every node for its exits once.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct PollExits;

/// Answered once the events that the nemesis has appended are durable.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct FlushEvents;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Progress {
    /// A description of each fault in force, as in "pause of n2".
    pub in_force: Vec<String>,
    /// Whether the schedule and the recovery window after its last fault are over, the store has served recently, and no key is failing.
    /// Recovery takes an unknown time, so the load must continue past its planned end until this is true.
    pub done: bool,
    /// Why the run is invalid: what made the nemesis give up, or else the first reason.
    pub invalid_reason: Option<String>,
    /// Whether the nemesis has stopped waiting for the store to recover. More load would show nothing.
    pub has_given_up: bool,
    pub failures: FailureSummary,
    /// A wait for the store whose end no nemesis saw, and for which this one needs a [`PastReport`].
    pub unwatched: Option<Interval>,
}

rpc::requests! {
    FoundCluster => Result<(), String>, within Duration::from_secs(3600);
    Begin => Progress;
    DriverReport => ();
    PastReport => ();
    AwaitsReport => bool;
    Finish => Evidence;
    ReportUnanswered => bool;
    CollectExits => CollectedExits;
    PollExits => FailureSummary;
    FlushEvents => ();
}
