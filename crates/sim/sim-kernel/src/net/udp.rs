//! UDP between two addresses, with no broadcast or multicast. The C library also connects such a socket to choose among addresses.

use std::collections::VecDeque;
use std::net::{Ipv4Addr, SocketAddrV4};

use libc::*;
use sim_protocol::NodeIndex;

use super::addresses::ANY;
use super::link::{Packet, Payload};
use super::{Socket, State};
use crate::Kernel;
use crate::abi::{Outcome, ensure, fail, unsupported};
use crate::files::{
    ALL_EVENTS, ERROR, Events, FileId, HANGUP, PEER_HAS_SHUT, READABLE, Transfer, WRITABLE, events_if,
};

const MAX_BYTES: usize = 65507;
/// About what Linux charges to a receive buffer for each datagram, beside its bytes.
const OVERHEAD_BYTES: usize = 768;

pub struct Datagram {
    pub from: SocketAddrV4,
    pub to: SocketAddrV4,
    pub bytes: Vec<u8>,
    /// It is ICMP's answer that nothing has the port `from`.
    pub is_refusal: bool,
}

#[derive(Default)]
pub struct Mailbox {
    /// The local address and the peer's, once the socket is connected.
    pub route: Option<[SocketAddrV4; 2]>,
    queue: VecDeque<Datagram>,
    charged_bytes: usize,
    pub error: i32,
    is_read_shut: bool,
    is_write_shut: bool,
}

impl Mailbox {
    pub fn readiness(&self) -> Events {
        WRITABLE
            | events_if(!self.queue.is_empty(), READABLE)
            | events_if(self.is_read_shut, READABLE | PEER_HAS_SHUT)
            | events_if(self.is_read_shut && self.is_write_shut, HANGUP)
            | events_if(self.error != 0, ERROR)
    }

    pub fn next_length(&self) -> usize {
        self.queue.front().map_or(0, |datagram| datagram.bytes.len())
    }

    fn take_error(&mut self) -> Outcome<()> {
        let error = std::mem::take(&mut self.error);
        ensure(error == 0, error)
    }
}

impl Socket {
    pub(super) fn is_udp(&self) -> bool {
        matches!(self.state, State::Udp(_))
    }
}

impl Kernel {
    pub(super) fn mailbox(&mut self, file: FileId) -> Outcome<&mut Mailbox> {
        if let State::Udp(mailbox) = &mut self.socket_mut(file)?.state {
            Ok(mailbox)
        } else {
            fail(EOPNOTSUPP)
        }
    }

    /// Gives the socket a port if it has none, and returns both ends' addresses and the peer's node.
    fn route_datagram(
        &mut self,
        file: FileId,
        peer: SocketAddrV4,
    ) -> Outcome<([SocketAddrV4; 2], Option<NodeIndex>)> {
        if peer.ip().is_multicast() || *peer.ip() == Ipv4Addr::BROADCAST {
            return unsupported("multicast or broadcast");
        }
        if self.socket_in(file)?.bound.is_none() {
            self.bind_to(file, ANY)?;
        }
        Ok(self.route(self.socket_in(file)?.bound.unwrap_or(ANY), peer))
    }

    pub(super) fn connect_udp(&mut self, file: FileId, address: u64, length: u32) -> Outcome {
        let dissolves = length >= 2 && self.read_array(address)? == [AF_UNSPEC as u8, 0];
        let route = if dissolves {
            None
        } else {
            Some(self.route_datagram(file, self.read_address(address, length)?)?.0)
        };
        self.mailbox(file)?.route = route;
        Ok(0)
    }

    /// As in Linux, it takes effect even where it fails.
    pub(super) fn shut_udp(&mut self, file: FileId, reads: bool, writes: bool) -> Outcome {
        self.notify(file, ALL_EVENTS);
        let mailbox = self.mailbox(file)?;
        mailbox.is_read_shut |= reads;
        mailbox.is_write_shut |= writes;
        ensure(mailbox.route.is_some(), ENOTCONN).map(|()| 0)
    }

    pub(super) fn send_datagram(&mut self, transfer: &Transfer, to: Option<SocketAddrV4>) -> Outcome {
        if transfer.flags & MSG_MORE != 0 {
            return unsupported("MSG_MORE on a UDP socket");
        }
        let (length, mailbox) = (transfer.buffers.length(), self.mailbox(transfer.file)?);
        let to = to.or(mailbox.route.map(|[_, peer]| peer)).ok_or(EDESTADDRREQ)?;
        ensure(length <= MAX_BYTES, EMSGSIZE).and(ensure(to.port() != 0, EINVAL))?;
        mailbox.take_error().and(ensure(!mailbox.is_write_shut, EPIPE))?;
        let (([from, to], node), bytes) =
            (self.route_datagram(transfer.file, to)?, self.gather(&transfer.buffers, 0, length)?);
        if let Some(node) = node {
            let payload = Payload::Udp(Datagram { from, to, bytes, is_refusal: false });
            self.transmit(Packet { from: self.current.node, to: node, payload });
        }
        Ok(length as u64)
    }

    pub(super) fn deliver_datagram(&mut self, sender: NodeIndex, node: NodeIndex, datagram: Datagram) {
        let Datagram { from, to, is_refusal, .. } = datagram;
        let takes_it = |socket: &Socket| match &socket.state {
            State::Udp(mailbox) => mailbox.route.map_or(!is_refusal, |[_, peer]| peer == from),
            _ => false,
        };
        let Some(file) = self.find_socket(node, to, from.port().into(), takes_it) else {
            if !is_refusal {
                let payload =
                    Payload::Udp(Datagram { from: to, to: from, bytes: Vec::new(), is_refusal: true });
                self.transmit(Packet { from: node, to: sender, payload });
            }
            return;
        };
        let Ok(Socket { state: State::Udp(mailbox), options, .. }) = self.socket_mut(file) else { return };
        if is_refusal {
            mailbox.error = ECONNREFUSED;
        } else if mailbox.charged_bytes <= options.get((SOL_SOCKET, SO_RCVBUF)) as usize {
            mailbox.charged_bytes += datagram.bytes.len() + OVERHEAD_BYTES;
            mailbox.queue.push_back(datagram);
        }
        self.notify(file, if is_refusal { ERROR } else { READABLE });
    }

    /// Returns the datagram's whole length, which may exceed the buffers', and its sender.
    pub(super) fn receive_datagram(&mut self, transfer: &Transfer) -> Outcome<(usize, Option<SocketAddrV4>)> {
        let may_wait = transfer.may_wait() && self.files[transfer.file].flags & O_NONBLOCK == 0;
        let mailbox = self.mailbox(transfer.file)?;
        mailbox.take_error()?;
        let Some(Datagram { from, bytes, .. }) = mailbox.queue.front() else {
            return match mailbox.is_read_shut && may_wait {
                true => Ok((0, None)),
                false => {
                    self.wait_for_file(transfer.file, may_wait, self.timeout_of(transfer.file, SO_RCVTIMEO))
                }
            };
        };
        let (from, length, taken) =
            (*from, bytes.len(), bytes[..bytes.len().min(transfer.buffers.length())].to_vec());
        if transfer.flags & MSG_PEEK == 0 {
            mailbox.queue.pop_front();
            mailbox.charged_bytes -= length + OVERHEAD_BYTES;
        }
        self.scatter(&transfer.buffers, 0, &taken).map(|()| (length, Some(from)))
    }
}
