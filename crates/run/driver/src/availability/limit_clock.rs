//! The controller's news of [starvation](results::starvation), by which the driver's own waits for the store run slowly.

use std::time::Duration;

use history::{Interval, Time};
use parking_lot::Mutex;
use results::starvation::{self, News};
use tokio::time::Instant;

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

    /// Returns once a `limit` that begins now has run out.
    pub async fn sleep(&self, limit: Duration) {
        let since = Instant::now();
        tokio::time::sleep(limit).await;
        while !self.has_run_out(limit, since, Instant::now()) {
            tokio::time::sleep(limit / 16).await;
        }
    }
}
