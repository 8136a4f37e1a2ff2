//! Asks a store until it says yes.
//!
//! An attempt that has no answer may hang on a connection that a fault broke, or may just be slow. So the next attempt
//! begins beside it, and whichever succeeds first counts.

use std::time::Duration;

use anyhow::{Result, anyhow};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::{Instant, sleep, timeout};

pub struct Retries {
    /// The pause between two attempts.
    pub pause: Duration,
    /// How long an attempt is awaited before the next begins. It doubles each time, so few are ever in flight.
    pub first_wait: Duration,
}

impl Retries {
    /// Tries until an attempt succeeds or `limit` has passed, and then returns the last attempt's error. Every attempt
    /// has at least `first_wait`.
    pub async fn run<T, F: Future<Output = Result<T>>>(
        &self,
        limit: Duration,
        attempt: impl Fn() -> F,
    ) -> Result<T> {
        let (began, mut wait, mut overdue) = (Instant::now(), self.first_wait, FuturesUnordered::new());
        loop {
            let (left, mut latest) = (limit.saturating_sub(began.elapsed()), Box::pin(attempt()));
            let outcome =
                timeout(wait.min(left.max(self.first_wait)), first_answer(&mut latest, &mut overdue)).await;
            let outcome = outcome.unwrap_or_else(|_| {
                overdue.push(latest);
                wait = wait.saturating_mul(2);
                Err(anyhow!("no answer"))
            });
            match outcome {
                Err(_) if began.elapsed() < limit => sleep(self.pause).await,
                outcome => return outcome,
            }
        }
    }
}

/// The outcome of the `latest` attempt, unless one that is `overdue` succeeds first.
pub async fn first_answer<T, E, F: Future<Output = Result<T, E>> + Unpin>(
    latest: &mut F,
    overdue: &mut FuturesUnordered<F>,
) -> Result<T, E> {
    loop {
        tokio::select! {
            biased;
            Some(outcome) = overdue.next() => if outcome.is_ok() {
                return outcome;
            },
            outcome = &mut *latest => return outcome,
        }
    }
}
