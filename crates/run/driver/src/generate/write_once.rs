//! Registers that keep the evidence of a loss.
//!
//! A hot key is overwritten within milliseconds, so a replica that lost or skipped its write is soon right
//! again. Some writes therefore go to keys beyond the plan's, which one driver has to itself and writes in
//! rotation. Each keeps its value for a whole rotation, of about 10 s, and is read shortly before it is
//! written again. One turn in 16 goes to a second set of keys, whose rotation so takes minutes. Their values and
//! deletions live through snapshots, moves and purges.

use std::ops::Range;

use adapters::Key;
use plan::Workload;
use rand::Rng;

/// A key is read this many turns before it is written again.
const READ_AHEAD: u64 = 128;
/// One turn in so many goes to the second set.
const COLD_TURNS: u64 = 16;

pub struct WriteOnceKeys {
    keys: Range<u64>,
    turns: u64,
}

impl WriteOnceKeys {
    /// The range of keys that has this `number`, for a driver with this `rate`.
    pub fn new(workload: &Workload, number: u32, rate: Option<f64>) -> Option<WriteOnceKeys> {
        let keys = workload.extra_registers(number.into(), rate);
        (!keys.is_empty()).then_some(WriteOnceKeys { keys, turns: 0 })
    }

    pub fn contains(&self, key: Key) -> bool {
        self.keys.contains(&key.0)
    }

    pub fn all(&self) -> impl Iterator<Item = Key> {
        self.keys.clone().map(Key)
    }

    /// The key whose turn it is.
    pub fn next(&self) -> Key {
        self.key(self.turns)
    }

    /// Records that `key` is being written. If it was the next, returns the key that must now be read, if
    /// any.
    pub fn advance(&mut self, key: Key) -> Option<Key> {
        (key == self.next()).then(|| self.turns += 1)?;
        (self.turns + READ_AHEAD >= self.size()).then(|| self.key(self.turns + READ_AHEAD))
    }

    /// A key that has been written.
    pub fn any_used(&self, rng: &mut impl Rng) -> Key {
        self.key(rng.random_range(0..self.turns.max(1)))
    }

    fn key(&self, turn: u64) -> Key {
        match (turn + 1).is_multiple_of(COLD_TURNS) {
            true => Key(self.keys.start + self.size() + turn / COLD_TURNS % self.size()),
            false => Key(self.keys.start + turn % self.size()),
        }
    }

    /// Of each set.
    fn size(&self) -> u64 {
        (self.keys.end - self.keys.start) / 2
    }
}
