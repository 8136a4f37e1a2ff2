//! Matches the completions of a Jepsen history with their invocations, for any model.
//!
//! Only Faultline's own exports count their entries, so any other file that has lost whole operations looks complete.

use std::collections::BTreeMap;
use std::io::Read;
use std::mem::discriminant;

use super::decoders::{Completion, Decoder, Operation};
use super::event::{Event, Kind};
use super::gaps::Gaps;
use super::layout::{KeyNames, Keys, Layout, Parts};
use super::output::{Origin, Output};
use super::source::Source;
use super::syntax::Edn;
use crate::{Error, Options, Place, Summary, Time};

pub(super) struct Pairing<'a, R: Read> {
    source: Source<R>,
    layout: Layout,
    ignored_fields: &'a [String],
    output: Output<'a>,
    key_names: KeyNames,
    gaps: Gaps,
    /// The greatest `:index` of a client's entry so far, and its line.
    last_index: Option<(i64, u64)>,
}

struct Invocation<C> {
    f: Option<String>,
    operation: Operation<C>,
}

impl<'a, R: Read> Pairing<'a, R> {
    pub fn new(source: Source<R>, layout: Layout, options: &'a Options, output: Output<'a>) -> Self {
        let (key_names, gaps) = (KeyNames::default(), Gaps::default());
        let ignored_fields = &options.ignored_fields;
        Pairing { source, layout, ignored_fields, output, key_names, gaps, last_index: None }
    }

    pub fn run<D: Decoder>(mut self, mut decoder: D) -> Result<Summary, Error> {
        let (mut open, mut now) = (BTreeMap::new(), Time(0));
        while let Some((line, entry)) = self.source.next()? {
            self.gaps.count(&entry);
            if let Some(queue) = entry.field(crate::edn::DRAIN).name() {
                self.output.last_drains.insert(queue.to_owned(), now);
            }
            if let Some(why) = entry.field(crate::edn::INVALID).name() {
                self.output.caveats.untested = Some(why.to_owned());
            }
            self.accept(&mut decoder, &mut open, &entry, line, now).map_err(|why| Error::at(line, why))?;
            self.output.require_no_failure()?;
            now.0 += 1;
        }
        for Invocation { operation, .. } in open.into_values() {
            let line = operation.origin.place.line;
            decoder
                .decode(operation, Completion::Unknown(None), &mut self.output)
                .map_err(|why| Error::at(line, why))?;
        }
        let model = decoder.finish(&mut self.output);
        Ok(self.output.finish(model, self.gaps.describe(self.source.early_end()))?)
    }

    fn accept<D: Decoder>(
        &mut self,
        decoder: &mut D,
        open: &mut BTreeMap<i64, Invocation<D::Call>>,
        entry: &Edn,
        line: u64,
        now: Time,
    ) -> Result<(), String> {
        let Some(event) = Event::of(entry)? else { return Ok(()) };
        event.require_known_fields(|name| {
            D::FIELDS.contains(&name) || self.ignored_fields.iter().any(|field| field == name)
        })?;
        let earlier = open.remove(&event.process);
        self.require_index_order(event, earlier.as_ref().map(|it| it.operation.origin.place), line)?;
        let mut invocation = match (event.kind, earlier) {
            (Kind::Invoke, abandoned) => {
                open.insert(event.process, self.invocation(decoder, event, line, now)?);
                // A process completes each operation before its next, if only with `:info`.
                return abandoned.map_or(Ok(()), |abandoned| self.abandon(decoder, abandoned));
            }
            (Kind::Fail | Kind::Info, Some(earlier)) if self.is_of_another(decoder, &earlier, event) => {
                self.gaps.orphans.add(line);
                return self.abandon(decoder, earlier);
            }
            (_, Some(invocation)) => invocation,
            (kind, None) => {
                self.gaps.orphans.add(line);
                // Only an `:ok` has to repeat what was asked.
                match self.invocation(decoder, event, line, now) {
                    Err(_) if kind != Kind::Ok => return Ok(()),
                    stand_in => stand_in?,
                }
            }
        };
        let origin = &mut invocation.operation.origin;
        origin.place.is_final |= event.is_final();
        (origin.end, origin.place.completion_line) = (now, Some(line));
        let completion = match event.kind {
            Kind::Ok => Completion::Ok(self.reply(decoder, &invocation, event)?),
            Kind::Fail => Completion::Failed(self.layout.parts(event).ok()),
            Kind::Invoke | Kind::Info => Completion::Unknown(self.layout.parts(event).ok()),
        };
        decoder.decode(invocation.operation, completion, &mut self.output)
    }

    /// Position is time, and an `:index` that falls disproves that. Some files number operations and not entries, so a
    /// completion may repeat its invocation's.
    fn require_index_order(&mut self, event: Event, invoked: Option<Place>, line: u64) -> Result<(), String> {
        let Some(index) = event.fields.field("index").int() else { return Ok(()) };
        if event.kind != Kind::Invoke && invoked.is_some_and(|place| place.index == Some(index)) {
            return Ok(());
        }
        match self.last_index.replace((index, line)) {
            Some((last, last_line)) if index < last => Err(format!(
                "`:index` falls to {index} from {last} on line {last_line}, so the entries are not in order of time; \
                 sort them by `:index`, and give each run a file of its own"
            )),
            _ => Ok(()),
        }
    }

    fn abandon<D: Decoder>(
        &mut self,
        decoder: &mut D,
        invocation: Invocation<D::Call>,
    ) -> Result<(), String> {
        self.gaps.abandoned.add(invocation.operation.origin.place.line);
        decoder.decode(invocation.operation, Completion::Unknown(None), &mut self.output)
    }

    fn invocation<D: Decoder>(
        &mut self,
        decoder: &D,
        event: Event,
        line: u64,
        now: Time,
    ) -> Result<Invocation<D::Call>, String> {
        let parts = self.layout.parts(event)?;
        let (key, call) = (self.key_names.of(parts.key)?, decoder.call(&parts)?);
        let (index, is_final) = (event.fields.field("index").int(), event.is_final());
        let place = Place { line, completion_line: None, index, is_final };
        let origin = Origin { process: event.process, place, start: now, end: now };
        Ok(Invocation { f: event.f().map(str::to_owned), operation: Operation { origin, key, call } })
    }

    /// The parts of an `:ok`, which must be of what was invoked. It may leave out the value that was written.
    fn reply<'e, D: Decoder>(
        &mut self,
        decoder: &D,
        invocation: &Invocation<D::Call>,
        event: Event<'e>,
    ) -> Result<Parts<'e>, String> {
        let Operation { origin, key, call, .. } = &invocation.operation;
        let (parts, line) = (self.layout.parts(event)?, origin.place.line);
        if invocation.has_another_function(event) || self.has_another_key(&parts, key)? {
            return Err(format!(
                "this does not complete the invocation on line {line}; give it the same `:f` and key"
            ));
        }
        match decoder.call(&parts) {
            Ok(told) if told == *call => Ok(parts),
            Err(_) if *parts.value == Edn::Nil && event.steps().is_none() => Ok(parts),
            Ok(_) => Err(format!(
                "this `:value` is not the one that was invoked on line {line}; make the two agree"
            )),
            Err(why) => Err(why),
        }
    }

    /// Whether a `:fail` or an `:info` shows that it completes some other operation. Either may leave out what was
    /// asked, and an `:info` may have an error in place of the value.
    fn is_of_another<D: Decoder>(
        &mut self,
        decoder: &D,
        invocation: &Invocation<D::Call>,
        event: Event,
    ) -> bool {
        let Operation { key, call, .. } = &invocation.operation;
        let mut contradicts = || {
            let parts = self.layout.parts(event)?;
            let told = decoder.call(&parts)?;
            let is_another_call =
                discriminant(&told) != discriminant(call) || event.kind == Kind::Fail && told != *call;
            Ok::<_, String>(self.has_another_key(&parts, key)? || is_another_call)
        };
        invocation.has_another_function(event) || contradicts() == Ok(true)
    }

    fn has_another_key(&mut self, parts: &Parts, key: &str) -> Result<bool, String> {
        let is_left_out = self.layout.keys == Keys::Field && *parts.key == Edn::Nil;
        Ok(!is_left_out && self.key_names.of(parts.key)? != key)
    }
}

impl<C> Invocation<C> {
    fn has_another_function(&self, completion: Event) -> bool {
        self.f.as_deref().zip(completion.f()).is_some_and(|(invoked, completed)| invoked != completed)
    }
}
