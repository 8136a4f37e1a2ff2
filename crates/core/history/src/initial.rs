//! A register that does not begin empty.
//!
//! Its first value becomes a write that precedes the whole file, so the checker and the verifier know one kind of
//! register, and a witness that needs the first value shows it.

use std::io;

use rustc_hash::FxHashSet;

use crate::file::Sink;
use crate::{Call, Entry, Error, Op, OpId, Outcome, Place, Reply, Skew, Time, Value};

/// The worker of the operations that a file only implies.
pub(crate) const IMPLIED_WORKER: i64 = -1;

/// Adds a write of `value` at `time` to each key. A key with no `ok` operation gets none, since that write must not
/// make an untested history look tested.
pub(crate) fn written_first<'a>(
    value: Option<Value>,
    time: Time,
    sink: Sink<'a>,
) -> impl FnMut(Entry) -> io::Result<()> + 'a {
    let mut written = FxHashSet::default();
    move |entry| {
        if value.is_some() && entry.op.id.worker == IMPLIED_WORKER {
            let advice =
                format!("worker {IMPLIED_WORKER} writes the first value; give this one another number");
            return Err(io::Error::other(Error::at(entry.place.line, advice)));
        }
        if let Some(value) = &value
            && entry.op.is_ok()
            && !written.contains(entry.key)
        {
            let op = Op {
                id: OpId { worker: IMPLIED_WORKER, seq: written.len() as u64 },
                call: Call::Write(value.clone()),
                start: time,
                outcome: Outcome::Ok { end: time, reply: Reply::Done },
                skew: Skew(0),
                host: entry.op.host,
                node: None,
                revisions: None,
            };
            written.insert(entry.key.to_owned());
            sink(Entry { place: Place::default(), key: entry.key, op: &op })?;
        }
        sink(entry)
    }
}
