//! Reads an x86-64 ELF file for the simulated kernel, which loads programs itself so that no address, random byte or
//! vDSO comes from the host.
//!
//! A store supplies these files, so every function here takes any bytes and returns an error for bad ones.

mod code_ranges;
mod program;
mod relocation;
mod sites;
mod stack;
mod stores;

pub use program::{Program, Segment};
pub use relocation::MovableAtomic;
pub use sites::{AtomicSite, CallShape, CallSite, Replaced, ReplacedSite, Sites};
pub use stack::InitialStack;
pub use stores::stores;

pub const PAGE: u64 = 4096;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("the file is not valid ELF: {0}")]
    Malformed(#[from] elf::ParseError),
    #[error("the file is not an x86-64 program or library")]
    OtherKind,
    #[error("the file has a segment that can't be mapped")]
    BadSegment,
}

type File<'a> = elf::ElfBytes<'a, elf::endian::LittleEndian>;

fn open(bytes: &[u8]) -> Result<File<'_>, Error> {
    let file = File::minimal_parse(bytes)?;
    let is_x86_64 = file.ehdr.class == elf::file::Class::ELF64 && file.ehdr.e_machine == elf::abi::EM_X86_64;
    let is_loadable = [elf::abi::ET_EXEC, elf::abi::ET_DYN].contains(&file.ehdr.e_type);
    if is_x86_64 && is_loadable { Ok(file) } else { Err(Error::OtherKind) }
}
