//! The part of Redis's protocol, RESP2, that a server needs: requests in, values out.

use std::fmt::Write as _;
use std::io;

use bytes::{Buf, BufMut, BytesMut};
use tokio_util::codec::{Decoder, Encoder};

use crate::command::{Blob, ChangePage, Consumed, Membership, Reply};

const MAX_WORDS: usize = 1024;
const MAX_WORD_BYTES: usize = 1 << 20;
const MAX_LINE_BYTES: usize = 4096;

pub enum Value {
    Status(&'static str),
    Error(String),
    Integer(u64),
    Bulk(Option<Blob>),
    Array(Vec<Value>),
}

pub struct Codec;

impl Decoder for Codec {
    type Item = Vec<Blob>;
    type Error = io::Error;

    fn decode(&mut self, buffer: &mut BytesMut) -> io::Result<Option<Vec<Blob>>> {
        let mut unread = Unread(buffer);
        match unread.request() {
            Ok(words) => {
                buffer.advance(buffer.len() - unread.0.len());
                Ok(Some(words))
            }
            Err(Stop::Incomplete) => Ok(None),
            Err(Stop::Malformed(why)) => Err(io::Error::new(io::ErrorKind::InvalidData, why)),
        }
    }
}

struct Unread<'a>(&'a [u8]);

enum Stop {
    Incomplete,
    Malformed(&'static str),
}

impl<'a> Unread<'a> {
    /// An array of bulk strings, or a line of words as a person would type it.
    fn request(&mut self) -> Result<Vec<Blob>, Stop> {
        if self.0.starts_with(b"*") {
            let count = self.length(b"*", MAX_WORDS)?;
            return (0..count).map(|_| self.bulk()).collect();
        }
        let words = self.line()?.split(u8::is_ascii_whitespace);
        Ok(words.filter(|word| !word.is_empty()).map(Blob::from).collect())
    }

    fn bulk(&mut self) -> Result<Blob, Stop> {
        let length = self.length(b"$", MAX_WORD_BYTES)?;
        let word = self.0.split_off(..length + 2).ok_or(Stop::Incomplete)?;
        word.strip_suffix(b"\r\n").map(Blob::from).ok_or(Stop::Malformed("a string overruns its length"))
    }

    fn length(&mut self, marker: &[u8], limit: usize) -> Result<usize, Stop> {
        let length = self.line()?.strip_prefix(marker).and_then(number);
        length.filter(|length| *length <= limit).ok_or(Stop::Malformed("send at most 1024 strings of 1 MiB"))
    }

    fn line(&mut self) -> Result<&'a [u8], Stop> {
        match self.0.iter().take(MAX_LINE_BYTES).position(|byte| *byte == b'\n') {
            Some(end) => self.0.split_off(..=end).map(<[u8]>::trim_ascii_end).ok_or(Stop::Incomplete),
            None if self.0.len() < MAX_LINE_BYTES => Err(Stop::Incomplete),
            None => Err(Stop::Malformed("a line is too long")),
        }
    }
}

pub fn number<N: std::str::FromStr>(digits: &[u8]) -> Option<N> {
    str::from_utf8(digits).ok()?.parse().ok()
}

impl Encoder<Value> for Codec {
    type Error = io::Error;

    fn encode(&mut self, value: Value, out: &mut BytesMut) -> io::Result<()> {
        value.write_to(out).map_err(io::Error::other)
    }
}

impl Value {
    fn write_to(&self, out: &mut BytesMut) -> std::fmt::Result {
        match self {
            Value::Status(status) => write!(out, "+{status}\r\n"),
            Value::Error(error) => write!(out, "-{error}\r\n"),
            Value::Integer(integer) => write!(out, ":{integer}\r\n"),
            Value::Bulk(None) => write!(out, "$-1\r\n"),
            Value::Bulk(Some(bytes)) => {
                write!(out, "${}\r\n", bytes.len())?;
                out.put_slice(bytes);
                write!(out, "\r\n")
            }
            Value::Array(items) => {
                write!(out, "*{}\r\n", items.len())?;
                items.iter().try_for_each(|item| item.write_to(out))
            }
        }
    }
}

impl From<Reply> for Value {
    fn from(reply: Reply) -> Value {
        match reply {
            Reply::Done => Value::Status("OK"),
            Reply::Count(count) => Value::Integer(count),
            Reply::Value(value) => Value::Bulk(value),
            Reply::List(items) => items.into(),
            Reply::Compared { swapped, found } => {
                Value::Array(vec![Value::Integer(swapped.into()), Value::Bulk(found)])
            }
            Reply::Membership(Membership { epoch, removed }) => {
                Value::Array(vec![Value::Integer(epoch), Value::Integer(removed.map_or(0, |node| node.0))])
            }
            Reply::Offsets(offsets) => offsets.into(),
            Reply::Messages(messages) => messages.into(),
            Reply::Consumed(Consumed { assigned, batches }) => (assigned, batches).into(),
            Reply::Committed(offsets) => offsets.into(),
            Reply::Names(names) => names.into(),
            // A watch turns a page into events itself. To anyone else it says how far the replica is.
            Reply::Changes(
                ChangePage::Changes { latest: revision, .. } | ChangePage::Compacted(revision),
            ) => Value::Integer(revision),
            Reply::Revised { reply, key, store } => Value::Array(vec![
                (*reply).into(),
                key.map_or(Value::Bulk(None), Value::Integer),
                store.into(),
            ]),
            Reply::Transacted { refused, results } => (u64::from(refused), results).into(),
            Reply::Token(token) => token.map_or(Value::Bulk(None), Value::Integer),
            Reply::Aborted => Value::Error("ABORTED the transaction conflicted with another".into()),
            Reply::Reserved { id, value } => (id.0, value).into(),
        }
    }
}

impl From<u64> for Value {
    fn from(number: u64) -> Value {
        Value::Integer(number)
    }
}

impl From<u16> for Value {
    fn from(number: u16) -> Value {
        Value::Integer(number.into())
    }
}

impl From<Blob> for Value {
    fn from(bytes: Blob) -> Value {
        Value::Bulk(Some(bytes))
    }
}

impl<A: Into<Value>, B: Into<Value>> From<(A, B)> for Value {
    fn from((first, second): (A, B)) -> Value {
        Value::Array(vec![first.into(), second.into()])
    }
}

impl<T: Into<Value>> From<Vec<T>> for Value {
    fn from(items: Vec<T>) -> Value {
        Value::Array(items.into_iter().map(T::into).collect())
    }
}
