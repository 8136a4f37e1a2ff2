//! Robust mutexes, whose next owner is told that the last one died.
//!
//! The C library keeps a list of those that a thread holds, in its process's memory. A kill is carried out in another real
//! process, which can't read that. But a thread only ever ends where it has trapped, so the list is noted at each trap.

use libc::{EINVAL, FUTEX_OWNER_DIED, FUTEX_TID_MASK, FUTEX_WAITERS};

use super::{FutexKey, Pid};
use crate::Kernel;
use crate::abi::{Outcome, ensure};

const HEAD_BYTES: u64 = 24;
/// Linux's limit, which ends the walk of a circular list.
const MAX_ENTRIES: usize = 2048;

#[derive(Default)]
pub struct RobustList {
    /// The address of the list's head, or 0.
    head: u64,
    /// The mutexes that were in the list at the thread's last trap, and the one that it was locking or unlocking.
    mutexes: Vec<FutexKey>,
}

impl Kernel {
    pub(crate) fn set_robust_list(&mut self, head: u64, length: u64) -> Outcome {
        ensure(length == HEAD_BYTES, EINVAL)?;
        self.thread_mut().robust.head = head;
        Ok(0)
    }

    pub(crate) fn note_robust_mutexes(&mut self) {
        let head = self.thread().robust.head;
        if head == 0 {
            return;
        }
        let [first, offset, pending] = self.read_words(head).unwrap_or([head, 0, 0]);
        // A link's lowest bit marks a mutex that inherits priority.
        let entry = |link: u64| Some(link & !1).filter(|&entry| entry != head && entry != 0);
        let next = |&at: &u64| self.read_words(at).ok().and_then(|[link]| entry(link));
        let entries = std::iter::successors(entry(first), next).take(MAX_ENTRIES).chain(entry(pending));
        let mutexes = entries.map(|entry| self.futex_key(entry.wrapping_add(offset), false)).collect();
        self.thread_mut().robust.mutexes = mutexes;
    }

    /// Marks the mutexes of a thread that is ending, and wakes a waiter of each.
    pub(super) fn abandon_robust_mutexes(&mut self, id: Pid) {
        let outlives_it = id == self.current.thread && self.process().exit.is_none();
        for key in std::mem::take(&mut self.threads[id].robust.mutexes) {
            // Linux ignores a bad address here too.
            if outlives_it || matches!(key, FutexKey::Shared(_)) {
                let _ = self.abandon_mutex(key, id);
            }
        }
    }

    fn abandon_mutex(&mut self, key: FutexKey, Pid(owner): Pid) -> Outcome<()> {
        let mut bytes = [0; 4];
        match key {
            FutexKey::Private(_, address) => bytes = self.read_array(address)?,
            FutexKey::Shared(offset) => self.host.read_shared_pages(offset, &mut bytes)?,
        }
        let word = u32::from_le_bytes(bytes);
        if word & FUTEX_TID_MASK == owner {
            let marked = (word & FUTEX_WAITERS | FUTEX_OWNER_DIED).to_le_bytes();
            match key {
                FutexKey::Private(_, address) => self.write_bytes(address, &marked)?,
                FutexKey::Shared(offset) => self.host.write_shared_pages(offset, &marked)?,
            }
        }
        // A thread may also end between unlocking a mutex and waking its waiter.
        if [owner, 0].contains(&(word & FUTEX_TID_MASK)) {
            self.wake_futex(key, 1, u32::MAX);
        }
        Ok(())
    }
}
