//! After the load, retrying each key whose last write has not succeeded.
//!
//! A load has to end at some time, and a store that fails some requests may always have a key waiting. Only once no new
//! key is offered can every waiting key be given its whole limit.
//!
//! A queue may refuse an enqueue because it is full, and the load no longer makes room. So a dequeue follows each failure.

use adapters::Key;
use history::OpId;
use record::Answer;
use rustc_hash::FxHashMap;
use tokio::time::Instant;

use crate::job::{Intent, Job, Source};
use crate::lanes::Lanes;
use crate::unserved::UnservedKeys;

pub struct LastRetries {
    unserved: UnservedKeys,
    deadline: Instant,
    /// The queues that may be full, and whether their dequeue has been sent. Each has only one in flight, since one
    /// with an unknown outcome can explain a lost message.
    dequeues: FxHashMap<Key, bool>,
}

impl LastRetries {
    pub fn new(unserved: UnservedKeys, deadline: Instant) -> LastRetries {
        LastRetries { unserved, deadline, dequeues: FxHashMap::default() }
    }

    pub fn unserved_key(&self) -> Option<Key> {
        self.unserved.oldest().map(|(key, _)| key)
    }
}

impl Source for LastRetries {
    fn next(&mut self, lanes: &mut Lanes, now: Instant) -> Option<Job> {
        let mut send = |key, intent| {
            // No other request is left to show that a suspect node answers again.
            let permit = lanes.healthy(key, intent, now).or_else(|| lanes.any(key, intent, now))?;
            Some(Job { key, intent, permit, is_final: false, at_home: false, chases: false })
        };
        let mut unsent = self.dequeues.iter_mut().filter(|(_, is_sent)| !**is_sent);
        let dequeue =
            unsent.find_map(|(&key, is_sent)| send(key, Intent::Dequeue).inspect(|_| *is_sent = true));
        dequeue.or_else(|| self.unserved.retry_due(now, send))
    }

    fn settle(&mut self, job: &Job, _: OpId, answer: &Answer, now: Instant) {
        let is_ok = matches!(answer, Answer::Ok(_));
        self.unserved.settled(job.key, job.intent, job.permit.granted, is_ok, now);
        if !is_ok {
            self.unserved.hasten(job.key);
        }
        match job.intent {
            Intent::Enqueue if !is_ok => _ = self.dequeues.entry(job.key).or_insert(false),
            Intent::Dequeue => _ = self.dequeues.remove(&job.key),
            _ => {}
        }
    }

    fn is_over(&self, now: Instant) -> bool {
        self.unserved_key().is_none() || now >= self.deadline
    }
}
