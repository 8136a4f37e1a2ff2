//! Carries packets between nodes, under the supervisor's rules.

use std::collections::BTreeMap;
use std::net::SocketAddrV4;
use std::time::Duration;

use fault_protocol::{Effect, HoldScope, Party, Rule};
use rand::Rng;
use sim_protocol::{HeldPackets, NodeIndex, Observed, Passage, SURVEY_BYTES, SentPacket, Transit};

use super::EndId;
use super::udp::Datagram;
use crate::Kernel;
use crate::clock::{Nanos, nanos};
use crate::random::Random;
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
    /// A survey's datagram.
    Probe,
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
    busy_until: BTreeMap<[Option<Party>; 2], Nanos>,
    holds: BTreeMap<u64, Hold>,
    /// What the last hold with each id has done to each sender's packets.
    held: BTreeMap<(u64, NodeIndex), HeldPackets>,
}

/// What the rules do to a packet.
enum Fate {
    Dropped,
    /// By the hold with this id.
    Held(u64),
    Sent,
}

impl Links {
    fn rules_of(&self, [from, to]: [Party; 2]) -> impl Iterator<Item = &Rule> {
        self.rules.iter().filter(move |rule| rule.covers(from, to))
    }

    fn fate(&mut self, parties: [Party; 2], packet: &Packet, random: &mut Random) -> Fate {
        let is_lost = |rule: &Rule| match rule.effect {
            Effect::Cut => true,
            Effect::Loss(share) => random.random::<f64>() < share,
            _ => false,
        };
        if self.rules_of(parties).any(is_lost) {
            return Fate::Dropped;
        }
        let mut holds =
            self.rules.iter().filter(|rule| rule.covers(parties[0], parties[1])).filter_map(Rule::hold);
        let taker =
            holds.find(|(id, scope)| self.holds.get_mut(id).is_some_and(|hold| hold.takes(*scope, packet)));
        taker.map_or(Fate::Sent, |(id, _)| Fate::Held(id))
    }

    /// What faults add to a packet's time.
    fn delay(&self, parties: [Party; 2]) -> Nanos {
        let delay = |rule: &Rule| if let Effect::Delay(delay) = rule.effect { nanos(delay) } else { 0 };
        self.rules_of(parties).map(delay).max().unwrap_or(0)
    }
}

/// When a packet of this length has crossed its standing links, which it keeps busy.
fn cross_standing_links(
    rules: &[Rule],
    busy_until: &mut BTreeMap<[Option<Party>; 2], Nanos>,
    [from, to]: [Party; 2],
    length: usize,
    now: Nanos,
) -> Nanos {
    let cross = |rule: &Rule| {
        let Effect::Standing(link) = rule.effect else { return now };
        let free = busy_until.entry([rule.from.first().copied(), rule.to.first().copied()]).or_default();
        *free = now.max(*free) + nanos(link.transmission_time(HEADER_BYTES + length));
        *free + nanos(link.delay)
    };
    rules.iter().filter(|rule| rule.covers(from, to)).map(cross).max().unwrap_or(now)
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
            Payload::Tcp(..) | Payload::Probe => 0,
        }
    }
}

impl Kernel {
    pub(crate) fn set_rules(&mut self, rules: Vec<Rule>) {
        let (links, first_new_connection) = (&mut self.network.links, self.network.connections_begun);
        let mut ended = std::mem::take(&mut links.holds);
        for (id, _) in rules.iter().filter_map(Rule::hold) {
            let new = || {
                links.held.retain(|(other, _), _| *other != id);
                Hold { first_new_connection, chosen_connection: None, packets: Vec::new() }
            };
            links.holds.entry(id).or_insert_with(|| ended.remove(&id).unwrap_or_else(new));
        }
        links.rules = rules;
        for (id, hold) in ended {
            for packet in hold.packets {
                let (sender, passage) = (packet.from, self.send_packet(packet, Observed::Release));
                let held = self.network.links.held.entry((id, sender)).or_default();
                held.released += 1;
                if let Passage::ArrivesAt(arrival) = passage {
                    held.delivered_by = held.delivered_by.max(arrival);
                }
            }
        }
    }

    pub(crate) fn count_held(&self, sender: NodeIndex, id: u64) -> HeldPackets {
        let links = &self.network.links;
        HeldPackets {
            is_in_force: links.holds.contains_key(&id),
            ..links.held.get(&(id, sender)).copied().unwrap_or_default()
        }
    }

    /// Shows datagrams to the code that decides what becomes of the guests' packets.
    pub(crate) fn survey(&mut self, pairs: &[(NodeIndex, NodeIndex, u32)]) -> Result<Vec<Transit>, String> {
        let mut transits = Vec::new();
        for &(from, to, count) in pairs {
            if usize::from(from.max(to).0) >= self.nodes.len() {
                return Err(format!("there is no node {}", from.max(to).0));
            }
            let (parties, links) =
                ([from, to].map(|node| self.nodes[node].spec.party), &mut self.network.links);
            let packet = Packet { from, to, payload: Payload::Probe };
            let fates = (0..count).map(|_| links.fate(parties, &packet, &mut self.random.surveys));
            let arrived = fates.filter(|fate| matches!(fate, Fate::Sent)).count() as u32;
            let time = cross_standing_links(&links.rules, &mut BTreeMap::new(), parties, SURVEY_BYTES, 0)
                + links.delay(parties);
            transits
                .push(Transit { arrived, time: Duration::from_nanos(time) + self.config.link_latency[0] });
        }
        Ok(transits)
    }

    pub(crate) fn receive_packet(&mut self, Packet { from, to, payload }: Packet) {
        let is_from_client = self.nodes[from].spec.party == Party::Clients;
        match payload {
            // How a client copes says nothing of the store. If it waited to connect, the fault would meet no load.
            Payload::Tcp(end, segment @ Segment::Syn { .. }) if is_from_client => {
                self.receive_segment(from, to, end, segment)
            }
            _ if self.nodes[to].is_off => {}
            Payload::Tcp(end, segment) => self.receive_segment(from, to, end, segment),
            Payload::Udp(datagram) => self.deliver_datagram(from, to, datagram),
            Payload::Probe => {}
        }
    }

    pub(super) fn transmit(&mut self, packet: Packet) {
        self.send_packet(packet, Observed::Packet);
    }

    fn send_packet(&mut self, packet: Packet, observed_as: fn(SentPacket) -> Observed) -> Passage {
        let (sender, captured) = (packet.from, self.capture(&packet));
        let passage = self.route_packet(packet);
        if let Some(captured) = captured {
            self.observe(sender, observed_as(SentPacket { passage, ..captured }));
        }
        passage
    }

    fn route_packet(&mut self, packet: Packet) -> Passage {
        self.counters.packets += 1;
        if packet.from == packet.to {
            self.timers.set(self.now, Timer::Arrival(Box::new(packet)));
            return Passage::ArrivesAt(Duration::from_nanos(self.now));
        }
        let [from, to] = [packet.from, packet.to].map(|node| &self.nodes[node].spec);
        let (parties, is_unplugged) = ([from.party, to.party], from.is_offline || to.is_offline);
        let (links, random, state) =
            (&mut self.network.links, &mut self.random.network, &mut self.nodes[packet.from].state);
        match if is_unplugged { Fate::Dropped } else { links.fate(parties, &packet, random) } {
            Fate::Dropped => {
                state.packets_dropped += 1;
                Passage::Dropped
            }
            Fate::Held(id) => {
                let held = links.held.entry((id, packet.from)).or_default();
                held.packets += 1;
                held.resets += u64::from(matches!(packet.payload, Payload::Tcp(_, Segment::Reset)));
                links.holds.entry(id).and_modify(|hold| hold.packets.push(packet));
                Passage::Held
            }
            Fate::Sent => {
                let crossed = cross_standing_links(
                    &links.rules,
                    &mut links.busy_until,
                    parties,
                    packet.length(),
                    self.now,
                );
                let [least, most] = self.config.link_latency.map(nanos);
                let due = (crossed + links.delay(parties))
                    .saturating_add(random.random_range(least..=most.max(least)));
                let arrival = links.last_arrival.entry((packet.from, packet.to)).or_default();
                *arrival = due.max(*arrival);
                self.timers.set(*arrival, Timer::Arrival(Box::new(packet)));
                Passage::ArrivesAt(Duration::from_nanos(*arrival))
            }
        }
    }
}
