//! Reads of the keys on the disks that the run started from.
//!
//! The run never writes such a key, so each read must find it as it began. The checker takes every key to begin empty. So a
//! value that the saved disks allow is recorded as no value, and any other answer as text, like a damaged payload. From there
//! on these reads are retried, recorded and judged like any others.

use std::collections::VecDeque;

use adapters::Key;
use history::{NodeId, Value};
use plan::{AllowedValues, SavedKeys, Store};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;

/// How many keys a node is asked for when the load begins, and each time that it answers again.
const READS_A_START: usize = 16;
/// In between, one operation in so many is such a read, since the driver may not notice a short restart.
const OPERATIONS_A_READ: u64 = 32;

/// Sorted by the run's numbers for them.
#[derive(Default)]
pub struct OldKeys(Vec<(u64, AllowedValues)>);

impl OldKeys {
    pub fn of(saved: SavedKeys) -> OldKeys {
        OldKeys(
            saved
                .values
                .into_iter()
                .map(|(key, allowed)| (SavedKeys::FIRST_IN_A_RUN + key, allowed))
                .collect(),
        )
    }

    pub fn has(&self, key: Key) -> bool {
        self.allowed(key).is_some()
    }

    /// What to record of a read that `found` this, or `None` if `key` is not an old one.
    pub fn seen(&self, key: Key, found: Option<&[u8]>) -> Option<Option<Value>> {
        let is_allowed = self.allowed(key)?.contains(&found.map(results::payload_digest));
        let name = Key(SavedKeys::in_the_store(key.0)?);
        let describe = || match found {
            None => format!("nothing in place of the saved value of {name}"),
            Some(bytes) => format!(
                "{} in place of the saved value of {name}",
                bytes[..bytes.len().min(64)].escape_ascii()
            ),
        };
        Some((!is_allowed).then(|| record::damaged(describe().as_bytes())))
    }

    fn allowed(&self, Key(key): Key) -> Option<&AllowedValues> {
        SavedKeys::in_the_store(key)?;
        Some(&self.0[self.0.binary_search_by_key(&key, |(key, _)| *key).ok()?].1)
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
        keys.0.choose(&mut self.rng).map(|(key, _)| Key(*key))
    }
}
