//! What the nemesis can do to a node or to the network, and what it is told in return.
//!
//! The nemesis sends an [`Action`] or a list of [`Rule`]s, and asks whether a [`Condition`] holds. Each is answered with
//! [`Evidence`]. Nothing here says how a fault is carried out, so any engine that runs nodes can implement it.

mod action;
mod condition;
pub mod events;
mod network;
mod status;
mod timeouts;

pub use action::{
    Action, Clock, Configuration, GENTLE_SLEW_PERCENT, MAX_CLOCK_RATE_PERCENT, NodeCommand, Resets,
    STEEPEST_SLEW_PERCENT,
};
pub use condition::{Condition, HoldState, evidence_of_disk_fault, evidence_of_unnoticed_full_disk};
pub use disk_model::{DiskFault, DiskFaultKind, DiskOperation};
pub use events::{Firing, Reaction, Traced, Trigger, When};
pub use network::{Effect, HoldScope, Party, Rule, StandingLink};
pub use results::{Evidence, Exit, ExitStatus};
pub use status::{Deviation, State, Status};
pub use timeouts::{STOP_TIMEOUT, WRAPPER_DELAY};

/// The evidence of a bit flip, a truncation or a lost write that found no file to damage, as after a wipe.
pub const NOTHING_TO_DAMAGE: &str = "the store has written nothing to damage";
/// In the evidence of read errors. Their injection empties the kernel's cache, for which no sync may be held.
pub const ENDED_A_STALL: &str = "and the injection ended a stalled sync";
/// In the evidence of a clock's setting that no thread can be seen to read.
pub const WAITS_FOR_DISK: &str = "the store has read no clock, and waits for its slow disk";

/// Part of the evidence of a kill that found the store dead.
pub const NOTHING_TO_KILL: &str = "there was nothing to kill";

/// The evidence of [`NodeCommand::Poll`] until the command has ended.
pub const COMMAND_IS_RUNNING: &str = "the command is still running";
