//! The keys of a store that was started from saved disks: the earlier run's are read back, and the new run's follow them.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::{Context, Result, anyhow};
use async_trait::async_trait;
use futures::future::join_all;
use history::{GroupCall, GroupReply, NodeId, Revisions};

use crate::{Adapter, Client, Failure, FailureReport, Key, LateResponse, Request, Response, Shard};

/// Describes the first key that lacks the bytes with its digest. The nodes take turns, and the next is asked if one refuses.
pub(crate) async fn read_back(
    adapter: &dyn Adapter,
    nodes: &[NodeId],
    digests: &BTreeMap<String, String>,
) -> Result<Option<String>> {
    let connect = async |node: NodeId| Some((node, adapter.connect(node).await.ok()?));
    let mut clients: Vec<_> =
        join_all(nodes.iter().copied().map(connect)).await.into_iter().flatten().collect();
    for (name, digest) in digests {
        let key = Key(record::key_number(name).with_context(|| format!("{name} is no key's name"))?);
        match read(&mut clients, key).await.with_context(|| format!("can't read {name}"))? {
            (_, Response::Value(Some(bytes))) if results::payload_digest(&bytes) == *digest => {}
            (node, Response::Value(None)) => {
                return Ok(Some(format!("{name} was on the saved disks, and is absent at {node}")));
            }
            (node, _) => {
                return Ok(Some(format!(
                    "{name} has another value at {node} than it had on the saved disks"
                )));
            }
        }
    }
    Ok(None)
}

async fn read(clients: &mut Vec<(NodeId, Box<dyn Client>)>, key: Key) -> Result<(NodeId, Response)> {
    let mut refusal = anyhow!("no node accepts a connection");
    while let Some((node, mut client)) = clients.pop() {
        match client.perform(Request::Read { key }).await {
            Ok(response) => {
                clients.insert(0, (node, client));
                return Ok((node, response));
            }
            Err(failure) => refusal = anyhow!("{node}: {failure}"),
        }
    }
    Err(refusal)
}

/// An adapter or a client of registers, whose key 0 is the store's key `first`. A method that it left to the trait's
/// default would silently replace the inner one, so the lint refuses that.
pub(crate) struct Shifted<T> {
    pub inner: T,
    pub first: u64,
}

impl<T> Shifted<T> {
    fn shift(&self, Key(key): Key) -> Key {
        Key(key.wrapping_add(self.first))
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

    async fn await_abandoned(&self) {
        self.inner.await_abandoned().await;
    }

    async fn close_consumers(&self) {
        self.inner.close_consumers().await;
    }

    fn renew(&self) {
        self.inner.renew();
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
