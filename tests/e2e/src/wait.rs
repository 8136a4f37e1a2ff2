//! Polling helpers. A test waits for the state that it needs, however long a busy machine takes to reach it.

use std::thread::sleep;
use std::time::{Duration, Instant};

/// This limit only ends a hang. On a starved machine a store's limit may take ten times as long, and must still fit.
/// It must stay well under the ten minutes of the loads that tests expect to be cut short.
pub const WAIT_LIMIT: Duration = Duration::from_secs(480);

/// Polls until `look` returns a value.
pub fn wait_for<T>(what: &str, mut look: impl FnMut() -> Option<T>) -> T {
    let began = Instant::now();
    loop {
        if let Some(found) = look() {
            return found;
        }
        assert!(began.elapsed() < WAIT_LIMIT, "gave up waiting for {what}");
        sleep(Duration::from_millis(20));
    }
}

pub fn wait_until(what: &str, mut holds: impl FnMut() -> bool) {
    wait_for(what, || holds().then_some(()));
}

/// Like [`wait_until`], for a condition that is checked over the network, and so less often.
pub async fn eventually(what: &str, holds: impl AsyncFnMut() -> bool) {
    eventually_within(WAIT_LIMIT, what, holds).await;
}

pub async fn eventually_within(wait: Duration, what: &str, mut holds: impl AsyncFnMut() -> bool) {
    let deadline = Instant::now() + wait;
    while !holds().await {
        assert!(Instant::now() < deadline, "timed out waiting for: {what}");
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
}
