//! The wait for a node whose writes hang.
//!
//! Such a node may answer every read while the other nodes take the writes, and then no key and no service waits. So a
//! node waits from when it is sent a write until it answers that one or a later one. A refusal is an answer, since a replica
//! may rightly refuse every write.

use adapters::Key;
use history::{Call, NodeId};
use tokio::time::Instant;

use super::{Kind, Subject, Waits};

impl Subject {
    /// The key is only the one that retries use.
    pub fn is_hung_node(&self) -> bool {
        self.kind == Kind::Write && self.node.is_some()
    }
}

impl Waits {
    /// Call it for each write of the load. A node that answers others gets no retry, so the first comes later than a key's.
    pub fn write_begins(&mut self, node: NodeId, key: Key, now: Instant, call: impl FnOnce() -> Call) {
        let Some(retry) = self.retry_at_hung_nodes.filter(|_| !self.is_cut_off) else { return };
        let subject = self.hung_node(node).unwrap_or_else(|| {
            let subject = Subject { node: Some(node), ..Subject::of(Kind::Write, key, 0) };
            let index = self.begin(subject, retry, now);
            self.waits[index].due = now + self.limit / 8;
            subject
        });
        self.issued(subject, retry, Some(node), now);
        self.note_sent_call(subject, now, call);
    }

    /// A write that `began` then has been answered or has failed at once, unless it `has_hung`.
    pub fn write_ended(&mut self, node: NodeId, began: Instant, has_hung: bool, now: Instant) {
        let waiting = self.hung_node(node);
        if !has_hung {
            let released = self.released.iter().find(|it| it.is_hung_node() && it.node == Some(node));
            released.copied().into_iter().chain(waiting).for_each(|subject| self.served(subject, began, now));
        } else if let Some(index) = waiting.and_then(|subject| self.position(subject))
            && self.waits[index].since <= began
        {
            self.waits[index].note_answer(began, true, now);
        }
    }

    /// A node owes nothing for a key of which it is no longer a replica.
    pub fn release_former_replicas(&mut self, is_replica: impl Fn(NodeId, Key) -> bool, now: Instant) {
        let has_left =
            |Subject { node, key, .. }| node.zip(key).is_some_and(|(node, key)| !is_replica(node, key));
        self.release(now, |wait| wait.subject.is_hung_node() && has_left(wait.subject));
    }

    fn hung_node(&self, node: NodeId) -> Option<Subject> {
        self.waits.iter().map(|wait| wait.subject).find(|it| it.node == Some(node) && it.is_hung_node())
    }
}
