//! What the tester's own clients saw, and no operation's outcome shows.
//!
//! An adapter that crashes, a reply that can't be parsed and a reply that comes too late all leave only unknown outcomes,
//! which are legal whatever the store said. Each `detail` is a sentence that names its subject.

use std::convert::Infallible;

use history::{Model, NodeId};
use record::{Record, Unacknowledged};
use serde::{Deserialize, Serialize};

use super::{LoggedEvent, RunEvent};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum ReplyEvent {
    /// The client, which is the adapter or the driver that hosts it, did not work during the event's interval.
    ClientFailed { detail: String },
    /// The same, and it may have dropped a reply for what it held, which rules out a pass.
    Unreadable { detail: String },
    /// The host ended the adapter's program, so no reply is to blame. That is an incident.
    AdapterKilled { detail: String },
    /// The adapter left one operation unanswered throughout the event's interval. It may be stuck at a damaged reply.
    /// An earlier run's event does not name the operation's node.
    Unanswered { detail: String, node: Option<NodeId> },
    /// Intact values that calls on `group` received, and that their outcomes lack. A transaction's value has its key.
    Received { when: Arrival, group: u64, values: Vec<(i64, Option<i64>)> },
    /// A FIFO queue delivered a message by the end of the event's interval, and its acknowledgement failed.
    Unacknowledged(Unacknowledged),
    /// A key of the saved disks, by the store's number, was found with one of its several allowed values, or with a later
    /// one if that `is_replaced`. The record has every allowed value as no value.
    OldKeyHeld { key: u64, digest: Option<String>, is_replaced: bool },
    /// The file of a team's own model failed to draw a call, which rules out a pass.
    BrokenModel { detail: String },
    /// A queue redelivered some of the messages that the last drain left unacknowledged, and not all, which rules out a pass.
    NotRedelivered { detail: String },
}

/// Why an operation's outcome lacks a value that the store returned.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Arrival {
    BeforeFailure,
    AfterTimeout,
}

impl ReplyEvent {
    /// What went wrong, if the event is a failure of the client. The store is not blamed for not serving during one.
    pub fn client_failure(&self) -> Option<&str> {
        match self {
            ReplyEvent::ClientFailed { detail }
            | ReplyEvent::AdapterKilled { detail }
            | ReplyEvent::Unreadable { detail }
            | ReplyEvent::BrokenModel { detail }
            | ReplyEvent::Unanswered { detail, .. } => Some(detail),
            ReplyEvent::Received { .. }
            | ReplyEvent::Unacknowledged(_)
            | ReplyEvent::OldKeyHeld { .. }
            | ReplyEvent::NotRedelivered { .. } => None,
        }
    }
}

/// The record of a `model`, [with the duplicates](Record::with_redeliveries) that its failed acknowledgements would hide.
/// Whoever judges or exports a run's operations must read them from this.
pub fn with_redeliveries(record: Record, model: Model) -> Record {
    if model != Model::FifoQueue {
        return record;
    }
    let mut deliveries = Vec::new();
    // A gap or an unreadable event rules out a pass elsewhere.
    let Ok(_gaps) = record.each_event(|json| {
        if let Ok(LoggedEvent {
            during, event: RunEvent::Reply(ReplyEvent::Unacknowledged(delivery)), ..
        }) = serde_json::from_slice(json)
        {
            deliveries.push((delivery, during.until));
        }
        Ok::<_, Infallible>(())
    });
    record.with_redeliveries(&deliveries)
}
