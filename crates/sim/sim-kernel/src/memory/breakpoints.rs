//! Stalls threads at atomic instructions, so that a race between two locked sections can show with no call between them.
//!
//! Once a process has a second thread, each of its atomic instructions gets a breakpoint that fires once. So a rare path
//! stalls the first time that it is taken. A breakpoint costs a real signal, and so those that have fired are set again
//! only at a pace that is tied to the guest's calls.
//!
//! A process that generates code is not stalled, since its files' atomics are its virtual machine's and not the store's.
//! They are [counted](super::time_slices) instead.

use std::ops::Range;

use rand::Rng;
use sim_loader::AtomicSite;

use super::areas::{Area, Backing};
use super::code::BREAKPOINT;
use crate::Kernel;
use crate::abi::Outcome;
use crate::clock::Nanos;
use crate::random::log_uniform;
use crate::stalls::Point;

/// A stall lasts from 1 µs to 2 ms, and each doubling is as likely.
const STALL_BITS: Range<u32> = 10..21;
/// During a `thread-stall`, one call in so many sets a breakpoint again.
const CALLS_PER_BREAKPOINT_IN_A_FAULT: u32 = 8;
/// One in a function with several callers, such as `pthread_mutex_lock`, is then set again at its thread's next trap, or only
/// its first caller after each call could stall. A process may do that once in so much time, and save up for a burst. The
/// budget is not by calls, since a busy process would spend it all on its allocator and its runtime's scheduler.
const SHARED_SITE_INTERVAL: Nanos = 4_000_000;
const SHARED_SITE_BURST: u64 = 64;

#[derive(Clone, Default)]
pub struct Breakpoints {
    are_set: bool,
    /// The addresses of those that have fired.
    fired: Vec<u64>,
    /// Calls since one was last set again.
    calls: u32,
    /// The time up to which the budget for sites with several callers is spent.
    spent_until: Nanos,
}

impl Breakpoints {
    /// Returns whether the budget had room for one more.
    fn spend_on_shared_site(&mut self, now: Nanos) -> bool {
        let has_room = self.spent_until < now + SHARED_SITE_BURST * SHARED_SITE_INTERVAL;
        if has_room {
            self.spent_until = self.spent_until.max(now) + SHARED_SITE_INTERVAL;
        }
        has_room
    }
}

impl Kernel {
    /// Call it when the current process gets a further thread.
    pub(crate) fn set_all_breakpoints(&mut self) -> Outcome<()> {
        if std::mem::replace(&mut self.layout().breakpoints.are_set, true) {
            return Ok(());
        }
        let areas: Vec<Area> = self.layout().areas.iter().cloned().collect();
        areas.iter().try_for_each(|area| self.set_breakpoints(area))
    }

    pub(super) fn set_breakpoints(&mut self, area: &Area) -> Outcome<()> {
        match &area.backing {
            Backing::Code(sites) if self.layout().breakpoints.are_set => {
                self.layout().probed_atomics.retain(|address| !area.range.contains(address));
                self.write_breakpoints(area, sites.atomics.iter().map(|site| site.offset))
            }
            _ => Ok(()),
        }
    }

    pub(super) fn atomic_at(&self, address: u64) -> Option<AtomicSite> {
        let (sites, offset) = self.sites_at(address)?;
        Some(sites.atomics[sites.atomics.binary_search_by_key(&offset, |site| site.offset).ok()?])
    }

    /// The current thread has made so many more calls.
    pub(crate) fn pace_breakpoints(&mut self, calls: u32) {
        let pace = match self.node().stalls.is_in_force() {
            true => CALLS_PER_BREAKPOINT_IN_A_FAULT,
            false => self.scheduler.calls_per_breakpoint,
        };
        self.follow_shared_site();
        let breakpoints = &mut self.spaces[self.current.space].layout.breakpoints;
        breakpoints.calls += if breakpoints.fired.is_empty() { 0 } else { calls };
        if breakpoints.calls >= pace && !breakpoints.fired.is_empty() {
            breakpoints.calls %= pace;
            let address =
                breakpoints.fired.swap_remove(self.random.schedule.random_range(0..breakpoints.fired.len()));
            self.set_again(address);
        }
    }

    fn set_again(&mut self, address: u64) {
        // The code may have been unmapped, or made inaccessible, since.
        if self.atomic_at(address).is_some() {
            let _ = self.write_bytes(address, &[BREAKPOINT]);
        }
    }

    /// Deals with the breakpoint at which the current thread last trapped, if that was kept for its next trap.
    fn follow_shared_site(&mut self) {
        if let Some(address) = self.thread_mut().stall.shared_site.take() {
            self.set_again(address);
        }
    }

    /// Returns whether the breakpoint was one of these. The thread then stalls just before the instruction.
    pub(crate) fn stall_at_atomic(&mut self, address: u64) -> bool {
        let Some(site) = self.atomic_at(address) else { return false };
        let outcome = self.write_bytes(address, &[site.first_byte]);
        self.end_if_failed("an atomic instruction", outcome);
        self.context().rip = address;
        if self.layout().has_generated_code {
            self.layout().breakpoints.fired.retain(|&other| other != address);
            let outcome = self.count_atomic(address);
            self.end_if_failed("an atomic instruction", outcome);
            return true;
        }
        self.follow_shared_site();
        let (is_stalled, now) = (self.may_stall(Point::Atomic, 0), self.now);
        if self.node().stalls.has_several_callers(address)
            && self.layout().breakpoints.spend_on_shared_site(now)
        {
            self.thread_mut().stall.shared_site = Some(address);
            return true;
        }
        self.layout().breakpoints.fired.push(address);
        if !is_stalled && self.process().threads.len() > 1 {
            self.counters.stalls_at_atomics += 1;
            let stall = log_uniform(&mut self.random.schedule, STALL_BITS);
            self.suspend(self.current.thread, self.now + stall);
        }
        true
    }
}
