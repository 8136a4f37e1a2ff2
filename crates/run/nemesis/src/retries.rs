//! How the nemesis repeats a question to the cluster.

use std::time::Duration;

use adapters::Retries;
use anyhow::Result;

const RETRIES: Retries = Retries { pause: Duration::from_millis(10), first_wait: Duration::from_secs(1) };

/// Tries until it succeeds or `limit` has passed, and then returns the last error.
pub(crate) async fn retry_for<T, F: Future<Output = Result<T>>>(
    limit: Duration,
    attempt: impl Fn() -> F,
) -> Result<T> {
    RETRIES.run(limit, attempt).await
}
