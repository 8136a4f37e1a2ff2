//! A value that a call received before it failed, or after its timeout. The record keeps no reply of such a call.

use std::collections::BTreeSet;
use std::fmt;

use history::transaction::Step;
use history::{Call, GroupCall, Value};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::key_name;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct UnrecordedValue {
    /// The operation's key, which for a group model names its group.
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
    /// Removes those of the `values` that this `call` on `group` sent to where they were read.
    pub fn remove_sent(values: &mut BTreeSet<UnrecordedValue>, group: u64, call: &Call) {
        let first = |value| UnrecordedValue { group, value, key: None };
        if values.range(first(i64::MIN)..).next().is_none_or(|next| next.group != group) {
            return;
        }
        let mut sent = SentValues::default();
        match call {
            Call::Read | Call::Delete | Call::Dequeue => {}
            Call::Write(value) | Call::Cas { value, .. } | Call::Append(value) | Call::Enqueue(value) => {
                sent.0.insert(value.clone(), None);
            }
            Call::Group(call) => sent.note(&mut GroupCall::clone(call)),
        }
        for value in sent.0.keys() {
            let &Value::Int(value) = value else { continue };
            let read = values.range(first(value)..=UnrecordedValue { key: Some(i64::MAX), ..first(value) });
            for explained in Vec::from_iter(read.copied().filter(|&it| sent.explains(it))) {
                values.remove(&explained);
            }
        }
    }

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

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use history::transaction;

    use super::*;

    #[test]
    fn only_a_call_that_sent_a_value_to_where_it_was_read_removes_it() {
        let steps = vec![Step::Append { key: 3.into(), value: 5.into() }];
        let calls = [
            (0, Call::Write(1.into())),
            (0, Call::Cas { expect: Some(9.into()), value: 2.into() }),
            (1, Call::Append(3.into())),
            (2, Call::Enqueue(4.into())),
            (3, Call::Group(Arc::new(GroupCall::Transaction(transaction::Call::Txn { steps })))),
        ];
        let value = |(group, value, key)| UnrecordedValue { group, value, key };
        let sent = [(0, 1, None), (0, 2, None), (1, 3, None), (2, 4, None), (3, 5, None), (3, 5, Some(3))];
        let never_sent = [(0, 9, None), (1, 1, None), (3, 5, Some(4)), (4, 5, Some(3))].map(value);
        let mut values = sent.map(value).into_iter().chain(never_sent).collect();
        calls.iter().for_each(|(group, call)| UnrecordedValue::remove_sent(&mut values, *group, call));
        assert_eq!(values, never_sent.into());
    }
}
