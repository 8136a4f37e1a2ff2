//! How a client's requests reach the store: over a socket of its own, or over a [shared](super::multiplex) one.

use std::io::ErrorKind;
use std::net::SocketAddr;
use std::sync::Arc;

use anyhow::ensure;
use bytes::BytesMut;
use redis_protocol::resp2::decode::decode_bytes_mut;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use super::Frame;
use super::multiplex::Link;
use crate::{Failure, broken_frames};

/// A reply that does not fit is parsed again after each read, so the room doubles.
const READ_SIZE: usize = 4096;

pub enum Transport {
    Dedicated { socket: TcpStream, sending: Vec<u8>, received: BytesMut },
    Shared(Arc<Link>),
}

impl Transport {
    pub async fn dedicated(address: SocketAddr) -> anyhow::Result<Transport> {
        Ok(Transport::Dedicated {
            socket: connect(address).await?,
            sending: Vec::new(),
            received: BytesMut::new(),
        })
    }

    pub async fn exchange(&mut self, words: &[&[u8]]) -> anyhow::Result<Frame> {
        let (socket, sending, received) = match self {
            Transport::Dedicated { socket, sending, received } => (socket, sending, received),
            Transport::Shared(link) => return Ok(link.exchange(words).await?),
        };
        sending.clear();
        encode(&[], words, sending);
        socket.write_all(sending).await?;
        loop {
            received.reserve(READ_SIZE.max(received.len()));
            ensure!(socket.read_buf(received).await? > 0, "the connection was closed");
            if let Some(reply) = decode(received)? {
                ensure!(received.is_empty(), Failure::unreadable("two replies to one request"));
                return Ok(reply);
            }
        }
    }

    /// Costs no system call unless a dedicated socket has become readable, which an idle one never should.
    pub fn is_open(&mut self) -> bool {
        match self {
            Transport::Dedicated { socket, .. } => {
                let read = socket.try_read(&mut [0]);
                if matches!(read, Ok(1)) {
                    broken_frames::report("a reply to no request");
                }
                read.is_err_and(|error| error.kind() == ErrorKind::WouldBlock)
            }
            Transport::Shared(link) => link.is_open(),
        }
    }
}

pub async fn connect(address: SocketAddr) -> anyhow::Result<TcpStream> {
    let socket = TcpStream::connect(address).await?;
    socket.set_nodelay(true)?;
    Ok(socket)
}

pub fn encode(prefix: &[&[u8]], words: &[&[u8]], out: &mut Vec<u8>) {
    let line = |out: &mut Vec<u8>, marker: &[u8], text: &[u8]| {
        [marker, text, b"\r\n"].iter().for_each(|bytes| out.extend_from_slice(bytes));
    };
    line(out, b"*", itoa::Buffer::new().format(prefix.len() + words.len()).as_bytes());
    for word in prefix.iter().chain(words) {
        line(out, b"$", itoa::Buffer::new().format(word.len()).as_bytes());
        line(out, b"", word);
    }
}

/// Removes the first frame, once all of it has been `received`.
pub fn decode(received: &mut BytesMut) -> Result<Option<Frame>, Failure> {
    Ok(decode_bytes_mut(received).map_err(Failure::unreadable)?.map(|(frame, ..)| frame))
}
