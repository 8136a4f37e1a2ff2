//! A model of a node's disk: which changes are durable, what a power loss does to the others, and how the disk can fail.
//!
//! [`FileSystem`] holds the files and their undo log. [`Disk`] puts faults and the latency of syncs in front of it.
//!
//! The model makes no system call, reads no clock and needs no `std`. Its bytes are in the caller's [`Storage`], its
//! time comes from the caller's [`Node`], and every random choice is drawn from a seed. So a FUSE daemon and a simulator
//! can share it, and in a simulator the same requests always leave the same disk.
//!
//! Paths, descriptors, permissions, locks and the page cache are the caller's, as they are the kernel's under FUSE.

#![cfg_attr(not(test), no_std)]

extern crate alloc;

mod disk;
mod errno;
mod faults;
mod filesystem;
mod handles;
mod operation;
mod settings;
mod storage;

pub use disk::{Disk, Fate, Node, Notice, SlowedSyncs};
pub use errno::{Errno, Result};
pub use faults::{DiskFault, DiskFaultKind, DiskOperation, FaultMet};
pub use filesystem::{
    Attributes, BLOCK, BegunSync, Edit, FileSystem, Ino, Inode, Inodes, Kind, LostWrite, MAX_NAME, ROOT,
    Record, SECTOR, Seq,
};
pub use handles::Handle;
pub use operation::{Event, Operation, When};
pub use settings::{Eviction, Persistence, Survival};
pub use storage::{Memory, Storage};
