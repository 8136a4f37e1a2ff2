//! The one rule of a file that spans lines: a list or a queue is given each value once.

use std::io::{Read, Seek};

use rustc_hash::FxHashMap;

use crate::transaction::{self, Step};
use crate::{Call, Error, Op, OpId, Options, Value, eventual, log, read_as, ttl};

/// Two operations of one key that append or enqueue the same value, which makes a file malformed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "{second} adds {value}, as {first} already did; give each append, enqueue or message of a key its own value"
)]
pub struct RepeatedValue {
    pub value: Value,
    pub first: OpId,
    pub second: OpId,
}

pub fn repeated_value(ops: &[Op]) -> Option<RepeatedValue> {
    let mut adders = FxHashMap::default();
    ops.iter().find_map(|op| {
        unique_values(op).find_map(|(key, value)| {
            let first = adders.insert((key, value), op.id)?;
            Some(RepeatedValue { value: value.clone(), first, second: op.id })
        })
    })
}

/// The values that no other operation may write, each with its key within the group if it has one.
fn unique_values(op: &Op) -> impl Iterator<Item = (Option<&Value>, &Value)> {
    let blind = op.call_of::<eventual::Settings>().or(op.call_of::<ttl::Settings>().map(|call| &call.0));
    let single = match (&op.call, blind) {
        (Call::Append(value) | Call::Enqueue(value), _) | (_, Some(eventual::Call::Write { value })) => {
            Some((None, value))
        }
        _ => None,
    };
    let steps = op.call_of::<transaction::Settings>().map_or(&[][..], transaction::Call::steps);
    let messages = match op.call_of::<log::Settings>() {
        Some(log::Call::Send(send)) => send.messages.as_slice(),
        _ => &[],
    };
    single
        .into_iter()
        .chain(messages.iter().map(|(_, value)| (None, value)))
        .chain(steps.iter().filter_map(Step::written).map(|(key, value)| (Some(key), value)))
}

impl RepeatedValue {
    /// Finds the line in the file that it came from.
    pub fn locate(&self, input: impl Read + Seek, options: &Options) -> Error {
        let mut line = 0;
        let found = read_as(input, options, |entry| {
            if entry.op.id == self.second {
                line = entry.place.line;
            }
            Ok(())
        });
        found.err().unwrap_or_else(|| Error::at(line, self.to_string()))
    }
}
