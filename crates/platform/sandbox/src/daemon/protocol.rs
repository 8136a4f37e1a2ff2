//! The protocol between a node's init and its disk's daemon.

use std::path::PathBuf;

pub use disk_model::SlowedSyncs;
use serde::{Deserialize, Serialize};

use crate::events::Hit;
use crate::{DiskFault, DiskFaultKind, Eviction, FuseSpec, Trigger};

/// Init's first message. It comes with the image, and then the socket for [`Alert`]s.
#[derive(Serialize, Deserialize)]
pub struct Setup {
    pub spec: FuseSpec,
    /// Where a persistent disk keeps its metadata.
    pub index: Option<PathBuf>,
}

/// A command from init. Each is answered, with `()` unless stated otherwise.
#[derive(Serialize, Deserialize)]
pub enum Command {
    /// Comes with a FUSE device that has just been mounted.
    Serve,
    /// Kills the store and stops the disk, as one step.
    CutPower,
    /// Answered with false between a power cut, whether commanded or triggered, and its restoration.
    HasPower,
    /// Sent after a cut and an unmount. Answered with a description of what was lost.
    RestorePower {
        seed: u64,
    },
    /// Answered with a `bool`.
    HasFailedSyncs(Eviction),
    /// Answered with how long ago the store last had an injected `EIO`, if it has since this was last sent.
    TakeIoError,
    /// Drops the cached data whose sync failed. Sent after an unmount.
    EvictFailedSyncs(Eviction),
    /// Makes everything durable.
    SyncAll,
    /// Fails the store's `syncfs` if a fault says so. Answered with whether it did.
    FailsSyncfs,
    /// The store is about to be told of a failed `syncfs`.
    NoteIoError,
    /// Answered with how long a slow disk delays the store's `sync` or `syncfs`, if the disk is slow.
    MeetSlowDisk,
    /// Answered with a `bool`.
    IsSlow,
    /// Answered with a `bool`.
    HoldsSlowedSync,
    /// See [`disk_model::Disk::expedite`].
    Expedite(Option<SlowedSyncs>),
    Arm(u64, Trigger),
    Disarm(Option<u64>),
    /// Answered with a list of [`Traced`](crate::Traced) events.
    TakeTrace,
    /// Answered with a [`LostWrite`](disk_model::LostWrite), if there can be one. The disk is not changed.
    DrawLostWrite {
        is_misdirected: bool,
        seed: u64,
    },
    Inject(DiskFault),
    /// Answered once every request that the fault held has been answered.
    Heal(DiskFaultKind),
    /// Answered with [`Evidence`](crate::Evidence).
    WasMet(DiskFaultKind),
    /// Answered with [`Evidence`](crate::Evidence).
    WasFullUnnoticed,
    /// Answered with a [`Report`](crate::health::Report) if the store has run out of space with no fault to cause that.
    Problems,
    /// Answered with the daemon's CPU time.
    Cpu,
}

/// A message from the daemon, which serves nothing until init has answered.
#[derive(Serialize, Deserialize)]
pub enum Alert {
    /// Comes with the FUSE device, for init to keep open.
    Mounted,
    Kill,
    /// A request of the store's is about to get an injected `EIO`. Of errors in quick succession, only some are announced.
    IoError,
    /// If its reaction is a kill or a power loss, init answers once every process has been sent SIGKILL.
    Hit(Hit),
}
