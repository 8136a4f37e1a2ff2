//! A node as its sandbox sees it: an init process, and a channel to it.

use std::collections::BTreeMap;
use std::env;
use std::fs::OpenOptions;
use std::io::{self, PipeReader, Write};
use std::net::Shutdown;
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::path::PathBuf;
use std::process::{Child, Command};
use std::sync::{Arc, Mutex};

use anyhow::{Context, Result, anyhow};
use history::NodeId;
use nix::sched::{CloneFlags, unshare};
use nix::sys::signal::{Signal, kill};
use nix::sys::wait::{Id, WaitPidFlag, WaitStatus, waitid};
use nix::unistd::Pid;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::channel::{Channel, InitConfig, Reply, Request};
use crate::namespace::NetworkNamespace;
use crate::{Beneath, Disk, Firing, NodeSpec, SandboxSpec, lock, wait};

/// Ends a sandbox's nodes without waiting for the calls about them, which then fail. A store can make each such call
/// take a minute, and they wait for each other.
#[derive(Clone, Default)]
pub struct Interrupter(Arc<Mutex<BTreeMap<NodeId, UnixStream>>>);

impl Interrupter {
    pub fn end_nodes(&self) {
        // This fails only if the socket is already closed.
        lock(&self.0).values().for_each(|channel| drop(channel.shutdown(Shutdown::Both)));
    }
}

/// A node's init and its disk's daemon, which can be reached while a call about the node is waiting for one of them.
pub struct Helpers(Vec<Pid>);

impl Helpers {
    /// Resumes any that the host has stopped. The store would otherwise hang on its disk, and the node be lost at a timeout.
    /// Only a child of this process can be found stopped, so no other process is ever signalled.
    pub fn resume_if_stopped(&self, node: NodeId) {
        for &process in &self.0 {
            if let Ok(WaitStatus::Stopped(..)) =
                waitid(Id::Pid(process), WaitPidFlag::WSTOPPED | WaitPidFlag::WNOHANG)
            {
                tracing::warn!(
                    "the host has stopped the init or the disk's daemon of {node}, which is resumed"
                );
                kill(process, Signal::SIGCONT).ok();
            }
        }
    }
}

pub struct Node {
    id: NodeId,
    init: Child,
    /// The daemon of a FUSE disk.
    daemon: Option<Child>,
    channel: Channel,
    log: PathBuf,
}

impl Node {
    pub fn create(
        sandbox: &SandboxSpec,
        spec: NodeSpec,
        network: &NetworkNamespace,
        interrupter: &Interrupter,
        exit_saved: &impl AsFd,
    ) -> Result<Node> {
        let id = spec.id;
        let log = sandbox.logs.join(format!("{id}.log"));
        let output = OpenOptions::new().create(true).append(true).open(&log);
        let output = output.with_context(|| format!("cannot write {}", log.display()))?;
        let (ours, theirs) = UnixStream::pair()?;
        // Longer than any request, each of which waits at most twice.
        ours.set_read_timeout(Some(3 * wait::LIMIT))?;
        ours.set_write_timeout(Some(wait::LIMIT))?;
        lock(&interrupter.0).insert(id, ours.try_clone()?);

        let spawn = |flag: &str, socket: UnixStream| {
            let mut command = Command::new(&sandbox.host.init);
            command.arg("node").arg(format!("--run={}", sandbox.run)).arg(format!("{flag}={id}"));
            command.env_clear().envs(env::var_os("PATH").map(|path| ("PATH", path)));
            command.stdin(OwnedFd::from(socket)).stdout(output.try_clone()?).stderr(output.try_clone()?);
            command.spawn().with_context(|| format!("cannot run {}", sandbox.host.init.display()))
        };
        let init = network.within(|| {
            // This thread's first child is the first process of a new PID namespace.
            unshare(CloneFlags::CLONE_NEWPID).context("cannot make a PID namespace")?;
            spawn("--name", theirs)
        })?;

        let mut node = Node { id, init, daemon: None, channel: Channel::new(ours), log };
        let mut to_daemon = None;
        if let Disk::Fuse(_) = spec.disk {
            let (init_end, daemon_end) = UnixStream::pair()?;
            (node.daemon, to_daemon) = (Some(spawn("--disk-of", daemon_end)?), Some(init_end));
        }
        let init_config = InitConfig { sandbox: sandbox.clone(), node: spec };
        let descriptors =
            Vec::from_iter([exit_saved.as_fd()].into_iter().chain(to_daemon.as_ref().map(AsFd::as_fd)));
        let sent = node.channel.send_with(&init_config, &descriptors);
        drop(to_daemon);
        sent.map_err(|error| node.give_up(error))?;
        node.receive::<()>()?;
        Ok(node)
    }

    pub fn send(&mut self, request: &impl Serialize) -> Result<()> {
        self.channel.send(request).map_err(|error| self.give_up(error))
    }

    pub fn receive<T: DeserializeOwned>(&mut self) -> Result<T> {
        let reply =
            self.channel.receive::<Reply<T>>().and_then(|reply| reply.context("the node's init has exited"));
        reply.map_err(|error| self.give_up(error))?.map_err(|why| anyhow!("{}: {why}", self.id))
    }

    /// Whether the trigger has fired. If not, the pipe becomes readable once it may have.
    pub fn firing(&mut self, id: u64) -> Result<(Option<Firing>, PipeReader)> {
        let (reader, writer) = io::pipe()?;
        self.channel
            .send_with(&Request::Firing(id), &[writer.as_fd()])
            .map_err(|error| self.give_up(error))?;
        Ok((self.receive()?, reader))
    }

    /// Writes a tar archive of the store's files, of at most about `limit` bytes.
    pub fn snapshot(&mut self, limit: u64, to: impl Write) -> Result<()> {
        self.stream(&Request::Snapshot(limit), to)
    }

    /// Writes a tar archive of the whole disk, and fails if that exceeds `limit` bytes.
    pub fn save_disk(&mut self, limit: u64, to: impl Write) -> Result<()> {
        self.stream(&Request::SaveDisk(limit), to)
    }

    /// For a request that is answered with the node's root directory too.
    pub fn ask_with_root<T: DeserializeOwned>(&mut self, request: &Request) -> Result<(T, Beneath)> {
        self.send(request)?;
        Ok((self.receive()?, self.channel.take_descriptor()?.into()))
    }

    fn stream(&mut self, request: &Request, to: impl Write) -> Result<()> {
        self.send(request)?;
        let written = self.channel.receive_stream(to).map_err(|error| self.give_up(error))?;
        self.receive::<()>()?;
        Ok(written?)
    }

    pub fn helpers(&self) -> Helpers {
        Helpers(
            [&self.init].into_iter().chain(&self.daemon).map(|it| Pid::from_raw(it.id() as i32)).collect(),
        )
    }

    /// Whether the node has ended because a signal killed its init or its disk's daemon. No store can send that.
    pub fn was_killed(&self) -> bool {
        // The processes are left unreaped, as every node's are until the sandbox is dropped.
        let flags = WaitPidFlag::WEXITED | WaitPidFlag::WNOHANG | WaitPidFlag::WNOWAIT;
        let ends =
            Vec::from_iter(self.helpers().0.into_iter().map(|process| waitid(Id::Pid(process), flags).ok()));
        !ends.contains(&Some(WaitStatus::StillAlive))
            && ends
                .iter()
                .any(|end| matches!(end, Some(WaitStatus::Signaled(_, Signal::SIGKILL | Signal::SIGTERM, _))))
    }

    /// Tells the node to end, without waiting.
    pub fn request_exit(&self) {
        self.channel.close();
    }

    /// Closes the channel after an error, since a late reply would be taken for the answer to the next
    /// request.
    fn give_up(&self, error: anyhow::Error) -> anyhow::Error {
        self.request_exit();
        error.context(format!("{} is lost; see {}", self.id, self.log.display()))
    }

    fn end(&mut self) -> Result<()> {
        self.request_exit();
        for process in [&mut self.init].into_iter().chain(&mut self.daemon) {
            if !wait::until(|| Ok(process.try_wait()?.is_some()))? {
                process.kill()?;
                wait::until(|| Ok(process.try_wait()?.is_some()))?;
            }
        }
        crate::inside::remove_abandoned_cgroups();
        Ok(())
    }
}

impl Drop for Node {
    fn drop(&mut self) {
        if let Err(error) = self.end() {
            tracing::warn!("cannot end {}: {error:#}", self.id);
        }
    }
}
