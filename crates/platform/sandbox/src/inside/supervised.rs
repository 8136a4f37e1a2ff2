//! Detects crashes of a server that a supervisor or a restart loop would hide.
//!
//! Init is told only of its own children's exits. So when the store's port is held by some process other than
//! the first, init keeps a pidfd for it, from which Linux 6.15 gives the exit status whoever reaps it. Other
//! processes are ignored: a helper may fail, or be killed by its parent, in a healthy store.

use std::os::fd::{AsFd, AsRawFd, BorrowedFd, FromRawFd, OwnedFd, RawFd};
use std::time::{Duration, Instant};

use anyhow::Result;
use nix::errno::Errno;
use nix::poll::{PollFd, PollFlags, PollTimeout, poll};
use nix::unistd::Pid;

use super::processes::{self, Event};
use crate::ExitStatus;

const SEARCH_INTERVAL: Duration = Duration::from_millis(200);

pub struct SupervisedServer {
    port: Option<u16>,
    server: Server,
}

enum Server {
    /// The server's process is not known, and will be looked for at this time.
    Unknown(Instant),
    FirstProcess,
    Supervised(Pid, OwnedFd),
}

impl SupervisedServer {
    pub fn new(port: Option<u16>) -> SupervisedServer {
        SupervisedServer { port, server: Server::Unknown(Instant::now()) }
    }

    /// Called when every process of the store has been ended.
    pub fn reset(&mut self) {
        *self = SupervisedServer::new(self.port);
    }

    /// A descriptor that signals a hang-up when the server has been reaped.
    pub fn pidfd(&self) -> Option<BorrowedFd<'_>> {
        match &self.server {
            Server::Supervised(_, pidfd) => Some(pidfd.as_fd()),
            Server::Unknown(_) | Server::FirstProcess => None,
        }
    }

    /// The server's process, if that is known and is not the first.
    pub fn pid(&self) -> Option<Pid> {
        if let Server::Supervised(pid, _) = self.server { Some(pid) } else { None }
    }

    pub fn is_known(&self) -> bool {
        !matches!(self.server, Server::Unknown(_))
    }

    pub fn next_search(&self) -> Option<Instant> {
        if let Server::Unknown(at) = self.server { self.port.and(Some(at)) } else { None }
    }

    /// Looks for the server, if that is due.
    pub fn search(&mut self, first_process: Pid) -> Result<()> {
        if let Some((at, port)) = self.next_search().zip(self.port)
            && at <= Instant::now()
        {
            let later = Server::Unknown(Instant::now() + SEARCH_INTERVAL);
            self.server = match processes::listening_on(port)? {
                Some(pid) if pid == first_process => Server::FirstProcess,
                Some(pid) => open_pidfd(pid).map_or(later, |pidfd| Server::Supervised(pid, pidfd)),
                None => later,
            };
        }
        Ok(())
    }

    /// Notes the server's end, and returns its status if that was a crash.
    pub fn take_crash(&mut self) -> Result<Option<ExitStatus>> {
        let Server::Supervised(pid, pidfd) = &self.server else { return Ok(None) };
        if !is_reaped(pidfd)? {
            return Ok(None);
        }
        let status = wait_status(pidfd).map(|status| Event { pid: *pid, status }.exit_status());
        self.reset();
        Ok(status.filter(|status| !status.is_orderly()))
    }
}

fn open_pidfd(pid: Pid) -> nix::Result<OwnedFd> {
    // SAFETY: the call takes two numbers.
    let pidfd = Errno::result(unsafe { libc::syscall(libc::SYS_pidfd_open, pid.as_raw(), 0) })?;
    // SAFETY: the descriptor has just been made, so nothing else owns it.
    Ok(unsafe { OwnedFd::from_raw_fd(pidfd as RawFd) })
}

fn is_reaped(pidfd: &OwnedFd) -> nix::Result<bool> {
    Ok(poll(&mut [PollFd::new(pidfd.as_fd(), PollFlags::empty())], PollTimeout::ZERO)? > 0)
}

/// `None` before Linux 6.15.
fn wait_status(pidfd: &OwnedFd) -> Option<i32> {
    let wanted = u64::from(libc::PIDFD_INFO_EXIT);
    // SAFETY: the structure is all integers.
    let mut info: libc::pidfd_info = unsafe { std::mem::zeroed() };
    info.mask = wanted;
    // SAFETY: the kernel reads and writes at most one `pidfd_info`.
    let outcome = unsafe { libc::ioctl(pidfd.as_raw_fd(), libc::PIDFD_GET_INFO, &mut info) };
    (outcome == 0 && info.mask & wanted != 0).then_some(info.exit_code)
}
