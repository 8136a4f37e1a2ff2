//! Which of a node's processes is the store's server, whose exit counts even if a supervisor restarts it.
//!
//! As on the real engine, that is a process which holds a socket that listens on the store's port, whoever opened it. Of a
//! server and the workers that it has forked, it is the server. A worker that accepts on that port must not fail either.

use std::collections::BTreeSet;
use std::time::Duration;

use sim_protocol::{Event, NodeIndex};

use crate::Kernel;
use crate::files::FileId;
use crate::process::Pid;

#[derive(Default)]
pub struct Server {
    /// It stays the server after it has closed its socket, unless another process has one.
    pub process: Option<Pid>,
    /// The socket that the last server was found with.
    socket: Option<FileId>,
    /// The live processes that have accepted a connection on the port.
    pub workers: BTreeSet<Pid>,
}

impl Kernel {
    /// The current process has accepted a connection on this `port`.
    pub(crate) fn note_accept(&mut self, port: u16) {
        let (pid, node) = (self.current.process, self.node_mut());
        node.server.workers.extend((node.spec.port == Some(port)).then_some(pid));
    }

    /// Call it when a socket has begun to listen, and when the server has closed one or has ended.
    pub(crate) fn find_server(&mut self, node: NodeIndex) {
        let Some(port) = self.nodes[node].spec.port else { return };
        let sockets = self.listeners_on(node, port);
        let socket_of =
            |pid: Pid| sockets.iter().copied().find(|&it| self.processes[pid].descriptors.has(it));
        if self.nodes[node].server.process.and_then(socket_of).is_some() {
            return;
        }
        // A parent has a lower id than its children.
        let holder = self.live_processes(node).into_iter().find_map(|pid| Some((pid, socket_of(pid)?)));
        let (Some((pid, socket)), server) = (holder, &mut self.nodes[node].server) else { return };
        server.process = Some(pid);
        // A socket that is only passed on is no restart.
        if server.socket.replace(socket) != Some(socket) {
            let process = &self.processes[pid];
            self.emit(Event::NewServer {
                guest: process.guest,
                started_at: Duration::from_nanos(process.started_at),
            });
        }
    }
}
