//! A role's process.
//!
//! Each has a thread that starts it and then waits for it. The role asks to be killed when its parent
//! dies, and to the kernel its parent is that thread, so it can't be one from a pool.

use std::env;
use std::fs::File;
use std::io::Write;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::os::unix::process::ExitStatusExt;
use std::path::Path;
use std::process::{Child, Command, ExitStatus};
use std::thread;
use std::time::Duration;

use anyhow::Context;
use coordination::{Assignment, RoleKind, RoleName};
use rustix::io::Errno;
use rustix::process::{Pid, PidfdFlags, Signal, pidfd_open, pidfd_send_signal};
use sandbox::{AdapterSpec, ExitCodes};
use tokio::sync::{oneshot, watch};
use tokio::time::timeout;
use tracing::warn;
use wait4::Wait4;

use crate::{Process, Usage};

const INHERITED: [&str; 5] = ["FAULTLINE_LOG", "RUST_BACKTRACE", "NO_COLOR", "LD_LIBRARY_PATH", "LD_PRELOAD"];
const PANIC_EXIT_CODE: i32 = 101;
/// A driver that has used this much memory may have been led to by a reply.
const RUNAWAY_BYTES: u64 = 1 << 30;

pub struct RoleProcess {
    pub kind: RoleKind,
    pub name: RoleName,
    pid: u32,
    /// Unlike the pid, this can never come to mean another process.
    pidfd: OwnedFd,
    end: watch::Receiver<Option<End>>,
    exit_codes: ExitCodes,
}

#[derive(Clone)]
struct End {
    how: String,
    has_crashed: bool,
    usage: Usage,
}

impl RoleProcess {
    /// Starts the process. With an `adapter`, the role may ask for adapter programs to be started.
    pub async fn start(
        program: &Path,
        assignment: &Assignment,
        adapter: Option<AdapterSpec>,
        log: File,
    ) -> anyhow::Result<Self> {
        let Assignment { kind, name, run, .. } = assignment;
        let mut command = unprivileged_command(program, &assignment.folder);
        command.args([&kind.to_string(), "--run", run.as_str(), "--name", name.as_str()]);
        let (input, theirs) = UnixStream::pair()?;
        let exit_codes = adapter.as_ref().map(|adapter| adapter.exit_codes.clone()).unwrap_or_default();
        if let Some(adapter) = adapter {
            adapter.serve(input.try_clone()?)?;
        }
        command.stdin(OwnedFd::from(theirs)).stdout(log.try_clone()?).stderr(log);
        let line = serde_json::to_string(assignment)? + "\n";

        let (report_start, started) = oneshot::channel();
        let (report_end, end) = watch::channel(None);
        let role = name.clone();
        thread::Builder::new().name(name.to_string()).spawn(move || match spawn(command) {
            Ok((child, pidfd)) => {
                report_start.send(Ok((child.id(), pidfd))).ok();
                match serve_transfer(child, input, &line, &role) {
                    Ok(end) => drop(report_end.send(Some(end))),
                    Err(error) => warn!("lost track of {role}: {error:#}"),
                }
            }
            Err(error) => drop(report_start.send(Err(error))),
        })?;
        let (pid, pidfd) = started.await?.with_context(|| format!("can't start {}", program.display()))?;
        Ok(Self { kind: *kind, name: name.clone(), pid, pidfd, end, exit_codes })
    }

    pub fn is_alive(&self) -> bool {
        self.end.borrow().is_none()
    }

    pub async fn ended(&self) {
        // An error means that the waiting thread has lost track of the process, and has logged that.
        self.end.clone().wait_for(Option::is_some).await.ok();
    }

    pub async fn kill(&self) -> anyhow::Result<()> {
        match pidfd_send_signal(&self.pidfd, Signal::KILL) {
            Ok(()) | Err(Errno::SRCH) => self.ended().await,
            Err(error) => anyhow::bail!("can't kill {}: {error}", self.name),
        }
        Ok(())
    }

    pub fn describe(&self) -> Process {
        let (ended, has_crashed) =
            self.end.borrow().as_ref().map_or((None, false), |end| (Some(end.how.clone()), end.has_crashed));
        Process {
            kind: self.kind,
            name: self.name.clone(),
            pid: self.pid,
            ended,
            has_crashed,
            exit_codes: self.exit_codes.latest(),
        }
    }

    /// The process's resource usage when it was reaped.
    pub fn final_usage(&self) -> Option<Usage> {
        self.end.borrow().as_ref().map(|end| end.usage.clone())
    }

    pub async fn usage(&self) -> anyhow::Result<Usage> {
        if let Some(usage) = self.final_usage() {
            return Ok(usage);
        }
        if let Ok(usage) = usage_of_process(self.name.as_str(), self.pid) {
            return Ok(usage);
        }
        // The process has just been reaped.
        timeout(Duration::from_secs(5), self.ended()).await.ok();
        self.final_usage().with_context(|| format!("can't read the resource usage of {}", self.name))
    }
}

/// A command without the agent's variables, which may hold the keys to the archive's bucket. Its temporary files go
/// in its own `folder`.
pub fn unprivileged_command(program: &Path, folder: &Path) -> Command {
    let mut command = Command::new(program);
    command.env_clear().envs(env::vars_os().filter(|(name, _)| INHERITED.iter().any(|kept| name == kept)));
    command.env("TMPDIR", folder);
    command
}

fn spawn(mut command: Command) -> anyhow::Result<(Child, OwnedFd)> {
    let child = command.spawn()?;
    let pidfd = pidfd_open(Pid::from_child(&child), PidfdFlags::empty())?;
    Ok((child, pidfd))
}

fn serve_transfer(
    mut child: Child,
    mut input: UnixStream,
    assignment: &str,
    name: &RoleName,
) -> anyhow::Result<End> {
    let oom_kills_before = oom_kills();
    if let Err(error) = input.write_all(assignment.as_bytes()) {
        warn!("{name} did not read its assignment: {error}");
    }
    let wait4::ResUse { status, rusage } = child.wait4()?;
    let usage = Usage {
        process: name.to_string(),
        cpu: rusage.utime + rusage.stime,
        peak_memory_bytes: rusage.maxrss,
    };
    let has_run_out = ran_out_of_memory(status, usage.peak_memory_bytes, oom_kills() > oom_kills_before);
    let how = if has_run_out { format!("{status}, out of memory") } else { status.to_string() };
    Ok(End { how, has_crashed: has_run_out || is_crash(status), usage })
}

/// Every end is a crash but a role's own exit, with or without an error, and the signals that stop a machine.
fn is_crash(status: ExitStatus) -> bool {
    let stops = [Signal::KILL, Signal::TERM, Signal::INT, Signal::HUP].map(Signal::as_raw);
    match status.signal() {
        Some(signal) => !stops.contains(&signal),
        None => status.code() == Some(PANIC_EXIT_CODE),
    }
}

/// The kernel counts its kills for the whole machine, so a small process was more likely stopped for another reason.
fn ran_out_of_memory(status: ExitStatus, peak_memory_bytes: u64, kernel_has_killed: bool) -> bool {
    status.signal() == Some(Signal::KILL.as_raw()) && kernel_has_killed && peak_memory_bytes >= RUNAWAY_BYTES
}

fn oom_kills() -> Option<i64> {
    procfs::vmstat().ok()?.get("oom_kill").copied()
}

/// A live process, with the children that it has reaped.
pub(super) fn usage_of_process(name: &str, pid: u32) -> anyhow::Result<Usage> {
    let process = procfs::process::Process::new(pid.try_into()?)?;
    let stat = process.stat()?;
    let ticks = stat.utime + stat.stime + stat.cutime.unsigned_abs() + stat.cstime.unsigned_abs();
    Ok(Usage {
        process: name.into(),
        cpu: Duration::from_millis(ticks * 1000 / procfs::ticks_per_second()),
        peak_memory_bytes: process.status()?.vmhwm.unwrap_or(0) * 1024,
    })
}

pub(super) fn usage_of_agent() -> anyhow::Result<Usage> {
    usage_of_process("agent", std::process::id())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn signalled(signal: Signal) -> ExitStatus {
        ExitStatus::from_raw(signal.as_raw())
    }

    #[test]
    fn only_an_end_that_a_role_could_not_report_and_nobody_asked_for_is_a_crash() {
        assert!(
            [Signal::ABORT, Signal::SEGV, Signal::BUS, Signal::ILL].map(signalled).into_iter().all(is_crash)
        );
        assert!(![Signal::KILL, Signal::TERM].map(signalled).into_iter().any(is_crash));
        assert_eq!([0, 2, 101].map(|code| is_crash(ExitStatus::from_raw(code << 8))), [false, false, true]);
    }

    #[test]
    fn a_kill_is_for_lack_of_memory_only_if_the_process_was_large_and_the_kernel_has_killed() {
        let killed = signalled(Signal::KILL);
        assert!(ran_out_of_memory(killed, 4 << 30, true));
        assert!(!ran_out_of_memory(killed, 4 << 30, false));
        assert!(!ran_out_of_memory(killed, 100 << 20, true));
    }
}
