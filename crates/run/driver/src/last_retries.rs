//! After the load, retrying each key whose last write has not succeeded.
//!
//! A load has to end at some time, and a store that fails some requests may always have a key waiting. Only once no new
//! key is offered can every waiting key be given its whole limit.

use adapters::Key;
use history::OpId;
use record::Answer;
use tokio::time::Instant;

use crate::job::{Job, Source};
use crate::lanes::Lanes;
use crate::unserved::UnservedKeys;

pub struct LastRetries {
    pub unserved: UnservedKeys,
    pub deadline: Instant,
}

impl LastRetries {
    pub fn unserved_key(&self) -> Option<Key> {
        self.unserved.oldest().map(|(key, _)| key)
    }
}

impl Source for LastRetries {
    fn next(&mut self, lanes: &mut Lanes, now: Instant) -> Option<Job> {
        self.unserved.retry(now, |key, intent| {
            // No other request is left to show that a suspect node answers again.
            let permit = lanes.healthy(key, intent, now).or_else(|| lanes.any(key, intent, now))?;
            Some(Job { key, intent, permit, is_final: false, at_home: false, chases: false })
        })
    }

    fn settle(&mut self, job: &Job, _: OpId, answer: &Answer, now: Instant) {
        self.unserved.settled(job.key, job.intent, job.permit.granted, matches!(answer, Answer::Ok(_)), now);
    }

    fn is_over(&self, now: Instant) -> bool {
        self.unserved_key().is_none() || now >= self.deadline
    }
}
