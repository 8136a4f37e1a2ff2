//! The controller's news of [starvation](results::starvation), by which the driver's own waits for the store run slowly.

use std::time::Duration;

use history::{Interval, Time};
use parking_lot::Mutex;
use results::starvation::{self, News};
use tokio::time::Instant;

/// A timeout is stretched by the starvation of this much of the latest time.
const RECENT: Duration = Duration::from_secs(2);
/// A driver that is told to stop waits for its requests.
const MAX_STRETCH: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct LimitClock(Mutex<State>);

#[derive(Default)]
struct State {
    clock: starvation::LimitClock,
    /// When the latest news came, by both clocks.
    heard: Option<(Instant, Time)>,
}

impl LimitClock {
    pub fn hear(&self, news: News, now: Time) {
        let state = &mut *self.0.lock();
        state.clock.hear(news);
        state.heard = Some((Instant::now(), now));
    }

    /// Whether a `limit` that began at `since` has run out by `now`.
    pub fn has_run_out(&self, limit: Duration, since: Instant, now: Instant) -> bool {
        let State { clock, heard } = &*self.0.lock();
        let is_prolonged = |&(instant, time): &(Instant, Time)| {
            let place = |at: Instant| Time((time + (at - instant)).0 - (instant - at).as_nanos() as i64);
            clock.prolongs(limit, Interval { from: place(since), until: place(now) })
        };
        now - since >= limit && !heard.as_ref().is_some_and(is_prolonged)
    }

    /// How many times as long as usual a limit has lasted lately.
    pub fn slowdown(&self) -> f64 {
        let State { clock, heard } = &*self.0.lock();
        let Some((_, now)) = *heard else { return 1.0 };
        let until = clock.known(Interval { from: now, until: now }).until;
        RECENT.div_duration_f64(
            clock.counted(Interval { from: Time(until.0 - RECENT.as_nanos() as i64), until }),
        )
    }

    /// How long a `timeout` lasts at that rate.
    pub fn stretched(&self, timeout: Duration) -> Duration {
        match self.slowdown() {
            slowdown if slowdown > 1.0 => timeout.mul_f64(slowdown).min(timeout + MAX_STRETCH),
            _ => timeout,
        }
    }

    /// Returns once a `limit` that begins now has run out.
    pub async fn sleep(&self, limit: Duration) {
        let since = Instant::now();
        tokio::time::sleep(limit).await;
        while !self.has_run_out(limit, since, Instant::now()) {
            tokio::time::sleep(limit / 16).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use results::starvation::Spell;

    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    #[tokio::test(start_paused = true)]
    async fn a_limit_and_a_timeout_last_four_times_as_long_at_half_of_the_cpu_time() {
        let (clock, began, now) = (LimitClock::default(), Instant::now(), Time(0) + SECOND * 10);
        assert_eq!(clock.stretched(SECOND / 4), SECOND / 4);
        let during = Interval { from: Time(0), until: now + SECOND * 100 };
        let spells = vec![Spell {
            during,
            share_percent: 50,
            latest_wakeup: Duration::ZERO,
            store_delay: Duration::ZERO,
        }];
        clock.hear(News { spells, known_until: during.until }, now);
        assert_eq!([SECOND / 4, SECOND * 30].map(|timeout| clock.stretched(timeout)), [SECOND, SECOND * 32]);
        clock.sleep(SECOND * 16).await;
        assert_eq!(began.elapsed(), SECOND * 64);
    }
}
