//! Clock synchronization: a run's reference clock and its followers.
//!
//! One `faultline clock` process is the reference, and every role that needs the time is a [`Follower`] of
//! it. A standby `faultline clock` follows it too, so that it can continue the timeline with a known error
//! when the reference is lost. If both are lost, their successor takes the time from a controller.

mod cut_off;
mod filter;
mod follower;
mod handover;
mod probation;
mod reference;

use coordination::Key;
use history::Time;
use rpc::Address;
use serde::{Deserialize, Serialize};

pub use follower::Follower;
pub use handover::hand_over_time;
pub use reference::{can_spare, serve};

const EPOCH: Key<Epoch> = Key::new("clock/epoch");

/// The period during which one process is the reference.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Epoch {
    address: Address,
    /// See [`clock::Exchange::leap_ns`].
    leap_ns: u64,
}

/// The reply to a follower's request. It is `None` if the reference is unsure that its lease still holds.
type Stamp = Option<Time>;
