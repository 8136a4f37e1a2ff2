//! An operator's command that runs inside a node, beside the store.
//!
//! The command has the store's user, files and network, and is paused or killed with it. Init never waits for it, so the
//! node takes faults meanwhile. Unlike the store, the command sees [`SHARED`].

use std::convert::Infallible;
use std::io::{self, PipeReader, Read};
use std::os::fd::{AsFd, BorrowedFd};
use std::path::Path;

use anyhow::{Context, Result};
use nix::fcntl::{FcntlArg, OFlag, fcntl};
use nix::sched::{CloneFlags, unshare};
use nix::sys::signal::{Signal, kill, killpg};
use nix::unistd::{Pid, dup2_stderr, dup2_stdout, setpgid};
use node_model::command::{keep_end, outcome};

use super::processes::{Event, has_begun_to_exit};
use super::root::{self, Root};
use super::{launch, log};
use crate::{Evidence, ExitStatus, Program, SHARED, SharedFolder};

/// Where init sees the sandbox's folder, which holds the shared one.
const SANDBOX_FOLDER: &str = "/.faultline/sandbox";
/// The capacity of a pipe. Init reads no more at once, so a command that never stops printing can't hold it up.
const PIPE_BYTES: u64 = 64 << 10;

pub struct SideCommand {
    pid: Pid,
    /// Its stdout and its stderr.
    streams: [Tail; 2],
    status: Option<ExitStatus>,
}

struct Tail {
    /// `None` once every writer has closed it.
    pipe: Option<PipeReader>,
    kept: Vec<u8>,
}

/// Lets this node's commands [see the shared folder](mount_shared_folder) later.
pub fn add_shared_folder(sandbox_folder: &Path, root: &Root) -> Result<()> {
    std::fs::create_dir(root.path(SHARED)).or_else(|error| match error.kind() {
        // The image has one, which the store goes on seeing.
        io::ErrorKind::AlreadyExists => Ok(()),
        _ => Err(error),
    })?;
    root::bind(sandbox_folder, &root.path(SANDBOX_FOLDER))
}

/// As [`mount_shared_folder`], for a restore or a repair. One may begin during another node's action.
pub fn reveal_shared_folder() -> Result<()> {
    SharedFolder::in_sandbox(Path::new(SANDBOX_FOLDER)).pin()?;
    mount_shared_folder()
}

/// Mounts the shared folder for this process and its children alone. Call it in a fork.
fn mount_shared_folder() -> Result<()> {
    unshare(CloneFlags::CLONE_NEWNS)?;
    root::bind(&SharedFolder::in_sandbox(Path::new(SANDBOX_FOLDER)).create()?, Path::new(SHARED))
        .with_context(|| format!("cannot mount {SHARED}"))
}

impl SideCommand {
    pub fn is_running(&self) -> bool {
        self.status.is_none()
    }

    /// `confine` is called in the new process, while that still has its privileges. `watch` is called in init with
    /// that process, which waits for it.
    pub fn begin(
        program: &Program,
        confine: impl FnOnce() -> Result<()>,
        watch: impl FnOnce(Pid) -> Result<()>,
    ) -> Result<SideCommand> {
        let ((stdout, to_stdout), (stderr, to_stderr)) = (io::pipe()?, io::pipe()?);
        // A shell opens `/dev/stdout` anew.
        [&to_stdout, &to_stderr].into_iter().try_for_each(launch::hand_over_descriptor)?;
        let (mut gate, gatekeeper) = io::pipe()?;
        let mut gatekeeper = Some(gatekeeper);
        let become_command = || -> Result<Infallible> {
            drop(gatekeeper.take());
            io::copy(&mut gate, &mut io::sink())?;
            dup2_stdout(&to_stdout).and(dup2_stderr(&to_stderr))?;
            confine().and_then(|()| mount_shared_folder())?;
            launch::drop_privilege(program)?;
            launch::exec(program, None)
        };
        let pid = launch::fork(become_command, |why| _ = nix::unistd::write(io::stderr(), why.as_bytes()))?;
        // A command that a trigger has killed already can't be watched.
        if let Err(error) = setpgid(pid, pid).map_err(Into::into).and_then(|()| watch(pid))
            && !has_begun_to_exit(pid)
        {
            kill(pid, Signal::SIGKILL)?;
            return Err(error);
        }
        drop(gatekeeper);
        log::note(format_args!("started the command `{:.200}`", program.command.join(" ")));
        Ok(SideCommand { pid, streams: [Tail::of(stdout)?, Tail::of(stderr)?], status: None })
    }

    /// Readable when [`Self::observe`] has output to take.
    pub fn pipes(&self) -> impl Iterator<Item = BorrowedFd<'_>> {
        self.streams.iter().filter_map(|stream| Some(stream.pipe.as_ref()?.as_fd()))
    }

    /// Takes the command's output, and its exit if that is among the `reaped`.
    pub fn observe(&mut self, reaped: &[Event]) {
        self.streams.iter_mut().for_each(Tail::read);
        if let Some(end) = reaped.iter().find(|end| end.pid == self.pid).filter(|_| self.status.is_none()) {
            self.cancel();
            log::note(format_args!("the command ended, with {}", end.exit_status()));
            self.status = Some(end.exit_status());
        }
    }

    /// Kills the command's process group.
    pub fn cancel(&self) {
        if self.status.is_none() {
            // This fails only if no process is left in the group.
            let _ = killpg(self.pid, Signal::SIGKILL);
        }
    }

    /// Confirmed, with what the command printed, once it has exited with 0.
    pub fn outcome(&self) -> Evidence {
        outcome(self.status.as_ref(), self.streams.each_ref().map(|stream| &stream.kept))
    }
}

impl Tail {
    fn of(pipe: PipeReader) -> Result<Tail> {
        fcntl(&pipe, FcntlArg::F_SETFL(OFlag::O_NONBLOCK))?;
        Ok(Tail { pipe: Some(pipe), kept: Vec::new() })
    }

    fn read(&mut self) {
        let Some(pipe) = &self.pipe else { return };
        if pipe.take(PIPE_BYTES).read_to_end(&mut self.kept).is_ok_and(|read| (read as u64) < PIPE_BYTES) {
            self.pipe = None;
        }
        keep_end(&mut self.kept);
    }
}
