//! Carries packets between nodes, under the supervisor's rules.

use std::collections::BTreeMap;
use std::net::SocketAddrV4;
use std::time::Duration;

use fault_protocol::{Effect, HoldScope, Party, Rule};
use rand::Rng;
use sim_protocol::{HeldPackets, NodeIndex, Observed, Passage, SURVEY_BYTES, SentPacket, Transit};

use super::connection::{End, EndId};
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

/// A later segment replaces only one of its own kind, so that an acknowledgement does not replace data.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum SegmentKind {
    Handshake,
    Data,
    Acknowledgement,
    Reset,
}

/// A sender and a receiver.
type Direction = (NodeIndex, NodeIndex);

/// What the last packet in one direction has met. TCP takes its timing from that, where Linux has estimates.
#[derive(Clone, Copy, Default)]
struct Trip {
    /// No later packet overtakes it.
    arrival: Nanos,
    duration: Nanos,
    /// The part of that time which was owed to a link's bandwidth.
    queue: Nanos,
}

#[derive(Default)]
pub struct Links {
    rules: Vec<Rule>,
    last_trips: BTreeMap<Direction, Trip>,
    /// The last segment of each kind that the rules have dropped on its way to each end, unless a later one has passed.
    dropped: BTreeMap<(EndId, SegmentKind), Packet>,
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
    fn last_trip(&self, direction: Option<Direction>) -> Trip {
        direction.and_then(|direction| self.last_trips.get(&direction)).copied().unwrap_or_default()
    }

    pub(super) fn round_trip(&self, &End { node, peer_node, .. }: &End) -> Nanos {
        self.last_trip(Some(node).zip(peer_node)).duration
            + self.last_trip(peer_node.zip(Some(node))).duration
    }

    pub(super) fn queue(&self, end: &End) -> Nanos {
        self.last_trip(Some(end.node).zip(end.peer_node)).queue
    }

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
        let holds =
            self.rules.iter().filter(|rule| rule.covers(parties[0], parties[1])).filter_map(Rule::hold);
        let takers =
            holds.filter(|(id, scope)| self.holds.get_mut(id).is_some_and(|hold| hold.takes(*scope, packet)));
        // Every hold must see the packet, to choose its connection.
        takers.map(|(id, _)| id).min().map_or(Fate::Sent, Fate::Held)
    }

    /// What faults add to a packet's time.
    fn delay(&self, parties: [Party; 2]) -> Nanos {
        let delay = |rule: &Rule| if let Effect::Delay(delay) = rule.effect { nanos(delay) } else { 0 };
        self.rules_of(parties).map(delay).max().unwrap_or(0)
    }
}

/// Whether the `rules` are such that no packet passes, and such that some may be dropped.
fn obstacles(rules: &[Rule], [from, to]: [Party; 2]) -> (bool, bool) {
    let effects = || rules.iter().filter(|rule| rule.covers(from, to)).map(|rule| rule.effect);
    (
        effects().any(|it| matches!(it, Effect::Cut)),
        effects().any(|it| matches!(it, Effect::Cut | Effect::Loss(_))),
    )
}

/// When a packet of this length has crossed its standing links, and when they had sent it. It keeps them busy until then.
fn cross_standing_links(
    rules: &[Rule],
    busy_until: &mut BTreeMap<[Option<Party>; 2], Nanos>,
    [from, to]: [Party; 2],
    length: usize,
    now: Nanos,
) -> (Nanos, Nanos) {
    let cross = |rule: &Rule| {
        let Effect::Standing(link) = rule.effect else { return (now, now) };
        let free = busy_until.entry([rule.from.first().copied(), rule.to.first().copied()]).or_default();
        *free = now.max(*free) + nanos(link.transmission_time(HEADER_BYTES + length));
        (*free + nanos(link.delay), *free)
    };
    rules.iter().filter(|rule| rule.covers(from, to)).map(cross).max().unwrap_or((now, now))
}

struct Hold {
    /// Connections with a lower number were open when the hold began.
    first_new_connection: u64,
    chosen_connections: BTreeMap<Direction, u64>,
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
                let direction = (packet.from, packet.to);
                if packet.length() > 0 {
                    self.chosen_connections.entry(direction).or_insert(connection);
                }
                self.chosen_connections.get(&direction) == Some(&connection)
            }
        }
    }
}

impl Packet {
    /// The end that it is for and its kind, if it is TCP's.
    fn segment(&self) -> Option<(EndId, SegmentKind)> {
        let Payload::Tcp(end, segment) = &self.payload else { return None };
        let kind = match segment {
            Segment::Syn { .. } | Segment::SynAck { .. } => SegmentKind::Handshake,
            Segment::Data(data) if data.has_fin || !data.bytes.is_empty() => SegmentKind::Data,
            Segment::Data(_) => SegmentKind::Acknowledgement,
            Segment::Reset => SegmentKind::Reset,
        };
        Some((*end, kind))
    }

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
                Hold { first_new_connection, chosen_connections: BTreeMap::new(), packets: Vec::new() }
            };
            links.holds.entry(id).or_insert_with(|| ended.remove(&id).unwrap_or_else(new));
        }
        let earlier = std::mem::replace(&mut links.rules, rules);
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
        self.redeliver(&earlier);
    }

    /// Sends the last dropped segments again, wherever the `earlier` rules' cut or loss has ended.
    fn redeliver(&mut self, earlier: &[Rule]) {
        let Links { rules, dropped, .. } = &mut self.network.links;
        let is_healed = |_: &_, packet: &mut Packet| {
            let parties = [packet.from, packet.to].map(|node| self.nodes[node].spec.party);
            let ((is_cut, may_drop), (was_cut, _)) = (obstacles(rules, parties), obstacles(earlier, parties));
            !may_drop || was_cut && !is_cut
        };
        for (_, packet) in Vec::from_iter(dropped.extract_if(.., is_healed)) {
            self.transmit(packet);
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
            let time = cross_standing_links(&links.rules, &mut BTreeMap::new(), parties, SURVEY_BYTES, 0).0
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
        let segment = packet.segment().filter(|_| !is_unplugged);
        segment.and_then(|segment| links.dropped.remove(&segment));
        match if is_unplugged { Fate::Dropped } else { links.fate(parties, &packet, random) } {
            Fate::Dropped => {
                state.packets_dropped += 1;
                links.dropped.extend(segment.map(|segment| (segment, packet)));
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
                let (crossed, sent) = cross_standing_links(
                    &links.rules,
                    &mut links.busy_until,
                    parties,
                    packet.length(),
                    self.now,
                );
                let [least, most] = self.config.link_latency.map(nanos);
                let due = (crossed + links.delay(parties))
                    .saturating_add(random.random_range(least..=most.max(least)));
                let trip = links.last_trips.entry((packet.from, packet.to)).or_default();
                let arrival = due.max(trip.arrival);
                *trip = Trip { arrival, duration: arrival - self.now, queue: sent - self.now };
                self.timers.set(arrival, Timer::Arrival(Box::new(packet)));
                Passage::ArrivesAt(Duration::from_nanos(arrival))
            }
        }
    }
}
