//! Shares the plan's rate among sessions, in order of arrival unless a call is urgent.

use std::collections::VecDeque;

use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::Instant;

use crate::pace::Pace;

pub(super) struct Turns(Mutex<Queue>);

struct Queue {
    pace: Pace,
    waiting: VecDeque<oneshot::Sender<()>>,
    /// The share of the workers' time in which the tester held them up, as of the last tick.
    tester_share: f64,
}

impl Turns {
    pub fn new(pace: Pace) -> Turns {
        Turns(Mutex::new(Queue { pace, waiting: VecDeque::new(), tester_share: 0.0 }))
    }

    pub async fn take(&self, is_urgent: bool) {
        let (sender, turn) = oneshot::channel();
        {
            let mut queue = self.0.lock();
            let place = if is_urgent { 0 } else { queue.waiting.len() };
            queue.waiting.insert(place, sender);
            queue.release();
        }
        turn.await.ok();
    }

    /// Called every few milliseconds.
    pub fn tick(&self, tester_share: f64) {
        let mut queue = self.0.lock();
        queue.tester_share = tester_share;
        queue.release();
    }
}

impl Queue {
    fn release(&mut self) {
        self.pace.advance(Instant::now(), || 1.0 - self.tester_share);
        while self.pace.is_due()
            && let Some(next) = self.waiting.pop_front()
        {
            self.pace.spend();
            next.send(()).ok();
        }
    }
}
