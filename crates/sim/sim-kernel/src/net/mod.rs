//! TCP and UDP over IPv4 between nodes, and Unix stream sockets.
//!
//! Rules act on single packets, as on the real engine. So a cut loses acknowledgements too, and its heal delivers each
//! connection's last segments, so that TCP's back-off does not prolong it.

mod addresses;
mod capture;
mod connection;
mod info;
mod linger;
mod link;
mod options;
mod outage;
mod sent_pages;
mod setup;
mod streams;
mod tcp;
mod udp;
mod unix;
mod windows;

use std::collections::{BTreeMap, VecDeque};
use std::net::{Ipv4Addr, SocketAddrV4};

use sim_protocol::NodeIndex;

pub use self::addresses::{Ports, is_listening};
pub use self::capture::ConnectionAddresses;
pub use self::connection::EndId;
pub use self::link::Packet;
use crate::files::{FileId, PipeEnds};

#[derive(Default)]
pub struct Network {
    pub addresses: BTreeMap<Ipv4Addr, NodeIndex>,
    links: link::Links,
    ends: BTreeMap<EndId, connection::End>,
    connections_begun: u64,
    unix_names: BTreeMap<unix::Key, FileId>,
}

pub struct Socket {
    state: State,
    is_unix: bool,
    unix: unix::Unix,
    /// The address that it has in its node's [`Ports`].
    bound: Option<SocketAddrV4>,
    options: options::Options,
}

enum State {
    Unconnected,
    Listening {
        accepted: VecDeque<EndId>,
        backlog: usize,
    },
    /// `is_reported` once `connect` or `accept` has returned success.
    Connected {
        end: EndId,
        is_reported: bool,
    },
    /// With the sockets that `accept` will return.
    UnixListening {
        waiting: VecDeque<FileId>,
        backlog: usize,
    },
    Paired(PipeEnds),
    Udp(udp::Mailbox),
}
