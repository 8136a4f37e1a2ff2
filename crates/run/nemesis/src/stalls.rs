//! The time for which this process stood still. The store may have too, as in a frozen container or a paused VM, so
//! that time can't be held against it.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

const TICK: Duration = Duration::from_millis(100);
/// A shorter gap between two ticks is only a busy host.
const MIN_STALL: Duration = Duration::from_secs(1);

pub(crate) struct Stalls {
    /// The last tick, and the sum of the stalls before it.
    state: Mutex<(Instant, Duration)>,
}

impl Stalls {
    /// Runs `work`, which can ask how long the process has stood still since this call.
    pub async fn during<T>(work: impl AsyncFnOnce(&Stalls) -> T) -> T {
        let stalls = Stalls { state: Mutex::new((Instant::now(), Duration::ZERO)) };
        let ticks = async {
            loop {
                sleep(TICK).await;
                stalls.total();
            }
        };
        tokio::select! {
            biased;
            done = work(&stalls) => done,
            never = ticks => never,
        }
    }

    pub fn total(&self) -> Duration {
        let (now, mut state) = (Instant::now(), self.state.lock());
        let gap = now - std::mem::replace(&mut state.0, now);
        if gap >= MIN_STALL {
            state.1 += gap;
        }
        state.1
    }

    /// The time since `began` in which the process ran.
    pub fn running_time(&self, began: Instant) -> Duration {
        // Read first, so that a stall between the two is subtracted and not added.
        let elapsed = began.elapsed();
        elapsed.saturating_sub(self.total())
    }
}
