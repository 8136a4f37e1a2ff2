//! A program's first request of some kind may time out for no fault of its own, as while a JVM loads classes. The checks
//! start the program many times, so each begins with a request that may be repeated.

use std::time::Duration;

use anyhow::Result;
use tokio::time::Instant;

use crate::conformance::watched_key::ANSWER_TIMEOUT;

/// So many prompt failures show that the request can't succeed. A client may have a timeout shorter than the plan's.
const MAX_PROMPT_FAILURES: u32 = 3;

/// Repeats `attempt` for up to [`ANSWER_TIMEOUT`]. A failure is prompt if it takes under half of a request's `timeout`.
pub async fn once_warm<T>(timeout: Duration, mut attempt: impl AsyncFnMut() -> Result<T>) -> Result<T> {
    let (deadline, mut prompt_failures) = (Instant::now() + ANSWER_TIMEOUT, 0);
    loop {
        let began = Instant::now();
        let outcome = attempt().await;
        prompt_failures += u32::from(began.elapsed() < timeout / 2);
        if outcome.is_ok() || prompt_failures == MAX_PROMPT_FAILURES || Instant::now() >= deadline {
            return outcome;
        }
    }
}

#[cfg(test)]
mod tests {
    use anyhow::ensure;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn slow_failures_are_repeated_until_the_deadline_and_prompt_ones_three_times() {
        for (each_ms, failures, expected) in
            [(1200, 5, (true, 6)), (1000, 99, (false, 10)), (1, 2, (true, 3)), (1, 99, (false, 3))]
        {
            let mut attempts = 0;
            let outcome = once_warm(Duration::from_secs(1), async || {
                attempts += 1;
                tokio::time::sleep(Duration::from_millis(each_ms)).await;
                ensure!(attempts > failures);
                Ok(())
            });
            assert_eq!((outcome.await.is_ok(), attempts), expected);
        }
    }
}
