//! The values that this driver has sent to each of its groups, to judge what a call received before it failed.
//!
//! Such values never reach the record. No isolation level here constrains a transaction that aborts, so it may see an old
//! state, a mixed one, or a write that never commits. But no correct store returns a value that was never sent to that key.

use adapters::Key;
use history::GroupCall;
use record::{SentValues, UnrecordedValue};
use rustc_hash::FxHashMap;

/// For each group that no other driver can have written, its values.
#[derive(Default)]
pub(super) struct Offers(FxHashMap<Key, SentValues>);

impl Offers {
    pub fn open(&mut self, group: Key) {
        self.0.insert(group, SentValues::default());
    }

    pub fn close(&mut self, group: Key) {
        self.0.remove(&group);
    }

    pub fn is_open(&self, group: Key) -> bool {
        self.0.contains_key(&group)
    }

    /// Call it before the `call` is sent.
    pub fn note(&mut self, group: Key, call: &mut GroupCall) {
        if let Some(offered) = self.0.get_mut(&group) {
            offered.note(call);
        }
    }

    /// Whether the value is known never to have been sent to where it was read.
    pub fn rules_out(&self, value: UnrecordedValue) -> bool {
        self.0.get(&Key(value.group)).is_some_and(|offered| !offered.explains(value))
    }
}

#[cfg(test)]
mod tests {
    use history::transaction::Step;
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
        let rules_out =
            |offers: &Offers, (group, key, value)| offers.rules_out(UnrecordedValue { group, value, key });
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
