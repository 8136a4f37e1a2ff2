//! Keeps a consumer group's next commit from hiding the loss of its last.
//!
//! For some seconds after any call has failed, a member reads its group's offsets before it commits. If they are behind
//! what was acknowledged, the topic becomes a [suspect](crate::reads::watchlist), and gets no commit until some node shows
//! the offsets or they have had their settled reads. Its messages go on, so it still grows deep.

use std::collections::BTreeMap;
use std::hash::BuildHasher;
use std::time::Duration;

use adapters::Key;
use anyhow::Result;
use history::log::{Call, Group, Offset, Partition, Reply};
use parking_lot::Mutex;
use rustc_hash::{FxBuildHasher, FxHashMap};

use super::{LogSession, Topic};
use crate::engine::session::{Convergence, Member, To};

/// A node that has restarted may take over a group some time after the last call to it failed.
const AT_RISK_FOR: Duration = Duration::from_secs(5);
/// After so many reads in a row have failed, the commit is made regardless. The store may be refusing only those.
const MAX_FAILED_READS: u32 = 2;
/// A final read of offsets must not lag at all. This is a margin for a store whose adapter can't ask for such a read.
pub(super) const CONVERGENCE: Convergence =
    Convergence { within: Duration::from_secs(5), min_age: Duration::ZERO };

pub(super) type Offsets = BTreeMap<Partition, Offset>;

/// The least offsets that the store may hold for one consumer group.
#[derive(Default)]
pub(super) struct Acknowledged {
    offsets: Offsets,
    failed_reads: u32,
}

/// For each suspect topic, the consumer group that is behind, and the offsets that it should have.
#[derive(Default)]
pub(super) struct MissingCommits(Mutex<FxHashMap<Key, (Group, Offsets)>>);

impl Acknowledged {
    /// After a rebalance a member may rightly commit lower offsets, and those may take effect whatever the answer.
    pub fn note_sent(&mut self, commit: &Offsets) {
        for (partition, &offset) in commit {
            self.offsets.entry(*partition).and_modify(|least| *least = offset.min(*least));
        }
    }

    pub fn note_acknowledged(&mut self, commit: Offsets) {
        self.offsets.extend(commit);
    }
}

impl MissingCommits {
    /// Whether a commit of the `group` would hide no loss.
    pub async fn may_commit(
        &self,
        session: &mut LogSession,
        topic: &Member<Topic>,
        group: Group,
    ) -> Result<bool> {
        let mut owed = topic.state().acknowledged.entry(group).or_default().offsets.clone();
        if session.is_suspect(topic.key()) {
            return Ok(false);
        } else if owed.is_empty() || !session.has_seen_a_failure(AT_RISK_FOR) {
            return Ok(true);
        }
        session.make_urgent();
        let reply =
            session.call(To::Any, topic.key(), Call::Committed { group, is_final: false }).await?.ok();
        let mut state = topic.state();
        let now = state.acknowledged.entry(group).or_default();
        now.failed_reads = if reply.is_some() { 0 } else { now.failed_reads + 1 };
        let Some(reply) = reply else { return Ok(now.failed_reads > MAX_FAILED_READS) };
        // Another member may have committed lower offsets meanwhile.
        owed.iter_mut().for_each(|(partition, offset)| *offset = now.offsets[partition].min(*offset));
        if is_behind(&reply, &owed) && !session.is_suspect(topic.key()) {
            let mut missing = self.0.lock();
            missing.retain(|&other, _| session.is_suspect(other));
            missing.insert(topic.key(), (group, owed));
            session.suspect(topic.key());
        }
        Ok(!session.is_suspect(topic.key()))
    }

    pub fn read(&self, topic: Key) -> Option<Call> {
        self.0.lock().get(&topic).map(|&(group, _)| Call::Committed { group, is_final: false })
    }

    /// One node that has the offsets clears the topic. A node that is cut off would otherwise stop its commits.
    pub fn unsettled(&self, topic: Key, replies: &[Reply]) -> Option<u64> {
        let missing = self.0.lock();
        let (_, owed) = missing.get(&topic)?;
        replies.iter().all(|reply| is_behind(reply, owed)).then(|| FxBuildHasher.hash_one(replies))
    }
}

fn is_behind(reply: &Reply, owed: &Offsets) -> bool {
    let Reply::Committed { offsets } = reply else { return false };
    let held = Offsets::from_iter(offsets.iter().copied());
    owed.iter().any(|(partition, offset)| held.get(partition) < Some(offset))
}
