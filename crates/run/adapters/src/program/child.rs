//! A running program, whether this process started it or a launcher did.

use std::io;
use std::os::fd::OwnedFd;
use std::os::unix::process::ExitStatusExt;
use std::process::{Command, ExitStatus, Stdio};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use futures::FutureExt;
use futures::future::BoxFuture;
use sandbox::Confined;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite};
use tokio::net::UnixStream;
use tokio::net::unix::pipe::{Receiver, Sender};
use tokio_util::task::AbortOnDropHandle;

pub struct Child {
    pub(crate) stdin: Input,
    pub(crate) stdout: Output,
    pub(crate) stderr: Output,
    /// Dropping it kills the program.
    pub(crate) exit: Exit,
    /// Whether the program keeps a core busy. Only a launcher measures that.
    pub(crate) is_busy: Arc<AtomicBool>,
    /// Set whenever the launcher finds one of the program's processes stopped.
    pub(crate) was_stopped: Arc<AtomicBool>,
    /// Whether the host has killed the program, or kept it stopped. Only a launcher can tell, once `exit` is ready.
    pub(crate) was_ended_by_host: Arc<AtomicBool>,
}

pub(crate) type Input = Box<dyn AsyncWrite + Send + Unpin>;
pub(crate) type Output = Box<dyn AsyncRead + Send + Unpin>;
pub(crate) type Exit = BoxFuture<'static, io::Result<ExitStatus>>;

impl Child {
    /// Dropping `exit` must kill the program.
    pub fn new(
        stdin: impl AsyncWrite + Send + Unpin + 'static,
        [stdout, stderr]: [impl AsyncRead + Send + Unpin + 'static; 2],
        exit: impl Future<Output = io::Result<ExitStatus>> + Send + 'static,
    ) -> Child {
        Child {
            stdin: Box::new(stdin),
            stdout: Box::new(stdout),
            stderr: Box::new(stderr),
            exit: exit.boxed(),
            is_busy: Arc::default(),
            was_stopped: Arc::default(),
            was_ended_by_host: Arc::default(),
        }
    }

    fn of_pipes([stdin, stdout, stderr]: [OwnedFd; 3], exit: Exit) -> io::Result<Child> {
        let outputs = [Receiver::from_owned_fd(stdout)?, Receiver::from_owned_fd(stderr)?];
        Ok(Child::new(Sender::from_owned_fd(stdin)?, outputs, exit))
    }
}

impl TryFrom<Confined> for Child {
    type Error = io::Error;

    fn try_from(Confined { stdin, stdout, stderr, control }: Confined) -> io::Result<Child> {
        control.set_nonblocking(true)?;
        let mut control = UnixStream::from_std(control)?;
        let [is_busy, was_stopped, was_ended_by_host] = <[Arc<AtomicBool>; 3]>::default();
        let (busy, stopped, by_host) = (is_busy.clone(), was_stopped.clone(), was_ended_by_host.clone());
        let reader = AbortOnDropHandle::new(tokio::spawn(async move {
            loop {
                let report = control.read_i32_le().await?;
                match report {
                    Confined::BUSY | Confined::NOT_BUSY => {
                        busy.store(report == Confined::BUSY, Ordering::Relaxed)
                    }
                    Confined::STOPPED => stopped.store(true, Ordering::Relaxed),
                    Confined::ENDED_BY_HOST => by_host.store(true, Ordering::Relaxed),
                    status => return Ok(ExitStatus::from_raw(status)),
                }
            }
        }));
        let exit = async move { reader.await? };
        Ok(Child {
            is_busy,
            was_stopped,
            was_ended_by_host,
            ..Child::of_pipes([stdin.into(), stdout.into(), stderr.into()], exit.boxed())?
        })
    }
}

/// Starts the command, unconfined.
impl TryFrom<Command> for Child {
    type Error = io::Error;

    fn try_from(command: Command) -> io::Result<Child> {
        let mut command = tokio::process::Command::from(command);
        command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped()).kill_on_drop(true);
        let mut child = command.spawn()?;
        let pipes = child.stdin.take().zip(child.stdout.take()).zip(child.stderr.take());
        let ((stdin, stdout), stderr) = pipes.expect("all three were piped");
        let pipes = [stdin.into_owned_fd()?, stdout.into_owned_fd()?, stderr.into_owned_fd()?];
        Child::of_pipes(pipes, async move { child.wait().await }.boxed())
    }
}
