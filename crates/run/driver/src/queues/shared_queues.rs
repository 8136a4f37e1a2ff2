//! Retires a shared FIFO queue at its first unknown dequeue, which could explain the loss of any later message.
//!
//! Each of the plan's queues is a *rank*, served by one *generation* of queue after another. Enqueues go to the newest.
//! Dequeues drain the older ones first, so the mix and the backlog stay as the plan asks. The controller passes each driver's
//! retirements on to the others, so that they go on sharing their queues.
//!
//! Spare queues are limited, and are released over the run as audit queues are. A rank that has none left keeps its queue.
//! No verdict rests on any of this: the checker judges each queue from the record, and the last drain reads them all.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use adapters::Key;
use history::Reply;
use plan::Plan;
use record::Answer;

use crate::engine::job::Intent;
use crate::queues::audit::released;

pub struct SharedQueues {
    ranks: u64,
    /// A spare serves the rank that is its key modulo `ranks`, as a list does.
    spares: Range<u64>,
    duration: Duration,
    /// For each rank, the generation after the last that is known to have had an unknown dequeue.
    retired: BTreeMap<u64, u64>,
    /// For each rank, the generation that this driver dequeues from.
    oldest: BTreeMap<u64, u64>,
}

impl SharedQueues {
    /// `None` if the plan has no spare queues.
    pub fn new(plan: &Plan) -> Option<SharedQueues> {
        let (spares, (retired, oldest)) = (plan.spare_keys(), Default::default());
        let (ranks, duration) = (plan.workload.keys, plan.workload.duration);
        (!spares.is_empty()).then_some(SharedQueues { ranks, spares, duration, retired, oldest })
    }

    /// The queue that takes an operation on `rank`, `elapsed` after the load began.
    pub fn route(&self, Key(rank): Key, intent: Intent, elapsed: Duration) -> Key {
        let generation = match intent {
            Intent::Dequeue => self.oldest.get(&rank).copied().unwrap_or(0),
            _ => self.newest(rank, elapsed),
        };
        Key(generation.checked_sub(1).map_or(rank, |spare| self.first_spare(rank) + spare * self.ranks))
    }

    /// Notes an answer from a queue. Returns its rank, unless the answer is "empty" and a newer queue may not be.
    pub fn settle(
        &mut self,
        Key(key): Key,
        intent: Intent,
        answer: &Answer,
        elapsed: Duration,
    ) -> Option<Key> {
        let rank = key % self.ranks;
        let generation = key.checked_sub(self.first_spare(rank)).map_or(0, |above| above / self.ranks + 1);
        let pass = |generations: &mut BTreeMap<u64, u64>| raise(generations, rank, generation + 1);
        match answer {
            Answer::Unknown if intent == Intent::Dequeue => pass(&mut self.retired),
            Answer::Ok(Reply::Saw(None)) if generation < self.newest(rank, elapsed) => {
                pass(&mut self.oldest);
                return None;
            }
            _ => {}
        }
        Some(Key(rank))
    }

    /// Adopts the retirements of other drivers, and returns all that this one knows.
    pub fn merge(&mut self, retired: BTreeMap<u64, u64>) -> BTreeMap<u64, u64> {
        retired.into_iter().for_each(|(rank, generation)| raise(&mut self.retired, rank, generation));
        self.retired.clone()
    }

    fn first_spare(&self, rank: u64) -> u64 {
        rank + (self.spares.start - rank).next_multiple_of(self.ranks)
    }

    fn newest(&self, rank: u64, elapsed: Duration) -> u64 {
        let Some(&retired) = self.retired.get(&rank) else { return 0 };
        let spares = self.spares.end.saturating_sub(self.first_spare(rank)).div_ceil(self.ranks);
        retired.min(released(spares, elapsed, self.duration))
    }
}

fn raise(generations: &mut BTreeMap<u64, u64>, rank: u64, generation: u64) {
    let known = generations.entry(rank).or_default();
    *known = generation.max(*known);
}

#[cfg(test)]
mod tests {
    use std::path::Path;

    use super::*;
    use crate::engine::job::Intent::{Dequeue, Enqueue};

    const START: Duration = Duration::ZERO;
    const END: Duration = Duration::from_secs(100);
    const EMPTY: Answer = Answer::Ok(Reply::Saw(None));

    /// Its 3 ranks share the spares k67 to k78.
    fn queues() -> SharedQueues {
        let text = r#"store = { nodes = 3, port = 1, command = ["store"], adapter = { kind = "refstore" } }
            workload = { model = "fifo-queue", keys = 3, audit_queues = 76, duration = "100s" }"#;
        SharedQueues::new(&Plan::parse(text, Path::new("plan.toml"), &Default::default()).unwrap()).unwrap()
    }

    /// Where an enqueue and a dequeue of `rank` go.
    fn routes(queues: &SharedQueues, rank: u64) -> [u64; 2] {
        [Enqueue, Dequeue].map(|intent| queues.route(Key(rank), intent, END).0)
    }

    #[test]
    fn a_queue_with_an_unknown_dequeue_gets_no_more_messages_and_is_drained() {
        let mut queues = queues();
        queues.settle(Key(0), Enqueue, &Answer::Unknown, END);
        queues.settle(Key(0), Dequeue, &Answer::Failed, END);
        assert_eq!(queues.settle(Key(0), Dequeue, &EMPTY, END), Some(Key(0)));
        assert_eq!(routes(&queues, 0), [0, 0]);
        (0..2).for_each(|_| _ = queues.settle(Key(0), Dequeue, &Answer::Unknown, END));
        assert_eq!([routes(&queues, 0), routes(&queues, 1)], [[69, 0], [1, 1]]);
        assert_eq!(queues.settle(Key(0), Dequeue, &EMPTY, END), None);
        assert_eq!(routes(&queues, 0), [69, 69]);
    }

    #[test]
    fn a_driver_follows_anothers_retirements() {
        let (mut one, mut other) = (queues(), queues());
        one.settle(Key(67), Dequeue, &Answer::Unknown, END);
        other.merge(one.merge([(1, 1)].into()));
        assert_eq!(routes(&other, 1), [70, 1]);
    }

    #[test]
    fn spares_are_released_over_the_run_and_none_is_beyond_those_prepared() {
        let mut queues = queues();
        let mut last_used = |elapsed| {
            for _ in 0..10 {
                queues.settle(queues.route(Key(0), Enqueue, elapsed), Dequeue, &Answer::Unknown, elapsed);
            }
            queues.route(Key(0), Enqueue, elapsed).0
        };
        assert_eq!([START, END, 2 * END].map(&mut last_used), [69, 78, 78]);
    }
}
