//! Making, connecting and closing sockets.

use std::net::SocketAddrV4;

use libc::*;
use sim_protocol::NodeIndex;

use super::addresses::ANY;
use super::connection::{End, Owner, Phase};
use super::udp::Mailbox;
use super::{Socket, State};
use crate::Kernel;
use crate::abi::{Outcome, Stop, ensure, fail, unsupported};
use crate::files::{ALL_EVENTS, FileId, Kind, PipeEnds};

const TYPE_FLAGS: i32 = SOCK_NONBLOCK | SOCK_CLOEXEC;
const MAX_BACKLOG: u32 = 4096;

impl Socket {
    pub(super) fn new(state: State, is_unix: bool) -> Socket {
        Socket { state, is_unix, unix: Default::default(), bound: None, options: Default::default() }
    }
}

impl Kernel {
    pub(super) fn socket_in(&self, file: FileId) -> Outcome<&Socket> {
        if let Kind::Socket(socket) = &self.files[file].kind { Ok(socket) } else { fail(ENOTSOCK) }
    }

    pub(super) fn socket_mut(&mut self, file: FileId) -> Outcome<&mut Socket> {
        if let Kind::Socket(socket) = &mut self.files[file].kind { Ok(socket) } else { fail(ENOTSOCK) }
    }

    pub(crate) fn socket(&mut self, domain: i32, kind: i32, protocol: i32) -> Outcome {
        match (domain, kind & !TYPE_FLAGS, protocol) {
            (AF_INET, SOCK_STREAM, 0 | IPPROTO_TCP) | (AF_UNIX, SOCK_STREAM | SOCK_DGRAM, 0) => {
                let mut socket = Socket::new(State::Unconnected, domain == AF_UNIX);
                socket.unix.is_datagram = kind & !TYPE_FLAGS == SOCK_DGRAM;
                self.install_new(Kind::Socket(socket), kind & TYPE_FLAGS | O_RDWR)
            }
            (AF_INET, SOCK_DGRAM, 0 | IPPROTO_UDP) => {
                let socket = Socket::new(State::Udp(Default::default()), false);
                self.install_new(Kind::Socket(socket), kind & TYPE_FLAGS | O_RDWR)
            }
            (AF_INET, SOCK_STREAM | SOCK_DGRAM, _) => fail(EPROTONOSUPPORT),
            (AF_INET | AF_UNIX, kind, _) => unsupported(format!("sockets of type {kind}")),
            // As in a kernel with no IPv6, and in a sandbox that allows no netlink.
            _ => fail(EAFNOSUPPORT),
        }
    }

    pub(crate) fn socketpair(&mut self, domain: i32, kind: i32, address: u64) -> Outcome {
        ensure(domain == AF_UNIX, EOPNOTSUPP)?;
        if kind & !TYPE_FLAGS != SOCK_STREAM {
            return unsupported("a pair of sockets that is not a stream");
        }
        let files = self.new_socket_pair(kind & SOCK_NONBLOCK);
        self.install_pair(files, kind & SOCK_CLOEXEC != 0, address)
    }

    pub(crate) fn bind(&mut self, fd: i32, address: u64, length: u32) -> Outcome {
        let file = self.file_of_call(fd)?;
        if self.socket_in(file)?.is_unix {
            return self.bind_unix(file, address, length);
        }
        self.bind_to(file, self.read_address(address, length)?).map(|()| 0)
    }

    pub(crate) fn listen(&mut self, fd: i32, backlog: i32) -> Outcome {
        let (file, wanted) = (self.file_of_call(fd)?, (backlog as u32).min(MAX_BACKLOG) as usize);
        match self.socket_mut(file)? {
            Socket { is_unix: true, .. } => return self.listen_unix(file, wanted),
            Socket { state: State::Udp(_), .. } => return fail(EOPNOTSUPP),
            Socket { state: State::Listening { backlog, .. }, .. } => *backlog = wanted,
            &mut Socket { state: State::Unconnected, bound, .. } => {
                match bound {
                    Some(address) => self.check_address_is_free(file, address)?,
                    None => self.bind_to(file, ANY)?,
                }
                self.socket_mut(file)?.state =
                    State::Listening { accepted: Default::default(), backlog: wanted };
                self.find_server(self.current.node);
            }
            _ => return fail(EINVAL),
        }
        Ok(0)
    }

    pub(crate) fn accept(&mut self, fd: i32, address: u64, length_address: u64, flags: i32) -> Outcome {
        let listener = self.file_of_call(fd)?;
        ensure(flags & !TYPE_FLAGS == 0, EINVAL)
            .and(ensure(!self.socket_in(listener)?.is_udp(), EOPNOTSUPP))?;
        // A connection stays in the queue until there is a descriptor for it.
        self.free_descriptor(0).ok_or(EMFILE)?;
        if self.socket_in(listener)?.is_unix {
            let (fd, peer) = self.accept_unix(listener, flags)?;
            return if address == 0 {
                Ok(fd)
            } else {
                self.write_raw_address(&peer, address, length_address).map(|()| fd)
            };
        }
        let State::Listening { accepted, .. } = &mut self.socket_mut(listener)?.state else {
            return fail(EINVAL);
        };
        let Some(id) = accepted.pop_front() else {
            return self.wait_for_file(listener, true, self.timeout_of(listener, SO_RCVTIMEO));
        };
        let (file, end) = (self.files.next_id(), self.end_at(id));
        end.owner = Owner::Socket(file);
        let (port, peer, options) = (end.local.port(), end.peer, end.options.clone());
        self.note_accept(port);
        let socket =
            Socket { options, ..Socket::new(State::Connected { end: id, is_reported: true }, false) };
        let fd = self.install_new(Kind::Socket(socket), flags | O_RDWR)?;
        if address != 0 {
            self.write_address(peer, address, length_address)?;
        }
        Ok(fd)
    }

    pub(crate) fn connect(&mut self, fd: i32, address: u64, length: u32) -> Outcome {
        let file = self.file_of_call(fd)?;
        let (id, is_new) = match *self.socket_in(file)? {
            Socket { state: State::Connected { end, is_reported: false }, .. } => {
                (end, self.call().progress > 0)
            }
            Socket { is_unix: true, .. } => return self.connect_unix(file, address, length),
            Socket { state: State::Unconnected, .. } => {
                (self.send_syn(file, self.read_address(address, length)?)?, true)
            }
            Socket { state: State::Udp(_), .. } => return self.connect_udp(file, address, length),
            _ => return fail(EISCONN),
        };
        self.call_mut().progress = is_new.into();
        match self.end_at(id).phase {
            Phase::SynSent => match self.wait_for_file(file, true, self.timeout_of(file, SO_SNDTIMEO)) {
                Err(Stop::Errno(EAGAIN)) => fail(if is_new { EINPROGRESS } else { EALREADY }),
                outcome => outcome,
            },
            Phase::Closed => {
                let error = self.end_at(id).error;
                self.disown(id);
                self.socket_mut(file)?.state = State::Unconnected;
                fail(if error == 0 { ECONNABORTED } else { error })
            }
            _ => {
                self.socket_mut(file)?.state = State::Connected { end: id, is_reported: true };
                Ok(0)
            }
        }
    }

    fn send_syn(&mut self, file: FileId, peer: SocketAddrV4) -> Outcome<super::EndId> {
        let (node, socket) = (self.current.node, self.socket_in(file)?);
        let (([mut local, peer], peer_node), options) =
            (self.route(socket.bound.unwrap_or(ANY), peer), socket.options.clone());
        ensure(!self.node().spec.is_offline || peer_node == Some(node), ENETUNREACH)?;
        if local.port() == 0 {
            local.set_port(self.node_mut().ports.ephemeral().ok_or(EADDRNOTAVAIL)?);
        }
        let end =
            self.begin_connection(End::new((node, peer_node), [local, peer], Owner::Socket(file), options));
        self.socket_mut(file)?.state = State::Connected { end, is_reported: false };
        Ok(end)
    }

    pub(crate) fn socket_name(
        &mut self,
        fd: i32,
        address: u64,
        length_address: u64,
        of_peer: bool,
    ) -> Outcome {
        let socket = self.socket_in(self.file_of_call(fd)?)?;
        let name = match socket.state {
            _ if socket.is_unix && (!of_peer || matches!(socket.state, State::Paired(_))) => {
                return self
                    .write_raw_address(&socket.unix.address(of_peer), address, length_address)
                    .map(|()| 0);
            }
            State::Udp(Mailbox { route: Some(route), .. }) => route[usize::from(of_peer)],
            State::Connected { end, .. } => {
                let end = &self.network.ends[&end];
                ensure(!of_peer || end.phase == Phase::Established, ENOTCONN)?;
                if of_peer { end.peer } else { end.local }
            }
            _ if of_peer => return fail(ENOTCONN),
            _ => socket.bound.unwrap_or(ANY),
        };
        self.write_address(name, address, length_address).map(|()| 0)
    }

    pub(crate) fn shutdown(&mut self, fd: i32, how: i32) -> Outcome {
        let (file, reads, writes) = (self.file_of_call(fd)?, how != SHUT_WR, how != SHUT_RD);
        let state = &mut self.socket_mut(file)?.state;
        ensure((SHUT_RD..=SHUT_RDWR).contains(&how), EINVAL)?;
        match *state {
            State::Unconnected => return fail(ENOTCONN),
            State::Udp(_) => return self.shut_udp(file, reads, writes),
            State::UnixListening { .. } if reads => {
                return unsupported("shutting a Unix socket that listens");
            }
            State::Listening { .. } if reads => {
                let listening = std::mem::replace(state, State::Unconnected);
                self.leave_state(listening);
            }
            State::Listening { .. } | State::UnixListening { .. } => {}
            // Shutting the input stops the peer's writes, and leaves what it has written.
            State::Paired(ends) => {
                for output in [ends.input.filter(|_| reads), ends.output.filter(|_| writes)] {
                    self.close_pipe_ends(PipeEnds { input: None, output });
                }
            }
            State::Connected { end: id, .. } => match self.end_at(id) {
                End { phase: Phase::Closed, .. } => return fail(ENOTCONN),
                End { phase: Phase::SynSent, .. } => self.abort(id, ECONNRESET),
                end => {
                    end.is_read_shut |= reads;
                    if writes {
                        end.shut_write();
                        self.flush(id);
                    }
                }
            },
        }
        self.notify(file, ALL_EVENTS);
        Ok(0)
    }

    pub(crate) fn close_socket(&mut self, file: FileId, node: NodeIndex, socket: Socket) {
        if let Some(address) = socket.bound {
            self.nodes[node].ports.release(address.port(), file);
        }
        self.release_unix_name(socket.unix);
        self.leave_state(socket.state);
    }

    fn leave_state(&mut self, state: State) {
        match state {
            State::Unconnected | State::Udp(_) => {}
            State::Listening { accepted, .. } => {
                for id in accepted {
                    self.end_at(id).owner = Owner::Nobody;
                    self.abort(id, 0);
                }
            }
            State::UnixListening { waiting, .. } => self.refuse_unix(waiting),
            State::Connected { end, .. } => self.disown(end),
            State::Paired(ends) => {
                let has_unread_input = self.unread_in_pipe(ends) > 0;
                if let Some(output) = ends.output.and_then(|id| self.pipes.get_mut(id)) {
                    output.is_reset = has_unread_input;
                }
                self.close_pipe_ends(ends);
            }
        }
    }
}
