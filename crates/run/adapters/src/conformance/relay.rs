//! A TCP relay to the store, which can hold back requests, and hold back replies until it is told what to do with them.

use std::net::SocketAddr;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::io::{self, AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{mpsc, oneshot, watch};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::conformance::damage::Search;

/// By then a client has sent its request, and the relay has closed a connection.
const SENDING_TIME: Duration = Duration::from_millis(100);
/// The relay keeps about this many bytes of the requests that it has passed on.
const MAX_KEPT_BYTES: usize = 1 << 20;

/// What becomes of a reply that is not passed on, and of every connection that is open. A client with several may have its
/// acknowledgement on another than the one whose reply was held.
#[derive(Clone, Copy, Debug)]
pub enum Loss {
    /// The connection stays open, and carries no more replies.
    Silence,
    HangUp,
}

/// Bytes from the node, which are forwarded when this is dropped.
pub struct Held {
    release: oneshot::Sender<()>,
    last_loss: watch::Sender<Option<Loss>>,
}

type Gate = Option<mpsc::Sender<Held>>;
type SoughtValue = (Search, Vec<u8>);

pub struct Relay {
    controls: Controls,
    _accepting: JoinSet<io::Result<()>>,
}

#[derive(Clone, Default)]
struct Controls {
    gate: watch::Sender<Gate>,
    holds_requests: watch::Sender<bool>,
    passed_on: Arc<Mutex<Vec<u8>>>,
    /// Until it has been damaged.
    to_damage: Arc<Mutex<Option<SoughtValue>>>,
    last_loss: watch::Sender<Option<Loss>>,
}

impl Relay {
    /// Forwards each listener's connections to the address beside it, in this thread's network.
    pub fn new(routes: Vec<(std::net::TcpListener, SocketAddr)>) -> io::Result<Relay> {
        let (controls, mut accepting) = (Controls::default(), JoinSet::new());
        for (listener, node) in routes {
            listener.set_nonblocking(true)?;
            accepting.spawn(accept(TcpListener::from_std(listener)?, node, controls.clone()));
        }
        Ok(Relay { controls, _accepting: accepting })
    }

    /// While requests are held, nothing that is sent through the relay reaches the node.
    pub fn hold_requests(&self, hold: bool) {
        self.controls.holds_requests.send_replace(hold);
    }

    /// Closes every connection, and drops the requests that are held on them.
    fn hang_up(&self) {
        self.controls.last_loss.send_replace(Some(Loss::HangUp));
    }

    /// The bytes that have reached the nodes since the last call.
    pub fn take_requests(&self) -> Vec<u8> {
        std::mem::take(&mut self.controls.passed_on.lock())
    }

    /// Lets none of a `request` reach the node for up to `limit`. Returns its answer if that came meanwhile, and otherwise
    /// only waits for it.
    pub async fn swallow<T>(
        &self,
        loss: Loss,
        limit: Duration,
        request: impl Future<Output = T>,
    ) -> Option<T> {
        let mut request = pin!(request);
        self.hold_requests(true);
        let mut answer = timeout(SENDING_TIME, &mut request).await.ok();
        if answer.is_none() {
            if let Loss::HangUp = loss {
                self.hang_up();
            }
            answer = timeout(limit, &mut request).await.ok();
        }
        self.hang_up();
        sleep(SENDING_TIME).await;
        self.hold_requests(false);
        if answer.is_none() {
            request.await;
        }
        answer
    }

    /// Damages `value` in the first reply to a `request` that has it. Returns its answer if there was one.
    pub async fn damage<T>(
        &self,
        search: Search,
        value: &[u8],
        request: impl Future<Output = T>,
    ) -> Option<T> {
        *self.controls.to_damage.lock() = Some((search, value.to_vec()));
        let answer = request.await;
        self.controls.to_damage.lock().take().is_none().then_some(answer)
    }

    /// Yields everything that the node sends, on any connection, until the receiver is dropped.
    pub fn intercept(&self) -> mpsc::Receiver<Held> {
        let (sender, held) = mpsc::channel(1);
        self.controls.gate.send_replace(Some(sender));
        held
    }
}

impl Held {
    /// False if the adapter had already given that connection up.
    pub fn lose(self, loss: Loss) -> bool {
        let is_awaited = !self.release.is_closed();
        if is_awaited {
            self.last_loss.send_replace(Some(loss));
        }
        is_awaited
    }
}

async fn accept(listener: TcpListener, node: SocketAddr, controls: Controls) -> io::Result<()> {
    let mut connections = JoinSet::new();
    loop {
        connections.spawn(carry(listener.accept().await?.0, node, controls.clone()));
        // How a connection ended is for the adapter to notice.
        while connections.try_join_next().is_some() {}
    }
}

async fn carry(mut client: TcpStream, node: SocketAddr, controls: Controls) -> io::Result<()> {
    let (mut hold, mut losses) = (controls.holds_requests.subscribe(), controls.last_loss.subscribe());
    let mut node = TcpStream::connect(node).await?;
    let ((mut from_client, to_client), (from_node, mut to_node)) = (client.split(), node.split());
    let requests = async {
        let mut bytes = Vec::with_capacity(1 << 16);
        while from_client.read_buf(&mut bytes).await? > 0 {
            hold.wait_for(|hold| !hold).await.map_err(io::Error::other)?;
            if controls.passed_on.lock().len() < MAX_KEPT_BYTES {
                controls.passed_on.lock().extend(&bytes);
            }
            to_node.write_all(&bytes).await?;
            bytes.clear();
        }
        // A client may shut its half and still await a reply.
        to_node.shutdown().await?;
        std::future::pending().await
    };
    let replies = async {
        tokio::select! {
            biased;
            _ = losses.changed() => {}
            ended = replies(from_node, to_client, &controls) => return ended,
        }
        if matches!(*losses.borrow(), Some(Loss::HangUp)) { Ok(()) } else { std::future::pending().await }
    };
    tokio::select! {
        ended = requests => ended,
        ended = replies => ended,
    }
}

async fn replies(mut node: ReadHalf<'_>, mut client: WriteHalf<'_>, controls: &Controls) -> io::Result<()> {
    let mut bytes = Vec::with_capacity(1 << 16);
    while node.read_buf(&mut bytes).await? > 0 {
        let interceptor = controls.gate.borrow().clone();
        if let Some(interceptor) = interceptor {
            let (release, released) = oneshot::channel();
            interceptor.send(Held { release, last_loss: controls.last_loss.clone() }).await.ok();
            released.await.ok();
        }
        controls.to_damage.lock().take_if(|(search, value)| search.damage(value, &mut bytes));
        client.write_all(&bytes).await?;
        bytes.clear();
    }
    Ok(())
}
