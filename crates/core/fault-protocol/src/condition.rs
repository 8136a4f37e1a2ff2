//! What can be asked of a node, to confirm a fault by its effect.

use disk_model::{DiskFaultKind, FaultMet};
use serde::{Deserialize, Serialize};

use crate::{Clock, Evidence};

/// A state that a node should be in.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Condition {
    /// The store is alive, and not stopped.
    Running,
    /// The node has no process, and nothing listens at its address.
    Dead,
    /// Nothing in the node has run since it was paused.
    Paused,
    /// The store was seen stopped at the end of the last of the stops that limit its [share](crate::Action::SetCpuShare).
    CpuStarved,
    /// A thread of the store has [stalled](crate::Action::StallThreads) since that was last injected, even if it has been healed since.
    ThreadStalled,
    /// The store has been observed reading this clock, and none of its processes has escaped the shim.
    Clock(Clock),
    /// As `Clock`, for the rate of the monotonic clock.
    ClockRate { percent: i32 },
    /// The store has lost a connection since resets were last started, even if they have been stopped since.
    ConnectionsReset,
    /// This fault has affected one of the store's own requests since it was last injected, even if it has
    /// been healed since.
    DiskFaultMet(DiskFaultKind),
    /// The store can't know of the last full disk: no request of its own met that, or asked how much room was left. A node
    /// that was created again since then does not confirm this.
    FullDiskUnnoticed,
    /// What the [hold](crate::Effect::Hold) with this id has done to the packets that the node's store sent.
    Hold { id: u64, state: HoldState },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum HoldState {
    /// The hold has taken a packet, even if that has been released since.
    HasPackets,
    /// As `HasPackets`, for a TCP reset.
    HasResets,
    /// Whatever the hold took has been delivered, unless another rule applies to it.
    Released,
}

/// The answer to [`Condition::DiskFaultMet`], from what the disk has noted.
pub fn evidence_of_disk_fault(kind: DiskFaultKind, met: Option<FaultMet>) -> Evidence {
    let Some(FaultMet { requests, first, held }) = met else {
        return Evidence::unconfirmed("no request of the store's has met it");
    };
    let effect = match kind {
        DiskFaultKind::Slow => format!("was held for {held:.1?}"),
        DiskFaultKind::Error => "got EIO".to_owned(),
        DiskFaultKind::Full => "ran out of space".to_owned(),
    };
    Evidence::confirmed(format!("the store's `{first}` {effect}; requests that met the fault: {requests}"))
}

/// The answer to [`Condition::FullDiskUnnoticed`].
pub fn evidence_of_unnoticed_full_disk(is_unnoticed: bool) -> Evidence {
    match is_unnoticed {
        true => Evidence::confirmed("no request of the store's has met the full disk, or asked for its room"),
        false => Evidence::unconfirmed("the store may have seen a full disk"),
    }
}
