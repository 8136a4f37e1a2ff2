//! Paces the calls of the final reads that follow a refusal.
//!
//! The final reads go as fast as the store answers, and a store that refuses them answers at once. Unpaced, it would be
//! sent many times the load's rate until they are given up. One pace serves all of a driver's sessions, since the verdict
//! takes a silence of the whole driver for a stall.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// Calls a second, however slow the load was. The verdict needs many tries to tell a failure from a store that refuses at
/// random.
const MIN_RATE: f64 = 200.0;

pub(super) struct RefusalPace {
    interval: Duration,
    last_turn: Mutex<Instant>,
}

impl RefusalPace {
    /// `rate` is the driver's, or `None` if its load has no limit.
    pub fn new(rate: Option<f64>) -> RefusalPace {
        let interval = rate.map_or(Duration::ZERO, |rate| Duration::from_secs_f64(1.0 / rate.max(MIN_RATE)));
        RefusalPace { interval, last_turn: Mutex::new(Instant::now()) }
    }

    /// Reserves a turn, and returns when it comes.
    pub fn next_turn(&self) -> Instant {
        let mut last_turn = self.last_turn.lock();
        *last_turn = Instant::now().max(*last_turn + self.interval);
        *last_turn
    }
}
