//! Keeps the status of a process that is killed while it dumps core.
//!
//! SIGKILL does not change the status of a process that is exiting, but it replaces that of one that is dumping core.
//! So the status is read just before a kill.

use std::sync::atomic::AtomicI32;
use std::sync::atomic::Ordering::SeqCst;

use nix::unistd::Pid;

use super::processes::{Event, dump_status};
use crate::ExitStatus;

/// The dumps of the first process and of a supervised server. Either of init's threads may note them, with no lock.
#[derive(Default)]
pub struct CoreDumps([CoreDump; 2]);

#[derive(Default)]
struct CoreDump {
    /// 0 if there is no dump.
    pid: AtomicI32,
    status: AtomicI32,
}

impl CoreDumps {
    /// Call it just before a kill.
    pub fn note(&self, first_process: Option<Pid>, server: Option<Pid>) {
        for (dump, pid) in self.0.iter().zip([first_process, server]) {
            if let Some((pid, status)) = pid.zip(pid.and_then(dump_status)) {
                dump.status.store(status, SeqCst);
                dump.pid.store(pid.as_raw(), SeqCst);
            }
        }
    }

    pub fn forget(&self) {
        self.0.iter().for_each(|dump| dump.pid.store(0, SeqCst));
    }

    pub fn has(&self, pid: Pid) -> bool {
        self.of(pid).is_some()
    }

    /// How a process that ended with `status` would have ended without the kill.
    pub fn restore(&self, pid: Pid, status: ExitStatus) -> ExitStatus {
        match self.of(pid).filter(|_| status.is_sigkill()) {
            None => status,
            Some(0) => ExitStatus::Unknown,
            Some(status) => Event { pid, status }.exit_status(),
        }
    }

    fn of(&self, pid: Pid) -> Option<i32> {
        self.0.iter().find(|dump| dump.pid.load(SeqCst) == pid.as_raw()).map(|dump| dump.status.load(SeqCst))
    }
}
