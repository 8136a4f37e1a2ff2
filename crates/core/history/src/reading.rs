//! Reading a history file, whichever its format.
//!
//! Operations are streamed, so a file may be larger than memory. Whether the file was complete is known only
//! at its end, so nothing may be concluded before the [`Summary`].

use std::io::{self, Read, Seek};

use rustc_hash::FxHashMap;
use serde_json::Value as Json;

use crate::file::{Sink, rewind};
use crate::initial::written_first;
use crate::pasted::name_cause;
use crate::{
    Entry, Error, Format, GroupModel, Groups, Model, Op, Options, Place, Summary, Time, foreign, jsonl,
};

/// Reads `input` from its beginning and hands each operation to `sink`, in the same order every time.
/// Parsing uses the current rayon pool. One rule needs a key's operations together, and is left to
/// [`repeated_value`](crate::repeated_value).
pub fn read(input: impl Read + Seek, sink: impl FnMut(Entry) -> io::Result<()>) -> Result<Summary, Error> {
    read_as(input, &Options::default(), sink)
}

/// As [`read`], with what the user says about the file.
pub fn read_as(
    mut input: impl Read + Seek,
    options: &Options,
    mut sink: impl FnMut(Entry) -> io::Result<()>,
) -> Result<Summary, Error> {
    let summary = match begin(&mut input)? {
        Format::JsonLines => read_ours(&mut input, options, &mut sink),
        format => foreign::read(&mut input, format, options, &mut sink),
    };
    // A sink can fail only with an I/O error, so the one that writes first values wraps its own.
    let unwrapped =
        |error| if let Error::Io(error) = error { error.downcast().unwrap_or_else(Error::Io) } else { error };
    apply(options, summary.map_err(|error| name_cause(unwrapped(error), &mut input))?)
}

/// Adds all that [`read_as`] would hand on to `groups`, with less of the work left to one thread.
pub fn read_into(
    mut input: impl Read + Seek,
    options: &Options,
    groups: &mut Groups<Op>,
) -> Result<Summary, Error> {
    if begin(&mut input)? == Format::JsonLines && options.initial_value().is_none() {
        let summary = jsonl::read(&mut input, &mut |packed, _| groups.add_packed(packed));
        return apply(options, summary.map_err(|error| name_cause(error, &mut input))?);
    }
    read_as(input, options, |entry| groups.add(entry.key, entry.op))
}

/// Adds its [`Place`] to each of `objects`, made by [`jsonl::object`] from an operation in `input`. Keeping every
/// operation's place would cost memory in the usual case, in which there is no witness.
pub fn locate<'a>(
    input: impl Read + Seek,
    options: &Options,
    objects: impl Iterator<Item = &'a mut Json>,
) -> Result<(), Error> {
    let id = |object: &Json| (object["worker"].as_i64(), object["seq"].as_u64());
    let mut wanted: FxHashMap<_, _> = objects.map(|object| (id(object), object)).collect();
    if wanted.is_empty() {
        return Ok(());
    }
    let add_place = |Entry { place, op, .. }: Entry| {
        if let Some(object) = wanted.remove(&(Some(op.id.worker), Some(op.id.seq))) {
            let fields = [
                ("line", (place.line > 0).then(|| place.line.into())),
                ("completion_line", place.completion_line.map(Json::from)),
                ("index", place.index.map(Json::from)),
            ];
            for (name, number) in fields {
                number.into_iter().for_each(|number| object[name] = number);
            }
        }
        Ok(())
    };
    read_as(input, options, add_place).map(drop)
}

fn read_ours(input: impl Read + Seek, options: &Options, sink: Sink) -> Result<Summary, Error> {
    let mut sink = written_first(options.initial_value().cloned(), Time(i64::MIN), sink);
    jsonl::read(input, &mut |items, lines| {
        items.iter().zip(lines).try_for_each(|(packed, &line)| {
            let (key, op) = packed.open()?;
            sink(Entry { place: Place { line, ..Place::default() }, key, op: &op })
        })
    })
}

fn apply(options: &Options, mut summary: Summary) -> Result<Summary, Error> {
    let own = summary.header.model;
    let says_its_model = matches!(summary.format, Format::JsonLines | Format::Etcd);
    if says_its_model && options.model.is_some_and(|shape| shape.to_string() != own.name()) {
        return Err(Error::at(1, format!("the file's model is `{own}`; leave out --model")));
    }
    let is_own_model = |model: Model| matches!(model, Model::Group(GroupModel::Own(_)));
    if options.settings.is_some_and(is_own_model) && !is_own_model(own) {
        let remedy = r#"a model's file needs JSON Lines whose header has "model": "own""#;
        return Err(Error::at(1, format!("the file's model is `{own}`; {remedy}")));
    }
    if says_its_model && options.initial.is_some() && own != Model::Register {
        return Err(Error::at(
            1,
            format!("the file's model is `{own}`, not a register; leave out --initial"),
        ));
    }
    if let Some(value) = options.initial_value().filter(|_| own == Model::Register) {
        let note = format!("Each register's first value, {value}, counts as a write by worker -1.");
        summary.caveats.notes.insert(note);
    }
    summary.header.model = options.settings.filter(|model| model.name() == own.name()).unwrap_or(own);
    Ok(summary)
}

fn begin(input: &mut (impl Read + Seek)) -> io::Result<Format> {
    let format = foreign::sniff(input)?.unwrap_or(Format::JsonLines);
    rewind(input)?;
    Ok(format)
}
