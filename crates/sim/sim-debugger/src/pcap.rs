//! Writes packets as a capture at each sender's network card would show them, so it has those that the network then drops.
//!
//! A simulated packet has no headers, so they are made up here. A timestamp is the virtual time, as seconds since 1970, and
//! the last two bytes of an Ethernet address are the host's index.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::BufWriter;
use std::net::SocketAddrV4;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use etherparse::icmpv4::DestUnreachableHeader;
use etherparse::{Icmpv4Type, PacketBuilder, TcpHeader, TcpOptionElement};
use pcap_file::pcap::{PcapHeader, PcapPacket, PcapWriter};
use sim_protocol::{NodeIndex, PacketHeader, PacketKind, SentPacket};

const TIME_TO_LIVE: u8 = 64;
/// What fits in an IP packet beside both headers. A longer segment is written as several.
const MAX_SEGMENT_BYTES: u16 = u16::MAX - 40;
const WINDOW_SCALE: u8 = 8;
const SNAPSHOT_BYTES: u32 = 1 << 18;

pub struct Capture {
    writer: PcapWriter<BufWriter<File>>,
    /// For each connection's number and sender, the position after the last that it sent, which a reset has.
    next_positions: BTreeMap<(u64, SocketAddrV4), u64>,
}

impl Capture {
    pub fn create(path: &Path) -> Result<Capture> {
        let file = File::create_new(path).with_context(|| format!("can't write {}", path.display()))?;
        let header = PcapHeader { snaplen: SNAPSHOT_BYTES, ..PcapHeader::default() };
        Ok(Capture {
            writer: PcapWriter::with_header(BufWriter::new(file), header)?,
            next_positions: BTreeMap::new(),
        })
    }

    /// Returns how many frames it wrote.
    pub fn write(&mut self, time: Duration, sender: NodeIndex, packet: &SentPacket) -> Result<u64> {
        let (SentPacket { header: PacketHeader { from, to, kind, .. }, payload, .. }, mut frames) =
            (packet, Vec::new());
        let ip = || {
            PacketBuilder::ethernet2(ethernet_address(sender), ethernet_address(packet.receiver)).ipv4(
                from.ip().octets(),
                to.ip().octets(),
                TIME_TO_LIVE,
            )
        };
        let mut add = |write: &dyn Fn(&mut Vec<u8>) -> Result<(), _>| {
            let mut frame = Vec::new();
            write(&mut frame)
                .map(|()| frames.push(frame))
                .map_err(|error| anyhow!("a packet is not valid: {error}"))
        };
        match kind {
            PacketKind::Datagram => {
                add(&|frame| ip().udp(from.port(), to.port()).write_to_vec(frame, payload))?
            }
            PacketKind::PortUnreachable => {
                let (mut refused, kind) =
                    (Vec::new(), Icmpv4Type::DestinationUnreachable(DestUnreachableHeader::Port));
                let quoted = PacketBuilder::ipv4(to.ip().octets(), from.ip().octets(), TIME_TO_LIVE);
                quoted.udp(to.port(), from.port()).write_to_vec(&mut refused, &[]).ok();
                add(&|frame| ip().icmpv4(kind.clone()).write_to_vec(frame, &refused))?;
            }
            _ => {
                for (header, piece) in self.segments(packet) {
                    add(&|frame| ip().tcp_header(header.clone()).write_to_vec(frame, piece))?;
                }
            }
        }
        for frame in &frames {
            let packet = PcapPacket::new(time, frame.len() as u32, &frame[..])?;
            self.writer.write_packet(&packet).context("can't write the capture")?;
        }
        Ok(frames.len() as u64)
    }

    fn segments<'a>(&mut self, packet: &'a SentPacket) -> Vec<(TcpHeader, &'a [u8])> {
        let (PacketHeader { from, to, kind, .. }, payload) = (packet.header, &packet.payload[..]);
        let mut header = TcpHeader::new(from.port(), to.port(), 0, 0);
        match kind {
            PacketKind::Syn { connection, window } | PacketKind::SynAck { connection, window } => {
                (header.syn, header.ack) = (true, matches!(kind, PacketKind::SynAck { .. }));
                header.sequence_number = sequence_number(connection, from, 0).wrapping_sub(1);
                header.acknowledgment_number =
                    if header.ack { sequence_number(connection, to, 0) } else { 0 };
                header.window_size = window.try_into().unwrap_or(u16::MAX);
                let options = [
                    TcpOptionElement::MaximumSegmentSize(MAX_SEGMENT_BYTES),
                    TcpOptionElement::WindowScale(WINDOW_SCALE),
                ];
                header.set_options(&options).expect("two options fit");
            }
            PacketKind::Reset { connection } => {
                let position = self.next_positions.remove(&(connection, from)).unwrap_or(0);
                (header.rst, header.sequence_number) = (true, sequence_number(connection, from, position));
            }
            PacketKind::Segment { connection, position, acknowledged, window_end, has_fin } => {
                let end = position.wrapping_add(payload.len() as u64 + u64::from(has_fin));
                self.next_positions.insert((connection, from), end);
                (header.ack, header.acknowledgment_number) =
                    (true, sequence_number(connection, to, acknowledged));
                let window = window_end.saturating_sub(acknowledged).div_ceil(1 << WINDOW_SCALE);
                header.window_size = window.try_into().unwrap_or(u16::MAX);
                let segment = |start: usize| {
                    let end = payload.len().min(start + usize::from(MAX_SEGMENT_BYTES));
                    let sequence_number =
                        sequence_number(connection, from, position.wrapping_add(start as u64));
                    let (psh, fin) = (start < end, has_fin && end == payload.len());
                    (TcpHeader { sequence_number, psh, fin, ..header.clone() }, &payload[start..end])
                };
                return (0..payload.len().max(1)).step_by(MAX_SEGMENT_BYTES.into()).map(segment).collect();
            }
            PacketKind::Datagram | PacketKind::PortUnreachable => return Vec::new(),
        }
        vec![(header, &[])]
    }

    pub fn finish(mut self) -> Result<()> {
        self.writer.flush().context("can't write the capture")
    }
}

fn ethernet_address(NodeIndex(index): NodeIndex) -> [u8; 6] {
    let [high, low] = index.to_be_bytes();
    // The first byte marks an address that no maker has assigned.
    [2, 0, 0, 0, high, low]
}

/// Each direction of each connection starts at another number, so that a reader can tell a port's later use from its first.
fn sequence_number(connection: u64, sender: SocketAddrV4, position: u64) -> u32 {
    let first = (connection << 16 | u64::from(sender.port())).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32;
    first.wrapping_add(position) as u32
}
