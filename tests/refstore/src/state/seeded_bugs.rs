//! Code that only the state's seeded bugs need. With no bug on, none of it changes anything.

use std::collections::VecDeque;
use std::time::{Duration, Instant, SystemTime};

use rustc_hash::FxHashMap;

use super::{Message, Register, State};
use crate::bug::Bug;
use crate::command::Blob;

const INVALIDATION_DELAY: Duration = Duration::from_micros(1500);

/// State that a correct store would have discarded.
#[derive(Clone, Default)]
pub struct StaleState {
    cached: VecDeque<Cached>,
    read_buffer: Option<(Blob, Blob)>,
    under_tombstone: Option<(Blob, Register)>,
    last_delivered: FxHashMap<Blob, Message>,
    stamps: FxHashMap<Blob, SystemTime>,
}

#[derive(Clone)]
struct Cached {
    key: Blob,
    value: Option<Blob>,
    until: Instant,
}

impl StaleState {
    /// What a read of `key` finds in front of its `current` value.
    pub fn shadow(&mut self, key: &Blob, current: Option<Blob>) -> Option<Blob> {
        if Bug::WrongKey.is_on()
            && let Some(value) = &current
            && let Some((other, leftover)) = self.read_buffer.replace((key.clone(), value.clone()))
            && other != *key
            && Bug::WrongKey.fires(key)
        {
            return Some(leftover);
        }
        self.invalidate_due();
        self.cached.iter().find(|cached| cached.key == *key).map_or(current, |cached| cached.value.clone())
    }

    pub fn invalidate_soon(&mut self, key: &Blob, value: Option<&Blob>) {
        self.invalidate_due();
        let until = Instant::now() + INVALIDATION_DELAY;
        self.cached.push_back(Cached { key: key.clone(), value: value.cloned(), until });
    }

    fn invalidate_due(&mut self) {
        while self.cached.pop_front_if(|cached| cached.until <= Instant::now()).is_some() {}
    }

    /// Last write wins, by the clocks of the nodes that received them.
    pub fn is_superseded(&mut self, key: &Blob, stamp: SystemTime) -> bool {
        let newest = self.stamps.entry(key.clone()).or_insert(stamp);
        *newest = stamp.max(*newest);
        stamp < *newest && Bug::MonotonicClockOrdering.fires(key)
    }

    pub fn note_delivery(&mut self, key: &Blob, message: &Message) {
        self.last_delivered.insert(key.clone(), message.clone());
    }
}

impl State {
    pub(super) fn drop_last_key_of_each_shard(&mut self) {
        let last_keys: Vec<Blob> = self.registers.shards().filter_map(|s| s.keys().last().cloned()).collect();
        for key in last_keys.iter().filter(|key| Bug::SnapshotMissesWrites.fires(key)) {
            self.registers.remove(key);
        }
    }

    /// Moves the only tombstone to `key`, which uncovers whatever it hid before.
    pub(super) fn reuse_tombstone(&mut self, key: Blob, register: Register) {
        if let Some((key, register)) = self.stale_state.under_tombstone.replace((key, register))
            && self.registers.get(&key).is_none()
            && Bug::DeletedValueReturns.fires(&key)
        {
            self.registers.insert(key, register);
        }
    }

    /// A new leader's guesses at what its predecessor was delivering. The log already says, so every guess is
    /// a bug.
    pub fn mishandle_failover(&mut self) {
        self.logs.mishandle_failover();
        self.collections.mishandle_failover();
        for (key, message) in std::mem::take(&mut self.stale_state.last_delivered) {
            if Bug::QueueDuplicates.fires(&key) {
                self.queues.get_or_default(key).push_front(message);
            }
        }
        if !Bug::QueueLoses.is_on() && !Bug::QueueReorders.is_on() {
            return;
        }
        for key in self.queues.shards().flat_map(|shard| shard.keys().cloned()).collect::<Vec<_>>() {
            if Bug::QueueLoses.fires(&key) {
                self.take(&key, 0);
            } else if Bug::QueueReorders.fires(&key)
                && let Some(head) = self.take(&key, 0)
            {
                self.enqueue(key, head.value);
            }
        }
    }
}
