//! Confines an adapter program as a store is confined, but in its caller's network namespace.
//!
//! The program is the first process of a PID namespace, so all that it starts ends with it. It ends when
//! the wrapper does, and the wrapper ends when its caller does. If the host kills any of an adapter's processes, the wrapper
//! ends the rest and dies of the same signal, so that the kill can't excuse a later exit.

use std::convert::Infallible;
use std::os::fd::{AsFd, BorrowedFd, FromRawFd, OwnedFd, RawFd};
use std::path::Path;
use std::process::{Command, ExitCode};
use std::time::Instant;
use std::{env, fs, io};

use anyhow::{Context, Result};
use history::NodeId;
use nix::errno::Errno;
use nix::poll::{PollFd, PollFlags, PollTimeout, poll};
use nix::sched::{CloneFlags, unshare};
use nix::sys::signal::{Signal, kill, raise};
use nix::sys::stat::{Mode, umask};
use nix::sys::wait::{WaitStatus, waitpid};
use nix::unistd::{Pid, getppid, setsid};

use super::host_signals::HostSignals;
use super::launch;
use super::limits::Limiter;
use super::root::{self, Root, WRITABLE};
use crate::{Host, Limits, MAX_NODES, Program};

const SETTINGS: &str = "FAULTLINE_ADAPTER";
/// If this variable is set, the wrapper watches who kills the program's children. That is not worth it for a brief command.
pub const WATCH_CHILDREN: &str = "FAULTLINE_WATCH_CHILDREN";

/// A command that runs the program confined, in the network namespace of the thread that spawns it.
/// It has the command's standard streams, and its exit code is the command's.
pub fn confine(host: &Host, program: &Program) -> Result<Command> {
    confine_within(host, program, None)
}

/// As [`confine`], with a lower limit on memory than the share of the machine that any program has.
pub fn confine_within(host: &Host, program: &Program, memory_bytes: Option<u64>) -> Result<Command> {
    let mut command = Command::new(&host.init);
    command
        .args(["node", "--adapter"])
        .env_clear()
        .env(SETTINGS, serde_json::to_string(&(host, program, memory_bytes))?);
    Ok(command)
}

pub fn run() -> Result<ExitCode> {
    let settings = env::var(SETTINGS).context("this command is started by a driver, and not by hand")?;
    let (host, program, memory_bytes): (Host, Program, _) = serde_json::from_str(&settings)?;
    let mut limiter = Limiter::new(NodeId(0), Limits { memory_bytes, ..Limits::default() })?;
    let caller = watch(getppid())?;
    unshare(CloneFlags::CLONE_NEWPID).context("cannot make a PID namespace")?;
    // The program must not fork until it is watched, which the closing of this pipe tells it.
    let (mut gate, gatekeeper) = io::pipe()?;
    let mut gatekeeper = Some(gatekeeper);
    let start = || {
        drop(gatekeeper.take());
        io::copy(&mut gate, &mut io::sink())?;
        become_adapter(&host, &program)
    };
    let child = launch::fork(start, |why| eprintln!("faultline node: {why}"))?;
    let signals = env::var_os(WATCH_CHILDREN)
        .and_then(|_| HostSignals::of_namespace("/proc/self/ns/pid_for_children").ok());
    let has_lost_a_child = || signals.as_ref().is_some_and(|signals| signals.has(Signal::SIGKILL));
    drop(gatekeeper);

    let ended = watch(child)?;
    let mut ends = [caller.as_fd(), ended.as_fd()].map(|fd| PollFd::new(fd, PollFlags::POLLIN));
    let is_over_limit = loop {
        if let Some(limit) = limiter.check_namespace(child)? {
            eprintln!("faultline node: the program has over {} MiB of memory, and is killed", limit >> 20);
            break true;
        }
        let pause = limiter.next_check().saturating_duration_since(Instant::now());
        if has_lost_a_child()
            || !matches!(poll(&mut ends, pause.as_millis() as u16 + 1), Ok(0) | Err(Errno::EINTR))
        {
            break false;
        }
    };
    let has_ended = !is_over_limit && ends[1].any() == Some(true);
    let was_disturbed = !is_over_limit && has_lost_a_child();
    kill(child, Signal::SIGKILL)?;
    let status = waitpid(child, None)?;
    let was_ended_from_outside = match status {
        WaitStatus::Signaled(_, Signal::SIGKILL, _) => true,
        // A JVM or a shell exits so at a SIGTERM. Any other exit may be a later crash.
        WaitStatus::Exited(_, code) if code == 128 + Signal::SIGTERM as i32 => {
            signals.as_ref().is_some_and(|signals| signals.has(Signal::SIGTERM))
        }
        _ => false,
    };
    // An exit code could be the program's own, so an end from outside is passed on as a SIGKILL.
    if was_disturbed || has_ended && was_ended_from_outside {
        raise(Signal::SIGKILL)?;
    }
    Ok(ExitCode::from(match status {
        WaitStatus::Exited(_, code) => code as u8,
        WaitStatus::Signaled(_, signal, _) => 128 + signal as u8,
        _ => launch::TESTER_FAILURE,
    }))
}

fn become_adapter(host: &Host, program: &Program) -> Result<Infallible> {
    setsid()?;
    // If the machine runs out of memory, the kernel kills the adapter, and not the agent that serves every team.
    fs::write("/proc/self/oom_score_adj", "1000").context("cannot set the adapter's oom_score_adj")?;
    umask(Mode::S_IWGRP | Mode::S_IWOTH);
    let root = Root::build("adapter", MAX_NODES, host, program)?;
    for directory in WRITABLE {
        root::mount_memory(&root.path(directory), "mode=1777")?;
    }
    root.enter()?;
    // The program could write its `oom_score_adj` too. Without root, dropping privilege writes to `/proc`, and leaves
    // this process the capabilities of a new user namespace until its `exec`.
    let has_own_user = launch::has_own_user()?;
    if has_own_user {
        root::make_read_only(Path::new("/proc"), 0)?;
    }
    launch::drop_privilege(program)?;
    if !has_own_user {
        unshare(CloneFlags::CLONE_NEWNS).context("cannot make a mount namespace")?;
        root::make_read_only(Path::new("/proc"), 0)?;
    }
    launch::exec(program, None)
}

/// Waits until either descriptor is readable, and returns whether the first is.
pub fn wait_for_either(one: BorrowedFd, other: BorrowedFd) -> bool {
    let mut sources = [one, other].map(|fd| PollFd::new(fd, PollFlags::POLLIN));
    while poll(&mut sources, PollTimeout::NONE) == Err(Errno::EINTR) {}
    sources[0].any() != Some(false)
}

/// A descriptor that becomes readable when the process has ended.
pub fn watch(process: Pid) -> Result<OwnedFd> {
    // SAFETY: the call takes no pointers.
    let descriptor = Errno::result(unsafe { libc::syscall(libc::SYS_pidfd_open, process.as_raw(), 0) })?;
    // SAFETY: the descriptor is new, so nothing else owns it.
    Ok(unsafe { OwnedFd::from_raw_fd(descriptor as RawFd) })
}
