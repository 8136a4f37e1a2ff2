//! Writes Faultline's JSON Lines format.

use std::io::{self, Write};

use serde::Serialize;
use serde_json::Value as Json;

use super::envelope::{HeaderLine, Trailer, VERSION};
use crate::{Call, Found, Header, Op, Reply, Scope, Skew, Time, Value};

/// Writes a history, one operation at a time and in any order. Until it is finished the file has no
/// trailer, and so reads as incomplete.
pub struct Writer<W> {
    out: W,
    header: Header,
    trailer: Trailer,
}

impl<W: Write> Writer<W> {
    /// `out` should be buffered. If the header lists hosts, every operation must have one.
    pub fn new(mut out: W, header: Header) -> io::Result<Writer<W>> {
        let hosts = header.hosts.as_ref();
        let skew_ns = hosts.map(|hosts| hosts.iter().map(|host| (host.name.clone(), host.skew)).collect());
        write_line(&mut out, &HeaderLine { faultline: VERSION, model: header.model, skew_ns })?;
        Ok(Writer { out, header, trailer: Trailer::default() })
    }

    pub fn push(&mut self, key: &str, op: &Op) -> io::Result<()> {
        let issued = self.trailer.issued.entry(op.id.worker).or_default();
        *issued = op.id.seq.saturating_add(1).max(*issued);
        write_line(&mut self.out, &OpLine::new(&self.header, key, op))
    }

    /// Records a complete drain of one queue, which began `at` that time.
    pub fn note_drain(&mut self, key: String, at: crate::Time) {
        self.trailer.drained_at.insert(key, at);
    }

    /// Records `why` the history must not pass, however legal it is.
    pub fn mark_invalid(&mut self, why: &str) {
        self.trailer.invalid = Some(why.to_owned());
    }

    pub fn finish(mut self, drained: bool) -> io::Result<W> {
        write_line(&mut self.out, &Trailer { drained, ..self.trailer })?;
        self.out.flush()?;
        Ok(self.out)
    }

    /// Ends a history that is known to have a gap.
    pub fn leave_incomplete(mut self) -> io::Result<W> {
        self.out.flush()?;
        Ok(self.out)
    }
}

fn write_line(out: &mut impl Write, line: &impl Serialize) -> io::Result<()> {
    serde_json::to_writer(&mut *out, line)?;
    out.write_all(b"\n")
}

/// An operation as a file would hold it.
pub fn object(header: &Header, key: &str, op: &Op) -> serde_json::Value {
    serde_json::json!(OpLine::new(header, key, op))
}

#[derive(Default, Serialize)]
struct OpLine<'a> {
    worker: i64,
    seq: u64,
    #[serde(skip_serializing_if = "Option::is_none")]
    host: Option<&'a str>,
    #[serde(skip_serializing_if = "Option::is_none")]
    node: Option<String>,
    key: &'a str,
    f: &'static str,
    #[serde(skip_serializing_if = "Option::is_none")]
    expect: Option<Datum<'a>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    value: Option<Datum<'a>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    swapped: Option<bool>,
    #[serde(skip_serializing_if = "Option::is_none")]
    found: Option<Datum<'a>>,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    unowed: bool,
    #[serde(skip_serializing_if = "Option::is_none")]
    args: Option<Json>,
    #[serde(skip_serializing_if = "Option::is_none")]
    reply: Option<Json>,
    #[serde(skip_serializing_if = "Option::is_none")]
    key_revision: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    store_revision: Option<u64>,
    start: Time,
    #[serde(skip_serializing_if = "Option::is_none")]
    end: Option<Time>,
    #[serde(skip_serializing_if = "Option::is_none")]
    skew_ns: Option<Skew>,
    outcome: &'static str,
}

impl<'a> OpLine<'a> {
    fn new(header: &'a Header, key: &'a str, op: &'a Op) -> OpLine<'a> {
        let host = header.host_of(op);
        let mut line = OpLine {
            worker: op.id.worker,
            seq: op.id.seq,
            host: host.map(|host| host.name.as_str()),
            node: op.node.map(|node| node.to_string()),
            key,
            f: op.call.name(),
            key_revision: op.revision(Scope::Key),
            store_revision: op.revision(Scope::Store),
            start: op.start,
            end: op.end(),
            skew_ns: Some(op.skew).filter(|&skew| skew != host.map_or(Skew(0), |host| host.skew)),
            outcome: op.outcome.name(),
            ..OpLine::default()
        };
        match &op.call {
            Call::Write(value) | Call::Append(value) | Call::Enqueue(value) => {
                line.value = Some(Datum::One(value))
            }
            Call::Cas { expect, value } => {
                (line.expect, line.value) = (Some(expect.into()), Some(Datum::One(value)))
            }
            Call::Read | Call::Delete | Call::Dequeue => {}
            Call::Group(call) => line.args = call.args(),
        }
        match op.reply() {
            Some(reply) => line.with(reply),
            None => line,
        }
    }

    fn with(self, reply: &'a Reply) -> OpLine<'a> {
        match reply {
            Reply::Done => self,
            Reply::Unowed => OpLine { unowed: true, ..self },
            Reply::Group(reply) => OpLine { reply: Some(reply.to_json()), ..self },
            Reply::Saw(value) => OpLine { value: Some(value.into()), ..self },
            Reply::List(values) => OpLine { value: Some(Datum::List(values)), ..self },
            Reply::Swapped => OpLine { swapped: Some(true), ..self },
            Reply::Refused(found) => {
                let found = match found {
                    Found::Untold => None,
                    Found::Null => Some(Datum::Null),
                    Found::Value(value) => Some(Datum::One(value)),
                };
                OpLine { swapped: Some(false), found, ..self }
            }
        }
    }
}

#[derive(Serialize)]
#[serde(untagged)]
enum Datum<'a> {
    Null,
    One(&'a Value),
    List(&'a [Value]),
}

impl<'a> From<&'a Option<Value>> for Datum<'a> {
    fn from(value: &'a Option<Value>) -> Datum<'a> {
        value.as_ref().map_or(Datum::Null, Datum::One)
    }
}
