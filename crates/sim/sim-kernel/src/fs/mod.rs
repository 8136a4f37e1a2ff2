//! The files that guests see.
//!
//! `/data`, `/config`, `/var` and `/tmp` are on the node's disk, which is the same model as on the real engine. `/run` and
//! `/dev/shm` are a second instance of it, with no faults, and `/shared` is a third. `/proc`, `/sys`, `/dev` and a few files of
//! `/etc` are invented. All else is the host's, and can only be read.

mod canary;
mod contents;
mod damage;
mod durability;
mod fixed;
mod invented;
mod locks;
mod missing;
mod names;
mod open;
mod paths;
mod special;
mod status;
mod volumes;

use std::rc::Rc;

use disk_model::{Handle, Ino};
use sim_protocol::NodeIndex;

pub use self::damage::UnreadDamage;
pub use self::durability::SyncState;
pub use self::fixed::HostFiles;
pub use self::locks::{Lock, Locks};
pub use self::paths::{Target, Viewer, join};
pub use self::volumes::Volumes;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Volume {
    Disk,
    /// What a reboot empties.
    Scratch,
    /// Only that of the first node is used, by all.
    Shared,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Inode {
    pub node: NodeIndex,
    pub volume: Volume,
    pub ino: Ino,
}

/// A file, a directory or a link.
#[derive(Clone)]
pub enum Place {
    Disk(Inode),
    /// One that guests can't change.
    Fixed(Rc<fixed::Fixed>),
}

/// An open file that has a path.
pub struct PathFile {
    pub place: Place,
    /// In a directory, the position of the next entry.
    pub offset: u64,
    handle: Handle,
}
