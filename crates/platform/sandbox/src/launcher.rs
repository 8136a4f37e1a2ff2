//! Starts confined adapter programs for a process that has no privilege to confine them.
//!
//! A privileged process serves one end of a socket. It fixes the program's network and files beforehand,
//! so whoever holds the other end chooses only the command and its environment. Each request carries the program's three standard
//! streams and a control socket. The program is killed when that socket closes, and its exit status is written there.
//! So is each change in whether the program keeps a core busy, since the requester can't see its processes.

use std::collections::BTreeMap;
use std::io::{self, BufRead, BufReader, IoSlice, IoSliceMut, PipeReader, PipeWriter, Read, Write};
use std::os::fd::{AsFd, AsRawFd, FromRawFd, OwnedFd, RawFd};
use std::os::unix::net::UnixStream;
use std::os::unix::process::ExitStatusExt;
use std::path::PathBuf;
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow};
use nix::errno::Errno;
use nix::poll::{PollFd, PollFlags, poll};
use nix::sched::{CloneFlags, unshare};
use nix::sys::socket::{ControlMessage, ControlMessageOwned, MsgFlags, recvmsg, send, sendmsg};
use nix::unistd::Pid;
use serde::{Deserialize, Serialize};
use tracing::warn;

use crate::busy_meter::BusyMeter;
use crate::host_interference::{HostInterference, is_stopped};
use crate::inside::{WATCH_CHILDREN, confine, watch};
use crate::{ExitCodes, Host, Program, enter_network, lock};

const STOP_SAMPLE_MS: u16 = 25;
/// By the clock, since a starved thread makes far fewer of those, and a stopped program must be found before it is taken to hang.
const BUSY_SAMPLE: Duration = Duration::from_millis(250);
const MAX_COMMAND_BYTES: u64 = 1 << 20;
/// The kernel's limit for one message. With a smaller buffer, descriptors could arrive unseen and leak.
const MAX_DESCRIPTORS: usize = 253;

/// The requesting end of the socket. The other end stops serving when this one is closed.
#[derive(Debug)]
pub struct Launcher(Mutex<UnixStream>);

/// A running adapter program.
pub struct Confined {
    pub stdin: PipeWriter,
    pub stdout: PipeReader,
    pub stderr: PipeReader,
    /// Yields little-endian `i32`s: [`Self::BUSY`] and [`Self::NOT_BUSY`] in turn, any [`Self::STOPPED`], and last the program's raw wait status.
    /// Closing it kills the program.
    pub control: UnixStream,
}

impl Confined {
    /// One of the program's processes has begun to keep a whole core busy.
    pub const BUSY: i32 = -1;
    pub const NOT_BUSY: i32 = -2;
    /// Precedes the wait status, if the host has killed the program or has kept it stopped.
    pub const ENDED_BY_HOST: i32 = -3;
    /// A signal has stopped one of the program's processes. This is repeated at each [`Self::STOP_SAMPLE`].
    pub const STOPPED: i32 = -4;
    pub const STOP_SAMPLE: Duration = Duration::from_millis(STOP_SAMPLE_MS as u64);
}

/// What the privileged end fixes for every program that it starts.
#[derive(Clone, Debug)]
pub struct AdapterSpec {
    pub host: Host,
    /// As [`Program::shipped`].
    pub shipped: BTreeMap<String, PathBuf>,
    /// A client's network namespace.
    pub network: PathBuf,
    /// Sums the CPU time of the programs that are running or were killed, which the kernel adds to no parent's.
    pub cpu: Arc<Mutex<Duration>>,
    pub exit_codes: ExitCodes,
}

/// What the requester chooses.
#[derive(Default, Serialize, Deserialize)]
struct Request {
    command: Vec<String>,
    env: BTreeMap<String, String>,
    is_offline: bool,
    is_adapter: bool,
    keeps_code_as: Option<u64>,
}

impl AdapterSpec {
    /// Serves the [`Launcher`] at the other end of `socket`, from a thread of this process.
    pub fn serve(self, socket: UnixStream) -> Result<()> {
        spawn_logged(move || {
            while let Some(descriptors) = receive_request(&socket)? {
                let spec = self.clone();
                spawn_logged(move || spec.supervise(descriptors))?;
            }
            Ok(())
        })
    }

    fn supervise(self, [stdin, stdout, stderr, control]: [OwnedFd; 4]) -> Result<()> {
        let mut control = UnixStream::from(control);
        let mut line = String::new();
        BufReader::new((&control).take(MAX_COMMAND_BYTES)).read_line(&mut line)?;
        let Request { command, env, is_offline, is_adapter, keeps_code_as } = serde_json::from_str(&line)?;
        let program = Program { command, env, shipped: self.shipped, ..Program::default() };
        enter_network(&self.network)?;
        if is_offline {
            unshare(CloneFlags::CLONE_NEWNET).context("cannot make an empty network namespace")?;
        }
        let mut wrapper = confine(&self.host, &program)?
            .envs(is_adapter.then_some((WATCH_CHILDREN, "1")))
            .stdin(stdin)
            .stdout(stdout)
            .stderr(stderr)
            .spawn()?;
        let mut own_cpu = Duration::ZERO;
        let pid = Pid::from_raw(wrapper.id().cast_signed());
        let mut interference = HostInterference::new(pid);
        let waited = report_load_until_end(pid, &control, &mut interference, |used| {
            own_cpu += used;
            *lock(&self.cpu) += used;
        });
        wrapper.kill()?;
        let status = wrapper.wait()?;
        if let Some(code) = status.code() {
            *lock(&self.cpu) -= own_cpu;
            keeps_code_as.into_iter().for_each(|id| self.exit_codes.keep(id, code as u8));
        }
        // The requester may have exited.
        if waited.is_ok() && interference.explains(status) {
            control.write_all(&Confined::ENDED_BY_HOST.to_le_bytes()).ok();
        }
        control.write_all(&status.into_raw().to_le_bytes()).ok();
        waited
    }
}

impl Launcher {
    /// A launcher that this same process serves.
    pub fn new(spec: AdapterSpec) -> Result<Launcher> {
        let (asking, serving) = UnixStream::pair()?;
        spec.serve(serving)?;
        Ok(Launcher(Mutex::new(asking)))
    }

    /// The launcher that this process was given as its standard input.
    pub fn inherited() -> Result<Launcher> {
        Ok(Launcher(Mutex::new(io::stdin().as_fd().try_clone_to_owned()?.into())))
    }

    /// Starts a program without waiting. If the program can't start, its standard error says why.
    pub fn launch(&self, command: &[String]) -> Result<Confined> {
        self.request(Request { command: command.to_vec(), ..Request::default() })
    }

    /// As [`Self::launch`], for an adapter's program, with more variables in its environment.
    pub fn launch_with(&self, command: &[String], env: &BTreeMap<String, String>) -> Result<Confined> {
        self.request(Request {
            command: command.to_vec(),
            env: env.clone(),
            is_adapter: true,
            ..Request::default()
        })
    }

    /// As [`Self::launch`], with no route to anywhere.
    pub fn launch_offline(&self, command: &[String]) -> Result<Confined> {
        self.request(Request { command: command.to_vec(), is_offline: true, ..Request::default() })
    }

    /// As [`Self::launch`]. If the program ends by itself, its code is in the [`ExitCodes`] before this process hears of it.
    pub fn launch_and_keep_code(&self, command: &[String], id: u64) -> Result<Confined> {
        self.request(Request { command: command.to_vec(), keeps_code_as: Some(id), ..Request::default() })
    }

    fn request(&self, request: Request) -> Result<Confined> {
        let ((their_stdin, stdin), (stdout, their_stdout)) = (io::pipe()?, io::pipe()?);
        let ((stderr, their_stderr), (control, their_control)) = (io::pipe()?, UnixStream::pair()?);
        let theirs: [&dyn AsRawFd; 4] = [&their_stdin, &their_stdout, &their_stderr, &their_control];
        let descriptors = theirs.map(AsRawFd::as_raw_fd);
        let rights = [ControlMessage::ScmRights(&descriptors)];
        sendmsg::<()>(
            lock(&self.0).as_raw_fd(),
            &[IoSlice::new(b"!")],
            &rights,
            MsgFlags::MSG_NOSIGNAL,
            None,
        )
        .context("cannot reach the launcher of adapters")?;
        drop(their_control);
        (&control).write_all(&[serde_json::to_vec(&request)?, b"\n".into()].concat())?;
        Ok(Confined { stdin, stdout, stderr, control })
    }
}

/// Returns once the `wrapper` has ended, the host keeps its program stopped, or the requester has closed the `control` socket.
fn report_load_until_end(
    wrapper: Pid,
    control: &UnixStream,
    interference: &mut HostInterference,
    mut spend: impl FnMut(Duration),
) -> Result<()> {
    let ended = watch(wrapper)?;
    let mut ends = [ended.as_fd(), control.as_fd()].map(|fd| PollFd::new(fd, PollFlags::POLLIN));
    let (mut meter, mut was_busy) = (BusyMeter::new(wrapper), false);
    // A requester that has stopped reading must not keep this thread from seeing the end.
    let flags = MsgFlags::MSG_DONTWAIT | MsgFlags::MSG_NOSIGNAL;
    let report = |what: i32| send(control.as_raw_fd(), &what.to_le_bytes(), flags).is_ok();
    loop {
        let began = Instant::now();
        while began.elapsed() < BUSY_SAMPLE {
            if !matches!(poll(&mut ends, STOP_SAMPLE_MS), Ok(0) | Err(Errno::EINTR)) {
                return Ok(());
            }
            if meter.processes().any(is_stopped) {
                report(Confined::STOPPED);
            }
        }
        if interference.sample() {
            return Ok(());
        }
        let (used, is_busy) = meter.sample();
        spend(used);
        if is_busy != was_busy && report(if is_busy { Confined::BUSY } else { Confined::NOT_BUSY }) {
            was_busy = is_busy;
        }
    }
}

/// `None` once the other end has closed.
fn receive_request(socket: &UnixStream) -> Result<Option<[OwnedFd; 4]>> {
    let (mut byte, mut space) = ([0], nix::cmsg_space!([RawFd; MAX_DESCRIPTORS]));
    let mut buffers = [IoSliceMut::new(&mut byte)];
    let flags = MsgFlags::MSG_CMSG_CLOEXEC;
    let message = match recvmsg::<()>(socket.as_raw_fd(), &mut buffers, Some(&mut space), flags) {
        Err(Errno::ECONNRESET) => return Ok(None),
        message => message?,
    };
    let Some(ControlMessageOwned::ScmRights(received)) = message.cmsgs()?.next() else { return Ok(None) };
    // SAFETY: the descriptors have just been received, so nothing else owns them.
    let owned: Vec<_> = received.into_iter().map(|fd| unsafe { OwnedFd::from_raw_fd(fd) }).collect();
    owned.try_into().map(Some).map_err(|_| anyhow!("a request must carry four descriptors"))
}

fn spawn_logged(work: impl FnOnce() -> Result<()> + Send + 'static) -> Result<()> {
    let logged = move || work().unwrap_or_else(|error| warn!("cannot launch an adapter: {error:#}"));
    thread::Builder::new().name("launcher".into()).spawn(logged)?;
    Ok(())
}
