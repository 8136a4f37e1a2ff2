//! What a node reports when it is polled.

use std::time::Duration;

use results::{Circumstance, Evidence, Exit};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Status {
    pub state: State,
    /// How many times the store has exited without being killed.
    pub unplanned_exits: u32,
    /// Grows when a supervised server stops in good order with no signal from outside, which is no such exit, and when a
    /// server is found in the place of another.
    #[serde(default)]
    pub own_restarts: u32,
    /// The first error in writing the node's log, which lacks lines from then on. The store did not see the
    /// error.
    pub log_error: Option<String>,
    /// The last few unplanned exits, oldest first.
    pub recent_exits: Vec<Exit>,
    /// Whether a supervised server has just crashed. That is reported within [`WRAPPER_DELAY`](crate::WRAPPER_DELAY).
    pub has_pending_exit: bool,
    /// Whether the store has been sent SIGTERM, and has not stopped yet.
    #[serde(default)]
    pub is_terminating: bool,
    /// How long after that its server gets its own SIGTERM, or got it, if a wrapper has left that to init.
    #[serde(default)]
    pub stop_delay: Duration,
    /// The first deviation of each kind after each of the store's last starts, oldest first.
    #[serde(default)]
    pub deviations: Vec<Deviation>,
    /// The CPU time of the store, over all its restarts.
    pub store_cpu: Duration,
    /// The CPU time of the node's init and its disk's daemon, which are part of the tester.
    pub init_cpu: Duration,
}

/// The sandbox departed from Linux for some process of a node, or can't rule that out. That holds until the store next stops.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Deviation {
    /// A random id, so that pollers count each deviation once.
    pub id: u64,
    pub kind: results::DeviationKind,
    /// The time since it happened.
    pub age: Duration,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum State {
    /// Not yet started, or killed on purpose.
    Stopped,
    Running,
    Paused,
    /// Ended by itself, in the way described. `Start` runs it again.
    Exited(String),
}

impl State {
    /// The evidence of a probe that failed because the store is in this state.
    pub fn refutation(&self) -> Evidence {
        self.explaining(Evidence::unconfirmed(self.describe()))
    }

    /// Adds to `evidence` what the nemesis needs to know of this state.
    pub fn explaining(&self, evidence: Evidence) -> Evidence {
        if matches!(self, State::Exited(_)) { evidence.with(Circumstance::StoreExited) } else { evidence }
    }

    pub fn describe(&self) -> String {
        match self {
            State::Stopped => "the store is stopped".to_owned(),
            State::Running => "the store is running".to_owned(),
            State::Paused => "the store is paused".to_owned(),
            State::Exited(how) => format!("the store ended by itself, with {how}"),
        }
    }
}
