//! What passes between a driver and a client.

use std::fmt;

use arrayvec::ArrayString;
use bytes::Bytes;
use history::Value;
use serde::{Deserialize, Serialize, Serializer};

/// A key of a run. Stores see it as it is displayed: `k7`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Key(pub u64);

/// One operation. Payloads are printable ASCII without spaces, and never empty.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Request<'a> {
    /// Answered by [`Response::Value`].
    Read { key: Key },
    /// Answered by [`Response::Done`].
    Write { key: Key, value: &'a [u8] },
    /// Answered by [`Response::Done`], whether or not the key was there.
    Delete { key: Key },
    /// Answered by [`Response::Swapped`], [`Response::Found`] or [`Response::Refused`].
    Cas { key: Key, expect: Option<&'a [u8]>, value: &'a [u8] },
    /// Answered by [`Response::List`].
    ReadList { key: Key },
    /// Answered by [`Response::Done`].
    Append { key: Key, value: &'a [u8] },
    /// Answered by [`Response::Done`].
    Enqueue { key: Key, value: &'a [u8] },
    /// Answered by [`Response::Value`], or by [`Response::Delivered`] if the store awaits an
    /// acknowledgement.
    Dequeue { key: Key },
}

/// What the store answered.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Response {
    Done,
    /// `None` for an absent key or an empty queue. Zero bytes are a value, not the absence of one.
    Value(Option<Bytes>),
    List(Vec<Bytes>),
    Swapped,
    /// Not swapped, because the key held this instead.
    Found(Option<Bytes>),
    /// Not swapped, because the key held something else, which the store did not name.
    Refused,
    /// A message that the store will offer again unless it is acknowledged.
    Delivered(Bytes),
}

/// Why there was no answer. The text is for people, and is counted, so it should not vary needlessly.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Failure {
    /// The request had no effect and never will.
    #[error("{0}")]
    Certain(String),
    /// The request may have taken effect, or may yet.
    #[error("{0}")]
    Unknown(String),
    /// The store replied, and the adapter can't pass the reply on. The outcome is unknown, and since the reply may
    /// have been damaged, the run can't pass.
    #[error("{0}")]
    Unreadable(String),
}

impl Key {
    /// The key as it is displayed, without allocating.
    pub fn name(self) -> ArrayString<21> {
        let mut name = ArrayString::new();
        name.push('k');
        name.push_str(itoa::Buffer::new().format(self.0));
        name
    }
}

impl<'a> Request<'a> {
    /// What the request expects, and what it writes. One that it lacks is empty.
    pub fn payloads(&self) -> [&'a [u8]; 2] {
        match *self {
            Request::Cas { expect, value, .. } => [expect.unwrap_or_default(), value],
            Request::Write { value, .. } | Request::Append { value, .. } | Request::Enqueue { value, .. } => {
                [&[], value]
            }
            Request::Read { .. }
            | Request::Delete { .. }
            | Request::ReadList { .. }
            | Request::Dequeue { .. } => [&[], &[]],
        }
    }

    /// The same request with other [`payloads`](Self::payloads).
    pub fn with_payloads<'b>(&self, [expected, value]: [&'b [u8]; 2]) -> Request<'b> {
        match *self {
            Request::Read { key } => Request::Read { key },
            Request::Write { key, .. } => Request::Write { key, value },
            Request::Delete { key } => Request::Delete { key },
            Request::Cas { key, expect, .. } => {
                Request::Cas { key, expect: expect.and(Some(expected)), value }
            }
            Request::ReadList { key } => Request::ReadList { key },
            Request::Append { key, .. } => Request::Append { key, value },
            Request::Enqueue { key, .. } => Request::Enqueue { key, value },
            Request::Dequeue { key } => Request::Dequeue { key },
        }
    }

    pub fn key(&self) -> Key {
        match *self {
            Request::Read { key }
            | Request::Write { key, .. }
            | Request::Delete { key }
            | Request::Cas { key, .. }
            | Request::ReadList { key }
            | Request::Append { key, .. }
            | Request::Enqueue { key, .. }
            | Request::Dequeue { key } => key,
        }
    }
}

/// A key within a transaction's group. A run's are all integers.
pub(crate) fn key_number(key: &Value) -> Result<i64, Failure> {
    match key {
        Value::Int(number) => Ok(*number),
        Value::Text(_) => Err(Failure::certain("a transaction's keys must be integers")),
    }
}

impl Failure {
    pub fn certain(why: impl fmt::Display) -> Failure {
        Failure::Certain(format!("{why:#}"))
    }

    pub fn unknown(why: impl fmt::Display) -> Failure {
        Failure::Unknown(format!("{why:#}"))
    }

    pub fn unreadable(why: impl fmt::Display) -> Failure {
        Failure::Unreadable(format!("{why:#}"))
    }

    /// The failure for an error that is a [`Failure`] already, or else what `otherwise` makes of it.
    pub(crate) fn of(error: anyhow::Error, otherwise: fn(anyhow::Error) -> Failure) -> Failure {
        error.downcast().unwrap_or_else(otherwise)
    }

    /// The failure for a reply that does not answer the request.
    pub fn unexpected(reply: impl fmt::Debug) -> Failure {
        Failure::Unreadable(format!("unexpected reply: {reply:?}"))
    }

    /// The failure for a request of a model that the store does not have.
    pub fn unsupported() -> Failure {
        Failure::certain("this adapter can't carry out the plan's model")
    }
}

impl Serialize for Key {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(&self.name())
    }
}

impl fmt::Display for Key {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.name())
    }
}
