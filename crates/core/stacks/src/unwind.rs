//! Walks a thread's stack by its programs' unwind tables, and by frame pointers where they have none, as in Go.

use gimli::{
    BaseAddresses, CfaRule, EhFrame, EhFrameHdr, LittleEndian, RegisterRule, UnwindContext, UnwindSection,
    X86_64,
};
use object::{Object, ObjectSection, ObjectSegment};

use crate::programs::Programs;
use crate::{Process, Registers, Thread};

pub const MAX_FRAMES: usize = 200;

/// Where a function keeps its caller's registers.
struct Rule {
    /// The caller's stack pointer. The return address is the word below it.
    caller_stack: u64,
    /// The address of the caller's frame pointer, unless the function has left that in its register.
    saved_frame: Option<u64>,
    is_outermost: bool,
}

/// An address in the current instruction, and then in each call that led to it.
pub fn frames(thread: &Thread, programs: &Programs, process: &impl Process) -> Vec<u64> {
    let word_at = |address: u64| {
        let index = address.checked_sub(thread.registers?.stack).map(|offset| (offset / 8) as usize);
        index.and_then(|index| thread.top_of_stack.get(index).copied()).or_else(|| process.word_at(address))
    };
    let caller = |registers: &Registers| {
        let by_frame_pointer = || Rule {
            caller_stack: registers.frame.wrapping_add(16),
            saved_frame: Some(registers.frame),
            is_outermost: false,
        };
        let rule = rule_in_table(registers, programs).unwrap_or_else(by_frame_pointer);
        let instruction = word_at(rule.caller_stack.wrapping_sub(8))?.wrapping_sub(1);
        let frame = rule.saved_frame.map_or(Some(registers.frame), word_at)?;
        (!rule.is_outermost && rule.caller_stack != registers.stack && programs.is_code(instruction))
            .then_some(Registers { instruction, stack: rule.caller_stack, frame })
    };
    std::iter::successors(thread.registers, caller).map(|it| it.instruction).take(MAX_FRAMES).collect()
}

fn rule_in_table(registers: &Registers, programs: &Programs) -> Option<Rule> {
    let (bytes, offset) = programs.file_at(registers.instruction)?;
    let file = object::read::elf::ElfFile64::<object::LittleEndian>::parse(bytes).ok()?;
    let address = file.segments().find_map(|segment| {
        let (start, length) = segment.file_range();
        offset.checked_sub(start).filter(|&within| within < length)?.checked_add(segment.address())
    })?;
    let (index, table) = (file.section_by_name(".eh_frame_hdr")?, file.section_by_name(".eh_frame")?);
    let bases = BaseAddresses::default().set_eh_frame_hdr(index.address()).set_eh_frame(table.address());
    let index = EhFrameHdr::new(index.data().ok()?, LittleEndian).parse(&bases, 8).ok()?;
    // The index's own way to an entry overflows if the file is damaged.
    let entry = index.table()?.lookup(address, &bases).ok()?.direct().ok()?.checked_sub(table.address())?;
    let (table, mut context) = (EhFrame::new(table.data().ok()?, LittleEndian), UnwindContext::new());
    let entry = table.fde_from_offset(&bases, (entry as usize).into(), EhFrame::cie_from_offset).ok()?;
    let row = entry.unwind_info_for_address(&table, &bases, &mut context, address).ok()?;
    let caller_stack = match *row.cfa() {
        CfaRule::RegisterAndOffset { register: X86_64::RSP, offset } => {
            registers.stack.wrapping_add_signed(offset)
        }
        CfaRule::RegisterAndOffset { register: X86_64::RBP, offset } => {
            registers.frame.wrapping_add_signed(offset)
        }
        _ => return None,
    };
    let saved_frame = match row.register(X86_64::RBP) {
        RegisterRule::Offset(offset) => Some(caller_stack.wrapping_add_signed(offset)),
        _ => None,
    };
    Some(Rule {
        caller_stack,
        saved_frame,
        is_outermost: row.register(X86_64::RA) == RegisterRule::Undefined,
    })
}
