//! Delays packets, limits their rate, and holds them until a heal.
//!
//! The firewall diverts those packets out of one port of the bridge, a veth pair with a packet socket at its far end. What
//! the relay writes back goes on its way from that port. Unlike netem or a tap, that needs no root and no device file.
//!
//! The relay also gets the TCP segments that meet a cut or a loss, and delivers each connection's last ones at the heal. TCP
//! doubles the time between retransmissions, so a connection would otherwise stay silent for up to as long again as the
//! fault lasted.

mod frame;
#[cfg(any(test, feature = "fuzzing"))]
pub mod fuzzing;
mod hold;
mod queues;

use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use nix::errno::Errno;
use nix::poll::{PollFd, PollFlags, ppoll};
use nix::sys::eventfd::{EfdFlags, EventFd};
use nix::sys::socket::{self, MsgFlags};

use self::frame::Frame;
pub use self::hold::HeldCounts;
use self::queues::Queues;
use super::links::Link;
use super::packet_socket;
use super::worker::Worker;
use crate::address::Endpoint;
use crate::{Rule, lock};

/// Frames read before looking again at what is due.
const BURST: usize = 64;
/// How much later than this one another machine may get a heal.
const HEAL_LAG: Duration = Duration::from_millis(15);

pub struct Relay {
    shared: Arc<Shared>,
    _worker: Worker,
}

struct Shared {
    socket: OwnedFd,
    queues: Mutex<Queues>,
    /// Tells the thread that a frame may be due sooner than it thinks.
    rescheduled: EventFd,
}

impl Relay {
    /// Serves `link`, in the calling thread's namespace.
    pub fn start(link: Link) -> Result<Relay> {
        let socket = open_socket(link).context("cannot relay packets: the kernel needs CONFIG_PACKET")?;
        let rescheduled = EventFd::from_flags(EfdFlags::EFD_CLOEXEC)?;
        let shared = Arc::new(Shared { socket, queues: Mutex::default(), rescheduled });
        let served = shared.clone();
        Ok(Relay { shared, _worker: Worker::spawn("relay", move |stop| served.serve(stop))? })
    }

    /// Call it before the firewall gets `rules`, so that the relay knows what to do with the first frames that they divert.
    pub fn expect(&self, rules: &[Rule]) {
        lock(&self.shared.queues).add_rules(rules);
    }

    /// Call it once the firewall has `rules`. Delivers what only the earlier rules kept.
    pub fn follow(&self, rules: &[Rule], has_peers: bool) -> Result<()> {
        self.change(|queues| queues.set_rules(rules, Instant::now(), has_peers.then_some(HEAL_LAG)))
    }

    pub fn counts(&self, id: u64, sender: Endpoint) -> HeldCounts {
        lock(&self.shared.queues).hold(id).map(|hold| hold.counts(sender)).unwrap_or_default()
    }

    pub fn has_canary(&self, id: u64, sender: Endpoint) -> bool {
        lock(&self.shared.queues)
            .hold(id)
            .is_some_and(|hold| hold.canaries.keys().any(|(from, _)| *from == sender))
    }

    pub fn repeat_canaries(&self, id: u64) -> Result<()> {
        self.change(|queues| queues.send_canaries(id, Instant::now()))
    }

    fn change(&self, edit: impl FnOnce(&mut Queues)) -> Result<()> {
        let mut queues = lock(&self.shared.queues);
        edit(&mut queues);
        if self.shared.send_due(&mut queues)?.is_some() {
            self.shared.rescheduled.write(1)?;
        }
        Ok(())
    }
}

impl Shared {
    fn serve(&self, stop: &EventFd) -> Result<()> {
        let (mut buffer, mut next_due) = (vec![0; frame::LONGEST], None::<Instant>);
        loop {
            let timeout = next_due.map(|due| due.saturating_duration_since(Instant::now()).into());
            let sources = [stop.as_fd(), self.rescheduled.as_fd(), self.socket.as_fd()];
            let mut ready = sources.map(|fd| PollFd::new(fd, PollFlags::POLLIN));
            match ppoll(&mut ready, timeout, None) {
                Ok(_) if ready[0].any() == Some(true) => return Ok(()),
                Ok(_) if ready[1].any() == Some(true) => drop(self.rescheduled.read()?),
                Ok(_) | Err(Errno::EINTR) => {}
                Err(error) => return Err(error.into()),
            }
            let frames = self.receive(&mut buffer)?;
            let (mut queues, now) = (lock(&self.queues), Instant::now());
            frames.into_iter().for_each(|frame| queues.route(frame, now));
            next_due = self.send_due(&mut queues)?;
        }
    }

    fn receive(&self, buffer: &mut [u8]) -> Result<Vec<Frame>> {
        let mut frames = Vec::new();
        while frames.len() < BURST {
            match socket::recv(self.socket.as_raw_fd(), buffer, MsgFlags::MSG_DONTWAIT) {
                Ok(length) => frames.push(Frame(buffer[..length].to_vec())),
                // EINVAL drops a frame whose offloads the header can't describe.
                Err(Errno::EAGAIN | Errno::EINVAL) => break,
                Err(error) => return Err(error.into()),
            }
        }
        Ok(frames)
    }

    /// Returns when the next frame is due.
    fn send_due(&self, queues: &mut Queues) -> Result<Option<Instant>> {
        let now = Instant::now();
        while let Some(frame) = queues.pop_due(now) {
            match socket::send(self.socket.as_raw_fd(), &frame.0, MsgFlags::empty()) {
                Ok(_) | Err(Errno::ENOBUFS | Errno::EINVAL | Errno::EINTR) => {}
                Err(error) => return Err(error.into()),
            }
        }
        Ok(queues.next_due())
    }
}

fn open_socket(link: Link) -> nix::Result<OwnedFd> {
    const PACKET_VNET_HDR: i32 = 15;
    let socket = packet_socket::open(link, libc::ETH_P_ALL as u16)?;
    let (fd, on) = (socket.as_raw_fd(), 1i32);
    // SAFETY: the kernel reads one integer, which outlives the call.
    Errno::result(unsafe {
        libc::setsockopt(fd, libc::SOL_PACKET, PACKET_VNET_HDR, (&raw const on).cast(), 4)
    })?;
    Ok(socket)
}
