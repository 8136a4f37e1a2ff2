//! etcd, over gRPC, with a connection for each client.
//!
//! Only the messages in [`REFUSALS`] are certain: a member gives them before it proposes anything.
//! The status code can't tell, since `Unavailable` also covers "request timed out", and a write
//! that timed out is often applied later.

mod actions;
mod expiry;
mod lock;
mod promises;
mod transaction;
mod watch;

use std::io::ErrorKind;
use std::sync::Arc;

use anyhow::Context;
use bytes::Bytes;
use etcd::kv::{self, Compare, Delete, KeyValue, Put, Range, Txn};
use etcd::{Header, Method, status};
use futures::future::try_join_all;
use history::{GroupCall, GroupModel, GroupReply, Model, NodeId, Revisions};
use plan::EtcdReads;
use tokio::net::TcpStream;

use self::expiry::ExtendedLeases;
use crate::unfinished_frames::{HTTP2, watched};
use crate::{
    Adapter, Client, Failure, Key, Request, Response, Shard, Target, async_trait, broken_frames, eventual,
    weak_reads,
};

const REFUSALS: [&str; 2] = ["etcdserver: request is too large", "etcdserver: too many requests"];

/// How the gRPC library's errors begin for a reply that is no valid message.
const UNDECODABLE: [&str; 5] = [
    "failed to decode Protobuf message",
    "Error, decoded message length too large",
    "protocol error: received message with",
    // Our client lets these two through only if the call has ended with OK.
    "Unexpected EOF decoding stream",
    "Missing response message",
];
/// The library takes a proxy's error page for a damaged message too, and gives the HTTP status after this.
const HTTP_STATUS: &str = "while receiving response with status: ";

pub struct Etcd {
    pub target: Target,
    pub reads: EtcdReads,
    pub extended_leases: Arc<ExtendedLeases>,
}

impl Etcd {
    async fn dial(&self, node: NodeId) -> anyhow::Result<Member> {
        let socket = TcpStream::connect(self.target.address(node)).await?.into_std()?;
        socket.set_nodelay(true)?;
        let client = etcd::Client::over(watched(TcpStream::from_std(socket.try_clone()?)?, HTTP2)).await?;
        Ok(Member {
            client,
            socket,
            reads: self.reads,
            model: self.target.model,
            extended_leases: self.extended_leases.clone(),
            watch: None,
            revisions: Revisions::NONE,
        })
    }

    async fn leader(&self) -> anyhow::Result<Option<NodeId>> {
        let leads = |node| async move { Ok(self.dial(node).await?.call(status::Status {}).await?.leads()) };
        self.target.claimant(leads).await
    }

    /// A linearizable read succeeds only on a member that has a leader and has caught up with it.
    async fn ensure_ready(&self, node: NodeId) -> anyhow::Result<()> {
        let read = async { anyhow::Ok(self.dial(node).await?.call(range(b"ready")).await?) };
        read.await.map(drop).with_context(|| format!("{node} is not ready"))
    }
}

#[async_trait]
impl Adapter for Etcd {
    async fn prepare(&self) -> anyhow::Result<()> {
        try_join_all(self.target.node_ids().map(|node| self.ensure_ready(node))).await?;
        // A store that grants no lease at all is found by the load, and is no less ready.
        if let (Some(GroupModel::Ttl(settings)), Some(node)) =
            (self.target.model.group(), self.target.node_ids().next())
            && let Ok(lease) = self.dial(node).await?.grant_exactly(settings.ttl).await
        {
            lease?;
        }
        Ok(())
    }

    async fn connect(&self, node: NodeId) -> anyhow::Result<Box<dyn Client>> {
        Ok(Box::new(self.dial(node).await?))
    }

    async fn shards(&self) -> anyhow::Result<Vec<Shard>> {
        Ok(vec![self.target.whole(self.leader().await?)])
    }

    async fn perform_action(&self, action: &str, node: NodeId) -> anyhow::Result<String> {
        self.perform(action, node).await
    }

    async fn probe_action(&self, action: &str, node: NodeId, output: &str) -> anyhow::Result<String> {
        self.probe(action, node, output).await
    }
}

struct Member {
    client: etcd::Client,
    /// The client's own, to see whether it has been closed.
    socket: std::net::TcpStream,
    reads: EtcdReads,
    model: Model,
    extended_leases: Arc<ExtendedLeases>,
    watch: Option<watch::Watch>,
    revisions: Revisions,
}

impl Member {
    async fn call<M: Method>(&self, request: M) -> Result<M::Reply, Failure> {
        self.client.call(request).await.map_err(|status| match status.message() {
            refusal if REFUSALS.contains(&refusal) => Failure::certain(refusal),
            _ => uncertain(status),
        })
    }

    /// The key's `mod_revision` is that of a write, so a write's header gives both revisions.
    fn note_write(&mut self, header: Header) {
        self.revisions = Revisions { key: revision(header.revision), store: revision(header.revision) };
    }

    fn note_read(&mut self, header: Header, pair: Option<KeyValue>) -> Option<Bytes> {
        let key = pair.as_ref().and_then(|pair| revision(pair.mod_revision));
        self.revisions = Revisions { key, store: revision(header.revision) };
        pair.map(|pair| pair.value.into())
    }

    async fn swap(&mut self, key: &[u8], expect: Option<&[u8]>, value: &[u8]) -> Result<Response, Failure> {
        let transaction = Txn {
            compare: vec![expect.map_or(Compare::written_at(key, 0), |expect| Compare::holds(key, expect))],
            success: vec![kv::Request::Put(put(key, value)).into()],
            failure: vec![kv::Request::Range(range(key)).into()],
        };
        let reply = self.call(transaction).await?;
        if reply.succeeded {
            self.note_write(reply.header);
            return Ok(Response::Swapped);
        }
        let is_told = reply.steps.iter().any(|step| step.found.is_some());
        let found = reply.steps.into_iter().filter_map(|step| step.found);
        let pair = only_pair(found.flat_map(|found| found.kvs).collect());
        let value = self.note_read(reply.header, pair);
        Ok(if is_told { Response::Found(value) } else { Response::Refused })
    }
}

#[async_trait]
impl Client for Member {
    async fn perform(&mut self, request: Request<'_>) -> Result<Response, Failure> {
        let name = request.key().name();
        let key = name.as_bytes();
        match request {
            Request::Read { .. } => {
                let serializable = self.reads == EtcdReads::Serializable;
                let found = self.call(Range { serializable, ..range(key) }).await?;
                Ok(Response::Value(self.note_read(found.header, only_pair(found.kvs))))
            }
            Request::Write { value, .. } => {
                let done = self.call(put(key, value)).await?;
                self.note_write(done.header);
                Ok(Response::Done)
            }
            Request::Delete { .. } => {
                let done = self.call(Delete { key: key.into(), ..Delete::default() }).await?;
                self.revisions = Revisions { key: None, store: revision(done.header.revision) };
                Ok(Response::Done)
            }
            Request::Cas { expect, value, .. } => self.swap(key, expect, value).await,
            _ => Err(Failure::unsupported()),
        }
    }

    async fn perform_call(&mut self, group: Key, call: &GroupCall) -> Result<GroupReply, Failure> {
        match (self.model.group(), call) {
            (_, GroupCall::WeakReads(call)) => weak_reads::perform(self, group, call).await,
            (Some(GroupModel::Lock(settings)), GroupCall::Lock(call)) => {
                Ok(self.lock(group, *call, settings.ttl).await?.into())
            }
            (_, GroupCall::Watch(call)) => self.call_watch(group, call).await.map(Into::into),
            (_, GroupCall::Transaction(call)) => self.transact(group, call.steps()).await.map(Into::into),
            (_, GroupCall::Eventual(call)) => eventual::perform(self, group, call).await,
            _ => self.call_promise(group, call).await,
        }
    }

    fn revisions(&self) -> Revisions {
        self.revisions
    }

    fn is_open(&mut self) -> bool {
        self.socket.peek(&mut [0]).map_or_else(|error| error.kind() == ErrorKind::WouldBlock, |read| read > 0)
    }
}

/// The failure of a request that may have taken effect.
fn uncertain(status: etcd::Status) -> Failure {
    let message = status.message();
    let is_error_page = message.split_once(HTTP_STATUS).is_some_and(|(_, code)| !code.starts_with("200"));
    if let Some(error) = etcd::framing_error(&status) {
        Failure::unreadable(error)
    } else if !is_error_page && UNDECODABLE.iter().any(|start| message.starts_with(start)) {
        Failure::unreadable(message)
    } else {
        Failure::unknown(message)
    }
}

/// The pair that a read of one key found. The record has room for one, so a second rules out a pass. The last is still
/// returned, since it may prove a violation.
fn only_pair(mut pairs: Vec<KeyValue>) -> Option<KeyValue> {
    if pairs.len() > 1 {
        broken_frames::report("a reply about one key has several pairs");
    }
    pairs.pop()
}

fn range(key: &[u8]) -> Range {
    Range { key: key.into(), ..Range::default() }
}

fn put(key: &[u8], value: &[u8]) -> Put {
    Put { key: key.into(), value: value.into(), ..Put::default() }
}

fn revision(number: i64) -> Option<u64> {
    number.try_into().ok()
}
