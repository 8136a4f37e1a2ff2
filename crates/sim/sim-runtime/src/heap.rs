//! The heap that all of a simulation's processes share.
//!
//! It is mapped before the first fork, so it has one address everywhere, as has this program's code. Ordinary Rust values
//! can therefore live in it. It has no lock, since only the holder of the baton runs.

use std::alloc::{GlobalAlloc, Layout};
use std::ptr::null_mut;
use std::sync::atomic::AtomicPtr;
use std::sync::atomic::Ordering::Relaxed;

/// Only the pages that are used take memory.
const SIZE: usize = 64 << 30;
const MIN_BLOCK: usize = 16;
const PAGE: usize = 4096;
/// The pages of a freed block of this size go back to the host.
const RELEASED_BLOCK: usize = 4 << 20;

pub struct SharedHeap;

/// At the start of the mapping.
#[repr(C, align(4096))]
struct Header {
    used: usize,
    /// The first free block of each size, which is a power of two. A free block begins with the address of the next.
    free: [*mut u8; usize::BITS as usize],
}

static HEADER: AtomicPtr<Header> = AtomicPtr::new(null_mut());

/// Zeroed memory that forked processes share, or null.
pub fn map_shared(size: usize) -> *mut u8 {
    let flags = libc::MAP_SHARED | libc::MAP_ANONYMOUS | libc::MAP_NORESERVE;
    // SAFETY: the kernel chooses an unused address.
    let address = unsafe { libc::mmap(null_mut(), size, libc::PROT_READ | libc::PROT_WRITE, flags, -1, 0) };
    if address == libc::MAP_FAILED { null_mut() } else { address.cast() }
}

fn block_size(layout: Layout) -> usize {
    layout.size().max(layout.align()).max(MIN_BLOCK).next_power_of_two()
}

// SAFETY: blocks are disjoint parts of the mapping, aligned to their size up to a page, and no two callers run at once.
unsafe impl GlobalAlloc for SharedHeap {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        if HEADER.load(Relaxed).is_null() {
            HEADER.store(map_shared(SIZE).cast(), Relaxed);
        }
        let base = HEADER.load(Relaxed);
        // SAFETY: zeros are a valid header, and nothing else refers to it now.
        let Some(header) = unsafe { base.as_mut() }.filter(|_| layout.align() <= PAGE) else {
            return null_mut();
        };
        let size = block_size(layout);
        let free = &mut header.free[size.ilog2() as usize];
        if !free.is_null() {
            // SAFETY: `dealloc` wrote the link.
            return std::mem::replace(free, unsafe { free.cast::<*mut u8>().read() });
        }
        let start = header.used.max(size_of::<Header>()).next_multiple_of(size.min(PAGE));
        if size > SIZE - start {
            return null_mut();
        }
        header.used = start + size;
        base.cast::<u8>().wrapping_add(start)
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        let size = block_size(layout);
        // SAFETY: `alloc` has mapped the header, and the block is ours again and has room for a link.
        unsafe {
            if size >= RELEASED_BLOCK {
                libc::madvise(block.cast(), size, libc::MADV_REMOVE);
            }
            let free = &mut (*HEADER.load(Relaxed)).free[size.ilog2() as usize];
            block.cast::<*mut u8>().write(std::mem::replace(free, block));
        }
    }
}
