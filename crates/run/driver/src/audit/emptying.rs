//! The final reads of audit queues: each is read, one dequeue at a time, until it is empty.

use std::collections::VecDeque;
use std::time::Duration;

use adapters::Key;
use history::{NodeId, OpId, Reply, Value};
use record::Answer;
use rustc_hash::FxHashSet;
use tokio::time::Instant;

use crate::job::{Intent, Job, Source};
use crate::lanes::Lanes;

pub struct Emptying {
    unread: VecDeque<(Key, Route)>,
    in_flight: usize,
    /// The values delivered so far. Redelivering one of them is not progress.
    delivered: FxHashSet<i64>,
    timeout: Duration,
    last_progress: Instant,
}

/// Where a queue's next dequeue goes.
#[derive(Clone, Copy)]
enum Route {
    Any,
    /// To the node that answered the last dequeue.
    Stay(NodeId),
    Leave(NodeId),
}

impl Emptying {
    /// Gives up when `timeout` passes without a new message or an empty queue.
    pub fn new(keys: Vec<u64>, timeout: Duration) -> Emptying {
        let unread = keys.into_iter().map(|key| (Key(key), Route::Any)).collect();
        Emptying {
            unread,
            in_flight: 0,
            delivered: FxHashSet::default(),
            timeout,
            last_progress: Instant::now(),
        }
    }

    /// The queues that were never found empty.
    pub fn unread(self) -> Vec<u64> {
        self.unread.into_iter().map(|(key, _)| key.0).collect()
    }
}

impl Source for Emptying {
    fn next(&mut self, lanes: &mut Lanes, now: Instant) -> Option<Job> {
        let ((key, route), intent) = (self.unread.pop_front()?, Intent::Dequeue);
        let permit = match route {
            Route::Any => lanes.any(key, intent, now),
            Route::Stay(node) => lanes.only(node, key, intent, now),
            Route::Leave(node) => lanes.another(node, key, intent, now),
        };
        let Some(permit) = permit else {
            self.unread.push_back((key, route));
            return None;
        };
        self.in_flight += 1;
        Some(Job { key, intent, permit, is_final: true, at_home: false, chases: false, can_wait: false })
    }

    fn settle(&mut self, job: &Job, _: OpId, answer: &Answer, now: Instant) {
        self.in_flight -= 1;
        let (key, node) = (job.key, job.permit.lane.node);
        match answer {
            Answer::Ok(Reply::Saw(None)) => self.last_progress = now,
            Answer::Ok(reply) => {
                if matches!(reply, Reply::Saw(Some(Value::Int(value))) if self.delivered.insert(*value)) {
                    self.last_progress = now;
                }
                self.unread.push_back((key, Route::Stay(node)));
            }
            Answer::Failed | Answer::Unknown => self.unread.push_back((key, Route::Leave(node))),
        }
    }

    fn is_over(&self, now: Instant) -> bool {
        (self.unread.is_empty() && self.in_flight == 0) || now - self.last_progress > self.timeout
    }
}
