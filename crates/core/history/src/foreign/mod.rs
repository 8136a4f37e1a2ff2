//! Other tools' histories, as operations of Faultline's models.
//!
//! Jepsen's formats share one pipeline, so a new syntax or a new model adds one module:
//!
//! 1. `source` turns EDN, JSON or `history.txt` into the same maps, and `event` checks each one's fields.
//! 2. `survey` finds the model, and the `layout` of keys and values, in a first pass.
//! 3. `pairing` matches completions with their invocations. Position in the file is time, and a process is a worker.
//! 4. One of the `decoders` turns each pair into operations, and says in the `output` what they leave out.
//!
//! `etcd`'s reports have whole operations, so they go from the syntax straight to the output.

mod decoders;
mod etcd;
mod event;
mod gaps;
mod layout;
mod output;
mod pairing;
mod source;
mod survey;
mod syntax;

use std::io::{Read, Seek};

use self::decoders::{
    Banks, Counters, Kafka, Lists, Mutex, Queues, Registers, Sets, Strings, Transactions, UniqueIds,
    UnorderedQueues,
};
use self::output::Output;
use self::pairing::Pairing;
use self::source::Source;
pub(crate) use self::source::sniff;
use self::survey::Survey;
use crate::file::{Sink, rewind};
use crate::initial::written_first;
use crate::{Error, Format, Options, Shape, Summary, Time};

/// Precedes every position in a file.
const BEFORE_THE_FILE: Time = Time(-1);

pub(crate) fn read(
    mut input: impl Read + Seek,
    format: Format,
    options: &Options,
    sink: Sink,
) -> Result<Summary, Error> {
    if format == Format::Etcd {
        require_no_initial(options, "etcd")?;
        return etcd::read(Source::new(input, format), Output::new(format, None, sink));
    }
    let Survey { shape, layout, export } = Survey::of(Source::new(&mut input, format), options)?;
    rewind(&mut input)?;
    if !matches!(shape, Shape::Register | Shape::Transaction) {
        require_no_initial(options, &format!("the `{shape}` model"))?;
    }
    let initial = match shape {
        Shape::Mutex => Some(Mutex::FREE.into()),
        Shape::Transaction => None,
        _ => options.initial_value().cloned(),
    };
    let mut sink = written_first(initial.clone(), BEFORE_THE_FILE, sink);
    let pairing =
        Pairing::new(Source::new(input, format), layout, options, Output::new(format, initial, &mut sink));
    let is_assumed = export.is_none();
    let mut summary = match shape {
        Shape::Register => pairing.run(Registers::new(options, is_assumed)),
        Shape::Append => pairing.run(Lists),
        Shape::Transaction => pairing.run(Transactions::new(options)),
        Shape::FifoQueue => pairing.run(Queues::fifo(options, is_assumed)),
        Shape::AtLeastOnceQueue => pairing.run(Queues::at_least_once(export.is_none())),
        Shape::UnorderedQueue => pairing.run(UnorderedQueues::default()),
        Shape::Mutex => pairing.run(Mutex),
        Shape::Kv => pairing.run(Strings::default()),
        Shape::Log => pairing.run(Kafka::default()),
        Shape::Set => pairing.run(Sets::new(options)),
        Shape::Counter => pairing.run(Counters::new(options)),
        Shape::UniqueIds => pairing.run(UniqueIds),
        Shape::Bank | Shape::BankWithOverdrafts => pairing.run(Banks::new(options)),
    }?;
    summary.drained |= export.is_some_and(|export| export.drained);
    Ok(summary)
}

fn require_no_initial(options: &Options, subject: &str) -> Result<(), Error> {
    match options.initial {
        Some(_) => Err(Error::at(
            1,
            format!("this is a history of {subject}, which begins empty; leave out --initial"),
        )),
        None => Ok(()),
    }
}
