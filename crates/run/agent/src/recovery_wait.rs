//! What the nemesis and the drivers note in the coordination store about a wait for the store's recovery.

use coordination::Key;
use history::Time;
use serde::{Deserialize, Serialize};

/// What the nemesis is waiting for, and since when.
pub const RECOVERY_WAIT: Key<Option<(Awaited, Time)>> = Key::new("faults/recovery-wait");
/// The start of the latest wait for readiness in which a driver found the store ready within its limit.
pub const READY_IN_TIME: Key<Time> = Key::new("faults/ready-in-time");

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Awaited {
    /// That the adapter finds the store ready.
    Readiness,
    /// That the store serves the load.
    Service,
}
