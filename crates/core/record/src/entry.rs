//! The entries that a frame can hold.

use clock::{Exchange, Local};
use history::{Call, NodeId, Reply, Revisions, Value};
use serde::{Deserialize, Serialize};

/// One entry of a stream. Workers are counted from the stream's first.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Entry<'a> {
    /// Opens each chunk, so that reading can begin there.
    Checkpoint(Checkpoint),
    /// Durable before the request leaves. It needs no time of its own: its place in the stream proves
    /// that it began after every exchange before it.
    Start {
        worker: usize,
        seq: u64,
        start: Start,
    },
    /// Belongs to that worker's latest start, unless it follows a [`Late`](Self::Late).
    Finish {
        worker: usize,
        finish: Finish,
        payload: &'a [u8],
    },
    /// The worker has stopped waiting for its latest start, whose reply may still come.
    Overdue {
        worker: usize,
    },
    /// The next finish is that of this overdue operation.
    Late {
        worker: usize,
        seq: u64,
    },
    /// In place of a finish: the request of that worker's latest start was never sent.
    Unsent {
        worker: usize,
    },
    Exchange(Exchange),
    /// The driver's own count of its starts. Nothing follows it.
    Close {
        issued: u64,
    },
    /// One event, as JSON. An empty one is a heartbeat.
    Event(&'a [u8]),
}

/// All that a reader must know of the frames before a chunk.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Checkpoint {
    pub first_worker: i64,
    /// How many operations each worker has started.
    pub started: Vec<u64>,
    pub last_exchange: Option<Exchange>,
}

/// A request that is about to be sent.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Start {
    pub key: u64,
    pub call: Call,
    pub node: NodeId,
    /// Whether this is part of a drain, or the last of a key's final reads: every other replica has answered.
    pub is_final: bool,
    /// Whether this driver has the key to itself, from one stamp of the reference to another.
    pub at_home: bool,
}

/// The outcome of a request. The record rounds both times outward, to a microsecond.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Finish {
    /// Read once the start was durable, just before the send.
    pub sent: Local,
    /// Read just after the reply, or on giving up.
    pub received: Local,
    pub answer: Answer,
    /// The store's revisions, only with an `ok` answer.
    pub revisions: Option<Box<Revisions>>,
}

/// A [`history::Outcome`] that has no place on the run's timeline yet.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Answer {
    Ok(Reply),
    Failed,
    Unknown,
}

/// What a store returned, when that is no valid payload. It equals no value that was ever written,
/// and keeps the bytes, escaped, up to a mebibyte of them.
pub fn damaged(bytes: &[u8]) -> Value {
    Value::of_bytes(&bytes[..bytes.len().min((1 << 20) + 1)])
}

/// The bytes that the text of a [`damaged`] value stands for.
pub fn damaged_bytes(text: &str) -> Vec<u8> {
    let (mut bytes, mut rest) = (Vec::new(), text.as_bytes());
    let digit = |digit: &u8| char::from(*digit).to_digit(16).unwrap_or(0) as u8;
    loop {
        let (byte, after) = match rest {
            [] => return bytes,
            [b'\\', b'x', high, low, after @ ..] => (digit(high) << 4 | digit(low), after),
            [b'\\', b't', after @ ..] => (b'\t', after),
            [b'\\', b'r', after @ ..] => (b'\r', after),
            [b'\\', b'n', after @ ..] => (b'\n', after),
            [b'\\', byte, after @ ..] | [byte, after @ ..] => (*byte, after),
        };
        bytes.push(byte);
        rest = after;
    }
}
