//! Describes packets to a debugger.

use std::collections::BTreeMap;
use std::net::SocketAddrV4;

use sim_protocol::{PacketHeader, PacketKind, Passage, SentPacket};

use super::link::{Data, Packet, Payload, Segment};
use crate::Kernel;

/// By a connection's number, the address of the end that began it and then the other's. A packet can outlive both ends.
pub type ConnectionAddresses = BTreeMap<u64, [SocketAddrV4; 2]>;

impl Kernel {
    /// `None` if the debugger does not want it. The caller sets its passage.
    pub(super) fn capture(&mut self, packet: &Packet) -> Option<SentPacket> {
        let most_bytes = self.debugging.interest.packet_bytes? as usize;
        let ([from, to], kind, payload) = match &packet.payload {
            Payload::Tcp(end, segment) => {
                let connection = end.connection();
                let (kind, payload) = match *segment {
                    Segment::Syn { from, to, window } => {
                        self.debugging.connections.insert(connection, [from, to]);
                        (PacketKind::Syn { connection, window }, &[][..])
                    }
                    Segment::SynAck { window } => (PacketKind::SynAck { connection, window }, &[][..]),
                    Segment::Reset => (PacketKind::Reset { connection }, &[][..]),
                    Segment::Data(Data {
                        position, ref bytes, has_fin, acknowledged, window_end, ..
                    }) => (
                        PacketKind::Segment { connection, position, acknowledged, window_end, has_fin },
                        &bytes[..],
                    ),
                };
                let [opener, listener] = *self.debugging.connections.get(&connection)?;
                (if end.0 % 2 == 0 { [listener, opener] } else { [opener, listener] }, kind, payload)
            }
            Payload::Udp(datagram) => {
                let kind =
                    if datagram.is_refusal { PacketKind::PortUnreachable } else { PacketKind::Datagram };
                ([datagram.from, datagram.to], kind, &datagram.bytes[..])
            }
            Payload::Probe => return None,
        };
        self.is_observing().then(|| SentPacket {
            receiver: packet.to,
            header: PacketHeader { from, to, kind, payload_bytes: payload.len() as u32 },
            payload: payload[..payload.len().min(most_bytes)].to_vec(),
            passage: Passage::Dropped,
        })
    }
}
