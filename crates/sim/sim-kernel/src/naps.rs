//! Lets a very short sleep last until its process next runs, as a deferrable timer does.
//!
//! Go's monitor thread sleeps for 20 µs at a time, and each waking cost a switch of real processes only to find that nothing
//! had changed. Linux promises no more than that a sleep is not too short. The monitor is what lets other goroutines run while
//! one waits for a sync, so no sleep is lengthened during one.

use crate::clock::{MICROSECOND, Nanos};
use crate::process::Pid;
use crate::{Kernel, SpaceId};

/// A sleep that is no longer than Linux's timer slack asks for no particular time.
const LONGEST_NAP: Nanos = 50 * MICROSECOND;
const MAX_DEFERRAL: Nanos = 5000 * MICROSECOND;

/// Those of one address space.
#[derive(Default)]
pub struct Naps {
    deferred: Vec<Pid>,
    /// The threads that have begun a sync. Some may have finished it.
    syncing: Vec<Pid>,
}

impl Kernel {
    /// The current thread has just been suspended for a sleep of this `length`.
    pub(crate) fn defer_nap(&mut self, length: Nanos) {
        if length <= LONGEST_NAP && !self.is_any_thread_syncing() {
            let thread = self.current.thread;
            self.space_mut().naps.deferred.push(thread);
            self.suspend(thread, self.now + MAX_DEFERRAL);
        }
    }

    /// The current thread is about to wait for a sync.
    pub(crate) fn end_naps_for_sync(&mut self) {
        let thread = self.current.thread;
        self.space_mut().naps.syncing.retain(|&other| other != thread);
        self.space_mut().naps.syncing.push(thread);
        self.end_naps(self.current.space);
    }

    /// A nap that is not yet due begins again.
    pub(crate) fn end_naps(&mut self, space: SpaceId) {
        while let Some(id) = self.spaces[space].naps.deferred.pop() {
            if self.threads.get(id).is_some_and(|thread| thread.timer.is_some()) {
                self.wake(id);
            }
        }
    }

    fn is_any_thread_syncing(&mut self) -> bool {
        let (threads, syncing) = (&self.threads, &mut self.spaces[self.current.space].naps.syncing);
        let call_of = |id: &Pid| threads.get(*id).and_then(|thread| thread.call.as_ref());
        syncing.retain(|id| call_of(id).is_some_and(|call| call.sync.is_under_way()));
        !syncing.is_empty()
    }
}
