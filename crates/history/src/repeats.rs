//! The one rule of a file that no single line can break: a list or a queue is given each value once.

use std::io::{Read, Seek};

use rustc_hash::FxHashMap;

use crate::{Call, Error, Op, OpId, Value, read};

/// Two operations of one key that append or enqueue the same value, which makes a file malformed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{second} adds {value}, as {first} already did; give each append or enqueue of a key its own value")]
pub struct RepeatedValue {
    pub value: Value,
    pub first: OpId,
    pub second: OpId,
}

pub fn repeated_value(ops: &[Op]) -> Option<RepeatedValue> {
    let mut adders = FxHashMap::default();
    ops.iter().find_map(|op| {
        let (Call::Append(value) | Call::Enqueue(value)) = &op.call else { return None };
        let first = adders.insert(value, op.id)?;
        Some(RepeatedValue { value: value.clone(), first, second: op.id })
    })
}

impl RepeatedValue {
    /// Finds the line in the file that it came from.
    pub fn locate(&self, input: impl Read + Seek) -> Error {
        let mut line = 0;
        let found = read(input, |entry| {
            if entry.op.id == self.second {
                line = entry.line;
            }
            Ok(())
        });
        found.err().unwrap_or_else(|| Error::at(line, self.to_string()))
    }
}
