//! The controller's requests to a driver, in the order in which they are made. Each may be repeated.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use coordination::timeouts::LONG_CALL_TIMEOUT;
use history::{NodeId, Time};
use serde::{Deserialize, Serialize};

use crate::availability::waits::Part;
use crate::{Drained, Progress, RecentActivity, Searched};

/// Creates what the workload needs in the store, and waits until the store has settled. Ask one
/// driver, before the load. The extra registers may take four times as long again, and [`adapters::extra_registers_timeout`].
#[derive(Debug, Serialize, Deserialize)]
pub struct Prepare {
    pub within: Duration,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Prepared {
    Yes,
    No {
        why: String,
    },
    /// The adapter's own failure kept it from asking the store.
    AdapterFailed {
        why: String,
    },
    /// The adapter can't carry out the plan.
    Never {
        why: String,
    },
}

/// Starts the load, unless it has been started or stopped already. The controller repeats it to poll the
/// driver's activity for the nemesis.
#[derive(Debug, Serialize, Deserialize)]
pub struct Begin {
    /// When the run's load began: the same for every driver, replacements included.
    pub since: Time,
}

/// Pauses or resumes the load, as the nemesis wants. After the load, a pause only makes the driver log that it is probing.
/// A driver that gets none of these for a while checks the store's readiness in the nemesis's place.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Pacing {
    pub is_paused: bool,
}

/// The latest starvation of the run's machines, in which the driver's waits for the store run slowly.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Starved(pub results::starvation::News);

/// Raises the rate to the plan's `burst_rate` until then.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Burst {
    pub until: Time,
}

/// What the next fault is waiting for, and no driver has seen succeed. The driver sends a request for each.
#[derive(Debug, Serialize, Deserialize)]
pub struct Owed(pub Vec<results::obligations::Obligation>);

/// Each driver slot's part of the plan's rate, where 1 is an equal part. The answer is the fraction of its recent time in which
/// the driver was busy.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Shares(pub Vec<f64>);

/// Suspends the load for settled reads or an early drain, or resumes it and ends those. Unlike a pause, a suspension sends no probes.
/// The reply is how often the load has been suspended.
#[derive(Debug, Serialize, Deserialize)]
pub struct Suspend {
    pub is_suspended: bool,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Poll;

/// For watches: tells the driver the revision of the oldest update that some driver has yet to see delivered, so that it
/// compacts no further. The reply is the driver's own oldest.
#[derive(Debug, Serialize, Deserialize)]
pub struct Undelivered {
    pub oldest: Option<u64>,
}

/// For FIFO queues: tells the driver how often some of the plan's queues have been replaced after an unknown dequeue. The
/// reply has the driver's own latest replacements.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct RetiredQueues {
    pub retired: BTreeMap<u64, u64>,
    /// In the request, asks for a page of all that the driver knows too, from this queue on. In the reply, where the next page
    /// begins, if there is one.
    pub page: Option<u64>,
}

/// Ends the load, waits for the operations in flight and for late replies, and closes every connection to the store.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Stop {
    /// Whether the run can no longer pass, and so does not wait for late replies.
    pub is_hurried: bool,
}

/// The store has had all its time to recover, and has not. The final reads then give up on a silent node
/// [sooner](final_reads_timeout).
#[derive(Debug, Serialize, Deserialize)]
pub struct Unrecovered;

/// For how long a node may answer none of the final reads. An [`Unrecovered`] store's run can't pass, so only the nodes that
/// still serve are worth a wait.
pub fn final_reads_timeout(plan: &plan::Plan, is_unrecovered: bool) -> Duration {
    let (whole, short) =
        (plan.tester.final_reads_timeout, Duration::from_secs(5).max(3 * plan.workload.timeout));
    if is_unrecovered { whole.min(short) } else { whole }
}

/// Lets the checkers read the driver's stream up to now, without waiting for its next two clock exchanges.
#[derive(Debug, Serialize, Deserialize)]
pub struct Publish;

/// Retries each key whose last write had not succeeded when the load ended, for up to `store.ready.heal`, and logs the
/// waits. The reply is whether all were served. Ask once every driver has stopped. A repetition retries nothing.
#[derive(Debug, Serialize, Deserialize)]
pub struct RetryUnserved;

/// As [`RetryUnserved`], for the keys of drivers that were lost, each with its part if it is a group. Ask one driver, after
/// that request and before the drain. Once a key has taken no write, a repetition retries nothing.
#[derive(Debug, Serialize, Deserialize)]
pub struct RetryWrites {
    pub parts: Vec<(u64, Part)>,
}

/// The reply is the keys and parts that the last [`RetryUnserved`] or [`RetryWrites`] left untried, since no node accepted a
/// connection from this driver.
#[derive(Debug, Serialize, Deserialize)]
pub struct UntriedWrites;

/// Reads each of these distinct keys from each of its replicas, or empties them if they are FIFO queues. The reply is
/// the nodes that were given up on.
#[derive(Debug, Serialize, Deserialize)]
pub struct ReadFinally {
    pub keys: Vec<u64>,
    /// Nodes that have been given up on already, and are not asked.
    pub silent: BTreeSet<NodeId>,
}

/// Reads the groups that look damaged until each looks sound, or has had its time to settle and then its settled reads. The
/// load and the faults must be suspended, and [`Disturbances`] reported.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct ReadSettled {
    /// The suspects of drivers that were lost.
    pub inherited: Vec<results::SuspectGroup>,
}

/// What begins a store's time to settle again, if it changes. For a model that has such a time, send it over and over during
/// [`ReadFinally`] and [`ReadSettled`], and ask the nemesis for each only after the last has been delivered.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Disturbances {
    /// Follows the last heal and the last write.
    pub reads_began: Time,
    /// The number of the nemesis, and how often it has started nodes or seen one exit.
    pub nemesis: u32,
    pub starts: u64,
    /// By what percentage a clock that had run fast runs slow, and for how long from `reads_began`.
    pub slew: (u32, Duration),
}

/// Stops, closes its consumers, and waits until no request that timed out is still being sent. The reply is
/// the number of connections that were still sending at the deadline.
#[derive(Debug, Serialize, Deserialize)]
pub struct HangUp {
    pub within: Duration,
    /// Whether the load is only [suspended](Suspend), and is not to be stopped. If it has resumed, the request fails.
    pub is_early: bool,
}

/// Empties queues. Ask only once every driver has stopped, and ask no two drivers about the same queue.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Drain {
    /// Nodes that need not answer.
    pub down: Vec<NodeId>,
    /// The distinct queues to drain. By default, the plan's own.
    pub keys: Vec<u64>,
    /// As in [`HangUp`].
    pub is_early: bool,
}

/// After a drain, sweeps the queues that still lack a message, for at least [`Search::TIME`].
#[derive(Debug, Serialize, Deserialize)]
pub struct Search {
    pub keys: Vec<u64>,
    /// Completes "waiting for …".
    pub waiting: String,
    /// As in [`HangUp`].
    pub is_early: bool,
}

impl Search {
    pub const TIME: Duration = Duration::from_millis(500);
}

/// After the final reads or the drain have been given up, asks whether any request kept failing.
#[derive(Debug, Serialize, Deserialize)]
pub struct HasUnanswered;

/// Replaces the driver's clients.
#[derive(Debug, Serialize, Deserialize)]
pub struct Reconnect {
    /// The queues that have yet to deliver a message. It may be hidden, and keep its queue too full for an enqueue.
    pub undelivered: Vec<u64>,
}

/// Closes the driver's stream with its own count. It issues nothing afterwards.
#[derive(Debug, Serialize, Deserialize)]
pub struct Close;

rpc::requests! {
    Prepare => Prepared, within LONG_CALL_TIMEOUT;
    Begin => RecentActivity;
    Burst => ();
    Unrecovered => ();
    Pacing => ();
    Starved => ();
    Owed => ();
    Shares => f64;
    Suspend => u64;
    Poll => Progress;
    Publish => ();
    Undelivered => Option<u64>;
    RetiredQueues => RetiredQueues;
    Stop => Progress, within Duration::from_secs(120);
    RetryUnserved => bool, within LONG_CALL_TIMEOUT;
    RetryWrites => bool, within LONG_CALL_TIMEOUT;
    UntriedWrites => Vec<(u64, Part)>;
    ReadFinally => BTreeSet<NodeId>, within LONG_CALL_TIMEOUT;
    ReadSettled => (), within LONG_CALL_TIMEOUT;
    Disturbances => ();
    HangUp => u64, within LONG_CALL_TIMEOUT;
    Drain => Drained, within LONG_CALL_TIMEOUT;
    Search => Searched, within LONG_CALL_TIMEOUT;
    HasUnanswered => bool;
    Reconnect => (), within LONG_CALL_TIMEOUT;
    Close => Progress, within Duration::from_secs(120);
}
