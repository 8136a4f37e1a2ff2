//! The node's processes, as [`node_model::orphans`] needs to see them to pass on a request to stop.

use std::fs;
use std::path::PathBuf;
use std::time::Instant;

use anyhow::Result;
use nix::errno::Errno;
use nix::sys::signal::{Signal, kill};
use nix::sys::wait::{Id, WaitPidFlag, waitid};
use nix::unistd::Pid;
use node_model::orphans::Processes;
use results::DeviationKind;

use super::deviations::{self, Scope};
use super::processes::{self, status_field};

pub struct NodeProcesses;

impl Processes for NodeProcesses {
    fn all(&self) -> Result<Vec<i32>> {
        Ok(processes::numbered("/proc")?.into_iter().map(Pid::as_raw).collect())
    }

    fn parent(&self, pid: i32) -> Option<i32> {
        status_field(&processes::read(Pid::from_raw(pid), "status")?, "PPid")?.parse().ok()
    }

    /// A process shows no program once its first thread has ended.
    fn program(&self, pid: i32) -> Option<PathBuf> {
        fs::read_link(format!("/proc/{pid}/exe")).ok()
    }

    fn catches_sigterm(&self, pid: i32) -> bool {
        has_sigterm_in("SigCgt", Pid::from_raw(pid))
    }

    fn blocks_sigterm(&self, pid: i32) -> bool {
        let threads = processes::numbered(&format!("/proc/{pid}/task")).unwrap_or_default();
        threads.into_iter().any(|thread| has_sigterm_in("SigBlk", thread))
    }

    fn terminate(&mut self, pid: i32) -> Result<()> {
        // Init has not reaped its child, so the id is still that child's.
        Ok(kill(Pid::from_raw(pid), Signal::SIGTERM)?)
    }

    fn note_second_sigterm(&mut self, server: i32) {
        deviations::record(
            DeviationKind::SecondSigterm,
            Scope::Process(Pid::from_raw(server)),
            Instant::now(),
        );
    }
}

pub fn are_reaped() -> bool {
    let peek = WaitPidFlag::WEXITED | WaitPidFlag::WNOHANG | WaitPidFlag::WNOWAIT | WaitPidFlag::__WALL;
    waitid(Id::All, peek) == Err(Errno::ECHILD)
}

fn has_sigterm_in(field: &str, thread: Pid) -> bool {
    let signals = |status: String| u64::from_str_radix(status_field(&status, field)?, 16).ok();
    processes::read(thread, "status")
        .and_then(signals)
        .is_some_and(|set| set & (1 << (libc::SIGTERM - 1)) != 0)
}
