//! Finds a frame whose stated length is too great, below a client library that shows no partial reply.
//!
//! The library waits for the rest of such a frame, which looks like a slow store. But a stalled node or a cut link leaves a
//! partial frame too. Only its bytes tell the two apart, so each protocol has a rule for bytes that no correct frame of that
//! length begins with.

mod protocols;
mod relay;
#[cfg(test)]
mod tests;

use std::io;
use std::mem::replace;
use std::pin::Pin;
use std::task::{Context, Poll};

use tokio::io::{AsyncRead, Join, ReadBuf};
use tokio::net::TcpStream;
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};

pub(crate) use self::protocols::{AMQP, HTTP2, NATS, POSTGRES, Protocol, ZOOKEEPER};
pub(crate) use self::relay::Relay;
use crate::broken_frames;

const TOO_SHORT: &str = "a frame is shorter than its stated length";
/// TCP fills a segment before it begins another, so fewer bytes than this were not cut off by the network.
const SMALLEST_SEGMENT: usize = 500;

/// The `socket`, with what it receives watched.
pub(crate) fn watched(socket: TcpStream, protocol: Protocol) -> Join<Watched, OwnedWriteHalf> {
    let (reader, writer) = socket.into_split();
    tokio::io::join(Watched::new(reader, protocol), writer)
}

pub(crate) struct Watched {
    reader: OwnedReadHalf,
    /// `None` once damage has been reported, or the store has closed the connection.
    frames: Option<Frames>,
    /// How many bytes came without a wait between them, and whether a wait has followed.
    burst: usize,
    is_waiting: bool,
}

impl Watched {
    fn new(reader: OwnedReadHalf, protocol: Protocol) -> Watched {
        Watched { reader, frames: Some(Frames::new(protocol)), burst: 0, is_waiting: false }
    }
}

impl AsyncRead for Watched {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        let before = buffer.filled().len();
        let polled = Pin::new(&mut self.reader).poll_read(context, buffer);
        let (bytes, had_waited) =
            (&buffer.filled()[before..], replace(&mut self.is_waiting, polled.is_pending()));
        if !bytes.is_empty() {
            self.burst = bytes.len() + if had_waited { 0 } else { self.burst };
            if self.frames.take_if(|frames| frames.overrun_after(bytes)).is_some() {
                broken_frames::report(TOO_SHORT);
            }
        } else if polled.is_ready() && buffer.remaining() > 0 {
            self.frames = None;
        }
        polled
    }
}

/// The client has given up on a connection that is still open.
impl Drop for Watched {
    fn drop(&mut self) {
        let is_within_one =
            |Frames { protocol, unfinished }: &Frames| (protocol.is_written_whole)(unfinished);
        if self.is_waiting && self.burst < SMALLEST_SEGMENT && self.frames.as_ref().is_some_and(is_within_one)
        {
            broken_frames::report(TOO_SHORT);
        }
    }
}

/// Splits what a connection receives into frames, and keeps only an unfinished one.
struct Frames {
    protocol: Protocol,
    unfinished: Vec<u8>,
}

impl Frames {
    fn new(protocol: Protocol) -> Frames {
        Frames { protocol, unfinished: Vec::new() }
    }

    /// Whether these `bytes` show a frame that has ended before its stated length.
    fn overrun_after(&mut self, bytes: &[u8]) -> bool {
        let Frames { protocol, unfinished } = self;
        let (whole, has_overrun);
        if unfinished.is_empty() {
            (whole, has_overrun) = protocol.whole_frames(bytes);
            unfinished.extend_from_slice(&bytes[whole..]);
        } else {
            unfinished.extend_from_slice(bytes);
            (whole, has_overrun) = protocol.whole_frames(unfinished);
            unfinished.drain(..whole);
        }
        has_overrun || (protocol.length)(unfinished).is_some() && (protocol.has_ended)(unfinished)
    }
}
