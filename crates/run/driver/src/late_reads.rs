//! Keeps a read open in the record after its timeout, for as long as the adapter may still deliver its reply.
//!
//! A late reply was read from the store between the operation's start and the reply's arrival, so the checker can judge it
//! as any other, and finds it if it is stale. Only reads are kept open, and only during the load. A write that was
//! acknowledged late could postdate its key's final read, and a home key's times hold only until the load stops.

use std::time::Duration;

use adapters::{LateResponse, Response};
use history::Revisions;
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

/// Checking can't pass the start of an open operation. A program that takes longer than this is killed as hung.
const LONGEST_WAIT: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct LateReads {
    ended: CancellationToken,
    waits: TaskTracker,
}

impl LateReads {
    pub fn has_ended(&self) -> bool {
        self.ended.is_cancelled()
    }

    /// Calls `finish` with the response as soon as it arrives, or with `None` once none is expected.
    pub fn wait_for(
        &self,
        late: LateResponse,
        finish: impl FnOnce(Option<(Response, Revisions)>) + Send + 'static,
    ) {
        let response = self.ended.clone().run_until_cancelled_owned(timeout(LONGEST_WAIT, late));
        self.waits.spawn(async move { finish(response.await.and_then(|waited| waited.ok()?.ok())) });
    }

    /// Returns once no read is open.
    pub async fn end(&self) {
        self.ended.cancel();
        self.waits.close();
        self.waits.wait().await;
    }
}
