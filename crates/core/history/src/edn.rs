//! Writing a history for Jepsen's checkers.
//!
//! Those checkers have one clock, the position in the file, so entries go in order of the widened times. Two
//! widened operations of one worker may overlap, which a Jepsen process can't do, so each operation takes
//! whichever process is free.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, Write};

use crate::{Call, Found, Model, Moment, Op, Outcome, Reply, Scope, Time, Value};

/// The fields in which an export gives a reply's revisions.
pub(crate) const KEY_REVISION: &str = "faultline/key-revision";
pub(crate) const STORE_REVISION: &str = "faultline/store-revision";
/// The field that names a queue whose drain began at that entry.
pub(crate) const DRAIN: &str = "faultline/drain";
/// The field that says why the history must not pass.
pub(crate) const INVALID: &str = "faultline/invalid";

/// Writes `[key value]` entries, one a line.
pub struct Writer<W> {
    out: W,
    now: Moment,
    entries: u64,
    /// Completions that are yet to be written, by their time and process.
    due: BTreeMap<(Moment, u64), String>,
    /// Drains that are yet to be written.
    drains: BTreeSet<(Moment, String)>,
    idle: Vec<u64>,
    processes: u64,
}

impl<W: Write> Writer<W> {
    /// `out` should be buffered.
    pub fn new(mut out: W, model: Model, drained: bool) -> io::Result<Writer<W>> {
        if model.group().is_some() {
            let advice =
                format!("Jepsen's format is not written for the {model} model; use JSON Lines or Parquet");
            return Err(io::Error::new(io::ErrorKind::Unsupported, advice));
        }
        writeln!(
            out,
            "{{:index 0, :process :nemesis, :type :info, :f :export, :faultline/model :{model}, \
             :faultline/drained {drained}}}"
        )?;
        Ok(Writer {
            out,
            now: Moment::BEGINNING,
            entries: 1,
            due: BTreeMap::new(),
            drains: BTreeSet::new(),
            idle: Vec::new(),
            processes: 0,
        })
    }

    /// As [`crate::jsonl::Writer::note_drain`]. Call it before any later operation is pushed.
    pub fn note_drain(&mut self, key: String, at: Time) {
        self.drains.insert((at.exact(), key));
    }

    /// As [`crate::jsonl::Writer::mark_invalid`].
    pub fn mark_invalid(&mut self, why: &str) -> io::Result<()> {
        let index = self.entries;
        self.entries += 1;
        writeln!(
            self.out,
            "{{:index {index}, :process :nemesis, :type :info, :f :invalid, :{INVALID} {}}}",
            string(why)
        )
    }

    /// Operations must come in order of [`Op::earliest`].
    pub fn push(&mut self, key: &str, op: &Op) -> io::Result<()> {
        if op.earliest() < self.now {
            return Err(io::Error::new(io::ErrorKind::InvalidInput, format!("{} is out of order", op.id)));
        }
        self.advance(op.earliest())?;
        let process = self.idle.pop().unwrap_or_else(|| {
            self.processes += 1;
            self.processes - 1
        });
        let entry = |kind: &str, value: String| {
            format!(":type {kind}, :f :{}, :value [{} {value}]", op.call.name(), string(key))
        };
        self.write(process, &entry(":invoke", argument(&op.call)))?;

        let completion = match &op.outcome {
            // A process that ends with `:info` is never used again.
            Outcome::Unknown => return self.write(process, &entry(":info", argument(&op.call))),
            Outcome::Failed => entry(":fail", argument(&op.call)),
            Outcome::Ok { reply, .. } => match reply {
                Reply::Done | Reply::Swapped | Reply::Group(_) => entry(":ok", argument(&op.call)),
                Reply::Unowed => format!("{}, :faultline/unowed true", entry(":ok", argument(&op.call))),
                Reply::Saw(value) => entry(":ok", nullable(value)),
                Reply::List(values) => {
                    entry(":ok", format!("[{}]", values.iter().map(atom).collect::<Vec<_>>().join(" ")))
                }
                Reply::Refused(what) => {
                    format!("{}, :faultline/found {}", entry(":fail", argument(&op.call)), found(what))
                }
            },
        };
        self.due.insert(
            (if op.is_ok() { op.latest() } else { op.earliest() }, process),
            completion + &revisions(op),
        );
        Ok(())
    }

    /// Ends with a count of the entries, so that a file which was cut short can't be taken for a whole one.
    pub fn finish(mut self) -> io::Result<W> {
        self.advance(Moment::NEVER)?;
        let entries = self.entries;
        writeln!(
            self.out,
            "{{:index {entries}, :process :nemesis, :type :info, :f :export, :faultline/entries {entries}}}"
        )?;
        self.out.flush()?;
        Ok(self.out)
    }

    /// Ends a history that is known to have a gap, with the format's only sign of one: a completion
    /// that has no invocation.
    pub fn leave_incomplete(mut self) -> io::Result<W> {
        self.write(self.processes, ":type :info, :f :gap")?;
        self.finish()
    }

    /// Completes what ended strictly before `moment`. A tie orders nothing.
    fn advance(&mut self, moment: Moment) -> io::Result<()> {
        while let Some(next) = self.due.first_entry().filter(|next| next.key().0 < moment) {
            let ((end, process), completion) = next.remove_entry();
            self.write_drains(end)?;
            self.now = end;
            self.write(process, &completion)?;
            self.idle.push(process);
        }
        self.now = moment;
        self.write_drains(moment)
    }

    fn write_drains(&mut self, until: Moment) -> io::Result<()> {
        while self.drains.first().is_some_and(|(at, _)| *at <= until) {
            let (index, key) = (self.entries, string(&self.drains.pop_first().expect("it has one").1));
            writeln!(
                self.out,
                "{{:index {index}, :process :nemesis, :type :info, :f :export, :{DRAIN} {key}}}"
            )?;
            self.entries += 1;
        }
        Ok(())
    }

    fn write(&mut self, process: u64, rest: &str) -> io::Result<()> {
        writeln!(self.out, "{{:index {}, :time {}, :process {process}, {rest}}}", self.entries, self.now.0)?;
        self.entries += 1;
        Ok(())
    }
}

fn argument(call: &Call) -> String {
    match call {
        Call::Read | Call::Delete | Call::Dequeue | Call::Group(_) => nullable(&None),
        Call::Write(value) | Call::Append(value) | Call::Enqueue(value) => atom(value),
        Call::Cas { expect, value } => format!("[{} {}]", nullable(expect), atom(value)),
    }
}

fn revisions(op: &Op) -> String {
    let field = |(name, scope)| {
        let revision = op.revision(scope)?;
        let quote = if i64::try_from(revision).is_ok() { "" } else { "\"" };
        Some(format!(", :{name} {quote}{revision}{quote}"))
    };
    [(KEY_REVISION, Scope::Key), (STORE_REVISION, Scope::Store)].into_iter().filter_map(field).collect()
}

fn found(found: &Found) -> String {
    match found {
        Found::Untold => ":untold".to_owned(),
        Found::Null => nullable(&None),
        Found::Value(value) => atom(value),
    }
}

fn nullable(value: &Option<Value>) -> String {
    value.as_ref().map_or_else(|| "nil".to_owned(), atom)
}

fn atom(value: &Value) -> String {
    match value {
        Value::Int(number) => number.to_string(),
        Value::Text(text) => string(text),
    }
}

/// EDN's strings have every escape that JSON's are written with.
fn string(text: &str) -> String {
    serde_json::json!(text).to_string()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{OpId, Skew};

    #[test]
    fn a_drain_comes_back_between_the_same_acknowledgements() {
        let mut writer = Writer::new(Vec::new(), Model::AtLeastOnceQueue, false).unwrap();
        writer.note_drain("k0".into(), Time(20));
        for (worker, end) in [(0, 19), (1, 20)] {
            let (id, call) = (OpId { worker, seq: 0 }, Call::Enqueue(worker.into()));
            let (start, outcome) = (Time(0), Outcome::Ok { end: Time(end), reply: Reply::Done });
            let op = Op { id, call, start, outcome, skew: Skew(0), host: None, node: None, revisions: None };
            writer.push("k0", &op).unwrap();
        }
        let mut ends = Vec::new();
        let summary = crate::read(io::Cursor::new(writer.finish().unwrap()), |entry| {
            ends.push((entry.key.to_owned(), entry.op.latest()));
            Ok(())
        });
        let drain = summary.unwrap().last_drains[&ends[0].0].exact();
        assert!(ends[0].1 < drain && drain < ends[1].1);
    }

    #[test]
    fn an_unowed_message_comes_back_as_that_from_both_formats() {
        let model = Model::AtLeastOnceQueue;
        let mut edn = Writer::new(Vec::new(), model, true).unwrap();
        let mut jsonl = crate::jsonl::Writer::new(Vec::new(), crate::Header { model, hosts: None }).unwrap();
        for (worker, reply) in [(0, Reply::Done), (1, Reply::Unowed)] {
            let (id, call) = (OpId { worker, seq: 0 }, Call::Enqueue(worker.into()));
            let (start, outcome) = (Time(0), Outcome::Ok { end: Time(1 + worker), reply });
            let op = Op { id, call, start, outcome, skew: Skew(0), host: None, node: None, revisions: None };
            edn.push("k0", &op).and(jsonl.push("k0", &op)).unwrap();
        }
        for file in [edn.finish().unwrap(), jsonl.finish(true).unwrap()] {
            let mut replies = Vec::new();
            let note = |entry: crate::Entry| {
                replies.extend(entry.op.reply().cloned());
                Ok(())
            };
            crate::read(io::Cursor::new(file), note).unwrap();
            assert_eq!(replies, [Reply::Done, Reply::Unowed]);
        }
    }
}
