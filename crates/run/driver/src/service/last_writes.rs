//! The requests that retry, after the load, each write that the store had not served.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use adapters::Key;
use anyhow::Context;
use tokio::time::Instant;

use crate::availability::waits::{self, Kind, Part, Subject};
use crate::workload::Workload;
use crate::{RetryUnserved, RetryWrites, UntriedWrites};

use super::Driver;

impl Driver {
    pub(super) async fn retry_unserved(self: Arc<Self>, _: RetryUnserved) -> anyhow::Result<bool> {
        let mut idle = self.stop_load().await;
        let workload = idle.as_mut().context("the stream is closed")?;
        let parts = std::mem::take(&mut *self.last_writes.lock());
        self.retry(workload.as_mut(), &parts).await
    }

    pub(super) async fn retry_writes(
        self: Arc<Self>,
        RetryWrites { parts }: RetryWrites,
    ) -> anyhow::Result<bool> {
        let mut idle = self.stop_load().await;
        let workload = idle.as_mut().context("the stream is closed")?;
        self.untried.lock().clear();
        // Then the request is a lost controller's, and nothing would drain what it enqueued.
        let parts = parts.into_iter().filter(|_| !self.has_hung_up.load(Ordering::Relaxed));
        self.retry(workload.as_mut(), &Vec::from_iter(parts.map(|(key, part)| (Key(key), part)))).await
    }

    pub(super) async fn untried_writes(
        self: Arc<Self>,
        _: UntriedWrites,
    ) -> anyhow::Result<Vec<(u64, Part)>> {
        Ok(self.untried.lock().clone())
    }

    /// Returns whether every last write so far has been served. The waits are in the record by then.
    pub(super) async fn retry(
        &self,
        workload: &mut dyn Workload,
        parts: &[(Key, Part)],
    ) -> anyhow::Result<bool> {
        let (waits, mut is_cut_off) = (&self.worker_context.waits, false);
        // One limit is for no more keys than the load samples, since a correct store may be slow.
        for parts in parts.chunks(waits::CAPACITY) {
            if self.has_unserved_write.load(Ordering::Relaxed) {
                break;
            }
            // The failures of a driver that may be cut off from the store would show nothing.
            is_cut_off = is_cut_off || self.wait_log.reach().await.is_cut_off;
            if is_cut_off {
                self.untried.lock().extend(parts.iter().map(|&(key, part)| (key.0, part)));
                continue;
            }
            for &(key, part) in parts {
                let subject = Subject::of(Kind::LastWrite, key, part);
                waits.lock().refused(subject, workload.retry_of_writes(), Instant::now());
            }
            self.or_die(workload.retry_last_writes().await)?;
            let unserved = waits.lock().release_all(Instant::now());
            self.has_unserved_write.store(!unserved.is_empty(), Ordering::Relaxed);
        }
        self.flush().await?;
        // A drain would miss a message that is acknowledged after it.
        self.worker_context.late_replies.settle().await;
        Ok(!self.has_unserved_write.load(Ordering::Relaxed))
    }
}
