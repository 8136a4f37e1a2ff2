//! The end of a topic: a marker in each partition, and a read from offset 0 up to it by every reader. Once the
//! faults are over, each consumer group must deliver the markers too, and commit their offsets, also in a transaction.
//!
//! After the last heal, an ordinary poll must return the marker at every node that serves. Where no replica can be read, each
//! of those nodes is read from offset 0.
//!
//! A poll may be the first to show that an unknown transaction took effect. Only markers that are sent after that poll
//! show where the rest of the transaction must be. So with transactions the markers are sent and read again, until a
//! round finds nothing else.
//!
//! Under retention by size a poll may skip whatever is below its first message, so one that begins at a hole looks correct.
//! Retention removes only a prefix, so after the last heal a reader that has skipped any offset reads the partition again.
//!
//! A fault can interrupt it, so it keeps each reader's position and goes on from there.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use adapters::Key;
use anyhow::Result;
use history::log::{Call, Group, Offset, Partition, Poll, Reply, Send, Settings};
use history::{NodeId, Value};
use tokio::time::Instant;

use super::LogSession;
use super::consumer::Membership;
use crate::engine::session::{Answer, To};

/// A marker that some reader has not reached after so long may itself be lost, so another is sent.
const MARKER_LIFETIME: Duration = Duration::from_secs(5);
/// A reader that lags by more than that would always find a newer marker due. So the lifetime doubles, up to this many
/// times, whenever one reaches a marker only after that was replaced, and does not reach the last.
const MAX_DOUBLINGS: u32 = 4;
/// The pause before an interrupted read continues.
const RETRY_INTERVAL: Duration = Duration::from_millis(50);
/// A group's member makes this many empty polls, with this pause after each, before other topics get their turn.
const EMPTY_POLLS: u32 = 40;
const EMPTY_POLL_INTERVAL: Duration = Duration::from_millis(5);

pub(super) struct FinalRead {
    topic: Key,
    settings: Settings,
    pub is_after_faults: bool,
    partitions: Vec<Progress>,
    /// Kept between tries, since a member that left in silence may hold its partitions for a while.
    membership: Option<Membership>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Reader {
    AnyNode,
    /// Of the node's own copy.
    Replica(NodeId),
    Node(NodeId),
    /// As `Node`, from the marker on.
    MarkerAt(NodeId),
}

impl Reader {
    fn all(replicas: &[NodeId], nodes: &[NodeId]) -> Vec<Reader> {
        if replicas.is_empty() && !nodes.is_empty() {
            return nodes.iter().copied().map(Reader::Node).collect();
        }
        let whole = [Reader::AnyNode].into_iter().chain(replicas.iter().copied().map(Reader::Replica));
        whole.chain(nodes.iter().copied().map(Reader::MarkerAt)).collect()
    }
}

#[derive(Clone, Default)]
struct Progress {
    /// The marker's offset, and when it was sent or some reader last advanced.
    marker: Option<(Offset, Instant)>,
    /// The first marker that was replaced for its age, until a reader reaches it late.
    replaced: Option<Offset>,
    /// How often the marker's lifetime has doubled.
    doublings: u32,
    /// The next offset of each.
    readers: BTreeMap<Reader, Offset>,
    /// The readers that have skipped offsets after their first poll, and whether each has gone back to offset 0 since.
    skips: BTreeMap<Reader, bool>,
    is_done: bool,
    /// The offset of the first marker. Later ones never end, so only reading up to this one is progress.
    end: Option<Offset>,
    /// The value of every marker that was sent.
    marker_values: Vec<Value>,
    /// Whether a reader has returned anything but markers in this round.
    has_news: bool,
    /// The furthest position of each consumer group.
    consumed: BTreeMap<Group, Offset>,
    /// The consumer groups whose position is past a marker.
    delivered_to: BTreeSet<Group>,
}

impl FinalRead {
    pub fn new(topic: Key, settings: Settings, is_after_faults: bool) -> FinalRead {
        let partitions = vec![Progress { has_news: true, ..Progress::default() }; settings.partitions.into()];
        FinalRead { topic, settings, is_after_faults, partitions, membership: None }
    }

    /// Sends every reader back to offset 0.
    pub fn rewind(&mut self) {
        for progress in &mut self.partitions {
            progress.readers.clear();
            progress.skips.clear();
        }
    }

    /// Returns whether it is finished, which it is not while a partition has fewer than `least_replicas`.
    pub async fn advance(&mut self, session: &mut LogSession, least_replicas: usize) -> Result<bool> {
        session.make_urgent();
        let open = Call::Open { partitions: self.settings.partitions };
        let is_read = match session.call(To::Any, self.topic, open).await? {
            Answer::Ok(Reply::Opened { replicas }) => {
                self.read_in_rounds(session, &replicas).await?
                    && replicas.iter().all(|nodes| nodes.len() >= least_replicas)
            }
            _ => false,
        };
        if !is_read || !self.read_as_groups(session).await? {
            session.sleep(RETRY_INTERVAL).await?;
            return Ok(false);
        }
        let from = self.partitions[0].marker.map_or(0, |(offset, _)| offset);
        let last = Call::Poll(Poll { partition: 0, from, replica: None, is_final: true });
        Ok(session.call_final(To::Any, self.topic, last).await?.ok().is_some())
    }

    async fn read_in_rounds(&mut self, session: &mut LogSession, replicas: &[Vec<NodeId>]) -> Result<bool> {
        while self.read_partitions(session, replicas).await? && self.read_committed_offsets(session).await? {
            if !self.settings.transactions || !self.partitions.iter().any(|progress| progress.has_news) {
                return Ok(true);
            }
            session.outlast_skew(Instant::now()).await?;
            for progress in &mut self.partitions {
                (progress.marker, progress.is_done, progress.has_news) = (None, false, false);
            }
        }
        Ok(false)
    }

    /// A reader that is stuck does not stop the others, which may show what it lacks.
    async fn read_partitions(&mut self, session: &mut LogSession, replicas: &[Vec<NodeId>]) -> Result<bool> {
        let may_skip = self.is_after_faults && self.settings.retention == Some(Duration::ZERO);
        for (partition, (progress, replicas)) in (0..).zip(self.partitions.iter_mut().zip(replicas)) {
            if !progress.is_done {
                progress.send_marker(session, self.topic, partition).await?;
            }
            progress.is_done = true;
            let readers = Reader::all(replicas, &session.nodes_to_read(self.topic));
            for &reader in &readers {
                let mut is_read = progress.read_to_marker(session, self.topic, partition, reader).await?;
                // Polls of any node may go to replicas that have removed different prefixes.
                let has_one_copy = reader != Reader::AnyNode || readers.len() == 1;
                if is_read && may_skip && has_one_copy && progress.go_back_after_skip(reader) {
                    is_read = progress.read_to_marker(session, self.topic, partition, reader).await?;
                }
                progress.is_done &= is_read;
            }
        }
        Ok(self.partitions.iter().all(|progress| progress.is_done))
    }

    /// A coordinator that has been cut off may rightly give an old offset, so this waits for the end of the faults.
    async fn read_committed_offsets(&mut self, session: &mut LogSession) -> Result<bool> {
        let mut nodes = Vec::from_iter(session.nodes_to_read(self.topic).into_iter().map(Some));
        nodes.extend(nodes.is_empty().then_some(None));
        let reads = self.groups_to_read().flat_map(|group| nodes.iter().map(move |&node| (group, node)));
        for (group, node) in Vec::from_iter(reads) {
            let answer = session.read_at(node, self.topic, Call::Committed { group, is_final: true }).await?;
            let Answer::Ok(Reply::Committed { offsets }) = answer else { return Ok(false) };
            // A log that lost its tail can end before the committed offset, and then the group has nothing to deliver.
            self.note_positions(session, group, &offsets.into_iter().collect());
        }
        Ok(true)
    }

    /// Under faults a correct group may deliver nothing of a partition, so only this shows one that never would.
    async fn read_as_groups(&mut self, session: &mut LogSession) -> Result<bool> {
        for group in self.groups_to_read() {
            if !self.read_as_group(session, group).await? {
                // Retention may remove a marker before the group delivers it, so an old one is replaced.
                self.partitions.iter_mut().for_each(|progress| progress.is_done = false);
                return Ok(false);
            }
        }
        Ok(true)
    }

    async fn read_as_group(&mut self, session: &mut LogSession, group: Group) -> Result<bool> {
        let mut empty_polls = 0;
        let is_delivered =
            |partitions: &[Progress]| partitions.iter().all(|it| it.delivered_to.contains(&group));
        while !is_delivered(&self.partitions) {
            let member = self.membership.take().filter(|member| member.group == group);
            let mut member = member.unwrap_or_else(|| Membership::new(session, self.topic, group));
            let Some(has_received) = member.consume(session).await? else { return Ok(false) };
            self.note_positions(session, group, &member.positions);
            if is_delivered(&self.partitions) {
                let mut is_committed = member.commit(session).await;
                if matches!(is_committed, Ok(true)) && self.settings.transactions {
                    is_committed = self.commit_in_a_transaction(session, &mut member).await;
                }
                // Also if the phase has ended, since the next try would otherwise take the group for done.
                if !matches!(is_committed, Ok(true)) {
                    self.deliver_again(group);
                    self.membership = member.is_open().then_some(member);
                }
                // The readers have yet to read a transaction's message.
                return Ok(is_committed? && !self.settings.transactions);
            }
            self.membership = Some(member);
            if !has_received {
                empty_polls += 1;
                if empty_polls == EMPTY_POLLS {
                    return Ok(false);
                }
                session.sleep(EMPTY_POLL_INTERVAL).await?;
            }
        }
        Ok(true)
    }

    async fn commit_in_a_transaction(
        &mut self,
        session: &mut LogSession,
        member: &mut Membership,
    ) -> Result<bool> {
        let value = session.fresh_value();
        self.partitions[0].marker_values.push(value.clone());
        self.partitions[0].marker = None;
        let is_ok = member.commit_in_a_transaction(session, value).await?;
        session.note_outcome(self.topic, "transactional commit", is_ok);
        if is_ok {
            session.note_progress();
        }
        Ok(is_ok)
    }

    /// A commit may have been refused because the partitions had moved, so the next must follow new markers.
    fn deliver_again(&mut self, group: Group) {
        for progress in &mut self.partitions {
            progress.marker = None;
            progress.delivered_to.remove(&group);
        }
    }

    fn groups_to_read(&self) -> Range<Group> {
        0..if self.is_after_faults { self.settings.consumer_groups } else { 0 }
    }

    fn note_positions(
        &mut self,
        session: &LogSession,
        group: Group,
        positions: &BTreeMap<Partition, Offset>,
    ) {
        for (partition, progress) in (0..).zip(&mut self.partitions) {
            let furthest = progress.consumed.entry(group).or_default();
            if let Some(&position) = positions.get(&partition).filter(|&position| position > furthest) {
                let before = std::mem::replace(furthest, position);
                if Some(before) <= progress.end {
                    session.note_progress();
                }
                progress.allow_for_lag(before..position);
            }
            if positions.get(&partition) > progress.marker.as_ref().map(|(offset, _)| offset) {
                progress.delivered_to.insert(group);
            }
        }
    }
}

impl Progress {
    /// Sends a reader that has skipped offsets back to offset 0, once. Returns whether it did.
    fn go_back_after_skip(&mut self, reader: Reader) -> bool {
        let goes_back =
            self.skips.get_mut(&reader).is_some_and(|has_gone_back| !std::mem::replace(has_gone_back, true));
        goes_back && self.readers.remove(&reader).is_some()
    }

    /// A reader or a consumer group has just `passed` these offsets.
    fn allow_for_lag(&mut self, passed: Range<Offset>) {
        let is_late = self.replaced.take_if(|replaced| passed.contains(replaced)).is_some();
        if is_late && self.marker.is_some_and(|(marker, _)| passed.end <= marker) {
            self.doublings = MAX_DOUBLINGS.min(self.doublings + 1);
        }
    }

    async fn send_marker(
        &mut self,
        session: &mut LogSession,
        topic: Key,
        partition: Partition,
    ) -> Result<()> {
        let old = self.marker.take_if(|(_, since)| since.elapsed() > MARKER_LIFETIME * (1 << self.doublings));
        self.replaced = self.replaced.or(old.map(|(offset, _)| offset));
        if self.marker.is_none() {
            let value = session.fresh_value();
            self.marker_values.push(value.clone());
            let send = Send { messages: vec![(partition, value)], transaction: None };
            if let Answer::Ok(Reply::Sent { offsets }) =
                session.call(To::Any, topic, Call::Send(send)).await?
            {
                self.marker = Some((offsets[0], Instant::now()));
                self.end.get_or_insert(offsets[0]);
            }
        }
        Ok(())
    }

    async fn read_to_marker(
        &mut self,
        session: &mut LogSession,
        topic: Key,
        partition: Partition,
        reader: Reader,
    ) -> Result<bool> {
        let Some((marker, _)) = self.marker else { return Ok(false) };
        let (node, replica, first) = match reader {
            Reader::AnyNode => (None, None, 0),
            Reader::Replica(node) => (Some(node), Some(node), 0),
            Reader::Node(node) => (Some(node), None, 0),
            Reader::MarkerAt(node) => (Some(node), None, marker),
        };
        let mut next = self.readers.get(&reader).copied().unwrap_or(first);
        while next <= marker {
            let poll = Call::Poll(Poll { partition, from: next, replica, is_final: true });
            let answer = session.call(node.map_or(To::Any, To::Node), topic, poll).await?;
            let Answer::Ok(Reply::Polled { messages }) = answer else { return Ok(false) };
            let Some((last, _)) = messages.last().filter(|(last, _)| *last >= next) else { return Ok(false) };
            if first < next && next < messages[0].0 {
                self.skips.entry(reader).or_default();
            }
            self.has_news |= messages.iter().any(|(_, value)| !self.marker_values.contains(value));
            if Some(next) <= self.end {
                session.note_progress();
            }
            self.allow_for_lag(next..last + 1);
            (next, self.marker) = (last + 1, Some((marker, Instant::now())));
            self.readers.insert(reader, next);
        }
        Ok(true)
    }
}
