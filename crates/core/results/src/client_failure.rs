//! A failure of the tester's own client: the adapter, or the driver that hosts it.

use history::Interval;
use serde::{Deserialize, Serialize};

/// The store is not blamed for failing to serve during such a failure.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClientFailure {
    /// A sentence that names its subject.
    pub what: String,
    /// The interval in which the client was not working.
    pub during: Interval,
    /// Whether a reply of the store may have been dropped for what it held, which rules out a pass.
    pub lost_reply: bool,
    /// Whether the failure is one operation that the adapter never answered, and `during` is the wait for it. That rules
    /// out a pass too, unless a fault explains it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub unanswered: bool,
}
