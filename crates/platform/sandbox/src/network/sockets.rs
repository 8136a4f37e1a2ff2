//! Lists and aborts the TCP sockets of a network namespace, through `sock_diag`.
//!
//! Listeners have a small table of their own, and a query for them reads no other. `/proc/net/tcp` also walks the whole
//! host's table of connections, which takes tens of milliseconds on a large machine.

use std::net::{Ipv6Addr, SocketAddrV4};

use anyhow::{Context, Result};
use nix::errno::Errno;
use nix::sys::socket::SockProtocol;

use super::netlink::{Attributes, Message, Netlink, field};
use super::outage::Connection;
use crate::address::Endpoint;

const SOCK_DIAG_BY_FAMILY: u16 = 20;
const SOCK_DESTROY: u16 = 21;

/// A set of TCP states.
#[derive(Clone, Copy)]
#[repr(u32)]
pub enum States {
    Established = 1 << 1,
    Listening = 1 << 10,
    Any = u32::MAX,
}

pub struct SocketTable(Netlink);

/// A TCP socket, as `struct inet_diag_msg` has it.
pub struct Socket {
    family: u8,
    /// A `struct inet_diag_sockid`, whose cookie tells it from a later socket with the same addresses.
    id: [u8; 48],
    pub inode: u32,
}

impl SocketTable {
    /// Opens the table of the calling thread's namespace.
    pub fn open() -> Result<SocketTable> {
        Ok(SocketTable(Netlink::open(SockProtocol::NetlinkSockDiag)?))
    }

    pub fn list(&mut self, states: States) -> Result<Vec<Socket>> {
        let mut sockets = Vec::new();
        for family in [libc::AF_INET as u8, libc::AF_INET6 as u8] {
            let all = Socket { family, id: [0; 48], inode: 0 }.request(states);
            let replies = (self.0.send(&[Message::new(SOCK_DIAG_BY_FAMILY, libc::NLM_F_DUMP as u16, all)]))
                .context("cannot list sockets: the kernel needs CONFIG_INET_DIAG")?;
            for reply in replies {
                sockets.push(Socket {
                    family,
                    id: field(&reply, 4)?,
                    inode: u32::from_ne_bytes(field(&reply, 68)?),
                });
            }
        }
        Ok(sockets)
    }

    pub fn has(&mut self, socket: &Socket) -> bool {
        self.ask(socket, SOCK_DIAG_BY_FAMILY).is_ok()
    }

    /// False if the socket had closed already.
    pub fn abort(&mut self, socket: &Socket) -> Result<bool> {
        match self.ask(socket, SOCK_DESTROY) {
            Ok(()) => Ok(true),
            Err(Errno::ENOENT | Errno::ESTALE) => Ok(false),
            Err(error) => {
                Err(error).context("cannot abort a socket: the kernel needs CONFIG_INET_DIAG_DESTROY")
            }
        }
    }

    fn ask(&mut self, socket: &Socket, command: u16) -> nix::Result<()> {
        self.0.send(&[Message::new(command, 0, socket.request(States::Established))]).map(drop)
    }
}

impl Socket {
    pub fn ports(&self) -> (u16, u16) {
        (u16::from_be_bytes([self.id[0], self.id[1]]), u16::from_be_bytes([self.id[2], self.id[3]]))
    }

    /// `None` if the connection stays within the node, where no network could reset it.
    pub fn peer(&self) -> Option<Endpoint> {
        let Connection { local, remote } = self.connection()?;
        Endpoint::at(remote.ip().octets()).filter(|_| remote.ip() != local.ip())
    }

    /// `None` unless it is over IPv4.
    pub fn connection(&self) -> Option<Connection> {
        let address = |offset| match i32::from(self.family) {
            libc::AF_INET => field::<4>(&self.id, offset).ok(),
            _ => Some(Ipv6Addr::from(field::<16>(&self.id, offset).ok()?).to_ipv4_mapped()?.octets()),
        };
        let end = |offset, port| Some(SocketAddrV4::new(address(offset)?.into(), port));
        Some(Connection { local: end(4, self.ports().0)?, remote: end(20, self.ports().1)? })
    }

    /// A `struct inet_diag_req_v2`. Only a list is limited to the `states`.
    fn request(&self, states: States) -> Attributes {
        Attributes::after(&[
            &[self.family, libc::IPPROTO_TCP as u8, 0, 0],
            &(states as u32).to_ne_bytes(),
            &self.id,
        ])
    }
}
