//! The waits of the final reads and the drain.
//!
//! A final read may be given up although every request is answered, as when a replica lags, and that is legal. So only
//! outcomes count: one kind of request has failed each time that it was sent, for one key or for all.

use adapters::Key;
use history::NodeId;
use plan::Serves;
use tokio::time::Instant;

use super::{Kind, MIN_REFUSALS, Outcome, Part, Retry, Subject, Wait, Waits};

#[derive(Clone, Copy)]
pub struct FinalRequest(Subject);

impl FinalRequest {
    /// Each node owes a read, unless only the leader `serves`. Any node will do for a write, since a replica may be
    /// read-only.
    pub fn new(key: Key, part: Part, kind: &'static str, observes: bool, to: NodeId, serves: Serves) -> Self {
        let node = (observes && serves == Serves::All).then_some(to);
        FinalRequest(Subject { node, ..Subject::of(Kind::Final(kind), key, part) })
    }

    pub fn of_any_node(key: Key, kind: &'static str) -> FinalRequest {
        FinalRequest(Subject::of(Kind::Final(kind), key, 0))
    }

    fn subjects(self) -> [Subject; 2] {
        [self.0, Subject { key: None, part: 0, ..self.0 }]
    }
}

impl Waits {
    /// Whether a request of the final reads or the drain was failing when it was last sent.
    pub fn has_unanswered_final_request(&self) -> bool {
        let is_failing = |wait: &Wait| matches!(wait.subject.kind, Kind::Final(_)) && wait.has_failed;
        self.has_released_final_request || self.waits.iter().any(is_failing)
    }

    /// The nodes that owe each request of the final reads which keeps failing, or `None` if any would do.
    pub fn failing_nodes(&self) -> impl Iterator<Item = Option<NodeId>> {
        self.waits.iter().filter(|it| it.has_failed && it.attempts >= MIN_REFUSALS).map(|it| it.subject.node)
    }

    /// Call it for each success of any phase.
    pub fn note_served_kind(&mut self, kind: &'static str) {
        if !self.served_kinds.contains(&kind) {
            self.served_kinds.push(kind);
        }
    }

    pub fn issued_finally(&mut self, request: FinalRequest, now: Instant) {
        request
            .subjects()
            .into_iter()
            .for_each(|subject| self.issued(subject, Retry::Never, subject.node, now));
    }

    pub fn settled_finally(
        &mut self,
        request: FinalRequest,
        issued: Instant,
        outcome: Outcome,
        now: Instant,
    ) {
        for subject in request.subjects() {
            self.settled(subject, issued, outcome, now);
            if outcome == Outcome::Failed {
                self.refused(subject, Retry::Never, now);
            }
        }
    }
}
