//! Drops all privileges and executes an untrusted program.

use std::convert::Infallible;
use std::fs;
use std::os::fd::{AsFd, RawFd};
use std::os::unix::fs::{fchown, lchown};
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::Command;

use anyhow::{Context, Result, ensure};
use nix::errno::Errno;
use nix::sys::prctl;
use nix::sys::resource::{Resource, getrlimit, setrlimit};
use nix::sys::signal::{SigSet, Signal};
use nix::unistd::{self, ForkResult, Pid};

use super::shared_state;
use crate::namespace::{become_user, enter_user_namespace_as, user_exists};
use crate::{DATA, FILES, Program, SYSTEM_PATH, UNPACK_DISK, User};

/// The exit code for a failure of the tester, and not of the program.
pub const TESTER_FAILURE: u8 = 70;
pub const NOBODY: u32 = 65534;

/// Runs `child` in a new process. It ends in `exec`, or else in an error, which `report` is given.
pub fn fork(child: impl FnOnce() -> Result<Infallible>, report: impl FnOnce(String)) -> Result<Pid> {
    ensure!(
        fs::read_dir("/proc/self/task")?.count() <= 3,
        "`faultline node` must not have started a runtime"
    );
    // SAFETY: the only other threads are those of `alerts` and `inspector`. The child needs none of their locks but the
    // allocator's, which the C library makes safe across a fork.
    match unsafe { unistd::fork() }? {
        ForkResult::Parent { child } => Ok(child),
        ForkResult::Child => {
            let Err(error) = child();
            report(format!("{error:#}"));
            // SAFETY: it only ends the process, before any destructor can undo what the parent owns.
            unsafe { libc::_exit(127) }
        }
    }
}

/// Takes the node's uptime, and becomes `nobody`. If this process's user is the only one, that needs a user namespace in which it has that
/// id. So does appearing as an image's user, whose id may be in use on the host.
pub fn drop_privilege(program: &Program) -> Result<()> {
    super::uptime::enter()?;
    let nobody = User { uid: NOBODY, gid: NOBODY };
    let user = program.image.as_ref().and_then(|image| image.user).unwrap_or(nobody);
    ensure!(user.uid != 0, "a store may not appear as root");
    let has_nobody = user_exists(NOBODY)?;
    if has_nobody {
        become_user(NOBODY)?;
    }
    if !has_nobody || user != nobody {
        // Otherwise the files that map the process's ids would still belong to root.
        prctl::set_dumpable(true)?;
        enter_user_namespace_as(user).context("cannot make a user namespace for the store's user")?;
    }
    prctl::set_no_new_privs()?;
    shared_state::deny()?;
    // A change of user clears the parent-death signal, so it is set last.
    Ok(prctl::set_pdeathsig(Signal::SIGKILL)?)
}

/// Whether programs run as another user than this process's, as they do under root.
pub fn has_own_user() -> Result<bool> {
    user_exists(NOBODY)
}

/// Makes the program's user the owner of a file or directory.
pub fn hand_over(path: &Path) -> Result<()> {
    if user_exists(NOBODY)? {
        lchown(path, Some(NOBODY), Some(NOBODY))?;
    }
    Ok(())
}

/// As [`hand_over`], for a descriptor.
pub fn hand_over_descriptor(descriptor: impl AsFd) -> Result<()> {
    if user_exists(NOBODY)? {
        fchown(descriptor, Some(NOBODY), Some(NOBODY))?;
    }
    Ok(())
}

/// Closes every descriptor except the standard streams and `kept`. Nothing may use or drop the others afterwards.
pub fn close_descriptors_but(kept: Option<RawFd>) -> Result<()> {
    let ranges = match kept.map(RawFd::cast_unsigned) {
        Some(kept @ 3..) => vec![(3, kept - 1), (kept + 1, u32::MAX)],
        _ => vec![(3, u32::MAX)],
    };
    for (first, last) in ranges.into_iter().filter(|(first, last)| first <= last) {
        // SAFETY: the callers own no descriptor yet, or are a thread with a table of its own, or a fork that ends in
        // `exec` or `_exit`.
        Errno::result(unsafe { libc::syscall(libc::SYS_close_range, first, last, 0) })?;
    }
    Ok(())
}

/// Call it only in a [`fork`]. `error_pipe` stays open until the program is loaded.
pub fn exec(program: &Program, error_pipe: Option<RawFd>) -> Result<Infallible> {
    let (name, arguments) = program.command.split_first().context("the command is empty")?;
    SigSet::empty().thread_set_mask()?;
    if name == UNPACK_DISK {
        // This closes the error pipe too, which tells init that the command has begun.
        close_descriptors_but(None)?;
        return super::saved_disk::unpack_and_exit(arguments);
    }
    let (_, max_files) = getrlimit(Resource::RLIMIT_NOFILE)?;
    setrlimit(Resource::RLIMIT_NOFILE, max_files, max_files)?;
    // Close-on-exec would be too late: the working directory, the program and its interpreter could each be named
    // as `/proc/self/fd/N`.
    close_descriptors_but(error_pipe)?;

    let mut command = Command::new(name);
    command.args(arguments).current_dir(DATA).env_clear().env("HOME", DATA);
    let (mut path, mut place) = (SYSTEM_PATH, "a system directory");
    if let Some(image) = &program.image {
        command.current_dir(&image.working_directory).envs(&image.env);
        (path, place) = (image.env.get("PATH").map_or(path, String::as_str), "the image");
    }
    command.env("PATH", format!("{FILES}:{path}")).envs(&program.env);
    Err(command.exec()).with_context(|| {
        format!("cannot run {name}: it must be in {place} or shipped, and executable by all")
    })
}

/// Whether a node on this machine finds a program of this name without its being shipped.
pub fn is_system_program(name: &str) -> bool {
    std::env::split_paths(SYSTEM_PATH).any(|folder| folder.join(name).is_file())
}
