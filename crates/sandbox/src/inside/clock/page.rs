//! The file that every process in the node maps: a page of the shim's code, then a page of shared state.

use std::ffi::CStr;
use std::fs::{File, Permissions};
use std::io::{IoSliceMut, Write};
use std::num::NonZeroUsize;
use std::os::unix::fs::PermissionsExt;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicI64, AtomicU64};

use anyhow::Result;
use nix::errno::Errno;
use nix::sys::mman::{MapFlags, ProtFlags, mmap};
use nix::sys::uio::{RemoteIoVec, process_vm_readv};

use crate::inside::processes::Process;

pub const PATH: &CStr = c"/dev/.faultline-clock";
pub const SIZE: u64 = 4096;
/// The same in every process, so that the shim and the seccomp filter can know it. It is well below
/// where the kernel maps libraries, and above where runtimes put their heaps.
pub const CODE: u64 = 0x6ffe_0000_0000;
pub const STATE: u64 = CODE + SIZE;

#[repr(C)]
pub struct State {
    /// Nanoseconds to add to the wall clock.
    pub offset: AtomicI64,
    /// Grows after each change of the offset.
    pub generation: AtomicU64,
    /// The time that a thread of the store last worked out as a witness, less the true time.
    pub witnessed_offset: AtomicI64,
    /// The generation that it did so for. While this is behind, every read of any clock is a witness.
    pub witnessed_generation: AtomicU64,
    /// Tells this page from anything else at its address.
    identity: AtomicU64,
}

pub struct Page {
    state: &'static State,
    identity: u64,
}

impl Page {
    pub fn create(code: &[u8]) -> Result<Page> {
        let mut file = File::create_new(PATH.to_str()?)?;
        file.write_all(code)?;
        file.set_len(2 * SIZE)?;
        file.set_permissions(Permissions::from_mode(0o666))?;
        let (length, access) =
            (NonZeroUsize::try_from(SIZE as usize)?, ProtFlags::PROT_READ | ProtFlags::PROT_WRITE);
        // SAFETY: the mapping is new, aligned, larger than a `State` and never unmapped. A `State` is all
        // atomics, so any bytes are valid, and other processes may change them at any time.
        let state =
            unsafe { mmap(None, length, access, MapFlags::MAP_SHARED, &file, SIZE as i64)?.cast().as_ref() };
        let page = Page { state, identity: rand::random() };
        page.state.identity.store(page.identity, SeqCst);
        page.set_offset(0);
        Ok(page)
    }

    pub fn offset(&self) -> i64 {
        self.state.offset.load(SeqCst)
    }

    pub fn set_offset(&self, nanos: i64) {
        self.state.offset.store(nanos, SeqCst);
        self.state.generation.fetch_add(1, SeqCst);
    }

    /// The current generation, if the store has witnessed it.
    pub fn witnessed(&self) -> Option<u64> {
        let generation = self.state.generation.load(SeqCst);
        if self.state.witnessed_generation.load(SeqCst) != generation {
            return None;
        }
        if self.state.witnessed_offset.load(SeqCst) != self.offset() {
            // A slow thread has overwritten it with an older one, so ask for another.
            self.state.witnessed_generation.store(0, SeqCst);
            return None;
        }
        Some(generation)
    }

    /// For a thread that asked the kernel for the time, and was answered by init.
    pub fn witness_for_store(&self) {
        self.state.witnessed_offset.store(self.offset(), SeqCst);
        self.state.witnessed_generation.store(self.state.generation.load(SeqCst), SeqCst);
    }

    pub fn is_missing_from(&self, process: &Process) -> bool {
        let mut found = [0; 8];
        let place =
            RemoteIoVec { base: STATE as usize + std::mem::offset_of!(State, identity), len: found.len() };
        match process_vm_readv(process.threads[0].id, &mut [IoSliceMut::new(&mut found)], &[place]) {
            Ok(_) => u64::from_ne_bytes(found) != self.identity,
            Err(error) => error != Errno::ESRCH,
        }
    }
}
