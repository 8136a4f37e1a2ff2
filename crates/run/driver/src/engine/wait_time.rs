//! How much of their time a driver's workers spend in one kind of wait.
//!
//! One commit of the record releases many workers together, and a driver drops operations at the moments that it runs.
//! So a count of the waiting workers at such a moment is biased. This adds up the length of every wait instead.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

pub struct WaitTime(Mutex<Account>);

struct Account {
    waiting: u32,
    since: Instant,
    /// The sum of the waits from `since` until `updated`.
    waited: Duration,
    updated: Instant,
}

/// One worker's wait, which ends when this is dropped.
pub struct Waiting<'a>(&'a WaitTime);

impl Default for WaitTime {
    fn default() -> WaitTime {
        let now = Instant::now();
        WaitTime(Mutex::new(Account { waiting: 0, since: now, waited: Duration::ZERO, updated: now }))
    }
}

impl WaitTime {
    pub fn enter(&self) -> Waiting<'_> {
        self.0.lock().update().waiting += 1;
        Waiting(self)
    }

    /// In place of [`enter`](Self::enter), for a caller that counts the workers itself.
    pub fn set(&self, waiting: usize) {
        self.0.lock().update().waiting = waiting as u32;
    }

    /// The share of the time of so many workers that this wait took, since the last call.
    pub fn take_share(&self, workers: usize) -> f64 {
        let mut account = self.0.lock();
        let now = account.update().updated;
        let whole = (now - std::mem::replace(&mut account.since, now)) * workers as u32;
        let waited = std::mem::take(&mut account.waited);
        if whole.is_zero() { 0.0 } else { waited.div_duration_f64(whole).min(1.0) }
    }
}

impl Account {
    fn update(&mut self) -> &mut Account {
        let now = Instant::now();
        self.waited += (now - self.updated) * self.waiting;
        self.updated = now;
        self
    }
}

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        self.0.0.lock().update().waiting -= 1;
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::advance;

    use super::*;

    /// All 12 workers wait together, for 4 ms of every 10. The question is asked while they all wait, and while none does.
    #[tokio::test(start_paused = true)]
    async fn the_answer_follows_the_time_waited_and_not_the_moment_of_the_question() {
        for asks_meanwhile in [true, false] {
            let wait_time = WaitTime::default();
            advance(Duration::from_millis(6)).await;
            let mut waits: Vec<_> = (0..12).map(|_| wait_time.enter()).collect();
            advance(Duration::from_millis(4)).await;
            waits.retain(|_| asks_meanwhile);
            assert_eq!(wait_time.take_share(12), 0.4);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_wait_counts_before_it_has_ended_and_only_once() {
        let wait_time = WaitTime::default();
        let _waiting = wait_time.enter();
        for _ in 0..2 {
            advance(Duration::from_millis(100)).await;
            assert_eq!(wait_time.take_share(2), 0.5);
        }
    }
}
