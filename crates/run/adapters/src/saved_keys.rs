//! The keys of a store that was started from saved disks: the new run's follow the earlier run's.

use std::sync::Arc;

use anyhow::Result;
use async_trait::async_trait;
use history::{GroupCall, GroupReply, NodeId, Revisions};

use crate::{Adapter, Client, Failure, FailureReport, Key, LateResponse, Request, Response, Shard};

/// An adapter or a client of registers, whose key 0 is the store's key `first`. A method that it left to the trait's
/// default would silently replace the inner one, so the lint refuses that.
pub(crate) struct Shifted<T> {
    pub inner: T,
    pub first: u64,
}

impl<T> Shifted<T> {
    fn shift(&self, Key(key): Key) -> Key {
        Key(plan::SavedKeys::in_the_store(key).unwrap_or(key.wrapping_add(self.first)))
    }
}

#[async_trait]
#[deny(clippy::missing_trait_methods)]
impl Adapter for Shifted<Arc<dyn Adapter>> {
    async fn prepare(&self) -> Result<()> {
        self.inner.prepare().await
    }

    async fn connect(&self, node: NodeId) -> Result<Box<dyn Client>> {
        Ok(Box::new(Shifted { inner: self.inner.connect(node).await?, first: self.first }))
    }

    async fn shards(&self) -> Result<Vec<Shard>> {
        self.inner.shards().await
    }

    async fn misnamed_leader(&self) -> Option<String> {
        self.inner.misnamed_leader().await
    }

    fn report_failures_to(&self, report: FailureReport) {
        self.inner.report_failures_to(report);
    }

    fn delivers_late_responses(&self) -> bool {
        self.inner.delivers_late_responses()
    }

    async fn await_abandoned(&self) {
        self.inner.await_abandoned().await;
    }

    async fn close_consumers(&self) {
        self.inner.close_consumers().await;
    }

    async fn close_idle_connections(&self) {
        self.inner.close_idle_connections().await;
    }

    fn set_paused(&self, is_paused: bool) {
        self.inner.set_paused(is_paused);
    }

    fn renew(&self) {
        self.inner.renew();
    }

    fn is_starting(&self) -> bool {
        self.inner.is_starting()
    }

    fn take_stop(&self) -> bool {
        self.inner.take_stop()
    }

    fn is_saturated(&self) -> bool {
        self.inner.is_saturated()
    }

    async fn perform_action(&self, action: &str, node: NodeId) -> Result<String> {
        self.inner.perform_action(action, node).await
    }

    async fn probe_action(&self, action: &str, node: NodeId, output: &str) -> Result<String> {
        self.inner.probe_action(action, node, output).await
    }

    fn shard_of(&self, key: Key, shards: usize) -> usize {
        self.inner.shard_of(self.shift(key), shards)
    }
}

#[async_trait]
#[deny(clippy::missing_trait_methods)]
impl Client for Shifted<Box<dyn Client>> {
    async fn perform(&mut self, mut request: Request<'_>) -> Result<Response, Failure> {
        let (Request::Read { key }
        | Request::Write { key, .. }
        | Request::Delete { key }
        | Request::Cas { key, .. }) = &mut request
        else {
            return Err(Failure::unsupported());
        };
        *key = self.shift(*key);
        self.inner.perform(request).await
    }

    async fn perform_call(&mut self, group: Key, call: &GroupCall) -> Result<GroupReply, Failure> {
        self.inner.perform_call(self.shift(group), call).await
    }

    fn set_timeout(&mut self, timeout: std::time::Duration) {
        self.inner.set_timeout(timeout);
    }

    fn revisions(&self) -> Revisions {
        self.inner.revisions()
    }

    fn late_response(&mut self) -> Option<LateResponse> {
        self.inner.late_response()
    }

    async fn acknowledge(&mut self) -> Result<()> {
        self.inner.acknowledge().await
    }

    fn is_open(&mut self) -> bool {
        self.inner.is_open()
    }

    fn keep_open(&mut self) -> bool {
        self.inner.keep_open()
    }
}
