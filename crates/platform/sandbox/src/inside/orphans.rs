//! Passes a request to stop on to the processes that outlive the store's first, such as a server behind `sh -c`.
//!
//! Only init's own children are sent SIGTERM, each once init has inherited it. So a server stops its workers in its own
//! way. The server goes first, since it may need a helper, such as the reader of its output, until it has stopped.
//!
//! Many servers take a second SIGTERM for an order to exit at once. A wrapper that catches the signal may have passed it
//! on, and init can't tell. So such a wrapper's server is first given all of its time to stop. If it still runs, it gets
//! init's signal, and that time again.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::iter::successors;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::Result;
use nix::errno::Errno;
use nix::sys::signal::{Signal, kill};
use nix::sys::wait::{Id, WaitPidFlag, waitid};
use nix::unistd::Pid;

use super::processes::{self, status_field};
use crate::{ExitStatus, STOP_TIMEOUT};

const INIT: Pid = Pid::from_raw(1);

/// The SIGTERM to the store's first process.
#[derive(Clone, Copy)]
pub struct StopRequest {
    at: Instant,
    /// Whether that process, or another between it and the server, has a handler for it.
    may_be_passed_on: bool,
}

impl StopRequest {
    /// Call it before the signal is sent.
    pub fn new(first_process: Pid) -> StopRequest {
        StopRequest { at: Instant::now(), may_be_passed_on: catches_sigterm(first_process) }
    }
}

pub struct Orphans {
    /// How the first process ended.
    pub status: ExitStatus,
    request: StopRequest,
    /// When the server, or a process between it and init, was last sent SIGTERM.
    server_asked_at: Instant,
    /// When the server's turn comes, while it is being given time to stop.
    pub next_due: Option<Instant>,
    /// With their programs, since a shell's child loses a signal that comes just before it runs its own.
    signalled: BTreeMap<Pid, Option<PathBuf>>,
    /// Those of them that are not known to be the server or one of its wrappers.
    helpers: BTreeSet<Pid>,
    may_have_repeated: bool,
}

impl Orphans {
    pub fn new(status: ExitStatus, request: StopRequest) -> Orphans {
        Orphans {
            status,
            request,
            server_asked_at: request.at,
            next_due: None,
            signalled: BTreeMap::new(),
            helpers: BTreeSet::new(),
            may_have_repeated: false,
        }
    }

    /// How long after the request the server's time to stop begins.
    pub fn delay(&self) -> Duration {
        self.next_due.unwrap_or(self.server_asked_at).duration_since(self.request.at)
    }

    /// Whether init has asked this process to stop, and judges it no other way.
    pub fn is_helper(&self, pid: Pid) -> bool {
        self.helpers.contains(&pid)
    }

    /// Why the server's end with `status` may be init's doing, if it may.
    pub fn doubt(&self, status: &ExitStatus) -> Option<String> {
        let why = "the server may have had a second SIGTERM, since its wrapper caught the first and did not wait for it";
        (self.may_have_repeated && !status.is_hardware_exception()).then(|| why.into())
    }

    pub fn are_reaped(&self) -> bool {
        let peek = WaitPidFlag::WEXITED | WaitPidFlag::WNOHANG | WaitPidFlag::WNOWAIT | WaitPidFlag::__WALL;
        waitid(Id::All, peek) == Err(Errno::ECHILD)
    }

    /// Sends SIGTERM to those whose turn has come.
    pub fn terminate(&mut self, server: Option<Pid>) -> Result<()> {
        let grace_end = self.server_asked_at + STOP_TIMEOUT;
        let is_in_grace = server.is_some() && self.request.may_be_passed_on && Instant::now() < grace_end;
        self.next_due = is_in_grace.then_some(grace_end);
        if is_in_grace {
            return Ok(());
        }
        let with_parent = |pid| {
            Some((pid, Pid::from_raw(status_field(&processes::read(pid, "status")?, "PPid")?.parse().ok()?)))
        };
        let parents: BTreeMap<Pid, Pid> =
            processes::numbered("/proc")?.into_iter().filter_map(with_parent).collect();
        let ancestry: Vec<Pid> =
            successors(server, |pid| parents.get(pid).copied()).take(parents.len()).collect();
        for (pid, parent) in parents {
            let is_due = parent == INIT && (server.is_none() || ancestry.contains(&pid));
            if is_due && self.note_signal(pid) {
                if let Some(server) = server {
                    self.server_asked_at = Instant::now();
                    self.may_have_repeated |= self.request.may_be_passed_on;
                    self.request.may_be_passed_on |= pid != server && catches_sigterm(pid);
                } else {
                    self.helpers.insert(pid);
                }
                // Init has not reaped its child, so the id is still that child's.
                kill(pid, Signal::SIGTERM)?;
            }
        }
        Ok(())
    }

    /// Returns whether the process has had no signal yet, or runs another program by now.
    fn note_signal(&mut self, pid: Pid) -> bool {
        // A process shows no program once its first thread has ended.
        let program = fs::read_link(format!("/proc/{pid}/exe")).ok();
        let is_new = self.signalled.get(&pid).is_none_or(|last| program.is_some() && *last != program);
        if is_new {
            self.signalled.insert(pid, program);
        }
        is_new
    }
}

fn catches_sigterm(pid: Pid) -> bool {
    let caught = |status: String| u64::from_str_radix(status_field(&status, "SigCgt")?, 16).ok();
    processes::read(pid, "status").and_then(caught).is_some_and(|set| set & (1 << (libc::SIGTERM - 1)) != 0)
}
