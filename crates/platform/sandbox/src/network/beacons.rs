//! Detects outages between a run's machines that are too brief for a [heartbeat](super::heartbeat) to miss.
//!
//! Each sandbox sends a numbered frame through the tunnel to every other, 20 times a second. A gap in the numbers is a loss
//! in the network, however late either side runs. The frames pass no fault's rule, so they go on during a partition.
//!
//! Every outage of 200 ms is seen, which is TCP's shortest retransmission timeout. A shorter one costs a connection no more
//! than a stray loss does. Any network has those, so they are no excuse for a store.

use std::collections::HashMap;
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::Result;
use nix::poll::{PollFd, PollFlags, ppoll};
use nix::sys::eventfd::EventFd;
use nix::sys::socket::{MsgFlags, recv, send};

use super::links::Link;
use super::packet_socket;
use super::worker::Worker;
use crate::health::{Cause, Problem, ProblemLog};
use crate::lock;

/// The Ethernet address of every sandbox's bridge. No route names it, so the tunnel sends such a frame to every peer.
pub const BRIDGE_ADDRESS: [u8; 6] = [0x02, 0xfa, 0, 0, 0, 2];
/// The type that IEEE 802 sets aside for experiments.
const ETHERTYPE: u16 = 0x88b5;
const HEADER: usize = 14;
const INTERVAL: Duration = Duration::from_millis(50);
/// So many lost of the last [`WINDOW`] are an outage.
const MIN_LOST: u32 = 3;
const WINDOW: u32 = 20;
/// A longer gap is the heartbeats' to report. They know which machine was cut off.
const MAX_GAP: u64 = 100;
/// A socket that has held so many frames may have dropped some itself.
const MAX_BACKLOG: usize = 4096;

pub struct Beacons {
    shared: Arc<Shared>,
    _worker: Worker,
}

#[derive(Default)]
struct Shared {
    has_nodes: AtomicBool,
    outages: Mutex<ProblemLog>,
}

#[derive(Clone, Copy)]
struct Beacon {
    sender: u64,
    number: u64,
    has_nodes: bool,
}

/// What has arrived from one sender.
struct Stream {
    last: u64,
    /// One bit for each of the last [`WINDOW`] numbers, set if it was lost.
    lost: u32,
    /// A time before the first of those losses.
    clean_at: Instant,
}

impl Beacons {
    /// Call it in the hub's namespace. `tag` is the [start of a source address](super::tunnel_tag) that the peers let in.
    pub fn start(bridge: Link, tunnel: Link, tag: [u8; 3]) -> Result<Beacons> {
        let (departures, arrivals) =
            (packet_socket::open(tunnel, 0)?, packet_socket::open(bridge, ETHERTYPE)?);
        let header = [&BRIDGE_ADDRESS[..], &tag, &[0; 3], &ETHERTYPE.to_be_bytes()].concat();
        let shared = Arc::<Shared>::default();
        let served = shared.clone();
        let worker =
            Worker::spawn("beacons", move |stop| served.serve(&header, &departures, &arrivals, stop))?;
        Ok(Beacons { shared, _worker: worker })
    }

    /// An outage between two machines that have only clients is nothing to the store.
    pub fn note_node(&self) {
        self.shared.has_nodes.store(true, Ordering::Relaxed);
    }

    pub fn report(&self, log: &mut ProblemLog) {
        let asked = Instant::now();
        let outages = std::mem::take(&mut *lock(&self.shared.outages));
        outages.reports().into_iter().for_each(|report| log.merge(report, asked));
    }
}

impl Shared {
    fn serve(&self, header: &[u8], departures: &OwnedFd, arrivals: &OwnedFd, stop: &EventFd) -> Result<()> {
        let (sender, mut streams, mut emptied) = (rand::random(), HashMap::new(), Instant::now());
        for number in 0.. {
            let mut stopped = [PollFd::new(stop.as_fd(), PollFlags::POLLIN)];
            if ppoll(&mut stopped, Some(INTERVAL.into()), None) == Ok(1) {
                break;
            }
            let has_nodes = self.has_nodes.load(Ordering::Relaxed);
            // A frame that the host can't send is lost like any other.
            let frame = [header, &Beacon { sender, number, has_nodes }.encode()].concat();
            send(departures.as_raw_fd(), &frame, MsgFlags::MSG_DONTWAIT).ok();

            let arrived_after = std::mem::replace(&mut emptied, Instant::now());
            let arrived = receive_all(arrivals);
            for beacon in arrived.iter().filter(|beacon| has_nodes || beacon.has_nodes) {
                let stream =
                    streams.entry(beacon.sender).or_insert(Stream::new(beacon.number, arrived_after));
                if let Some((problem, absent)) = stream.note(beacon.number, arrived_after) {
                    lock(&self.outages).record(problem, absent);
                }
            }
            if arrived.len() >= MAX_BACKLOG {
                streams.clear();
            }
        }
        Ok(())
    }
}

fn receive_all(socket: &OwnedFd) -> Vec<Beacon> {
    let mut buffer = [0; 64];
    let next = || {
        let length = recv(socket.as_raw_fd(), &mut buffer, MsgFlags::MSG_DONTWAIT).ok()?;
        Some(buffer.get(HEADER..length).and_then(Beacon::parse))
    };
    std::iter::from_fn(next).flatten().collect()
}

impl Beacon {
    fn encode(self) -> Vec<u8> {
        [&self.sender.to_be_bytes()[..], &self.number.to_be_bytes(), &[self.has_nodes.into()]].concat()
    }

    fn parse(bytes: &[u8]) -> Option<Beacon> {
        let (&sender, rest) = bytes.split_first_chunk()?;
        let (&number, rest) = rest.split_first_chunk()?;
        let (sender, number) = (u64::from_be_bytes(sender), u64::from_be_bytes(number));
        Some(Beacon { sender, number, has_nodes: *rest.first()? != 0 })
    }
}

impl Stream {
    fn new(last: u64, clean_at: Instant) -> Stream {
        Stream { last, lost: 0, clean_at }
    }

    /// Notes a beacon that `arrived_after` that time. If it ends an outage, returns that with a time before it began.
    fn note(&mut self, number: u64, arrived_after: Instant) -> Option<(Problem, Instant)> {
        let gap = number.checked_sub(self.last)?.checked_sub(1)?;
        let lost = (0..gap.min(WINDOW.into())).fold(self.lost, |lost, _| lost << 1 | 1) % (1 << WINDOW);
        let outage = ((1..=MAX_GAP).contains(&gap) && lost.count_ones() >= MIN_LOST).then(|| {
            let (count, of) = (gap.max(lost.count_ones().into()), gap.max(WINDOW.into()));
            let detail =
                format!("{count} of {of} frames that another machine sent {INTERVAL:?} apart were lost");
            (Problem::new(Cause::BriefOutage, detail), self.clean_at)
        });
        (self.last, self.lost) = (number, if gap > MAX_GAP { 0 } else { lost << 1 & ((1 << WINDOW) - 1) });
        if self.lost == 0 || outage.is_some() {
            self.clean_at = arrived_after;
        }
        outage
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Of 400 beacons, each that ends an outage, and the beacon from which the outage is dated.
    fn outages(is_lost: impl Fn(u32) -> bool) -> Vec<(u32, u32)> {
        let start = Instant::now();
        let mut stream = Stream::new(0, start);
        let outage = |number: u32| {
            let (_, absent) = stream.note(number.into(), start + INTERVAL * number)?;
            Some((number, ((absent - start).as_millis() / INTERVAL.as_millis()) as u32))
        };
        (1..400).filter(|&number| !is_lost(number)).filter_map(outage).collect()
    }

    #[test]
    fn stray_losses_are_no_outage() {
        assert_eq!(outages(|number| number % 10 == 0), []);
        assert_eq!(outages(|number| number % 50 < 2), []);
    }

    #[test]
    fn a_burst_or_a_heavy_loss_is_dated_from_before_its_first_frame() {
        assert_eq!(outages(|number| (100..103).contains(&number)), [(103, 99)]);
        assert_eq!(outages(|number| (100..160).contains(&number)), [(160, 99)]);
        assert_eq!(outages(|number| [100, 105, 110].contains(&number)), [(111, 99)]);
    }

    #[test]
    fn a_long_outage_is_left_to_the_heartbeats() {
        assert_eq!(outages(|number| (100..300).contains(&number) || number == 302), []);
    }

    #[test]
    fn a_repeated_or_late_beacon_changes_nothing() {
        let mut stream = Stream::new(10, Instant::now());
        assert!([10, 2, 11, u64::MAX, 0].iter().all(|&number| stream.note(number, Instant::now()).is_none()));
    }
}
