//! The calls that fail as they do on some real Linux, and so don't end a simulation.
//!
//! A program that makes one of these has to cope with the error, since it would get it from Linux 4.2, which `uname`
//! claims to be, or from a kernel that was built without that feature. Add a call only on those grounds.

use libc::{EINVAL, ENOSYS, EOPNOTSUPP, EPERM};
use syscalls::Sysno::{self, *};

pub fn refusal(call: Sysno) -> Option<i32> {
    match call {
        // All that came after Linux 4.2: `clone3`, `statx`, `rseq`, `io_uring_setup`, `openat2` and the rest.
        _ if call.id() >= userfaultfd.id() => Some(ENOSYS),
        // Built without NUMA, AIO, inotify, fanotify, keys, seccomp, BPF or performance events.
        mbind | set_mempolicy | get_mempolicy | migrate_pages | move_pages => Some(ENOSYS),
        io_setup | inotify_init | inotify_init1 | fanotify_init => Some(ENOSYS),
        add_key | request_key | keyctl | seccomp | bpf | perf_event_open => Some(ENOSYS),
        // As under a seccomp filter. Musl then refuses to make a robust mutex, and glibc never asks.
        get_robust_list => Some(ENOSYS),
        // A file system with no extended attributes.
        setxattr | lsetxattr | fsetxattr | getxattr | lgetxattr | fgetxattr => Some(EOPNOTSUPP),
        listxattr | llistxattr | flistxattr | removexattr | lremovexattr | fremovexattr => Some(EOPNOTSUPP),
        // Files that can't be spliced. Callers then copy through a buffer.
        splice => Some(EINVAL),
        // A user with no privilege.
        mount | umount2 | chroot | pivot_root | swapon | swapoff | reboot | sethostname | setdomainname => {
            Some(EPERM)
        }
        settimeofday | clock_settime | setgroups | unshare | setns | ptrace | acct | iopl | ioperm => {
            Some(EPERM)
        }
        _ => None,
    }
}
