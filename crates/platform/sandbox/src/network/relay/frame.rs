//! An Ethernet frame that the relay has taken in, and the few fields that decide what happens to it.

use crate::address::Endpoint;
use crate::network::echo::{self, Datagram};
use crate::network::netlink::field;

/// A `struct virtio_net_hdr` precedes each frame. The header says which checksum and which segmentation the kernel has left
/// undone, so the relay has to do neither.
const OFFLOAD_HEADER: usize = 10;
const ETHERNET_HEADER: usize = 14;
pub const LONGEST: usize = OFFLOAD_HEADER + ETHERNET_HEADER + (1 << 16);

const SYN: u8 = 0x02;
const RST: u8 = 0x04;

#[derive(Clone, Debug, PartialEq)]
pub struct Frame(pub Vec<u8>);

/// One direction of a TCP connection: the addresses and the ports, as the headers have them.
pub type Flow = [u8; 12];

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Segment {
    pub flow: Flow,
    flags: u8,
    pub has_data: bool,
    /// Whether the segment asks for a connection, accepts one or refuses one.
    pub is_handshake: bool,
}

impl Frame {
    /// An endpoint's Ethernet address ends in its IPv4 address.
    pub fn sender(&self) -> Option<Endpoint> {
        Endpoint::at(field(&self.0, OFFLOAD_HEADER + 8).ok()?)
    }

    /// `None` for a broadcast or a multicast.
    pub fn receiver(&self) -> Option<Endpoint> {
        let [first, _, address @ ..] = field::<6>(&self.0, OFFLOAD_HEADER).ok()?;
        Endpoint::at(address).filter(|_| first & 1 == 0)
    }

    pub fn segment(&self) -> Option<Segment> {
        let packet = self.packet(libc::IPPROTO_TCP)?;
        let [header_words, flags] = field(packet, 32).ok()?;
        let has_data = packet.len() > 20 + usize::from(header_words >> 4) * 4;
        // Only the answer to a SYN is a reset with no sequence number.
        let is_handshake = flags & SYN != 0 || flags & RST != 0 && field(packet, 24) == Ok([0; 4]);
        Some(Segment { flow: field(packet, 12).ok()?, flags, has_data, is_handshake })
    }

    /// `None` unless the frame is one of the tester's own.
    pub fn probe(&self) -> Option<Datagram> {
        let packet = self.packet(libc::IPPROTO_UDP)?;
        let is_probe = packet.get(20..24)? == [echo::PORT.to_be_bytes(); 2].as_flattened();
        Datagram::parse(packet.get(28..).filter(|_| is_probe)?)
    }

    /// The IPv4 packet, if it has this protocol and no options.
    fn packet(&self, protocol: i32) -> Option<&[u8]> {
        let packet = self.0.get(OFFLOAD_HEADER + 12..)?.strip_prefix(&[0x08, 0x00])?;
        (*packet.first()? == 0x45 && i32::from(*packet.get(9)?) == protocol).then_some(packet)
    }
}

impl Segment {
    pub fn is_reset(self) -> bool {
        self.flags & RST != 0
    }
}
