//! The simulator's process, and the socket to it.

use std::io::{self, BufReader, Read, Write};
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use nix::sched::{CpuSet, sched_getcpu, sched_setaffinity};
use nix::sys::signal::{Signal, killpg};
use nix::unistd::Pid;
use sim_protocol::{Failure, Report, read_message, write_message};

/// The simulator's name. It is installed beside `faultline`.
pub const PROGRAM: &str = "faultline-simulator";
const MAX_COMPLAINT_BYTES: u64 = 2000;
/// How long a simulator that has closed its socket gets to say why.
const COMPLAINT_TIMEOUT: Duration = Duration::from_secs(1);

/// How to start the simulator.
pub struct Launcher {
    /// It must end by running [`PROGRAM`] on its standard input and error, as after entering a sandbox.
    pub command: Command,
    /// How much real time one message may take. A simulator reports after a few milliseconds' work, and ends a guest's
    /// loop by itself, so only one that a guest has taken over gets near this.
    pub timeout: Duration,
}

impl Launcher {
    pub fn new(program: impl AsRef<Path>) -> Launcher {
        let mut command = Command::new(program.as_ref());
        command.env_clear();
        Launcher::of_command(command)
    }

    /// A guest can read the simulator's environment, so the command's must hold no secret.
    pub fn of_command(command: Command) -> Launcher {
        Launcher { command, timeout: Duration::from_secs(600) }
    }
}

/// Keeps the calling thread, and the simulators that it starts, on one core. They only ever take turns, and a turn that
/// has to wake another core costs several times as much.
pub fn pin_to_current_core() -> io::Result<()> {
    let mut cores = CpuSet::new();
    cores.set(sched_getcpu()?)?;
    Ok(sched_setaffinity(Pid::from_raw(0), &cores)?)
}

pub struct Simulator {
    child: Child,
    socket: BufReader<TimedSocket>,
    stderr: TimedSocket,
    timeout: Duration,
    pub(crate) is_reaped: bool,
}

/// A socket whose deadline holds for a whole message, however slowly that trickles.
struct TimedSocket {
    socket: UnixStream,
    deadline: Instant,
    /// The socket's own timeouts, which are set again only if they could overrun the deadline by more than a tenth.
    timeout: Duration,
}

impl TimedSocket {
    fn new(socket: UnixStream) -> TimedSocket {
        TimedSocket { socket, deadline: Instant::now(), timeout: Duration::MAX }
    }

    fn prepare(&mut self) -> io::Result<()> {
        let left = self.deadline.saturating_duration_since(Instant::now());
        if left.is_zero() {
            return Err(io::ErrorKind::WouldBlock.into());
        }
        if self.timeout.abs_diff(left) > left / 10 {
            self.socket.set_read_timeout(Some(left)).and(self.socket.set_write_timeout(Some(left)))?;
            self.timeout = left;
        }
        Ok(())
    }
}

impl Read for TimedSocket {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.prepare().and_then(|()| self.socket.read(buffer))
    }
}

impl Write for TimedSocket {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.prepare().and_then(|()| self.socket.write(bytes))
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Simulator {
    pub fn start(Launcher { mut command, timeout }: Launcher) -> Result<Simulator, Failure> {
        let mut start = || {
            let ((socket, stdin), (stderr, their_stderr)) = (UnixStream::pair()?, UnixStream::pair()?);
            command.current_dir("/").process_group(0);
            let child = command
                .stdin(OwnedFd::from(stdin))
                .stdout(Stdio::null())
                .stderr(OwnedFd::from(their_stderr))
                .spawn()?;
            let (socket, stderr) =
                (BufReader::with_capacity(1 << 16, TimedSocket::new(socket)), TimedSocket::new(stderr));
            io::Result::Ok(Simulator { child, socket, stderr, timeout, is_reaped: false })
        };
        start().map_err(|error| {
            Failure::Host(format!("cannot start {}: {error}", command.get_program().display()))
        })
    }

    pub(crate) fn exchange(&mut self, message: &impl serde::Serialize) -> Result<Report, Failure> {
        self.socket.get_mut().deadline = Instant::now() + self.timeout;
        let report =
            write_message(self.socket.get_mut(), message).and_then(|()| read_message(&mut self.socket));
        report.map_err(|error| match error.kind() {
            io::ErrorKind::WouldBlock => {
                Failure::Misbehaved(format!("it gave no answer in {:?}", self.timeout))
            }
            io::ErrorKind::InvalidData => Failure::Misbehaved(format!("a message was not valid: {error}")),
            _ => Failure::Ended(self.complaint()),
        })
    }

    /// Whether the simulator closed its socket after this last message, which it does once its guests have gone.
    pub(crate) fn finish(&mut self, message: &impl serde::Serialize) -> bool {
        self.socket.get_mut().deadline = Instant::now() + self.timeout;
        write_message(self.socket.get_mut(), message).is_ok() && matches!(self.socket.read(&mut [0]), Ok(0))
    }

    fn complaint(&mut self) -> String {
        self.stderr.deadline = Instant::now() + COMPLAINT_TIMEOUT;
        let mut bytes = Vec::new();
        // What was read before an error is all that there is to show.
        let _ = Read::take(&mut self.stderr, MAX_COMPLAINT_BYTES).read_to_end(&mut bytes);
        let text = String::from_utf8_lossy(&bytes).trim().replace(char::is_control, " ");
        self.kill().filter(|_| text.is_empty()).map_or(text, |status| status.to_string())
    }

    /// Ends all of the simulator's processes. A caller that has dropped its privileges can't, and they end when it does.
    pub(crate) fn kill(&mut self) -> Option<std::process::ExitStatus> {
        // The group's id stays taken until its leader is waited for.
        if !std::mem::replace(&mut self.is_reaped, true) {
            let _ = killpg(Pid::from_raw(self.child.id() as i32), Signal::SIGKILL);
        }
        self.child.kill().and_then(|()| self.child.wait()).ok()
    }
}

impl Drop for Simulator {
    fn drop(&mut self) {
        self.kill();
    }
}
