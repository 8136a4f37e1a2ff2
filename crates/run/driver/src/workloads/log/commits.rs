//! Keeps a consumer group's next commit from hiding the loss of its last.
//!
//! For some seconds after any call has failed, a member reads its group's offsets before it commits. If they are behind
//! what was acknowledged, the topic becomes a [suspect](crate::reads::watchlist), and gets no commit until some node shows
//! the offsets or they have had their settled reads. Its messages go on, so it still grows deep.

use std::collections::{BTreeMap, VecDeque};
use std::hash::BuildHasher;
use std::ops::Range;
use std::time::Duration;

use adapters::Key;
use anyhow::Result;
use history::log::{Call, Group, Offset, Partition, Reply};
use parking_lot::Mutex;
use rustc_hash::{FxBuildHasher, FxHashMap};
use serde_json::{Value as Json, json};
use tokio::time::Instant;

use super::{LogSession, Topic};
use crate::bounded::push_within;
use crate::engine::session::{Convergence, Member, To};

/// A node that has restarted may take over a group some time after the last call to it failed.
const AT_RISK_FOR: Duration = Duration::from_secs(5);
/// After so many reads in a row have failed, the commit is made regardless. The store may be refusing only those.
const MAX_FAILED_READS: u32 = 2;
/// A final read of offsets must not lag at all, so the time is a margin for a store whose adapter can't ask for such a read.
/// One node that has the offsets clears the topic, since a node that is cut off would otherwise stop its commits.
pub(super) const CONVERGENCE: Convergence =
    Convergence { within: Duration::from_secs(5), min_age: Duration::ZERO, is_cleared_by_any_node: true };

/// Older commits that did not succeed are forgotten. If one of those takes effect, it costs a needless settled period.
const MAX_SOURCES: usize = 64;

pub(super) type Offsets = BTreeMap<Partition, Offset>;

/// An entry of [`MissingCommits`] for another driver: each partition's last offset, and those that it may hold instead.
type Evidence = Option<(Group, Vec<(Partition, Option<Offset>, Vec<Offset>)>)>;

/// What the store may hold for one consumer group.
#[derive(Clone, Default)]
pub(super) struct Acknowledged {
    partitions: BTreeMap<Partition, Committed>,
    failed_reads: u32,
}

#[derive(Clone, Default)]
struct Committed {
    /// The offset of the last commit to be acknowledged.
    last: Option<Offset>,
    /// The commits that may have taken effect after that one, each with when it was acknowledged. After a rebalance they
    /// may rightly have lower offsets.
    sources: VecDeque<(Offset, Option<Instant>)>,
}

/// For each suspect topic, the consumer group that is behind, and what it should have.
#[derive(Default)]
pub(super) struct MissingCommits(Mutex<FxHashMap<Key, (Group, Acknowledged)>>);

impl Acknowledged {
    pub fn note_sent(&mut self, commit: &Offsets) {
        for (&partition, &offset) in commit {
            push_within(
                &mut self.partitions.entry(partition).or_default().sources,
                (offset, None),
                MAX_SOURCES,
            );
        }
    }

    pub fn note_acknowledged(&mut self, commit: &Offsets, Range { start, end }: Range<Instant>) {
        for (&partition, &offset) in commit {
            let Committed { last, sources } = self.partitions.entry(partition).or_default();
            *last = Some(offset);
            if let Some(own) = sources.iter_mut().rfind(|source| **source == (offset, None)) {
                own.1 = Some(end);
            }
            sources.retain(|(_, ended)| ended.is_none_or(|ended| ended >= start));
        }
    }

    fn is_lost_in(&self, reply: &Reply) -> bool {
        let Reply::Committed { offsets } = reply else { return false };
        let all_held = Offsets::from_iter(offsets.iter().copied());
        self.partitions.iter().any(|(partition, Committed { last, sources })| {
            let held = all_held.get(partition).copied();
            held < *last && sources.iter().all(|&(offset, _)| Some(offset) != held)
        })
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
        if session.is_suspect(topic.key()) {
            return Ok(false);
        } else if !session.has_seen_a_failure(AT_RISK_FOR) {
            return Ok(true);
        }
        let Some(owed) = topic.state().acknowledged.get(&group).cloned() else { return Ok(true) };
        session.make_urgent();
        let reply =
            session.call(To::Any, topic.key(), Call::Committed { group, is_final: false }).await?.ok();
        let mut state = topic.state();
        let now = state.acknowledged.entry(group).or_default();
        now.failed_reads = if reply.is_some() { 0 } else { now.failed_reads + 1 };
        let Some(reply) = reply else { return Ok(now.failed_reads > MAX_FAILED_READS) };
        // Another member may have committed meanwhile.
        if owed.is_lost_in(&reply) && now.is_lost_in(&reply) && !session.is_suspect(topic.key()) {
            let mut missing = self.0.lock();
            missing.retain(|&other, _| session.is_suspect(other));
            // Whatever the settled reads show, the same offsets must not make the topic a suspect again.
            missing.insert(topic.key(), (group, std::mem::take(now)));
            session.suspect(topic.key());
        }
        Ok(!session.is_suspect(topic.key()))
    }

    pub fn read(&self, topic: Key) -> Option<Call> {
        self.0.lock().get(&topic).map(|&(group, _)| Call::Committed { group, is_final: false })
    }

    pub fn evidence(&self, topic: Key) -> Json {
        let missing = self.0.lock();
        let owed = |(partition, it): (&Partition, &Committed)| {
            (*partition, it.last, it.sources.iter().map(|it| it.0).collect())
        };
        let evidence: Evidence =
            missing.get(&topic).map(|(group, it)| (*group, it.partitions.iter().map(owed).collect()));
        json!(evidence)
    }

    pub fn inherit(&self, topic: Key, evidence: Json) -> Result<()> {
        if let Some((group, owed)) = serde_json::from_value::<Evidence>(evidence)? {
            let partitions = owed.into_iter().map(|(partition, last, sources)| {
                (
                    partition,
                    Committed { last, sources: sources.into_iter().map(|offset| (offset, None)).collect() },
                )
            });
            self.0
                .lock()
                .insert(topic, (group, Acknowledged { partitions: partitions.collect(), failed_reads: 0 }));
        }
        Ok(())
    }

    pub fn unsettled(&self, topic: Key, replies: &[Reply]) -> Option<u64> {
        let missing = self.0.lock();
        let (_, owed) = missing.get(&topic)?;
        replies.iter().all(|reply| owed.is_lost_in(reply)).then(|| FxBuildHasher.hash_one(replies))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each commit is its offset, and the milliseconds at which it was sent and acknowledged. They are in order of their ends.
    /// Returns which of the offsets from 0 to 9 would show a loss.
    fn losses(commits: &[(Offset, u64, Option<u64>)]) -> Vec<Offset> {
        let (mut group, began) = (Acknowledged::default(), Instant::now());
        let at = |ms| began + Duration::from_millis(ms);
        commits.iter().for_each(|&(offset, ..)| group.note_sent(&[(0, offset)].into()));
        for &(offset, sent, acknowledged) in commits {
            acknowledged.inspect(|&end| group.note_acknowledged(&[(0, offset)].into(), at(sent)..at(end)));
        }
        (0..10).filter(|&offset| group.is_lost_in(&Reply::Committed { offsets: vec![(0, offset)] })).collect()
    }

    #[test]
    fn another_driver_can_tell_from_the_evidence_whether_a_commit_is_missing() {
        let (mut owed, now) = (Acknowledged::default(), Instant::now());
        [1, 3].into_iter().for_each(|offset| owed.note_sent(&[(0, offset)].into()));
        owed.note_acknowledged(&[(0, 3)].into(), now..now);
        let (lost, heir) = (MissingCommits::default(), MissingCommits::default());
        lost.0.lock().insert(Key(7), (1, owed));
        heir.inherit(Key(7), lost.evidence(Key(7))).unwrap();
        let is_missing =
            |offset| heir.unsettled(Key(7), &[Reply::Committed { offsets: vec![(0, offset)] }]).is_some();
        assert_eq!(
            ([0, 1, 2, 3].map(is_missing), heir.read(Key(7))),
            ([true, false, true, false], lost.read(Key(7)))
        );
    }

    #[test]
    fn a_lower_offset_is_a_loss_unless_its_commit_may_have_come_last() {
        assert_eq!(losses(&[(1, 0, Some(1)), (3, 2, Some(3))]), [0, 1, 2]);
        assert_eq!(losses(&[(1, 0, Some(2)), (3, 1, Some(3))]), [0, 2]);
        assert_eq!(losses(&[(1, 0, None), (3, 2, Some(3))]), [0, 2]);
        assert_eq!(losses(&[(3, 0, Some(1)), (1, 2, Some(3))]), [0]);
        assert!(losses(&[(3, 0, None)]).is_empty());
    }
}
