//! One worker of a group model, as its workload sees it.
//!
//! The workload decides what to ask and in what order. The session does all that the record's promises rest on: it
//! keeps to the plan's rate, makes the start durable before the request leaves, times the request, and exchanges
//! values for payloads.

mod aims;
mod group_call;
mod groups;
mod inspections;
mod offers;
mod phases;
mod refusals;
mod turns;
mod waits;

use std::collections::BTreeSet;
use std::marker::PhantomData;
use std::sync::Arc;
use std::time::Duration;

use adapters::{Client, Key};
use anyhow::Result;
use history::{Call, Class, GroupCall, GroupReply, Listed, NodeId, OpId, Reply, Time, Value};
use parking_lot::Mutex;
use plan::Serves;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use record::Start;
use recorder::{WorkerHandle, Writer};
use results::obligations::Obligation;
use tokio::sync::{Notify, Semaphore};
use tokio::time::{Instant, sleep, sleep_until};
use tokio_util::sync::CancellationToken;

use self::group_call::{GroupDecoder, GroupRequest};
use self::groups::RetiredGroups;
use self::inspections::Inspections;
use self::offers::Offers;
use self::refusals::RefusalPace;
use self::turns::Turns;
use crate::availability::shard_keys::ShardKeys;
use crate::availability::waits::{FinalRequest, Kind, Retry, Subject};
use crate::engine::call::{self, Ended};
use crate::engine::client_pool::Pool;
use crate::engine::context::WorkerContext;
use crate::engine::job::Intent;
use crate::engine::lanes::{LaneId, Lanes, Permit};
use crate::engine::wait_time::WaitTime;
use crate::progress::Scoreboard;

pub use crate::availability::waits::Part;
pub use groups::{ActiveGroups, Member};
pub use inspections::Convergence;
pub(crate) use phases::Sessions;
pub use phases::{GROUPS_PER_DRIVER, SessionWorkload};

/// The pause between two tries to find a node that can take a request.
const ROUTE_RETRY: Duration = Duration::from_millis(2);
/// How often one step of a final read is tried after the last heal, if it is refused. The whole read begins again after
/// that, so with fewer tries a store of many nodes that refuses some requests would never finish one.
const FINAL_TRIES: u32 = 12;
/// Added to a wait for the clock skew, since the record's bounds are not known yet.
const SKEW_MARGIN: Duration = Duration::from_millis(2);

pub struct Session<M> {
    shared: Arc<Shared>,
    phase: Arc<Phase>,
    handle: WorkerHandle,
    rng: SmallRng,
    values_made: u64,
    is_urgent: bool,
    /// Whether the calls are [`inspections`]. One that fails is not repeated, so it begins no wait for service.
    is_inspecting: bool,
    /// Whether the next call's turn has been taken already.
    has_turn: bool,
    /// Whether the store refused the session's last call.
    was_refused: bool,
    /// Whether the last group that the session entered was [aimed at](Self::aim_probe).
    has_probed: bool,
    /// The obligation that the current step is [aimed](aims) at. Its calls need no turns.
    aim: Option<Obligation>,
    /// During a retry, the size of the value whose write failed.
    size_of_retry: Option<Class>,
    /// When the session's last call that may write ended.
    last_write: Instant,
    model: PhantomData<M>,
}

/// What the sessions of one driver have in common.
struct Shared {
    worker_context: Arc<WorkerContext>,
    writer: Writer,
    scoreboard: Scoreboard,
    serves: Serves,
    lanes: Mutex<Lanes>,
    pool: Mutex<Pool>,
    shard_keys: Mutex<ShardKeys>,
    /// One permit for each session that may be in an aimed step. The rest are left to the load.
    aimed_steps: Semaphore,
    awaiting_record: WaitTime,
    refusal_pace: RefusalPace,
    next_group: Mutex<u64>,
    retired: Arc<Mutex<RetiredGroups>>,
    offers: Mutex<Offers>,
    /// Nodes whose last request did not succeed.
    failing: Mutex<BTreeSet<NodeId>>,
    last_failure: Mutex<Option<Instant>>,
    inspections: Mutex<Inspections>,
    /// See [`SessionWorkload::written_parts`].
    written_parts: fn(&GroupCall) -> Vec<Part>,
    /// See [`SessionWorkload::part_written_once`].
    part_written_once: fn(&GroupCall) -> Option<Part>,
    /// See [`SessionWorkload::part_of`].
    part_of: fn(&GroupCall) -> Part,
    /// How many nodes the store has, spares included.
    nodes: usize,
}

/// The load, or one batch of final reads.
#[derive(Default)]
struct Phase {
    /// For the load: when it began, and its rate.
    load: Option<(Time, Turns)>,
    /// What its writes wait as. `None` for the final reads.
    writes: Option<Kind>,
    over: CancellationToken,
    /// Notified whenever the final reads advance.
    progress: Arc<Notify>,
}

/// Ends a workload's step when its phase is over.
#[derive(Debug, thiserror::Error)]
#[error("the phase is over")]
struct PhaseOver;

/// Where a call goes.
pub enum To<'a> {
    /// To any node that serves the group, over any idle client.
    Any,
    Node(NodeId),
    Connection(&'a mut Connection),
}

/// One client at one node, for calls that depend on the client's state. It connects when it is first used, and again
/// after a call that failed because it was closed, or whose outcome was unknown.
pub struct Connection {
    node: NodeId,
    client: Option<Box<dyn Client>>,
}

/// The outcome of a call.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Answer<R> {
    Ok(R),
    Failed,
    Unknown,
}

impl<M: Listed> Session<M> {
    /// Waits for its turn, and makes the call. Fails if the record does or the phase is over; pass that on with `?`.
    pub async fn call(&mut self, to: To<'_>, group: Key, call: M::Call) -> Result<Answer<M::Reply>> {
        self.perform(to, group, M::wrap_call(call), false, |_| {}).await
    }

    /// As [`call`](Self::call), but lets the workload add the client's state to the reply before it is
    /// recorded.
    pub async fn call_annotated(
        &mut self,
        to: To<'_>,
        group: Key,
        call: M::Call,
        annotate: impl Fn(&mut GroupReply) + Send + 'static,
    ) -> Result<Answer<M::Reply>> {
        self.perform(to, group, M::wrap_call(call), false, annotate).await
    }

    /// How often to try one step of a final read, if it is refused.
    pub fn tries(&self) -> u32 {
        if self.phase.writes.is_none() { FINAL_TRIES } else { 1 }
    }

    /// One node's part in a final read, which is repeated if the node refuses it. Any node will do for `None`.
    pub async fn read_at(
        &mut self,
        node: Option<NodeId>,
        group: Key,
        read: M::Call,
    ) -> Result<Answer<M::Reply>> {
        for _ in 0..self.tries() {
            match self.call(node.map_or(To::Any, To::Node), group, read.clone()).await? {
                Answer::Failed => {}
                answer => return Ok(answer),
            }
        }
        Ok(Answer::Failed)
    }

    /// The last call of a group's final read. Once it has succeeded, the group is checked. After the last heal it counts
    /// only if every write precedes it.
    pub async fn call_final(&mut self, to: To<'_>, group: Key, call: M::Call) -> Result<Answer<M::Reply>> {
        if self.is_healed() {
            self.outlast_skew(self.last_write).await?;
        }
        self.perform(to, group, M::wrap_call(call), true, |_| {}).await
    }

    /// Waits until whatever `ended` by then precedes the next call, in spite of the skew bounds of both.
    pub async fn outlast_skew(&mut self, ended: Instant) -> Result<()> {
        let follower = &self.shared.worker_context.follower;
        self.phase.unless_over(follower.fresh()).await?;
        let now = follower.now();
        self.phase.unless_over(sleep_until(ended + now.latest.since(now.earliest) * 2 + SKEW_MARGIN)).await
    }

    /// Restarts `final_reads_timeout`. One final read may call this only a bounded number of times.
    pub fn note_progress(&self) {
        self.phase.progress.notify_one();
    }

    /// The rest of this step's calls take the next turn. Otherwise each waits behind every idle worker, which is
    /// `workers / rate` seconds.
    pub fn make_urgent(&mut self) {
        self.is_urgent = true;
    }

    /// Waits for the next call's turn at the plan's rate, for a workload that must choose that call as late as it can.
    pub async fn take_turn(&mut self) -> Result<()> {
        if let Some((_, turns)) = self.phase.load.as_ref().filter(|_| !self.has_turn && self.aim.is_none()) {
            self.phase.unless_over(turns.take(self.is_urgent)).await?;
            self.has_turn = true;
        }
        Ok(())
    }

    /// Fails as soon as the phase is over.
    pub async fn sleep(&mut self, duration: Duration) -> Result<()> {
        self.phase.unless_over(sleep(duration)).await
    }

    /// A value that no other call of the run has.
    pub fn fresh_value(&mut self) -> Value {
        loop {
            self.values_made += 1;
            let value = Value::Int(OpId { worker: self.worker(), seq: self.values_made - 1 }.value());
            if self.has_wanted_size(&value) {
                return value;
            }
        }
    }

    /// A fresh value whose [`serial_number`] is above that of the `earlier` one.
    pub fn fresh_value_after(&mut self, earlier: Option<&Value>) -> Value {
        self.values_made =
            self.values_made.max(earlier.and_then(serial_number).map_or(0, |number| number + 1));
        self.fresh_value()
    }

    /// A key group that no call of the run has named.
    pub fn fresh_group(&mut self) -> Key {
        let mut next = self.shared.next_group.lock();
        *next += 1;
        let group = Key(*next - 1);
        self.shared.offers.lock().open(group);
        group
    }

    pub fn rng(&mut self) -> &mut SmallRng {
        crate::reseeding::current(&mut self.rng)
    }

    pub fn worker(&self) -> i64 {
        self.handle.next_id().worker
    }

    /// The id under which the session's next call will be recorded.
    pub fn next_id(&self) -> OpId {
        self.handle.next_id()
    }

    pub fn nodes_of(&self, group: Key) -> Vec<NodeId> {
        self.shared.lanes.lock().nodes_of(group).to_vec()
    }

    /// The nodes that a final read must ask: none while faults may be in force, or where only the leader serves.
    pub fn nodes_to_read(&self, group: Key) -> Vec<NodeId> {
        if self.is_healed() && self.every_node_serves() { self.nodes_of(group) } else { Vec::new() }
    }

    pub fn every_node_serves(&self) -> bool {
        self.shared.serves == Serves::All
    }

    /// A node for a client that stays at one. Where only the leader serves, `leader_share` of them go there.
    pub fn any_node(&mut self, group: Key) -> NodeId {
        let mut lanes = self.shared.lanes.lock();
        let leader = if self.every_node_serves() { None } else { lanes.draw_leader(group) };
        leader
            .unwrap_or_else(|| *lanes.nodes_of(group).choose(&mut self.rng).expect("every shard has a node"))
    }

    /// See [`Unrecovered`](crate::Unrecovered).
    pub fn is_unrecovered(&self) -> bool {
        self.shared.worker_context.is_unrecovered.load(std::sync::atomic::Ordering::Relaxed)
    }

    /// Whether the load has ended and every fault is healed.
    pub fn is_healed(&self) -> bool {
        self.phase.load.is_none()
    }

    pub fn is_stopping(&self) -> bool {
        self.phase.over.is_cancelled()
    }

    /// The time since the run's load began, or zero once it has ended.
    pub fn elapsed(&self) -> Duration {
        let since = self.phase.load.as_ref().map(|(since, _)| *since);
        since.map_or(Duration::ZERO, |since| self.shared.worker_context.follower.now().middle().since(since))
    }

    async fn perform(
        &mut self,
        mut to: To<'_>,
        group: Key,
        call: GroupCall,
        is_final: bool,
        annotate: impl Fn(&mut GroupReply) + Send + 'static,
    ) -> Result<Answer<M::Reply>> {
        self.take_turn().await?;
        // A fault may have closed the connection long ago. No request can leave, so the store has refused nothing.
        if let To::Connection(Connection { client, .. }) = &mut to
            && client.take_if(|client| !client.is_open()).is_some()
        {
            return Ok(Answer::Failed);
        }
        self.has_turn = false;
        let shared = self.shared.clone();
        if self.was_refused && self.phase.writes.is_none() {
            self.phase.unless_over(sleep_until(shared.refusal_pace.next_turn())).await?;
        }
        let _alone = shared.worker_context.adapter_delay.turn().await;
        let subjects =
            if self.is_inspecting { Vec::new() } else { shared.subjects(&self.phase, group, &call) };
        let is_timed = !is_final && !call.is_buffered();
        let admitted =
            shared.admit(&self.phase, self.route(&to, group), group, call.observes(), is_timed, &subjects);
        let permit = self.phase.unless_over(admitted).await?;
        let lent = match &mut to {
            To::Connection(connection) => connection.client.take(),
            To::Any | To::Node(_) => shared.pool.lock().take(permit.lane),
        };
        let (part, observes) = ((shared.part_of)(&call), call.observes());
        let final_request = (self.phase.writes.is_none()).then(|| {
            FinalRequest::new(group, part, waits::kind_of(&call), observes, permit.lane.node, shared.serves)
        });
        let call = Call::Group(Arc::new(call));
        shared.note_issue(&subjects, final_request, &call, permit.lane.node, permit.granted);
        let start = Start { key: group.0, call, node: permit.lane.node, is_final, at_home: false };
        let Ended { answer, client, open, .. } = self
            .send(&start, permit.lane, lent, (matches!(to, To::Connection(_)), to.node().is_some()), annotate)
            .await?;
        self.was_refused = answer == record::Answer::Failed;
        shared.settle(permit, &start, &answer, client.is_none());
        shared.note_answer(&subjects, final_request, permit.granted, &start.call, &answer);
        if !observes {
            // A final read must cover every acknowledged write, its own among them.
            if let Some(open) = open.filter(|_| self.phase.writes.is_none()) {
                self.phase.over.run_until_cancelled(open).await;
            }
            self.last_write = Instant::now();
        }
        match to {
            To::Connection(connection) => connection.client = client,
            To::Any | To::Node(_) => shared.pool.lock().put(permit.lane, client),
        }
        Ok(match answer {
            record::Answer::Ok(Reply::Group(reply)) => {
                M::unwrap_reply(&reply).cloned().map_or(Answer::Unknown, Answer::Ok)
            }
            record::Answer::Failed => Answer::Failed,
            record::Answer::Ok(_) | record::Answer::Unknown => Answer::Unknown,
        })
    }

    async fn send(
        &mut self,
        start: &Start,
        lane: LaneId,
        lent: Option<Box<dyn Client>>,
        (needs_that_client, is_pinned): (bool, bool),
        annotate: impl Fn(&mut GroupReply) + Send + 'static,
    ) -> Result<Ended> {
        let Shared { worker_context, writer, scoreboard, awaiting_record, .. } = &*self.shared;
        let Call::Group(call) = &start.call else { unreachable!("a session makes only group calls") };
        let mut request = GroupRequest::new(&self.shared, start, call, self.is_healed());
        let decoder = GroupDecoder::new(self.shared.clone(), call.clone(), &mut request, annotate);

        scoreboard.issued();
        let abandonment = worker_context.pause.abandonment();
        let recording = awaiting_record.enter();
        let id = self.handle.start(start).await?;
        if !worker_context.follower.is_fresh() {
            worker_context.follower.fresh().await;
        }
        drop(recording);

        let call = call::Call {
            worker: id.worker,
            key: Key(start.key),
            lane,
            client: lent,
            needs_that_client,
            is_repeatable_write: self.phase.load.is_some() && !lane.observes && !start.call.is_buffered(),
            is_pinned,
            is_load: !start.is_final,
            is_timed: !start.call.is_buffered(),
            abandonment,
            timeout: worker_context.timeout,
        };
        let mut ended = call.carry_out(worker_context, writer, &mut request, decoder).await;
        scoreboard.settled(&ended.answer, ended.error_text.take());
        Ok(ended)
    }
}

/// A value's place among those of its session. A damaged value has none.
pub fn serial_number(value: &Value) -> Option<u64> {
    if let Value::Int(value) = value { Some(OpId::writer_of(*value).seq) } else { None }
}

impl Shared {
    /// Waits for a recent exchange of clocks, and for a node that can take the request.
    async fn admit(
        &self,
        phase: &Phase,
        node: Option<NodeId>,
        group: Key,
        observes: bool,
        is_timed: bool,
        subjects: &[(Subject, Retry)],
    ) -> Permit {
        if !self.worker_context.follower.is_fresh() {
            self.worker_context.follower.fresh().await;
        }
        let intent = if observes { Intent::Read } else { Intent::Write };
        let WorkerContext { latency_probes, recovery_probes, .. } = &*self.worker_context;
        let mut takes_probes = is_timed;
        loop {
            let (permit, refusal) = {
                let (mut lanes, now) = (self.lanes.lock(), Instant::now());
                lanes.take_refusal();
                let permit = match node {
                    _ if self.is_paused(phase) || is_timed && recovery_probes.take_due(!observes) => {
                        Some(lanes.regardless(node, group, intent, now))
                    }
                    Some(node) => lanes.only(node, group, intent, now),
                    None => lanes.any(group, intent, now),
                };
                (permit, lanes.take_refusal())
            };
            let first_choice = refusal.or(permit.map(|it| it.lane));
            if let Some(lane) = first_choice.filter(|_| std::mem::take(&mut takes_probes)) {
                latency_probes.chose(lane, refusal.is_none(), node.is_some(), Instant::now());
            }
            if let Some(permit) = permit {
                return permit;
            }
            for &(subject, _) in subjects {
                self.worker_context.waits.lock().held_back(subject, Instant::now());
            }
            sleep(ROUTE_RETRY).await;
        }
    }

    fn is_paused(&self, phase: &Phase) -> bool {
        phase.load.is_some() && self.worker_context.pause.since().is_some()
    }

    fn settle(&self, permit: Permit, start: &Start, answer: &record::Answer, has_lost_client: bool) {
        let is_ok = matches!(answer, record::Answer::Ok(_));
        let keeps_refusing = self.lanes.lock().release(permit, is_ok, Instant::now());
        if keeps_refusing && has_lost_client {
            self.pool.lock().close_idle_of(permit.lane);
        }
        self.worker_context.note_service(permit, Key(start.key), &start.call, start.is_final, answer);
        let mut failing = self.failing.lock();
        if is_ok {
            failing.remove(&permit.lane.node)
        } else {
            *self.last_failure.lock() = Some(Instant::now());
            failing.insert(permit.lane.node)
        };
    }
}

impl Phase {
    async fn unless_over<T>(&self, work: impl Future<Output = T>) -> Result<T> {
        Ok(self.over.run_until_cancelled(work).await.ok_or(PhaseOver)?)
    }
}

impl To<'_> {
    fn node(&self) -> Option<NodeId> {
        match self {
            To::Any => None,
            To::Node(node) => Some(*node),
            To::Connection(connection) => Some(connection.node),
        }
    }
}

impl Connection {
    pub fn to(node: NodeId) -> Connection {
        Connection { node, client: None }
    }

    pub fn node(&self) -> NodeId {
        self.node
    }

    /// Whether the next call will find the client's state as the last left it. An unknown outcome closes it.
    pub fn is_open(&mut self) -> bool {
        self.client.as_mut().is_some_and(|client| client.is_open())
    }

    /// See [`Client::keep_open`].
    pub fn keep_open(&mut self) -> bool {
        self.client.as_mut().is_some_and(|client| client.keep_open())
    }
}

impl<R> Answer<R> {
    pub fn ok(self) -> Option<R> {
        if let Answer::Ok(reply) = self { Some(reply) } else { None }
    }
}
