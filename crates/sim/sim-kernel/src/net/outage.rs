//! What a node's peers are told when it returns from a power loss, as on the real engine.
//!
//! TCP doubles the time between retransmissions, so a peer that waits for the node is answered at once, as if its last segment
//! had been delayed. A real machine takes so long to boot that its peers' keepalives end their idle connections, and a store
//! must not be blamed for a wait that only an instant boot leaves.

use fault_protocol::Party;
use sim_protocol::NodeIndex;

use super::connection::{EndId, Phase};
use super::link::{Packet, Payload, Segment};
use crate::Kernel;
use crate::clock::{Nanos, SECOND};
use crate::timers::Timer;

/// How long an idle connection of another node stays half open.
const HALF_OPEN_TIME: Nanos = 2 * SECOND;
/// A partition may drop a reset, so it is repeated.
const REPEAT_INTERVAL: Nanos = SECOND;
const REPEATS: u8 = 120;

impl Kernel {
    pub(crate) fn set_outage(&mut self, node: NodeIndex, is_off: bool) {
        if !std::mem::replace(&mut self.nodes[node].is_off, is_off) || is_off {
            return;
        }
        for (&id, end) in &self.network.ends {
            if end.peer_node == Some(node)
                && end.phase != Phase::Closed
                && !self.network.ends.contains_key(&id.peer())
            {
                let is_idle = !end.is_waiting() && self.nodes[end.node].spec.party != Party::Clients;
                // A SYN that the node has never seen may yet reach its new store.
                let repeats = if end.phase == Phase::SynSent { 0 } else { REPEATS };
                self.timers.set(
                    self.now + if is_idle { HALF_OPEN_TIME } else { 0 },
                    Timer::ResetHalfOpen(id, repeats),
                );
            }
        }
    }

    pub(crate) fn reset_half_open(&mut self, id: EndId, repeats: u8) {
        let Some(end) = self.network.ends.get(&id).filter(|end| end.phase != Phase::Closed) else { return };
        // A node that is off again takes this up at its next return.
        let Some(from) = end.peer_node.filter(|&node| !self.nodes[node].is_off) else { return };
        self.transmit(Packet { from, to: end.node, payload: Payload::Tcp(id, Segment::Reset) });
        if let Some(left) = repeats.checked_sub(1) {
            self.timers.set(self.now + REPEAT_INTERVAL, Timer::ResetHalfOpen(id, left));
        }
    }
}
