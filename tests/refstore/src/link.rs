//! One-way streams of messages between nodes, which come back quickly after a partition.
//!
//! Left alone, TCP backs off for as long as a cut has lasted, and stays silent that long after the
//! heal. So a link gives up on a connection whose bytes go unacknowledged, and then dials at a steady
//! pace without waiting for its earlier attempts, which may only be slow.

use std::net::SocketAddr;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use bytes::Bytes;
use futures::stream::FuturesUnordered;
use futures::{SinkExt, StreamExt};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::sync::mpsc;
use tokio::time::{MissedTickBehavior, timeout};
use tokio_util::codec::{FramedRead, FramedWrite, LengthDelimitedCodec};

use crate::bug::Bug;
use crate::layout::{NodeId, Shape};
use crate::mail::{Mail, Message, ToRouter};

/// No RESP request begins with this.
pub const FIRST_BYTE: u8 = 0;

const DIAL_EVERY: Duration = Duration::from_millis(100);
const DIAL_TIMEOUT: Duration = Duration::from_secs(2);
const UNACKNOWLEDGED_TIMEOUT: Duration = Duration::from_millis(800);
/// An idle link sends empty frames, since only sending finds out that a connection is dead.
const KEEPALIVE_EVERY: Duration = Duration::from_millis(400);
/// This timeout only frees the socket of a sender that has moved on, so it can be long enough for any
/// snapshot.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(60);
const BATCH: usize = 256;
/// Under TCP's initial window of 10 packets, so that no sender waits for an acknowledgement.
const FRAMES_AN_ACK: usize = 8;

/// Sends `outbox` to `peer` for as long as the node lives.
pub async fn send(mail: Mail, peer: NodeId, mut outbox: mpsc::Receiver<Message>) {
    let mut pace = tokio::time::interval(DIAL_EVERY);
    pace.set_missed_tick_behavior(MissedTickBehavior::Delay);
    loop {
        let stream = dial(mail.layout().address(peer), &mut pace, &mut outbox).await;
        mail.set_connected(peer, true);
        if Bug::ResentAsNew.is_on() {
            mail.layout()
                .groups()
                .for_each(|group| mail.to_router(mail.layout().me, group, ToRouter::Reconnected(peer)));
        }
        if let Err(error) = transmit(stream, mail.layout().shape, &mut outbox).await {
            tracing::info!("lost the link to {peer}: {error}");
        }
        mail.set_connected(peer, false);
    }
}

async fn dial(
    address: SocketAddr,
    pace: &mut tokio::time::Interval,
    outbox: &mut mpsc::Receiver<Message>,
) -> TcpStream {
    let mut attempts = FuturesUnordered::new();
    loop {
        tokio::select! {
            Some(attempt) = attempts.next() => {
                if let Ok(Ok(stream)) = attempt {
                    return stream;
                }
            }
            _ = pace.tick() => {
                // What has waited this long is stale, and would only delay what is current.
                while outbox.try_recv().is_ok() {}
                attempts.push(timeout(DIAL_TIMEOUT, TcpStream::connect(address)));
            }
        }
    }
}

async fn transmit(
    mut stream: TcpStream,
    shape: Shape,
    outbox: &mut mpsc::Receiver<Message>,
) -> anyhow::Result<()> {
    // Dialling a dead port on one's own machine can connect a socket to itself, and block that port.
    ensure!(stream.local_addr()? != stream.peer_addr()?, "nothing is listening");
    stream.set_nodelay(true)?;
    socket2::SockRef::from(&stream).set_tcp_user_timeout(Some(UNACKNOWLEDGED_TIMEOUT))?;
    stream.write_u8(FIRST_BYTE).await?;

    let (mut incoming, outgoing) = stream.split();
    let mut frames = FramedWrite::new(outgoing, codec());
    frames.set_backpressure_boundary(256 << 10);
    frames.send(Bytes::from(postcard::to_stdvec(&shape)?)).await?;
    let mut keepalive = tokio::time::interval(KEEPALIVE_EVERY);
    keepalive.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let mut batch = Vec::new();
    loop {
        tokio::select! {
            _ = outbox.recv_many(&mut batch, BATCH) => {
                for message in batch.drain(..) {
                    frames.feed(Bytes::from(postcard::to_stdvec(&message)?)).await?;
                }
                SinkExt::<Bytes>::flush(&mut frames).await?;
                keepalive.reset();
            }
            _ = keepalive.tick() => frames.send(Bytes::new()).await?,
            // The peer never writes, so this is the earliest news that the connection has ended.
            end = incoming.read_u8() => {
                end?;
                bail!("the peer wrote on a one-way link");
            }
        }
    }
}

/// Delivers what a peer sends on `stream`.
pub async fn receive(mut stream: TcpStream, mail: Mail) -> anyhow::Result<()> {
    stream.read_u8().await?;
    let mut frames = FramedRead::with_capacity(stream, codec(), 64 << 10);
    let greeting = timeout(SILENCE_TIMEOUT, frames.next()).await?.context("no greeting")??;
    let (theirs, ours): (Shape, Shape) = (postcard::from_bytes(&greeting)?, mail.layout().shape);
    if theirs != ours {
        tracing::error!("a peer has {theirs:?}, and this node {ours:?}; start all with the same options");
        return Ok(());
    }
    let mut unacknowledged = 0;
    while let Some(frame) = timeout(SILENCE_TIMEOUT, frames.next()).await?.transpose()? {
        if !frame.is_empty() {
            mail.send(mail.layout().me, postcard::from_bytes(&frame)?);
        }
        unacknowledged += 1;
        if unacknowledged >= FRAMES_AN_ACK && frames.read_buffer().is_empty() {
            unacknowledged = 0;
            acknowledge(frames.get_ref())?;
        }
    }
    Ok(())
}

/// Sends the acknowledgement that TCP owes, and delays the next ones until one has waited 40 ms. A one-way link has no
/// replies to carry them, so Linux would send a packet for each.
fn acknowledge(stream: &TcpStream) -> std::io::Result<()> {
    let socket = socket2::SockRef::from(stream);
    socket.set_tcp_quickack(true)?;
    socket.set_tcp_quickack(false)
}

fn codec() -> LengthDelimitedCodec {
    // A snapshot travels as one frame.
    LengthDelimitedCodec::builder().max_frame_length(u32::MAX as usize).new_codec()
}
