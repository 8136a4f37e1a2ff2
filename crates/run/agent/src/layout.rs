//! Which machine hosts which part of a run's private network.

use std::collections::BTreeSet;
use std::net::SocketAddrV4;

use coordination::{Dir, Key, Machine};
use history::{NodeId, Time};
use plan::Topology;
use sandbox::{ClientId, Peer};
use serde::{Deserialize, Serialize};

/// The store's members and their builds, once an operator action has changed them. Only the nemesis writes it.
pub const TOPOLOGY: Key<Topology> = Key::new("topology");

/// The nodes that get no final reads, since they did not survive the incident that ended the segment.
pub const LOST_NODES: Key<BTreeSet<NodeId>> = Key::new("lost-nodes");
/// The nemesis writes each restore here before it touches a node.
pub const RESTORES: Key<results::journal::RestoreLog> = Key::new("faults/restores");
/// A restore begins only once every live driver has acknowledged its notice.
pub const RESTORE_NOTICE: Key<results::journal::RestoreNotice> = Key::new("faults/restore-notice");
/// The number of the last notice that each driver has acknowledged, by role name.
pub const RESTORE_ACKS: coordination::Dir<usize> = coordination::Dir::new("faults/restore-acks");
/// By driver, the last notice for which it read all its old keys.
pub const RESTORE_READS: coordination::Dir<usize> = coordination::Dir::new("faults/restore-reads");
/// The number of the run's segment, from its second on. Once this is written, an agent that is asked to admit the run gives
/// it a new sandbox.
pub const SEGMENT: Key<usize> = Key::new("segment");

/// A node's last exits, which its agent commits so that they outlive the machine.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CommittedExits {
    pub exits: Vec<results::Exit>,
    /// The exits' ages were read no earlier than this.
    pub read_after: Time,
}

impl CommittedExits {
    pub fn key(node: NodeId) -> Key<CommittedExits> {
        Dir::new("faults/exits").key(node)
    }
}

/// The machines of a run, and what each hosts. The controller writes it before it launches any role. Nodes
/// move only between segments. Clients come and go with their roles, and a lost machine is dropped unless it hosted nodes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Layout {
    pub places: Vec<Place>,
}

/// One machine of a run.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Place {
    pub machine: Machine,
    /// `None` if the whole run is on this machine.
    pub tunnel: Option<SocketAddrV4>,
    pub nodes: Vec<NodeId>,
    pub clients: Vec<ClientId>,
}

impl Layout {
    pub const KEY: Key<Layout> = Key::new("layout");

    /// The peers to which the given machine must be connected.
    pub fn peers_of(&self, place: &Place) -> Vec<Peer> {
        let peer = |other: &Place| {
            Some(Peer { tunnel: other.tunnel?, nodes: other.nodes.clone(), clients: other.clients.clone() })
        };
        self.places.iter().filter(|other| other.machine.name != place.machine.name).filter_map(peer).collect()
    }
}
