//! Whether the driver or its adapter is short of CPU time.
//!
//! A worker's wait for a reply includes the time that the request and the reply queue in the tester. While either process
//! is saturated that is most of the wait, so the load that is dropped meanwhile is the tester's shortfall.

use std::time::{Duration, Instant};

use adapters::Adapter;
use parking_lot::Mutex;
use tokio::runtime::Handle;

const SAMPLE_INTERVAL: Duration = Duration::from_millis(250);
/// The share of a sample in which a saturated driver's only thread has work to do.
const BUSY_SHARE: f64 = 0.95;

#[derive(Default)]
pub struct Saturation(Mutex<Option<Sample>>);

#[derive(Clone, Copy)]
struct Sample {
    at: Instant,
    /// For how long the thread had worked by then.
    busy: Duration,
    was_saturated: bool,
}

impl Saturation {
    pub fn is_saturated(&self, adapter: &dyn Adapter) -> bool {
        let busy = || Handle::current().metrics().worker_total_busy_duration(0);
        self.is_driver_saturated(Instant::now(), busy) || adapter.is_saturated()
    }

    fn is_driver_saturated(&self, at: Instant, busy: impl Fn() -> Duration) -> bool {
        let mut last = self.0.lock();
        let last = last.get_or_insert_with(|| Sample { at, busy: busy(), was_saturated: false });
        if at - last.at >= SAMPLE_INTERVAL {
            let busy = busy();
            let was_saturated = busy - last.busy >= (at - last.at).mul_f64(BUSY_SHARE);
            *last = Sample { at, busy, was_saturated };
        }
        last.was_saturated
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_driver_is_saturated_after_a_whole_sample_without_rest_and_until_one_with_it() {
        let (saturation, start, ms) = (Saturation::default(), Instant::now(), Duration::from_millis);
        let seen = [(0, 70), (100, 170), (250, 320), (400, 320), (500, 540)]
            .map(|(at, busy)| saturation.is_driver_saturated(start + ms(at), || ms(busy)));
        assert_eq!(seen, [false, false, true, true, false]);
    }
}
