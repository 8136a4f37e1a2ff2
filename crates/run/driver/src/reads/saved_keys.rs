//! Reads of the keys on the disks that the run started from.
//!
//! The run never writes such a key, so each read must find it as it began. The checker takes every key to begin empty. So a
//! value that the saved disks allow is recorded as no value, and any other answer as text, like a damaged payload. From there
//! on these reads are retried, recorded and judged like any others.
//!
//! The checker then can't order the values of a key that may change, so the drivers do. Only one slot reads such a key during
//! the load, and each driver logs the changes that it sees, for its successor and for those that make final reads.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use adapters::Key;
use clock::Local;
use history::{NodeId, Value};
use parking_lot::Mutex;
use plan::{AllowedValues, SavedKeys, Store, Unsettled};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use results::event_log::{LoggedEvent, ReplyEvent, RunEvent};

/// How many keys a node is asked for when the load begins, and each time that it answers again.
const READS_A_START: usize = 16;
/// In between, one operation in so many is such a read, since the driver may not notice a short restart.
const OPERATIONS_A_READ: u64 = 32;

#[derive(Default)]
pub struct OldKeys {
    /// Sorted by the run's numbers for them.
    allowed: Vec<(u64, AllowedValues)>,
    /// Those that this driver reads during the load.
    sampled: Vec<Key>,
    /// By the store's numbers, for those that may hold several values.
    changes: Mutex<BTreeMap<u64, Changes>>,
}

impl OldKeys {
    /// For the driver in `slot`, of so many `drivers`.
    pub fn of(SavedKeys { values, unsettled, .. }: SavedKeys, slot: u32, drivers: u32) -> OldKeys {
        let sampled =
            (0..drivers).cycle().zip(&values).filter(|(own, (_, it))| *own == slot || it.len() == 1);
        let several = values.iter().filter(|(_, allowed)| allowed.len() > 1);
        OldKeys {
            sampled: sampled.map(|(_, (key, _))| Key(SavedKeys::FIRST_IN_A_RUN + key)).collect(),
            changes: Mutex::new(several.map(|(key, _)| (*key, Changes::of(unsettled.get(key)))).collect()),
            allowed: values
                .into_iter()
                .map(|(key, allowed)| (SavedKeys::FIRST_IN_A_RUN + key, allowed))
                .collect(),
        }
    }

    pub fn may_change(&self) -> bool {
        !self.changes.lock().is_empty()
    }

    /// Learns of the changes that other drivers have seen, from `events` that had been read by `now`.
    pub fn learn(&self, events: &[LoggedEvent], now: Local) {
        for (key, digest, is_replaced) in sightings(events) {
            if let Some(changes) = self.changes.lock().get_mut(&key) {
                let held = changes
                    .values
                    .entry(digest.clone())
                    .or_insert(Held { written_by: now, replaced_by: None });
                held.replaced_by = held.replaced_by.or(is_replaced.then_some(now));
            }
        }
    }

    pub fn has(&self, key: Key) -> bool {
        self.allowed(key).is_some()
    }

    pub fn may_hold(&self, key: Key, value: &[u8]) -> bool {
        self.allowed(key).is_some_and(|allowed| allowed.contains(&Some(results::payload_digest(value))))
    }

    /// What to record of a `read` that `found` this, or `None` if `key` is not an old one. `log` is given each change.
    pub fn seen(
        &self,
        key: Key,
        found: Option<&[u8]>,
        payloads: results::Payloads,
        read: Range<Local>,
        log: impl Fn(ReplyEvent),
    ) -> Option<Option<Value>> {
        let (allowed, name) = (self.allowed(key)?, Key(SavedKeys::in_the_store(key.0)?));
        let digest = found.map(results::payload_digest);
        let log = |digest, is_replaced| log(ReplyEvent::OldKeyHeld { key: name.0, digest, is_replaced });
        let wrong = if !allowed.contains(&digest) {
            Value::IN_PLACE_OF_SAVED
        } else if self
            .changes
            .lock()
            .get_mut(&name.0)
            .is_some_and(|changes| !changes.admits(digest, read, log))
        {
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

/// The fields of each [`ReplyEvent::OldKeyHeld`].
fn sightings(events: &[LoggedEvent]) -> impl Iterator<Item = (u64, &Option<String>, bool)> {
    events.iter().filter_map(|logged| match &logged.event {
        RunEvent::Reply(ReplyEvent::OldKeyHeld { key, digest, is_replaced }) => {
            Some((*key, digest, *is_replaced))
        }
        _ => None,
    })
}

/// The list of `saved` keys for the next run, without the values that this run's `events` show them to have left for good.
pub fn without_replaced_values(mut saved: SavedKeys, events: &[LoggedEvent]) -> SavedKeys {
    for (key, digest, _) in sightings(events).filter(|&(.., is_replaced)| is_replaced) {
        if digest.is_some() || !Changes::of(saved.unsettled.get(&key)).may_be_absent_twice {
            saved.values.entry(key).and_modify(|allowed| _ = allowed.remove(digest));
        }
    }
    for (key, digest, _) in sightings(events) {
        let is_allowed = saved.values.get(&key).is_some_and(|allowed| allowed.contains(digest));
        // Absence may have ended since, and an unanswered delete is still to be counted.
        if let Some(unsettled) = saved.unsettled.get_mut(&key).filter(|_| is_allowed && digest.is_some()) {
            unsettled.last_read.clone_from(digest);
        }
    }
    saved
}

/// The values that a key has been seen to hold. A write takes effect once, so a value that was replaced can't return.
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

    /// `log` is given each value that is new, or that is now replaced.
    fn admits(
        &mut self,
        found: Option<String>,
        read: Range<Local>,
        log: impl Fn(Option<String>, bool),
    ) -> bool {
        for (value, other) in &mut self.values {
            if *value != found && other.written_by < read.start && other.replaced_by.is_none() {
                other.replaced_by = Some(read.end);
                log(value.clone(), true);
            }
        }
        let may_return = found.is_none() && self.may_be_absent_twice;
        let held = self.values.entry(found).or_insert_with_key(|value| {
            log(value.clone(), false);
            Held { written_by: read.end, replaced_by: None }
        });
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
        keys.sampled.choose(&mut self.rng).copied()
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
            let seen =
                keys.seen(Key(SavedKeys::FIRST_IN_A_RUN), Some(found), payloads, Local(0)..Local(1), drop);
            seen.unwrap().unwrap().is_a_lost_saved_value()
        };
        assert_eq!([&earlier[..], &earlier[..99], b"other"].map(is_lost), [true, false, false]);
    }
}
