//! Counts the requests that fail with `ENOSPC` on a node's ext4, by the kernel's tracepoints.
//!
//! No sample of the free space need see these. Ext4 gives back a direct write's blocks before the call returns, and a ring
//! that the kernel polls frees space with no system call. No tracepoint of ext4's has the result of a buffered write, so
//! a node that has such a ring also has [the results of its system calls](Refusals::count_calls) counted.

use std::ffi::CString;
use std::fs::{self, File};
use std::io::Read;
use std::os::fd::{AsRawFd, FromRawFd};

use nix::errno::Errno;
use nix::sys::stat::{major, minor};
use nix::unistd::Pid;

/// Calls whose `ENOSPC` is about a limit of the kernel's, and not about a disk.
const FULL_FOR_OTHER_REASONS: [i64; 8] = [
    libc::SYS_epoll_ctl,
    libc::SYS_inotify_add_watch,
    libc::SYS_semget,
    libc::SYS_shmget,
    libc::SYS_msgget,
    libc::SYS_mq_open,
    libc::SYS_clone,
    libc::SYS_unshare,
];

/// One counter for each tracepoint that this kernel has. They cover the calling thread and all that it starts later.
#[derive(Default)]
pub struct Refusals {
    counters: Vec<File>,
    seen: u64,
}

impl Refusals {
    pub fn on(device: u64) -> nix::Result<Refusals> {
        let (tracefs, device, full) = (mount_tracefs()?, major(device) << 20 | minor(device), -libc::ENOSPC);
        let tracepoints = [
            ("ext4/ext4_fallocate_exit", format!("dev == {device} && ret == {full}")),
            ("iomap/iomap_dio_complete", format!("dev == {device} && error == {full}")),
            ("io_uring/io_uring_complete", format!("res == {full}")),
        ];
        let open = |(name, filter): (&str, String)| open(&tracefs, name, filter, Pid::from_raw(0));
        Ok(Refusals { counters: tracepoints.into_iter().filter_map(open).collect(), seen: 0 })
    }

    /// Also counts the system calls that fail with `ENOSPC`, in these threads and all that they start later. While such a
    /// counter exists, every system call on the machine passes a tracepoint.
    pub fn count_calls(&mut self, threads: &[Pid]) -> nix::Result<()> {
        let others = FULL_FOR_OTHER_REASONS.map(|call| format!(" && id != {call}")).concat();
        let (tracefs, filter) = (mount_tracefs()?, format!("ret == {}{others}", -libc::ENOSPC));
        let open = |&thread| open(&tracefs, "raw_syscalls/sys_exit", filter.clone(), thread);
        self.counters.extend(threads.iter().filter_map(open));
        Ok(())
    }

    /// Whether there has been one since the last call.
    pub fn take(&mut self) -> bool {
        let read = |mut counter: &File| {
            let mut count = [0; 8];
            counter.read_exact(&mut count).map_or(0, |()| u64::from_ne_bytes(count))
        };
        let total = self.counters.iter().map(read).sum();
        total > std::mem::replace(&mut self.seen, total)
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
fn open(tracefs: &File, name: &str, filter: String, thread: Pid) -> Option<File> {
    let id = fs::read_to_string(format!("/proc/self/fd/{}/events/{name}/id", tracefs.as_raw_fd()));
    counter(id.ok()?.trim().parse().ok()?, &CString::new(filter).ok()?, thread.as_raw()).ok()
}

fn counter(tracepoint: u64, filter: &CString, thread: i32) -> nix::Result<File> {
    const TYPE_TRACEPOINT: u64 = 2;
    const INHERIT: u64 = 1 << 1;
    const FD_CLOEXEC: usize = 1 << 3;
    const IOC_SET_FILTER: u32 = 0x4008_2406;
    // The first version of `perf_event_attr`: its type and size, the event, three words about samples, and flags.
    let attributes: [u64; 8] = [TYPE_TRACEPOINT | 64 << 32, tracepoint, 0, 0, 0, INHERIT, 0, 0];
    // SAFETY: the kernel reads the 64 bytes of the attributes, and then one string.
    unsafe {
        let counter = own(libc::syscall(libc::SYS_perf_event_open, &attributes, thread, -1, -1, FD_CLOEXEC))?;
        Errno::result(libc::ioctl(counter.as_raw_fd(), IOC_SET_FILTER as _, filter.as_ptr()))?;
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
