//! Jepsen's histories: an invocation and, later, a completion for each operation.
//!
//! Position in the file is time, and a process is a worker. Only Faultline's own exports count their entries, so
//! any other file that has lost whole operations looks complete.

mod dialect;
mod drains;
mod elle;
mod gaps;
mod syntax;
mod write;

use std::collections::BTreeMap;
use std::io::{self, Read, Seek};
use std::mem::{Discriminant, discriminant};

use rustc_hash::FxHashMap;

use self::dialect::{Dialect, Parts};
use self::drains::Drains;
use self::gaps::Gaps;
use self::syntax::{Edn, Entries};
use crate::file::rewind;
use crate::{
    Call, Entry, Error, Format, Found, Header, Model, Op, OpId, Outcome, Reply, Revisions, Skew, Summary,
    Time,
};

pub use write::Writer;

/// The keys under which Faultline's exports give a reply's revisions.
const KEY_REVISION: &str = ":faultline/key-revision";
const STORE_REVISION: &str = ":faultline/store-revision";

type Sink<'a> = &'a mut dyn FnMut(Entry) -> io::Result<()>;

pub(crate) fn read(mut input: impl Read + Seek, model: Option<Model>, sink: Sink) -> Result<Summary, Error> {
    let dialect = Dialect::survey(&mut input, model)?;
    rewind(&mut input)?;
    let mut pairing = Pairing {
        dialect,
        sink,
        open: BTreeMap::new(),
        issued: FxHashMap::default(),
        key_type: None,
        gaps: Gaps::default(),
        drains: Drains::default(),
    };
    let mut entries = Entries::new(input);
    let mut now = Time(0);
    while let Some((line, entry)) = entries.next()? {
        pairing.gaps.count(&entry);
        let finished = pairing.accept(&entry, line, now).map_err(|message| Error::at(line, message))?;
        if let Some((invocation, outcomes)) = finished {
            pairing.emit(&invocation, outcomes)?;
        }
        now.0 += 1;
    }
    pairing.finish(entries.cut_off)
}

struct Invocation {
    process: i64,
    line: u64,
    key: String,
    call: Call,
    start: Time,
    /// What its completion adds.
    revisions: Revisions,
}

/// Matches completions with their invocations.
struct Pairing<'a> {
    dialect: Dialect,
    sink: Sink<'a>,
    open: BTreeMap<i64, Invocation>,
    issued: FxHashMap<i64, u64>,
    key_type: Option<Discriminant<Edn>>,
    gaps: Gaps,
    drains: Drains,
}

impl Pairing<'_> {
    /// The invocation that `entry` completes, if any, and its outcome.
    fn accept(
        &mut self,
        entry: &Edn,
        line: u64,
        now: Time,
    ) -> Result<Option<(Invocation, Vec<Outcome>)>, String> {
        let Some(process) = client_of(entry)? else { return Ok(None) };
        let kind = type_of(entry)?;
        let is_drain = entry.get(":f").and_then(Edn::keyword) == Some(":drain");
        if kind == ":invoke" {
            let invocation = self.invocation(entry, process, line, now)?;
            if is_drain {
                self.drains.begin(&invocation.key);
            }
            let abandoned = self.open.insert(process, invocation);
            // A process completes each operation before its next, if only with `:info`.
            abandoned.iter().for_each(|abandoned| self.gaps.abandoned.add(abandoned.line));
            return Ok(abandoned.map(|abandoned| (abandoned, vec![Outcome::Unknown])));
        }
        let mut invocation = match self.open.remove(&process) {
            Some(invocation) if kind != ":ok" && self.is_of_another(&invocation, entry, kind) => {
                self.gaps.abandoned.add(invocation.line);
                self.gaps.orphans.add(line);
                return Ok(Some((invocation, vec![Outcome::Unknown])));
            }
            Some(invocation) => invocation,
            None => {
                self.gaps.orphans.add(line);
                // Only an `:ok` has to repeat what was asked.
                match self.invocation(entry, process, line, now) {
                    Err(_) if kind != ":ok" => return Ok(None),
                    stand_in => stand_in?,
                }
            }
        };
        let ok = |reply| Outcome::Ok { end: now, reply };
        let outcomes = match kind {
            ":ok" => self.replies(&invocation, entry)?.into_iter().map(ok).collect(),
            ":fail" => vec![refusal(&invocation.call, entry)?.map_or(Outcome::Failed, ok)],
            _ => vec![Outcome::Unknown],
        };
        match invocation.call {
            Call::Enqueue(_) if kind == ":ok" => self.drains.enqueued(&invocation.key, now),
            _ if kind == ":ok" && is_drain => self.drains.drained(&invocation.key, invocation.start),
            _ => {}
        }
        if self.dialect.model.properties().overwrites && matches!(outcomes[..], [Outcome::Ok { .. }]) {
            let (key, store) = (revision(entry, KEY_REVISION)?, revision(entry, STORE_REVISION)?);
            invocation.revisions = Revisions { key, store };
        }
        Ok(Some((invocation, outcomes)))
    }

    /// Whether a `:fail` or an `:info` shows that it completes some other operation. Either may leave out what was
    /// asked, and an `:info` may have an error in place of the value.
    fn is_of_another(&mut self, invocation: &Invocation, entry: &Edn, kind: &str) -> bool {
        if let Ok(told) = self.invocation(entry, invocation.process, invocation.line, invocation.start) {
            return told.key != invocation.key
                || told.call.name() != invocation.call.name()
                || kind == ":fail" && told.call != invocation.call;
        }
        match entry.get(":f").and_then(Edn::keyword) {
            None | Some(":txn") => false,
            Some(":drain") => invocation.call != Call::Dequeue,
            Some(f) => f[1..] != *invocation.call.name(),
        }
    }

    fn invocation(
        &mut self,
        entry: &Edn,
        process: i64,
        line: u64,
        start: Time,
    ) -> Result<Invocation, String> {
        let (key, call) = if elle::is_model(self.dialect.model) {
            (elle::GROUP.into(), elle::call(entry)?.into())
        } else {
            let parts = self.dialect.parts(entry)?;
            (self.key(&parts)?, self.dialect.call(&parts)?)
        };
        Ok(Invocation { process, line, key, call, start, revisions: Revisions::NONE })
    }

    fn replies(&mut self, invocation: &Invocation, entry: &Edn) -> Result<Vec<Reply>, String> {
        if elle::is_model(self.dialect.model) {
            if Call::from(elle::call(entry)?) != invocation.call {
                let line = invocation.line;
                return Err(format!(
                    "this does not complete the invocation on line {line}; give it the same steps"
                ));
            }
            return Ok(vec![elle::reply(entry)?.into()]);
        }
        let parts = self.dialect.parts(entry)?;
        let same_function = parts.f[1..] == *invocation.call.name() || parts.f == ":drain";
        if !same_function || self.key(&parts)? != invocation.key {
            let line = invocation.line;
            return Err(format!(
                "this does not complete the invocation on line {line}; give it the same `:f` and key"
            ));
        }
        self.dialect.replies(&invocation.call, &parts)
    }

    /// Keys become strings, and must be of one type so that two can't become the same string.
    fn key(&mut self, parts: &Parts) -> Result<String, String> {
        let same_type = *self.key_type.get_or_insert(discriminant(parts.key)) == discriminant(parts.key);
        match parts.key {
            Edn::Nil if same_type => Ok("k".to_owned()),
            Edn::Int(number) if same_type => Ok(number.to_string()),
            Edn::Text(name) | Edn::Keyword(name) if same_type => Ok(name.clone()),
            _ => {
                Err("this key is unlike the others; make them all integers, all strings or all keywords"
                    .into())
            }
        }
    }

    fn emit(&mut self, invocation: &Invocation, outcomes: Vec<Outcome>) -> io::Result<()> {
        let Invocation { process, line, key, call, start, revisions } = invocation;
        for outcome in outcomes {
            let issued = self.issued.entry(*process).or_default();
            let id = OpId { worker: *process, seq: *issued };
            *issued += 1;
            let op = Op {
                id,
                call: call.clone(),
                start: *start,
                outcome,
                skew: Skew(0),
                host: None,
                node: None,
                revisions: revisions.boxed(),
            };
            (self.sink)(Entry { line: *line, key, op: &op })?;
        }
        Ok(())
    }

    fn finish(mut self, cut_off: Option<u64>) -> Result<Summary, Error> {
        for invocation in std::mem::take(&mut self.open).values() {
            self.emit(invocation, vec![Outcome::Unknown])?;
        }
        Ok(Summary {
            format: Format::Jepsen,
            header: Header { model: self.dialect.model, hosts: None },
            drained: self.dialect.drained || self.drains.are_complete(),
            last_drains: self.drains.last_drains(),
            gaps: self.gaps.describe(cut_off),
        })
    }
}

/// `None` for the nemesis.
fn client_of(entry: &Edn) -> Result<Option<i64>, String> {
    match entry.get(":process") {
        Some(Edn::Int(process)) => Ok(Some(*process)),
        Some(Edn::Keyword(name)) if name == ":nemesis" => Ok(None),
        _ => Err("this is not an operation; make it a map whose `:process` is an integer or :nemesis".into()),
    }
}

fn type_of(entry: &Edn) -> Result<&str, String> {
    match entry.get(":type").and_then(Edn::keyword) {
        Some(kind @ (":invoke" | ":ok" | ":fail" | ":info")) => Ok(kind),
        _ => Err("`:type` is invalid; make it :invoke, :ok, :fail or :info".into()),
    }
}

/// To Jepsen a refused `cas` merely failed. Our own exports add what it observed.
fn refusal(call: &Call, entry: &Edn) -> Result<Option<Reply>, String> {
    let (Call::Cas { .. }, Some(found)) = (call, entry.get(":faultline/found")) else { return Ok(None) };
    Ok(Some(Reply::Refused(match found.keyword() {
        Some(":untold") => Found::Untold,
        _ => dialect::seen(found)?.map_or(Found::Null, Found::Value),
    })))
}

/// One that is too large for a signed 64-bit integer is written as a string.
fn revision(entry: &Edn, name: &str) -> Result<Option<u64>, String> {
    let number = match entry.get(name) {
        None => return Ok(None),
        Some(Edn::Int(number)) => u64::try_from(*number).ok(),
        Some(Edn::Text(digits)) => digits.parse().ok(),
        Some(_) => None,
    };
    number.map(Some).ok_or_else(|| format!("`{name}` is invalid; make it a whole number from 0"))
}
