//! After the load, retrying each key whose last write has not succeeded.
//!
//! A load has to end at some time, and a store that fails some requests may always have a key waiting. Only once no new
//! key is offered can every waiting key be given its whole limit.
//!
//! A queue may refuse an enqueue because it is full, and the load no longer makes room. So a dequeue follows each failure.

use std::sync::Arc;

use adapters::Key;
use history::OpId;
use record::Answer;
use rustc_hash::FxHashMap;
use tokio::time::Instant;

use crate::availability::waits::{Kind, Outcome, Subject};
use crate::engine::context::WorkerContext;
use crate::engine::job::{Intent, Job, Retries, Source};
use crate::engine::lanes::Lanes;

pub struct LastRetries {
    worker_context: Arc<WorkerContext>,
    retries: Retries,
    /// The queues that may be full, and whether their dequeue has been sent. Each has only one in flight, since one
    /// with an unknown outcome can explain a lost message.
    dequeues: FxHashMap<Key, bool>,
}

impl LastRetries {
    pub fn new(worker_context: Arc<WorkerContext>, retries: Retries) -> LastRetries {
        LastRetries { worker_context, retries, dequeues: FxHashMap::default() }
    }
}

fn subject(job: &Job) -> Subject {
    Subject::of(if job.intent.observes() { Kind::Read } else { Kind::LastWrite }, job.key, 0)
}

impl Source for LastRetries {
    fn next(&mut self, lanes: &mut Lanes, now: Instant) -> Option<Job> {
        let mut send = |key, intent| {
            // No other request is left to show that a suspect node answers again.
            let permit = lanes.healthy(key, intent, now).or_else(|| lanes.any(key, intent, now))?;
            Some(Job { key, intent, permit, is_final: false, at_home: false, chases: false, can_wait: false })
        };
        let mut unsent = self.dequeues.iter_mut().filter(|(_, is_sent)| !**is_sent);
        let dequeue =
            unsent.find_map(|(&key, is_sent)| send(key, Intent::Dequeue).inspect(|_| *is_sent = true));
        let mut waits = self.worker_context.waits.lock();
        let job =
            dequeue.or_else(|| waits.probe(now, |due| send(due.key, self.retries.intent(due.observes))))?;
        if !job.intent.observes() {
            waits.issued(subject(&job), self.retries.of_writes(), Some(job.permit.lane.node), now);
        }
        Some(job)
    }

    fn settle(&mut self, job: &Job, _: OpId, answer: &Answer, now: Instant) {
        let outcome = Outcome::of(answer);
        self.worker_context.waits.lock().settled(subject(job), job.permit.granted, outcome, now);
        match job.intent {
            Intent::Enqueue if outcome == Outcome::Failed => {
                _ = self.dequeues.entry(job.key).or_insert(false)
            }
            Intent::Dequeue => _ = self.dequeues.remove(&job.key),
            _ => {}
        }
    }

    fn is_final(&self) -> bool {
        false
    }

    fn is_over(&self, now: Instant) -> bool {
        !self.worker_context.waits.lock().has_time_left(Kind::LastWrite, now)
    }
}
