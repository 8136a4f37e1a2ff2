//! A socket in every node and client, which answers probes whether or not the store is up.
//!
//! A round trip can't tell which direction failed. So the firewall lets marked datagrams through, and
//! each exchange leaves just one leg unmarked: the one under test. With both legs marked, it shows that
//! the other end is there, and that all that was sent before it has arrived or never will.

use std::collections::{HashMap, HashSet, VecDeque};
use std::net::{SocketAddr, UdpSocket};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use anyhow::Result;
use nix::errno::Errno;
use nix::sys::epoll::{Epoll, EpollCreateFlags, EpollEvent, EpollFlags, EpollTimeout};
use nix::sys::eventfd::EventFd;
use nix::sys::socket::{setsockopt, sockopt};

use super::effect::MAX_RULES;
use super::worker::Worker;
use crate::address::Endpoint;
use crate::lock;

/// Below 1024, so that no store can take it.
pub const PORT: u16 = 7;
/// The first byte of a datagram that no cut or loss applies to.
pub const EXEMPT: u8 = 0xfe;

const MAX_ANSWERS_WAITING: usize = 1 << 14;
const SHORT_WAIT: Duration = Duration::from_millis(2);
const RECEIVE_BUFFER: usize = 4 << 20;
/// The epoll token for stopping. Sockets use their address as their token, and none has this one.
const STOP: u64 = 0;
/// The token of a heartbeat, which no survey uses.
const HEARTBEAT: u64 = u64::MAX;

/// Which leg of an exchange the rules apply to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Leg {
    Neither,
    Outward,
    Homeward,
    /// Neither leg, but the hold whose id is the token keeps the question.
    Canary,
}

pub struct Answer {
    pub token: u64,
    pub leg: Leg,
    pub at: Instant,
}

/// The rules changed during a survey, which is therefore abandoned.
pub struct RulesChanged;

pub struct Echo {
    sockets: Arc<Sockets>,
    inbox: Mutex<Inbox>,
    /// Counts changes of the rules.
    epoch: AtomicU64,
    _worker: Worker,
}

/// Exclusive use of the probe sockets, so that two surveys can't overfill a buffer.
pub struct ProbeGuard<'a> {
    echo: &'a Echo,
    inbox: MutexGuard<'a, Inbox>,
    epoch: u64,
}

struct Inbox {
    answers: Receiver<Answer>,
    tokens: u64,
}

struct Sockets {
    epoll: Epoll,
    by_address: Mutex<HashMap<u64, Arc<UdpSocket>>>,
    /// The addresses of the sender and the receiver of each answered heartbeat.
    heartbeats: Mutex<HashSet<(u64, u64)>>,
    /// The latest holds, each with the addresses of the senders whose canary has been answered.
    canaries: Mutex<VecDeque<(u64, HashSet<u64>)>>,
}

#[derive(Clone, Copy)]
pub struct Datagram {
    is_answer: bool,
    leg: Leg,
    token: u64,
}

impl Echo {
    pub fn start() -> Result<Echo> {
        let epoll = Epoll::new(EpollCreateFlags::EPOLL_CLOEXEC)?;
        let sockets = Arc::new(Sockets {
            epoll,
            by_address: Mutex::default(),
            heartbeats: Mutex::default(),
            canaries: Mutex::default(),
        });
        let (sender, answers) = sync_channel(MAX_ANSWERS_WAITING);
        let served = sockets.clone();
        let worker = Worker::spawn("echo", move |stop| served.serve(&sender, stop))?;
        Ok(Echo {
            sockets,
            inbox: Mutex::new(Inbox { answers, tokens: 0 }),
            epoch: AtomicU64::new(0),
            _worker: worker,
        })
    }

    /// Opens a socket in the calling thread's namespace.
    pub fn bind() -> Result<UdpSocket> {
        let socket = UdpSocket::bind(("0.0.0.0", PORT))?;
        socket.set_nonblocking(true)?;
        // Only root may exceed the host's limit, and only with root do other sandboxes probe at the same
        // time.
        setsockopt(&socket, sockopt::RcvBufForce, &RECEIVE_BUFFER)
            .or_else(|_| setsockopt(&socket, sockopt::RcvBuf, &RECEIVE_BUFFER))?;
        Ok(socket)
    }

    pub fn add(&self, endpoint: Endpoint, socket: UdpSocket) -> Result<()> {
        let mut sockets = lock(&self.sockets.by_address);
        self.sockets.epoll.add(&socket, EpollEvent::new(EpollFlags::EPOLLIN, key(endpoint)))?;
        sockets.insert(key(endpoint), Arc::new(socket));
        Ok(())
    }

    pub fn remove(&self, endpoint: Endpoint) {
        lock(&self.sockets.by_address).remove(&key(endpoint));
    }

    pub fn lock_probes(&self) -> ProbeGuard<'_> {
        let epoch = self.epoch.load(Ordering::Relaxed);
        ProbeGuard { echo: self, inbox: lock(&self.inbox), epoch }
    }

    /// Does not wait for a survey, nor disturb one.
    pub fn send_heartbeat(&self, local: Endpoint, remote: Endpoint) {
        self.ask(local, remote, Leg::Neither, HEARTBEAT, 0);
    }

    /// Begins to note the answers to the canaries of a new hold.
    pub fn expect_canaries(&self, hold: u64) {
        let mut canaries = lock(&self.sockets.canaries);
        let earlier = canaries.iter().position(|(id, _)| *id == hold);
        let oldest_answered = || canaries.iter().position(|(_, senders)| !senders.is_empty()).unwrap_or(0);
        if let Some(index) = earlier.or_else(|| (canaries.len() > 2 * MAX_RULES).then(oldest_answered)) {
            canaries.remove(index);
        }
        canaries.push_back((hold, HashSet::new()));
    }

    pub fn send_canary(&self, hold: u64, local: Endpoint, remote: Endpoint) {
        self.ask(local, remote, Leg::Canary, hold, 0);
    }

    pub fn is_canary_answered(&self, hold: u64, local: Endpoint) -> bool {
        lock(&self.sockets.canaries).iter().any(|(id, senders)| *id == hold && senders.contains(&key(local)))
    }

    fn ask(&self, local: Endpoint, remote: Endpoint, leg: Leg, token: u64, padding: usize) {
        if let Some(socket) = self.sockets.get(key(local)) {
            Datagram { is_answer: false, leg, token }.send(&socket, (remote.address(), PORT).into(), padding);
        }
    }

    /// Returns a test of whether a heartbeat from one endpoint to another was answered since the last call.
    pub fn take_heartbeats(&self) -> impl Fn(Endpoint, Endpoint) -> bool {
        let answered = std::mem::take(&mut *lock(&self.sockets.heartbeats));
        move |local, remote| answered.contains(&(key(local), key(remote)))
    }

    /// Ends the surveys that are under way or waiting their turn.
    pub fn cancel_surveys(&self) {
        self.epoch.fetch_add(1, Ordering::Relaxed);
    }
}

impl ProbeGuard<'_> {
    /// The first of `count` tokens that no earlier question has used.
    pub fn reserve_tokens(&mut self, count: usize) -> u64 {
        self.inbox.tokens += count as u64;
        self.inbox.tokens - count as u64
    }

    pub fn has(&self, local: Endpoint) -> bool {
        self.echo.sockets.get(key(local)).is_some()
    }

    pub fn ask(&self, local: Endpoint, remote: Endpoint, leg: Leg, token: u64, padding: usize) {
        self.echo.ask(local, remote, leg, token, padding);
    }

    /// The timeout is counted in short waits, so that time spent descheduled does not use it up.
    pub fn next_answer(&self, wait: Duration) -> Result<Option<Answer>, RulesChanged> {
        for _ in 0..wait.as_micros().div_ceil(SHORT_WAIT.as_micros()) {
            if self.echo.epoch.load(Ordering::Relaxed) != self.epoch {
                return Err(RulesChanged);
            }
            if let Ok(answer) = self.inbox.answers.recv_timeout(SHORT_WAIT) {
                return Ok(Some(answer));
            }
        }
        Ok(None)
    }
}

impl Sockets {
    fn get(&self, key: u64) -> Option<Arc<UdpSocket>> {
        lock(&self.by_address).get(&key).cloned()
    }

    fn serve(&self, answers: &SyncSender<Answer>, stop: &EventFd) -> Result<()> {
        self.epoll.add(stop, EpollEvent::new(EpollFlags::EPOLLIN, STOP))?;
        let mut events = [EpollEvent::empty(); 64];
        loop {
            let ready = match self.epoll.wait(&mut events, EpollTimeout::NONE) {
                Err(Errno::EINTR) => continue,
                ready => &events[..ready?],
            };
            if ready.iter().any(|event| event.data() == STOP) {
                return Ok(());
            }
            ready.iter().for_each(|event| self.serve_one(event.data(), answers));
        }
    }

    fn serve_one(&self, local: u64, answers: &SyncSender<Answer>) {
        let Some(socket) = self.get(local) else { return };
        let mut buffer = [0; 32];
        let Ok((length, sender)) = socket.recv_from(&mut buffer) else { return };
        let Some(datagram) = Datagram::parse(&buffer[..length]).filter(|_| sender.port() == PORT) else {
            return;
        };
        if !datagram.is_answer {
            Datagram { is_answer: true, ..datagram }.send(&socket, sender, 0);
        } else if datagram.leg == Leg::Canary {
            if let Some((_, senders)) = lock(&self.canaries).iter_mut().find(|(id, _)| *id == datagram.token)
            {
                senders.insert(local);
            }
        } else if let (HEARTBEAT, SocketAddr::V4(remote)) = (datagram.token, sender) {
            lock(&self.heartbeats).insert((local, remote.ip().to_bits().into()));
        } else if answers
            .try_send(Answer { token: datagram.token, leg: datagram.leg, at: Instant::now() })
            .is_err()
        {
            tracing::warn!("dropped the answer to a probe, since nobody is reading them");
        }
    }
}

impl Datagram {
    pub fn is_exempt(self) -> bool {
        self.leg != if self.is_answer { Leg::Homeward } else { Leg::Outward }
    }

    /// The hold that is to keep this datagram.
    pub fn canary_of(self) -> Option<u64> {
        (self.leg == Leg::Canary && !self.is_answer).then_some(self.token)
    }

    /// A datagram that can't be sent is simply never answered, and the probe counts it as lost.
    fn send(self, socket: &UdpSocket, to: SocketAddr, padding: usize) {
        let head = [if self.is_exempt() { EXEMPT } else { 0 }, u8::from(self.is_answer), self.leg as u8];
        if let Err(error) =
            socket.send_to(&[&head[..], &self.token.to_be_bytes(), &vec![0; padding]].concat(), to)
        {
            tracing::debug!("cannot send a probe to {to}: {error}");
        }
    }

    pub fn parse(bytes: &[u8]) -> Option<Datagram> {
        let (&[_, is_answer, leg], token) = bytes.split_first_chunk()?;
        let leg = *[Leg::Neither, Leg::Outward, Leg::Homeward, Leg::Canary].get(usize::from(leg))?;
        Some(Datagram { is_answer: is_answer != 0, leg, token: u64::from_be_bytes(*token.first_chunk()?) })
    }
}

fn key(endpoint: Endpoint) -> u64 {
    endpoint.address().to_bits().into()
}
