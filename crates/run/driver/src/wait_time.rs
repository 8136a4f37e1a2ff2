//! How much of their time a driver's workers spend in one kind of wait.
//!
//! One commit of the record releases many workers together, and a driver drops operations at the moments that it runs.
//! So a count of the waiting workers at such a moment is biased. This adds up the length of every wait instead.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// Many commits long, and short enough to follow a fault before the 250 ms of backlog overflow.
const WINDOW: Duration = Duration::from_millis(100);

pub struct WaitTime(Mutex<Account>);

struct Account {
    waiting: u32,
    window_began: Instant,
    /// The sum of the waits from `window_began` until `updated`.
    waited: Duration,
    updated: Instant,
    /// The mean number of waiting workers in the last whole window.
    mean_waiting: f64,
}

/// One worker's wait, which ends when this is dropped.
pub struct Waiting<'a>(&'a WaitTime);

impl Default for WaitTime {
    fn default() -> WaitTime {
        let (now, waited) = (Instant::now(), Duration::ZERO);
        WaitTime(Mutex::new(Account {
            waiting: 0,
            window_began: now,
            waited,
            updated: now,
            mean_waiting: 0.0,
        }))
    }
}

impl WaitTime {
    pub fn enter(&self) -> Waiting<'_> {
        self.0.lock().update().waiting += 1;
        Waiting(self)
    }

    /// Whether this wait took over half of the time of so many workers, in the last window.
    pub fn is_most_of(&self, workers: usize) -> bool {
        2.0 * self.0.lock().update().mean_waiting > workers as f64
    }
}

impl Account {
    fn update(&mut self) -> &mut Account {
        let now = Instant::now();
        self.waited += (now - self.updated) * self.waiting;
        self.updated = now;
        if now - self.window_began >= WINDOW {
            self.mean_waiting = std::mem::take(&mut self.waited).div_duration_f64(now - self.window_began);
            self.window_began = now;
        }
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

    /// All 12 workers wait together, for `millis` of every 10 ms. The question is asked while they all wait, and again
    /// while none does.
    async fn answers(millis: u64) -> [bool; 2] {
        let (wait_time, mut answers) = (WaitTime::default(), [false; 2]);
        for _ in 0..30 {
            let waits: Vec<_> = (0..12).map(|_| wait_time.enter()).collect();
            advance(Duration::from_millis(millis)).await;
            answers[0] = wait_time.is_most_of(12);
            drop(waits);
            advance(Duration::from_millis(10 - millis)).await;
            answers[1] = wait_time.is_most_of(12);
        }
        answers
    }

    #[tokio::test(start_paused = true)]
    async fn the_answer_follows_the_time_waited_and_not_the_moment_of_the_question() {
        assert_eq!(answers(4).await, [false, false]);
        assert_eq!(answers(6).await, [true, true]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_wait_counts_before_it_has_ended() {
        let wait_time = WaitTime::default();
        let _waiting = wait_time.enter();
        advance(WINDOW).await;
        assert!(wait_time.is_most_of(1));
    }
}
