//! Short names for the strings that a key held between its appends.
//!
//! Each is a prefix of a string that some get returned. Copies of them all would grow with the square of the appends.

use std::collections::BTreeSet;
use std::ops::Bound::{Included, Unbounded};

use rustc_hash::FxHashMap;

use super::{Step, StringCall};
use crate::Value;

/// A longer string is spelled out only if the file has it too.
const MAX_SPELLED_BYTES: usize = 256;

pub(super) struct Names<'a> {
    got: &'a BTreeSet<&'a str>,
    put: BTreeSet<&'a str>,
    /// By the address of the least string in `got` that has the prefix, and by the prefix's length.
    numbers: FxHashMap<(usize, usize), i64>,
}

impl<'a> Names<'a> {
    pub fn new(steps: &'a [Step], got: &'a BTreeSet<&'a str>) -> Names<'a> {
        let put = steps.iter().filter_map(|step| match &step.call {
            StringCall::Put(text) => Some(text.as_str()),
            _ => None,
        });
        Names { got, put: put.collect(), numbers: FxHashMap::default() }
    }

    /// Two prefixes have the same name only if they are equal. No number can be taken for a string of the file.
    pub fn of(&mut self, prefix: &str) -> Value {
        let least = self.got.range::<str, _>((Included(prefix), Unbounded)).next();
        let least = least.expect("a get returned a string with this prefix");
        if prefix.len() <= MAX_SPELLED_BYTES || least.len() == prefix.len() || self.put.contains(prefix) {
            return prefix.into();
        }
        let next = self.numbers.len() as i64 + 1;
        Value::Int(*self.numbers.entry((least.as_ptr().addr(), prefix.len())).or_insert(next))
    }

    pub fn has_numbers(&self) -> bool {
        !self.numbers.is_empty()
    }
}
