//! Keeps frames that no machine of the run has sent off its network.
//!
//! The kernel takes a VXLAN packet from any sender that knows its 24-bit id, which is few enough to try them all. So each
//! frame also carries a secret tag of 23 bits through the tunnel, in place of the start of its source address, which is
//! the same for every endpoint. A wrong guess of either gets no answer, so the two can't be found one at a time.
//!
//! This is no defence against whoever can read the traffic between the machines. That takes encryption, which would cost
//! every frame CPU time, and needs kernel features that many hosts lack.

use super::links::Link;
use super::nftables::{Field, Steps, Transaction};
use crate::Overlay;
use crate::address::MAC_PREFIX;

const SOURCE: Field = Field::Ethernet(6);

pub fn of(overlay: Overlay) -> [u8; 3] {
    let [.., first, second, third, _, _, _] = overlay.id.to_be_bytes();
    // A bridge drops a frame whose source is a group's address.
    [first & !1, second, third]
}

/// Tags the frames that leave by the `tunnel`, and drops those that arrive by it without the tag.
pub fn rules(tunnel: Link, overlay: Overlay) -> Transaction {
    let (tag, mut transaction) = (of(overlay), Transaction::default());
    let (arrivals, departures) = transaction.port_chains();
    let (arriving, leaving) = (Steps::all().arriving_by_link(tunnel), Steps::all().leaving_by_link(tunnel));
    transaction.rule(&arrivals, arriving.clone().bytes_are(SOURCE, &tag).write(SOURCE, &MAC_PREFIX).accept());
    transaction.rule(&arrivals, arriving.discard());
    transaction.rule(&departures, leaving.bytes_are(SOURCE, &MAC_PREFIX).write(SOURCE, &tag));
    transaction
}
