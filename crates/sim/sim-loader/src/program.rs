//! What `execve` needs from a program's headers.

use std::ops::Range;

use elf::abi::{ET_DYN, PF_W, PF_X, PT_INTERP, PT_LOAD};
use elf::segment::ProgramHeader;

use crate::{Error, PAGE};

/// No segment ends above this, so adding a load address to one can't overflow.
const MAX_ADDRESS: u64 = 1 << 40;

/// Addresses are as the file gives them. A position-independent program adds its load address to each.
#[derive(Clone, Debug)]
pub struct Program {
    pub is_position_independent: bool,
    pub entry: u64,
    /// The address and the number of the program headers, for the auxiliary vector.
    pub headers: (u64, u64),
    pub interpreter: Option<Vec<u8>>,
    /// At least one.
    pub segments: Vec<Segment>,
}

/// A loadable segment, extended down to the start of its first page.
#[derive(Clone, Debug)]
pub struct Segment {
    pub address: u64,
    pub offset: u64,
    pub file_size: u64,
    /// What exceeds `file_size` is zeros.
    pub memory_size: u64,
    pub is_writable: bool,
    pub is_executable: bool,
}

impl Program {
    pub fn parse(bytes: &[u8]) -> Result<Program, Error> {
        let file = crate::open(bytes)?;
        let (mut segments, mut interpreter) = (Vec::new(), None);
        for header in file.segments().into_iter().flatten() {
            match header.p_type {
                PT_LOAD if header.p_memsz > 0 => segments.push(Segment::new(&header, bytes.len() as u64)?),
                PT_INTERP => interpreter = file.segment_data(&header)?.split(|&byte| byte == 0).next(),
                _ => {}
            }
        }
        if segments.is_empty() || file.ehdr.e_entry >= MAX_ADDRESS {
            return Err(Error::BadSegment);
        }
        let header_address = segments.iter().find_map(|segment| {
            let within = file.ehdr.e_phoff.checked_sub(segment.offset)?;
            (within < segment.file_size).then(|| segment.address + within)
        });
        Ok(Program {
            is_position_independent: file.ehdr.e_type == ET_DYN,
            entry: file.ehdr.e_entry,
            headers: (header_address.unwrap_or(0), file.ehdr.e_phnum.into()),
            interpreter: interpreter.map(<[u8]>::to_vec),
            segments,
        })
    }

    /// The pages from the lowest segment to the highest.
    pub fn span(&self) -> Range<u64> {
        let start = self.segments.iter().map(|segment| segment.address).min();
        let end = self.segments.iter().map(|segment| segment.address + segment.memory_size).max();
        start.unwrap_or(0)..end.unwrap_or(0).next_multiple_of(PAGE)
    }
}

impl Segment {
    fn new(header: &ProgramHeader, file_length: u64) -> Result<Segment, Error> {
        let lead = header.p_vaddr % PAGE;
        let is_valid = header.p_offset % PAGE == lead
            && header.p_filesz <= header.p_memsz
            && (header.p_filesz == 0 || header.p_offset.saturating_add(header.p_filesz) <= file_length)
            && header.p_vaddr.saturating_add(header.p_memsz) <= MAX_ADDRESS;
        if !is_valid {
            return Err(Error::BadSegment);
        }
        Ok(Segment {
            address: header.p_vaddr - lead,
            offset: header.p_offset - lead,
            file_size: if header.p_filesz == 0 { 0 } else { header.p_filesz + lead },
            memory_size: header.p_memsz + lead,
            is_writable: header.p_flags & PF_W != 0,
            is_executable: header.p_flags & PF_X != 0,
        })
    }
}
