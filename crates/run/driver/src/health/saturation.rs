//! Whether the driver or its adapter is short of CPU time.
//!
//! A worker's wait for a reply includes the time that the request and the reply queue in the tester. While either process
//! is saturated that is most of the wait, so the load that is dropped meanwhile is the tester's shortfall.

use std::time::Duration;

use adapters::Adapter;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::Host;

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
    /// The part of the time since the sample before in which it had worked.
    busy_share: f64,
}

impl Saturation {
    pub fn is_saturated(&self, host: &dyn Host, adapter: &dyn Adapter) -> bool {
        self.is_driver_saturated(Instant::now(), || host.busy_time()) || adapter.is_saturated()
    }

    /// As of the latest sample.
    pub fn busy_share(&self, adapter: &dyn Adapter) -> f64 {
        if adapter.is_saturated() { 1.0 } else { self.0.lock().map_or(0.0, |last| last.busy_share) }
    }

    fn is_driver_saturated(&self, at: Instant, busy: impl Fn() -> Duration) -> bool {
        let mut last = self.0.lock();
        let last = last.get_or_insert_with(|| Sample { at, busy: busy(), busy_share: 0.0 });
        if at - last.at >= SAMPLE_INTERVAL {
            let busy = busy();
            let busy_share = (busy - last.busy).div_duration_f64(at - last.at);
            *last = Sample { at, busy, busy_share };
        }
        last.busy_share >= BUSY_SHARE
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
