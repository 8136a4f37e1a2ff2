//! An operation that has been chosen, but not yet given to a worker.

use adapters::Key;
use history::{Call, OpId, Value};
use record::Answer;
use tokio::time::Instant;

use crate::lanes::{Lanes, Pass};

/// What to do. The value to write is not here, because it is the worker's next [`OpId`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Intent {
    Read,
    Write,
    Delete,
    Cas { expect: Option<i64> },
    ReadList,
    Append,
    Enqueue,
    Dequeue,
}

#[derive(Clone, Copy, Debug)]
pub struct Order {
    pub key: Key,
    pub intent: Intent,
    pub pass: Pass,
    /// Whether it is one of the final reads, or part of a drain.
    pub is_final: bool,
    /// Whether no other driver uses the key meanwhile.
    pub at_home: bool,
    /// Whether to hold it, once it is recorded, until a write of its key has been answered.
    pub chases: bool,
}

/// One phase's work: the load, the final reads, or a sweep of the queues.
pub trait Source {
    /// What an idle worker should do, if there is anything at the moment.
    fn next(&mut self, lanes: &mut Lanes, now: Instant) -> Option<Order>;

    /// Learns what became of one of its orders.
    fn settle(&mut self, order: &Order, id: OpId, answer: &Answer, now: Instant);

    /// Whether to stop asking for orders. Those in flight are still settled.
    fn is_over(&self, now: Instant) -> bool;
}

impl Intent {
    /// Whether its purpose is to see what the store holds.
    pub fn observes(self) -> bool {
        matches!(self, Intent::Read | Intent::ReadList | Intent::Dequeue)
    }

    pub fn carries_a_value(self) -> bool {
        !self.observes() && self != Intent::Delete
    }

    pub fn call(self, id: OpId) -> Call {
        let value = Value::Int(id.value());
        match self {
            Intent::Read | Intent::ReadList => Call::Read,
            Intent::Write => Call::Write(value),
            Intent::Delete => Call::Delete,
            Intent::Cas { expect } => Call::Cas { expect: expect.map(Value::Int), value },
            Intent::Append => Call::Append(value),
            Intent::Enqueue => Call::Enqueue(value),
            Intent::Dequeue => Call::Dequeue,
        }
    }
}
