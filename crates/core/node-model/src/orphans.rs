//! Passes a request to stop on to the processes that outlive the store's first, such as a server behind `sh -c`.
//!
//! Only init's own children are sent SIGTERM, each once init has inherited it. So a server stops its workers in its own
//! way. The server goes first, since it may need a helper, such as the reader of its output, until it has stopped.
//!
//! Many servers take a second SIGTERM for an order to exit at once. A wrapper that catches the signal may have passed it
//! on, and init can't tell. So such a wrapper's server is first given all of its time to stop. If it still runs, it gets
//! init's signal, and that time again. So do the rest, while any of them may be answering the signal, which the server
//! too may have passed on.

use std::collections::BTreeMap;
use std::iter::successors;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::Result;
use fault_protocol::{ExitStatus, STOP_TIMEOUT};

pub type Pid = i32;

/// The parent of a process whose own has ended.
pub const INIT: Pid = 1;

/// The processes of a node, any of which may end between two questions.
pub trait Processes {
    fn all(&self) -> Result<Vec<Pid>>;
    fn parent(&self, pid: Pid) -> Option<Pid>;
    fn program(&self, pid: Pid) -> Option<PathBuf>;
    fn catches_sigterm(&self, pid: Pid) -> bool;
    /// Whether any of its threads does.
    fn blocks_sigterm(&self, pid: Pid) -> bool;
    /// Sends SIGTERM to a child of init.
    fn terminate(&mut self, pid: Pid) -> Result<()>;
    /// The server is about to get what may be its second SIGTERM.
    fn note_second_sigterm(&mut self, server: Pid);
}

/// The SIGTERM to the store's first process.
#[derive(Clone)]
pub struct StopRequest {
    at: Instant,
    /// Whether that process, or another that init has signalled and that is not the server, has a handler for it.
    may_be_passed_on: bool,
    /// The processes that had a handler for it, with their programs. A handler may remove itself.
    catchers: BTreeMap<Pid, Option<PathBuf>>,
}

impl StopRequest {
    /// Call it before the signal is sent.
    pub fn new(node: &impl Processes, first_process: Pid, now: Instant) -> StopRequest {
        let all = node.all().unwrap_or_default().into_iter();
        // The program is read first, since a shell's child has the shell's handler until it runs its own.
        let catchers =
            all.map(|pid| (pid, node.program(pid))).filter(|&(pid, _)| node.catches_sigterm(pid)).collect();
        StopRequest { at: now, may_be_passed_on: node.catches_sigterm(first_process), catchers }
    }

    /// Whether the process may have had the signal and still run. A thread that calls `sigwait` has no handler.
    fn may_be_answered_by(&self, node: &impl Processes, pid: Pid) -> bool {
        self.catchers.get(&pid) == Some(&node.program(pid))
            || node.catches_sigterm(pid)
            || node.blocks_sigterm(pid)
    }
}

pub struct Orphans {
    /// How the first process ended.
    pub status: ExitStatus,
    request: StopRequest,
    /// When a process was last sent SIGTERM.
    last_asked_at: Instant,
    /// When the next turn comes, while a process is being given time to stop.
    pub next_due: Option<Instant>,
    /// With their programs, since a shell's child loses a signal that comes just before it runs its own.
    signalled: BTreeMap<Pid, Option<PathBuf>>,
    /// Whether init has signalled a server that may answer the signal, and so pass it on to the rest.
    may_server_pass_on: bool,
}

impl Orphans {
    pub fn new(status: ExitStatus, request: StopRequest) -> Orphans {
        Orphans {
            status,
            last_asked_at: request.at,
            request,
            next_due: None,
            signalled: BTreeMap::new(),
            may_server_pass_on: false,
        }
    }

    /// How long after the request the latest time to stop begins.
    pub fn delay(&self) -> Duration {
        self.next_due.unwrap_or(self.last_asked_at).duration_since(self.request.at)
    }

    /// Sends SIGTERM to those whose turn has come.
    pub fn terminate(&mut self, node: &mut impl Processes, server: Option<Pid>, now: Instant) -> Result<()> {
        let grace_end = self.last_asked_at + STOP_TIMEOUT;
        let may_be_passed_on = self.request.may_be_passed_on || (self.may_server_pass_on && server.is_none());
        let is_early = may_be_passed_on && now < grace_end;
        self.next_due = (is_early && server.is_some()).then_some(grace_end);
        if self.next_due.is_some() {
            return Ok(());
        }
        let with_parent = |pid| Some((pid, node.parent(pid)?));
        let parents: BTreeMap<Pid, Pid> = node.all()?.into_iter().filter_map(with_parent).collect();
        let ancestry: Vec<Pid> =
            successors(server, |pid| parents.get(pid).copied()).take(parents.len()).collect();
        let is_due = |pid: &Pid| parents[pid] == INIT && (server.is_none() || ancestry.contains(pid));
        let due: Vec<Pid> = parents.keys().copied().filter(is_due).collect();
        let may_be_stopping =
            |pid: &Pid| !self.signalled.contains_key(pid) && self.request.may_be_answered_by(node, *pid);
        if is_early && due.iter().any(may_be_stopping) {
            self.next_due = Some(grace_end);
            return Ok(());
        }
        for pid in due {
            if self.note_signal(pid, node.program(pid)) {
                self.last_asked_at = now;
                if let Some(server) = server
                    .filter(|it| self.request.may_be_passed_on && self.request.may_be_answered_by(node, *it))
                {
                    node.note_second_sigterm(server);
                }
                self.request.may_be_passed_on |= Some(pid) != server && node.catches_sigterm(pid);
                self.may_server_pass_on |= Some(pid) == server && self.request.may_be_answered_by(node, pid);
                node.terminate(pid)?;
            }
        }
        Ok(())
    }

    /// Returns whether the process has had no signal yet, or runs another program by now.
    fn note_signal(&mut self, pid: Pid, program: Option<PathBuf>) -> bool {
        let is_new = self.signalled.get(&pid).is_none_or(|last| program.is_some() && *last != program);
        if is_new {
            self.signalled.insert(pid, program);
        }
        is_new
    }
}
