//! Detects crashes of a server that a supervisor or a restart loop would hide.
//!
//! Init is told only of its own children's exits. So when the store's port is held by some process other than
//! the first, init keeps a pidfd for it, from which Linux 6.15 gives the exit status whoever reaps it. Until then
//! the status is in `/proc`, and init reads it there, since a parent may never reap. An older kernel tells only the
//! parent and a tracer, so there init traces the server. A helper may fail, or be killed by its parent, in a
//! healthy store, so of other processes only the [crash signals](super::exceptions) count.

use std::cell::Cell;
use std::fs;
use std::io::ErrorKind;
use std::os::fd::{AsFd, AsRawFd, FromRawFd, OwnedFd, RawFd};
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use nix::errno::Errno;
use nix::poll::{PollFd, PollFlags, PollTimeout, poll};
use nix::sys::ptrace;
use nix::sys::wait::{Id, WaitPidFlag, WaitStatus, waitid, waitpid};
use nix::unistd::Pid;
use results::health::Cause;

use super::processes::{self, Event};
use super::tracer::{self, Tracer};
use super::{deviations, launch};
use crate::ExitStatus;

const SEARCH_INTERVAL: Duration = Duration::from_millis(200);
/// How long init waits for a reaping, if it may not read a zombie's status. The nemesis must hear of an exit within 5 s.
const REAPING_TIMEOUT: Duration = Duration::from_secs(3);
const HIDDEN_SERVER: &str = "it is not dumpable; run as root, or on Linux 5.14 or later";

thread_local! {
    /// The traced server, and its raw status once [`observe`] has seen that.
    static TRACED: Cell<Option<(Pid, Option<i32>)>> = const { Cell::new(None) };
}

pub struct SupervisedServer {
    pub port: Option<u16>,
    needs_tracing: bool,
    server: Server,
    search_at: Instant,
    /// When the server ended, while init waits for its reaping.
    ended_at: Option<Instant>,
    /// The inodes of the sockets that listened on the port when a server was last found.
    sockets: Vec<u64>,
    /// Those of them that were not there when the server before it was found. A child that has outlived that server may
    /// have none.
    new_sockets: Vec<u64>,
}

enum Server {
    Unknown,
    FirstProcess,
    Supervised(Pid, OwnedFd),
}

impl SupervisedServer {
    pub fn new(port: Option<u16>) -> Result<SupervisedServer> {
        let needs_tracing = port.is_some() && !pidfd_keeps_status()?;
        Ok(SupervisedServer {
            port,
            needs_tracing,
            server: Server::Unknown,
            search_at: Instant::now(),
            ended_at: None,
            sockets: Vec::new(),
            new_sockets: Vec::new(),
        })
    }

    /// Called when every process of the store has been ended.
    pub fn reset(&mut self) {
        (self.server, self.search_at, self.ended_at) = (Server::Unknown, Instant::now(), None);
        TRACED.set(None);
    }

    pub fn needs_tracing(&self) -> bool {
        self.needs_tracing
    }

    /// Ready once the server has ended, or once it has been reaped if init waits for that. A pidfd then hangs up.
    pub fn end(&self) -> Option<PollFd<'_>> {
        let Server::Supervised(_, pidfd) = &self.server else { return None };
        Some(PollFd::new(
            pidfd.as_fd(),
            if self.ended_at.is_none() { PollFlags::POLLIN } else { PollFlags::empty() },
        ))
    }

    pub fn reaping_deadline(&self) -> Option<Instant> {
        self.ended_at.map(|at| at + REAPING_TIMEOUT)
    }

    /// Whether the server has ended, and its status waits for a reaping that its parent has yet to do.
    pub fn awaits_reaping(&self) -> bool {
        let Server::Supervised(_, pidfd) = &self.server else { return false };
        let ended = PollFd::new(pidfd.as_fd(), PollFlags::POLLIN);
        !self.needs_tracing && poll(&mut [ended], PollTimeout::ZERO) == Ok(1)
    }

    /// The server's process, if that is known and is not the first.
    pub fn pid(&self) -> Option<Pid> {
        if let Server::Supervised(pid, _) = self.server { Some(pid) } else { None }
    }

    /// The port and the sockets that listen on it, once the server is known.
    pub fn listeners(&self) -> Option<(u16, &[u64])> {
        Some((self.port.filter(|_| self.is_known())?, &self.sockets))
    }

    pub fn is_known(&self) -> bool {
        !matches!(self.server, Server::Unknown)
    }

    /// Whether the server is known, and has a socket that is neither the last server's nor one of `earlier_sockets`.
    pub fn is_new(&self, earlier_sockets: &[u64]) -> bool {
        self.is_known() && self.new_sockets.iter().any(|socket| !earlier_sockets.contains(socket))
    }

    pub fn next_search(&self) -> Option<Instant> {
        let is_wanted = match self.server {
            Server::Unknown => self.port.is_some(),
            Server::FirstProcess => false,
            // The store's own tracer may have had the server.
            Server::Supervised(..) => self.needs_tracing,
        };
        is_wanted.then_some(self.search_at)
    }

    /// Looks for the server and traces it, if that is due.
    pub fn search(&mut self, first_process: Pid, tracer: &mut Tracer) -> Result<()> {
        let Some((_, port)) = self.next_search().filter(|&at| at <= Instant::now()).zip(self.port) else {
            return Ok(());
        };
        self.search_at = Instant::now() + SEARCH_INTERVAL;
        if !self.is_known()
            && let Some((pid, sockets)) = processes::listening_on(port)?
        {
            self.server = if pid == first_process {
                Server::FirstProcess
            } else {
                open_pidfd(pid).map_or(Server::Unknown, |pidfd| Server::Supervised(pid, pidfd))
            };
            self.new_sockets =
                sockets.iter().copied().filter(|socket| !self.sockets.contains(socket)).collect();
            self.sockets = sockets;
        } else if !self.is_known() && processes::may_hide_listener(port, first_process)? {
            deviations::report(Cause::HiddenServer, HIDDEN_SERVER);
        }
        if let (&Server::Supervised(pid, _), true) = (&self.server, self.needs_tracing) {
            TRACED.set(TRACED.get().or(Some((pid, None))));
            // Init lets go of a thread at its exit, and must not hold it up again.
            let first = processes::Thread::read(pid, pid);
            if first.is_some_and(|it| it.tracer.is_none() && !it.is_exiting()) && traced_status().is_none() {
                tracer::attach(pid, tracer);
            }
        }
        Ok(())
    }

    /// Notes the server's end, and returns its process, its status and how long ago it ended.
    pub fn take_exit(&mut self) -> Result<Option<(Pid, ExitStatus, Duration)>> {
        let &Server::Supervised(pid, ref pidfd) = &self.server else { return Ok(None) };
        let end = PollFd::new(pidfd.as_fd(), PollFlags::POLLIN);
        if poll(&mut [end], PollTimeout::ZERO)? == 0 || has_event(pid) {
            return Ok(None);
        }
        // The pidfd is asked last and counts first: once the server has been reaped, its id may be another's.
        let unreaped = if self.needs_tracing { traced_status() } else { zombie_status(pid) };
        let status = wait_status(pidfd).or(unreaped);
        let age = self.ended_at.get_or_insert_with(Instant::now).elapsed();
        if status.is_none() && !self.needs_tracing && age < REAPING_TIMEOUT {
            return Ok(None);
        }
        let status = status.map_or(ExitStatus::Unknown, |status| Event { pid, status }.exit_status());
        self.reset();
        Ok(Some((pid, status, age)))
    }
}

/// The raw status of a process that has ended and has not been reaped, if init may read it.
pub fn zombie_status(pid: Pid) -> Option<i32> {
    let status = processes::raw_status(pid)?;
    // Linux shows 0 to a reader that may not trace the process, and refuses the same reader this link.
    fs::read_link(format!("/proc/{pid}/exe")).err().filter(|error| error.kind() == ErrorKind::NotFound)?;
    Some(status)
}

/// Notes the traced server's status, if the event has it. Call it with every event, before its thread is resumed.
pub fn observe(event: &Event) {
    let Some((server, known)) = TRACED.get() else { return };
    if event.pid == server && event.status >> 16 == libc::PTRACE_EVENT_EXEC {
        // Only the old program's threads have ended.
        return TRACED.set(Some((server, None)));
    }
    let status = if !event.is_stop() {
        (event.pid == server).then_some(event.status)
    } else if tracer::is_at_exit(*event) && is_thread_of(event.pid, server) {
        // Any thread but the first may end with 0 while its process goes on.
        let status = ptrace::getevent(event.pid).ok().map(|status| status as i32);
        status.filter(|&status| status != 0 || (event.pid == server && known.is_none()))
    } else {
        None
    };
    TRACED.set(Some((server, status.or(known))));
}

/// Whether init needs to trace this process until its end.
pub fn is_traced_server(process: Pid) -> bool {
    TRACED.get().is_some_and(|(server, _)| server == process)
}

fn traced_status() -> Option<i32> {
    TRACED.get()?.1
}

fn is_thread_of(thread: Pid, process: Pid) -> bool {
    // SAFETY: the call takes three numbers, and sends no signal.
    unsafe { libc::syscall(libc::SYS_tgkill, process.as_raw(), thread.as_raw(), 0) == 0 }
}

/// Whether init has yet to wait for this process, which has ended.
fn has_event(pid: Pid) -> bool {
    let peek = WaitPidFlag::WEXITED | WaitPidFlag::WNOHANG | WaitPidFlag::WNOWAIT | WaitPidFlag::__WALL;
    !matches!(waitid(Id::Pid(pid), peek), Ok(WaitStatus::StillAlive) | Err(Errno::ECHILD))
}

/// Tries it on a child, since a kernel's version does not say what has been backported.
fn pidfd_keeps_status() -> Result<bool> {
    let child = launch::fork(|| bail!("the child only has to end"), drop)?;
    let pidfd = open_pidfd(child);
    waitpid(child, None)?;
    Ok(pidfd.is_ok_and(|pidfd| wait_status(&pidfd).is_some()))
}

pub fn open_pidfd(pid: Pid) -> nix::Result<OwnedFd> {
    // SAFETY: the call takes two numbers.
    let pidfd = Errno::result(unsafe { libc::syscall(libc::SYS_pidfd_open, pid.as_raw(), 0) })?;
    // SAFETY: the descriptor has just been made, so nothing else owns it.
    Ok(unsafe { OwnedFd::from_raw_fd(pidfd as RawFd) })
}

/// `None` before Linux 6.15.
pub fn wait_status(pidfd: &OwnedFd) -> Option<i32> {
    let wanted = u64::from(libc::PIDFD_INFO_EXIT);
    // SAFETY: the structure is all integers.
    let mut info: libc::pidfd_info = unsafe { std::mem::zeroed() };
    info.mask = wanted;
    // SAFETY: the kernel reads and writes at most one `pidfd_info`.
    let outcome = unsafe { libc::ioctl(pidfd.as_raw_fd(), libc::PIDFD_GET_INFO, &mut info) };
    (outcome == 0 && info.mask & wanted != 0).then_some(info.exit_code)
}
