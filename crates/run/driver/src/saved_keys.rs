//! Reads of the keys on the disks that the run started from.
//!
//! The run never writes such a key, so each read must find it as it began. The checker takes every key to begin empty. So a
//! value that the saved disks allow is recorded as no value, and any other answer as text, like a damaged payload. From there
//! on these reads are retried, recorded and judged like any others.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use adapters::Key;
use clock::Local;
use history::{NodeId, Value};
use parking_lot::Mutex;
use plan::{AllowedValues, SavedKeys, Store, Unsettled};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;

/// How many keys a node is asked for when the load begins, and each time that it answers again.
const READS_A_START: usize = 16;
/// In between, one operation in so many is such a read, since the driver may not notice a short restart.
const OPERATIONS_A_READ: u64 = 32;

#[derive(Default)]
pub struct OldKeys {
    /// Sorted by the run's numbers for them.
    allowed: Vec<(u64, AllowedValues)>,
    /// By the store's numbers, for those that may hold several values.
    changes: Mutex<BTreeMap<u64, Changes>>,
}

impl OldKeys {
    pub fn of(SavedKeys { values, unsettled, .. }: SavedKeys) -> OldKeys {
        let several = values.iter().filter(|(_, allowed)| allowed.len() > 1);
        OldKeys {
            changes: Mutex::new(several.map(|(key, _)| (*key, Changes::of(unsettled.get(key)))).collect()),
            allowed: values
                .into_iter()
                .map(|(key, allowed)| (SavedKeys::FIRST_IN_A_RUN + key, allowed))
                .collect(),
        }
    }

    pub fn has(&self, key: Key) -> bool {
        self.allowed(key).is_some()
    }

    pub fn may_hold(&self, key: Key, value: &[u8]) -> bool {
        self.allowed(key).is_some_and(|allowed| allowed.contains(&Some(results::payload_digest(value))))
    }

    /// What to record of a `read` that `found` this, or `None` if `key` is not an old one.
    pub fn seen(
        &self,
        key: Key,
        found: Option<&[u8]>,
        payloads: results::Payloads,
        read: Range<Local>,
    ) -> Option<Option<Value>> {
        let (allowed, name) = (self.allowed(key)?, Key(SavedKeys::in_the_store(key.0)?));
        let digest = found.map(results::payload_digest);
        let wrong = if !allowed.contains(&digest) {
            Value::IN_PLACE_OF_SAVED
        } else if self.changes.lock().get_mut(&name.0).is_some_and(|changes| !changes.admits(digest, read)) {
            Value::AFTER_A_LATER_VALUE
        } else {
            return Some(None);
        };
        let found = found.map_or("nothing".into(), |bytes| {
            let start = bytes[..bytes.len().min(64)].escape_ascii();
            match payloads.read(bytes) {
                Value::Int(_) => format!("{} {start}", Value::EARLIER_PAYLOAD),
                Value::Text(_) => start.to_string(),
            }
        });
        Some(Some(record::damaged(format!("{found} {wrong} of {name}").as_bytes())))
    }

    fn allowed(&self, Key(key): Key) -> Option<&AllowedValues> {
        SavedKeys::in_the_store(key)?;
        Some(&self.allowed[self.allowed.binary_search_by_key(&key, |(key, _)| *key).ok()?].1)
    }
}

/// The values that this driver has seen a key hold. A write takes effect once, so a value that was replaced can't return.
struct Changes {
    values: BTreeMap<Option<String>, Held>,
    may_be_absent_twice: bool,
}

struct Held {
    written_by: Local,
    replaced_by: Option<Local>,
}

impl Changes {
    fn of(key: Option<&Unsettled>) -> Changes {
        let first = Held { written_by: Local(i64::MIN), replaced_by: None };
        Changes {
            values: BTreeMap::from_iter(key.map(|key| (key.last_read.clone(), first))),
            may_be_absent_twice: key.is_none_or(|key| key.deletes > usize::from(key.last_read.is_some())),
        }
    }

    fn admits(&mut self, found: Option<String>, read: Range<Local>) -> bool {
        for (_, other) in
            self.values.iter_mut().filter(|(value, held)| **value != found && held.written_by < read.start)
        {
            other.replaced_by.get_or_insert(read.end);
        }
        let may_return = found.is_none() && self.may_be_absent_twice;
        let held = self.values.entry(found).or_insert(Held { written_by: read.end, replaced_by: None });
        may_return || held.replaced_by.is_none_or(|replaced| replaced >= read.start)
    }
}

/// Chooses the old keys that are read during the load.
pub struct OldKeySample {
    rng: SmallRng,
    /// The nodes that have just started, and how many reads each has yet to get.
    started: VecDeque<(NodeId, usize)>,
    operations: u64,
}

impl OldKeySample {
    pub fn new(store: &Store, rng: SmallRng) -> OldKeySample {
        OldKeySample {
            rng,
            started: store.node_ids().map(|node| (node, READS_A_START)).collect(),
            operations: 0,
        }
    }

    pub fn recovered(&mut self, node: NodeId) {
        self.started.retain(|(other, _)| *other != node);
        self.started.push_front((node, READS_A_START));
    }

    pub fn next_after_a_start(&mut self, keys: &OldKeys) -> Option<(NodeId, Key)> {
        let (node, left) = self.started.pop_front()?;
        let key = self.draw(keys)?;
        self.started.extend((left > 1).then_some((node, left - 1)));
        Some((node, key))
    }

    /// The key to read in place of the load's next operation, if any.
    pub fn next_of_the_load(&mut self, keys: &OldKeys) -> Option<Key> {
        self.operations += 1;
        self.operations.is_multiple_of(OPERATIONS_A_READ).then(|| self.draw(keys))?
    }

    fn draw(&mut self, keys: &OldKeys) -> Option<Key> {
        keys.allowed.choose(&mut self.rng).map(|(key, _)| Key(*key))
    }
}

#[cfg(test)]
mod tests {
    use results::Payloads;

    use super::*;

    #[test]
    fn an_earlier_payload_in_place_of_the_saved_one_is_a_loss_and_a_damaged_one_is_not() {
        let (payloads, mut earlier) = (Payloads::of_size(100), Vec::new());
        payloads.write(1, &mut earlier);
        let allowed = AllowedValues::from_iter([Some(results::payload_digest(b"saved"))]);
        let keys = OldKeys { allowed: vec![(SavedKeys::FIRST_IN_A_RUN, allowed)], ..OldKeys::default() };
        let is_lost = |found: &[u8]| {
            let seen = keys.seen(Key(SavedKeys::FIRST_IN_A_RUN), Some(found), payloads, Local(0)..Local(1));
            seen.unwrap().unwrap().is_a_lost_saved_value()
        };
        assert_eq!([&earlier[..], &earlier[..99], b"other"].map(is_lost), [true, false, false]);
    }
}
