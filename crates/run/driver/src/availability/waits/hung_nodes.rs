//! The wait for a node whose writes hang.
//!
//! Such a node may answer every read while the other nodes take the writes, and then no key and no service waits. So a
//! write that times out begins a wait for its node, which any answer to a later write there ends. A refusal is an answer,
//! since a replica may rightly refuse every write.

use adapters::Key;
use history::{Call, NodeId};
use tokio::time::Instant;

use super::{Kind, Retry, Subject, Waits};

impl Subject {
    /// The key is only the one that retries use.
    pub fn is_hung_node(&self) -> bool {
        self.kind == Kind::Write && self.node.is_some()
    }
}

impl Waits {
    /// Call it for each write of the load.
    pub fn write_begins(&mut self, node: NodeId, now: Instant, call: impl FnOnce() -> Call) {
        if let Some(subject) = self.hung_node(node) {
            self.issued(subject, Retry::Directly, Some(node), now);
            self.note_sent_call(subject, now, call);
        }
    }

    /// A write that `began` then has been answered or has failed at once, unless it `has_hung`.
    pub fn write_ended(&mut self, node: NodeId, key: Key, began: Instant, has_hung: bool, now: Instant) {
        let Some(retry) = self.retry_at_hung_nodes else { return };
        if !has_hung {
            self.answered_writes.insert(node, now);
            let released =
                self.released.iter().find(|it| it.is_hung_node() && it.node == Some(node)).copied();
            self.hung_node(node)
                .or(released)
                .into_iter()
                .for_each(|subject| self.served(subject, began, now));
        } else if let Some(index) = self.hung_node(node).and_then(|subject| self.position(subject)) {
            let wait = &mut self.waits[index];
            wait.in_flight = wait.in_flight.saturating_sub((wait.since <= began).into());
        } else if !self.is_cut_off && self.answered_writes.get(&node).is_none_or(|&answered| answered < began)
        {
            let index =
                self.begin(Subject { node: Some(node), ..Subject::of(Kind::Write, key, 0) }, retry, now);
            self.waits[index].has_failed = true;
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
