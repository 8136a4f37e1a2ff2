//! Notices that ext4 is full, however briefly.
//!
//! Ext4 keeps no count of the requests that it refuses, but it stays full until something is freed. So init reads the free
//! space before anything is. It traps the calls that free blocks. A file is also freed when its last descriptor closes, and
//! for that a fanotify event holds each file that was open until init has looked. Not every kernel has the traps, and a
//! ring that the kernel polls frees space unseen, so init also has the kernel count the node's failed calls.

use std::cell::{Cell, RefCell};
use std::ffi::CString;
use std::fs::File;
use std::io::Read;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, FromRawFd};
use std::path::Path;

use libc::{fanotify_event_metadata, sock_filter};
use nix::errno::Errno;
use nix::sys::resource::{Resource, getrlimit, setrlimit};

use super::log;
use super::root::DISK;
use super::seccomp::{Call, Test, compile};
use crate::health::{Refusals, image_shortage};

/// The calls that may free blocks or an inode. `madvise` is trapped only with `MADV_REMOVE`, and `io_uring_enter` only if it
/// has requests to submit.
#[cfg(target_arch = "x86_64")]
pub const FREEING: &[i64] = &[
    libc::SYS_unlink,
    libc::SYS_unlinkat,
    libc::SYS_rmdir,
    libc::SYS_rename,
    libc::SYS_renameat,
    libc::SYS_renameat2,
    libc::SYS_truncate,
    libc::SYS_ftruncate,
    libc::SYS_fallocate,
    libc::SYS_madvise,
    libc::SYS_io_uring_enter,
];
/// The calls that truncate a file if they have `O_TRUNC`, and the argument with their flags if a filter can read those.
#[cfg(target_arch = "x86_64")]
pub const OPENING: &[(i64, Option<usize>)] = &[
    (libc::SYS_open, Some(1)),
    (libc::SYS_openat, Some(2)),
    (libc::SYS_creat, None),
    (libc::SYS_openat2, None),
];

// Elsewhere nothing keeps a signal from interrupting a trapped call.
#[cfg(not(target_arch = "x86_64"))]
const FREEING: &[i64] = &[];
#[cfg(not(target_arch = "x86_64"))]
const OPENING: &[(i64, Option<usize>)] = &[];

pub struct SpaceWatch {
    /// The fanotify group. `None` if the kernel refused one.
    closes: Option<File>,
    shortage: Cell<Option<String>>,
    failed_calls: RefCell<Refusals>,
}

pub fn filter() -> Vec<sock_filter> {
    let has = |index: usize, bit: u32| Test::HasBit(16 + 8 * index as u32, bit);
    let removes = Test::Is(16 + 8 * 2, libc::MADV_REMOVE as u32);
    let freeing = FREEING.iter().map(|&call| match call {
        libc::SYS_madvise => (call, Some(removes)),
        libc::SYS_io_uring_enter => (call, Some(Test::IsNot(16 + 8, 0))),
        _ => (call, None),
    });
    let opening =
        OPENING.iter().map(|&(call, flags)| (call, flags.map(|index| has(index, libc::O_TRUNC as u32))));
    let trap = |(call, test): (i64, Option<Test>)| {
        let tests = Vec::from_iter([Test::Is(0, call as u32)].into_iter().chain(test));
        compile(&tests, libc::SECCOMP_RET_USER_NOTIF)
    };
    freeing.chain(opening).flat_map(trap).collect()
}

impl SpaceWatch {
    pub fn new() -> SpaceWatch {
        // SAFETY: the call takes integers.
        let group = Errno::result(unsafe { libc::fanotify_init(libc::FAN_CLOEXEC | libc::FAN_NONBLOCK, 0) });
        let group =
            group.inspect_err(|error| log::note(format_args!("cannot watch the disk's closes: {error}")));
        // SAFETY: the descriptor is new, so nothing else owns it.
        let closes = group.ok().map(|group| unsafe { File::from_raw_fd(group) });
        SpaceWatch { closes, shortage: Cell::new(None), failed_calls: RefCell::default() }
    }

    /// Call it after each mount.
    pub fn mounted(&self) {
        self.mark(libc::FAN_MARK_ADD);
    }

    /// Lets go of every file, since one would keep the disk mounted.
    pub fn unmounting(&self) {
        self.mark(libc::FAN_MARK_REMOVE);
        self.release_closed();
    }

    fn mark(&self, change: u32) {
        let (Some(group), Ok(disk)) = (&self.closes, CString::new(DISK)) else { return };
        let change = change | libc::FAN_MARK_FILESYSTEM;
        // SAFETY: the kernel reads one string. Without a mark, the periodic samples remain.
        unsafe {
            libc::fanotify_mark(group.as_raw_fd(), change, libc::FAN_CLOSE, libc::AT_FDCWD, disk.as_ptr())
        };
    }

    /// Readable when [`Self::release_closed`] has something to do.
    pub fn closes(&self) -> Option<BorrowedFd<'_>> {
        self.closes.as_ref().map(File::as_fd)
    }

    pub fn release_closed(&self) {
        let (Some(mut group), mut queued) = (self.closes.as_ref(), 0_i32) else { return };
        // SAFETY: the kernel writes one integer.
        unsafe { libc::ioctl(group.as_raw_fd(), libc::FIONREAD, &mut queued) };
        let (1.., Ok((soft, hard))) = (queued, getrlimit(Resource::RLIMIT_NOFILE)) else { return };
        self.sample();
        // Reading an event would open its file, which breaks a lease and wakes a FIFO's writer. With no descriptor to
        // spare, the read fails and only drops the event.
        let _ = setrlimit(Resource::RLIMIT_NOFILE, 0, hard);
        let mut event = [0; size_of::<fanotify_event_metadata>()];
        (0..queued).step_by(event.len()).for_each(|_| drop(group.read(&mut event)));
        let _ = setrlimit(Resource::RLIMIT_NOFILE, soft, hard);
    }

    /// Returns the call if it is none of those in the [`filter`].
    pub fn serve<'a>(&self, call: Call<'a>) -> Option<Call<'a>> {
        let number = i64::from(call.data.nr);
        if !FREEING.contains(&number) && OPENING.iter().all(|(opening, _)| *opening != number) {
            return Some(call);
        }
        // A file that was closed earlier is then freed by this call, as it would be in Linux.
        self.release_closed();
        self.sample();
        call.proceed();
        None
    }

    /// Covers all that init starts later. Call it once the disk is formatted, so that only its own refusals count.
    pub fn count_failed_calls(&self) {
        if let Err(error) = self.failed_calls.borrow_mut().count_calls() {
            log::note(format_args!("cannot count the calls that find the disk full: {error}"));
        }
    }

    /// Whether a call has failed with `ENOSPC` since the last look.
    pub fn take_refusal(&self) -> bool {
        self.failed_calls.borrow_mut().take()
    }

    fn sample(&self) {
        if let Some(left) = image_shortage(Path::new(DISK)) {
            self.shortage.set(Some(left));
        }
    }

    /// What was left, if the disk has been found full since the last call.
    pub fn take_shortage(&self) -> Option<String> {
        self.shortage.take()
    }
}
