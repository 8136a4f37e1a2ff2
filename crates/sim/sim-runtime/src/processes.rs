//! The real processes of a simulation. Each is a child of the root process, which runs no guest.
//!
//! A process exits with 0 only when it is dismissed. Any other end makes the root exit, which kills the rest and shows
//! the supervisor an end of file.

use std::io::{self, Write};
use std::sync::atomic::AtomicI32;
use std::sync::atomic::Ordering::Relaxed;

use sim_kernel::SpaceId;

static ROOT_PID: AtomicI32 = AtomicI32::new(0);

#[derive(PartialEq, Eq)]
pub enum Side {
    Parent,
    Child,
}

pub fn check(result: impl Into<i64>, what: &str) -> io::Result<()> {
    match result.into() {
        -1 => Err(io::Error::other(format!("cannot {what}: {}", io::Error::last_os_error()))),
        _ => Ok(()),
    }
}

pub fn prepare_root() -> io::Result<()> {
    ROOT_PID.store(std::process::id() as i32, Relaxed);
    std::panic::set_hook(Box::new(|panic| {
        eprintln!("the simulator {panic}");
        exit(1);
    }));
    // SAFETY: the calls take no pointers but to values that outlive them, and `reap` is safe in a signal handler.
    unsafe {
        check(libc::syscall(libc::SYS_close_range, 3, u32::MAX, 0), "close inherited descriptors")?;
        check(
            libc::setrlimit(libc::RLIMIT_CORE, &libc::rlimit { rlim_cur: 0, rlim_max: 0 }),
            "disable core files",
        )?;
        // A woken process would otherwise preempt its waker, which is about to sleep. Failure only costs time.
        libc::sched_setscheduler(0, libc::SCHED_BATCH, &libc::sched_param { sched_priority: 0 });
        libc::signal(libc::SIGCHLD, on_child_exit as *const () as usize);
    }
    crate::baton::create()
}

/// Copies this process. The child must allocate nothing until it has the baton.
pub fn fork(me: SpaceId) -> io::Result<Side> {
    let flags = libc::SIGCHLD | if me == SpaceId::ROOT { 0 } else { libc::CLONE_PARENT };
    // SAFETY: this process has one thread, and the child gets a copy of its stack.
    let pid = unsafe { libc::syscall(libc::SYS_clone, flags, 0, 0, 0, 0) };
    check(pid, "fork")?;
    if pid != 0 {
        return Ok(Side::Parent);
    }
    // SAFETY: neither call takes a pointer.
    if unsafe {
        libc::prctl(libc::PR_SET_PDEATHSIG, libc::SIGKILL) != 0 || libc::getppid() != ROOT_PID.load(Relaxed)
    } {
        exit(1);
    }
    Ok(Side::Child)
}

/// Waiting adds the children's CPU time to the root's, where the supervisor reads it.
pub fn await_guests_and_exit() -> ! {
    reap(0);
    exit(0)
}

/// Runs no destructor, since other processes own the heap too.
pub fn exit(code: i32) -> ! {
    // SAFETY: the process ends.
    unsafe { libc::_exit(code) }
}

/// Ends the simulation with a message, from a process that may not allocate.
pub fn abort(message: std::fmt::Arguments) -> ! {
    let mut line = io::Cursor::new([0; 256]);
    let _ = writeln!(line, "{message}");
    // SAFETY: the buffer has that many bytes.
    unsafe { libc::write(libc::STDERR_FILENO, line.get_ref().as_ptr().cast(), line.position() as usize) };
    exit(1)
}

extern "C" fn on_child_exit(_: i32) {
    // SAFETY: the location is this thread's `errno`, which the interrupted code may be about to read.
    unsafe {
        let errno = *libc::__errno_location();
        reap(libc::WNOHANG);
        *libc::__errno_location() = errno;
    }
}

fn reap(flags: i32) {
    let mut status = 0;
    // SAFETY: the status outlives the call.
    while unsafe { libc::waitpid(-1, &mut status, flags) } > 0 {
        if libc::WIFSIGNALED(status) {
            abort(format_args!("the host ended a guest's process with signal {}", libc::WTERMSIG(status)));
        } else if status != 0 {
            exit(1);
        }
    }
}
