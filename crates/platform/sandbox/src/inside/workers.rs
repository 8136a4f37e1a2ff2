//! Detects the failure of a process that accepts the store's clients on a port that another process has opened.
//!
//! Under socket activation, or in a pre-forking server, the process that [opened the port](super::supervised) only
//! supervises. A helper, such as the writer of a snapshot, inherits the listening socket and its parent's connections too, and
//! may fail in a healthy store. So a *worker* is a holder of that socket which is seen to accept: it gains a connection, or
//! has several although its parent only supervises.

use std::collections::{BTreeMap, HashSet};
use std::os::fd::{AsFd, OwnedFd};
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::Result;
use nix::poll::{PollFd, PollFlags, PollTimeout, poll};
use nix::unistd::Pid;

use super::processes::{self, Event, Process};
use super::supervised::{open_pidfd, wait_status, zombie_status};
use crate::ExitStatus;

const LOOK_INTERVAL: Duration = Duration::from_millis(200);

type Files = HashSet<PathBuf>;

/// What is known since the store was last started.
#[derive(Default)]
pub struct Workers {
    look_at: Option<Instant>,
    /// The sockets that listened on the port at the last look. A worker may add its own, with `SO_REUSEPORT`.
    listeners: Files,
    /// The processes that need no further look, since they lack the listening socket.
    others: HashSet<Pid>,
    /// Those that hold it and have not been seen to accept, each with its files at the last look.
    candidates: BTreeMap<Pid, Files>,
    workers: BTreeMap<Pid, OwnedFd>,
    /// The owner of the port, once it has been seen with a connection.
    accepting_owner: Option<Pid>,
}

impl Workers {
    pub fn next_look(&self) -> Instant {
        self.look_at.unwrap_or_else(Instant::now)
    }

    /// Looks for new workers, if that is due. The `owner` is the topmost process that listens on the `port`.
    pub fn look(&mut self, owner: Pid, port: u16) -> Result<()> {
        if self.look_at.is_some_and(|at| at > Instant::now()) {
            return Ok(());
        }
        self.look_at = Some(Instant::now() + LOOK_INTERVAL);
        // A worker that outlives the owner takes its place, and is watched as that.
        self.workers.remove(&owner);
        let all: HashSet<Pid> = HashSet::from_iter(processes::numbered("/proc")?);
        // Listing the listeners walks a table of the whole host's, and most stores are one process.
        if all.iter().all(|pid| [owner, Pid::this()].contains(pid)) {
            (self.others, self.candidates) = Default::default();
            return Ok(());
        }
        let earlier_listeners = std::mem::replace(&mut self.listeners, processes::listeners_on(port)?);
        self.others.retain(|pid| all.contains(pid) && self.listeners == earlier_listeners);
        let is_known = |pid: &Pid| {
            [owner, Pid::this()].contains(pid) || self.others.contains(pid) || self.workers.contains_key(pid)
        };
        let (holders, others): (BTreeMap<Pid, Files>, BTreeMap<Pid, Files>) = (all.iter())
            .filter(|pid| !is_known(pid))
            .map(|&pid| (pid, files_of(pid)))
            .partition(|(_, files)| !files.is_disjoint(&self.listeners));
        self.others.extend(others.into_keys());
        let earlier = std::mem::replace(&mut self.candidates, holders);
        if self.candidates.is_empty() {
            return Ok(());
        }
        let connections = processes::connections_on(port);
        if self.accepting_owner != Some(owner) && !files_of(owner).is_disjoint(&connections) {
            self.accepting_owner = Some(owner);
        }
        let idle =
            self.candidates.iter().filter(|(_, files)| files.is_disjoint(&connections)).map(|(&pid, _)| pid);
        let supervisors = Vec::from_iter(idle.chain((self.accepting_owner != Some(owner)).then_some(owner)));
        let accepts = |pid: &Pid, files: &mut Files| {
            let held = || files.intersection(&connections);
            earlier.get(pid).is_some_and(|earlier| held().any(|file| !earlier.contains(file)))
                || held().count() > 1
                    && processes::parent_of(*pid).is_some_and(|it| supervisors.contains(&it))
        };
        let found = self.candidates.extract_if(.., accepts);
        self.workers.extend(found.filter_map(|(pid, _)| Some((pid, open_pidfd(pid).ok()?))));
        Ok(())
    }

    /// The workers that have ended since the last call. Before Linux 6.15 the status of one that was reaped is unknown.
    pub fn take_exits(&mut self) -> Vec<(Pid, ExitStatus)> {
        let has_ended = |_: &Pid, pidfd: &mut OwnedFd| {
            poll(&mut [PollFd::new(pidfd.as_fd(), PollFlags::POLLIN)], PollTimeout::ZERO) == Ok(1)
        };
        let with_status = |(pid, pidfd): (Pid, OwnedFd)| {
            // The pidfd is asked last and counts first: once the worker has been reaped, its id may be another's.
            let unreaped = zombie_status(pid);
            let status = wait_status(&pidfd).or(unreaped);
            (pid, status.map_or(ExitStatus::Unknown, |status| Event { pid, status }.exit_status()))
        };
        self.workers.extract_if(.., has_ended).map(with_status).collect()
    }
}

fn files_of(pid: Pid) -> Files {
    Process::read(pid).iter().flat_map(Process::open_files).flatten().collect()
}
