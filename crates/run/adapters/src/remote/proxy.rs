//! An [`Adapter`] and a [`Client`] that forward each method to the server. One that was left to the trait's default would
//! silently replace the built-in adapter's, so the lint refuses that.

use std::sync::Arc;

use anyhow::Result;
use async_trait::async_trait;
use history::{GroupCall, GroupReply, NodeId, Revisions};
use parking_lot::Mutex;

use super::link::{Handle, RemoteAdapters};
use super::protocol::{AdapterCall, Answer, Call, ClientCall, OwnedRequest, ToServer};
use crate::{Adapter, Client, Failure, FailureReport, Key, LateResponse, Request, Response, Shard, Target};

pub(super) struct RemoteAdapter {
    remote: Arc<Opened>,
    /// The same adapter in this process, for the methods that only compute. It never connects.
    local: Arc<dyn Adapter>,
}

struct Opened {
    handle: Handle,
    target: Target,
    /// As the server last heard of them.
    members: Mutex<Vec<NodeId>>,
}

struct RemoteClient {
    handle: Handle,
    adapter: Arc<Opened>,
    revisions: Revisions,
}

impl RemoteAdapter {
    pub fn open(server: &RemoteAdapters, choice: &plan::Adapter, target: Target) -> Result<RemoteAdapter> {
        let (local, handle) = (crate::open(choice, target.clone(), None)?, server.new_handle());
        server.send(ToServer::Open {
            adapter: handle.id,
            settings: serde_json::to_string(&(choice, &target))?,
        });
        let members = Mutex::new(target.node_ids().collect());
        Ok(RemoteAdapter { remote: Arc::new(Opened { handle, target, members }), local })
    }

    fn server(&self) -> &RemoteAdapters {
        &self.remote.handle.server
    }

    async fn call(&self, call: AdapterCall) -> Result<Answer> {
        Ok(self.remote.server_with_members().call(Call::OfAdapter(self.remote.handle.id, call)).await?)
    }

    async fn call_for_output(&self, call: AdapterCall) -> Result<String> {
        match self.call(call).await? {
            Answer::Output(output) => Ok(output),
            other => Err(self.server().misfit(other).into()),
        }
    }
}

impl Opened {
    /// The server, once it has been told of any change of members.
    fn server_with_members(&self) -> &RemoteAdapters {
        let (Handle { server, id, .. }, members) = (&self.handle, self.target.node_ids());
        let mut known = self.members.lock();
        if *known != members.as_slice() {
            *known = members.collect();
            server.send(ToServer::SetMembers { adapter: *id, members: known.clone() });
        }
        server
    }
}

fn require_done(server: &RemoteAdapters, answer: Answer) -> Result<()> {
    match answer {
        Answer::Done => Ok(()),
        other => Err(server.misfit(other).into()),
    }
}

#[async_trait]
#[deny(clippy::missing_trait_methods)]
impl Adapter for RemoteAdapter {
    async fn prepare(&self) -> Result<()> {
        require_done(self.server(), self.call(AdapterCall::Prepare).await?)
    }

    async fn connect(&self, node: NodeId) -> Result<Box<dyn Client>> {
        let handle = self.remote.server_with_members().new_handle();
        let connect = Call::OfAdapter(self.remote.handle.id, AdapterCall::Connect(node));
        require_done(self.server(), handle.call(connect).await?)?;
        Ok(Box::new(RemoteClient { handle, adapter: self.remote.clone(), revisions: Revisions::NONE }))
    }

    async fn shards(&self) -> Result<Vec<Shard>> {
        let exists = |node: &NodeId| usize::from(node.0) < self.remote.target.nodes.len();
        let is_valid = |shard: &Shard| shard.nodes.iter().chain(&shard.leader).all(exists);
        match self.call(AdapterCall::Shards).await? {
            Answer::Shards(shards) if !shards.is_empty() && shards.iter().all(is_valid) => Ok(shards),
            other => Err(self.server().misfit(other).into()),
        }
    }

    async fn misnamed_leader(&self) -> Option<String> {
        let Ok(Answer::Name(name)) = self.call(AdapterCall::MisnamedLeader).await else { return None };
        name
    }

    fn report_failures_to(&self, report: FailureReport) {
        self.server().report_failures_to(report);
        self.server().send(ToServer::ReportFailures { adapter: self.remote.handle.id });
    }

    /// No built-in adapter does. The driver lets an overdue call go on instead.
    fn delivers_late_responses(&self) -> bool {
        false
    }

    async fn await_abandoned(&self) {
        drop(self.call(AdapterCall::AwaitAbandoned).await);
    }

    async fn close_consumers(&self) {
        drop(self.call(AdapterCall::CloseConsumers).await);
    }

    async fn close_idle_connections(&self) {
        drop(self.call(AdapterCall::CloseIdleConnections).await);
    }

    fn set_paused(&self, is_paused: bool) {
        if is_paused {
            self.renew();
        }
    }

    fn renew(&self) {
        self.server().send(ToServer::Renew { adapter: self.remote.handle.id });
    }

    /// Computing takes a guest no time.
    fn is_saturated(&self) -> bool {
        false
    }

    /// Only latency probes ask, and a simulated run has none.
    fn is_starting(&self) -> bool {
        false
    }

    fn take_stop(&self) -> bool {
        false
    }

    async fn perform_action(&self, action: &str, node: NodeId) -> Result<String> {
        self.call_for_output(AdapterCall::PerformAction { action: action.into(), node }).await
    }

    async fn probe_action(&self, action: &str, node: NodeId, output: &str) -> Result<String> {
        self.call_for_output(AdapterCall::ProbeAction { action: action.into(), node, output: output.into() })
            .await
    }

    fn shard_of(&self, key: Key, shards: usize) -> usize {
        self.local.shard_of(key, shards)
    }
}

impl RemoteClient {
    async fn call(&self, call: ClientCall) -> Result<Answer, Failure> {
        let outcome = self.adapter.server_with_members().call(Call::OfClient(self.handle.id, call)).await;
        outcome.map_err(|error| Failure::of(error.into(), Failure::unknown))
    }
}

#[async_trait]
#[deny(clippy::missing_trait_methods)]
impl Client for RemoteClient {
    async fn perform(&mut self, request: Request<'_>) -> Result<Response, Failure> {
        match self.call(ClientCall::Perform(OwnedRequest::of(request))).await? {
            Answer::Response(response, revisions) => {
                self.revisions = revisions;
                Ok(response)
            }
            other => Err(self.handle.server.misfit(other)),
        }
    }

    async fn perform_call(&mut self, group: Key, call: &GroupCall) -> Result<GroupReply, Failure> {
        match self.call(ClientCall::PerformCall(group.0, call.clone())).await? {
            Answer::Group(reply, revisions) => {
                self.revisions = revisions;
                Ok(reply)
            }
            other => Err(self.handle.server.misfit(other)),
        }
    }

    /// Only built-in adapters are remote, and none keeps a timeout of its own.
    fn set_timeout(&mut self, _timeout: std::time::Duration) {}

    fn revisions(&self) -> Revisions {
        self.revisions
    }

    fn late_response(&mut self) -> Option<LateResponse> {
        None
    }

    async fn acknowledge(&mut self) -> Result<()> {
        require_done(&self.handle.server, self.call(ClientCall::Acknowledge).await?)
    }

    fn is_open(&mut self) -> bool {
        self.handle.is_open()
    }

    /// A built-in adapter's client knows whether its connection is closed, and never guesses.
    fn keep_open(&mut self) -> bool {
        false
    }
}
