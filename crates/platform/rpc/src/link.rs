//! A stream of typed messages each way: a length, then the message in postcard's encoding.
//!
//! Postcard does not describe itself, so a message can't use serde's `untagged`, `flatten` or
//! `skip_serializing_if`. Use `Bytes` for bulk data, which is copied whole and not byte by byte.

use std::io;
use std::marker::PhantomData;

use bytes::{Buf, BytesMut};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream, ReadHalf, WriteHalf};
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::{Instant, timeout_at};
use tokio_util::either::Either;

use crate::Identity;
use crate::Purpose;
use crate::quota::{Admission, Buffers, MESSAGE_TIMEOUT, SMALL_MESSAGE};
use crate::revocation::{Issued, Revocations};
use crate::{Error, Stream};

/// The most bytes that one message or call may take.
pub const MESSAGE_LIMIT: usize = 16 << 20;

const LENGTH: usize = size_of::<u32>();

/// What carries a link: TLS, or a pipe of an [`InProcessNetwork`](crate::InProcessNetwork).
pub(crate) type Pipe = Either<Stream, DuplexStream>;

/// No wait on a link has a limit of its own, since the caller knows how long is too long. The exception is for the
/// rest of a large message that counts against its sender's quota.
pub struct Link<Out, In> {
    pub sender: Sender<Out>,
    pub receiver: Receiver<In>,
}

impl<Out: Serialize, In: DeserializeOwned> Link<Out, In> {
    pub(crate) fn new(stream: Pipe) -> Self {
        let (reader, writer) = tokio::io::split(stream);
        Self {
            sender: Sender { writer, buffer: Vec::new(), message: PhantomData },
            receiver: Receiver {
                reader,
                buffer: BytesMut::new(),
                admission: None,
                charge: None,
                message: PhantomData,
            },
        }
    }

    pub async fn send(&mut self, message: &Out) -> Result<(), Error> {
        self.sender.send(message).await
    }

    pub async fn recv(&mut self) -> Result<In, Error> {
        self.receiver.recv().await
    }
}

pub struct Sender<T> {
    writer: WriteHalf<Pipe>,
    buffer: Vec<u8>,
    message: PhantomData<fn(T)>,
}

impl<T: Serialize> Sender<T> {
    /// If this is cancelled, the rest of the message leaves with the next one.
    pub async fn send(&mut self, message: &T) -> Result<(), Error> {
        self.queue(message)?;
        self.flush().await
    }

    /// Holds a message back until the next `flush` or `send`, so that several share a packet.
    pub fn queue(&mut self, message: &T) -> Result<(), Error> {
        let start = self.buffer.len();
        self.buffer.extend([0; LENGTH]);
        let encoded = postcard::to_io(message, &mut self.buffer).map(drop).map_err(Error::malformed);
        match encoded.and_then(|()| within_limit(self.buffer.len() - start - LENGTH)) {
            Ok(length) => {
                self.buffer[start..start + LENGTH].copy_from_slice(&(length as u32).to_be_bytes());
                Ok(())
            }
            Err(error) => {
                self.buffer.truncate(start);
                Err(error)
            }
        }
    }

    pub async fn flush(&mut self) -> Result<(), Error> {
        while !self.buffer.is_empty() {
            match self.writer.write(&self.buffer).await.map_err(Error::Broken)? {
                0 => return Err(Error::Broken(io::ErrorKind::WriteZero.into())),
                written => drop(self.buffer.drain(..written)),
            }
        }
        self.writer.flush().await.map_err(Error::Broken)
    }

    /// Frees the memory that a large message took, once it has been flushed.
    pub(crate) fn shrink(&mut self) {
        self.buffer.shrink_to(SMALL_MESSAGE);
    }
}

pub struct Receiver<T> {
    reader: ReadHalf<Pipe>,
    buffer: BytesMut,
    /// `None` for a connection that we dialled.
    admission: Option<Admission>,
    charge: Option<Charge>,
    message: PhantomData<fn() -> T>,
}

/// The room that one large message has in its sender's quota. It is kept until the next message is asked for, since
/// the decoded message is as large.
struct Charge {
    _room: OwnedSemaphorePermit,
    /// When all of the message must have arrived. `None` once it has.
    deadline: Option<Instant>,
}

impl<T: DeserializeOwned> Receiver<T> {
    /// Safe to cancel. The end of the connection is an error like any other break, because the
    /// two can't be told apart: a stream that has an end says so in a message.
    pub async fn recv(&mut self) -> Result<T, Error> {
        self.charge.take_if(|charge| charge.deadline.is_none());
        loop {
            if let Some(message) = decode(&mut self.buffer)? {
                if let Some(charge) = &mut self.charge {
                    // The old buffer would keep the size of the message.
                    (charge.deadline, self.buffer) = (None, BytesMut::from(&self.buffer[..]));
                }
                return Ok(message);
            }
            self.charge_for_next_message().await?;
            // Memory follows the bytes that arrive, never the length that a peer announces.
            self.buffer.reserve(4096);
            let read = self.reader.read_buf(&mut self.buffer);
            let read = match self.charge.as_ref().and_then(|charge| charge.deadline) {
                Some(deadline) => timeout_at(deadline, read).await.map_err(|_| {
                    Error::Refused(format!(
                        "a message was begun, and not finished within {MESSAGE_TIMEOUT:?}"
                    ))
                })?,
                None => read.await,
            };
            if read.map_err(Error::Broken)? == 0 {
                return Err(Error::closed());
            }
        }
    }

    pub(crate) fn buffers(&self) -> Option<Buffers> {
        self.admission.as_ref()?.buffers.clone()
    }

    async fn charge_for_next_message(&mut self) -> Result<(), Error> {
        let length = self.buffer.first_chunk().map_or(0, |length| u32::from_be_bytes(*length) as usize);
        if length > SMALL_MESSAGE
            && self.charge.is_none()
            && let Some(buffers) = self.buffers()
        {
            let _room = buffers.for_incoming(length).await?;
            self.charge = Some(Charge { _room, deadline: Some(Instant::now() + MESSAGE_TIMEOUT) });
        }
        Ok(())
    }
}

/// Takes the first message out of `buffer`, if all of it has arrived.
pub fn decode<T: DeserializeOwned>(buffer: &mut BytesMut) -> Result<Option<T>, Error> {
    let Some((length, rest)) = buffer.split_first_chunk::<LENGTH>() else { return Ok(None) };
    let length = within_limit(u32::from_be_bytes(*length) as usize)?;
    let Some(body) = rest.get(..length) else { return Ok(None) };
    let (message, left) = postcard::take_from_bytes(body).map_err(Error::malformed)?;
    if !left.is_empty() {
        return Err(Error::malformed("there are bytes after the end of the message"));
    }
    buffer.advance(LENGTH + length);
    Ok(Some(message))
}

fn within_limit(length: usize) -> Result<usize, Error> {
    if length > MESSAGE_LIMIT {
        return Err(Error::Malformed(format!(
            "the message has {length} bytes, and the limit is {MESSAGE_LIMIT}"
        )));
    }
    Ok(length)
}

/// A connection whose peer has proved who it is.
pub struct Connection {
    pub peer: Identity,
    pub purpose: Purpose,
    pub(crate) stream: Pipe,
    pub(crate) admission: Admission,
    /// The peer's certificate, and the listener's revocations, which may come to include it.
    pub(crate) standing: Option<(Issued, Revocations)>,
}

impl Connection {
    pub fn into_link<Out: Serialize, In: DeserializeOwned>(self) -> Link<Out, In> {
        let mut link = Link::new(self.stream);
        link.receiver.admission = Some(self.admission);
        link
    }
}
