//! All that the simulated kernel needs of a real machine.

use std::io;
use std::ops::Range;

use crate::SpaceId;

/// The addresses that guests may map. The host keeps them free in every process.
pub const GUEST_ADDRESSES: Range<u64> = 0x1_0000..0x4000_0000_0000;
/// The size of the sparse store of pages that processes can share.
pub const SHARED_PAGES_SIZE: u64 = 1 << 62;

/// Memory is that of the process in which the call is made. No answer may depend on time, or on the core that it runs on.
pub trait Host {
    /// Returns `false` for a bad address.
    fn read_memory(&self, address: u64, buffer: &mut [u8]) -> bool;
    fn write_memory(&mut self, address: u64, bytes: &[u8]) -> bool;
    /// Replaces whatever is mapped there.
    fn map(&mut self, range: Range<u64>, protection: i32, source: Source) -> io::Result<()>;
    fn unmap(&mut self, range: Range<u64>) -> io::Result<()>;
    fn protect(&mut self, range: Range<u64>, protection: i32) -> io::Result<()>;
    /// As `MADV_DONTNEED`.
    fn discard(&mut self, range: Range<u64>) -> io::Result<()>;
    /// Moves or extends a mapping.
    fn remap(&mut self, from: Range<u64>, to: Range<u64>) -> io::Result<()>;

    fn read_shared_pages(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()>;
    fn write_shared_pages(&mut self, offset: u64, bytes: &[u8]) -> io::Result<()>;
    fn clear_shared_pages(&mut self, offsets: Range<u64>) -> io::Result<()>;

    /// `None` for a path that is missing, or is a device or the like. It follows no final link.
    fn entry(&self, path: &[u8]) -> Option<HostEntry>;
    /// In any order.
    fn list(&self, path: &[u8]) -> io::Result<Vec<Vec<u8>>>;
    fn read_file(&self, path: &[u8], offset: u64, buffer: &mut [u8]) -> io::Result<()>;
    /// Shows the whole of a file, without a copy.
    fn inspect_file(&self, path: &[u8], inspect: &mut dyn FnMut(&[u8])) -> io::Result<()>;

    /// Where a rewritten call jumps, with its return address in `rcx`.
    fn call_entry(&self) -> u64;
    /// The components of the vector state that the host saves and restores, as a mask for XSAVE.
    fn vector_components(&self) -> u64;
    /// Makes `rdtsc` and `cpuid` fault in this process, and returns whether the processor can.
    fn trap_machine_instructions(&mut self) -> bool;
    /// Ends the real process of an address space, once that is no longer running the kernel.
    fn end_space(&mut self, space: SpaceId);
}

pub enum Source<'a> {
    Zeros,
    /// A private copy.
    File {
        path: &'a [u8],
        offset: u64,
    },
    SharedPages {
        offset: u64,
    },
    /// The shared pages, of which the process gets its own copy when it stores to one.
    CopyOnWrite {
        offset: u64,
    },
}

/// All that guests learn of a real file. Its owner, times and inode number would differ between machines.
#[derive(Clone, Debug)]
pub enum HostEntry {
    Directory,
    File { size: u64, is_executable: bool },
    Symlink(Vec<u8>),
}
