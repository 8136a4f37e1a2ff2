//! Resets a node's TCP connections, as a firewall that has lost its state or a restarted proxy would.
//!
//! The kernel aborts each socket, which drops what was buffered at this end and sends the other end an RST.
//! A firewall rule that rejects with a reset would reach only a sender, and so never an idle connection.

use std::io::{ErrorKind, Read};
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddrV4, TcpListener, TcpStream};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use history::count;
use nix::errno::Errno;
use nix::sys::socket::SockProtocol;

use super::netlink::{Attributes, Message, Netlink, field};
use super::outage::Connection;
use crate::address::Endpoint;
use crate::{Evidence, Resets};

const SOCK_DIAG_BY_FAMILY: u16 = 20;
const SOCK_DESTROY: u16 = 21;
/// Sets of TCP states.
const ESTABLISHED: u32 = 1 << 1;
const ANY_STATE: u32 = u32::MAX;
/// Listing sockets walks a table that the whole host shares, which takes milliseconds.
const MIN_INTERVAL: Duration = Duration::from_millis(20);
/// Loopback delivers the RST before the kernel returns, unless it defers its interrupts to a thread.
const CANARY_TIMEOUT: Duration = Duration::from_secs(1);

/// A TCP socket, as `struct inet_diag_msg` has it.
struct Socket {
    family: u8,
    /// A `struct inet_diag_sockid`, whose cookie tells it from a later socket with the same addresses.
    id: [u8; 48],
}

/// Acts on the network namespace of the thread that calls it.
#[derive(Default)]
pub struct Resetter {
    /// The fault in force, and when it next resets connections.
    repeating: Option<(Resets, Instant)>,
    /// How many of the store's own connections were aborted since the fault was last injected.
    aborted: u64,
}

impl Resetter {
    pub fn start(&mut self, resets: Resets) -> Result<Evidence> {
        ensure!(resets.every >= MIN_INTERVAL, "connections can be reset at most every {MIN_INTERVAL:?}");
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
        let mut canary = TcpStream::connect(listener.local_addr()?)?;
        let _accepted = listener.accept()?;
        self.aborted = 0;
        let survivors =
            self.reset(resets, Some((listener.local_addr()?.port(), canary.local_addr()?.port())))?;

        canary.set_read_timeout(Some(CANARY_TIMEOUT))?;
        Ok(if !canary.read(&mut [0]).is_err_and(|error| error.kind() == ErrorKind::ConnectionReset) {
            Evidence::unconfirmed("the far end of a canary connection got no reset")
        } else if survivors > 0 {
            Evidence::unconfirmed(format!("the store still has {}", count(survivors, "connection")))
        } else {
            Evidence::confirmed("the far end of a canary connection got a reset")
        })
    }

    pub fn stop(&mut self) -> Evidence {
        self.repeating = None;
        Evidence::confirmed("no more connections are reset")
    }

    /// Whether the store has lost any connection.
    pub fn probe(&self) -> Evidence {
        Evidence {
            confirmed: self.aborted > 0,
            detail: format!("the store lost {}", count(self.aborted, "connection")),
        }
    }

    pub fn next_reset(&self) -> Option<Instant> {
        self.repeating.map(|(_, due)| due)
    }

    pub fn reset_if_due(&mut self) -> Result<()> {
        let due = self.repeating.take_if(|(_, due)| *due <= Instant::now());
        due.map_or(Ok(()), |(resets, _)| self.reset(resets, None).map(drop))
    }

    /// Resets the chosen connections, and the socket with the local and remote ports `canary`. Returns how
    /// many sockets survived.
    fn reset(&mut self, resets: Resets, canary: Option<(u16, u16)>) -> Result<u64> {
        let mut diag = Netlink::open(SockProtocol::NetlinkSockDiag)?;
        let mut survivors = 0;
        for socket in
            list(&mut diag, ESTABLISHED).context("cannot list sockets: the kernel needs CONFIG_INET_DIAG")?
        {
            let is_victim = socket.peer().is_some_and(|peer| match peer {
                Endpoint::Node(_) => resets.of_nodes,
                Endpoint::Client(_) => resets.of_clients,
            });
            if (is_victim || Some(socket.ports()) == canary) && socket.abort(&mut diag)? {
                let survived = socket.ask(&mut diag, SOCK_DIAG_BY_FAMILY).is_ok();
                survivors += u64::from(survived);
                self.aborted += u64::from(is_victim && !survived);
            }
        }
        self.repeating = Instant::now().checked_add(resets.every).map(|due| (resets, due));
        Ok(survivors)
    }
}

/// Destroys every TCP socket in the calling thread's namespace, whatever its state. Returns the connections that there were,
/// and how many sockets are left. A kernel without `CONFIG_INET_DIAG_DESTROY` leaves them all.
pub fn destroy_all() -> Result<(Vec<Connection>, u64)> {
    let mut diag = Netlink::open(SockProtocol::NetlinkSockDiag)?;
    let sockets =
        list(&mut diag, ANY_STATE).context("cannot list sockets: the kernel needs CONFIG_INET_DIAG")?;
    let left = sockets.iter().filter(|socket| socket.abort(&mut diag).is_err()).count();
    Ok((sockets.iter().filter_map(Socket::connection).collect(), left as u64))
}

fn list(diag: &mut Netlink, states: u32) -> nix::Result<Vec<Socket>> {
    let mut sockets = Vec::new();
    for family in [libc::AF_INET as u8, libc::AF_INET6 as u8] {
        let all = Socket { family, id: [0; 48] }.request(states);
        let replies = diag.send(&[Message::new(SOCK_DIAG_BY_FAMILY, libc::NLM_F_DUMP as u16, all)])?;
        // The reply that ends the list is too short to be a socket.
        sockets.extend(replies.iter().filter_map(|reply| Some(Socket { family, id: field(reply, 4).ok()? })));
    }
    Ok(sockets)
}

impl Socket {
    fn ports(&self) -> (u16, u16) {
        (u16::from_be_bytes([self.id[0], self.id[1]]), u16::from_be_bytes([self.id[2], self.id[3]]))
    }

    /// `None` if the connection stays within the node, where no network could reset it.
    fn peer(&self) -> Option<Endpoint> {
        let Connection { local, remote } = self.connection()?;
        Endpoint::at(remote.ip().octets()).filter(|_| remote.ip() != local.ip())
    }

    /// `None` unless it is over IPv4.
    fn connection(&self) -> Option<Connection> {
        let address = |offset| match i32::from(self.family) {
            libc::AF_INET => field::<4>(&self.id, offset).ok(),
            _ => Some(Ipv6Addr::from(field::<16>(&self.id, offset).ok()?).to_ipv4_mapped()?.octets()),
        };
        let end = |offset, port| Some(SocketAddrV4::new(address(offset)?.into(), port));
        Some(Connection { local: end(4, self.ports().0)?, remote: end(20, self.ports().1)? })
    }

    /// False if it had closed already.
    fn abort(&self, diag: &mut Netlink) -> Result<bool> {
        match self.ask(diag, SOCK_DESTROY) {
            Ok(()) => Ok(true),
            Err(Errno::ENOENT | Errno::ESTALE) => Ok(false),
            Err(error) => {
                Err(error).context("cannot abort a socket: the kernel needs CONFIG_INET_DIAG_DESTROY")
            }
        }
    }

    fn ask(&self, diag: &mut Netlink, command: u16) -> nix::Result<()> {
        diag.send(&[Message::new(command, 0, self.request(ESTABLISHED))]).map(drop)
    }

    /// A `struct inet_diag_req_v2`. Only a list is limited to the `states`.
    fn request(&self, states: u32) -> Attributes {
        Attributes::after(&[&[self.family, libc::IPPROTO_TCP as u8, 0, 0], &states.to_ne_bytes(), &self.id])
    }
}
