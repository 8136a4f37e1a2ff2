//! Who sent a request, and its name for triggers and faults.

use alloc::string::String;
use alloc::sync::Arc;

use serde::{Deserialize, Serialize};

pub enum Operation {
    Store(Arc<Event>),
    /// The tester's own work in the node, which no fault or trigger touches.
    Init,
    /// The tester's check that a fault is in force. Injected errors and a full disk affect it, but it does not count as
    /// the store's.
    Probe,
}

impl Operation {
    /// The store's `sync` or `syncfs`.
    pub fn sync_all() -> Operation {
        Operation::Store(Arc::new(Event { kind: "sync".into(), text: "sync".into() }))
    }
}

/// One of the store's requests, such as `rename snap/7.tmp snap/7.snap`.
pub struct Event {
    /// The text with its variable parts masked, such as `rename snap/#.tmp snap/#.snap`.
    pub kind: String,
    pub text: String,
}

/// Whether a trigger fires before or after the operation. Either way the store has not yet had its result. A
/// log line is seen only after it is written.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum When {
    Before,
    After,
}
