//! Tells the driver's [waits](crate::availability::waits) of a session's calls.
//!
//! The keys of a group may be in different shards, so each part, such as a topic's partition, waits alone.

use std::collections::BTreeSet;

use adapters::Key;
use history::{Call, GroupCall, NodeId};
use tokio::time::Instant;

use super::{Phase, Session, Shared};
use crate::availability::waits::{FinalRequest, Kind, Outcome, Part, Retry, Subject};

impl<M> Session<M> {
    /// A write got an answer that a serving shard does not give. The part is retried, and waits until a retry is served
    /// or the workload [ends the wait](Self::end_wait).
    pub fn begin_wait(&self, group: Key, part: Part) {
        if let Some(subject) = self.phase.writes.map(|kind| Subject::of(kind, group, part)) {
            self.shared.worker_context.waits.lock().answered_with_refusal(
                subject,
                Retry::Directly,
                Instant::now(),
            );
        }
    }

    /// As [`begin_wait`](Self::begin_wait), for a write that can't be retried at will, and that a correct store refuses
    /// now and then. The part waits only while the load's own writes keep being refused, each within a quarter of
    /// `store.ready.heal` of the last.
    pub fn note_refusal(&self, group: Key, part: Part) {
        if let Some(subject) = self.phase.writes.map(|kind| Subject::of(kind, group, part)) {
            self.shared.worker_context.waits.lock().refused(subject, Retry::Never, Instant::now());
        }
    }

    /// While the load is paused, every second step of a session goes at once to the longest-waiting group that `find`
    /// knows. Steps that chose at random would ask one group of many too seldom for its wait to be judged. Under load,
    /// a step is aimed only at a group that the others neglect.
    pub(super) fn aim_probe<T>(&mut self, find: impl FnMut(Key) -> Option<T>) -> Option<T> {
        if self.aim.is_some() || std::mem::take(&mut self.has_probed) {
            return None;
        }
        let is_paused = self.shared.is_paused(&self.phase);
        let mut waits = self.shared.worker_context.waits.lock();
        let found = if is_paused {
            waits.unretried(Instant::now()).into_iter().find_map(find)?
        } else {
            waits.neglected(Instant::now(), find)?
        };
        (self.has_probed, self.is_urgent) = (true, true);
        Some(found)
    }

    pub fn end_wait(&self, group: Key, part: Part) {
        if let (Some(kind), now) = (self.phase.writes, Instant::now()) {
            self.shared.worker_context.waits.lock().served(Subject::of(kind, group, part), now, now);
        }
    }

    /// For a final read that needs more than an answer: whether it got the `kind` of result that any node may give.
    pub fn note_outcome(&self, group: Key, kind: &'static str, is_ok: bool) {
        if self.phase.writes.is_none() {
            let (request, now) = (FinalRequest::of_any_node(group, kind), Instant::now());
            let mut waits = self.shared.worker_context.waits.lock();
            // The calls that it is made of have been answered.
            waits.note_served_kind(kind);
            waits.issued_finally(request, now);
            waits.settled_finally(request, now, if is_ok { Outcome::Served } else { Outcome::Failed }, now);
        }
    }
}

impl Shared {
    /// What waits for a `call` of the load or the last retries. A read may need a client's state, so none is retried.
    pub(super) fn subjects(&self, phase: &Phase, group: Key, call: &GroupCall) -> Vec<(Subject, Retry)> {
        let of = |kind, retry| move |part| (Subject::of(kind, group, part), retry);
        match (phase.writes, call.observes()) {
            (Some(Kind::Write), true) => vec![of(Kind::Read, Retry::Never)((self.part_of)(call))],
            (Some(kind), false) => {
                let retried = BTreeSet::from_iter((self.written_parts)(call)).into_iter();
                let once = (self.part_written_once)(call).map(of(kind, Retry::Never));
                retried.map(of(kind, Retry::Directly)).chain(once).collect()
            }
            _ => Vec::new(),
        }
    }

    pub(super) fn note_issue(
        &self,
        subjects: &[(Subject, Retry)],
        final_request: Option<FinalRequest>,
        call: &Call,
        to: NodeId,
        now: Instant,
    ) {
        let mut waits = self.worker_context.waits.lock();
        for &(subject, retry) in subjects {
            waits.issued(subject, retry, Some(to), now);
            waits.note_sent_call(subject, now, || call.clone());
        }
        final_request.inspect(|&request| waits.issued_finally(request, now));
    }

    pub(super) fn note_answer(
        &self,
        subjects: &[(Subject, Retry)],
        final_request: Option<FinalRequest>,
        issued: Instant,
        call: &Call,
        answer: &record::Answer,
    ) {
        let (mut waits, now) = (self.worker_context.waits.lock(), Instant::now());
        if let record::Answer::Ok(_) = answer {
            waits.note_served_kind(if let Call::Group(call) = call { kind_of(call) } else { call.kind() });
        }
        final_request.inspect(|&request| waits.settled_finally(request, issued, Outcome::of(answer), now));
        for &(subject, retry) in subjects {
            let outcome = match answer {
                record::Answer::Ok(_) if subject.kind == Kind::Read => Outcome::Served,
                record::Answer::Ok(reply) if retry != Retry::Never && call.service(reply).write => {
                    Outcome::Served
                }
                // Only the workload knows whether that was a refusal.
                record::Answer::Ok(_) => Outcome::Answered,
                record::Answer::Failed | record::Answer::Unknown => Outcome::Failed,
            };
            waits.settled(subject, issued, outcome, now);
            if outcome == Outcome::Failed {
                waits.note_failed_call(subject, issued, call);
                waits.refused(subject, retry, now);
            }
        }
    }
}

/// The kind of request that a call of a final read waits as. A log's transactions wait as sends, since its final read
/// [notes their outcomes](Session::note_outcome) itself, under a name that says what was refused.
pub(super) fn kind_of(call: &GroupCall) -> &'static str {
    if let GroupCall::Log(_) = call { call.name() } else { call.kind() }
}
