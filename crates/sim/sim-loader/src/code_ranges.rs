//! Which bytes of a file are instructions.
//!
//! Hand-written assembly, such as OpenSSL's, keeps tables of constants between its functions, and replacing a byte of one
//! would corrupt a store. The unwind tables give the functions' bounds, and what they leave out is only presumed to be code.

use std::ops::Range;

use elf::abi::{PF_X, PT_LOAD, SHF_EXECINSTR, SHT_PROGBITS};
use gimli::{BaseAddresses, CieOrFde, EhFrame, UnwindSection};

use crate::File;

pub struct CodeRange {
    /// Offsets in the file, within its length.
    pub offsets: Range<usize>,
    /// Whether the range may hold data, in which case an invalid instruction shows that it does.
    pub may_be_data: bool,
}

/// Disjoint ranges, in order.
pub fn code_ranges(file: &File, length: usize) -> Vec<CodeRange> {
    // Go's linker keeps data out of the text, and writes no unwind tables.
    let is_go = [".go.buildinfo", ".note.go.buildid", ".gopclntab"]
        .iter()
        .any(|name| matches!(file.section_header_by_name(name), Ok(Some(_))));
    let mut functions = functions(file).unwrap_or_default();
    functions.sort_by_key(|function| function.start);

    let (mut ranges, mut done) = (Vec::new(), 0);
    for (address, offsets) in executable_parts(file, length as u64) {
        let offset_of = |target: u64| (target - address).saturating_add(offsets.start).min(offsets.end);
        done = offsets.start.max(done);
        let mut push_until = |end: u64, may_be_data: bool| {
            if done < end {
                ranges.push(CodeRange { offsets: done as usize..end as usize, may_be_data });
                done = end;
            }
        };
        let first = functions.partition_point(|function| function.start < address);
        for function in
            functions[first..].iter().take_while(|function| offset_of(function.start) < offsets.end)
        {
            push_until(offset_of(function.start), !is_go);
            push_until(offset_of(function.end), false);
        }
        push_until(offsets.end, !is_go);
    }
    ranges
}

/// The address and the offsets of each executable section, or of each executable segment if the file lists no such section.
fn executable_parts(file: &File, length: u64) -> Vec<(u64, Range<u64>)> {
    let part =
        |address, offset: u64, size| (address, offset.min(length)..offset.saturating_add(size).min(length));
    let sections = file.section_headers().into_iter().flatten();
    let mut parts: Vec<_> = sections
        .filter(|section| section.sh_type == SHT_PROGBITS && section.sh_flags & u64::from(SHF_EXECINSTR) != 0)
        .map(|section| part(section.sh_addr, section.sh_offset, section.sh_size))
        .collect();
    if parts.is_empty() {
        let segments = file.segments().into_iter().flatten();
        let executable = segments.filter(|segment| segment.p_type == PT_LOAD && segment.p_flags & PF_X != 0);
        parts.extend(executable.map(|segment| part(segment.p_vaddr, segment.p_offset, segment.p_filesz)));
    }
    parts.sort_by_key(|(_, offsets)| offsets.start);
    parts
}

/// The addresses of the functions that `.eh_frame` describes.
fn functions(file: &File) -> Option<Vec<Range<u64>>> {
    let header = file.section_header_by_name(".eh_frame").ok()??;
    let section = EhFrame::new(file.section_data(&header).ok()?.0, gimli::LittleEndian);
    let bases = BaseAddresses::default().set_eh_frame(header.sh_addr);
    let (mut entries, mut functions) = (section.entries(&bases), Vec::new());
    while let Ok(Some(entry)) = entries.next() {
        // A signal trampoline's entry begins one byte before its first instruction.
        if let CieOrFde::Fde(partial) = entry
            && let Ok(function) = partial.parse(EhFrame::cie_from_offset)
            && !function.is_signal_trampoline()
        {
            let start = function.initial_address();
            functions.push(start..start.saturating_add(function.len()));
        }
    }
    Some(functions)
}
