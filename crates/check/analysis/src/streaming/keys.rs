//! What a shard keeps for each of its keys that is in memory.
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
/// With the map's empty entries, and the allocator's overhead.
const SPARSE_ENTRY_BYTES: usize = 40;
const BOXED_STATE_BYTES: usize = 48;

pub(crate) struct Keys {
    model: Model,
    share: Share,
    /// By place within the share.
    dense: Vec<Slot>,
    /// By number.
    sparse: FxHashMap<u64, Slot>,
    states: Vec<Key>,
    /// The slots of keys that were removed.
    free: Vec<Slot>,
    /// Counts the calls of [`least_recently_used`](Self::least_recently_used), and wraps around.
    epoch: u8,
    /// Whether a key that is not here may have had operations, so that its order can't be followed.
    pub lacks_some: bool,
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
    /// The [`Keys::epoch`] of its last use.
    last_used: u8,
}

const _: () = assert!(size_of::<Key>() <= 64);

impl Slot {
    const VACANT: Slot = Slot(u32::MAX);
}

impl Keys {
    pub fn new(model: Model, share: Share) -> Keys {
        let (dense, sparse, states, free) = Default::default();
        Keys { model, share, dense, sparse, states, free, epoch: 0, lacks_some: false }
    }

    /// A key that is not here is taken to be new.
    #[inline]
    pub fn get(&mut self, number: u64) -> &mut Key {
        let Slot(slot) = match self.find(number) {
            Slot::VACANT => self.admit(number),
            slot => slot,
        };
        let key = &mut self.states[slot as usize];
        key.last_used = self.epoch;
        key
    }

    /// Removes and returns them all.
    pub fn take(&mut self) -> Keys {
        std::mem::replace(self, Keys::new(self.model, self.share))
    }

    pub fn has(&self, number: u64) -> bool {
        self.find(number) != Slot::VACANT
    }

    /// The key must not be here.
    pub fn insert(&mut self, number: u64, key: Key) {
        *self.get(number) = Key { last_used: self.epoch, ..key };
    }

    /// The key must be here.
    pub fn remove(&mut self, number: u64) -> Key {
        let slot = match number {
            ..DENSE_KEYS => {
                std::mem::replace(&mut self.dense[self.share.place_of(number) as usize], Slot::VACANT)
            }
            _ => self.sparse.remove(&number).unwrap_or(Slot::VACANT),
        };
        self.free.push(slot);
        std::mem::replace(&mut self.states[slot.0 as usize], Key::new(self.model, None))
    }

    /// About how many bytes the keys take. The state of a list or a queue is on the heap.
    pub fn footprint(&self) -> usize {
        let heap = if self.model.properties().overwrites { 0 } else { BOXED_STATE_BYTES };
        (self.states.len() - self.free.len()) * (size_of::<Key>() + heap)
            + self.sparse.len() * SPARSE_ENTRY_BYTES
    }

    /// One in `share` of the keys, and at least one if there is any, in ascending order. Among keys of one age the
    /// higher numbers are taken, which are the colder.
    pub fn least_recently_used(&mut self, share: usize) -> Vec<u64> {
        let age = |key: &Key| self.epoch.wrapping_sub(key.last_used);
        let mut by_age = [0; 1 << u8::BITS];
        self.iter().for_each(|(_, key)| by_age[usize::from(age(key))] += 1);
        let (mut wanted, mut youngest) = (by_age.iter().sum::<usize>().div_ceil(share), u8::MAX);
        while by_age[usize::from(youngest)] < wanted {
            wanted -= by_age[usize::from(youngest)];
            youngest -= 1;
        }
        let mut spared = by_age[usize::from(youngest)] - wanted;
        let mut is_spared = || spared.checked_sub(1).map(|fewer| spared = fewer).is_some();
        let old = self.iter().filter(|(_, key)| age(key) > youngest || age(key) == youngest && !is_spared());
        let mut numbers = Vec::from_iter(old.map(|(number, _)| number));
        numbers.sort_unstable();
        self.epoch = self.epoch.wrapping_add(1);
        numbers
    }

    pub fn save(&self, out: &mut Vec<u8>) {
        checkpoint::put(out, &(&self.dense, &self.sparse, &self.states, &self.free, self.epoch));
    }

    pub fn restore(&mut self, bytes: &mut &[u8]) -> checkpoint::Result<()> {
        (self.dense, self.sparse, self.states, self.free, self.epoch) = checkpoint::take(bytes)?;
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
        let key = Key::new(self.model, KeyOrder::new(self.model).filter(|_| !self.lacks_some));
        let slot = self.free.pop().unwrap_or_else(|| {
            Slot(self.states.len().try_into().expect("memory runs out long before the slots do"))
        });
        match self.states.get_mut(slot.0 as usize) {
            Some(vacant) => *vacant = key,
            None => self.states.push(key),
        }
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
    fn new(model: Model, order: Option<KeyOrder>) -> Key {
        Key {
            order,
            operations: 0,
            has_evidence: false,
            is_drained: model.properties().needs_drain,
            last_event: i64::MIN,
            is_read_back: false,
            last_used: 0,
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
