//! Counts the hits of the kernel's tracepoints, in the calling thread and all that it starts later.

use std::ffi::CString;
use std::fs::{self, File};
use std::io::Read;
use std::os::fd::{AsRawFd, FromRawFd};

use nix::errno::Errno;
use nix::unistd::Pid;

/// One counter for each tracepoint that this kernel has.
#[derive(Default)]
pub struct Counters {
    counters: Vec<File>,
    /// Their total at the last reset.
    earlier: u64,
}

impl Counters {
    /// Takes each tracepoint's name, and a filter on its fields.
    pub fn open<const N: usize>(tracepoints: [(&str, String); N]) -> nix::Result<Counters> {
        Counters::of_thread(Pid::from_raw(0), tracepoints)
    }

    /// As [`open`](Self::open), for this `thread` and all that it starts later.
    pub fn of_thread<const N: usize>(thread: Pid, tracepoints: [(&str, String); N]) -> nix::Result<Counters> {
        let tracefs = mount_tracefs()?;
        let open = |(name, filter): (&str, String)| open(&tracefs, name, &filter, thread);
        Ok(Counters { counters: tracepoints.into_iter().filter_map(open).collect(), earlier: 0 })
    }

    /// Also counts this tracepoint, in the calling thread and all that it starts later.
    pub fn add(&mut self, name: &str, filter: &str) -> nix::Result<()> {
        let tracefs = mount_tracefs()?;
        self.counters.extend(open(&tracefs, name, filter, Pid::from_raw(0)));
        Ok(())
    }

    pub fn is_empty(&self) -> bool {
        self.counters.is_empty()
    }

    /// The hits of all since the last reset.
    pub fn count(&self) -> u64 {
        let read = |mut counter: &File| {
            let mut count = [0; 8];
            counter.read_exact(&mut count).map_or(0, |()| u64::from_ne_bytes(count))
        };
        self.counters.iter().map(read).sum::<u64>().saturating_sub(self.earlier)
    }

    /// Resets the count, and returns what it was.
    pub fn take(&mut self) -> u64 {
        let count = self.count();
        self.earlier += count;
        count
    }
}

/// The mount is attached nowhere, and goes with the descriptor.
fn mount_tracefs() -> nix::Result<File> {
    use linux_raw_sys::general::{FSMOUNT_CLOEXEC, FSOPEN_CLOEXEC, fsconfig_command::FSCONFIG_CMD_CREATE};
    // SAFETY: the kernel reads one string. The other calls take integers and null pointers.
    unsafe {
        let context = own(libc::syscall(libc::SYS_fsopen, c"tracefs".as_ptr(), FSOPEN_CLOEXEC))?;
        let (context, create) = (context.as_raw_fd(), FSCONFIG_CMD_CREATE as u32);
        Errno::result(libc::syscall(libc::SYS_fsconfig, context, create, 0_usize, 0_usize, 0))?;
        own(libc::syscall(libc::SYS_fsmount, context, FSMOUNT_CLOEXEC, 0))
    }
}

/// `None` if the kernel lacks the tracepoint, or the thread has ended. Thread 0 is the caller.
fn open(tracefs: &File, name: &str, filter: &str, thread: Pid) -> Option<File> {
    let id = fs::read_to_string(format!("/proc/self/fd/{}/events/{name}/id", tracefs.as_raw_fd()));
    counter(id.ok()?.trim().parse().ok()?, &CString::new(filter).ok()?, thread.as_raw()).ok()
}

fn counter(tracepoint: u64, filter: &CString, thread: i32) -> nix::Result<File> {
    const TYPE_TRACEPOINT: u64 = 2;
    const DISABLED: u64 = 1 << 0;
    const INHERIT: u64 = 1 << 1;
    const FD_CLOEXEC: usize = 1 << 3;
    const IOC_ENABLE: u32 = 0x2400;
    const IOC_SET_FILTER: u32 = 0x4008_2406;
    // The first version of `perf_event_attr`: its type and size, the event, three words about samples, and flags.
    let attributes: [u64; 8] = [TYPE_TRACEPOINT | 64 << 32, tracepoint, 0, 0, 0, DISABLED | INHERIT, 0, 0];
    // SAFETY: the kernel reads the 64 bytes of the attributes, and then one string.
    unsafe {
        let counter = own(libc::syscall(libc::SYS_perf_event_open, &attributes, thread, -1, -1, FD_CLOEXEC))?;
        Errno::result(libc::ioctl(counter.as_raw_fd(), IOC_SET_FILTER as _, filter.as_ptr()))?;
        // Until it has its filter, the counter would count every hit.
        Errno::result(libc::ioctl(counter.as_raw_fd(), IOC_ENABLE as _, 0))?;
        Ok(counter)
    }
}

/// # Safety
///
/// `result` must be that of a call which makes a new descriptor.
unsafe fn own(result: libc::c_long) -> nix::Result<File> {
    // SAFETY: the descriptor is new, so nothing else owns it.
    Errno::result(result).map(|new| unsafe { File::from_raw_fd(new as i32) })
}
