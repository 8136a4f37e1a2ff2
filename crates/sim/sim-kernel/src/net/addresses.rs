//! Socket addresses in guests' memory, and which sockets have which ports.

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddrV4};
use std::ops::Range;

use libc::*;
use sim_protocol::NodeIndex;

use super::connection::{End, Phase};
use super::options::Options;
use super::{Socket, State};
use crate::Kernel;
use crate::abi::{Outcome, ensure};
use crate::clock::{Nanos, SECOND};
use crate::files::{FileId, Kind};

pub const ANY: SocketAddrV4 = SocketAddrV4::new(Ipv4Addr::UNSPECIFIED, 0);
const EPHEMERAL_PORTS: Range<u16> = 32768..61000;
/// A node's processes have no privilege, so they can't bind a lower one.
const FIRST_UNPRIVILEGED_PORT: u16 = 1024;
const TIME_WAIT: Nanos = 60 * SECOND;

/// Whether a socket has `SO_REUSEADDR`, and whether it has `SO_REUSEPORT`.
type Reuse = [bool; 2];

fn reuse(options: &Options) -> Reuse {
    [SO_REUSEADDR, SO_REUSEPORT].map(|name| options.get((SOL_SOCKET, name)) != 0)
}

fn overlap(one: Ipv4Addr, other: Ipv4Addr) -> bool {
    one == other || one.is_unspecified() || other.is_unspecified()
}

#[derive(Default)]
pub struct Ports {
    bound: BTreeMap<u16, Vec<(Ipv4Addr, FileId)>>,
    /// Until when the accepted connections that this node was the first to close keep their address, in TIME-WAIT.
    time_waits: BTreeMap<(SocketAddrV4, Reuse), Nanos>,
    next_ephemeral: u16,
}

impl Ports {
    /// Connections are told apart by their number, so one that still has this port does no harm.
    pub fn ephemeral(&mut self) -> Option<u16> {
        EPHEMERAL_PORTS.into_iter().find_map(|_| {
            self.next_ephemeral = (self.next_ephemeral + 1) % EPHEMERAL_PORTS.len() as u16;
            Some(EPHEMERAL_PORTS.start + self.next_ephemeral).filter(|port| !self.bound.contains_key(port))
        })
    }

    pub(super) fn begin_time_wait(&mut self, end: &End, now: Nanos) {
        self.time_waits.retain(|_, until| *until > now);
        self.time_waits.insert((end.local, reuse(&end.options)), now + TIME_WAIT);
    }

    pub fn end_time_waits(&mut self) {
        self.time_waits.clear();
    }

    pub fn release(&mut self, port: u16, file: FileId) {
        self.bound.entry(port).or_default().retain(|&(_, other)| other != file);
        self.bound.retain(|_, sockets| !sockets.is_empty());
    }
}

pub fn is_listening(socket: &Socket) -> bool {
    matches!(socket.state, State::Listening { .. })
}

impl Kernel {
    pub(super) fn read_address(&self, address: u64, length: u32) -> Outcome<SocketAddrV4> {
        ensure(length as usize >= size_of::<sockaddr_in>(), EINVAL)?;
        let [family, 0, high, low, a, b, c, d] = self.read_array(address)? else {
            return Err(EAFNOSUPPORT.into());
        };
        ensure(i32::from(family) == AF_INET, EAFNOSUPPORT)?;
        Ok(SocketAddrV4::new(Ipv4Addr::new(a, b, c, d), u16::from_be_bytes([high, low])))
    }

    pub(super) fn write_address(
        &mut self,
        value: SocketAddrV4,
        address: u64,
        length_address: u64,
    ) -> Outcome<()> {
        let bytes =
            [&[AF_INET as u8, 0][..], &value.port().to_be_bytes(), &value.ip().octets(), &[0; 8]].concat();
        self.write_raw_address(&bytes, address, length_address)
    }

    pub(super) fn write_raw_address(
        &mut self,
        bytes: &[u8],
        address: u64,
        length_address: u64,
    ) -> Outcome<()> {
        let room = self.read_u32(length_address)?;
        ensure(room as i32 >= 0, EINVAL)?;
        self.write_bytes(address, &bytes[..bytes.len().min(room as usize)])?;
        self.write_u32(length_address, bytes.len() as u32)
    }

    fn sockets_on(&self, node: NodeIndex, port: u16) -> impl Iterator<Item = (Ipv4Addr, FileId, &Socket)> {
        self.nodes[node].ports.bound.get(&port).into_iter().flatten().filter_map(|&(ip, file)| {
            match &self.files.get(file)?.kind {
                Kind::Socket(socket) => Some((ip, file, socket)),
                _ => None,
            }
        })
    }

    /// Fails if another socket's use of the address excludes this one's.
    pub(super) fn check_address_is_free(&self, file: FileId, address: SocketAddrV4) -> Outcome<()> {
        let socket = self.socket_in(file)?;
        let [reuses_address, reuses_port] = reuse(&socket.options);
        let conflicts = self.sockets_on(self.current.node, address.port()).any(|(ip, other_file, other)| {
            let [shares_address, shares_port] = reuse(&other.options);
            let may_share =
                reuses_port && shares_port || reuses_address && shares_address && !is_listening(other);
            other_file != file
                && other.is_udp() == socket.is_udp()
                && overlap(ip, *address.ip())
                && !may_share
        });
        ensure(!conflicts, EADDRINUSE)
    }

    /// Whether a connection that an earlier listener accepted keeps the address from this socket, as it does from a server
    /// that restarts with no `SO_REUSEADDR`.
    fn is_kept_by_connection(&self, socket: &Socket, address: SocketAddrV4) -> bool {
        let ends = self
            .ends_of(self.current.node)
            .filter(|(id, end)| id.is_accepted() && end.phase != Phase::Closed);
        let time_waits = self.node().ports.time_waits.iter().filter(|(_, until)| **until > self.now);
        let users =
            ends.map(|(_, end)| (end.local, reuse(&end.options))).chain(time_waits.map(|(user, _)| *user));
        let own = reuse(&socket.options);
        users
            .filter(|(local, _)| local.port() == address.port() && overlap(*local.ip(), *address.ip()))
            .any(|(_, theirs)| !(own[0] && theirs[0] || own[1] && theirs[1]))
    }

    pub(super) fn bind_to(&mut self, file: FileId, mut address: SocketAddrV4) -> Outcome<()> {
        let ip = *address.ip();
        ensure(ip.is_unspecified() || ip.is_loopback() || ip == self.node().spec.address, EADDRNOTAVAIL)?;
        ensure(
            matches!(
                self.socket_in(file)?,
                Socket { bound: None, state: State::Unconnected | State::Udp(_), .. }
            ),
            EINVAL,
        )?;
        if address.port() == 0 {
            address.set_port(self.node_mut().ports.ephemeral().ok_or(EADDRINUSE)?);
        } else {
            ensure(address.port() >= FIRST_UNPRIVILEGED_PORT, EACCES)?;
            let socket = self.socket_in(file)?;
            ensure(socket.is_udp() || !self.is_kept_by_connection(socket, address), EADDRINUSE)?;
        }
        self.check_address_is_free(file, address)?;
        self.node_mut().ports.bound.entry(address.port()).or_default().push((ip, file));
        self.socket_mut(file)?.bound = Some(address);
        Ok(())
    }

    /// Fills in what a sender has left unspecified in its own address and its peer's, and finds the peer's node.
    pub(super) fn route(
        &self,
        mut local: SocketAddrV4,
        mut peer: SocketAddrV4,
    ) -> ([SocketAddrV4; 2], Option<NodeIndex>) {
        if peer.ip().is_unspecified() {
            peer.set_ip(Ipv4Addr::LOCALHOST);
        }
        let is_loopback = peer.ip().is_loopback();
        if local.ip().is_unspecified() {
            local.set_ip(if is_loopback { Ipv4Addr::LOCALHOST } else { self.node().spec.address });
        }
        (
            [local, peer],
            if is_loopback {
                Some(self.current.node)
            } else {
                self.network.addresses.get(peer.ip()).copied()
            },
        )
    }

    /// Prefers a socket that names the address. Among those that share a port, `turn` chooses.
    pub(super) fn find_socket(
        &self,
        node: NodeIndex,
        address: SocketAddrV4,
        turn: u64,
        is_wanted: impl Fn(&Socket) -> bool,
    ) -> Option<FileId> {
        [*address.ip(), Ipv4Addr::UNSPECIFIED].into_iter().find_map(|wanted| {
            let sockets = self
                .sockets_on(node, address.port())
                .filter(|(ip, _, socket)| *ip == wanted && is_wanted(socket));
            let files: Vec<FileId> = sockets.map(|(_, file, _)| file).collect();
            Some(files[turn.checked_rem(files.len() as u64)? as usize])
        })
    }

    pub(crate) fn listening_ports(&self, node: NodeIndex) -> Vec<u16> {
        let ports = self.nodes[node].ports.bound.keys().copied();
        ports.filter(|&port| !self.listeners_on(node, port).is_empty()).collect()
    }

    pub(crate) fn listeners_on(&self, node: NodeIndex, port: u16) -> Vec<FileId> {
        self.sockets_on(node, port)
            .filter(|(.., socket)| is_listening(socket))
            .map(|(_, file, _)| file)
            .collect()
    }
}
