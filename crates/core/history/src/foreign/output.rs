//! Where a decoder puts its operations, and what it has to say about them.

use std::collections::BTreeMap;
use std::io;

use rustc_hash::FxHashMap;

use crate::file::Sink;
use crate::transaction::StepResult;
use crate::{
    Call, Caveats, Entry, Format, Found, GroupCall, GroupReply, Header, Model, Op, OpId, Outcome, Place,
    Reply, Revisions, Skew, Summary, Time, Value, log,
};

/// Who made one of the file's operations, when, and where the file says so.
#[derive(Clone, Copy, Debug)]
pub(super) struct Origin {
    pub process: i64,
    pub place: Place,
    pub start: Time,
    /// The time of the completion, which counts only for an `ok` one.
    pub end: Time,
}

impl Origin {
    pub fn ok(&self, reply: impl Into<Reply>) -> Outcome {
        Outcome::Ok { end: self.end, reply: reply.into() }
    }
}

pub(super) struct Output<'a> {
    format: Format,
    sink: Sink<'a>,
    /// The sink's first error. Decoders report only what is wrong with the file.
    failure: Option<io::Error>,
    issued: FxHashMap<i64, u64>,
    /// When the first acknowledged write began, and when the last reply that shows what the store held came.
    first_write: Option<i64>,
    last_observation: Option<i64>,
    /// What a register holds before its first write.
    initial: Option<Value>,
    was_write_attempted: bool,
    /// Whether a write was acknowledged, or a reply showed the effect of one.
    has_effective_write: bool,
    pub drained: bool,
    pub last_drains: BTreeMap<String, Time>,
    pub caveats: Caveats,
}

impl<'a> Output<'a> {
    pub fn new(format: Format, initial: Option<Value>, sink: Sink<'a>) -> Output<'a> {
        Output {
            format,
            sink,
            failure: None,
            issued: FxHashMap::default(),
            first_write: None,
            last_observation: None,
            initial,
            was_write_attempted: false,
            has_effective_write: false,
            drained: false,
            last_drains: BTreeMap::new(),
            caveats: Caveats::default(),
        }
    }

    pub fn add(&mut self, origin: Origin, key: &str, call: impl Into<Call>, outcome: Outcome) {
        self.add_with_revisions(origin, key, call.into(), outcome, Revisions::NONE);
    }

    pub fn add_with_revisions(
        &mut self,
        origin: Origin,
        key: &str,
        call: Call,
        outcome: Outcome,
        revisions: Revisions,
    ) {
        let issued = self.issued.entry(origin.process).or_default();
        let id = OpId { worker: origin.process, seq: *issued };
        *issued += 1;
        self.was_write_attempted |= attempts_write(&call);
        if let Outcome::Ok { end, reply } = &outcome {
            self.has_effective_write |= call.service(reply).write || self.shows_write(reply);
            let start = origin.start.0;
            if shows_state(&call, reply) || revisions != Revisions::NONE {
                self.observe(*end);
            }
            if call == Call::Delete || call.service(reply).write {
                self.first_write = Some(self.first_write.map_or(start, |first| first.min(start)));
            }
        }
        let revisions = revisions.boxed().filter(|_| matches!(outcome, Outcome::Ok { .. }));
        let op =
            Op { id, call, start: origin.start, outcome, skew: Skew(0), host: None, node: None, revisions };
        if self.failure.is_none() {
            self.failure = (self.sink)(Entry { place: origin.place, key, op: &op }).err();
        }
    }

    /// Notes a reply that showed what the store held. A decoder calls this for a read that it judges by itself.
    pub fn observe(&mut self, end: Time) {
        self.last_observation = self.last_observation.max(Some(end.0));
    }

    /// Notes a reply that showed the effect of a write. A decoder calls this for a read that it judges by itself.
    pub fn observe_write(&mut self) {
        self.has_effective_write = true;
    }

    fn shows_write(&self, reply: &Reply) -> bool {
        match reply {
            Reply::Saw(value) => *value != self.initial,
            Reply::Refused(Found::Value(value)) => Some(value) != self.initial.as_ref(),
            Reply::List(values) => !values.is_empty(),
            Reply::Group(reply) => match &**reply {
                GroupReply::Transaction(reply) => reply
                    .results
                    .iter()
                    .any(|result| matches!(result, StepResult::List(values) if !values.is_empty())),
                GroupReply::Log(log::Reply::Polled { messages }) => !messages.is_empty(),
                _ => false,
            },
            _ => false,
        }
    }

    /// Whether the file has every field of its entries. Jepsen's table has only the process, type, function and value.
    pub fn has_all_fields(&self) -> bool {
        self.format != Format::JepsenText
    }

    /// Says how the file's operations were expressed in the model's.
    pub fn note(&mut self, note: &str) {
        self.caveats.notes.insert(note.to_owned());
    }

    /// Says what the file has that no operation expresses, which rules out a pass.
    pub fn leave_unchecked(&mut self, what: &str) {
        self.caveats.unchecked.insert(what.to_owned());
    }

    pub fn require_no_failure(&mut self) -> io::Result<()> {
        self.failure.take().map_or(Ok(()), Err)
    }

    pub fn finish(mut self, model: Model, gaps: Vec<String>) -> io::Result<Summary> {
        self.require_no_failure()?;
        if self.first_write > self.last_observation {
            let why = "no read was answered after the first write, so a lost write would go unseen";
            self.caveats.untested = Some(why.to_owned());
        }
        if self.was_write_attempted && !self.has_effective_write {
            let why = "no write was acknowledged or seen by a read, so the store had nothing to lose";
            self.caveats.untested.get_or_insert_with(|| why.to_owned());
        }
        let Output { format, drained, last_drains, caveats, .. } = self;
        Ok(Summary { format, header: Header { model, hosts: None }, drained, last_drains, gaps, caveats })
    }
}

/// A deletion does not count, since it leaves the store nothing to lose.
fn attempts_write(call: &Call) -> bool {
    match call {
        Call::Read | Call::Dequeue | Call::Delete => false,
        Call::Group(call) => match &**call {
            GroupCall::Transaction(call) => call.steps().iter().any(|step| step.written().is_some()),
            call => !call.observes(),
        },
        _ => true,
    }
}

/// Whether the reply could have been another if the store had lost a write.
fn shows_state(call: &Call, reply: &Reply) -> bool {
    matches!(call, Call::Cas { .. }) || call.service(reply).read
}
