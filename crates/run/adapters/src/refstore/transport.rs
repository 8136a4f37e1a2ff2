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
    match decode_bytes_mut(received).map_err(Failure::unreadable)? {
        None if overruns_a_line(received) => {
            Err(Failure::unreadable("a string is shorter than its stated length"))
        }
        decoded => Ok(decoded.map(|(frame, ..)| frame)),
    }
}

/// Whether a string in this unfinished frame has a line's end within its stated length. No value holds one, so the frame is
/// no prefix of a correct reply, and waiting for the rest would make the damage look like a stall.
fn overruns_a_line(mut unfinished: &[u8]) -> bool {
    while let Some(end) = unfinished.iter().position(|byte| *byte == b'\n') {
        let (line, rest) = unfinished.split_at(end + 1);
        let length =
            line.strip_prefix(b"$").and_then(|digits| str::from_utf8(digits).ok()?.trim_end().parse().ok());
        let (string, rest) = rest.split_at(rest.len().min(length.unwrap_or(0)));
        // A whole string is passed on whatever it holds, so that the checker sees its damage.
        if rest.len() < 2 && string.contains(&b'\r') {
            return true;
        }
        unfinished = rest;
    }
    false
}

#[cfg(test)]
mod tests {
    use super::*;

    const WORDS: [&[u8]; 5] = [b"$12", b"", b"0000000000001abc", b"*", b"$"];

    #[test]
    fn every_prefix_of_a_correct_reply_awaits_the_rest() {
        let mut reply = b"*4\r\n$-1\r\n:7\r\n-ERR $5\r\n".to_vec();
        encode(&[], &WORDS, &mut reply);
        for length in 0..reply.len() {
            assert_eq!(decode(&mut reply[..length].into()), Ok(None), "{length}");
        }
        assert!(decode(&mut reply[..].into()).unwrap().is_some());
    }

    #[test]
    fn no_string_whose_length_is_too_great_awaits_the_rest() {
        for (damaged, excess) in (0..WORDS.len()).flat_map(|word| (1..100).map(move |excess| (word, excess)))
        {
            let mut reply = BytesMut::from(format!("*{}\r\n", damaged + 1).as_str());
            for (index, word) in WORDS[..=damaged].iter().enumerate() {
                let length = word.len() + if index == damaged { excess } else { 0 };
                reply.extend([format!("${length}\r\n").as_bytes(), word, b"\r\n"].concat());
            }
            assert!(matches!(decode(&mut reply), Err(Failure::Unreadable(_))), "{damaged} {excess}");
        }
    }
}
