//! Carries packets between nodes, under the supervisor's rules.

use std::collections::BTreeMap;
use std::net::SocketAddrV4;

use fault_protocol::{Effect, HoldScope, Rule};
use rand::Rng;
use sim_protocol::NodeIndex;

use super::EndId;
use super::udp::Datagram;
use crate::Kernel;
use crate::clock::{Nanos, nanos};
use crate::timers::Timer;

/// The headers' share of a link's bandwidth.
const HEADER_BYTES: usize = 66;

pub struct Packet {
    pub from: NodeIndex,
    pub to: NodeIndex,
    pub payload: Payload,
}

pub enum Payload {
    /// With the end that it is for.
    Tcp(EndId, Segment),
    Udp(Datagram),
}

pub enum Segment {
    Syn { from: SocketAddrV4, to: SocketAddrV4, window: u64 },
    SynAck { window: u64 },
    Reset,
    Data(Data),
}

/// Positions count a direction's bytes from 0, and its FIN as one more.
#[derive(Default)]
pub struct Data {
    pub position: u64,
    pub bytes: Vec<u8>,
    pub has_fin: bool,
    /// The next position that the sender expects, and the first that it has no room for.
    pub acknowledged: u64,
    pub window_end: u64,
    /// A probe asks for an acknowledgement although it has no data.
    pub is_probe: bool,
    /// The sender got something that came after a lost packet.
    pub reports_gap: bool,
}

#[derive(Default)]
pub struct Links {
    rules: Vec<Rule>,
    /// When the last packet arrives on each link. No later one overtakes it.
    last_arrival: BTreeMap<(NodeIndex, NodeIndex), Nanos>,
    /// When each standing link with a bandwidth is free again, by the first sender and receiver of its rule.
    busy_until: BTreeMap<[Option<fault_protocol::Party>; 2], Nanos>,
    holds: BTreeMap<u64, Hold>,
}

struct Hold {
    /// Connections with a lower number were open when the hold began.
    first_new_connection: u64,
    chosen_connection: Option<u64>,
    packets: Vec<Packet>,
}

impl Hold {
    fn takes(&mut self, scope: HoldScope, packet: &Packet) -> bool {
        let Payload::Tcp(end, _) = packet.payload else { return scope == HoldScope::Link };
        let connection = end.connection();
        match scope {
            HoldScope::Link => true,
            HoldScope::OpenConnections => connection < self.first_new_connection,
            HoldScope::OneConnection => {
                if packet.length() > 0 {
                    self.chosen_connection.get_or_insert(connection);
                }
                self.chosen_connection == Some(connection)
            }
        }
    }
}

impl Packet {
    fn length(&self) -> usize {
        match &self.payload {
            Payload::Tcp(_, Segment::Data(Data { bytes, .. })) | Payload::Udp(Datagram { bytes, .. }) => {
                bytes.len()
            }
            Payload::Tcp(..) => 0,
        }
    }
}

impl Kernel {
    pub(crate) fn set_rules(&mut self, rules: Vec<Rule>) {
        let (links, first_new_connection) = (&mut self.network.links, self.network.connections_begun);
        let mut ended = std::mem::take(&mut links.holds);
        for (id, _) in rules.iter().filter_map(Rule::hold) {
            let new = || Hold { first_new_connection, chosen_connection: None, packets: Vec::new() };
            links.holds.entry(id).or_insert_with(|| ended.remove(&id).unwrap_or_else(new));
        }
        links.rules = rules;
        ended.into_values().flat_map(|hold| hold.packets).for_each(|packet| self.transmit(packet));
    }

    pub(crate) fn receive_packet(&mut self, Packet { from, to, payload }: Packet) {
        match payload {
            Payload::Tcp(end, segment) => self.receive_segment(from, to, end, segment),
            Payload::Udp(datagram) => self.deliver_datagram(from, to, datagram),
        }
    }

    pub(super) fn transmit(&mut self, packet: Packet) {
        self.counters.packets += 1;
        if packet.from == packet.to {
            self.timers.set(self.now, Timer::Arrival(Box::new(packet)));
            return;
        }
        let (from, to) = (self.nodes[packet.from].spec.party, self.nodes[packet.to].spec.party);
        let is_unplugged = [packet.from, packet.to].iter().any(|&node| self.nodes[node].spec.is_offline);
        let (links, random, state) =
            (&mut self.network.links, &mut self.random.network, &mut self.nodes[packet.from].state);
        let rules = || links.rules.iter().filter(|rule| rule.covers(from, to));
        let is_lost = |rule: &Rule| match rule.effect {
            Effect::Cut => true,
            Effect::Loss(share) => random.random::<f64>() < share,
            _ => false,
        };
        if is_unplugged || rules().any(is_lost) {
            state.packets_dropped += 1;
            return;
        }
        let (mut delay, mut departure) = (0, self.now);
        for rule in rules() {
            match rule.effect {
                Effect::Hold { id, scope } => {
                    if let Some(hold) = links.holds.get_mut(&id)
                        && hold.takes(scope, &packet)
                    {
                        state.packets_held += 1;
                        return hold.packets.push(packet);
                    }
                }
                Effect::Delay(extra) => delay = nanos(extra).max(delay),
                Effect::Standing(link) => {
                    let free = links
                        .busy_until
                        .entry([rule.from.first().copied(), rule.to.first().copied()])
                        .or_default();
                    *free =
                        self.now.max(*free) + nanos(link.transmission_time(HEADER_BYTES + packet.length()));
                    departure = departure.max(*free + nanos(link.delay));
                }
                Effect::Cut | Effect::Loss(_) => {}
            }
        }
        state.packets_delayed += u64::from(delay > 0);
        let [least, most] = self.config.link_latency.map(nanos);
        let arrival = links.last_arrival.entry((packet.from, packet.to)).or_default();
        *arrival =
            (departure + delay).saturating_add(random.random_range(least..=most.max(least))).max(*arrival);
        self.timers.set(*arrival, Timer::Arrival(Box::new(packet)));
    }
}
