//! Keeps the queues from growing without bound under a mix with more enqueues than dequeues.
//!
//! A checker holds every operation of a FIFO queue since its oldest message was enqueued, and the drain must fetch every
//! message. So beyond a limit an enqueue becomes a dequeue. No driver knows a shared queue's length. But each knows its
//! *surplus*, how many more messages it has put in than taken out, and a queue is no longer than the drivers' surpluses.
//!
//! A surplus must never be too low, or the error would add up over a night. One that is too high only causes dequeues, until
//! the queue answers "empty". So an unknown enqueue counts, and some of an at-least-once queue's deliveries don't.

use std::collections::BTreeMap;

use adapters::Key;
use history::Reply;

/// The most messages in one queue, and in all of a run's.
const MAX_IN_A_QUEUE: u64 = 1 << 15;
const MAX_IN_ALL: u64 = 1 << 21;
/// One delivery in so many is taken to be a duplicate, where the model allows those. Under the nightly faults 1 in 80 is.
const DELIVERIES_A_DUPLICATE: u64 = 8;

pub struct Backlog {
    /// By key. None is 0.
    surpluses: BTreeMap<u64, u64>,
    total: u64,
    drivers: u64,
    /// How many deliveries there have been, if they may be duplicates.
    deliveries: Option<u64>,
}

impl Backlog {
    pub fn new(drivers: u64, redelivers: bool) -> Backlog {
        Backlog { surpluses: BTreeMap::new(), total: 0, drivers, deliveries: redelivers.then_some(0) }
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
            _ if self.may_be_a_duplicate() => before,
            _ => before.saturating_sub(1),
        };
        self.total = self.total + after - before;
        self.surpluses.extend((after > 0).then_some((key.0, after)));
    }

    fn may_be_a_duplicate(&mut self) -> bool {
        self.deliveries = self.deliveries.map(|deliveries| deliveries + 1);
        self.deliveries.is_some_and(|deliveries| deliveries.is_multiple_of(DELIVERIES_A_DUPLICATE))
    }
}

#[cfg(test)]
mod tests {
    use history::Value;

    use super::*;

    #[test]
    fn a_queue_stays_short_under_an_even_mix_although_one_delivery_in_twenty_is_a_duplicate() {
        let (mut backlog, key, mut length) = (Backlog::new(64, true), Key(0), 0_u64);
        for step in 0..1_000_000 {
            let reply = match (step % 2 == 0 && backlog.queue_to_shorten(key).is_none(), length) {
                (true, _) => Reply::Done,
                (false, 0) => Reply::Saw(None),
                (false, _) => Reply::Saw(Some(Value::Int(0))),
            };
            length = if reply == Reply::Done {
                length + 1
            } else {
                length.saturating_sub((step % 40 != 1).into())
            };
            backlog.learn(key, &reply);
            assert!(length <= MAX_IN_A_QUEUE / 64, "{length} messages at step {step}");
        }
    }
}
