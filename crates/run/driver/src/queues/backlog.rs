//! Keeps the queues from growing without bound under a mix with more enqueues than dequeues.
//!
//! A checker holds every operation of a FIFO queue since its oldest message was enqueued, and the drain must fetch every
//! message. So beyond a limit an enqueue becomes a dequeue. No driver knows a shared queue's length. But each knows its
//! *surplus*, how many more messages it has put in than taken out, and a queue is no longer than the drivers' surpluses.

use std::collections::BTreeMap;

use adapters::Key;
use history::Reply;

/// The most messages in one queue, and in all of a run's.
const MAX_IN_A_QUEUE: u64 = 1 << 15;
const MAX_IN_ALL: u64 = 1 << 21;

pub struct Backlog {
    /// By key. None is 0.
    surpluses: BTreeMap<u64, u64>,
    total: u64,
    drivers: u64,
}

impl Backlog {
    pub fn new(drivers: u64) -> Backlog {
        Backlog { surpluses: BTreeMap::new(), total: 0, drivers }
    }

    /// The queue to dequeue from in place of an enqueue to `key`, if that would go over this driver's share of a limit.
    pub fn queue_to_shorten(&self, key: Key) -> Option<Key> {
        if self.surpluses.get(&key.0).is_some_and(|surplus| surplus * self.drivers >= MAX_IN_A_QUEUE) {
            return Some(key);
        }
        let mut with_surplus = self.surpluses.range(key.0..).chain(&self.surpluses);
        (self.total * self.drivers >= MAX_IN_ALL)
            .then(|| with_surplus.next())
            .flatten()
            .map(|(&key, _)| Key(key))
    }

    pub fn any_with_a_surplus(&self, rng: &mut impl rand::Rng) -> Option<Key> {
        let from = rng.random_range(0..=*self.surpluses.last_key_value()?.0);
        self.surpluses.range(from..).next().map(|(&key, _)| Key(key))
    }

    /// Records the reply to an enqueue or a dequeue.
    pub fn learn(&mut self, key: Key, reply: &Reply) {
        let before = self.surpluses.remove(&key.0).unwrap_or(0);
        let after = match reply {
            Reply::Done => before + 1,
            Reply::Saw(None) => 0,
            _ => before.saturating_sub(1),
        };
        self.total = self.total + after - before;
        self.surpluses.extend((after > 0).then_some((key.0, after)));
    }
}
