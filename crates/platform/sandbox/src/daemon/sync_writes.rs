//! The range that the sync of a write with `O_DSYNC` is for.
//!
//! Linux syncs only that write's pages, but FUSE's request has no range. The kernel sends it from the writing thread, straight
//! after the write's pieces. So a thread's next sync of that open file is for what it has just written.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Mutex;

use disk_model::Handle;

use crate::lock;

#[derive(Default)]
pub struct SyncWrites(Mutex<BTreeMap<(Handle, u32), Range<u64>>>);

impl SyncWrites {
    /// A `thread` of 0 is one that the kernel can't name, and so may be several.
    pub fn note(&self, handle: Handle, thread: u32, written: Range<u64>) {
        if thread != 0 && !written.is_empty() {
            let mut all = lock(&self.0);
            let range = all.entry((handle, thread)).or_insert(written.clone());
            *range = range.start.min(written.start)..range.end.max(written.end);
        }
    }

    /// The whole file, unless the sync is that of a write.
    pub fn take_range(&self, handle: Handle, thread: u32) -> Range<u64> {
        lock(&self.0).remove(&(handle, thread)).unwrap_or(0..u64::MAX)
    }
}
