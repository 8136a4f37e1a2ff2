//! A node's network while the node has no power.
//!
//! A kill closes a store's sockets, and the kernel tells each peer. A machine that loses power tells nobody, answers nothing
//! while it is off, and comes back with no sockets. So a firewall in the node's own namespace drops all that it sends, from
//! just before the kill until the next start, and whatever sockets the kill leaves are destroyed behind it.
//!
//! A peer learns of the loss when it next sends, as in life. TCP doubles the time between retransmissions, so the node answers
//! at its return each segment that came while it was off, as if that had been delayed. An idle connection of another node
//! stays half open for 2 s more, and is then [probed](super::half_open). A real machine takes so long to boot that its peers' keepalives do that,
//! and a store must not be blamed for a wait that only an instant boot leaves.
//!
//! How a client copes says nothing of the store. So its idle connections are reset at the return too, and its new ones are
//! refused meanwhile. Otherwise every worker would soon be waiting to connect, and the fault would meet no load.

use std::collections::BTreeMap;
use std::io::Read;
use std::net::{Ipv4Addr, SocketAddrV4, TcpListener, TcpStream};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};

use anyhow::{Context, Result};
use nix::sys::socket::{self, AddressFamily, MsgFlags, SockFlag, SockProtocol, SockType, SockaddrIn};

use super::half_open::HalfOpen;
use super::links::{Link, Links};
use super::netlink::field;
use super::nftables::{Family, Field, Nftables, Steps, Transaction};
use super::{echo, reset};
use crate::address::{CLIENTS, Endpoint};
use crate::namespace::NetworkNamespace;

/// The first link of every namespace.
const LOOPBACK: Link = Link(1);
/// Beyond this many connections, a peer waits for its own next retransmission.
const MAX_OWED: usize = 100_000;
/// Segments read before init looks at its other work.
const BURST: usize = 256;
/// A peer answers a segment that is outside its window with an acknowledgement, which the node's kernel resets. A new
/// connection between the same ports ignores it.
pub(super) const PROBE: Segment = Segment { sequence: 0, acknowledged: 0, flags: ACK };
const SYN: u8 = 0x02;
pub(super) const RST: u8 = 0x04;
const ACK: u8 = 0x10;
// In an IPv4 packet that has no options.
const PROTOCOL: Field = Field::Ip(9);
const DESTINATION: Field = Field::Ip(16);
const SOURCE_PORT: Field = Field::Ip(20);
const TCP_SEQUENCE: Field = Field::Ip(24);
const TCP_FLAGS: Field = Field::Ip(33);

/// Acts on the network namespace of the thread that calls it.
pub struct Outage {
    /// Gets a copy of each TCP segment that arrives.
    raw: OwnedFd,
    /// What to send at the node's return.
    owed: BTreeMap<Connection, Segment>,
    with_nodes: Vec<Connection>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Connection {
    pub local: SocketAddrV4,
    pub remote: SocketAddrV4,
}

#[derive(Clone, Copy)]
pub(super) struct Segment {
    sequence: u32,
    acknowledged: u32,
    flags: u8,
}

/// Drops all that the node sends from now on, except for the tester's probes and the refusal of its clients. Closing the result may take milliseconds, so
/// keep it until the store has been killed.
pub fn silence() -> Result<Nftables> {
    let mut transaction = Transaction::default();
    let chain = transaction.output_chain();
    let is_udp = Steps::ipv4_packets().bytes_are(PROTOCOL, &[libc::IPPROTO_UDP as u8]);
    transaction.rule(&chain, is_udp.bytes_are(SOURCE_PORT, &echo::PORT.to_be_bytes()).accept());
    // Only the answer to a SYN is a reset with no sequence number.
    let is_tcp = Steps::ipv4_packets().bytes_are(PROTOCOL, &[libc::IPPROTO_TCP as u8]);
    let is_refusal = is_tcp.bytes_are(TCP_FLAGS, &[RST | ACK]).bytes_are(TCP_SEQUENCE, &[0; 4]);
    transaction.rule(&chain, is_refusal.bytes_are(DESTINATION, &CLIENTS).accept());
    transaction.rule(&chain, Steps::all().leaving_by_link(LOOPBACK).accept());
    transaction.rule(&chain, Steps::all().discard());
    commit(transaction).context("cannot silence the node: the kernel needs nftables, with its inet family")
}

pub fn can_destroy_closed_sockets() -> Result<bool> {
    NetworkNamespace::new()?.within(|| {
        Links::open()?.bring_up("lo")?;
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
        let mut client = TcpStream::connect(listener.local_addr()?)?;
        drop((listener.accept()?, listener));
        // The end that closed first is left in TIME_WAIT.
        client.read_to_end(&mut Vec::new())?;
        drop(client);
        Ok(reset::destroy_all()?.1.is_empty())
    })
}

fn commit(transaction: Transaction) -> nix::Result<Nftables> {
    let mut nftables = Nftables::open()?;
    nftables.commit(transaction).map(|_| nftables)
}

impl Outage {
    /// Call it once the node is [silent](silence). `earlier` is an outage that has not ended.
    pub fn begin(earlier: Option<Outage>) -> Result<Outage> {
        let (owed, with_nodes) = earlier.map(|outage| (outage.owed, outage.with_nodes)).unwrap_or_default();
        Ok(Outage { raw: raw_socket()?, owed, with_nodes })
    }

    /// Call it once the store is dead. Returns the local port of each socket that the kernel would not destroy.
    pub fn destroy_sockets(&mut self) -> Result<Vec<u16>> {
        let (connections, surviving_sockets) = reset::destroy_all()?;
        let is_of_client =
            |it: &Connection| matches!(Endpoint::at(it.remote.ip().octets()), Some(Endpoint::Client(_)));
        let (with_clients, with_nodes): (Vec<_>, Vec<_>) = connections.into_iter().partition(is_of_client);
        self.owed.extend(with_clients.into_iter().map(|connection| (connection, PROBE)));
        self.with_nodes.extend(with_nodes);
        Ok(surviving_sockets)
    }

    /// Call it when this is readable.
    pub fn note_segments(&mut self) {
        let mut headers = [0; 80];
        for _ in 0..BURST {
            let Ok(length) = socket::recv(self.raw.as_raw_fd(), &mut headers, MsgFlags::empty()) else {
                return;
            };
            let reset = reset_for(&headers[..length]).filter(|_| self.owed.len() < MAX_OWED);
            self.owed.extend(reset);
        }
    }

    pub fn end(mut self, half_open: &mut HalfOpen) -> Result<()> {
        self.note_segments();
        let mut transaction = Transaction::default();
        transaction.clear(Family::Inet);
        let _nftables = commit(transaction).context("cannot reconnect the node")?;
        for (connection, segment) in self.owed {
            segment.send(&self.raw, connection);
        }
        half_open.add(self.with_nodes);
        Ok(())
    }
}

pub(super) fn raw_socket() -> Result<OwnedFd> {
    let flags = SockFlag::SOCK_CLOEXEC | SockFlag::SOCK_NONBLOCK;
    socket::socket(AddressFamily::Inet, SockType::Raw, flags, SockProtocol::Tcp)
        .context("cannot open a raw socket")
}

impl AsFd for Outage {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.raw.as_fd()
    }
}

/// The connection of an IPv4 packet that has arrived, and its TCP segment.
pub(super) fn split_segment(packet: &[u8]) -> Option<(Connection, &[u8])> {
    let tcp = packet.get(usize::from(packet.first()? & 0xf) * 4..)?;
    let end = |address, port| {
        Some(SocketAddrV4::new(
            field::<4>(packet, address).ok()?.into(),
            u16::from_be_bytes(field(tcp, port).ok()?),
        ))
    };
    Some((Connection { local: end(16, 2)?, remote: end(12, 0)? }, tcp))
}

/// What a machine with no sockets answers to this IPv4 packet, by section 3.5.2 of RFC 9293.
fn reset_for(packet: &[u8]) -> Option<(Connection, Segment)> {
    let (connection, tcp) = split_segment(packet)?;
    let number = |offset| field(tcp, offset).ok().map(u32::from_be_bytes);
    Endpoint::at(connection.remote.ip().octets())
        .filter(|_| connection.remote.ip() != connection.local.ip())?;
    let reset = match tcp.get(13)? & (SYN | RST | ACK) {
        SYN => Segment { sequence: 0, acknowledged: number(4)?.wrapping_add(1), flags: RST | ACK },
        flags if flags & (RST | ACK) == ACK => Segment { sequence: number(8)?, acknowledged: 0, flags: RST },
        _ => return None,
    };
    Some((connection, reset))
}

impl Segment {
    /// If it is lost, the peer retransmits or is probed again.
    pub(super) fn send(self, raw: &OwnedFd, connection: Connection) {
        let to = SockaddrIn::from(SocketAddrV4::new(*connection.remote.ip(), 0));
        let _ = socket::sendto(raw.as_raw_fd(), &self.encode(connection), &to, MsgFlags::empty());
    }

    fn encode(self, Connection { local, remote }: Connection) -> Vec<u8> {
        const LENGTH: u8 = 20;
        let mut header = [
            &local.port().to_be_bytes()[..],
            &remote.port().to_be_bytes(),
            &self.sequence.to_be_bytes(),
            &self.acknowledged.to_be_bytes(),
            &[(LENGTH / 4) << 4, self.flags, 0, 0, 0, 0, 0, 0],
        ]
        .concat();
        let addresses = [local.ip(), remote.ip()].map(Ipv4Addr::octets);
        let covered = [addresses.as_flattened(), &[0, libc::IPPROTO_TCP as u8, 0, LENGTH], &header].concat();
        let sum: u32 = covered.chunks(2).map(|word| u32::from(u16::from_be_bytes([word[0], word[1]]))).sum();
        let folded = (0..2).fold(sum, |sum, _| (sum & 0xffff) + (sum >> 16));
        header[16..18].copy_from_slice(&(!(folded as u16)).to_be_bytes());
        header
    }
}
