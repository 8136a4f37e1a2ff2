//! What a shard keeps for each of its keys.
//!
//! There are millions, so each visit to a cold one is a miss of every cache. A map from key to state
//! takes those misses one at a time, and spent 43% of a check on them. Here a round first looks all its
//! keys up, and then touches their states, in loops so short that the processor overlaps the misses.

use history::{Call, Model, Moment, Op, Outcome, Reply, Time};
use record::Timed;
use rustc_hash::FxHashMap;

use crate::follow::KeyOrder;

pub(crate) struct Keys {
    model: Model,
    slots: FxHashMap<u64, Slot>,
    states: Vec<Key>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Slot(u32);

pub(crate) struct Key {
    pub number: u64,
    /// `None` once the key is the inquiry's.
    pub order: Option<KeyOrder>,
    pub operations: u32,
    pub has_evidence: bool,
    /// When the last acknowledged write was certainly over, if the key may have been written at all.
    written: i64,
    /// When the last final read can have begun.
    read_back: i64,
}

impl Keys {
    pub fn new(model: Model) -> Keys {
        Keys { model, slots: FxHashMap::default(), states: Vec::new() }
    }

    #[inline]
    pub fn slot(&mut self, number: u64) -> Slot {
        match self.slots.get(&number) {
            Some(&slot) => slot,
            None => self.admit(number),
        }
    }

    #[cold]
    fn admit(&mut self, number: u64) -> Slot {
        let slot = Slot(self.states.len().try_into().expect("memory runs out long before the slots do"));
        self.slots.insert(number, slot);
        self.states.push(Key {
            number,
            order: KeyOrder::new(self.model),
            operations: 0,
            has_evidence: false,
            written: Key::UNWRITTEN,
            read_back: i64::MIN,
        });
        slot
    }

    /// Brings these keys' states into the cache.
    pub fn warm(&self, slots: impl Iterator<Item = Slot>) {
        let touch = |Slot(slot)| {
            let key = &self.states[slot as usize];
            key.number as usize ^ key.operations as usize ^ key.order.as_ref().map_or(0, KeyOrder::touch)
        };
        std::hint::black_box(slots.map(touch).fold(0, usize::wrapping_add));
    }

    pub fn at(&mut self, Slot(slot): Slot) -> &mut Key {
        &mut self.states[slot as usize]
    }

    pub fn iter(&self) -> impl Iterator<Item = (Slot, &Key)> {
        (0..).map(Slot).zip(&self.states)
    }

    pub fn into_states(self) -> Vec<Key> {
        self.states
    }
}

impl Key {
    const UNWRITTEN: i64 = i64::MIN;

    /// Whether it may have been written, and no final read began after that and after `healed`.
    pub fn is_unread(&self, healed: Option<Time>) -> bool {
        let healed = healed.map_or(i64::MAX, |at| nanos(at.exact()));
        self.written != Key::UNWRITTEN && self.read_back <= self.written.max(healed)
    }

    pub fn note(&mut self, Timed { op, is_final, .. }: &Timed) {
        self.operations = self.operations.saturating_add(1);
        match op {
            Op { call: Call::Read, .. } if *is_final && op.is_ok() => {
                self.read_back = self.read_back.max(nanos(op.earliest()));
            }
            Op { call: Call::Read | Call::Enqueue(_) | Call::Dequeue, .. } => {}
            Op { outcome: Outcome::Failed | Outcome::Ok { reply: Reply::Refused(_), .. }, .. } => {}
            Op { outcome: Outcome::Unknown, .. } => self.written = self.written.max(Key::UNWRITTEN + 1),
            Op { outcome: Outcome::Ok { .. }, .. } => self.written = self.written.max(nanos(op.latest())),
        }
    }
}

/// Half the size, for what is kept for each of millions of keys. A run's times are far from the limits.
pub(crate) fn nanos(moment: Moment) -> i64 {
    moment.0.clamp(i128::from(Key::UNWRITTEN) + 1, i64::MAX.into()) as i64
}
