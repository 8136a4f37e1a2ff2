//! A group model's request as a [call](crate::engine::call): it exchanges values for payloads, and back.

use std::sync::Arc;

use adapters::{Client, Failure, Key, LateReply, Received, with_received_values};
use anyhow::Result;
use history::{GroupCall, GroupReply, NodeId, Reply, Value};
use parking_lot::Mutex;
use record::{Start, UnrecordedValue};
use results::event_log::Arrival;

use clock::Local;
use std::ops::Range;

use super::Shared;
use crate::availability::pause::Deadline;
use crate::engine::call::{Decoded, Decoder, MAX_KEPT_BYTES, Outcome, Request, misfit, timed_out};
use crate::engine::context::WorkerContext;
use crate::engine::lanes::Lanes;

pub(super) struct GroupRequest<'a> {
    shared: &'a Shared,
    group: Key,
    /// With payloads in place of its values.
    encoded: GroupCall,
    start: &'a Start,
    is_healed: bool,
    /// Every value that the client decoded, even if the call then failed.
    received: Vec<Received>,
}

impl<'a> GroupRequest<'a> {
    pub fn new(shared: &'a Shared, start: &'a Start, call: &GroupCall, is_healed: bool) -> GroupRequest<'a> {
        let (group, mut encoded) = (Key(start.key), call.clone());
        shared.offers.lock().note(group, &mut encoded);
        encoded.visit_values(&mut |value| shared.worker_context.payloads.encode(value));
        GroupRequest { shared, group, encoded, start, is_healed, received: Vec::new() }
    }
}

impl Request for GroupRequest<'_> {
    const IS_WOKEN_BY_OWNER: bool = false;

    fn recorded(&self) -> history::Call {
        self.start.call.clone()
    }

    async fn send(&mut self, client: &mut dyn Client, deadline: &Deadline) -> Outcome {
        let (reply, received) =
            with_received_values(deadline.run(client.perform_call(self.group, &self.encoded))).await;
        self.received = received;
        reply.unwrap_or_else(timed_out).map(LateReply::Group)
    }

    async fn review(&mut self, outcome: &mut Outcome) {
        let Shared { worker_context, offers, awaiting_record, .. } = self.shared;
        self.received.iter_mut().for_each(|it| worker_context.payloads.decode(&mut it.value));
        let reply = if let Ok(LateReply::Group(reply)) = outcome { Some(reply) } else { None };
        worker_context.note_unrecorded_damage(&self.received, reply);
        if outcome.is_ok() && self.start.is_final {
            offers.lock().close(self.group);
        }
        // A driver may be killed at any time, so the values are durable before the outcome that lacks them.
        if outcome.is_err() && self.shared.judge_unrecorded(self.group, &self.received, self.is_healed) {
            let _recording = awaiting_record.enter();
            worker_context.replies.flush().await;
        }
    }
}

pub(super) struct GroupDecoder<A> {
    shared: Arc<Shared>,
    call: Arc<GroupCall>,
    /// The payloads that were sent, if the plan keeps them.
    sent: Vec<u8>,
    /// Adds the client's state to a reply.
    annotate: A,
}

impl<A> GroupDecoder<A> {
    pub fn new(
        shared: Arc<Shared>,
        call: Arc<GroupCall>,
        request: &mut GroupRequest,
        annotate: A,
    ) -> GroupDecoder<A> {
        let mut sent = Vec::new();
        if shared.worker_context.keep_payloads {
            request.encoded.visit_values(&mut |value| keep(&mut sent, value));
        }
        GroupDecoder { shared, call, sent, annotate }
    }
}

impl<A: Fn(&mut GroupReply) + Send + 'static> Decoder for GroupDecoder<A> {
    fn decode(&self, context: &WorkerContext, outcome: Outcome, _: Range<Local>, _: bool) -> Decoded {
        let mut payload = self.sent.clone();
        let (answer, error_text) = context.outcome(outcome.and_then(|reply| {
            let LateReply::Group(mut reply) = reply else { return Err(misfit()) };
            if context.keep_payloads {
                reply.visit_values(&mut |value| keep(&mut payload, value));
            }
            let mut reply =
                without_lost_replicas(require_known_nodes(reply, self.shared.nodes)?, &self.shared.lanes);
            self.call.fits(&reply).then_some(()).ok_or_else(misfit)?;
            reply.visit_values(&mut |value| context.payloads.decode(value));
            (self.annotate)(&mut reply);
            Ok(Reply::Group(Arc::new(reply)))
        }));
        Decoded { answer, error_text, revisions: None, payload }
    }
}

impl Shared {
    /// Rules out a pass if a call that failed had `received` a value that was never sent to its key. Once the store
    /// `is_healed`, another driver may write to the group, so only the whole record can tell. Then this logs the
    /// values, and returns whether there were any.
    fn judge_unrecorded(&self, group: Key, received: &[Received], is_healed: bool) -> bool {
        // Any other value is damaged, and has been reported.
        let mut values = received.iter().filter_map(|Received { key, value }| match *value {
            Value::Int(value) => Some(UnrecordedValue { group: group.0, value, key: *key }),
            Value::Text(_) => None,
        });
        let offers = self.offers.lock();
        if is_healed || !offers.is_open(group) {
            self.worker_context.replies.note_values(Arrival::BeforeFailure, values);
            return !received.is_empty();
        }
        if let Some(misplaced) = values.find(|&value| offers.rules_out(value)) {
            self.worker_context.replies.note_lost_reply(misplaced.never_sent());
        }
        false
    }
}

/// Adds a value to the bytes that a plan with `keep_payloads` records: those sent and then those read, one on each line.
fn keep(kept: &mut Vec<u8>, value: &Value) {
    if let Value::Text(text) = value {
        let room = MAX_KEPT_BYTES - kept.len();
        kept.extend(text.bytes().chain(*b"\n").take(room));
    }
}

/// The workload sends requests to the nodes that a reply names.
fn require_known_nodes(reply: GroupReply, nodes: usize) -> Result<GroupReply, Failure> {
    if let GroupReply::Log(history::log::Reply::Opened { replicas }) = &reply
        && let Some(NodeId(number)) = replicas.iter().flatten().find(|node| usize::from(node.0) >= nodes)
    {
        return Err(Failure::unknown(format!(
            "the adapter named replica {number} of a store with {nodes} nodes; number the replicas from 0"
        )));
    }
    Ok(reply)
}

/// A topic's final read must ask every replica that the record names, so a node that is lost for good is not named.
fn without_lost_replicas(mut reply: GroupReply, lanes: &Mutex<Lanes>) -> GroupReply {
    if let GroupReply::Log(history::log::Reply::Opened { replicas }) = &mut reply {
        let lost = lanes.lock().lost.lock().clone();
        replicas.iter_mut().for_each(|nodes| nodes.retain(|node| !lost.contains(node)));
    }
    reply
}
