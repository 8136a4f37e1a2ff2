//! The controller's requests to a driver, in the order in which they are made. Each may be repeated.

use std::collections::BTreeSet;
use std::time::Duration;

use coordination::timeouts::LONG_CALL_TIMEOUT;
use history::{Interval, NodeId, Time};
use serde::{Deserialize, Serialize};

use crate::session::Part;
use crate::{Drained, Progress, RecentActivity, Searched, UnansweredList};

/// Creates what the workload needs in the store, and waits until the store has settled. Ask one
/// driver, before the load.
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

/// Asks for the driver's sending during a past `wait`, and for what the store had served by its end. The reply is `None`
/// if the driver was not running throughout, or has forgotten.
#[derive(Debug, Serialize, Deserialize)]
pub struct Recall {
    pub wait: Interval,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Poll;

/// For watches: tells the driver the revision of the oldest update that some driver has yet to see delivered, so that it
/// compacts no further. The reply is the driver's own oldest.
#[derive(Debug, Serialize, Deserialize)]
pub struct Undelivered {
    pub oldest: Option<u64>,
}

/// Ends the load, waits for the operations in flight, and closes every connection to the store.
#[derive(Debug, Serialize, Deserialize)]
pub struct Stop;

/// Retries each key whose last write had not succeeded when the load ended, for up to `store.ready.heal`. The reply is a
/// key that took no write. Ask once every driver has stopped. A repetition retries nothing, and gets the same reply.
#[derive(Debug, Serialize, Deserialize)]
pub struct RetryUnserved;

/// As [`RetryUnserved`], for the keys of drivers that were lost, each with its part if it is a group. Ask one driver, after
/// that request and before the drain. Once a key has taken no write, a repetition retries nothing and gets the same reply.
#[derive(Debug, Serialize, Deserialize)]
pub struct RetryWrites {
    pub parts: Vec<(u64, Part)>,
}

/// Reads each of these distinct keys from each of its replicas, or empties them if they are FIFO queues. The reply is
/// the nodes that were given up on.
#[derive(Debug, Serialize, Deserialize)]
pub struct ReadFinally {
    pub keys: Vec<u64>,
    /// Nodes that have been given up on already, and are not asked.
    pub silent: BTreeSet<NodeId>,
}

/// Stops, closes its consumers, and waits until no request that timed out is still being sent. The reply is
/// the number of connections that were still sending at the deadline.
#[derive(Debug, Serialize, Deserialize)]
pub struct HangUp {
    pub within: Duration,
}

/// Empties every queue. Ask one driver, and only once all the others have stopped.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Drain {
    /// Nodes that need not answer.
    pub down: Vec<NodeId>,
}

/// After a drain, sweeps the queues that still lack a message, for at least [`Search::TIME`].
#[derive(Debug, Serialize, Deserialize)]
pub struct Search {
    pub keys: Vec<u64>,
    /// Completes "waiting for …".
    pub waiting: String,
}

impl Search {
    pub const TIME: Duration = Duration::from_millis(500);
}

/// After the final reads or the drain have been given up, asks which requests kept failing. None is listed that needs
/// a node which the driver can't reach.
#[derive(Debug, Serialize, Deserialize)]
pub struct ListUnanswered;

/// Replaces the driver's clients, and forgets which requests they failed at.
#[derive(Debug, Serialize, Deserialize)]
pub struct Reconnect;

/// Closes the driver's stream with its own count. It issues nothing afterwards.
#[derive(Debug, Serialize, Deserialize)]
pub struct Close;

rpc::requests! {
    Prepare => Prepared, within LONG_CALL_TIMEOUT;
    Begin => RecentActivity;
    Recall => Option<RecentActivity>;
    Poll => Progress;
    Undelivered => Option<u64>;
    Stop => Progress, within Duration::from_secs(120);
    RetryUnserved => Option<u64>, within LONG_CALL_TIMEOUT;
    RetryWrites => Option<u64>, within LONG_CALL_TIMEOUT;
    ReadFinally => BTreeSet<NodeId>, within LONG_CALL_TIMEOUT;
    HangUp => u64, within LONG_CALL_TIMEOUT;
    Drain => Drained, within LONG_CALL_TIMEOUT;
    Search => Searched, within LONG_CALL_TIMEOUT;
    ListUnanswered => UnansweredList;
    Reconnect => (), within LONG_CALL_TIMEOUT;
    Close => Progress, within Duration::from_secs(120);
}
