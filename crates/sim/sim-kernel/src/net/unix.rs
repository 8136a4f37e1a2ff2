//! Unix stream sockets that have a name. Once two are connected, they are a pair of pipes.

use std::collections::VecDeque;

use libc::*;
use sim_protocol::NodeIndex;

use super::{Socket, State};
use crate::Kernel;
use crate::abi::{Outcome, ensure, fail, unsupported};
use crate::files::{FileId, Kind, PipeEnds, READABLE, WRITABLE};
use crate::fs::{Inode, Place};
use crate::process::{Pid, USER};

const BUFFER_BYTES: usize = 208 << 10;
const FAMILY: [u8; 2] = (AF_UNIX as u16).to_le_bytes();

/// What only a Unix socket has.
#[derive(Default)]
pub struct Unix {
    pub is_datagram: bool,
    /// Its own `sun_path` and its peer's, each empty if there is none.
    names: [Vec<u8>; 2],
    key: Option<Key>,
    /// The process that made the peer's socket listen or connect. A listener has its own.
    peer_process: Option<Pid>,
}

/// What a name leads to. A bound socket holds its inode, so that no other file gets the number.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub enum Key {
    Path(Inode),
    Abstract(NodeIndex, Vec<u8>),
}

impl Unix {
    /// A `sockaddr_un`.
    pub fn address(&self, of_peer: bool) -> Vec<u8> {
        let name = &self.names[usize::from(of_peer)];
        let terminator = name.first().filter(|&&first| first != 0).map(|_| 0);
        FAMILY.into_iter().chain(name.iter().copied()).chain(terminator).collect()
    }

    /// The `ucred` of `SO_PEERCRED`.
    pub fn peer_credentials(&self) -> Vec<u8> {
        let words = self.peer_process.map_or([0, u32::MAX, u32::MAX], |pid| [pid.0, USER, USER]);
        words.map(u32::to_le_bytes).concat()
    }
}

impl Kernel {
    /// Two connected sockets, with one reference each.
    pub(super) fn new_socket_pair(&mut self, flags: i32) -> [FileId; 2] {
        let (files, ends) = ([(); 2].map(|()| self.new_unix_socket(flags)), self.new_pipe_pair());
        files.into_iter().zip(ends).for_each(|(file, ends)| self.attach(file, ends, self.current.process));
        files
    }

    fn new_unix_socket(&mut self, flags: i32) -> FileId {
        self.new_file(self.current.node, Kind::Socket(Socket::new(State::Unconnected, true)), flags | O_RDWR)
    }

    fn new_pipe_pair(&mut self) -> [PipeEnds; 2] {
        let [first, second] = [(); 2].map(|()| Some(self.new_pipe(BUFFER_BYTES)));
        [PipeEnds { input: first, output: second }, PipeEnds { input: second, output: first }]
    }

    fn attach(&mut self, file: FileId, ends: PipeEnds, peer_process: Pid) {
        ends.input.into_iter().for_each(|input| self.pipes[input].reader = Some(file));
        ends.output.into_iter().for_each(|output| self.pipes[output].writer = Some(file));
        if let Kind::Socket(socket) = &mut self.files[file].kind {
            (socket.state, socket.unix.peer_process) = (State::Paired(ends), Some(peer_process));
        }
    }

    /// A path, or an abstract name with its first zero.
    fn read_unix_name(&self, address: u64, length: u32) -> Outcome<Vec<u8>> {
        ensure((FAMILY.len() + 1..=size_of::<sockaddr_un>()).contains(&(length as usize)), EINVAL)?;
        let bytes = self.read_bytes(address, length as usize)?;
        Ok(match bytes.strip_prefix(&FAMILY).ok_or(EINVAL)? {
            name @ [0, ..] => name.to_vec(),
            path => path.iter().copied().take_while(|&byte| byte != 0).collect(),
        })
    }

    pub(super) fn bind_unix(&mut self, file: FileId, address: u64, length: u32) -> Outcome {
        // This length asks for any name, which nothing can then learn or send to.
        if length as usize == FAMILY.len() {
            return Ok(0);
        }
        let (name, unix) = (self.read_unix_name(address, length)?, &self.socket_in(file)?.unix);
        if unix.is_datagram {
            return unsupported("Unix datagram sockets that have a name");
        }
        ensure(unix.names[0].is_empty(), EINVAL)?;
        let key = match name[0] {
            0 => Key::Abstract(self.current.node, name.clone()),
            _ => Key::Path(self.create_socket_inode(&name)?),
        };
        ensure(!self.network.unix_names.contains_key(&key), EADDRINUSE)?;
        self.network.unix_names.insert(key.clone(), file);
        let unix = &mut self.socket_mut(file)?.unix;
        (unix.names[0], unix.key) = (name, Some(key));
        Ok(0)
    }

    pub(super) fn release_unix_name(&mut self, unix: Unix) {
        let Some(key) = unix.key else { return };
        self.network.unix_names.remove(&key);
        if let Key::Path(inode) = key {
            self.release_place(&Place::Disk(inode));
        }
    }

    pub(super) fn listen_unix(&mut self, file: FileId, wanted: usize) -> Outcome {
        let (process, socket) = (self.current.process, self.socket_mut(file)?);
        ensure(!socket.unix.is_datagram, EOPNOTSUPP).and(ensure(socket.unix.key.is_some(), EINVAL))?;
        match &mut socket.state {
            State::Unconnected => {
                socket.state = State::UnixListening { waiting: VecDeque::new(), backlog: wanted }
            }
            State::UnixListening { backlog, .. } => *backlog = wanted,
            _ => return fail(EINVAL),
        }
        socket.unix.peer_process = Some(process);
        self.notify(file, WRITABLE);
        Ok(0)
    }

    pub(super) fn connect_unix(&mut self, file: FileId, address: u64, length: u32) -> Outcome {
        let name = self.read_unix_name(address, length)?;
        let key = match name[0] {
            0 => Key::Abstract(self.current.node, name),
            _ => Key::Path(self.find_socket_inode(&name)?),
        };
        let listener = *self.network.unix_names.get(&key).ok_or(ECONNREFUSED)?;
        let (socket, Socket { state, unix, .. }) = (self.socket_in(file)?, self.socket_in(listener)?);
        ensure(!socket.unix.is_datagram, EPROTOTYPE)?;
        let (State::UnixListening { waiting, backlog }, Some(server_process)) = (state, unix.peer_process)
        else {
            return fail(ECONNREFUSED);
        };
        if waiting.len() > *backlog {
            // The call is woken when its socket is, or the listener.
            self.wake_at_next_event(listener);
            return self.wait_for_file(file, true, self.timeout_of(file, SO_SNDTIMEO));
        }
        match socket.state {
            State::Unconnected => {}
            State::Paired(_) => return fail(EISCONN),
            _ => return fail(EINVAL),
        }
        let names = [unix.names[0].clone(), socket.unix.names[0].clone()];
        let (server, [ours, theirs]) = (self.new_unix_socket(0), self.new_pipe_pair());
        self.attach(file, ours, server_process);
        self.attach(server, theirs, self.current.process);
        self.socket_mut(file)?.unix.names[1] = names[0].clone();
        self.socket_mut(server)?.unix.names = names;
        if let State::UnixListening { waiting, .. } = &mut self.socket_mut(listener)?.state {
            waiting.push_back(server);
        }
        self.notify(listener, READABLE);
        self.notify(file, WRITABLE);
        Ok(0)
    }

    /// Returns the new descriptor, and the peer's address.
    pub(super) fn accept_unix(&mut self, listener: FileId, flags: i32) -> Outcome<(u64, Vec<u8>)> {
        let State::UnixListening { waiting, .. } = &mut self.socket_mut(listener)?.state else {
            return fail(EINVAL);
        };
        let Some(file) = waiting.pop_front() else {
            return self.wait_for_file(listener, true, self.timeout_of(listener, SO_RCVTIMEO));
        };
        self.notify(listener, WRITABLE);
        self.files[file].flags |= flags & SOCK_NONBLOCK;
        let peer = self.socket_in(file)?.unix.address(true);
        Ok((self.install(file, flags & SOCK_CLOEXEC != 0, 0)?, peer))
    }

    /// A connection that was never accepted is reset.
    pub(super) fn refuse_unix(&mut self, waiting: VecDeque<FileId>) {
        for file in waiting {
            let Ok(&Socket { state: State::Paired(ends), .. }) = self.socket_in(file) else { continue };
            self.release_file(file);
            if let Some(output) = ends.output.and_then(|id| self.pipes.get_mut(id)) {
                output.is_reset = true;
            }
        }
    }
}
