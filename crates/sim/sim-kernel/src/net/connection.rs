//! One end of a TCP connection, as a state machine that knows nothing of nodes, sockets or timers.
//!
//! It has what programs can observe: flow control, half-closing, and retransmission with Linux's back-off. It drops what
//! arrives after a gap.

use std::collections::VecDeque;
use std::net::SocketAddrV4;

use libc::{ECONNREFUSED, ECONNRESET, EPIPE};
use sim_protocol::NodeIndex;

use super::link::Data;
use super::options::Options;
use super::sent_pages::SentPages;
use super::windows::Windows;
use crate::clock::{MILLISECOND, Nanos, SECOND};
use crate::files::{ERROR, Events, FileId, HANGUP, PEER_HAS_SHUT, READABLE, WRITABLE, events_if};
use crate::process::Pid;
use crate::timers::TimerKey;

const MIN_TIMEOUT: Nanos = 200 * MILLISECOND;
const MAX_TIMEOUT: Nanos = 120 * SECOND;

/// Twice a connection's number for the end that began it, and one more for the other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct EndId(pub u64);

impl EndId {
    pub fn connection(self) -> u64 {
        self.0 / 2
    }

    pub fn is_accepted(self) -> bool {
        self.0 % 2 == 1
    }

    pub fn peer(self) -> EndId {
        EndId(self.0 ^ 1)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Phase {
    SynSent,
    SynReceived,
    Established,
    /// Reset, timed out, or finished in both directions.
    Closed,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Owner {
    Socket(FileId),
    /// It has yet to be accepted.
    Listener(FileId),
    /// Its socket has been closed.
    Nobody,
}

pub struct End {
    pub node: NodeIndex,
    /// `None` if no node has the peer's address.
    pub peer_node: Option<NodeIndex>,
    pub local: SocketAddrV4,
    pub peer: SocketAddrV4,
    pub owner: Owner,
    pub options: Options,
    pub phase: Phase,
    /// What the next call reports, or 0.
    pub error: i32,
    pub windows: Windows,

    /// The bytes from `acknowledged` on.
    pub outgoing: VecDeque<u8>,
    acknowledged: u64,
    sent: u64,
    pub window_end: u64,
    /// The position of this end's FIN, once its direction has been shut.
    fin: Option<u64>,
    /// Whether that was before the peer's FIN came.
    pub is_first_to_close: bool,
    /// The thread whose `close` waits until all has been acknowledged.
    pub lingerer: Option<Pid>,
    /// The position from which it last sent again because of a reported gap.
    resent_from: Option<u64>,

    pub incoming: VecDeque<u8>,
    /// The parts of what it has yet to read that the peer sent with `sendfile`, in order.
    pub sent_pages: VecDeque<SentPages>,
    expected: u64,
    advertised_end: u64,
    pub has_peers_fin: bool,
    pub is_read_shut: bool,

    /// Retransmissions or probes since the peer last answered.
    pub retries: u32,
    pub waiting_since: Nanos,
    pub last_heard: Nanos,
    pub keepalives_sent: u32,
    pub retransmit_timer: Option<TimerKey>,
    pub idle_timer: Option<TimerKey>,
}

/// What an arriving segment calls for.
#[derive(Default)]
pub struct Reaction {
    pub events: Events,
    pub needs_acknowledgement: bool,
    pub saw_gap: bool,
    pub made_progress: bool,
}

impl End {
    pub fn new(
        nodes: (NodeIndex, Option<NodeIndex>),
        addresses: [SocketAddrV4; 2],
        owner: Owner,
        options: Options,
    ) -> End {
        let windows = Windows::new(nodes.1 == Some(nodes.0));
        End {
            node: nodes.0,
            peer_node: nodes.1,
            local: addresses[0],
            peer: addresses[1],
            owner,
            advertised_end: options.buffer(libc::SO_RCVBUF).unwrap_or(windows.receive_buffer) as u64,
            options,
            windows,
            phase: if matches!(owner, Owner::Listener(_)) { Phase::SynReceived } else { Phase::SynSent },
            error: 0,
            outgoing: VecDeque::new(),
            acknowledged: 0,
            sent: 0,
            window_end: 0,
            fin: None,
            is_first_to_close: false,
            lingerer: None,
            resent_from: None,
            incoming: VecDeque::new(),
            sent_pages: VecDeque::new(),
            expected: 0,
            has_peers_fin: false,
            is_read_shut: false,
            retries: 0,
            waiting_since: 0,
            last_heard: 0,
            keepalives_sent: 0,
            retransmit_timer: None,
            idle_timer: None,
        }
    }

    pub fn is_opening(&self) -> bool {
        matches!(self.phase, Phase::SynSent | Phase::SynReceived)
    }

    pub fn is_write_shut(&self) -> bool {
        self.fin.is_some() || self.phase == Phase::Closed
    }

    pub fn is_input_over(&self) -> bool {
        self.has_peers_fin || self.is_read_shut || self.phase == Phase::Closed
    }

    pub fn shut_write(&mut self) {
        self.is_first_to_close |= !self.has_peers_fin;
        self.fin.get_or_insert(self.next_unwritten());
    }

    /// The position that the next byte to be written will have.
    pub fn next_unwritten(&self) -> u64 {
        self.acknowledged + self.outgoing.len() as u64
    }

    pub fn next_unread(&self) -> u64 {
        self.expected - u64::from(self.has_peers_fin) - self.incoming.len() as u64
    }

    pub fn send_buffer(&self) -> usize {
        self.options.buffer(libc::SO_SNDBUF).unwrap_or(self.windows.send_buffer)
    }

    pub fn receive_buffer(&self) -> usize {
        self.options.buffer(libc::SO_RCVBUF).unwrap_or(self.windows.receive_buffer)
    }

    pub fn is_fin_acknowledged(&self) -> bool {
        self.fin.is_some_and(|fin| self.acknowledged > fin)
    }

    /// Whether the peer has yet to acknowledge something.
    pub fn is_waiting(&self) -> bool {
        let has_fin_to_deliver = self.fin.is_some() && !self.is_fin_acknowledged();
        self.is_opening()
            || self.phase == Phase::Established && (!self.outgoing.is_empty() || has_fin_to_deliver)
    }

    pub fn room(&self) -> usize {
        self.send_buffer().saturating_sub(self.outgoing.len())
    }

    /// As in Linux, once a third of the buffer is free.
    fn is_writable(&self) -> bool {
        self.room() >= self.outgoing.len() / 2
    }

    pub fn readiness(&self) -> Events {
        events_if(self.is_input_over() && self.is_write_shut(), HANGUP)
            | events_if(self.is_input_over(), READABLE | PEER_HAS_SHUT)
            | events_if(!self.incoming.is_empty(), READABLE)
            | events_if(!self.is_opening() && (self.is_write_shut() || self.is_writable()), WRITABLE)
            | events_if(self.error != 0, ERROR)
    }

    /// How long it waits before it sends again.
    pub fn timeout(&self, round_trip: Nanos) -> Nanos {
        let first = if self.is_opening() { SECOND } else { (2 * round_trip).clamp(MIN_TIMEOUT, MAX_TIMEOUT) };
        (first << self.retries.min(16)).min(MAX_TIMEOUT)
    }

    /// The error that a reset from the peer gives.
    pub fn error_of_reset(&self) -> i32 {
        match self.phase {
            Phase::SynSent => ECONNREFUSED,
            _ if self.has_peers_fin && self.fin.is_none() => EPIPE,
            _ => ECONNRESET,
        }
    }

    pub fn window(&self) -> u64 {
        self.advertised_end
    }

    fn free_window_end(&self) -> u64 {
        self.expected + self.receive_buffer().saturating_sub(self.incoming.len()) as u64
    }

    /// Whether reading has made enough room to tell the peer.
    pub fn has_window_to_announce(&self) -> bool {
        self.free_window_end() >= self.advertised_end + self.receive_buffer() as u64 / 4
    }

    pub fn acknowledgement(&mut self) -> Data {
        self.advertised_end = self.free_window_end().max(self.advertised_end);
        Data {
            position: self.sent,
            acknowledged: self.expected,
            window_end: self.advertised_end,
            ..Data::default()
        }
    }

    /// The next segment that the window allows. `cut` may shorten it, given its length.
    pub fn next_segment(&mut self, cut: impl FnOnce(usize) -> usize) -> Option<Data> {
        let start = (self.sent - self.acknowledged) as usize;
        let allowed = self.window_end.saturating_sub(self.sent) as usize;
        // After a timeout, one segment must be acknowledged before the rest follow.
        let allowed = if self.retries > 0 && start > 0 { 0 } else { allowed };
        let length =
            self.windows.segment_length(self.outgoing.len().saturating_sub(start).min(allowed), start);
        let length = if length > 1 { cut(length) } else { length };
        let has_fin = self.fin == Some(self.sent + length as u64);
        if self.phase != Phase::Established || length == 0 && !has_fin {
            return None;
        }
        let data = Data { bytes: copy_out(&self.outgoing, start, length), has_fin, ..self.acknowledgement() };
        self.sent += length as u64 + u64::from(has_fin);
        Some(data)
    }

    /// Makes all that is unacknowledged be sent again, after a timeout.
    pub fn rewind(&mut self) {
        (self.sent, self.resent_from) = (self.acknowledged, None);
    }

    /// `queue` is how long a packet to the peer waits for its link.
    pub fn receive(&mut self, data: Data, queue: Nanos) -> Reaction {
        let mut reaction = Reaction { needs_acknowledgement: data.is_probe, ..Reaction::default() };
        let was_writable = self.is_writable();
        self.window_end = self.window_end.max(data.window_end);
        if data.acknowledged > self.acknowledged {
            let bytes = self.outgoing.len().min((data.acknowledged - self.acknowledged) as usize);
            self.outgoing.drain(..bytes);
            self.windows.note_acknowledged(bytes, (self.sent - self.acknowledged) as usize, queue);
            (self.acknowledged, self.sent) = (data.acknowledged, self.sent.max(data.acknowledged));
            reaction.made_progress = true;
            reaction.events |= events_if(!was_writable && self.is_writable(), WRITABLE);
        }
        // A peer that answers while its window is shut is alive.
        reaction.made_progress |=
            self.window_end <= self.acknowledged && self.options.user_timeout().is_none();
        if data.reports_gap && self.resent_from.replace(self.acknowledged) != Some(self.acknowledged) {
            self.sent = self.acknowledged;
        }

        if !data.bytes.is_empty() || data.has_fin {
            reaction.needs_acknowledgement = true;
            reaction.saw_gap = data.position > self.expected;
            let known = self.expected.checked_sub(data.position).filter(|_| !self.has_peers_fin);
            if let Some(new) = known.and_then(|known| data.bytes.get(known as usize..)) {
                self.incoming.extend(new);
                self.expected += new.len() as u64 + u64::from(data.has_fin);
                self.has_peers_fin = data.has_fin;
                reaction.events |=
                    events_if(!new.is_empty(), READABLE) | events_if(data.has_fin, crate::files::ALL_EVENTS);
            }
        }
        reaction
    }
}

/// `length` bytes from `start`, which must be there.
pub fn copy_out(bytes: &VecDeque<u8>, start: usize, length: usize) -> Vec<u8> {
    let ((front, back), end) = (bytes.as_slices(), start + length);
    let in_back = start.saturating_sub(front.len())..end.saturating_sub(front.len());
    [&front[start.min(front.len())..end.min(front.len())], &back[in_back]].concat()
}

#[cfg(test)]
mod tests {
    use std::net::Ipv4Addr;

    use rand::{Rng, SeedableRng};

    use super::*;

    fn established() -> End {
        let address = SocketAddrV4::new(Ipv4Addr::LOCALHOST, 1);
        let mut options = Options::default();
        options.set((libc::SOL_SOCKET, libc::SO_RCVBUF), 3000);
        let mut end = End::new((NodeIndex(0), None), [address; 2], Owner::Nobody, options);
        (end.phase, end.window_end) = (Phase::Established, end.window());
        end
    }

    #[test]
    fn a_stream_arrives_whole_and_in_order_over_a_link_that_loses_a_third_of_its_packets() {
        for seed in 0..50 {
            let mut random = crate::random::Random::seed_from_u64(seed);
            let (mut sender, mut receiver, mut received) = (established(), established(), Vec::new());
            let message: Vec<u8> = (0..random.random_range(0..50_000)).map(|_| random.random()).collect();
            sender.outgoing.extend(&message);
            sender.shut_write();
            for _ in 0..10_000 {
                let probe = Data { is_probe: true, ..sender.acknowledgement() };
                let data =
                    sender.next_segment(|length| random.random_range(1..=length)).unwrap_or_else(|| {
                        sender.rewind();
                        probe
                    });
                if random.random_ratio(2, 3) {
                    let reaction = receiver.receive(data, 0);
                    assert!(receiver.incoming.len() <= receiver.receive_buffer());
                    received
                        .extend(receiver.incoming.drain(..random.random_range(0..=receiver.incoming.len())));
                    if reaction.needs_acknowledgement && random.random_ratio(2, 3) {
                        sender
                            .receive(Data { reports_gap: reaction.saw_gap, ..receiver.acknowledgement() }, 0);
                    }
                }
            }
            received.extend(receiver.incoming);
            assert!(received == message && receiver.has_peers_fin && !sender.is_waiting(), "seed {seed}");
        }
    }
}
