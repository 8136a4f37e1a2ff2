//! What a shard keeps for each of its keys.
//!
//! There are millions, nearly all idle, so a key is 64 bytes with nothing on the heap, and each visit to a cold one
//! is a cache miss. A map from key to state takes those misses one at a time, and spent 43% of a check on them. Here
//! a round first looks all its keys up, and then touches their states, in loops so short that the processor overlaps
//! the misses.

use std::hint::black_box;

use history::{Call, Model, Op, Outcome, Reply, Time};
use record::Timed;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::streaming::follow::KeyOrder;
use crate::streaming::{Share, checkpoint, nanos};

/// A run numbers its keys from 0, so those below this are found by their place in an array.
const DENSE_KEYS: u64 = 1 << 24;

pub(crate) struct Keys {
    model: Model,
    share: Share,
    /// By place within the share.
    dense: Vec<Slot>,
    /// By number.
    sparse: FxHashMap<u64, Slot>,
    states: Vec<Key>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Slot(u32);

#[derive(Serialize, Deserialize)]
pub(crate) struct Key {
    /// `None` once the key has been passed to the recheck.
    pub order: Option<KeyOrder>,
    pub operations: u32,
    pub has_evidence: bool,
    /// Queues are emptied instead of being read.
    is_drained: bool,
    /// The later of two moments: the latest end of an acknowledged write, and the earliest start of a final read.
    last_event: i64,
    /// Whether that moment belongs to the final read.
    is_read_back: bool,
}

const _: () = assert!(size_of::<Key>() <= 64);

impl Slot {
    const VACANT: Slot = Slot(u32::MAX);
}

impl Keys {
    pub fn new(model: Model, share: Share) -> Keys {
        Keys { model, share, dense: Vec::new(), sparse: FxHashMap::default(), states: Vec::new() }
    }

    #[inline]
    pub fn get(&mut self, number: u64) -> &mut Key {
        let Slot(slot) = match self.find(number) {
            Slot::VACANT => self.admit(number),
            slot => slot,
        };
        &mut self.states[slot as usize]
    }

    pub fn save(&self, out: &mut Vec<u8>) {
        checkpoint::put(out, &(&self.dense, &self.sparse, &self.states));
    }

    pub fn restore(&mut self, bytes: &mut &[u8]) -> checkpoint::Result<()> {
        (self.dense, self.sparse, self.states) = checkpoint::take(bytes)?;
        Ok(())
    }

    /// Brings these keys into the cache.
    pub fn warm(&self, numbers: impl Iterator<Item = u64> + Clone) {
        let slots = numbers.map(|number| self.find(number).0);
        black_box(slots.clone().fold(0, u32::wrapping_add));
        let touch = |key: &Key| key.operations ^ u32::from(key.order.is_some());
        black_box(
            slots.filter_map(|slot| self.states.get(slot as usize)).map(touch).fold(0, u32::wrapping_add),
        );
    }

    /// Every key, with its number.
    pub fn iter(&self) -> impl Iterator<Item = (u64, &Key)> {
        self.slots().map(|(number, Slot(slot))| (number, &self.states[slot as usize]))
    }

    #[inline]
    fn find(&self, number: u64) -> Slot {
        let slot = match number {
            ..DENSE_KEYS => self.dense.get(self.share.place_of(number) as usize),
            _ => self.sparse.get(&number),
        };
        slot.copied().unwrap_or(Slot::VACANT)
    }

    fn admit(&mut self, number: u64) -> Slot {
        let slot = Slot(self.states.len().try_into().expect("memory runs out long before the slots do"));
        self.states.push(Key::new(self.model));
        if number < DENSE_KEYS {
            let place = self.share.place_of(number) as usize;
            self.dense.resize(self.dense.len().max(place + 1), Slot::VACANT);
            self.dense[place] = slot;
        } else {
            self.sparse.insert(number, slot);
        }
        slot
    }

    fn slots(&self) -> impl Iterator<Item = (u64, Slot)> {
        let dense = (0..).map(|place| self.share.key_at(place)).zip(self.dense.iter().copied());
        let sparse = self.sparse.iter().map(|(&number, &slot)| (number, slot));
        dense.filter(|&(_, slot)| slot != Slot::VACANT).chain(sparse)
    }
}

impl Key {
    fn new(model: Model) -> Key {
        Key {
            order: KeyOrder::new(model),
            operations: 0,
            has_evidence: false,
            is_drained: model.properties().needs_drain,
            last_event: i64::MIN,
            is_read_back: false,
        }
    }

    /// Whether no final read began after the key's last acknowledged write and after `healed`. Every key needs one,
    /// since a store may have applied a write that it refused.
    pub fn is_unread(&self, healed: Option<Time>) -> bool {
        let is_after_the_heal = healed.is_some_and(|healed| self.last_event > healed.0);
        !(self.is_drained || self.is_read_back && is_after_the_heal)
    }

    /// Whether every replica has answered, the last with a final read that began after the last acknowledged write.
    pub fn has_final_read(&self) -> bool {
        self.is_read_back
    }

    pub fn note(&mut self, Timed { op, is_final, .. }: &Timed) {
        self.operations = self.operations.saturating_add(1);
        match op {
            Op { call: Call::Read, .. } if *is_final && op.is_ok() => {
                if nanos(op.earliest()) > self.last_event {
                    (self.last_event, self.is_read_back) = (nanos(op.earliest()), true);
                }
            }
            Op { call: Call::Read | Call::Enqueue(_) | Call::Dequeue, .. } => {}
            Op {
                outcome: Outcome::Failed | Outcome::Unknown | Outcome::Ok { reply: Reply::Refused(_), .. },
                ..
            } => {}
            Op { outcome: Outcome::Ok { .. }, .. } => {
                if nanos(op.latest()) >= self.last_event {
                    (self.last_event, self.is_read_back) = (nanos(op.latest()), false);
                }
            }
        }
    }
}
