//! The lines that an adapter's program reads and writes.
//!
//! Version 2 adds `hello`, `disconnect` and the calls of group models. A plan of any other model sends only the lines
//! of version 1, so a program that knows no more goes on working.

use std::borrow::Cow;
use std::net::SocketAddr;

use anyhow::Context;
use bytes::Bytes;
use history::{GroupCall, GroupReply, Value};
use serde::{Deserialize, Deserializer, Serialize};
use serde_json::Value as Json;

use crate::{Failure, Key, Request, Response, Target, value_of_key};

pub const VERSION: u32 = 2;

#[derive(Serialize)]
pub struct Line<'a> {
    pub id: u64,
    #[serde(flatten)]
    pub question: Question<'a>,
    pub timeout_ms: u128,
}

#[derive(Serialize)]
#[serde(tag = "f", rename_all = "kebab-case")]
pub enum Question<'a> {
    Hello {
        protocol: u32,
    },
    Prepare {
        nodes: Vec<SocketAddr>,
        model: &'static str,
        #[serde(skip_serializing_if = "Option::is_none")]
        settings: Option<Json>,
        keys: u64,
        redelivery_ms: u128,
    },
    Leader {
        nodes: Vec<SocketAddr>,
    },
    Action {
        name: &'a str,
        node: SocketAddr,
        nodes: Vec<SocketAddr>,
    },
    Probe {
        name: &'a str,
        node: SocketAddr,
        nodes: Vec<SocketAddr>,
        output: &'a str,
    },
    Read {
        node: SocketAddr,
        key: Key,
    },
    Write {
        node: SocketAddr,
        key: Key,
        value: &'a str,
    },
    Delete {
        node: SocketAddr,
        key: Key,
    },
    Cas {
        node: SocketAddr,
        key: Key,
        expect: Option<&'a str>,
        value: &'a str,
    },
    ReadList {
        node: SocketAddr,
        key: Key,
    },
    Append {
        node: SocketAddr,
        key: Key,
        value: &'a str,
    },
    Enqueue {
        node: SocketAddr,
        key: Key,
        value: &'a str,
    },
    Dequeue {
        node: SocketAddr,
        key: Key,
    },
    Ack {
        node: SocketAddr,
        key: Key,
        receipt: &'a str,
    },
    Close,
    Disconnect {
        session: u64,
    },
    /// Its `f` is the model's name and the call's, as in `lock-acquire`.
    #[serde(untagged)]
    Call {
        f: String,
        node: SocketAddr,
        key: Key,
        session: u64,
        args: Json,
        /// Not every copy of a program is sent `prepare`.
        settings: &'a Json,
    },
}

/// A field that is missing is told from one that is `null`, so that forgetting to pass on what was
/// read can't look like an absent key.
#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Answer {
    pub id: u64,
    outcome: Outcome,
    error: Option<String>,
    #[serde(default, deserialize_with = "present")]
    value: Option<Option<String>>,
    values: Option<Vec<String>>,
    swapped: Option<bool>,
    #[serde(default, deserialize_with = "present")]
    found: Option<Option<String>>,
    pub key_revision: Option<u64>,
    pub store_revision: Option<u64>,
    pub receipt: Option<String>,
    pub leader: Option<String>,
    /// In place of `leader`, one for each shard.
    pub leaders: Option<Vec<Option<String>>>,
    pub output: Option<String>,
    #[serde(default)]
    pub models: Vec<String>,
    #[serde(default, deserialize_with = "present")]
    reply: Option<Json>,
    /// What the store had returned to a call of a group model that then did not succeed.
    #[serde(default)]
    received: Vec<Received>,
}

#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
struct Received {
    key: Option<i64>,
    value: String,
}

#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(rename_all = "lowercase")]
enum Outcome {
    Ok,
    Failed,
    Unknown,
    Unreadable,
}

fn present<'de, T: Deserialize<'de>, D: Deserializer<'de>>(field: D) -> Result<Option<T>, D::Error> {
    T::deserialize(field).map(Some)
}

impl<'a> Question<'a> {
    pub fn prepare(target: &'a Target) -> Question<'a> {
        let (nodes, Target { model, keys, redelivery, .. }) = (target.member_addresses(), target);
        let (settings, redelivery_ms) =
            (model.group().map(|model| model.for_adapters()), redelivery.as_millis());
        Question::Prepare { nodes, model: model.name(), settings, keys: *keys, redelivery_ms }
    }

    pub fn about(request: Request<'a>, node: SocketAddr) -> Result<Question<'a>, Failure> {
        let text = |payload| str::from_utf8(payload).map_err(Failure::certain);
        Ok(match request {
            Request::Read { key } => Question::Read { node, key },
            Request::Write { key, value } => Question::Write { node, key, value: text(value)? },
            Request::Delete { key } => Question::Delete { node, key },
            Request::Cas { key, expect, value } => {
                Question::Cas { node, key, expect: expect.map(text).transpose()?, value: text(value)? }
            }
            Request::ReadList { key } => Question::ReadList { node, key },
            Request::Append { key, value } => Question::Append { node, key, value: text(value)? },
            Request::Enqueue { key, value } => Question::Enqueue { node, key, value: text(value)? },
            Request::Dequeue { key } => Question::Dequeue { node, key },
        })
    }
}

impl Answer {
    pub fn is_ok(&self) -> bool {
        matches!(self.outcome, Outcome::Ok)
    }

    /// A damaged value need not be Unicode, and must still reach the checker. So a byte that is not UTF-8 becomes
    /// U+FFFD, and a lone low surrogate, which is how Python keeps such a byte in a string, becomes its low byte.
    pub fn parse(line: &[u8]) -> anyhow::Result<Answer> {
        let text = String::from_utf8_lossy(line);
        let parsed = serde_json::from_str(&text)
            .or_else(|error| serde_json::from_str(&text.replace(r"\udc", r"\u00")).map_err(|_| error));
        parsed.with_context(|| match &text {
            Cow::Borrowed(_) => format!("printed `{text:.80}`, which is no answer"),
            Cow::Owned(_) => "printed something that is not a line of text".into(),
        })
    }

    pub fn received_values(&self) -> Vec<crate::Received> {
        let value =
            |it: &Received| crate::Received { key: it.key, value: Value::of_bytes(it.value.as_bytes()) };
        self.received.iter().map(value).collect()
    }

    /// Call it in the task that asked, which is where the driver collects the values that were received.
    pub fn ok(self) -> Result<Answer, Failure> {
        if !matches!(self.outcome, Outcome::Ok) {
            self.received.iter().for_each(|it| drop(value_of_key(it.key, it.value.as_bytes())));
        }
        let why = |answer: Answer| answer.error.unwrap_or_else(|| "the adapter gave no reason".into());
        match self.outcome {
            Outcome::Ok => Ok(self),
            Outcome::Failed => Err(Failure::Certain(why(self))),
            // An adapter ships its own copy of the Python library, and an earlier one calls every exception unknown.
            Outcome::Unknown
                if self.error.as_ref().is_some_and(|why| why.starts_with("UnicodeDecodeError")) =>
            {
                Err(Failure::Unreadable(why(self)))
            }
            Outcome::Unknown => Err(Failure::Unknown(why(self))),
            Outcome::Unreadable => Err(Failure::Unreadable(why(self))),
        }
    }

    pub fn reply(self, call: &GroupCall) -> Result<GroupReply, Failure> {
        let reply =
            self.reply.ok_or_else(|| Failure::unreadable("the adapter answered ok without \"reply\""))?;
        call.parse_reply(reply)
            .map_err(|error| Failure::Unreadable(format!("the adapter's reply is malformed: {error}")))
    }

    /// Takes out the fields that an `ok` answer to this request must have.
    pub fn response(&mut self, request: Request<'_>) -> Result<Response, Failure> {
        let lacks = |field| Failure::Unreadable(format!("the adapter answered ok without {field:?}"));
        Ok(match request {
            Request::Write { .. }
            | Request::Delete { .. }
            | Request::Append { .. }
            | Request::Enqueue { .. } => Response::Done,
            Request::Read { .. } | Request::Dequeue { .. } => {
                match self.value.take().ok_or_else(|| lacks("value"))?.map(Bytes::from) {
                    Some(message) if self.receipt.is_some() => Response::Delivered(message),
                    value => Response::Value(value),
                }
            }
            Request::ReadList { .. } => {
                let values = self.values.take().ok_or_else(|| lacks("values"))?;
                Response::List(values.into_iter().map(Bytes::from).collect())
            }
            Request::Cas { .. } => match (self.swapped.ok_or_else(|| lacks("swapped"))?, self.found.take()) {
                (true, _) => Response::Swapped,
                (false, Some(found)) => Response::Found(found.map(Bytes::from)),
                (false, None) => Response::Refused,
            },
        })
    }
}
