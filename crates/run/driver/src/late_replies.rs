//! Keeps an operation open in the record after its timeout, for as long as the adapter may still deliver its reply.
//!
//! The operation took effect between its start and the reply's arrival, so the checker can judge it as any other, and
//! finds it if it is stale. A write that ends after its key's final read has that key read again. Operations are kept
//! open only during the load, since a home key's times hold only until it stops.

use std::time::Duration;

use adapters::{Client, Failure, Late, LateResponse};
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

/// Checking can't pass the start of an open operation. A program that takes longer than this is killed as hung.
const LONGEST_WAIT: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct LateReplies {
    ended: CancellationToken,
    waits: TaskTracker,
}

impl LateReplies {
    /// The response that the `client` may yet deliver to its last operation, if that is to be kept open.
    pub fn expected_from(&self, client: &mut Result<Box<dyn Client>, Failure>) -> Option<LateResponse> {
        client.as_mut().ok()?.late_response().filter(|_| !self.ended.is_cancelled())
    }

    /// Calls `finish` with the response as soon as it arrives, or with `None` once none is expected.
    pub fn wait_for(&self, late: LateResponse, finish: impl FnOnce(Option<Late>) + Send + 'static) {
        let response = self.ended.clone().run_until_cancelled_owned(timeout(LONGEST_WAIT, late));
        self.waits.spawn(async move { finish(response.await.and_then(|waited| waited.ok()?.ok())) });
    }

    /// Returns once no operation is open.
    pub async fn end(&self) {
        self.ended.cancel();
        self.waits.close();
        self.waits.wait().await;
    }
}
