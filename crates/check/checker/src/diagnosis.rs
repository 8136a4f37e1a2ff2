//! Names and explains violations. Nothing here affects a verdict.

use std::fmt;

use history::{Anomaly, Call, Op, Value};

use crate::values::{offered, seen, written};

/// Ends the explanation of what would be a lost write if the key's history were known to end there.
pub const LOSS_UNDECIDED: &str = " Whether the missing value comes back has not been seen.";

pub(crate) struct Diagnosis {
    pub kind: Anomaly,
    pub explanation: String,
}

impl Diagnosis {
    pub fn new(kind: Anomaly, explanation: String) -> Diagnosis {
        Diagnosis { kind, explanation }
    }

    /// Diagnoses what can go wrong in any model: the witness saw a value that nothing could have written yet.
    pub fn of_unwritten(witness: &[Op], history: &[Op]) -> Option<Diagnosis> {
        let mut first_writes = rustc_hash::FxHashMap::default();
        for (value, write) in witness.iter().filter_map(|op| Some((written(op)?, op))) {
            first_writes.entry(value).or_insert(write);
        }
        let mut sightings = witness.iter().flat_map(|op| seen(op).iter().map(move |value| (op, value)));
        sightings.find_map(|(reader, value)| match first_writes.get(value) {
            None => Some(never_written(reader, value, history)),
            Some(write) if reader.precedes(write) => Some(seen_early(reader, value, write)),
            Some(_) => None,
        })
    }
}

fn never_written(reader: &Op, value: &Value, history: &[Op]) -> Diagnosis {
    let reader = Named(reader).capitalised();
    match history.iter().find(|op| offered(op) == Some(value)) {
        Some(write) => Diagnosis::new(
            Anomaly::AbortedRead,
            format!(
                "{reader} saw {value}, although the store had said that {} took no effect.",
                Named(write)
            ),
        ),
        None if value.is_a_lost_saved_value() => Diagnosis::new(
            Anomaly::LostWrite,
            format!(
                "{reader} saw {value}, although nothing had deleted or replaced the earlier run's write."
            ),
        ),
        None if value.is_a_stale_saved_value() => Diagnosis::new(
            Anomaly::StaleRead,
            format!(
                "{reader} saw {value}, although each write of the earlier run can take effect only once."
            ),
        ),
        None => Diagnosis::new(
            Anomaly::CorruptValue,
            format!("{reader} saw {value}, which no client ever sent to this key."),
        ),
    }
}

fn seen_early(reader: &Op, value: &Value, write: &Op) -> Diagnosis {
    let (reader, write) = (Named(reader).capitalised(), Named(write));
    Diagnosis::new(Anomaly::FutureRead, format!("{reader} saw {value}, and finished before {write} began."))
}

/// An operation as a noun: "the write of 7 (worker 2 #5)".
pub(crate) struct Named<'a>(pub &'a Op);

impl Named<'_> {
    /// The same text with a capital letter, to begin a sentence.
    pub fn capitalised(&self) -> String {
        self.to_string().replacen('t', "T", 1)
    }
}

impl fmt::Display for Named<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.0.call {
            Call::Read => write!(f, "the read"),
            Call::Write(value) => write!(f, "the write of {value}"),
            Call::Delete => write!(f, "the delete"),
            Call::Cas { expect, value } => write!(f, "the cas from {} to {value}", Held(expect.as_ref())),
            Call::Append(value) => write!(f, "the append of {value}"),
            Call::Enqueue(value) => write!(f, "the enqueue of {value}"),
            Call::Dequeue => write!(f, "the dequeue"),
            Call::Group(call) => write!(f, "the {}", call.name()),
        }?;
        write!(f, " ({})", self.0.id)
    }
}

/// A value, or `null`.
pub(crate) struct Held<'a>(pub Option<&'a Value>);

impl fmt::Display for Held<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.0 {
            Some(value) => value.fmt(f),
            None => f.write_str("null"),
        }
    }
}
