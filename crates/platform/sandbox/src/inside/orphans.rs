//! Passes a request to stop on to the processes that outlive the store's first, such as a server behind `sh -c`.
//!
//! Only init's own children are sent SIGTERM, each once init has inherited it. So a server stops its workers in its own
//! way. The server goes first, since it may need a helper, such as the reader of its output, until it has stopped.

use std::collections::{BTreeMap, BTreeSet};
use std::iter::successors;

use anyhow::Result;
use nix::errno::Errno;
use nix::sys::signal::{Signal, kill};
use nix::sys::wait::{Id, WaitPidFlag, waitid};
use nix::unistd::Pid;

use super::processes::{self, status_field};
use crate::ExitStatus;

const INIT: Pid = Pid::from_raw(1);

pub struct Orphans {
    /// How the first process ended.
    pub status: ExitStatus,
    /// With their names, since a shell's child loses a signal that comes just before it runs its program.
    signalled: BTreeSet<(Pid, String)>,
}

impl Orphans {
    pub fn new(status: ExitStatus) -> Orphans {
        Orphans { status, signalled: BTreeSet::new() }
    }

    pub fn are_reaped(&self) -> bool {
        let peek = WaitPidFlag::WEXITED | WaitPidFlag::WNOHANG | WaitPidFlag::WNOWAIT | WaitPidFlag::__WALL;
        waitid(Id::All, peek) == Err(Errno::ECHILD)
    }

    /// Sends SIGTERM to those whose turn has come.
    pub fn terminate(&mut self, server: Option<Pid>) -> Result<()> {
        let read = |pid| {
            let status = processes::read(pid, "status")?;
            let parent = Pid::from_raw(status_field(&status, "PPid")?.parse().ok()?);
            Some((pid, (parent, status_field(&status, "Name")?.to_owned())))
        };
        let all: BTreeMap<Pid, (Pid, String)> =
            processes::numbered("/proc")?.into_iter().filter_map(read).collect();
        let ancestry: Vec<Pid> = successors(server, |pid| Some(all.get(pid)?.0)).take(all.len()).collect();
        for (pid, (parent, name)) in all {
            let is_due = parent == INIT && (server.is_none() || ancestry.contains(&pid));
            if is_due && self.signalled.insert((pid, name)) {
                // Init has not reaped its child, so the id is still that child's.
                kill(pid, Signal::SIGTERM)?;
            }
        }
        Ok(())
    }
}
