//! Parses one line, independently of the others.

use std::mem::ManuallyDrop;
use std::ops::Range;

use rustc_hash::FxHashMap;
use serde::Deserialize;
use serde_json::Value as Json;

use super::envelope::{self, Trailer};
use super::field::{BadLine, Field, Fields, decode, from_json};
use super::scan::scan;
use crate::groups::PackedItem;
use crate::{Call, Found, Header, HostId, Model, NodeId, Op, OpId, Outcome, Reply, Revisions, Skew, Time};

/// A parsed line. `O` holds an operation and its key.
pub(super) enum Line<O> {
    Blank,
    /// An operation. If it is not `whole`, its start or its outcome is a placeholder.
    Op {
        id: OpId,
        op: O,
        whole: bool,
    },
    Trailer(Box<Trailer>),
}

/// What the operation of a group model has in place of `value` and the like.
#[derive(Deserialize)]
struct GroupFields {
    args: Option<Json>,
    /// `null` is a reply too.
    #[serde(default, deserialize_with = "present")]
    reply: Option<Json>,
}

fn present<'de, D: serde::Deserializer<'de>>(field: D) -> Result<Option<Json>, D::Error> {
    Json::deserialize(field).map(Some)
}

/// Some lines, parsed.
pub(super) struct Block {
    pub lines: Vec<Result<Line<Range<usize>>, BadLine>>,
    /// The operations, each as a `PackedItem`.
    pub packed_items: Vec<u8>,
}

/// Reads an operation object, such as one in a witness, back into its key and its operation.
pub fn parse_object(header: &Header, object: &serde_json::Value) -> Result<(String, Op), String> {
    let line = Parser::new(header).line(&object.to_string(), |key, op| (key.to_owned(), op.clone()));
    match line.map_err(|bad| bad.to_string())? {
        Line::Op { op, whole: true, .. } => Ok(op),
        _ => Err(format!("{object} is not a whole operation")),
    }
}

pub(super) struct Parser<'h> {
    model: Model,
    hosts: Option<FxHashMap<&'h str, (HostId, Skew)>>,
}

impl<'h> Parser<'h> {
    pub fn new(header: &'h Header) -> Parser<'h> {
        let hosts = header.hosts.as_ref().map(|hosts| {
            hosts
                .iter()
                .zip(0..)
                .map(|(host, id)| (host.name.as_str(), (HostId::new(id), host.skew)))
                .collect()
        });
        Parser { model: header.model, hosts }
    }

    pub fn block(&self, bytes: &[u8]) -> Block {
        let mut packed_items = Vec::with_capacity(bytes.len() / 3);
        let mut wrap = |key: &str, op: &Op| {
            let start = packed_items.len();
            PackedItem::wrap(key, op, &mut packed_items).expect("every operation can be packed");
            start..packed_items.len()
        };
        let text = str::from_utf8(bytes);
        let unended = (!bytes.ends_with(b"\n")).then_some(bytes.len());
        let mut lines = Vec::with_capacity(bytes.len() / 64);
        let mut start = 0;
        for end in memchr::memchr_iter(b'\n', bytes).chain(unended) {
            let line = text.map_or_else(|_| decode(&bytes[start..end]), |text| Ok(&text[start..end]));
            lines.push(line.and_then(|line| self.line(line, &mut wrap)));
            start = end + 1;
        }
        Block { lines, packed_items }
    }

    fn line<O>(&self, text: &str, keep: impl FnOnce(&str, &Op) -> O) -> Result<Line<O>, BadLine> {
        let text = text.trim_ascii();
        if text.is_empty() {
            return Ok(Line::Blank);
        }
        // The scanned fields own no memory, and running their destructors would take 5% of a check.
        let mut scanned = ManuallyDrop::new(Fields::default());
        let parsed: Fields;
        let fields = if scan(text, &mut scanned).is_some() {
            &*scanned
        } else {
            parsed = from_json(text).map_err(|bad| match bad {
                BadLine::Malformed(message) => {
                    format!("{message}; write one JSON object for each operation").into()
                }
                BadLine::CutOff => bad,
            })?;
            &parsed
        };
        if fields.issued != Field::Missing && fields.worker == Field::Missing {
            return envelope::trailer(text).map(|trailer| Line::Trailer(Box::new(trailer)));
        }
        let op = self.op(fields, text)?;
        let whole = !fields.start.is_absent() && !fields.outcome.is_absent();
        Ok(Line::Op { id: op.id, op: keep(fields.key.text("key")?, &op), whole })
    }

    fn op(&self, fields: &Fields, text: &str) -> Result<Op, String> {
        let id = OpId { worker: fields.worker.int("worker")?, seq: fields.seq.natural("seq")? };
        let (call, group_reply) = match self.model {
            Model::Group(model) => {
                let GroupFields { args, reply } = from_json(text).map_err(|bad| bad.to_string())?;
                let call = model.parse_call(fields.f.text("f")?, args);
                let call = call.map_err(|error| {
                    format!("`f` and `args` are no call of the {} model: {error}", model.name())
                })?;
                (Call::Group(call.into()), reply)
            }
            _ => (self.call(fields)?, None),
        };
        let start = Time(if fields.start.is_absent() { i64::MIN } else { fields.start.int("start")? });
        let outcome = match &fields.outcome {
            Field::Text(outcome) if outcome == "ok" => {
                let end = Time(fields.end.int("end")?);
                if end.0 < start.0 {
                    return Err("`end` is before `start`; take both from one clock that never steps".into());
                }
                Outcome::Ok { end, reply: self.reply(&call, fields, group_reply)? }
            }
            Field::Text(outcome) if outcome == "failed" => Outcome::Failed,
            Field::Text(outcome) if outcome == "unknown" => Outcome::Unknown,
            Field::Missing | Field::Null => Outcome::Unknown,
            other => return Err(other.remedy("outcome", r#""ok", "failed" or "unknown""#)),
        };
        let (host, skew) = self.clock(fields)?;
        // `node` is informational, so a name in another format is no error.
        let node = if let Field::Text(name) = &fields.node { NodeId::named(name) } else { None };
        let revisions = match (self.model, &outcome) {
            (Model::Register, Outcome::Ok { .. }) => Revisions {
                key: fields.key_revision.natural_or_absent("key_revision")?,
                store: fields.store_revision.natural_or_absent("store_revision")?,
            },
            _ => Revisions::NONE,
        };
        Ok(Op { id, call, start, outcome, skew, host, node, revisions: revisions.boxed() })
    }

    fn call(&self, fields: &Fields) -> Result<Call, String> {
        use Model::{Append, AtLeastOnceQueue, FifoQueue, Register};
        let value = || fields.value.value("value");
        Ok(match (self.model, fields.f.text("f")?) {
            (Register | Append, "read") => Call::Read,
            (Register, "write") => Call::Write(value()?),
            (Register, "cas") => {
                Call::Cas { expect: fields.expect.value_or_null("expect")?, value: value()? }
            }
            (Register, "delete") => Call::Delete,
            (Append, "append") => Call::Append(value()?),
            (FifoQueue | AtLeastOnceQueue, "enqueue") => Call::Enqueue(value()?),
            (FifoQueue | AtLeastOnceQueue, "dequeue") => Call::Dequeue,
            (Register, _) => return Err(fields.f.remedy("f", "read, write, delete or cas, for a register")),
            (Append, _) => return Err(fields.f.remedy("f", "append or read, for a list")),
            _ => return Err(fields.f.remedy("f", "enqueue or dequeue, for a queue")),
        })
    }

    fn reply(&self, call: &Call, fields: &Fields, group_reply: Option<Json>) -> Result<Reply, String> {
        Ok(match call {
            Call::Read if self.model.properties().grows => match &fields.value {
                Field::Values(values) => Reply::List(values.as_slice().into()),
                other => return Err(other.remedy("value", "a list of signed 64-bit integers and strings")),
            },
            Call::Read | Call::Dequeue => Reply::Saw(fields.value.value_or_null("value")?),
            Call::Cas { .. } => match (&fields.swapped, &fields.found) {
                (Field::Bool(true), _) => Reply::Swapped,
                (Field::Bool(false), Field::Missing) => Reply::Refused(Found::Untold),
                (Field::Bool(false), found) => {
                    Reply::Refused(found.value_or_null("found")?.map_or(Found::Null, Found::Value))
                }
                (other, _) => return Err(other.remedy("swapped", "true or false")),
            },
            Call::Enqueue(_) if self.model.properties().redelivers => match &fields.unowed {
                Field::Bool(true) => Reply::Unowed,
                Field::Bool(false) | Field::Missing => Reply::Done,
                other => return Err(other.remedy("unowed", "true or false")),
            },
            Call::Write(_) | Call::Delete | Call::Append(_) | Call::Enqueue(_) => Reply::Done,
            Call::Group(call) => match call.parse_reply(group_reply.ok_or("`reply` is missing; add it")?) {
                Ok(reply) if call.fits(&reply) => Reply::Group(reply.into()),
                Ok(_) => return Err(format!("`reply` does not answer this {}", call.name())),
                Err(error) => {
                    return Err(format!("`reply` is no reply of the {} model: {error}", self.model));
                }
            },
        })
    }

    fn clock(&self, fields: &Fields) -> Result<(Option<HostId>, Skew), String> {
        let (host, hosts_skew) = match &self.hosts {
            Some(hosts) => {
                let name = fields.host.text("host")?;
                let unlisted =
                    || format!("the host {name:?} is not listed; add it to the header's `skew_ns`");
                hosts.get(name).map(|&(id, skew)| (Some(id), skew)).ok_or_else(unlisted)?
            }
            None if fields.host.is_absent() => (None, Skew(0)),
            None => fields.host.text("host").map(|_| (None, Skew(0)))?,
        };
        match &fields.skew_ns {
            Field::Missing => Ok((host, hosts_skew)),
            own => Ok((host, Skew(own.natural("skew_ns")?))),
        }
    }
}
