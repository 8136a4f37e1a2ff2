//! Tells a debugger of every run of some instructions, and leaves the trace as it would have been.
//!
//! A call probe is a breakpoint that stays. At each hit the thread is single-stepped over the real instruction, which takes no
//! virtual time. The rest of the kernel may put a breakpoint or a jump of its own at the same address, and must not know of
//! the probe. So its reads and writes of that byte go to a *shadow*, which is what the thread then runs.

use std::collections::BTreeMap;
use std::rc::Rc;

use libc::{EINVAL, ENOEXEC, PROT_EXEC, SI_KERNEL, SIGTRAP, TRAP_TRACE};
use sim_loader::{CallShape, Sites};
use sim_protocol::{Call, Observed};

use super::areas::{Area, Backing};
use super::code::BREAKPOINT;
use crate::abi::{Outcome, ensure};
use crate::context::RSP;
use crate::{Kernel, TRAP_FLAG, Trap};

/// A thread that keeps hitting probes gets no [`Trap::Tick`], so this many hits count as one. Without that, a busy wait
/// that calls a probed function would never be found.
const HITS_PER_TICK: u64 = 4096;

#[derive(Default)]
pub struct CallProbes {
    /// Each with its ascending offsets.
    programs: Vec<(Rc<Sites>, Vec<u64>)>,
    /// The address of the probe that the current thread is stepping over, which has its shadow in memory meanwhile.
    stepping: Option<u64>,
    hits: u64,
}

/// By a probe's address, the byte that would be there without it. One whose code has been unmapped stays, and is ignored.
pub type Shadows = BTreeMap<u64, u8>;

impl CallProbes {
    pub fn is_empty(&self) -> bool {
        self.programs.is_empty()
    }
}

/// Whether the jump that replaces a call may cover this offset, where a breakpoint would break it. No thread then runs that
/// instruction in place.
fn is_within_jump(sites: &Sites, offset: u64) -> bool {
    const JUMP_BYTES: u64 = 5;
    let near = &sites.calls[sites.calls.partition_point(|site| site.offset + JUMP_BYTES <= offset)..];
    near.first().is_some_and(|site| {
        let start =
            site.offset - if let CallShape::AfterMove(length) = site.shape { length.into() } else { 0 };
        (start + 1..start + JUMP_BYTES).contains(&offset)
    })
}

impl Kernel {
    /// Probes a file of the host's wherever it is mapped from now on, and returns its number.
    pub(crate) fn probe_calls(&mut self, path: &str, mut offsets: Vec<u64>) -> Outcome {
        ensure(offsets.is_sorted(), EINVAL)?;
        let place = self.host_place(path.as_bytes())?;
        let sites = self.sites_of(&place)?.ok_or(ENOEXEC)?;
        offsets.retain(|&offset| !is_within_jump(&sites, offset));
        let programs = &mut self.debugging.call_probes.programs;
        ensure(programs.iter().all(|(other, _)| !Rc::ptr_eq(other, &sites)), EINVAL)?;
        programs.push((sites, offsets));
        Ok(programs.len() as u64 - 1)
    }

    /// Adds a probe to the current space, and returns whether it can have one there.
    pub(crate) fn probe_address(&mut self, address: u64) -> bool {
        let Some((sites, offset)) =
            self.sites_at(address).filter(|(sites, offset)| !is_within_jump(sites, *offset))
        else {
            return false;
        };
        let (sites, programs) = (sites.clone(), &mut self.debugging.call_probes.programs);
        let index = programs.iter().position(|(other, _)| Rc::ptr_eq(other, &sites)).unwrap_or_else(|| {
            programs.push((sites, Vec::new()));
            programs.len() - 1
        });
        if let Err(place) = programs[index].1.binary_search(&offset) {
            programs[index].1.insert(place, offset);
            self.cover(address);
        }
        true
    }

    /// Probes the first instruction in the program that runs after a rewritten call, which returns to `resume`.
    pub(crate) fn probe_after_call(&mut self, resume: u64) {
        let after = self.space().layout.outside_stubs(resume);
        let shape = self.sites_at(after.wrapping_sub(2)).and_then(|(sites, offset)| {
            Some(sites.calls[sites.calls.binary_search_by_key(&offset, |site| site.offset).ok()?].shape)
        });
        let moved = if let Some(CallShape::BeforeCompare(length)) = shape { length.into() } else { 0 };
        self.probe_address(after.wrapping_add(moved));
    }

    /// Call it when the area has been mapped, before anything is written to it.
    pub(super) fn set_call_probes(&mut self, area: &Area) {
        let Backing::Code(sites) = &area.backing else { return };
        let programs = self.debugging.call_probes.programs.iter().filter(|(it, _)| Rc::ptr_eq(it, sites));
        let addresses = programs.flat_map(|(_, offsets)| offsets).map(|it| it.wrapping_add(area.origin));
        let mapped = addresses.filter(|it| area.range.contains(it) && area.protection & PROT_EXEC != 0);
        Vec::from_iter(mapped).into_iter().for_each(|address| self.cover(address));
    }

    /// Makes the byte at the address its shadow, and puts a breakpoint there.
    fn cover(&mut self, address: u64) {
        let mut byte = [0];
        if self.host.read_memory(address, &mut byte) && self.host.write_memory(address, &[BREAKPOINT]) {
            self.layout().shadows.insert(address, byte[0]);
        }
    }

    /// The program's number and the offset, if a probe is at the address.
    fn call_probe_at(&self, address: u64) -> Option<(u64, u64)> {
        let (sites, offset) = self.sites_at(address)?;
        let is_it = |(other, offsets): &(Rc<Sites>, Vec<u64>)| {
            Rc::ptr_eq(other, sites) && offsets.binary_search(&offset).is_ok()
        };
        Some((self.debugging.call_probes.programs.iter().position(is_it)? as u64, offset))
    }

    fn shadows_within(&self, address: u64, length: usize) -> impl Iterator<Item = (u64, u8)> {
        let range = address..address.saturating_add(length as u64);
        let shadows = self.spaces.get(self.current.space).map(|space| space.layout.shadows.range(range));
        let shadows = shadows.into_iter().flatten().map(|(&address, &byte)| (address, byte));
        shadows.filter(|&(address, _)| self.call_probe_at(address).is_some())
    }

    /// Corrects bytes that have just been read from the address.
    pub(crate) fn show_shadows(&self, address: u64, bytes: &mut [u8]) {
        for (probe, byte) in self.shadows_within(address, bytes.len()) {
            bytes[(probe - address) as usize] = byte;
        }
    }

    /// Restores the probes among bytes that have just been written.
    pub(crate) fn keep_shadows(&mut self, address: u64, length: usize) {
        Vec::from_iter(self.shadows_within(address, length))
            .into_iter()
            .for_each(|(probe, _)| self.cover(probe));
    }

    /// Returns whether the trap was only for a call probe.
    pub(crate) fn pass_call_probe(&mut self, trap: Trap) -> bool {
        let (rip, is_step) = (
            self.thread().context.rip,
            matches!(trap, Trap::Fault { signal: SIGTRAP, code: TRAP_TRACE, .. }),
        );
        if let Some(address) = self.debugging.call_probes.stepping {
            if rip == address && (is_step || matches!(trap, Trap::Tick)) {
                self.context().flags |= TRAP_FLAG;
                return true;
            }
            self.debugging.call_probes.stepping = None;
            self.cover(address);
            if is_step {
                let probes = &mut self.debugging.call_probes;
                probes.hits += 1;
                let is_tick = probes.hits.is_multiple_of(HITS_PER_TICK);
                if !self.on_step() && is_tick {
                    self.on_tick();
                }
                return true;
            }
        }
        matches!(trap, Trap::Fault { signal: SIGTRAP, code: SI_KERNEL, .. }) && self.hit(rip.wrapping_sub(1))
    }

    fn hit(&mut self, address: u64) -> bool {
        let Some((_, shadow)) = self.shadows_within(address, 1).next() else { return false };
        if shadow == BREAKPOINT {
            // After any other of the kernel's breakpoints the thread comes back here, and the call is observed then.
            if self.replaced_instruction(address).is_some() {
                self.observe_call(address);
            }
            return false;
        }
        self.observe_call(address);
        self.host.write_memory(address, &[shadow]);
        self.debugging.call_probes.stepping = Some(address);
        let context = self.context();
        (context.rip, context.flags) = (address, context.flags | TRAP_FLAG);
        true
    }

    fn observe_call(&mut self, address: u64) {
        let Some((program, offset)) = self.call_probe_at(address).filter(|_| self.is_observing()) else {
            return;
        };
        let (registers, own) =
            (self.thread().context.registers, &self.debugging.call_probes.programs[program as usize].0);
        let caller = self.read_words(registers[RSP]).ok().and_then(|[address]| self.sites_at(address));
        let returns_to = caller.filter(|(sites, _)| Rc::ptr_eq(sites, own)).map(|(_, offset)| offset);
        let (process, thread) = (self.current.process.0, self.current.thread.0);
        let call = Call { program, offset, address, process, thread, registers, returns_to };
        self.observe(self.current.node, Observed::Call(call));
    }
}
