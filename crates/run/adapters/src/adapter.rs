//! What a store's client must do. There are two traits, since a store has many connections.

use std::time::Duration;

use async_trait::async_trait;
use history::{GroupCall, GroupReply, NodeId, Revisions};
use serde::{Deserialize, Serialize};

use crate::{Failure, Key, Received, Request, Response, Shard, broken_frames, eventual, weak_reads};

/// One kind of store. The caller bounds every wait, by dropping the future.
#[async_trait]
pub trait Adapter: Send + Sync {
    /// Creates whatever the workload needs and does not find, and succeeds only if the store has
    /// settled: every node is up and they agree on who leads. It is tried until it succeeds, before
    /// the load and again before the final reads, so it must never remove or reset anything.
    async fn prepare(&self) -> anyhow::Result<()>;

    /// A client that goes to this node, and does not turn to another when this one fails.
    async fn connect(&self, node: NodeId) -> anyhow::Result<Box<dyn Client>>;

    /// The groups of replicas that share the keys, always as many and in the same order. Most
    /// stores are one: [`Target::whole`](crate::Target::whole). It steers load and faults, so a wrong leader does no harm.
    async fn shards(&self) -> anyhow::Result<Vec<Shard>>;

    /// A name that the adapter gives for a leader and that is no node's address. [`Adapter::shards`] takes such a
    /// name to mean that nobody leads, so only `faultline conform` reports it.
    async fn misnamed_leader(&self) -> Option<String> {
        None
    }

    /// Has `report` called each time that the adapter itself fails, as a program does when it crashes or hangs.
    fn report_failures_to(&self, report: FailureReport) {
        broken_frames::report_to(report);
    }

    /// Whether its clients have a [`Client::late_response`]. Any other client stops reading when its call is dropped.
    fn delivers_late_responses(&self) -> bool {
        false
    }

    /// Waits for the operations that have timed out and that the adapter is still working on, and reports any that it
    /// never finishes. It bounds its own wait.
    async fn await_abandoned(&self) {}

    /// Closes every connection that outlives its [`Client`], so that the store hands this driver's deliveries and
    /// partitions to other consumers. It bounds its own wait, and the adapter can be used again afterwards.
    async fn close_consumers(&self) {}

    /// No operation has succeeded for long. An adapter whose clients share something that may be broken, such as a
    /// process, must give a fresh one to some of the next clients. The old one may only be waiting for the store, and a
    /// fresh one may be slow to start, so both are used until one of them succeeds.
    fn renew(&self) {}

    /// The load is paused, or goes on again. A pause is also a reason to [`renew`](Self::renew).
    fn set_paused(&self, is_paused: bool) {
        if is_paused {
            self.renew();
        }
    }

    /// It follows [`set_paused`](Self::set_paused). In a pause, the connections that the adapter keeps for no client must be
    /// closed, since they may be all that the store allows.
    async fn close_idle_connections(&self) {}

    /// Whether a process of the adapter's own is short of CPU time, so that a wait for a reply is no wait for the store.
    fn is_saturated(&self) -> bool {
        false
    }

    /// Whether a process of the adapter's own has yet to answer anything, so that no request can have reached the store.
    fn is_starting(&self) -> bool {
        false
    }

    /// Whether a process of the adapter's own has been found stopped since the last call, which delays replies too.
    fn take_stop(&self) -> bool {
        false
    }

    /// Carries out an operator action for `node`, and returns whatever its probe needs to know. It is tried until the
    /// probe succeeds, so it must be safe to repeat.
    async fn perform_action(&self, action: &str, _node: NodeId) -> anyhow::Result<String> {
        anyhow::bail!("this adapter has no action {action}")
    }

    /// Succeeds only if the action's effect is there, and says what was seen. A change of membership is probed
    /// with an empty `output` too, since an attempt that failed may still have taken effect.
    async fn probe_action(&self, action: &str, _node: NodeId, _output: &str) -> anyhow::Result<String> {
        anyhow::bail!("this adapter has no action {action}")
    }

    /// Which of so many shards holds a key.
    fn shard_of(&self, _key: Key, _shards: usize) -> usize {
        0
    }
}

/// From [`Adapter::prepare`], when the adapter can never carry out the plan. It is not tried again.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct Unsupported(pub String);

/// A failure of the adapter itself, which says nothing about the store. [`Adapter::prepare`] may return it too.
#[derive(Clone, Debug, Serialize, Deserialize, thiserror::Error)]
#[error("{what}")]
pub struct AdapterFailure {
    pub what: String,
    /// For how long the adapter has not been working.
    pub lasted: Duration,
    /// Whether a reply of the store may have caused the failure, and was then never passed on.
    pub lost_reply: bool,
    /// If the failure is one operation that has had no answer for `lasted`, its node. The client may be stuck at a damaged
    /// reply, or may lack a timeout.
    pub unanswered: Option<NodeId>,
    /// Whether the host ended the adapter's program.
    pub by_host: bool,
}

impl AdapterFailure {
    /// A failure that no reply of the store has caused.
    pub fn own(what: String) -> AdapterFailure {
        AdapterFailure { what, lasted: Duration::ZERO, lost_reply: false, unanswered: None, by_host: false }
    }

    pub fn lost_reply(what: String) -> AdapterFailure {
        AdapterFailure { lost_reply: true, ..AdapterFailure::own(what) }
    }
}

pub type FailureReport = Box<dyn Fn(AdapterFailure) + Send + Sync>;
pub type LateResponse = tokio::sync::oneshot::Receiver<Late>;

/// An answer that came after its caller had stopped waiting.
pub struct Late {
    /// What [`Client::perform`] or [`Client::perform_call`] would have returned, had it not been dropped.
    pub outcome: Result<LateReply, Failure>,
    /// Every value that the store returned, whatever the outcome.
    pub values: Vec<Received>,
}

pub enum LateReply {
    Response(Response, Revisions),
    Group(GroupReply),
}

/// Whether an error from [`Adapter::prepare`] is the adapter's own, and not the store's answer. A reply that the adapter
/// can't decode may have said that the store is ready.
pub fn is_own_failure(error: &anyhow::Error) -> bool {
    error.is::<AdapterFailure>()
        || error.is::<Unsupported>()
        || matches!(error.downcast_ref(), Some(Failure::Unreadable(_)))
}

/// Carries one request at a time to one node.
///
/// After a timeout or a [`Failure::Unknown`] it is dropped and never used again, so a late reply
/// can't be taken for the answer to another request.
#[async_trait]
pub trait Client: Send {
    /// Sends the request, at most once.
    async fn perform(&mut self, _request: Request<'_>) -> Result<Response, Failure> {
        Err(Failure::unsupported())
    }

    /// The same for a call of a group model. Its values are payloads, and so are those of the reply: see
    /// [`Value::as_bytes`](history::Value::as_bytes) and [`Value::of_bytes`](history::Value::of_bytes). A built-in adapter
    /// makes each with `received::value`, as soon as it arrives.
    async fn perform_call(&mut self, group: Key, call: &GroupCall) -> Result<GroupReply, Failure> {
        perform_on_a_register(self, group, call).await
    }

    /// How long the caller will wait for each later request. Only a client that keeps a timeout of its own needs that.
    fn set_timeout(&mut self, _timeout: Duration) {}

    /// The revisions that came with the last [`Response`]. `docs/models/revisions.md` says what they promise.
    fn revisions(&self) -> Revisions {
        Revisions::NONE
    }

    /// For an operation that timed out: its answer, if the adapter still comes to deliver one. The adapter must send that
    /// or drop the sender within a bounded time.
    fn late_response(&mut self) -> Option<LateResponse> {
        None
    }

    /// Tells the store to forget the [`Response::Delivered`] that this client last returned.
    async fn acknowledge(&mut self) -> anyhow::Result<()> {
        anyhow::bail!("this adapter returned a delivery, but can't acknowledge one")
    }

    /// Whether the client can take another request. A client that knows its connection to be closed avoids an unknown
    /// outcome by saying so.
    fn is_open(&mut self) -> bool {
        true
    }

    /// Keeps a client open that would close only because its failures suggest a dead connection. Returns whether they
    /// do, and then the caller must find that out.
    fn keep_open(&mut self) -> bool {
        false
    }
}

/// The calls of the models that any client of registers has.
pub(crate) async fn perform_on_a_register(
    client: &mut (impl Client + ?Sized),
    group: Key,
    call: &GroupCall,
) -> Result<GroupReply, Failure> {
    match call {
        GroupCall::WeakReads(call) => weak_reads::perform(client, group, call).await,
        GroupCall::Eventual(call) => eventual::perform(client, group, call).await,
        _ => Err(Failure::unsupported()),
    }
}

impl dyn Adapter {
    /// The nodes that lead, the one with the hottest key first. Empty if the store can't say.
    pub async fn leaders(&self) -> anyhow::Result<Vec<NodeId>> {
        Ok(self.shards_by_load().await?.iter().filter_map(|shard| shard.leader).collect())
    }

    /// The shards, the one with the hottest key first.
    pub async fn shards_by_load(&self) -> anyhow::Result<Vec<Shard>> {
        let mut shards = self.shards().await?;
        let hottest = self.shard_of(Key(0), shards.len());
        shards.rotate_left(hottest);
        Ok(shards)
    }
}
