//! Keeps an operation open in the record after its timeout, for as long as the adapter may still deliver its reply.
//!
//! The operation took effect between its start and the reply's arrival, so the checker can judge it as any other, and
//! finds it if it is stale. A write that ends after its key's final read has that key read again.
//!
//! The adapter bounds each wait, by killing a program that hangs. The driver has no timer of its own, since a reply that
//! came after one would go unjudged.

use std::sync::Arc;

use adapters::{Client, Failure, Key, Late, LateReply, LateResponse};
use tokio::task::JoinHandle;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

use crate::engine::call::timed_out;
use crate::engine::context::WorkerContext;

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

impl WorkerContext {
    /// Calls `finish` with the outcome of an operation on `key` as soon as it arrives, or with a timeout once none is expected.
    /// The task ends after that.
    pub fn finish_late(
        self: &Arc<Self>,
        key: Key,
        late: LateResponse,
        finish: impl FnOnce(&WorkerContext, Result<LateReply, Failure>) + Send + 'static,
    ) -> JoinHandle<()> {
        let context = self.clone();
        self.late_replies.waits.spawn(async move {
            let late = tokio::select! {
                biased;
                late = late => late.ok(),
                () = context.late_replies.given_up.cancelled() => None,
            };
            let Some(Late { outcome, mut values }) = late else { return finish(&context, timed_out()) };
            values.retain(|it| !context.old_keys.may_hold(key, it.value.as_bytes()));
            context.replies.note_late_answer(context.payloads, key, values);
            finish(&context, outcome);
        })
    }
}
