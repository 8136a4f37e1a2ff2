//! Lets some calls of a built-in adapter go on after their timeout, so that a store can't hide wrong replies by being slow.
//!
//! Each such call keeps its connection while its worker opens another, and a store may limit its connections. So only a few
//! calls to a node are overdue at once, and none while the load is paused. The others are closed at the timeout.
//!
//! A node that answers other requests meanwhile has not stalled, and could fill those few places with calls that it never
//! answers. So it has spare places too, whose calls are closed as soon as it refuses a new connection.
//!
//! On a starved host every node has the spare places, even for probes. One stall there times out every call in flight, and the
//! load of a store that serves is often paused.

use std::pin::Pin;
use std::sync::Arc;
use std::time::Duration;

use adapters::{
    Client, Failure, Key, Late, LateReply, LateResponse, Request, Response, async_trait, with_received_values,
};
use history::{GroupCall, GroupReply, NodeId, Revisions, log};
use parking_lot::Mutex;
use plan::Plan;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use crate::availability::pause::Deadline;
use crate::engine::call::{misfit, timed_out};
use crate::engine::context::WorkerContext;

const MAX_OVERDUE: Duration = Duration::from_secs(3);
/// A node has one overdue call for so many of a driver's workers, and at least one.
const WORKERS_PER_CALL: usize = 8;

pub struct OverdueCalls {
    /// By node.
    places: Vec<Places>,
    redelivers: bool,
}

struct Places {
    permits: Arc<Semaphore>,
    spare_permits: Arc<Semaphore>,
    /// Closes the calls that have spare permits.
    eviction: Mutex<CancellationToken>,
}

/// A client whose call outlives the caller's future.
pub struct DetachableClient {
    context: Arc<WorkerContext>,
    node: NodeId,
    /// `None` while the `call` has it.
    client: Option<Box<dyn Client>>,
    call: Option<Call>,
    may_go_on: bool,
    is_new: bool,
}

type Call = Pin<Box<dyn Future<Output = (Result<LateReply, Failure>, Box<dyn Client>)> + Send>>;

impl OverdueCalls {
    pub fn new(plan: &Plan, workers: usize) -> OverdueCalls {
        let places = |_| Places {
            permits: Arc::new(Semaphore::new((workers / WORKERS_PER_CALL).max(1))),
            spare_permits: Arc::new(Semaphore::new(workers)),
            eviction: Mutex::default(),
        };
        let redelivers = plan.workload.model.properties().redelivers;
        OverdueCalls { places: plan.store.provisioned().map(places).collect(), redelivers }
    }

    /// The `node` has refused a new connection or its first request, and may have too many.
    pub fn note_refusal(&self, node: NodeId) {
        std::mem::take(&mut *self.places[usize::from(node.0)].eviction.lock()).cancel();
    }

    /// A permit, and what ends it early. No call may keep a probe from connecting, so a paused load has only spare permits.
    fn admit(
        &self,
        node: NodeId,
        is_paused: bool,
        has_spares: bool,
    ) -> Option<(OwnedSemaphorePermit, CancellationToken)> {
        let Places { permits, spare_permits, eviction } = &self.places[usize::from(node.0)];
        match permits.clone().try_acquire_owned() {
            Ok(permit) if !is_paused => Some((permit, CancellationToken::new())),
            _ if has_spares => {
                Some((spare_permits.clone().try_acquire_owned().ok()?, eviction.lock().clone()))
            }
            _ => None,
        }
    }
}

impl DetachableClient {
    pub fn new(context: Arc<WorkerContext>, node: NodeId, client: Box<dyn Client>) -> DetachableClient {
        DetachableClient { context, node, client: Some(client), call: None, may_go_on: false, is_new: true }
    }

    fn take_client(&mut self) -> Box<dyn Client> {
        self.client.take().expect("no client is used after a timeout")
    }

    async fn run(&mut self, call: Call) -> Result<LateReply, Failure> {
        let (outcome, client) = self.call.insert(call).await;
        (self.call, self.client) = (None, Some(client));
        if std::mem::take(&mut self.is_new) && outcome.is_err() {
            self.context.overdue_calls.note_refusal(self.node);
        }
        outcome
    }
}

#[async_trait]
#[deny(clippy::missing_trait_methods)]
impl Client for DetachableClient {
    async fn perform(&mut self, request: Request<'_>) -> Result<Response, Failure> {
        // A drain counts on a dequeue that has timed out to hide no message later.
        self.may_go_on =
            !(self.context.overdue_calls.redelivers && matches!(request, Request::Dequeue { .. }));
        let (mut client, [expect, value]) = (self.take_client(), request.payloads().map(<[u8]>::to_vec));
        let request = request.with_payloads([&[], &[]]);
        let call = async move {
            let response = client.perform(request.with_payloads([&expect, &value])).await;
            (response.map(|response| LateReply::Response(response, client.revisions())), client)
        };
        match self.run(Box::pin(call)).await? {
            LateReply::Response(response, _) => Ok(response),
            LateReply::Group(_) => Err(misfit()),
        }
    }

    async fn perform_call(&mut self, group: Key, call: &GroupCall) -> Result<GroupReply, Failure> {
        // A send is repeated until it is dropped, and a group's member holds its partitions until then.
        self.may_go_on = match call {
            GroupCall::Log(call) => matches!(call, log::Call::Poll(_) | log::Call::Committed { .. }),
            _ => true,
        };
        let (mut client, call) = (self.take_client(), call.clone());
        let call = async move { (client.perform_call(group, &call).await.map(LateReply::Group), client) };
        match self.run(Box::pin(call)).await? {
            LateReply::Group(reply) => Ok(reply),
            LateReply::Response(..) => Err(misfit()),
        }
    }

    fn set_timeout(&mut self, timeout: Duration) {
        if let Some(client) = &mut self.client {
            client.set_timeout(timeout);
        }
    }

    fn revisions(&self) -> Revisions {
        self.client.as_ref().map_or(Revisions::NONE, |client| client.revisions())
    }

    fn late_response(&mut self) -> Option<LateResponse> {
        let WorkerContext { overdue_calls, pause, served, timeout, limit_clock, .. } = &*self.context;
        let (paused, is_starved) = (pause.since(), limit_clock.slowdown() > 1.0);
        let is_starved_probe = |since: Instant| is_starved && since.elapsed() >= *timeout;
        let call = self.call.take().filter(|_| self.may_go_on && paused.is_none_or(is_starved_probe))?;
        let last_served = served.lock().nodes.get(&self.node).copied().flatten();
        let is_serving = last_served.is_some_and(|issued| issued.elapsed() < *timeout);
        let (permit, eviction) =
            overdue_calls.admit(self.node, paused.is_some(), is_serving || is_starved)?;
        let at = Instant::now() + limit_clock.stretched(MAX_OVERDUE);
        let deadline = Deadline { at, abandonment: pause.abandonment() };
        let (mut sender, receiver) = oneshot::channel();
        tokio::spawn(async move {
            let outcome = async {
                let ended = eviction.run_until_cancelled(deadline.run(call)).await.flatten();
                ended.map_or_else(timed_out, |(outcome, _)| outcome)
            };
            let (outcome, mut values) = tokio::select! {
                biased;
                ended = with_received_values(outcome) => ended,
                () = sender.closed() => return,
            };
            // The record has the values of a reply.
            values.retain(|_| outcome.is_err());
            drop((sender.send(Late { outcome, values }), permit));
        });
        Some(receiver)
    }

    async fn acknowledge(&mut self) -> anyhow::Result<()> {
        self.client.as_mut().expect("a delivery has ended its call").acknowledge().await
    }

    fn is_open(&mut self) -> bool {
        self.client.as_mut().is_some_and(|client| client.is_open())
    }

    fn keep_open(&mut self) -> bool {
        self.client.as_mut().is_some_and(|client| client.keep_open())
    }
}
