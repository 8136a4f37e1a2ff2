//! Replies that are no outcome of an operation, since they came late or could not be read.

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum ReplyEvent {
    /// A client may have dropped a reply for what it held, which rules out a pass.
    Unreadable { detail: String },
}
