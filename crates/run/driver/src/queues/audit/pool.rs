//! One driver's share of the audit queues.
//!
//! An adapter may have had to create each in advance, so there are only so many, and faults use them up. A quarter
//! are released at the start and the rest evenly over the run. So the last hour has as many as the second, and a
//! replacement driver knows from the time alone which ones its predecessor can't have used.
//!
//! An unknown dequeue uses up a FIFO queue for good. An at-least-once queue only rests, so a night needs no more of those
//! than its first minutes do.

use std::collections::VecDeque;
use std::time::Duration;

use adapters::Key;
use plan::Plan;
use tokio::time::Instant;

const RELEASED_AT_THE_START: f64 = 0.25;
/// How long an at-least-once queue rests after an unknown dequeue, which could otherwise hide one of its next messages.
/// This exceeds the kernel's longest retransmission timeout, 120 s. A later arrival can only cause a needless early drain.
pub const REST: Duration = Duration::from_secs(150);

pub struct QueuePool {
    /// Whether the queues are at-least-once.
    pub redelivers: bool,
    first: u64,
    /// Keys are assigned to drivers round-robin, so this many lie between one queue and the next.
    stride: u64,
    pub size: u64,
    duration: Duration,
    /// How many queues have been used. A replacement driver works that out when it first needs one.
    used: Option<u64>,
    /// Queues that are empty again, and had no unknown dequeue when they were last used.
    reusable: Vec<Key>,
    /// The other at-least-once queues that are empty again, each with the end of its rest.
    resting: VecDeque<(Instant, Key)>,
}

impl QueuePool {
    /// The pool of the driver that has this `number`, replacements included.
    pub fn new(plan: &Plan, number: u32) -> QueuePool {
        let (drivers, number) = (u64::from(plan.role_counts().drivers), u64::from(number));
        let (slot, keys) = (number % drivers, plan.audit_keys());
        QueuePool {
            redelivers: plan.workload.model.properties().redelivers,
            first: keys.start + slot,
            stride: drivers,
            size: (keys.end - keys.start).saturating_sub(slot).div_ceil(drivers),
            duration: plan.workload.duration,
            used: (number < drivers).then_some(0),
            reusable: Vec::new(),
            resting: VecDeque::new(),
        }
    }

    /// Whether the plan gives this driver no audit queue at all.
    pub fn is_empty(&self) -> bool {
        self.size == 0
    }

    /// An empty queue with no unknown dequeue, if there is one `elapsed` after the load began.
    pub fn take(&mut self, elapsed: Duration, now: Instant) -> Option<Key> {
        let mut rested = || self.resting.pop_front_if(|(until, _)| *until <= now).map(|(_, key)| key);
        self.reusable.pop().or_else(&mut rested).or_else(|| {
            let released = released(self.size, elapsed, self.duration);
            let used = self.used.get_or_insert(released);
            let key = (*used < released).then_some(Key(self.first + *used * self.stride))?;
            *used += 1;
            Some(key)
        })
    }

    /// Takes back a queue that is empty again.
    pub fn put_back(&mut self, key: Key, had_unknown_dequeue: bool, now: Instant) {
        if !had_unknown_dequeue {
            self.reusable.push(key);
        } else if self.redelivers {
            self.resting.push_back((now + REST, key));
        }
    }
}

/// How many of `size` queues may have been used `elapsed` into a load of this `duration`.
pub fn released(size: u64, elapsed: Duration, duration: Duration) -> u64 {
    let share = RELEASED_AT_THE_START + (1.0 - RELEASED_AT_THE_START) * elapsed.div_duration_f64(duration);
    size.min((size as f64 * share).ceil() as u64)
}
