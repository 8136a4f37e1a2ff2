//! One socket for all of a driver's requests to a node.
//!
//! A packet costs far more than a request, so the requests that are issued together leave in one write. Each has a tag, and
//! the store answers each as soon as it can, so none waits for another's reply. None waits for a timer either.
//!
//! TCP itself would queue a request behind one whose packet was lost, for as long as it backs off. So a link that has
//! fallen silent takes no more requests, and the next client connects afresh.

use std::collections::HashMap;
use std::convert::Infallible;
use std::net::SocketAddr;
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::BytesMut;
use futures::future::{self, BoxFuture, FutureExt, WeakShared};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::sync::{Notify, oneshot};
use tokio::time::Instant;
use tokio_util::task::AbortOnDropHandle;

use super::Frame;
use super::frames::number;
use super::transport::{connect, decode, encode};
use crate::{Failure, broken_frames};

/// Under TCP's shortest retransmission timeout, 200 ms. If it were much less, a slow node would be slowed further by one new
/// connection after another.
const MAX_SILENCE: Duration = Duration::from_millis(150);
/// The requests of one commit leave within this time.
const ONE_BURST: Duration = Duration::from_millis(10);
const READ_SIZE: usize = 16 << 10;

#[derive(Default)]
pub struct Links(Mutex<HashMap<SocketAddr, Newest>>);

/// A node's newest link, and the newest attempt to make one. Each ends with its last client.
#[derive(Default)]
struct Newest {
    link: Weak<Link>,
    attempt: Option<(Instant, WeakShared<Attempt>)>,
}

type Attempt = BoxFuture<'static, Result<Arc<Link>, String>>;

pub struct Link {
    shared: Arc<Shared>,
    _task: AbortOnDropHandle<()>,
}

struct Shared {
    state: Mutex<State>,
    has_requests: Notify,
}

struct State {
    unsent: Vec<u8>,
    waiting: FxHashMap<u64, oneshot::Sender<Frame>>,
    next_tag: u64,
    /// When the store last sent anything, or was sent a request while it owed no reply.
    silent_since: Instant,
    is_replaced: bool,
    failure: Option<Failure>,
}

impl Links {
    /// The callers of one burst share an attempt to connect. None waits for an older attempt, which may have been lost.
    pub async fn to(&self, address: SocketAddr) -> anyhow::Result<Arc<Link>> {
        let newest = || self.0.lock().get(&address)?.link.upgrade();
        if let Some(link) = newest().filter(|link| link.is_open()) {
            return Ok(link);
        }
        let link = self.attempt(address).await.map_err(anyhow::Error::msg)?;
        match newest() {
            Some(newest) if newest.is_open() || Arc::ptr_eq(&newest, &link) => return Ok(newest),
            Some(silent) => silent.shared.state.lock().is_replaced = true,
            None => {}
        }
        self.0.lock().entry(address).or_default().link = Arc::downgrade(&link);
        Ok(link)
    }

    fn attempt(&self, address: SocketAddr) -> future::Shared<Attempt> {
        let mut nodes = self.0.lock();
        let last = &mut nodes.entry(address).or_default().attempt;
        let recent = last.as_ref().filter(|(began, _)| began.elapsed() < ONE_BURST);
        recent.and_then(|(_, attempt)| attempt.upgrade()).unwrap_or_else(|| {
            let connecting = async move {
                let (reader, writer) =
                    connect(address).await.map_err(|error| format!("{error:#}"))?.into_split();
                Ok(Arc::new(Link::over(reader, writer)))
            };
            let attempt = connecting.boxed().shared();
            *last = attempt.downgrade().map(|attempt| (Instant::now(), attempt));
            attempt
        })
    }
}

impl Link {
    fn over(
        reader: impl AsyncRead + Unpin + Send + 'static,
        writer: impl AsyncWrite + Unpin + Send + 'static,
    ) -> Link {
        let (unsent, waiting, next_tag, is_replaced, failure) = Default::default();
        let state = State { unsent, waiting, next_tag, silent_since: Instant::now(), is_replaced, failure };
        let shared = Arc::new(Shared { state: Mutex::new(state), has_requests: Notify::new() });
        let carry = async |shared: Arc<Shared>| {
            let Err(failure) = tokio::try_join!(shared.keep_sending(writer), shared.keep_receiving(reader));
            // No request may be waiting to pass it on.
            if let Failure::Unreadable(why) = &failure {
                broken_frames::report(why);
            }
            let mut state = shared.state.lock();
            state.failure = Some(failure);
            state.waiting.clear();
        };
        Link { _task: AbortOnDropHandle::new(tokio::spawn(carry(shared.clone()))), shared }
    }

    pub async fn exchange(&self, words: &[&[u8]]) -> Result<Frame, Failure> {
        let (answer, reply) = oneshot::channel();
        {
            let state = &mut *self.shared.state.lock();
            if state.failure.is_some() {
                return Err(Failure::certain("the connection was closed"));
            }
            if state.waiting.is_empty() {
                state.silent_since = Instant::now();
            }
            if state.unsent.is_empty() {
                self.shared.has_requests.notify_one();
            }
            encode(
                &[b"TAGGED", itoa::Buffer::new().format(state.next_tag).as_bytes()],
                words,
                &mut state.unsent,
            );
            state.waiting.insert(state.next_tag, answer);
            state.next_tag += 1;
        }
        let failure = || self.shared.state.lock().failure.clone();
        reply.await.map_err(|_| failure().unwrap_or_else(|| Failure::unknown("the connection was closed")))
    }

    pub fn is_open(&self) -> bool {
        let state = self.shared.state.lock();
        let is_silent = !state.waiting.is_empty() && state.silent_since.elapsed() > MAX_SILENCE;
        state.failure.is_none() && !state.is_replaced && !is_silent
    }
}

impl Shared {
    async fn keep_sending(&self, mut writer: impl AsyncWrite + Unpin) -> Result<Infallible, Failure> {
        let mut sending = Vec::new();
        loop {
            self.has_requests.notified().await;
            std::mem::swap(&mut sending, &mut self.state.lock().unsent);
            writer.write_all(&sending).await.map_err(Failure::unknown)?;
            sending.clear();
        }
    }

    /// Each reply follows its tag.
    async fn keep_receiving(&self, mut reader: impl AsyncRead + Unpin) -> Result<Infallible, Failure> {
        let (mut received, mut tag) = (BytesMut::new(), None);
        loop {
            received.reserve(READ_SIZE);
            if reader.read_buf(&mut received).await.map_err(Failure::unknown)? == 0 {
                return Err(Failure::unknown("the connection was closed"));
            }
            let mut state = self.state.lock();
            state.silent_since = Instant::now();
            while let Some(frame) = decode(&mut received)? {
                match tag.take().map(|tag| state.waiting.remove(&tag)) {
                    None => tag = Some(number(&frame)?),
                    Some(Some(answer)) => drop(answer.send(frame)),
                    Some(None) => return Err(Failure::unreadable("a reply has the tag of no request")),
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;

    use futures::poll;
    use tokio::io::{DuplexStream, duplex, split};
    use tokio::time::advance;

    use super::*;

    fn link() -> (Link, DuplexStream) {
        let (near, store) = duplex(4096);
        let (reader, writer) = split(near);
        (Link::over(reader, writer), store)
    }

    #[tokio::test(start_paused = true)]
    async fn a_request_that_hangs_holds_up_no_other_and_a_silent_link_takes_no_more() {
        let (link, mut store) = link();
        let (mut hung, mut quick) = (pin!(link.exchange(&[b"A"])), pin!(link.exchange(&[b"B"])));
        assert!(poll!(&mut hung).is_pending() && poll!(&mut quick).is_pending());
        let mut packet = Vec::with_capacity(4096);
        store.read_buf(&mut packet).await.unwrap();
        let request = |tag, word| format!("*3\r\n$6\r\nTAGGED\r\n$1\r\n{tag}\r\n$1\r\n{word}\r\n");
        assert_eq!(String::from_utf8(packet).unwrap(), request(0, "A") + &request(1, "B"));

        store.write_all(b":1\r\n:11\r\n").await.unwrap();
        assert_eq!((quick.await, link.is_open()), (Ok(Frame::Integer(11)), true));
        advance(2 * MAX_SILENCE).await;
        assert!(!link.is_open());
        store.write_all(b":0\r\n:10\r\n").await.unwrap();
        assert_eq!(hung.await, Ok(Frame::Integer(10)));
    }

    #[tokio::test(start_paused = true)]
    async fn the_callers_of_one_burst_share_an_attempt_to_connect_and_later_ones_do_not() {
        let (links, address) = (Links::default(), SocketAddr::from(([127, 0, 0, 1], 1)));
        let first = links.attempt(address);
        assert!(first.ptr_eq(&links.attempt(address)));
        advance(ONE_BURST).await;
        assert!(!first.ptr_eq(&links.attempt(address)));
    }

    #[tokio::test]
    async fn a_damaged_reply_is_unreadable_and_a_lost_one_is_unknown() {
        for (sent, is_damaged) in
            [(":7\r\n+OK\r\n", true), ("+OK\r\n", true), (":0\r\n?\r\n", true), (":0\r\n", false)]
        {
            let (link, mut store) = link();
            store.write_all(sent.as_bytes()).await.unwrap();
            store.shutdown().await.unwrap();
            match link.exchange(&[b"A"]).await {
                Err(Failure::Unreadable(_)) if is_damaged => {}
                Err(Failure::Unknown(_)) if !is_damaged => {}
                other => panic!("{sent:?} gave {other:?}"),
            }
            assert!(!link.is_open());
        }
    }
}
