//! What the nemesis can do to a node or to the network, and what it is told in return.
//!
//! The nemesis sends an [`Action`] or a list of [`Rule`]s, and asks whether a [`Condition`] holds. Each is answered with
//! [`Evidence`]. Nothing here says how a fault is carried out, so any engine that runs nodes can implement it.

mod action;
mod address;
mod condition;
pub mod events;
mod network;
mod paths;
mod status;
mod timeouts;

pub use action::{
    Action, Clock, Configuration, GENTLE_SLEW_PERCENT, MAX_CLOCK_RATE_PERCENT, NodeCommand, Resets,
    STEEPEST_SLEW_PERCENT,
};
pub use address::{CLIENT_PREFIX, ClientId, Endpoint, MAX_NODES, NODE_PREFIX, node_address};
pub use condition::{Condition, HoldState, evidence_of_disk_fault, evidence_of_unnoticed_full_disk};
pub use disk_model::{DiskFault, DiskFaultKind, DiskOperation};
pub use events::{Firing, Reaction, Traced, Trigger, When};
pub use network::{Effect, HoldScope, Party, Rule, StandingLink};
pub use paths::{CONFIG, DATA, FILES, SHARED, SYSTEM_PATH, UNPACK_DISK};
pub use results::{Circumstance, Evidence, Exit, ExitStatus};
pub use status::{Deviation, State, Status};
pub use timeouts::{STOP_TIMEOUT, WRAPPER_DELAY};
