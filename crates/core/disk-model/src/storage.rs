//! Where a file system keeps its bytes.

use alloc::boxed::Box;
use alloc::vec::Vec;
use core::time::Duration;

use crate::{BLOCK, Inodes, Record};

/// The image that holds the contents of every file, and optionally an index from which the metadata can be rebuilt.
///
/// No method can fail. If the medium does, the implementation must end the node and not return, since an error that
/// reached the store would be a fault that no plan asked for.
pub trait Storage {
    /// The image's size in bytes.
    fn capacity(&self) -> u64;
    /// Reads bytes that have been written. A read never crosses a multiple of [`BLOCK`].
    fn read(&self, offset: u64, buffer: &mut [u8]);
    /// A write never crosses a multiple of [`BLOCK`]. The lowest free block is always used first.
    fn write(&mut self, offset: u64, data: &[u8]);
    /// The time since 1970, for the times of modification.
    fn wall_time(&self) -> Duration;

    /// Appends a change of metadata to the index, if there is one. `inodes` already show the change.
    fn append_to_index(&mut self, _record: impl FnOnce() -> Record, _inodes: &Inodes) {}
    /// The image is about to change in many steps, so the index is wrong until it is rewritten.
    fn invalidate_index(&mut self) {}
    fn rewrite_index(&mut self, _inodes: &Inodes) {}
}

/// An image in memory, which holds only the blocks that have been written. It has no index.
pub struct Memory {
    blocks: Vec<Option<Box<[u8; BLOCK as usize]>>>,
    capacity: u64,
    /// What [`Storage::wall_time`] returns. The owner advances it.
    pub wall_time: Duration,
}

impl Memory {
    pub fn new(capacity: u64) -> Memory {
        Memory { blocks: Vec::new(), capacity, wall_time: Duration::ZERO }
    }
}

impl Storage for Memory {
    fn capacity(&self) -> u64 {
        self.capacity
    }

    fn read(&self, offset: u64, buffer: &mut [u8]) {
        let block = self.blocks[(offset / BLOCK) as usize].as_ref().expect("only what was written is read");
        buffer.copy_from_slice(&block[(offset % BLOCK) as usize..][..buffer.len()]);
    }

    fn write(&mut self, offset: u64, data: &[u8]) {
        let index = (offset / BLOCK) as usize;
        self.blocks.resize(self.blocks.len().max(index + 1), None);
        let block = self.blocks[index].get_or_insert_with(|| Box::new([0; _]));
        block[(offset % BLOCK) as usize..][..data.len()].copy_from_slice(data);
    }

    fn wall_time(&self) -> Duration {
        self.wall_time
    }
}
