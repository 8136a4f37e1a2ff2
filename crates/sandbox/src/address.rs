//! Where everyone is on a run's private network.
//!
//! Addresses follow from numbers, so machines need not agree on anything more. They lie in
//! 198.18.0.0/15, which is reserved for testing and so can't be mistaken for a real host.

use std::fmt;
use std::net::Ipv4Addr;

use history::NodeId;
use serde::{Deserialize, Serialize};

/// The most nodes that a run can have.
pub const MAX_NODES: u16 = 1024;

/// A namespace from which a driver or the nemesis reaches the store. Unique in its run, and below 65,000.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ClientId(pub u16);

/// `n1` is 198.18.0.1.
pub fn node_address(node: NodeId) -> Ipv4Addr {
    let [high, low] = node.0.wrapping_add(1).to_be_bytes();
    Ipv4Addr::new(198, 18, high, low)
}

/// The first client is 198.19.0.1.
pub fn client_address(client: ClientId) -> Ipv4Addr {
    let [high, low] = client.0.wrapping_add(1).to_be_bytes();
    Ipv4Addr::new(198, 19, high, low)
}

impl fmt::Display for ClientId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "c{}", u32::from(self.0) + 1)
    }
}
