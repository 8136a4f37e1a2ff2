//! The allocator of the image that holds the contents of every file, in blocks of 4 KiB.

use alloc::collections::BinaryHeap;
use alloc::vec::Vec;
use core::cmp::Reverse;

use serde::{Deserialize, Serialize};

use crate::Storage;

pub const BLOCK: u64 = 4096;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Block {
    id: u32,
    /// Whether the block has been written. Until then it reads as zeros, whatever its previous owner left in
    /// it.
    written: bool,
}

pub struct Image<S> {
    pub storage: S,
    capacity: u32,
    /// This block and all later ones are free.
    end: u32,
    /// The lowest is used first, which keeps the used part of a sparse image small.
    free: BinaryHeap<Reverse<u32>>,
    /// The most blocks that may be in use, if that is fewer than the capacity.
    pub quota: Option<u64>,
}

impl<S: Storage> Image<S> {
    pub fn new(storage: S) -> Image<S> {
        let capacity = (storage.capacity() / BLOCK).try_into().unwrap_or(u32::MAX);
        Image { storage, capacity, end: 0, free: BinaryHeap::new(), quota: None }
    }

    pub fn capacity(&self) -> u64 {
        self.capacity.into()
    }

    pub fn used(&self) -> u64 {
        u64::from(self.end) - self.free.len() as u64
    }

    pub fn available(&self) -> u64 {
        self.capacity().min(self.quota.unwrap_or(u64::MAX)).saturating_sub(self.used())
    }

    pub fn allocate(&mut self) -> Option<Block> {
        if self.available() == 0 {
            return None;
        }
        let id = self.free.pop().map_or(self.end, |Reverse(id)| id);
        self.end = self.end.max(id + 1);
        Some(Block { id, written: false })
    }

    pub fn free(&mut self, blocks: impl IntoIterator<Item = Block>) {
        self.free.extend(blocks.into_iter().map(|block| Reverse(block.id)));
    }

    /// Frees every block but these.
    pub fn keep_only(&mut self, blocks: impl Iterator<Item = Block>) {
        let mut is_used = Vec::new();
        for Block { id, .. } in blocks {
            is_used.resize(is_used.len().max(id as usize + 1), false);
            is_used[id as usize] = true;
        }
        self.end = is_used.len() as u32;
        self.free = (0..self.end).filter(|&id| !is_used[id as usize]).map(Reverse).collect();
    }

    /// `buffer` must start as zeros.
    pub fn read(&self, block: Block, offset: u64, buffer: &mut [u8]) {
        if block.written {
            self.storage.read(block.start() + offset, buffer);
        }
    }

    pub fn write(&mut self, block: &mut Block, offset: u64, data: &[u8]) {
        if core::mem::replace(&mut block.written, true) {
            return self.storage.write(block.start() + offset, data);
        }
        let mut whole = [0; BLOCK as usize];
        whole[offset as usize..][..data.len()].copy_from_slice(data);
        self.storage.write(block.start(), &whole);
    }
}

impl Block {
    fn start(self) -> u64 {
        u64::from(self.id) * BLOCK
    }
}
