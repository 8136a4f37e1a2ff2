//! Machines on which the tester runs adapter programs and commands, and the pipes to those guests.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, Waker};

use anyhow::Result;
use fault_protocol::{ClientId, Endpoint};
use sim_supervisor::{Exit, Failure, GuestId, NodeIndex, NodeSpec, Role, Simulation, Stream};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use crate::Cluster;
use crate::world::guest_spec;

/// A guest's write never blocks. So a guest is killed once it has this much unread output, where Linux would stop it.
const MAX_UNREAD_BYTES: usize = 256 << 20;
/// Machines that are asked for by no id are numbered down from here. No run has this many clients.
const LAST_CLIENT: u16 = 65_000;

/// A computer for clients. No fault reaches it, but for those of the network.
#[derive(Clone)]
pub struct Machine {
    cluster: Cluster,
    index: NodeIndex,
}

/// A program that runs on a [`Machine`].
pub struct Guest {
    pub stdin: Stdin,
    pub stdout: Output,
    pub stderr: Output,
    pub process: Process,
}

/// Takes any amount at once. Dropping it closes the pipe.
pub struct Stdin {
    cluster: Cluster,
    guest: GuestId,
}

/// Ends when the guest's first process does, or the simulation.
pub struct Output {
    cluster: Cluster,
    id: (GuestId, Stream),
}

/// The guest's first process, with which all of its others end. Dropping it kills them.
pub struct Process {
    cluster: Cluster,
    guest: GuestId,
}

#[derive(Default)]
pub struct Clients {
    machines: BTreeMap<ClientId, NodeIndex>,
    /// One for each [`Process`].
    exits: BTreeMap<GuestId, Option<Exit>>,
    /// One for each [`Output`].
    pipes: BTreeMap<(GuestId, Stream), Pipe>,
}

#[derive(Default)]
struct Pipe {
    unread: VecDeque<u8>,
    is_closed: bool,
    reader: Option<Waker>,
}

impl Cluster {
    /// The machine at this client's address, which is made at the first call.
    pub fn add_client(&self, id: ClientId) -> Result<Machine> {
        self.machine(id, false)
    }

    pub(crate) fn add_machine(&self, is_offline: bool) -> Result<Machine> {
        let count = self.with(|world| world.clients.machines.len());
        self.machine(ClientId(LAST_CLIENT - count as u16), is_offline)
    }

    fn machine(&self, id: ClientId, is_offline: bool) -> Result<Machine> {
        self.with(|world| {
            if !world.clients.machines.contains_key(&id) {
                let endpoint = Endpoint::Client(id);
                let spec = NodeSpec {
                    is_offline,
                    mounts: world.mounts.clone(),
                    ..NodeSpec::new(&id.to_string(), endpoint.address(), endpoint.party())
                };
                world.clients.machines.insert(id, world.simulation.add_node(spec)?);
            }
            Ok(Machine { cluster: self.clone(), index: world.clients.machines[&id] })
        })
    }
}

impl Machine {
    /// For [`Cluster::with_simulation`].
    pub fn index(&self) -> NodeIndex {
        self.index
    }

    /// Fails if the program can't be run. Its directory, `HOME` and `PATH` are as in a sandbox.
    pub fn spawn(&self, command: &[String], env: &BTreeMap<String, String>) -> Result<Guest> {
        let guest = self.cluster.with(|world| {
            let guest = world.simulation.spawn(guest_spec(self.index, Role::Client, command, env))?;
            world.clients.exits.insert(guest, None);
            world
                .clients
                .pipes
                .extend([Stream::Stdout, Stream::Stderr].map(|it| ((guest, it), Pipe::default())));
            anyhow::Ok(guest)
        })?;
        let output = |stream| Output { cluster: self.cluster.clone(), id: (guest, stream) };
        Ok(Guest {
            stdin: Stdin { cluster: self.cluster.clone(), guest },
            stdout: output(Stream::Stdout),
            stderr: output(Stream::Stderr),
            process: Process { cluster: self.cluster.clone(), guest },
        })
    }
}

impl Clients {
    pub fn is_running(&self, guest: GuestId) -> bool {
        self.exits.get(&guest) == Some(&None)
    }

    pub fn deliver(&mut self, simulation: &mut Simulation, guest: GuestId, stream: Stream, bytes: Vec<u8>) {
        let Some(pipe) = self.pipes.get_mut(&(guest, stream)).filter(|pipe| !pipe.is_closed) else { return };
        pipe.unread.extend(bytes);
        pipe.reader.take().into_iter().for_each(Waker::wake);
        if pipe.unread.len() > MAX_UNREAD_BYTES {
            pipe.close();
            kill(simulation, guest);
        }
    }

    pub fn note_exit(&mut self, simulation: &mut Simulation, guest: GuestId, exit: Exit) {
        if let Some(noted) = self.exits.get_mut(&guest) {
            *noted = Some(exit);
            kill(simulation, guest);
        }
        self.pipes
            .range_mut((guest, Stream::Stdout)..=(guest, Stream::Stderr))
            .for_each(|(_, pipe)| pipe.close());
    }

    pub fn close_outputs(&mut self) {
        self.pipes.values_mut().for_each(Pipe::close);
    }
}

fn kill(simulation: &mut Simulation, guest: GuestId) {
    // This fails only if the simulation is over.
    let _ = simulation.kill_guest(guest);
}

impl Pipe {
    fn close(&mut self) {
        self.is_closed = true;
        self.reader.take().into_iter().for_each(Waker::wake);
    }
}

impl Process {
    pub(crate) fn id(&self) -> GuestId {
        self.guest
    }

    /// Fails if the simulation ends first.
    pub async fn wait(&self) -> Result<Exit, Failure> {
        self.cluster
            .until(|world| {
                world.clients.exits[&self.guest].map(Ok).or(world.simulation.failure().cloned().map(Err))
            })
            .await
    }

    pub fn kill(&self) {
        self.cluster.with(|world| {
            if world.clients.exits[&self.guest].is_none() {
                kill(&mut world.simulation, self.guest);
            }
        });
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        self.kill();
        self.cluster.world.lock().clients.exits.remove(&self.guest);
    }
}

impl AsyncRead for Output {
    fn poll_read(self: Pin<&mut Self>, context: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        let mut world = self.cluster.world.lock();
        let pipe = world.clients.pipes.get_mut(&self.id).expect("an output has its pipe until it is dropped");
        if pipe.unread.is_empty() && !pipe.is_closed {
            pipe.reader = Some(context.waker().clone());
            return Poll::Pending;
        }
        let first = pipe.unread.as_slices().0;
        let length = first.len().min(buffer.remaining());
        buffer.put_slice(&first[..length]);
        pipe.unread.drain(..length);
        Poll::Ready(Ok(()))
    }
}

impl Drop for Output {
    fn drop(&mut self) {
        self.cluster.world.lock().clients.pipes.remove(&self.id);
    }
}

impl AsyncWrite for Stdin {
    fn poll_write(self: Pin<&mut Self>, _: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        Poll::Ready(self.cluster.with(|world| {
            if !world.clients.is_running(self.guest) || world.simulation.failure().is_some() {
                return Err(io::ErrorKind::BrokenPipe.into());
            }
            world.simulation.write_stdin(self.guest, bytes);
            Ok(bytes.len())
        }))
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        self.close();
        Poll::Ready(Ok(()))
    }
}

impl Stdin {
    fn close(&self) {
        self.cluster.with(|world| world.simulation.close_stdin(self.guest));
    }
}

impl Drop for Stdin {
    fn drop(&mut self) {
        self.close();
    }
}
