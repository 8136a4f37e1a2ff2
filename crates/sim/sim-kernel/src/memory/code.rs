//! Rewrites guests' code.
//!
//! Instructions that depend on the machine become breakpoints when their file is mapped. A `syscall` traps through a signal
//! the first time, and is then turned into a jump to a stub, which enters the kernel with no signal.

use std::rc::Rc;

use libc::{PROT_EXEC, PROT_READ};
use sim_loader::{CallShape, PAGE, Replaced, Sites};
use sim_protocol::Event;

use super::areas::{Area, Backing};
use crate::abi::Outcome;
use crate::{GUEST_ADDRESSES, Kernel, Source};

pub const BREAKPOINT: u8 = 0xcc;
/// How a stub's jump into the kernel begins.
pub const JUMP_THROUGH: [u8; 2] = [0xff, 0x25];
const SYSCALL: [u8; 2] = [0x0f, 0x05];
/// A block begins with the address of the kernel's entry. Its first page has no code, since a store near code is slow.
const STUB_BLOCK_BYTES: u64 = 64 << 10;
/// Where in a block its stubs count [atomic instructions](super::time_slices).
pub const STUB_BLOCK_COUNTER: u64 = 8;
const STUB_BYTES: u64 = 32;
/// A block of stubs is placed about this far above its first site, and a jump reaches twice as far.
const STUB_DISTANCE: u64 = 1 << 30;

/// The displacement of an instruction that ends at `next`.
pub fn relative(target: u64, next: u64) -> [u8; 4] {
    (target.wrapping_sub(next) as u32).to_le_bytes()
}

pub fn jump(from: u64, to: u64) -> Vec<u8> {
    [&[0xe9][..], &relative(to, from + 5)].concat()
}

/// The 13 bytes at `from` that enter the kernel, whose address is at `entry`, and return to `resume`.
fn enter_kernel(from: u64, resume: u64, entry: u64) -> Vec<u8> {
    let lea_rcx = [0x48, 0x8d, 0x0d];
    [&lea_rcx[..], &relative(resume, from + 7), &JUMP_THROUGH, &relative(entry, from + 13)].concat()
}

impl Kernel {
    /// The sites of the file that is mapped at an address, and the address's offset in that file.
    pub(crate) fn sites_at(&self, address: u64) -> Option<(&Rc<Sites>, u64)> {
        let area = self.space().layout.areas.at(address)?;
        let Backing::Code(sites) = &area.backing else { return None };
        Some((sites, address.wrapping_sub(area.origin)))
    }

    pub(super) fn replace_instructions(&mut self, area: &Area) -> Outcome<()> {
        let Backing::Code(sites) = &area.backing else { return Ok(()) };
        self.set_call_probes(area);
        self.set_probes(area)?;
        self.write_breakpoints(area, sites.replaced.iter().map(|site| site.offset))?;
        self.set_breakpoints(area)
    }

    /// At those offsets of its file that the area maps. A guest that has taken away its right to run gets none.
    pub(super) fn write_breakpoints(
        &mut self,
        area: &Area,
        offsets: impl Iterator<Item = u64>,
    ) -> Outcome<()> {
        let addresses = offsets.map(|offset| offset.wrapping_add(area.origin));
        let mut mapped =
            addresses.filter(|address| area.range.contains(address) && area.protection & PROT_EXEC != 0);
        mapped.try_for_each(|address| self.write_bytes(address, &[BREAKPOINT]))
    }

    /// The instruction that a breakpoint stands for, and its length.
    pub(crate) fn replaced_instruction(&self, address: u64) -> Option<(Replaced, u8)> {
        let (sites, offset) = self.sites_at(address)?;
        let site = sites.replaced[sites.replaced.binary_search_by_key(&offset, |site| site.offset).ok()?];
        Some((site.instruction, site.length))
    }

    /// Generated code can't be searched beforehand, so the processor has to trap for it. That makes each switch to this
    /// process slower, which is why other processes don't ask for it.
    pub(super) fn note_generated_code(&mut self) {
        if !std::mem::replace(&mut self.layout().has_generated_code, true)
            && !self.host.trap_machine_instructions()
        {
            self.emit(Event::MayNotReplay { guest: self.process().guest });
        }
    }

    /// Rewrites the `syscall` that the current thread has just executed, if there is room beside it.
    pub(crate) fn rewrite_call(&mut self) -> Outcome<()> {
        let after = self.thread().context.rip;
        let call = after.wrapping_sub(SYSCALL.len() as u64);
        let Some((sites, offset)) = self.sites_at(call) else { return Ok(()) };
        let Ok(index) = sites.calls.binary_search_by_key(&offset, |site| site.offset) else { return Ok(()) };
        let shape = sites.calls[index].shape;
        let (site, moved, length) = match shape {
            CallShape::AfterMove(length) => (call - u64::from(length), call - u64::from(length), length),
            CallShape::BeforeCompare(length) => (call, after, length),
        };
        // A call that is restarted, or that a branch leads to, traps again although its site has been rewritten.
        if self.read_array(site)? == [0xe9] || length > 7 {
            return Ok(());
        }
        let instruction = self.read_instruction(moved, length.into())?;
        let Some((entry, stub)) = self.allocate_stub(site)? else { return Ok(()) };
        let code = match shape {
            CallShape::AfterMove(_) => {
                [instruction, enter_kernel(stub + u64::from(length), after, entry)].concat()
            }
            CallShape::BeforeCompare(_) => {
                // A restarted call steps back by two bytes, so the stub has a real `syscall` there.
                let (resume, length) = (stub + 15, u64::from(length));
                self.context().rip = resume;
                self.layout().stub_origins.extend([(resume, after), (resume - SYSCALL.len() as u64, call)]);
                self.note_hit(moved);
                let back = jump(resume + length, after + length);
                [enter_kernel(stub, resume, entry), SYSCALL.to_vec(), instruction, back].concat()
            }
        };
        self.write_bytes(stub, &code)?;
        self.write_bytes(site, &jump(site, stub))
    }

    /// The address of a block, and of room in it within a jump of `site`.
    pub(super) fn allocate_stub(&mut self, site: u64) -> Outcome<Option<(u64, u64)>> {
        let is_near = |block: u64| block.abs_diff(site) < 2 * (STUB_DISTANCE - STUB_BLOCK_BYTES);
        let layout = self.layout();
        let is_intact =
            |block| layout.areas.at(block).is_some_and(|area| matches!(area.backing, Backing::Stubs));
        let mut blocks = layout.stubs.iter_mut();
        let usable = blocks.find(|(block, free)| {
            is_near(**block) && **free < **block + STUB_BLOCK_BYTES && is_intact(**block)
        });
        if let Some((&block, free)) = usable {
            *free += STUB_BYTES;
            return Ok(Some((block, *free - STUB_BYTES)));
        }
        let top = (site + STUB_DISTANCE).next_multiple_of(STUB_BLOCK_BYTES).min(GUEST_ADDRESSES.end);
        let Some(range) = layout.areas.find_free(top, STUB_BLOCK_BYTES).filter(|range| is_near(range.start))
        else {
            return Ok(None);
        };
        let block = range.start;
        layout.stubs.insert(block, block + PAGE + STUB_BYTES);
        self.map_area(
            Area { range, protection: PROT_READ | PROT_EXEC, backing: Backing::Stubs, origin: 0 },
            Source::Zeros,
        )?;
        self.write_words(block, [self.host.call_entry()])?;
        Ok(Some((block, block + PAGE)))
    }
}
