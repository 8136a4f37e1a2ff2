//! What the controller asks of the nemesis. Every request is safe to repeat.

use std::time::Duration;

use history::{Interval, NodeId, Time};
use plan::Plan;
use results::StoreFailure;
use results::journal::Nodes;
use results::obligations::Obligation;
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

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Founding {
    Done,
    /// A predecessor may have run some of a `setup`, which need not be safe to repeat. Only a fresh cluster will do.
    Interrupted,
}

/// Starts the schedule, unless it has started. The controller also uses it as its poll, so a successor needs no other
/// message.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Begin {
    /// When the load began.
    pub start: Time,
    /// When the load is to end, by the run's [account](results::account). Only a required turn may outlast it.
    pub end: Time,
    /// When a machine was last known to be starved. `None` too once `tester.max_extension` is spent.
    pub starved_until: Option<Time>,
}

/// The drivers' latest requests, which the controller forwards. The reply lists what the drivers should now ask for.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct DriverReport {
    /// The intervals in which requests were sent.
    pub stretches: Vec<Interval>,
    /// The intervals in which a request was outstanding. A fault that overlaps none of them is injected again.
    pub outstanding: Vec<Interval>,
    /// When some successful reads were sent. A recovery window lasts until it has had one, and a successful write.
    pub reads: Vec<Time>,
    pub writes: Vec<Time>,
    /// Some of those, each with its shard.
    pub shard_writes: Vec<(usize, Time)>,
    /// How many shards the drivers know of. A group of voters that serves no client is not among them.
    pub shards: usize,
    /// Each node that should serve, with when it was sent a request that succeeded. A node may appear often.
    pub nodes: Vec<(NodeId, Option<Time>)>,
    /// The same for each class of request and each shard that owes a success after a heal.
    pub owed: Vec<(Obligation, Option<Time>)>,
    /// Keys on which a driver has been trying to write without success, and since when.
    pub unserved_keys: Vec<(u64, Time)>,
    /// The same for reads and dequeues.
    pub unreadable_keys: Vec<(u64, Time)>,
    /// The shards that have such keys of either kind, and since when. A shard may appear often.
    pub shard_waits: Vec<(usize, Time)>,
    /// The latest unbroken interval for which every driver has logged that it probed alone.
    pub probed: Option<Interval>,
    /// Whether some driver has paused its load.
    pub is_paused: bool,
    /// When a driver was last frozen, or unable to send. It logs its keys' waits afresh from then on.
    pub last_stall: Option<Time>,
    /// Service after this may not have been reported yet.
    pub as_of: Option<Time>,
    /// Whether some driver did not report, so that its keys may be waiting unseen.
    pub is_partial: bool,
    /// The latest of the tester's incidents to end.
    pub last_incident: Option<Interval>,
    /// Whether the run has had a violation or a store failure, and goes on.
    pub has_failure: bool,
}

/// The latest starvation of the run's machines. The answer is true while a limit may be running out, so that the news must be
/// prompt and precise.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Starved(pub results::starvation::News);

/// Returns true as soon as the next fault is waiting for a [`DriverReport`], or false if it is not `within` that time.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct AwaitsReport {
    pub within: Duration,
}

/// Suspends the faults, or resumes them. Drawn episodes are cut short, and the plan's own are only put off. The answer is
/// true once every fault is healed and the store has served. From then on the drivers need send nothing.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Hold {
    pub is_held: bool,
}

/// Cuts short whatever is in force, heals everything and waits for the store to be ready. Once it
/// is answered the journal is complete.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Finish;

/// After the last heal, drivers with new clients have seen some request fail `since` then, for the store's limit. The
/// nemesis logs for how long it has seen the cluster healthy, unless it owes nodes a restart.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ExamineCluster {
    pub since: Time,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Examined {
    /// The store's limit begins again.
    Restarted,
    Watched,
    /// The nemesis has not seen the cluster healthy for a whole limit of that time.
    Unwatched,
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

/// Whether a node or its machine has been missing at any time `since` then. If so, the answer waits until the node is back,
/// or has been given up.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AwaitOutage {
    pub since: Time,
    /// The nodes that the final reads leave out already.
    pub lost: Nodes,
}

/// Asks every node for its exits once.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct PollExits;

/// Answered once the events that the nemesis has appended are durable.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct FlushEvents;

/// Has the nemesis ask after every node. The answer is true if each still exists or has been given up, and its exits so far
/// are durably logged. No nemesis then dates the loss of a node before `after`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct SightNodes {
    /// A time of the reference clock that had passed when this request was sent.
    pub after: Time,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Progress {
    /// A description of each fault in force, as in "pause of n2".
    pub in_force: Vec<String>,
    /// Whether the schedule and the recovery window after its last fault are over, the store has served recently, and no key is failing.
    /// Recovery takes an unknown time, so the load must continue past its planned end until this is true.
    pub done: bool,
    /// Whether the schedule may have another fault, even if the load's end has passed.
    pub may_inject: bool,
    /// Whether no [`Hold`] will take effect any more, as when the store has not recovered by the load's end.
    pub ignores_holds: bool,
    /// Why the run is invalid: what made the nemesis give up, or else the first reason.
    pub invalid_reason: Option<String>,
    /// Whether the nemesis has stopped waiting for the store to recover. More load would show nothing.
    pub has_given_up: bool,
    /// Whether the run is an experiment whose load has gone on for long enough.
    #[serde(default)]
    pub ends_experiment: bool,
    pub failures: FailureSummary,
    /// Whether the store is overdue, so that the drivers are to pause the load and probe.
    pub is_load_paused: bool,
    /// When the latest burst of the load ends.
    pub burst_until: Option<Time>,
    /// When the load is to resume, if a script has it [idle](plan::Occurrence::Idle).
    pub idle_until: Option<Time>,
    /// When the nemesis stopped waiting for the store to be ready or to serve, if it has.
    pub stopped_waiting: Option<Time>,
}

rpc::requests! {
    FoundCluster => Result<Founding, String>, within Duration::from_secs(3600);
    Begin => Progress;
    DriverReport => Vec<Obligation>;
    AwaitsReport => bool;
    Starved => bool;
    Finish => Evidence;
    ExamineCluster => Examined;
    CollectExits => CollectedExits;
    Hold => bool;
    AwaitOutage => bool;
    PollExits => FailureSummary;
    FlushEvents => ();
    SightNodes => bool;
}
