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
use nix::sys::time::TimeValLike;
use nix::sys::uio::{RemoteIoVec, process_vm_readv};
use nix::time::{ClockId, clock_gettime};

use super::drift::Drift;
use crate::inside::processes::Process;
use crate::inside::uptime;

pub const PATH: &CStr = c"/dev/.faultline-clock";
pub const SIZE: u64 = 4096;
/// The page's address, which is the same in every process so that the shim can know
/// it. It is just below where the kernel loads a position-independent program, in the one range that
/// ThreadSanitizer, MemorySanitizer and AddressSanitizer all leave to the program.
pub const CODE: u64 = 0x5510_0000_0000;
pub const STATE: u64 = CODE + SIZE;

#[repr(C)]
pub struct State {
    /// Nanoseconds to add to the wall clock.
    pub offset: AtomicI64,
    /// Grows after each change of the offset.
    pub generation: AtomicU64,
    /// The offset that a thread of the store last observed: the time that it was given, less the true time.
    pub witnessed_offset: AtomicI64,
    /// The generation of that observation. While this is behind, every read of any clock records an
    /// observation.
    pub witnessed_generation: AtomicU64,
    /// 1 if the monotonic clocks go through the shim.
    pub variable_rate: AtomicU64,
    /// A sequence lock on the four fields of the [`Drift`]: odd while they change.
    pub drift_sequence: AtomicU64,
    pub drift_from: AtomicI64,
    pub drift_ahead: AtomicI64,
    pub drift_rate: AtomicI64,
    pub drift_span: AtomicI64,
    /// How far `CLOCK_BOOTTIME` is ahead of `CLOCK_MONOTONIC`. Negative once the uptime has been reset.
    pub suspended: AtomicI64,
    /// While this is 1, the first thread to swap it for 0 writes the next two fields, in order.
    pub rate_witness_wanted: AtomicU64,
    /// A true monotonic time, and the reading that the store's thread was given for it.
    pub rate_witness_at: AtomicI64,
    pub rate_witness_given: AtomicI64,
    /// Distinguishes this page from anything else that is mapped at its address.
    identity: AtomicU64,
}

/// How the node's clocks differ from the true ones.
#[derive(Clone, Copy)]
pub struct Clocks {
    pub offset: i64,
    pub drift: Drift,
    pub suspended: i64,
}

impl Clocks {
    /// What the node's form of this wall `clock` reads now.
    pub fn wall(self, clock: ClockId) -> i64 {
        now(clock).saturating_add(self.offset)
    }

    /// What the node's monotonic clock reads now.
    pub fn monotonic(self) -> i64 {
        self.drift.reading(monotonic_now())
    }
}

pub struct Page {
    state: &'static State,
    identity: u64,
    /// A private copy, since the store can write to the page.
    drift: Drift,
    suspended: i64,
}

impl Page {
    pub fn create(code: &[u8], variable_rate: bool) -> Result<Page> {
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
        let suspended = boot_offset();
        let page = Page { state, identity: rand::random(), drift: Drift::default(), suspended };
        page.state.variable_rate.store(variable_rate.into(), SeqCst);
        page.state.suspended.store(suspended, SeqCst);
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

    /// The current generation, if the store has observed it.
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

    pub fn clocks(&self) -> Clocks {
        Clocks { offset: self.offset(), drift: self.drift, suspended: self.suspended }
    }

    pub fn drift(&self) -> Drift {
        self.drift
    }

    pub fn holds_its_drift(&self) -> bool {
        let State { drift_from, drift_ahead, drift_rate, drift_span, .. } = self.state;
        let [from, ahead, rate, span] =
            [drift_from, drift_ahead, drift_rate, drift_span].map(|field| field.load(SeqCst));
        self.drift == Drift { from, ahead, rate, span }
    }

    /// `change` is given a time after every reading that used the old drift, and before any that uses the new.
    pub fn change_drift(&mut self, change: impl FnOnce(Drift, i64) -> Drift) {
        let state = self.state;
        state.drift_sequence.fetch_add(1, SeqCst);
        self.drift = change(self.drift, monotonic_now());
        state.drift_from.store(self.drift.from, SeqCst);
        state.drift_ahead.store(self.drift.ahead, SeqCst);
        state.drift_rate.store(self.drift.rate, SeqCst);
        state.drift_span.store(self.drift.span, SeqCst);
        state.drift_sequence.fetch_add(1, SeqCst);
    }

    pub fn note_reboot(&mut self) {
        self.suspended = boot_offset();
        self.state.suspended.store(self.suspended, SeqCst);
    }

    /// A true monotonic time from `since` on, and the reading that a thread of the store had then. If there is none
    /// yet, it asks for one.
    pub fn rate_witness(&self, since: i64) -> Option<(i64, i64)> {
        let given = self.state.rate_witness_given.load(SeqCst);
        let at = self.state.rate_witness_at.load(SeqCst);
        if given != 0 && at >= since {
            return Some((at, given));
        }
        if self.state.rate_witness_wanted.load(SeqCst) == 0 {
            self.state.rate_witness_given.store(0, SeqCst);
            self.state.rate_witness_wanted.store(1, SeqCst);
        }
        None
    }

    /// Records an observation for a thread that asked the kernel for the time, and was answered by init.
    pub fn witness_for_store(&self) {
        if self.state.rate_witness_wanted.swap(0, SeqCst) != 0 {
            let at = monotonic_now();
            self.state.rate_witness_at.store(at, SeqCst);
            self.state.rate_witness_given.store(self.drift.reading(at), SeqCst);
        }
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

fn boot_offset() -> i64 {
    (now(ClockId::CLOCK_BOOTTIME) + uptime::lag() - monotonic_now()).max(0) - uptime::lag()
}

/// The true monotonic clock, in nanoseconds.
pub fn monotonic_now() -> i64 {
    now(ClockId::CLOCK_MONOTONIC)
}

/// What the kernel would tell the store.
pub fn now(clock: ClockId) -> i64 {
    let is_uptime = clock == ClockId::CLOCK_BOOTTIME;
    clock_gettime(clock).expect("Linux has this clock").num_nanoseconds()
        - if is_uptime { uptime::lag() } else { 0 }
}
