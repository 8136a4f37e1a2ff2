//! Preempts the threads of a process that generates code, by counting the atomic instructions of its virtual machine.
//!
//! The JVM waits for its own threads in loops with no call. One that finds a method half replaced looks it up again until the
//! compiler's thread has finished, and a turn of that loop is too long to be [proved a cycle](crate::busy_waits). But it takes
//! locks. So each atomic instruction that has room becomes a jump to a stub, which counts down and traps at zero.

use sim_loader::MovableAtomic;

use super::areas::Backing;
use super::code::{BREAKPOINT, STUB_BLOCK_COUNTER, jump, relative};
use crate::Kernel;
use crate::abi::Outcome;
use crate::busy_waits::MAX_INSTRUCTION_BYTES;

const ATOMICS_PER_SLICE: u32 = 4096;
/// With this charge a loop that never ends outruns the allowance of work, and so ends as a storm.
const WORK_PER_SLICE: u64 = 1024;
/// After so many with no call, a thread may be waiting for one that a fault has stalled.
const SLICES_OF_A_BUSY_WAIT: u32 = 16;
const DECREMENT: [u8; 2] = [0xff, 0x0d];
/// `jns` over the breakpoint.
const TRAP_IF_NEGATIVE: [u8; 3] = [0x79, 1, BREAKPOINT];

impl Kernel {
    /// Call it for an atomic instruction that has no breakpoint, and will get none again.
    pub(super) fn count_atomic(&mut self, site: u64) -> Outcome<()> {
        let room = self.layout().areas.at(site).map_or(0, |area| area.range.end - site);
        let code = self.read_bytes(site, room.min(MAX_INSTRUCTION_BYTES) as usize)?;
        let Some(atomic) = MovableAtomic::decode(&code) else { return Ok(()) };
        let Some((block, stub)) = self.allocate_stub(site)? else { return Ok(()) };
        let count =
            [&DECREMENT[..], &relative(block + STUB_BLOCK_COUNTER, stub + 6), &TRAP_IF_NEGATIVE].concat();
        let copy = stub + count.len() as u64;
        let Some(atomic) = atomic.moved(site, copy) else { return Ok(()) };
        let back = jump(copy + atomic.len() as u64, site + atomic.len() as u64);
        self.write_bytes(stub, &[count, atomic, back].concat())?;
        self.write_bytes(site, &jump(site, stub))
    }

    /// Returns whether the breakpoint was a stub's. Other threads then get to run.
    pub(crate) fn end_time_slice(&mut self, address: u64) -> bool {
        let layout = &self.space().layout;
        let is_stub = layout.areas.at(address).is_some_and(|area| matches!(area.backing, Backing::Stubs));
        let Some((&block, _)) = layout.stubs.range(..=address).next_back().filter(|_| is_stub) else {
            return false;
        };
        let outcome = self.write_u32(block + STUB_BLOCK_COUNTER, ATOMICS_PER_SLICE);
        self.end_if_failed("an atomic instruction", outcome);
        self.charge(WORK_PER_SLICE);
        if self.thread().spins >= SLICES_OF_A_BUSY_WAIT {
            self.end_stalls(self.current.node);
        }
        self.back_off();
        true
    }
}
