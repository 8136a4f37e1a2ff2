//! The messages to and from `faultline-adapters`. Each is its length, in four bytes, and then its postcard encoding.

use std::io;
use std::net::SocketAddr;

use anyhow::{Context, Result, anyhow};
use futures::{Stream, StreamExt};
use history::{GroupCall, GroupReply, NodeId, Revisions};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::io::AsyncRead;
use tokio_util::codec::LengthDelimitedCodec;

use crate::{AdapterFailure, Failure, Key, Received, Request, Response, Shard, Unsupported};

/// Room for a list of the largest values.
const MAX_MESSAGE_BYTES: usize = 1 << 30;
const HEADER_BYTES: usize = 4;

/// Names an adapter, a client or a call. A client has the id of the call that connected it.
pub type Id = u64;

#[derive(Serialize, Deserialize)]
pub enum ToServer {
    /// The `settings` are the plan's choice and the [`Target`](crate::Target), in JSON, which their serde attributes need.
    Open {
        adapter: Id,
        settings: String,
    },
    SetMembers {
        adapter: Id,
        members: Vec<NodeId>,
    },
    ReportFailures {
        adapter: Id,
    },
    Renew {
        adapter: Id,
    },
    Call(Id, Call),
    /// Drops whatever has this id. A call then stops, as a dropped future does.
    Drop(Id),
}

#[derive(Serialize, Deserialize)]
pub enum Call {
    OfAdapter(Id, AdapterCall),
    OfClient(Id, ClientCall),
    /// Opens a bare connection, and closes it.
    Dial(SocketAddr),
}

#[derive(Serialize, Deserialize)]
pub enum AdapterCall {
    Prepare,
    Connect(NodeId),
    Shards,
    MisnamedLeader,
    AwaitAbandoned,
    CloseConsumers,
    CloseIdleConnections,
    PerformAction { action: String, node: NodeId },
    ProbeAction { action: String, node: NodeId, output: String },
}

#[derive(Serialize, Deserialize)]
pub enum ClientCall {
    Perform(OwnedRequest),
    PerformCall(u64, GroupCall),
    Acknowledge,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum FromServer {
    Progress(Id, Progress),
    /// A change in what a client's `is_open` returns. That method can't wait for an answer, so the server reports unasked.
    IsOpen(Id, bool),
    Failed(AdapterFailure),
    Panicked(String),
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Progress {
    /// What the store has sent so far, which counts even if the call never ends.
    Received(Vec<Received>),
    Ended(Result<Answer, Error>),
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Answer {
    Done,
    Shards(Vec<Shard>),
    Name(Option<String>),
    Output(String),
    Response(Response, Revisions),
    Group(GroupReply, Revisions),
    /// The `errno`, if the connection failed.
    Dialed(Option<i32>),
}

/// An error, with as much of its type as a caller looks at.
#[derive(Debug, Serialize, Deserialize)]
pub enum Error {
    Failure(Failure),
    Unsupported(String),
    Adapter(AdapterFailure),
    Other(String),
}

impl From<anyhow::Error> for Error {
    fn from(error: anyhow::Error) -> Error {
        let text = format!("{error:#}");
        if let Some(failure) = error.downcast_ref::<AdapterFailure>() {
            return Error::Adapter(AdapterFailure { what: text, ..failure.clone() });
        }
        match error.downcast_ref() {
            Some(Failure::Certain(_)) => Error::Failure(Failure::Certain(text)),
            Some(Failure::Unknown(_)) => Error::Failure(Failure::Unknown(text)),
            Some(Failure::Unreadable(_)) => Error::Failure(Failure::Unreadable(text)),
            None if error.is::<Unsupported>() => Error::Unsupported(text),
            None => Error::Other(text),
        }
    }
}

impl From<Error> for anyhow::Error {
    fn from(error: Error) -> anyhow::Error {
        match error {
            Error::Failure(failure) => failure.into(),
            Error::Unsupported(why) => Unsupported(why).into(),
            Error::Adapter(failure) => failure.into(),
            Error::Other(why) => anyhow!(why),
        }
    }
}

/// A [`Request`] that owns its payloads.
#[derive(Serialize, Deserialize)]
pub struct OwnedRequest {
    kind: RequestKind,
    key: u64,
    payloads: [bytes::Bytes; 2],
}

#[derive(Serialize, Deserialize)]
enum RequestKind {
    Read,
    Write,
    Delete,
    Cas { expects_a_value: bool },
    ReadList,
    Append,
    Enqueue,
    Dequeue,
}

impl OwnedRequest {
    pub fn of(request: Request<'_>) -> OwnedRequest {
        let kind = match request {
            Request::Read { .. } => RequestKind::Read,
            Request::Write { .. } => RequestKind::Write,
            Request::Delete { .. } => RequestKind::Delete,
            Request::Cas { expect, .. } => RequestKind::Cas { expects_a_value: expect.is_some() },
            Request::ReadList { .. } => RequestKind::ReadList,
            Request::Append { .. } => RequestKind::Append,
            Request::Enqueue { .. } => RequestKind::Enqueue,
            Request::Dequeue { .. } => RequestKind::Dequeue,
        };
        OwnedRequest {
            kind,
            key: request.key().0,
            payloads: request.payloads().map(bytes::Bytes::copy_from_slice),
        }
    }

    pub fn borrow(&self) -> Request<'_> {
        let (key, [expect, value]) = (Key(self.key), &self.payloads);
        match self.kind {
            RequestKind::Read => Request::Read { key },
            RequestKind::Write => Request::Write { key, value },
            RequestKind::Delete => Request::Delete { key },
            RequestKind::Cas { expects_a_value } => {
                Request::Cas { key, expect: expects_a_value.then_some(expect), value }
            }
            RequestKind::ReadList => Request::ReadList { key },
            RequestKind::Append => Request::Append { key, value },
            RequestKind::Enqueue => Request::Enqueue { key, value },
            RequestKind::Dequeue => Request::Dequeue { key },
        }
    }
}

/// Appends the message to `bytes`.
pub fn encode(message: &impl Serialize, bytes: &mut Vec<u8>) {
    let start = bytes.len() + HEADER_BYTES;
    bytes.resize(start, 0);
    postcard::to_io(message, &mut *bytes).expect("every message has an encoding");
    // The reader refuses a length that was capped.
    let length = u32::try_from(bytes.len() - start).unwrap_or(u32::MAX);
    bytes[start - HEADER_BYTES..start].copy_from_slice(&length.to_be_bytes());
}

pub fn messages<T: DeserializeOwned>(input: impl AsyncRead) -> impl Stream<Item = Result<T>> {
    let frames = LengthDelimitedCodec::builder().max_frame_length(MAX_MESSAGE_BYTES).new_read(input);
    frames.map(|frame: io::Result<_>| postcard::from_bytes(&frame?).context("a message can't be decoded"))
}
