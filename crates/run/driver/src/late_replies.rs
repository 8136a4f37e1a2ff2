//! Keeps an operation open in the record after its timeout, for as long as the adapter may still deliver its reply.
//!
//! The operation took effect between its start and the reply's arrival, so the checker can judge it as any other, and
//! finds it if it is stale. A write that ends after its key's final read has that key read again.
//!
//! The adapter bounds each wait, by killing a program that hangs. The driver has no timer of its own, since a reply that
//! came after one would go unjudged.

use adapters::{Client, Failure, Late, LateResponse};
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

#[derive(Default)]
pub struct LateReplies {
    given_up: CancellationToken,
    waits: TaskTracker,
}

impl LateReplies {
    /// The response that the `client` may yet deliver to its last operation, if that is to be kept open.
    pub fn expected_from(&self, client: &mut Result<Box<dyn Client>, Failure>) -> Option<LateResponse> {
        client.as_mut().ok()?.late_response().filter(|_| !self.given_up.is_cancelled())
    }

    /// Calls `finish` with the response as soon as it arrives, or with `None` once none is expected.
    pub fn wait_for(&self, late: LateResponse, finish: impl FnOnce(Option<Late>) + Send + 'static) {
        let given_up = self.given_up.clone();
        self.waits.spawn(async move {
            tokio::select! {
                biased;
                response = late => finish(response.ok()),
                () = given_up.cancelled() => finish(None),
            }
        });
    }

    /// Returns once no operation is open.
    pub async fn settle(&self) {
        // A closed tracker still takes tasks.
        self.waits.close();
        self.waits.wait().await;
    }

    /// Ends each open operation as unknown, and keeps no more open.
    pub fn give_up(&self) {
        self.given_up.cancel();
    }
}
