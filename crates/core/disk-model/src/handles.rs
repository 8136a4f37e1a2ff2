//! Which open files have yet to be told of a failed sync.
//!
//! A failed sync drops pages that were written through any descriptor of the file. So since Linux 4.13, the next sync of
//! every descriptor that was open at the time fails too, once.

use alloc::collections::{BTreeMap, BTreeSet};

use crate::filesystem::Ino;

/// An open file. They are numbered in the order in which they were opened.
pub type Handle = u64;

#[derive(Default)]
pub struct Handles {
    last: Handle,
    /// The latest failure of each file.
    failures: BTreeMap<Ino, Failure>,
}

struct Failure {
    /// The last file that was opened before it.
    last_open: Handle,
    told: BTreeSet<Handle>,
}

impl Handles {
    pub fn open(&mut self) -> Handle {
        self.last += 1;
        self.last
    }

    /// Notes that a sync, through `handle` if it is of this file alone, has failed to write pages of the file.
    pub fn note_failure(&mut self, ino: Ino, handle: Option<Handle>) {
        self.failures.insert(ino, Failure { last_open: self.last, told: BTreeSet::from_iter(handle) });
    }

    /// Whether this sync must report an earlier one's failure.
    pub fn take_failure(&mut self, ino: Ino, handle: Handle) -> bool {
        self.failures
            .get_mut(&ino)
            .is_some_and(|failure| handle <= failure.last_open && failure.told.insert(handle))
    }

    /// Call it when an unmount has closed every file.
    pub fn close_all(&mut self) {
        self.failures.clear();
    }
}
