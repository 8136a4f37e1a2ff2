//! Confirms a fault of the disk by what it does to a file of the tester's own.

use std::io;

use disk_model::{BLOCK, Errno};
use fault_protocol::{DiskFault, DiskFaultKind, DiskOperation, Evidence};
use serde::{Deserialize, Serialize};

/// A request on that file.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Request {
    /// On a block that the file already has, so that a full disk makes no difference.
    Perform(DiskOperation),
    /// Asks for this much space, and gives it back.
    Allocate(u64),
}

pub fn confirm_injection(fault: &DiskFault, attempt: impl FnOnce(Request) -> io::Result<()>) -> Evidence {
    let (request, expected) = match *fault {
        DiskFault::Slow { latency } => {
            return Evidence::confirmed(format!("each sync takes {latency:?} more"));
        }
        DiskFault::Error { operation, .. } => (Request::Perform(operation), Errno::EIO),
        DiskFault::Full { free_bytes } => {
            (Request::Allocate(free_bytes.saturating_add(BLOCK)), Errno::ENOSPC)
        }
    };
    match attempt(request) {
        Err(error) if error.raw_os_error() == Some(expected as i32) => {
            Evidence::confirmed(format!("a canary's request got {expected:?}"))
        }
        other => Evidence::unconfirmed(format!("a canary's request got {other:?}, and not {expected:?}")),
    }
}

pub fn confirm_heal(kind: DiskFaultKind, attempt: impl FnMut(Request) -> io::Result<()>) -> Evidence {
    let requests: &[Request] = match kind {
        DiskFaultKind::Slow => &[],
        DiskFaultKind::Error => {
            &[DiskOperation::Write, DiskOperation::Sync, DiskOperation::Read].map(Request::Perform)
        }
        DiskFaultKind::Full => &[Request::Allocate(BLOCK)],
    };
    match requests.iter().copied().try_for_each(attempt) {
        Ok(()) => Evidence::confirmed("no request is held, and none fails"),
        Err(error) => Evidence::unconfirmed(format!("a canary's request failed: {error}")),
    }
}

/// The file was synced, and overwritten before the power came back. `lost` says what the store lost.
pub fn confirm_power_loss(holds_what_was_synced: bool, lost: &str) -> Evidence {
    match holds_what_was_synced {
        true => Evidence::confirmed(format!(
            "a synced canary survived and its unsynced overwrite is gone; {lost}"
        )),
        false => Evidence::unconfirmed("the canary does not hold what was last synced"),
    }
}
