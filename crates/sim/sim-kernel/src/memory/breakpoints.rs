//! Stalls threads at atomic instructions, so that a race between two locked sections can show with no call between them.
//!
//! A breakpoint fires once, and costs a real signal. So their number is tied to the guest's calls, each of which earns a
//! fraction of one. Most atomic instructions never run, and so half of the breakpoints go to those that have.

use std::collections::BTreeMap;
use std::ops::Range;

use rand::Rng;
use rand::seq::IndexedRandom;

use super::areas::{Area, Backing};
use super::code::BREAKPOINT;
use crate::Kernel;
use crate::random::log_uniform;

const CALLS_PER_BREAKPOINT: u32 = 64;
/// How many of a file's atomic instructions are drawn when it is mapped.
const BREAKPOINTS_PER_FILE: usize = 32;
/// A stall lasts from 1 µs to 2 ms, and each doubling is as likely.
const STALL_BITS: Range<u32> = 10..21;

#[derive(Clone, Default)]
pub struct Breakpoints {
    /// The byte that each has replaced, by its address.
    armed: BTreeMap<u64, u8>,
    /// The addresses of atomic instructions that have been seen to run, in order.
    hot: Vec<u64>,
    /// The mapped code that has atomic instructions.
    code: Vec<Area>,
    calls: u32,
}

impl Breakpoints {
    pub fn forget(&mut self, range: &Range<u64>) {
        let overlaps = |area: &Area| area.range.start < range.end && range.start < area.range.end;
        if self.code.iter().any(overlaps) {
            self.code.retain(|area| !overlaps(area));
            self.hot.retain(|address| !range.contains(address));
        }
        self.armed.extract_if(range.clone(), |_, _| true).for_each(drop);
    }
}

fn atomics(area: &Area) -> &[u64] {
    if let Backing::Code(sites) = &area.backing { &sites.atomics } else { &[] }
}

impl Kernel {
    pub(super) fn arm_new_code(&mut self, area: &Area) {
        if !atomics(area).is_empty() {
            self.layout().breakpoints.code.push(area.clone());
            (0..BREAKPOINTS_PER_FILE.min(atomics(area).len())).for_each(|_| self.arm_within(area));
        }
    }

    /// Call it once for each call of the current thread.
    pub(crate) fn pace_breakpoints(&mut self) {
        let has_threads = self.process().threads.len() > 1;
        let (breakpoints, random) =
            (&mut self.spaces[self.current.space].layout.breakpoints, &mut self.random.schedule);
        breakpoints.calls += u32::from(has_threads);
        if breakpoints.calls < CALLS_PER_BREAKPOINT {
            return;
        }
        breakpoints.calls = 0;
        if let Some(&address) = breakpoints.hot.choose(random).filter(|_| random.random()) {
            self.arm(address);
        } else if let Ok(area) =
            breakpoints.code.choose_weighted(random, |area| atomics(area).len() as u64).cloned()
        {
            self.arm_within(&area);
        }
    }

    fn arm_within(&mut self, area: &Area) {
        let address =
            atomics(area).choose(&mut self.random.schedule).map(|offset| offset.wrapping_add(area.origin));
        if let Some(address) = address.filter(|address| area.range.contains(address)) {
            self.arm(address);
        }
    }

    fn arm(&mut self, address: u64) {
        if let Ok([byte]) = self.read_array(address)
            && byte != BREAKPOINT
            && self.write_bytes(address, &[BREAKPOINT]).is_ok()
        {
            self.layout().breakpoints.armed.insert(address, byte);
        }
    }

    /// Returns whether the breakpoint was one of these. The thread then stalls just before the instruction.
    pub(crate) fn stall_at_atomic(&mut self, address: u64) -> bool {
        let breakpoints = &mut self.layout().breakpoints;
        let Some(byte) = breakpoints.armed.remove(&address) else { return false };
        if let Err(index) = breakpoints.hot.binary_search(&address) {
            breakpoints.hot.insert(index, address);
        }
        let outcome = self.write_bytes(address, &[byte]);
        self.end_if_failed("an atomic instruction", outcome);
        self.context().rip = address;
        if self.process().threads.len() > 1 {
            self.counters.stalls_at_atomics += 1;
            let stall = log_uniform(&mut self.random.schedule, STALL_BITS);
            self.suspend(self.current.thread, self.now + stall);
        }
        true
    }
}
