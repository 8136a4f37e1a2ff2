//! Stalls threads at atomic instructions, so that a race between two locked sections can show with no call between them.
//!
//! Once a process has a second thread, each of its atomic instructions gets a breakpoint that fires once. So a rare path
//! stalls the first time that it is taken. A breakpoint costs a real signal, and so those that have fired are set again
//! only at a pace that is tied to the guest's calls.
//!
//! A process that generates code is not stalled. Its file's atomics are its virtual machine's and not the store's, and the
//! JVM waits for them in loops that can't be interrupted.

use std::ops::Range;

use rand::Rng;
use sim_loader::AtomicSite;

use super::areas::{Area, Backing};
use super::code::BREAKPOINT;
use crate::Kernel;
use crate::abi::Outcome;
use crate::random::log_uniform;

/// A stall lasts from 1 µs to 2 ms, and each doubling is as likely.
const STALL_BITS: Range<u32> = 10..21;

#[derive(Clone, Default)]
pub struct Breakpoints {
    are_set: bool,
    /// The addresses of those that have fired.
    fired: Vec<u64>,
    /// Calls since one was last set again.
    calls: u32,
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

    /// Call it once for each call of the current thread.
    pub(crate) fn pace_breakpoints(&mut self) {
        let breakpoints = &mut self.spaces[self.current.space].layout.breakpoints;
        breakpoints.calls += u32::from(!breakpoints.fired.is_empty());
        if breakpoints.calls >= self.scheduler.calls_per_breakpoint {
            breakpoints.calls = 0;
            let address =
                breakpoints.fired.swap_remove(self.random.schedule.random_range(0..breakpoints.fired.len()));
            // The code may have been unmapped, or made inaccessible, since.
            if self.atomic_at(address).is_some() {
                let _ = self.write_bytes(address, &[BREAKPOINT]);
            }
        }
    }

    /// Returns whether the breakpoint was one of these. The thread then stalls just before the instruction.
    pub(crate) fn stall_at_atomic(&mut self, address: u64) -> bool {
        let Some(site) = self.atomic_at(address) else { return false };
        let outcome = self.write_bytes(address, &[site.first_byte]);
        self.end_if_failed("an atomic instruction", outcome);
        self.context().rip = address;
        if self.layout().has_generated_code {
            return true;
        }
        self.layout().breakpoints.fired.push(address);
        if self.process().threads.len() > 1 {
            self.counters.stalls_at_atomics += 1;
            let stall = log_uniform(&mut self.random.schedule, STALL_BITS);
            self.suspend(self.current.thread, self.now + stall);
        }
        true
    }
}
