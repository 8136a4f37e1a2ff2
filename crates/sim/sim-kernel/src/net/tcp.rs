//! Drives connections: handshakes, arrivals, timers and closing.

use std::net::SocketAddrV4;

use fault_protocol::Party;
use libc::{ECONNRESET, EHOSTUNREACH, ETIMEDOUT};
use rand::Rng;
use sim_protocol::NodeIndex;

use super::addresses::is_listening;
use super::connection::{End, EndId, Owner, Phase};
use super::link::{Data, Packet, Payload, Segment};
use super::{Socket, State};
use crate::Kernel;
use crate::clock::{Nanos, SECOND};
use crate::files::{ALL_EVENTS, Events, Kind, READABLE};
use crate::timers::Timer;

// Linux's defaults.
const MAX_SYN_RETRIES: u32 = 6;
const MAX_RETRIES: u32 = 15;
const MAX_ORPHAN_RETRIES: u32 = 8;
const ORPHAN_FIN_TIMEOUT: Nanos = 60 * SECOND;
/// An address that no node has is given up after 3 s, as ARP does.
const MAX_UNREACHABLE_RETRIES: u32 = 1;
/// One segment in so many is cut short, since a program must not rely on a write arriving whole.
const SEGMENTS_PER_CUT: u32 = 32;

impl Kernel {
    pub(super) fn end_at(&mut self, id: EndId) -> &mut End {
        self.network.ends.get_mut(&id).expect("an end stays until its owner has closed it")
    }

    fn send_segment(&mut self, id: EndId, segment: Segment) {
        if let &mut End { node: from, peer_node: Some(to), .. } = self.end_at(id) {
            self.transmit(Packet { from, to, payload: Payload::Tcp(id.peer(), segment) });
        }
    }

    pub(super) fn begin_connection(&mut self, end: End) -> EndId {
        let id = EndId(2 * self.network.connections_begun);
        self.network.connections_begun += 1;
        self.network.ends.insert(id, end);
        self.send_handshake(id);
        id
    }

    fn send_handshake(&mut self, id: EndId) {
        let end = self.end_at(id);
        let segment = match end.phase {
            Phase::SynSent => Segment::Syn { from: end.local, to: end.peer, window: end.window() },
            _ => Segment::SynAck { window: end.window() },
        };
        self.send_segment(id, segment);
        self.arm_retransmission(id);
    }

    /// Sends what the window allows, and returns whether there was anything.
    pub(super) fn flush(&mut self, id: EndId) -> bool {
        let mut has_sent = false;
        while let Some(end) = self.network.ends.get_mut(&id) {
            // Loopback delivers a write whole, and programs' own wake-up channels rely on that.
            let (random, may_cut) = (&mut self.random.network, end.peer_node != Some(end.node));
            let cut = |length| match may_cut && random.random_ratio(1, SEGMENTS_PER_CUT) {
                true => random.random_range(1..length),
                false => length,
            };
            let Some(data) = end.next_segment(cut) else { break };
            self.send_segment(id, Segment::Data(data));
            has_sent = true;
        }
        self.arm_retransmission(id);
        has_sent
    }

    pub(super) fn acknowledge(&mut self, id: EndId, is_probe: bool, reports_gap: bool) {
        let data = Data { is_probe, reports_gap, ..self.end_at(id).acknowledgement() };
        self.send_segment(id, Segment::Data(data));
    }

    fn arm_retransmission(&mut self, id: EndId) {
        let Some(end) =
            self.network.ends.get_mut(&id).filter(|end| end.is_waiting() && end.retransmit_timer.is_none())
        else {
            return;
        };
        if end.retries == 0 {
            end.waiting_since = self.now;
        }
        let limit = end.options.user_timeout().map_or(Nanos::MAX, |timeout| end.waiting_since + timeout);
        let timeout = end.timeout(self.network.links.round_trip(end));
        end.retransmit_timer = Some(self.timers.set(limit.min(self.now + timeout), Timer::Retransmit(id)));
    }

    pub(crate) fn on_retransmit_timer(&mut self, id: EndId) {
        let (now, end) = (self.now, self.end_at(id));
        end.retransmit_timer = None;
        let (max_retries, error) = match end.owner {
            _ if end.peer_node.is_none() => (MAX_UNREACHABLE_RETRIES, EHOSTUNREACH),
            _ if end.is_opening() => (MAX_SYN_RETRIES, ETIMEDOUT),
            Owner::Nobody => (MAX_ORPHAN_RETRIES, ETIMEDOUT),
            _ => (MAX_RETRIES, ETIMEDOUT),
        };
        if end
            .options
            .user_timeout()
            .map_or(end.retries >= max_retries, |timeout| now >= end.waiting_since + timeout)
        {
            return self.close_end(id, error);
        }
        end.retries += 1;
        end.rewind();
        if end.is_opening() {
            self.send_handshake(id);
        } else if !self.flush(id) {
            self.acknowledge(id, true, false);
        }
    }

    /// Sends a keepalive or gives up if that is due, and sets the timer for the next time.
    pub(crate) fn on_idle_timer(&mut self, id: EndId) {
        let Some(end) = self.network.ends.get_mut(&id) else { return };
        self.timers.cancel(&mut end.idle_timer);
        let silence = self.now - end.last_heard;
        let next = if end.phase != Phase::Established {
            return;
        } else if end.owner == Owner::Nobody {
            if silence >= ORPHAN_FIN_TIMEOUT && end.is_fin_acknowledged() {
                return self.close_end(id, ETIMEDOUT);
            }
            ORPHAN_FIN_TIMEOUT
        } else if let Some(keepalive) = end.options.keepalive() {
            let sent = end.keepalives_sent;
            if end.is_waiting() {
                keepalive.idle
            } else if silence < keepalive.idle {
                keepalive.idle - silence
            } else if end
                .options
                .user_timeout()
                .map_or(sent >= keepalive.count, |timeout| sent > 0 && silence >= timeout)
            {
                return self.abort(id, ETIMEDOUT);
            } else {
                end.keepalives_sent += 1;
                self.acknowledge(id, true, false);
                keepalive.interval
            }
        } else {
            return;
        };
        self.end_at(id).idle_timer = Some(self.timers.set(self.now + next, Timer::Idle(id)));
    }

    pub(super) fn receive_segment(&mut self, from: NodeIndex, to: NodeIndex, id: EndId, segment: Segment) {
        let reset = Packet { from: to, to: from, payload: Payload::Tcp(id.peer(), Segment::Reset) };
        let Some(end) = self.network.ends.get_mut(&id).filter(|end| end.phase != Phase::Closed) else {
            return match segment {
                Segment::Syn { from: peer, to: local, window } if !self.network.ends.contains_key(&id) => {
                    self.answer_syn(id, reset, [local, peer], window)
                }
                Segment::Reset => {}
                // An end that has finished would still be in TIME-WAIT, and would ignore an acknowledgement.
                Segment::Data(data) if data.bytes.is_empty() && !data.has_fin && !data.is_probe => {}
                _ => self.transmit(reset),
            };
        };
        (end.last_heard, end.keepalives_sent) = (self.now, 0);
        match segment {
            Segment::Reset => {
                let error = end.error_of_reset();
                self.close_end(id, error);
            }
            Segment::Syn { .. } if end.phase == Phase::SynReceived => self.send_handshake(id),
            Segment::Syn { .. } => {}
            Segment::SynAck { window } => {
                if end.phase == Phase::SynSent {
                    end.window_end = window;
                    self.establish(id);
                }
                self.acknowledge(id, false, false);
            }
            Segment::Data(_) if end.phase == Phase::SynSent => {}
            Segment::Data(data) => match end.phase == Phase::Established || self.establish(id) {
                true => self.receive_data(id, data),
                false => self.abort(id, ECONNRESET),
            },
        }
    }

    /// `reset` is the answer if nothing listens. A full backlog gives none.
    fn answer_syn(&mut self, id: EndId, reset: Packet, addresses: [SocketAddrV4; 2], window: u64) {
        let nodes = (reset.from, Some(reset.to));
        let Some(listener) = self.find_socket(nodes.0, addresses[0], id.connection(), is_listening) else {
            return self.transmit(reset);
        };
        if let Kind::Socket(Socket { state: State::Listening { accepted, backlog }, options, .. }) =
            &self.files[listener].kind
            && accepted.len() <= *backlog
        {
            let mut end = End::new(nodes, addresses, Owner::Listener(listener), options.clone());
            end.window_end = window;
            self.network.ends.insert(id, end);
            self.send_handshake(id);
        }
    }

    /// Returns `false` if the end's listener has been closed.
    fn establish(&mut self, id: EndId) -> bool {
        self.note_progress(id);
        let end = self.end_at(id);
        end.phase = Phase::Established;
        if let Owner::Listener(listener) = end.owner {
            let Some(Kind::Socket(Socket { state: State::Listening { accepted, .. }, .. })) =
                self.files.get_mut(listener).map(|file| &mut file.kind)
            else {
                self.end_at(id).owner = Owner::Nobody;
                return false;
            };
            accepted.push_back(id);
            self.notify(listener, READABLE);
        }
        self.notify_owner(id, ALL_EVENTS);
        self.on_idle_timer(id);
        true
    }

    fn note_progress(&mut self, id: EndId) {
        if let Some(end) = self.network.ends.get_mut(&id) {
            end.retries = 0;
            self.timers.cancel(&mut end.retransmit_timer);
        }
    }

    fn receive_data(&mut self, id: EndId, data: Data) {
        let queue = self.network.links.queue(&self.network.ends[&id]);
        let end = self.end_at(id);
        let reaction = end.receive(data, queue);
        if !end.incoming.is_empty() && end.owner == Owner::Nobody
            || reaction.events == READABLE && end.is_read_shut && end.is_write_shut()
        {
            return self.abort(id, ECONNRESET);
        }
        if reaction.made_progress {
            self.note_progress(id);
        }
        let has_sent = self.flush(id);
        if reaction.saw_gap || reaction.needs_acknowledgement && !has_sent {
            self.acknowledge(id, false, reaction.saw_gap);
        }
        self.notify_owner(id, reaction.events);
        if self.end_at(id).is_fin_acknowledged() {
            self.end_linger(id);
        }
        let end = &self.network.ends[&id];
        if end.has_peers_fin && end.is_fin_acknowledged() {
            if end.is_first_to_close && id.is_accepted() {
                self.nodes[end.node].ports.begin_time_wait(end, self.now);
            }
            self.close_end(id, 0);
        }
    }

    pub(super) fn notify_owner(&mut self, id: EndId, events: Events) {
        if let Owner::Socket(file) = self.end_at(id).owner
            && events != 0
        {
            self.notify(file, events);
        }
    }

    /// Ends the connection, and tells the peer with a reset.
    pub(super) fn abort(&mut self, id: EndId, error: i32) {
        if matches!(self.end_at(id).phase, Phase::SynReceived | Phase::Established) {
            self.send_segment(id, Segment::Reset);
        }
        self.close_end(id, error);
    }

    /// Ends the connection, and sends nothing. What has been received can still be read.
    fn close_end(&mut self, id: EndId, error: i32) {
        self.end_linger(id);
        let Some(end) = self.network.ends.get_mut(&id) else { return };
        self.timers.cancel(&mut end.retransmit_timer);
        self.timers.cancel(&mut end.idle_timer);
        if end.owner == Owner::Nobody || end.phase == Phase::SynReceived {
            self.network.ends.remove(&id);
        } else {
            (end.phase, end.error, end.outgoing) = (Phase::Closed, error, Default::default());
            self.notify_owner(id, ALL_EVENTS);
        }
    }

    /// What closing its socket does to a connection.
    pub(super) fn disown(&mut self, id: EndId) {
        let (now, end) = (self.now, self.end_at(id));
        (end.owner, end.last_heard) = (Owner::Nobody, now);
        if end.phase != Phase::Established || !end.incoming.is_empty() || end.options.resets_on_close() {
            return self.abort(id, 0);
        }
        end.shut_write();
        self.flush(id);
        self.on_idle_timer(id);
    }

    pub(super) fn ends_of(&self, node: NodeIndex) -> impl Iterator<Item = (EndId, &End)> {
        self.network.ends.iter().filter(move |(_, end)| end.node == node).map(|(&id, end)| (id, end))
    }

    pub(crate) fn reset_connections(&mut self, node: NodeIndex, of_nodes: bool, of_clients: bool) -> u64 {
        let is_wanted = |peer: NodeIndex| {
            peer != node && if self.nodes[peer].spec.party == Party::Clients { of_clients } else { of_nodes }
        };
        let victims = self
            .ends_of(node)
            .filter(|(_, end)| end.phase == Phase::Established && end.peer_node.is_some_and(is_wanted));
        let victims: Vec<EndId> = victims.map(|(id, _)| id).collect();
        victims.iter().for_each(|&id| self.abort(id, ECONNRESET));
        victims.len() as u64
    }

    /// Drops the node's connections with no packet, as a loss of power does.
    pub(crate) fn forget_connections(&mut self, node: NodeIndex) {
        let ends: Vec<EndId> = self.ends_of(node).map(|(id, _)| id).collect();
        ends.into_iter().for_each(|id| self.close_end(id, ECONNRESET));
    }

    pub(crate) fn unacked_peers(&self, node: NodeIndex) -> Vec<std::net::Ipv4Addr> {
        self.ends_of(node).filter(|(_, end)| end.is_waiting()).map(|(_, end)| *end.peer.ip()).collect()
    }
}
