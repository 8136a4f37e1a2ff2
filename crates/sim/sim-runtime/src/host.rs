//! The simulated kernel's access to the real machine: the current process's memory, and files that are only read.

use std::ffi::OsStr;
use std::fs::{self, File};
use std::io;
use std::ops::Range;
use std::os::fd::{AsRawFd, FromRawFd};
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};

use libc::{MAP_ANONYMOUS, MAP_FIXED, MAP_NORESERVE, MAP_PRIVATE, MAP_SHARED};
use sim_kernel::{GUEST_ADDRESSES, Host, HostEntry, SHARED_PAGES_SIZE, Source, SpaceId};

use crate::processes::check;
use crate::{baton, switch, traps};

const ARCH_SET_CPUID: i32 = 0x1012;
const HWCAP2_FSGSBASE: u64 = 2;

pub struct RealHost {
    /// A sparse file in memory, behind every shared mapping.
    shared_pages: File,
    vector_components: u64,
}

impl RealHost {
    pub fn new() -> io::Result<RealHost> {
        check_processor()?;
        let (start, length) =
            (GUEST_ADDRESSES.start as *mut _, (GUEST_ADDRESSES.end - GUEST_ADDRESSES.start) as usize);
        let flags = MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE | libc::MAP_FIXED_NOREPLACE;
        // SAFETY: the mapping replaces nothing, only it is unmapped, and the new descriptor has no other owner.
        let shared_pages = unsafe {
            let reserved = libc::mmap(start, length, libc::PROT_NONE, flags, -1, 0);
            check(reserved as i64, "reserve addresses for guests; try `ulimit -s 8192 -v unlimited`")?;
            libc::munmap(start, length);
            let descriptor = libc::memfd_create(c"shared pages".as_ptr(), 0);
            check(descriptor, "create a file in memory")?;
            File::from_raw_fd(descriptor)
        };
        shared_pages.set_len(SHARED_PAGES_SIZE)?;
        Ok(RealHost { shared_pages, vector_components: switch::prepare() })
    }
}

/// Guests are told of these features whatever the processor is, so it must have them.
fn check_processor() -> io::Result<()> {
    macro_rules! missing {
        ($($feature:tt),*) => { [$((!is_x86_feature_detected!($feature)).then_some($feature)),*] };
    }
    // SAFETY: the call takes no pointer.
    let has_fsgsbase = unsafe { libc::getauxval(libc::AT_HWCAP2) } & HWCAP2_FSGSBASE != 0;
    let missing =
        missing!("avx2", "bmi1", "bmi2", "fma", "f16c", "lzcnt", "movbe", "aes", "pclmulqdq", "xsaveopt");
    match missing.into_iter().flatten().chain((!has_fsgsbase).then_some("fsgsbase")).next() {
        Some(feature) => Err(io::Error::other(format!("simulation needs a processor with {feature}"))),
        None => Ok(()),
    }
}

/// The start and the length of a range, which the memory calls below may change since no Rust value is in it.
fn guest_range(range: &Range<u64>) -> (*mut libc::c_void, usize) {
    assert!(range.start <= range.end && range.end <= GUEST_ADDRESSES.end, "{range:x?} is not a guest's");
    (range.start as *mut _, (range.end - range.start) as usize)
}

fn is_guests(address: u64, length: usize) -> bool {
    length == 0 || address.saturating_add(length as u64) <= GUEST_ADDRESSES.end
}

fn result(returned: impl Into<i64>) -> io::Result<()> {
    if returned.into() == -1 { Err(io::Error::last_os_error()) } else { Ok(()) }
}

fn open(path: &[u8]) -> io::Result<File> {
    File::options().read(true).custom_flags(libc::O_NONBLOCK).open(OsStr::from_bytes(path))
}

impl Host for RealHost {
    fn read_memory(&self, address: u64, buffer: &mut [u8]) -> bool {
        // SAFETY: the source is the guest's, and a fault there ends the copy.
        is_guests(address, buffer.len())
            && unsafe { traps::copy_guest_memory(buffer.as_mut_ptr(), address as *const u8, buffer.len()) }
                == 0
    }

    fn write_memory(&mut self, address: u64, bytes: &[u8]) -> bool {
        // SAFETY: the destination is the guest's, and a fault there ends the copy.
        is_guests(address, bytes.len())
            && unsafe { traps::copy_guest_memory(address as *mut u8, bytes.as_ptr(), bytes.len()) } == 0
    }

    fn map(&mut self, range: Range<u64>, protection: i32, source: Source) -> io::Result<()> {
        let file;
        let (flags, descriptor, offset) = match source {
            Source::Zeros => (MAP_PRIVATE | MAP_ANONYMOUS, -1, 0),
            Source::SharedPages { offset } => (MAP_SHARED, self.shared_pages.as_raw_fd(), offset),
            Source::CopyOnWrite { offset } => (MAP_PRIVATE, self.shared_pages.as_raw_fd(), offset),
            Source::File { path, offset } => {
                file = open(path)?;
                (MAP_PRIVATE, file.as_raw_fd(), offset)
            }
        };
        let ((start, length), flags) = (guest_range(&range), flags | MAP_FIXED | MAP_NORESERVE);
        // SAFETY: see `guest_range`.
        result(unsafe { libc::mmap(start, length, protection, flags, descriptor, offset as i64) } as i64)
    }

    fn unmap(&mut self, range: Range<u64>) -> io::Result<()> {
        let (start, length) = guest_range(&range);
        // SAFETY: see `guest_range`.
        result(unsafe { libc::munmap(start, length) })
    }

    fn protect(&mut self, range: Range<u64>, protection: i32) -> io::Result<()> {
        let (start, length) = guest_range(&range);
        // SAFETY: see `guest_range`.
        result(unsafe { libc::mprotect(start, length, protection) })
    }

    fn discard(&mut self, range: Range<u64>) -> io::Result<()> {
        let (start, length) = guest_range(&range);
        // SAFETY: see `guest_range`.
        result(unsafe { libc::madvise(start, length, libc::MADV_DONTNEED) })
    }

    fn remap(&mut self, from: Range<u64>, to: Range<u64>) -> io::Result<()> {
        let ((old, old_length), (new, length)) = (guest_range(&from), guest_range(&to));
        let flags = if old == new { 0 } else { libc::MREMAP_MAYMOVE | libc::MREMAP_FIXED };
        // SAFETY: see `guest_range`.
        result(unsafe { libc::mremap(old, old_length, length, flags, new) } as i64)
    }

    fn read_shared_pages(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.shared_pages.read_exact_at(buffer, offset)
    }

    fn write_shared_pages(&mut self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.shared_pages.write_all_at(bytes, offset)
    }

    fn clear_shared_pages(&mut self, offsets: Range<u64>) -> io::Result<()> {
        let mode = libc::FALLOC_FL_PUNCH_HOLE | libc::FALLOC_FL_KEEP_SIZE;
        let (start, length) = (offsets.start as i64, (offsets.end - offsets.start) as i64);
        // SAFETY: the call takes no pointer, and only guests map the file.
        result(unsafe { libc::fallocate(self.shared_pages.as_raw_fd(), mode, start, length) })
    }

    fn entry(&self, path: &[u8]) -> Option<HostEntry> {
        let path = OsStr::from_bytes(path);
        let metadata = fs::symlink_metadata(path).ok()?;
        if metadata.is_symlink() {
            return Some(HostEntry::Symlink(fs::read_link(path).ok()?.into_os_string().into_vec()));
        }
        let file = HostEntry::File { size: metadata.len(), is_executable: metadata.mode() & 0o111 != 0 };
        metadata.is_dir().then_some(HostEntry::Directory).or(metadata.is_file().then_some(file))
    }

    fn list(&self, path: &[u8]) -> io::Result<Vec<Vec<u8>>> {
        fs::read_dir(OsStr::from_bytes(path))?.map(|entry| Ok(entry?.file_name().into_vec())).collect()
    }

    fn read_file(&self, path: &[u8], offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        open(path)?.read_exact_at(buffer, offset)
    }

    fn inspect_file(&self, path: &[u8], inspect: &mut dyn FnMut(&[u8])) -> io::Result<()> {
        let file = open(path)?;
        let length = file.metadata()?.len() as usize;
        // SAFETY: the kernel chooses the address, and the slice is gone before the mapping is. A program that is
        // rewritten during a run may end the simulation with SIGBUS.
        unsafe {
            let start = libc::mmap(
                std::ptr::null_mut(),
                length + 1,
                libc::PROT_READ,
                MAP_PRIVATE,
                file.as_raw_fd(),
                0,
            );
            result(start as i64)?;
            inspect(std::slice::from_raw_parts(start.cast(), length));
            result(libc::munmap(start, length + 1))
        }
    }

    fn call_entry(&self) -> u64 {
        switch::leave_guest_at_call as *const () as u64
    }

    fn vector_components(&self) -> u64 {
        self.vector_components
    }

    fn trap_machine_instructions(&mut self) -> bool {
        // SAFETY: neither call takes a pointer. This program reads no clock, and has already checked the processor.
        unsafe {
            libc::prctl(libc::PR_SET_TSC, libc::PR_TSC_SIGSEGV) == 0
                && libc::syscall(libc::SYS_arch_prctl, ARCH_SET_CPUID, 0) == 0
        }
    }

    fn end_space(&mut self, space: SpaceId) {
        baton::dismiss(space);
    }
}
