//! Futexes, within a process and between processes that share memory.

use std::collections::BTreeMap;

use libc::*;

use super::Pid;
use crate::abi::{Outcome, Restart, ensure, fail, unsupported};
use crate::clock::{Clock, Deadline};
use crate::memory::Backing;
use crate::{Kernel, SpaceId};

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum FutexKey {
    Private(SpaceId, u64),
    /// An offset in the shared pages.
    Shared(u64),
}

/// Each futex's waiters, with their bit sets, oldest first.
#[derive(Default)]
pub struct Futexes(BTreeMap<FutexKey, Vec<(Pid, u32)>>);

impl Futexes {
    pub fn remove(&mut self, key: FutexKey, thread: Pid) {
        self.take(key, usize::MAX, |waiter| waiter.0 == thread);
    }

    fn take(
        &mut self,
        key: FutexKey,
        most: usize,
        is_wanted: impl Fn(&(Pid, u32)) -> bool,
    ) -> Vec<(Pid, u32)> {
        let Some(waiters) = self.0.get_mut(&key) else { return Vec::new() };
        let taken = waiters.extract_if(.., |waiter| is_wanted(waiter)).take(most).collect();
        if waiters.is_empty() {
            self.0.remove(&key);
        }
        taken
    }
}

impl Kernel {
    pub(crate) fn futex(&mut self, [address, operation, value, timeout, other, last]: [u64; 6]) -> Outcome {
        let (operation, value, last) = (operation as i32, value as u32, last as u32);
        let is_private = operation & FUTEX_PRIVATE_FLAG != 0;
        let clock = if operation & FUTEX_CLOCK_REALTIME != 0 { Clock::Wall } else { Clock::Monotonic };
        ensure(address.is_multiple_of(4), EINVAL)?;
        let key = self.futex_key(address, is_private);
        // Linux wakes one waiter even if it is asked for none.
        let most = (value as i32).max(1) as usize;
        match operation & !(FUTEX_PRIVATE_FLAG | FUTEX_CLOCK_REALTIME) {
            FUTEX_WAIT => {
                let deadline =
                    self.read_optional_time(timeout, 1)?.map(|timeout| self.deadline_after(timeout));
                self.wait_futex(key, address, value, u32::MAX, deadline)
            }
            FUTEX_WAIT_BITSET | FUTEX_WAKE_BITSET if last == 0 => fail(EINVAL),
            FUTEX_WAIT_BITSET => {
                let deadline = self.read_optional_time(timeout, 1)?.map(|time| Deadline { clock, time });
                self.wait_futex(key, address, value, last, deadline)
            }
            FUTEX_WAKE => Ok(self.wake_futex(key, most, u32::MAX)),
            FUTEX_WAKE_BITSET => Ok(self.wake_futex(key, most, last)),
            command @ (FUTEX_REQUEUE | FUTEX_CMP_REQUEUE) => {
                ensure(value as i32 >= 0 && timeout as i32 >= 0 && other.is_multiple_of(4), EINVAL)?;
                ensure(command == FUTEX_REQUEUE || self.read_u32(address)? == last, EAGAIN)?;
                let (woken, target) =
                    (self.wake_futex(key, value as usize, u32::MAX), self.futex_key(other, is_private));
                let moved = self.futexes.take(key, timeout as u32 as usize, |_| true);
                moved.iter().for_each(|&waiter| self.enqueue_waiter(target, waiter));
                Ok(woken + moved.len() as u64)
            }
            // As in a kernel that was built without priority inheritance.
            FUTEX_LOCK_PI | FUTEX_UNLOCK_PI | FUTEX_TRYLOCK_PI => fail(ENOSYS),
            command => unsupported(format!("the futex operation {command}")),
        }
    }

    pub(super) fn futex_key(&self, address: u64, is_private: bool) -> FutexKey {
        if !is_private
            && let Some(area) = self.space().layout.areas.at(address)
            && let Backing::Shared { object, .. } = &area.backing
        {
            return FutexKey::Shared(object.base + address.wrapping_sub(area.origin));
        }
        FutexKey::Private(self.current.space, address)
    }

    fn wait_futex(
        &mut self,
        key: FutexKey,
        address: u64,
        expected: u32,
        bits: u32,
        deadline: Option<Deadline>,
    ) -> Outcome {
        if self.call().futex.is_none() {
            ensure(self.read_u32(address)? == expected, EAGAIN)?;
            self.note_futex_wait(expected);
            self.enqueue_waiter(key, (self.current.thread, bits));
        }
        self.wait_until(deadline, if deadline.is_some() { Restart::Never } else { Restart::IfAsked })
            .and(fail(ETIMEDOUT))
    }

    fn enqueue_waiter(&mut self, key: FutexKey, waiter: (Pid, u32)) {
        self.futexes.0.entry(key).or_default().push(waiter);
        if let Some(call) = &mut self.threads[waiter.0].call {
            call.futex = Some(key);
        }
    }

    pub(super) fn wake_futex(&mut self, key: FutexKey, most: usize, bits: u32) -> u64 {
        let woken = self.futexes.take(key, most, |waiter| waiter.1 & bits != 0);
        woken.iter().for_each(|&(thread, _)| self.note_futex_wake(thread));
        woken.iter().for_each(|&(thread, _)| self.complete_call(thread, 0));
        woken.len() as u64
    }
}
