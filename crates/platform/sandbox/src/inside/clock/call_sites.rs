//! Sends a store's frequent waits to the [shim](super::shim::WAIT), which converts them with no trap.
//!
//! At speed every timed wait must be converted, and a trap takes a lock that the whole host shares. A trap shows exactly where
//! a `syscall` instruction is. Once one has been trapped often, the instruction before it is replaced by a jump. Code that has no
//! known form stays as it is, and so does every wait that the shim declines.
//!
//! Only a node at speed is rewritten, since nothing that happens there is held against the store. Init knows nothing of a wait
//! that the shim has converted, so a change of the clock's rate does not move one that is under way.

use std::collections::HashMap;

use anyhow::{Context, Result};

use super::shim;
use crate::inside::processes;
use crate::inside::seccomp::Call;
use crate::inside::tracee::{self, Tracee};

/// A rewrite costs about as much as ten traps, and a page.
const TRAPS_BEFORE_REWRITE: u32 = 16;
const MAX_COUNTED_SITES: usize = 10_000;
const PAGE: u64 = 4096;
const CACHE_LINE: u64 = 64;
const JUMP_LENGTH: u64 = 5;
/// How much of the code before a `syscall` is looked at.
const CONTEXT: usize = 16;

/// How often each `syscall` instruction has been trapped, by its address.
#[derive(Default)]
pub struct TrapCounts(HashMap<u64, u32>);

/// The code just before a `syscall` instruction, which does the same at any address.
pub struct CallSite {
    address: u64,
    code: Vec<u8>,
}

impl TrapCounts {
    /// Counts a trapped wait. Returns its site if that is now to be rewritten.
    pub fn note(&mut self, call: &Call) -> Option<CallSite> {
        if self.0.len() > MAX_COUNTED_SITES {
            self.0.clear();
        }
        // The count starts again, since a forked or restarted process may have the same address.
        let traps = self.0.entry(call.data.instruction_pointer).or_default();
        *traps = (*traps + 1) % TRAPS_BEFORE_REWRITE;
        if *traps != 0 || !shim::WAITS.contains(&call.data.nr.into()) {
            return None;
        }
        let (instruction, mut before) = (call.data.instruction_pointer - 2, [0; CONTEXT]);
        tracee::read(call.thread, instruction.checked_sub(CONTEXT as u64)?, &mut before).ok()?;
        let length = movable_length(&before, call.data.nr)?;
        let address = instruction - length as u64;
        // Two bytes are written at once only within a cache line.
        (address % CACHE_LINE != CACHE_LINE - 1)
            .then(|| CallSite { address, code: before[CONTEXT - length..].to_vec() })
    }
}

/// How many bytes at the end of `code` can be run elsewhere, if their first instruction is long enough for a jump.
fn movable_length(code: &[u8], call: i32) -> Option<usize> {
    let after = |rest: &[u8]| Some(movable_length(rest, call)? + code.len() - rest.len());
    match *code {
        // `mov eax, CALL`
        [.., 0xb8, a, b, c, d] if i32::from_le_bytes([a, b, c, d]) == call => Some(5),
        // `mov r9, [rsp + 8]`, in glibc's `syscall`.
        [.., 0x4c, 0x8b, 0x4c, 0x24, 0x08] => Some(5),
        // What glibc does after `mov eax, CALL`: `mov edi, [rsp + N]`, `xor sil, N`, `and esi, N` and `xor edx, edx`.
        [ref rest @ .., 0x8b, 0x7c, 0x24, _]
        | [ref rest @ .., 0x40, 0x80, 0xf6, _]
        | [ref rest @ .., 0x81, 0xe6, _, 0, 0, 0]
        | [ref rest @ .., 0x31, 0xd2] => after(rest),
        _ => None,
    }
}

impl CallSite {
    /// The process's other threads go on meanwhile. `trampoline` is its address in that process.
    pub fn rewrite(&self, tracee: &mut Tracee, trampoline: u64) -> Result<()> {
        let maps = processes::read(tracee.id(), "maps").unwrap_or_default();
        let place = free_page_below(&maps, self.address).context("no page is free near it")?;
        let distance = i32::try_from(place.wrapping_sub(self.address + JUMP_LENGTH).cast_signed())?;
        let (access, flags) = (
            libc::PROT_READ | libc::PROT_EXEC,
            libc::MAP_PRIVATE | libc::MAP_ANONYMOUS | libc::MAP_FIXED_NOREPLACE,
        );
        tracee.call(trampoline, libc::SYS_mmap, [place, PAGE, access as u64, flags as u64, u64::MAX, 0])?;
        tracee.write(place, &self.stub(trampoline))?;

        let mut word = [0; 8];
        tracee::read(tracee.id(), self.address, &mut word)?;
        // A thread that comes by meanwhile spins on a jump to itself, and so never sees half of the new instruction.
        let [low, high @ ..] = distance.to_le_bytes();
        for (offset, bytes) in [(0, &[0xeb, 0xfe][..]), (2, &high), (0, &[0xe9, low])] {
            word[offset..][..bytes.len()].copy_from_slice(bytes);
            tracee.poke(self.address, i64::from_le_bytes(word))?;
        }
        Ok(())
    }

    /// The moved code, and then `movabs rcx, AFTER_THE_CALL; movabs r11, trampoline; jmp [WAIT]`.
    fn stub(&self, trampoline: u64) -> Vec<u8> {
        let after_the_call = self.address + self.code.len() as u64 + 2;
        let [after_the_call, trampoline, wait] =
            [after_the_call, trampoline, shim::WAIT].map(u64::to_le_bytes);
        [
            &self.code[..],
            &[0x48, 0xb9],
            &after_the_call,
            &[0x49, 0xbb],
            &trampoline,
            &[0xff, 0x25, 0, 0, 0, 0],
            &wait,
        ]
        .concat()
    }
}

/// The highest page below `address` that is in none of a process's `maps`.
fn free_page_below(maps: &str, address: u64) -> Option<u64> {
    let range = |line: &str| {
        let mut bounds = line.split(['-', ' ']).map(|bound| u64::from_str_radix(bound, 16).ok());
        Some(bounds.next()??..bounds.next()??)
    };
    let below = |page: u64, mapped: std::ops::Range<u64>| match mapped.contains(&page) {
        true => mapped.start.checked_sub(PAGE),
        false => Some(page),
    };
    maps.lines().rev().filter_map(range).try_fold(address - address % PAGE, below)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_known_code_for_the_trapped_call_is_moved() {
        let futex = [0x90, 0xb8, 0xca, 0, 0, 0, 0x81, 0xe6, 0x80, 0, 0, 0, 0x40, 0x80, 0xf6, 0x81];
        assert_eq!(
            [6, 12, 16, 15].map(|end| movable_length(&futex[..end], 0xca)),
            [Some(5), Some(11), Some(15), None]
        );
        assert_eq!(movable_length(&futex, 0xe8), None);
    }

    /// A thread may be preempted between any two instructions, and must not wake inside the jump.
    #[test]
    fn a_jump_replaces_only_one_instruction() {
        // `mov rsi, rcx; mov rdi, rbx`, in Go's `Syscall6`.
        assert_eq!(movable_length(&[0x48, 0x89, 0xce, 0x48, 0x89, 0xdf], 0xe8), None);
    }

    #[test]
    fn a_stub_goes_in_the_nearest_gap_below_its_site() {
        let maps = "1000-3000 r--p\n8000-9000 r--p\n9000-c000 r-xp\nf000-10000 rw-p\ncut sh";
        assert_eq!(free_page_below(maps, 0xa123), Some(0x7000));
    }
}
