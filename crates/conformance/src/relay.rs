//! A TCP relay to one node, which can hold back what the node says until it is told what to do with it.

use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use tokio::io::{self, AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{mpsc, oneshot, watch};
use tokio::task::JoinSet;

/// What becomes of a reply that is not passed on, and of its connection.
#[derive(Clone, Copy, Debug)]
pub enum Loss {
    /// Nothing more is ever heard on it.
    Silence,
    HangUp,
}

/// Bytes from the node, which go on their way when this is dropped.
pub struct Held(oneshot::Sender<Loss>);

type Gate = Option<mpsc::Sender<Held>>;

pub struct Relay {
    address: SocketAddr,
    gate: watch::Sender<Gate>,
    used: Arc<AtomicBool>,
    _accepting: JoinSet<io::Result<()>>,
}

impl Relay {
    pub async fn to(node: SocketAddr) -> io::Result<Relay> {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await?;
        let (address, (gate, gate_view)) = (listener.local_addr()?, watch::channel(None));
        let (used, mut accepting) = (Arc::<AtomicBool>::default(), JoinSet::new());
        accepting.spawn(accept(listener, node, gate_view, used.clone()));
        Ok(Relay { address, gate, used, _accepting: accepting })
    }

    pub fn address(&self) -> SocketAddr {
        self.address
    }

    /// Whether anything has ever connected.
    pub fn is_used(&self) -> bool {
        self.used.load(Ordering::Relaxed)
    }

    /// Hands over everything that the node says, on any connection, until the receiver is dropped.
    pub fn intercept(&self) -> mpsc::Receiver<Held> {
        let (sender, held) = mpsc::channel(1);
        self.gate.send_replace(Some(sender));
        held
    }
}

impl Held {
    /// False if the adapter had already given that connection up.
    pub fn lose(self, loss: Loss) -> bool {
        self.0.send(loss).is_ok()
    }
}

async fn accept(
    listener: TcpListener,
    node: SocketAddr,
    gate: watch::Receiver<Gate>,
    used: Arc<AtomicBool>,
) -> io::Result<()> {
    let mut connections = JoinSet::new();
    loop {
        connections.spawn(carry(listener.accept().await?.0, node, gate.clone()));
        used.store(true, Ordering::Relaxed);
        // How a connection ended is for the adapter to notice.
        while connections.try_join_next().is_some() {}
    }
}

async fn carry(mut client: TcpStream, node: SocketAddr, gate: watch::Receiver<Gate>) -> io::Result<()> {
    let mut node = TcpStream::connect(node).await?;
    let ((mut from_client, to_client), (from_node, mut to_node)) = (client.split(), node.split());
    let requests = async {
        io::copy(&mut from_client, &mut to_node).await?;
        // A client may shut its half and still await a reply.
        to_node.shutdown().await?;
        std::future::pending().await
    };
    tokio::select! {
        ended = requests => ended,
        ended = replies(from_node, to_client, gate) => ended,
    }
}

async fn replies(
    mut node: ReadHalf<'_>,
    mut client: WriteHalf<'_>,
    gate: watch::Receiver<Gate>,
) -> io::Result<()> {
    let mut bytes = Vec::with_capacity(1 << 16);
    while node.read_buf(&mut bytes).await? > 0 {
        let interceptor = gate.borrow().clone();
        match fate(interceptor).await {
            None => client.write_all(&bytes).await?,
            Some(Loss::Silence) => std::future::pending().await,
            Some(Loss::HangUp) => break,
        }
        bytes.clear();
    }
    Ok(())
}

async fn fate(interceptor: Gate) -> Option<Loss> {
    let (held, fate) = oneshot::channel();
    interceptor?.send(Held(held)).await.ok()?;
    fate.await.ok()
}
