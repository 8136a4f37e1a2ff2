//! The system's allocator, with a function that sees each change in the memory that is in use.

use std::alloc::{GlobalAlloc, Layout, System};

/// Calls its function before each allocation, with the bytes that it adds, or with minus the bytes that are freed.
pub struct MeteredAllocator<F>(pub F);

// SAFETY: every call goes to the system's allocator unchanged. A panic of the function aborts, since it is called
// through `observe`, whose ABI does not unwind.
unsafe impl<F: Fn(isize)> GlobalAlloc for MeteredAllocator<F> {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        observe(&self.0, layout.size().cast_signed());
        // SAFETY: the caller's promises are those that this call needs.
        unsafe { System.alloc(layout) }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        observe(&self.0, layout.size().cast_signed());
        // SAFETY: as above.
        unsafe { System.alloc_zeroed(layout) }
    }

    unsafe fn realloc(&self, memory: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        observe(&self.0, new_size.cast_signed() - layout.size().cast_signed());
        // SAFETY: as above.
        unsafe { System.realloc(memory, layout, new_size) }
    }

    unsafe fn dealloc(&self, memory: *mut u8, layout: Layout) {
        observe(&self.0, -layout.size().cast_signed());
        // SAFETY: as above.
        unsafe { System.dealloc(memory, layout) }
    }
}

/// Makes all threads that start from now on share one heap. glibc otherwise gives each its own, and each keeps up to
/// 64 MiB that has been freed, so no limit on the memory in use would bound the process's size.
pub fn share_one_heap() {
    #[cfg(target_env = "gnu")]
    // SAFETY: the call sets a number in the allocator, under the allocator's lock.
    unsafe {
        libc::mallopt(libc::M_ARENA_MAX, 1);
    }
}

/// Keeps allocations of so many `bytes` in mappings of their own, whose pages cost nothing until they are touched. After the first such is
/// freed, glibc otherwise takes the next from its heap, where it has to zero all of it, and can't reuse it for one that is aligned.
pub fn map_large_allocations(bytes: i32) {
    #[cfg(target_env = "gnu")]
    // SAFETY: as above.
    unsafe {
        libc::mallopt(libc::M_MMAP_THRESHOLD, bytes);
        libc::mallopt(libc::M_TRIM_THRESHOLD, 8 << 20);
    }
}

#[inline]
extern "C" fn observe<F: Fn(isize)>(observer: &F, bytes: isize) {
    observer(bytes)
}
