//! A job: an operation that has been chosen, but not yet given to a worker.

use adapters::Key;
use history::{Call, Model, NodeId, OpId, Properties, Value};
use plan::Workload;
use record::Answer;
use tokio::time::Instant;

use crate::availability::waits::{Kind, Retry, Subject};
use crate::engine::lanes::{Lanes, Permit};

#[derive(Clone, Copy, Debug)]
pub struct Job {
    pub key: Key,
    pub intent: Intent,
    pub permit: Permit,
    /// Whether this is the last of a key's final reads, or part of a drain.
    pub is_final: bool,
    /// Whether no other driver uses the key meanwhile.
    pub at_home: bool,
    /// Whether to hold the request, once it is recorded, until a write of its key has been answered.
    pub chases: bool,
    /// Whether it is [recorded ahead](crate::engine::starts). If so, other jobs may overtake it, and it may never be sent.
    pub can_wait: bool,
}

impl Job {
    /// What waits for it, if it is a request of the load.
    pub fn subject(&self) -> Subject {
        Subject::of(if self.intent.observes() { Kind::Read } else { Kind::Write }, self.key, 0)
    }
}

/// One phase's work: the load, the final reads, or a sweep of the queues.
pub trait Source {
    /// What an idle worker should do, if there is anything at the moment.
    fn next(&mut self, lanes: &mut Lanes, now: Instant) -> Option<Job>;

    /// Which of the free workers' next `ids` the job that was just taken should have, if it matters. An id is the value that
    /// is written, and so decides its size.
    fn choose_id(&mut self, _ids: &mut dyn Iterator<Item = OpId>) -> Option<usize> {
        None
    }

    /// A job that [could wait](Job::can_wait) is about to be sent, with a renewed permit.
    fn depart(&mut self, _job: &Job, _lanes: &Lanes) {}

    /// A job that could wait will never be sent, or settled.
    fn withdraw(&mut self, _job: &Job) {}

    /// Handles the outcome of one of this source's jobs that was sent.
    fn settle(&mut self, job: &Job, id: OpId, answer: &Answer, now: Instant);

    /// Comes before [`settle`](Self::settle), with the answer as far as it meets the run's obligations.
    fn note_service(&mut self, _job: &Job, _id: OpId, _answer: &Answer) {}

    /// Called every few milliseconds, even while no worker is idle.
    fn tick(&mut self, _lanes: &Lanes, _now: Instant) {}

    /// Whether the jobs belong to the final reads or the drain, so that the pool notes their waits. Any other source
    /// notes its own.
    fn is_final(&self) -> bool {
        true
    }

    /// How many of its requests the `node` may come to hold at once, if they are [final](Self::is_final).
    fn depth(&self, _node: NodeId) -> usize {
        0
    }

    /// Whether the job is a write of the load, to a key that may be written again at any time.
    fn can_repeat_write(&self, _job: &Job) -> bool {
        false
    }

    /// Whether this is the load, and is [paused](crate::availability::pause).
    fn is_paused(&self) -> bool {
        false
    }

    /// Whether to stop asking for jobs. Those in flight are still settled.
    fn is_over(&self, now: Instant) -> bool;
}

/// The kind of an operation. The value to write is not here, because it is the worker's next [`OpId`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Intent {
    Read,
    Write,
    Delete,
    Cas {
        expect: Option<i64>,
    },
    ReadList,
    Append,
    Enqueue,
    /// An enqueue whose message the store [need not deliver](history::Reply::Unowed).
    EnqueueUnowed,
    Dequeue,
}

/// The operations by which a workload asks again for a key that waits.
#[derive(Clone, Copy)]
pub struct Retries {
    read: Intent,
    write: Intent,
}

impl Retries {
    pub fn of(workload: &Workload) -> Retries {
        let mix = workload.mix();
        // A store that only refuses swaps has a shard that serves, so a plain write comes first.
        let writes = [
            (mix.write, Intent::Write),
            (mix.append, Intent::Append),
            (mix.enqueue, Intent::Enqueue),
            (mix.cas, Intent::Cas { expect: None }),
        ];
        let write = writes.into_iter().find(|&(weight, _)| weight > 0).map_or(Intent::Delete, |it| it.1);
        Retries { read: Intent::read_of(workload.model).unwrap_or(Intent::Dequeue), write }
    }

    pub fn intent(self, observes: bool) -> Intent {
        if observes { self.read } else { self.write }
    }

    /// A queue can't be read without changing it.
    pub fn of_writes(self) -> Retry {
        if self.read == Intent::Dequeue { Retry::Directly } else { Retry::AfterARead }
    }
}

impl Intent {
    /// The operation that reads a key of this model, unless reading would change it.
    pub fn read_of(model: Model) -> Option<Intent> {
        let Properties { grows, needs_drain, .. } = model.properties();
        (!needs_drain).then_some(if grows { Intent::ReadList } else { Intent::Read })
    }

    /// Whether the operation's purpose is to see what the store holds.
    pub fn observes(self) -> bool {
        matches!(self, Intent::Read | Intent::ReadList | Intent::Dequeue)
    }

    /// Whether a lost write could be explained by this operation, if its outcome were unknown.
    pub fn can_excuse_a_loss(self) -> bool {
        matches!(self, Intent::Delete | Intent::Dequeue)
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
            Intent::Enqueue | Intent::EnqueueUnowed => Call::Enqueue(value),
            Intent::Dequeue => Call::Dequeue,
        }
    }
}
