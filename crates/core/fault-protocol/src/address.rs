//! The addresses on a run's private network.
//!
//! Addresses are computed from node and client numbers, so machines need not coordinate. They lie in
//! 198.18.0.0/15, which is reserved for testing and so can't be mistaken for a real host.

use std::fmt;
use std::net::Ipv4Addr;

use history::NodeId;
use serde::{Deserialize, Serialize};

use crate::Party;

/// The most nodes that a run can have.
pub const MAX_NODES: u16 = 1024;

/// How the address of every node begins, and that of every client.
pub const NODE_PREFIX: [u8; 2] = [198, 18];
pub const CLIENT_PREFIX: [u8; 2] = [198, 19];

/// A namespace from which a driver or the nemesis reaches the store. Unique in its run, and below 65,000.
/// The first is at 198.19.0.1.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ClientId(pub u16);

/// Anything with an address on the private network.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Endpoint {
    Node(NodeId),
    Client(ClientId),
}

/// `n1` is 198.18.0.1.
pub fn node_address(node: NodeId) -> Ipv4Addr {
    Endpoint::Node(node).address()
}

impl Endpoint {
    pub fn address(self) -> Ipv4Addr {
        let ([a, b], number) = match self {
            Endpoint::Node(node) => (NODE_PREFIX, node.0),
            Endpoint::Client(client) => (CLIENT_PREFIX, client.0),
        };
        let [c, d] = number.wrapping_add(1).to_be_bytes();
        Ipv4Addr::new(a, b, c, d)
    }

    pub fn at(address: [u8; 4]) -> Option<Endpoint> {
        let [a, b, c, d] = address;
        let number = u16::from_be_bytes([c, d]).checked_sub(1)?;
        match [a, b] {
            NODE_PREFIX => Some(Endpoint::Node(NodeId(number))),
            CLIENT_PREFIX => Some(Endpoint::Client(ClientId(number))),
            _ => None,
        }
    }

    pub fn party(self) -> Party {
        match self {
            Endpoint::Node(node) => Party::Node(node),
            Endpoint::Client(_) => Party::Clients,
        }
    }
}

impl From<Endpoint> for Party {
    fn from(endpoint: Endpoint) -> Party {
        endpoint.party()
    }
}

impl fmt::Display for Endpoint {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Endpoint::Node(node) => node.fmt(f),
            Endpoint::Client(client) => client.fmt(f),
        }
    }
}

impl fmt::Display for ClientId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "c{}", u32::from(self.0) + 1)
    }
}
