//! Why the load lasts longer than the plan's duration, apart from incidents. See [`crate::account`].

use std::time::Duration;

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum LoadEvent {
    /// The controller is about to suspend the load. The suspension lasts from the start of the event's interval until
    /// some controller logs its end.
    Suspended { cause: SuspensionCause },
    /// The drivers have resumed the load. The interval is that of the whole suspension, which `is_complete` unless it was
    /// given up.
    Resumed { cause: SuspensionCause, is_complete: bool },
    /// Starvation kept so much of the interval's load from being sent.
    Unsent { lost: Duration },
    /// An episode misfired in starved time, and is repeated.
    Repeated,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum SuspensionCause {
    /// An idle stretch of `workload.shape`.
    IdleStretch,
    /// A script leaves the store idle under its faults.
    IdleScript,
    SettledReads,
    EarlyDrain,
}
