//! What the hosts of a simulated run did within a window of time, as a replay observes it.
//!
//! Every string is a guest's, and may hold any character.

use history::Time;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    pub at: Time,
    /// A node, as in `n1`, or a machine of the tester's clients.
    pub host: String,
    #[serde(flatten)]
    pub what: What,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "kind", rename_all = "kebab-case")]
pub enum What {
    /// A TCP segment or a datagram with data, to another host. One that TCP sends again is another message.
    Message {
        to: String,
        bytes: u64,
        /// Its first [`MESSAGE_START_BYTES`].
        start: Vec<u8>,
        /// When it reaches the other host's network card. `None` if it is dropped, or held until after the window.
        arrived: Option<Time>,
    },
    Sync {
        thread: u32,
        /// `/` for the whole disk.
        path: String,
        /// `None` if it has not returned within the window.
        ended: Option<Time>,
        has_failed: bool,
    },
    Log {
        line: String,
    },
    /// The thread has reached a probed function or source line.
    Call {
        thread: u32,
        function: String,
        /// As in `raft.go:120`, for a probe on a line.
        line: Option<String>,
        /// The registers of a function's first six arguments of integer or pointer type. Empty for a line, and
        /// for an inlined copy.
        arguments: Vec<u64>,
        /// The calling function, and its line if the program has a table of lines.
        caller: Option<String>,
    },
}

pub const MESSAGE_START_BYTES: usize = 64;
