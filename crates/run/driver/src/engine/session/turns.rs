//! Shares the plan's rate among sessions, in order of arrival unless a call is urgent.
//!
//! While the load is [paused](crate::availability::pause) the turns come at the rate of probes. Retries are urgent, and the rest are the
//! workload's ordinary steps, since only those have the clients' state that a read or a commit may need.

use std::collections::VecDeque;

use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::Instant;

use crate::availability::pause::ProbeRate;
use crate::engine::pace::{Pace, Tempo};

pub(super) struct Turns(Mutex<Queue>);

struct Queue {
    pace: Pace,
    waiting: VecDeque<oneshot::Sender<()>>,
    /// The share of the workers' time in which the tester held them up, as of the last tick.
    tester_share: f64,
    probe_rate: ProbeRate,
    /// While the load is paused, how many calls were in flight at the last tick.
    probes_in_flight: Option<usize>,
}

impl Turns {
    pub fn new(pace: Pace, probe_rate: ProbeRate) -> Turns {
        Turns(Mutex::new(Queue {
            pace,
            waiting: VecDeque::new(),
            tester_share: 0.0,
            probe_rate,
            probes_in_flight: None,
        }))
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

    /// Gives the next session a turn beyond the rate.
    pub fn release_one(&self) {
        if let Some(next) = self.0.lock().waiting.pop_front() {
            next.send(()).ok();
        }
    }

    /// Called every few milliseconds.
    pub fn tick(&self, tempo: Tempo, tester_share: f64, probes_in_flight: Option<usize>) {
        let mut queue = self.0.lock();
        queue.pace.set_tempo(tempo);
        (queue.tester_share, queue.probes_in_flight) = (tester_share, probes_in_flight);
        queue.release();
    }
}

impl Queue {
    fn release(&mut self) {
        let now = Instant::now();
        if let Some(in_flight) = self.probes_in_flight {
            self.pace.skip(now);
            if let Some(next) = self.waiting.pop_front_if(|_| self.probe_rate.is_due(in_flight, now)) {
                self.probe_rate.spend(now);
                next.send(()).ok();
            }
            return;
        }
        self.pace.advance(now, || 1.0 - self.tester_share);
        while self.pace.is_due()
            && let Some(next) = self.waiting.pop_front()
        {
            self.pace.spend();
            next.send(()).ok();
        }
    }
}
