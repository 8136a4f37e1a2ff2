//! The values that this driver has sent to each of its groups, to judge what a call received before it failed.
//!
//! Such values never reach the record. No isolation level here constrains a transaction that aborts, so it may see an old
//! state, a mixed one, or a write that never commits. But no correct store returns a value that was never sent to that key.

use adapters::{Key, Received};
use history::transaction::Step;
use history::{GroupCall, Value};
use rustc_hash::FxHashMap;

/// For each group that no other driver can have written, its values. A transaction's value is listed with its key.
#[derive(Default)]
pub(super) struct Offers(FxHashMap<Key, FxHashMap<Value, Option<Value>>>);

impl Offers {
    pub fn open(&mut self, group: Key) {
        self.0.insert(group, FxHashMap::default());
    }

    pub fn close(&mut self, group: Key) {
        self.0.remove(&group);
    }

    /// Call it before the `call` is sent.
    pub fn note(&mut self, group: Key, call: &mut GroupCall) {
        let Some(offered) = self.0.get_mut(&group) else { return };
        if let GroupCall::Transaction(call) = call {
            let written = call.steps().iter().filter_map(Step::written);
            offered.extend(written.map(|(key, value)| (value.clone(), Some(key.clone()))));
        } else {
            call.visit_values(&mut |value| offered.extend([(value.clone(), None)]));
        }
    }

    /// Whether the value is known never to have been sent to where it was read.
    pub fn rules_out(&self, group: Key, Received { key, value }: &Received) -> bool {
        self.0.get(&group).is_some_and(|offered| match (offered.get(value), key) {
            (None, _) => true,
            (Some(Some(sent_to)), Some(key)) => *sent_to != Value::Int(*key),
            (Some(_), _) => false,
        })
    }
}

#[cfg(test)]
mod tests {
    use history::{transaction, weak_reads};

    use super::*;

    #[test]
    fn only_a_value_that_was_never_sent_to_its_key_of_an_open_group_is_ruled_out() {
        let mut offers = Offers::default();
        let steps = vec![Step::Append { key: 3.into(), value: 7.into() }];
        let append = weak_reads::Call::Append { session: 0, value: 8.into() };
        [0, 1].into_iter().for_each(|group| offers.open(Key(group)));
        offers.note(Key(0), &mut GroupCall::Transaction(transaction::Call::Txn { steps }));
        offers.note(Key(1), &mut GroupCall::WeakReads(append));
        let rules_out = |offers: &Offers, (group, key, value)| {
            offers.rules_out(Key(group), &Received { key, value: Value::Int(value) })
        };
        for possible in [(0, Some(3), 7), (0, None, 7), (1, None, 8), (2, None, 9)] {
            assert!(!rules_out(&offers, possible), "{possible:?}");
        }
        for impossible in [(0, Some(4), 7), (0, Some(3), 8), (1, None, 7)] {
            assert!(rules_out(&offers, impossible), "{impossible:?}");
        }
        offers.close(Key(1));
        assert!(!rules_out(&offers, (1, None, 7)));
    }
}
