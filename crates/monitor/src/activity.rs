//! When clients were trying, and when the store was serving them.
//!
//! A run in which nothing was asked during a fault, or nothing succeeded after its heal, is legal and
//! proves nothing. The intervals that matter are known only at the end, so this keeps a bit for each
//! millisecond: a night takes a few megabytes.

use history::{Call, Interval, Op, Reply};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

const TICK_NS: i64 = 1_000_000;

/// What began within some [`Interval`], final reads apart.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seen {
    pub attempt: bool,
    /// A read or a dequeue that was `ok`.
    pub read: bool,
    /// The store acknowledged a new value.
    pub write: bool,
}

#[derive(Default)]
pub(crate) struct Activity {
    /// Ticks by sixty-fours: those with an attempt, with a read and with a write.
    words: FxHashMap<i64, [u64; 3]>,
}

impl Activity {
    pub fn note(&mut self, op: &Op) {
        let tick = op.start.0.div_euclid(TICK_NS);
        let [attempts, reads, writes] = self.words.entry(tick >> 6).or_default();
        let bit = 1 << (tick & 63);
        *attempts |= bit;
        match (&op.call, op.reply()) {
            (Call::Read | Call::Dequeue, Some(_)) => *reads |= bit,
            // A store that can keep nothing still serves deletes, and refuses swaps.
            (Call::Delete, _) | (_, None | Some(Reply::Refused(_))) => {}
            (_, Some(_)) => *writes |= bit,
        }
    }

    /// Counts only the ticks that lie wholly inside `interval`.
    pub fn within(&self, interval: Interval) -> Seen {
        let ticks = interval.from.0.div_euclid(TICK_NS) + 1..interval.until.0.div_euclid(TICK_NS);
        let mut seen = Seen::default();
        for tick in ticks {
            let word = self.words.get(&(tick >> 6)).copied().unwrap_or_default();
            let [attempt, read, write] = word.map(|bits| bits >> (tick & 63) & 1 == 1);
            seen = seen.or(Seen { attempt, read, write });
            if seen.read && seen.write {
                break;
            }
        }
        seen
    }
}

impl Seen {
    pub(crate) fn or(self, other: Seen) -> Seen {
        Seen {
            attempt: self.attempt || other.attempt,
            read: self.read || other.read,
            write: self.write || other.write,
        }
    }
}
