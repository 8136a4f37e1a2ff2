//! One step of a drain for which the load is only suspended.

use history::OpId;
use record::Answer;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use crate::engine::job::{Job, Source};
use crate::engine::lanes::Lanes;

/// As its `source`, but ends once the load has `resumed`. The store owes it no answer, since it may be cut short.
pub struct Early<'a, S> {
    pub source: &'a mut S,
    pub resumed: &'a CancellationToken,
}

impl<S: Source> Source for Early<'_, S> {
    fn next(&mut self, lanes: &mut Lanes, now: Instant) -> Option<Job> {
        self.source.next(lanes, now)
    }

    fn settle(&mut self, job: &Job, id: OpId, answer: &Answer, now: Instant) {
        self.source.settle(job, id, answer, now);
    }

    fn tick(&mut self, lanes: &Lanes, now: Instant) {
        self.source.tick(lanes, now);
    }

    fn is_final(&self) -> bool {
        false
    }

    fn is_over(&self, now: Instant) -> bool {
        self.resumed.is_cancelled() || self.source.is_over(now)
    }
}
