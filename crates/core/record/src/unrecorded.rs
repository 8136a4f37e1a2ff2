//! A value that a call of a group model received before it failed. The record keeps no reply of such a call.

use std::fmt;

use history::transaction::Step;
use history::{GroupCall, Value};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::key_name;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct UnrecordedValue {
    pub group: u64,
    pub value: i64,
    /// The key of a transaction that held the value, if the adapter said.
    pub key: Option<i64>,
}

/// Values that were sent to one group. A transaction's value is listed with its key.
#[derive(Default)]
pub struct SentValues(FxHashMap<Value, Option<Value>>);

impl SentValues {
    pub fn note(&mut self, call: &mut GroupCall) {
        if let GroupCall::Transaction(call) = call {
            let written = call.steps().iter().filter_map(Step::written);
            self.0.extend(written.map(|(key, value)| (value.clone(), Some(key.clone()))));
        } else {
            call.visit_values(&mut |value| self.0.extend([(value.clone(), None)]));
        }
    }

    /// Whether the value was sent to where it was read.
    pub fn explains(&self, UnrecordedValue { value, key, .. }: UnrecordedValue) -> bool {
        self.0.get(&Value::Int(value)).is_some_and(|sent_to| match (sent_to, key) {
            (Some(sent_to), Some(key)) => *sent_to == Value::Int(key),
            _ => true,
        })
    }
}

impl UnrecordedValue {
    /// Why a run in which nobody sent this value can't pass.
    pub fn never_sent(self) -> String {
        format!("a call that failed had read {self}, to which no client sent it")
    }
}

impl fmt::Display for UnrecordedValue {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let key = self.key.map(|key| format!("key {key} of ")).unwrap_or_default();
        write!(f, "{} from {key}{}", self.value, key_name(self.group))
    }
}
